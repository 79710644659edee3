#include "enclosure/server/drive_service.h"

#include "common/base/check.h"
#include "enclosure/server/drive_connection.h"

namespace dyad::enclosure {
namespace {

std::optional<Access> find_access(const ReservationTable& table, VolumeId volume_id) {
  const auto entry = table.reservations.find(volume_id);
  if (entry == table.reservations.end()) {
    return std::nullopt;
  }
  const Reservation& reservation = entry->second;
  return Access{.epoch = reservation.epoch,
                .holder_slot = reservation.holder_slot,
                .holder_boot_id = reservation.holder_boot_id,
                .extents = ExtentSet(reservation.extents)};
}

// The core depends only on what identifies a replaced connection. Each kind of connection of each
// controller is spread over all cores, so any mix of traffic loads them evenly. With few shards, a
// shard's two connections are on different cores.
size_t select_core(Slot slot, uint32_t channel_index, size_t core_count) {
  const bool is_background = get_connection_kind(channel_index) == ConnectionKind::background;
  const size_t index =
      (get_shard_index(channel_index) + (is_background ? core_count / 2 : 0)) % core_count;
  // The controllers count from opposite ends, which evens out their remainders.
  return slot == Slot::a ? index : core_count - 1 - index;
}

}  // namespace

DriveService::DriveService(const ServerOptions& options, DriveScheduler& scheduler,
                           StateCommitter& committer)
    : control_reactor_(*options.control_reactor),
      drain_timeout_(options.drain_timeout),
      drain_timer_(control_reactor_.create_timer([this] { abandon_drain(); })),
      table_(committer.get_durable_state().table),
      published_generation_(table_.generation) {
  CHECK(!options.drive_reactors.empty());
  rate_limiter_.set_rate(options.write_bytes_per_second);
  AccessUpdate initial_access{.generation = table_.generation};
  for (const auto& [volume_id, reservation] : table_.reservations) {
    initial_access.changes.emplace_back(volume_id, find_access(table_, volume_id));
  }
  for (Reactor* reactor : options.drive_reactors) {
    cores_.push_back(std::make_unique<DriveCore>(DriveCore{
        .reactor = *reactor,
        .access_table = AccessTable(published_generation_),
        .drives = *options.drives,
        .scheduler = scheduler,
        .rate_limiter = rate_limiter_,
        .write_audit = options.write_audit,
        .drain_timeout = drain_timeout_,
        .control_reactor = control_reactor_,
        .committer = committer,
    }));
    cores_.back()->access_table.apply_update(initial_access, [] {});
  }
}

// Calls work(core, on_core_done) on each core's reactor, and `on_done` when all have finished.
template <typename Work>
void DriveService::run_on_all_cores(const Work& work, Callback<void()> on_done) {
  struct Barrier {
    size_t remaining_count;
    Callback<void()> on_done;
  };
  const auto barrier = std::make_shared<Barrier>(Barrier{cores_.size(), std::move(on_done)});
  const auto on_core_done = [this, barrier] {
    control_reactor_.post([barrier] {
      if (--barrier->remaining_count == 0) {
        std::exchange(barrier->on_done, nullptr)();
      }
    });
  };
  for (const auto& core : cores_) {
    core->reactor.post([&core = *core, work, on_core_done] { work(core, on_core_done); });
  }
}

void DriveService::add_connection(AcceptedChannel accepted) {
  DetachedChannel& channel = accepted.channel;
  DriveCore& core =
      *cores_[select_core(channel.peer.slot, channel.peer.channel_index, cores_.size())];
  channel.max_body_bytes = max_drive_message_bytes;
  core.reactor.post([&core, accepted = std::move(accepted)]() mutable {
    core.connections.add_connection(std::make_unique<DriveConnection>(core, std::move(accepted)));
  });
}

void DriveService::publish_table(const std::vector<VolumeId>& changed_volumes,
                                 Callback<void()> on_published) {
  auto publish = [this, on_published = std::move(on_published)]() mutable {
    drain_timer_->cancel();
    published_generation_ = table_.generation;
    on_published();
  };
  if (changed_volumes.empty()) {
    publish();
    return;
  }
  const auto update = std::make_shared<AccessUpdate>();
  update->generation = table_.generation;
  for (const VolumeId volume_id : changed_volumes) {
    update->changes.emplace_back(volume_id, find_access(table_, volume_id));
  }
  const auto revoke_and_drain = [update](DriveCore& core, Callback<void()> on_drained) {
    core.access_table.apply_update(*update, std::move(on_drained));
  };
  drain_timer_->start(drain_timeout_);
  run_on_all_cores(revoke_and_drain, std::move(publish));
}

// Each reactor runs posted work in order, so this cannot reach a later update.
void DriveService::abandon_drain() {
  for (const auto& core : cores_) {
    core->reactor.post([&core = *core] { core.access_table.abandon_drain(); });
  }
}

void DriveService::set_write_rate(uint64_t bytes_per_second, Callback<void()> on_applied) {
  rate_limiter_.set_rate(bytes_per_second);
  // Until each core has passed the barrier, it may still advance a clock at the old rate.
  const auto pass_barrier = [](DriveCore& /*core*/, Callback<void()> on_done) { on_done(); };
  run_on_all_cores(pass_barrier, [this, on_applied = std::move(on_applied)]() mutable {
    rate_limiter_.reset_clocks();
    for (const auto& core : cores_) {
      core->reactor.post([&core = *core] { core.connections.notify_write_rate_change(); });
    }
    on_applied();
  });
}

}  // namespace dyad::enclosure
