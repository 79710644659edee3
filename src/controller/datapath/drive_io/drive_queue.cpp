#include "controller/datapath/drive_io/drive_queue.h"
#include "common/base/check.h"
#include "common/base/volume_scope.h"
#include "common/format/reservation_ids.h"

namespace dyad {
namespace {

constexpr size_t max_queued_command_count = 384;
static_assert(2 * max_queued_command_count < DriveClient::max_command_count);

}  // namespace

DriveQueue::DriveQueue(Reactor& reactor, EnclosureAccess access, uint32_t shard_index,
                       DrivePriority priority, DeferredCall& on_activity)
    : reactor_(reactor),
      access_(std::move(access)),
      shard_index_(shard_index),
      priority_(priority),
      on_activity_(on_activity) {
  connect();
}

void DriveQueue::connect() {
  client_.emplace(
      reactor_, access_, shard_index_, priority_, [this] { on_activity_.schedule(); },
      [this] { ++write_loss_count_; });
}

void DriveQueue::reconnect() {
  connect();
  ++write_loss_count_;
  for (size_t index = 0; index < commands_.size(); ++index) {
    if (commands_[index]) {
      on_drive_completion(index, DriveStatus::disconnected, {});
    }
  }
}

void DriveQueue::set_stalled_load(size_t command_count, uint64_t transfer_bytes) {
  if (command_count > stalled_command_count_) {
    on_activity_.schedule();
  }
  stalled_command_count_ = command_count;
  stalled_bytes_ = transfer_bytes;
}

void DriveQueue::set_window(uint64_t byte_count, bool is_urgent) {
  is_network_congested_ = byte_count != UINT64_MAX;
  client_->set_window_bytes(is_network_congested_ && !is_urgent ? byte_count + stalled_bytes_
                                                                : UINT64_MAX);
}

bool DriveQueue::is_below_limits(uint32_t limit_multiple) const {
  return client_->get_free_command_count() + stalled_command_count_ >=
             DriveClient::max_command_count - limit_multiple * max_queued_command_count &&
         subtract_saturating(in_flight_bytes_, stalled_bytes_) / limit_multiple <
             request_byte_limit_;
}

// A port with less than an equal share may exceed the limits. The others then wait until the queue
// is below them again, so the shares even out whichever port is polled first.
bool DriveQueue::can_start_request(uint32_t route_index) {
  if (is_below_limits(1)) {
    return true;
  }
  const Route& route = routes_[route_index];
  return !is_saturated() && route.command_count * busy_route_count_ < max_queued_command_count &&
         route.in_flight_bytes * busy_route_count_ < request_byte_limit_;
}

uint32_t DriveQueue::add_route(DriveCompletionHandler& handler) {
  const uint32_t route_index = routes_.allocate();
  routes_[route_index].handler = &handler;
  return route_index;
}

void DriveQueue::remove_route(uint32_t route_index) {
  ++routes_[route_index].cancel_count;
  routes_.release(route_index);
}

DriveCommand DriveQueue::register_command(VolumeId volume_id, Epoch epoch, Command command) {
  const uint32_t command_index = last_command_index_ = commands_.allocate();
  Route& route = routes_[command.route_index];
  command.volume_id = volume_id;
  command.cancel_count = route.cancel_count;
  busy_route_count_ += route.command_count == 0 ? 1 : 0;
  ++route.command_count;
  route.in_flight_bytes += command.transfer_bytes;
  commands_[command_index] = command;
  in_flight_bytes_ += command.transfer_bytes;
  return {.volume_id = volume_id, .epoch = epoch, .handler = this, .tag = command_index};
}

void DriveQueue::on_drive_completion(uint64_t command_index, DriveStatus status, Bytes data) {
  const Command command = *std::exchange(commands_[command_index], std::nullopt);
  commands_.release(static_cast<uint32_t>(command_index));
  in_flight_bytes_ -= command.transfer_bytes;
  completed_bytes_ += status == DriveStatus::ok ? command.transfer_bytes : 0;
  DEBUG_ONLY(check_invariants());
  on_activity_.schedule();
  if (observer_ != nullptr) {
    observer_->on_command_end(static_cast<uint32_t>(command_index), status);
  }
  // Ports retry both failures alike. The heartbeats report the lack of space.
  status = status == DriveStatus::no_space ? DriveStatus::media_error : status;
  if (command.is_flush && status == DriveStatus::media_error) {
    ++write_loss_count_;
  }
  Route& route = routes_[command.route_index];
  --route.command_count;
  busy_route_count_ -= route.command_count == 0 ? 1 : 0;
  route.in_flight_bytes -= command.transfer_bytes;
  if (route.cancel_count == command.cancel_count) {
    const VolumeScope scope(is_volume(command.volume_id) ? command.volume_id : 0);
    std::copy_n(data.data(), std::min(data.size(), command.destination.size()),
                command.destination.data());
    route.handler->on_drive_completion(command.tag, status, data);
  }
}

void DriveQueue::check_invariants() const {
  DCHECK_LE(in_flight_bytes_, commands_.get_used_count() * stripe_unit_bytes);
}

}  // namespace dyad
