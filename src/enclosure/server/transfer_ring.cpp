#include "enclosure/server/transfer_ring.h"

#include <liburing.h>

#include "common/base/check.h"
#include "common/base/file.h"

namespace dyad::enclosure {
namespace {

// Neither queue can overflow, because each has at least this many entries.
constexpr uint32_t max_ring_transfer_count = 1024;

// Together they about fill a queue of 256 requests. A background transfer takes a slot for each
// background_slot_bytes that it has begun, so at most 1 MiB of them precede a foreground one.
constexpr std::array<uint32_t, transfer_class_count> max_slot_counts{176, 64, 32};
constexpr uint64_t background_slot_bytes = 32 * kib;

uint32_t count_slots(const DriveOperation& operation) {
  return operation.is_background ? static_cast<uint32_t>(divide_round_up(
                                       operation.range.length_bytes, background_slot_bytes))
                                 : 1;
}

}  // namespace

StatusOr<std::unique_ptr<TransferRing>> TransferRing::create(EventLoop& loop, DeviceQueues& devices,
                                                             CompletionCallback on_completion) {
  auto ring = std::make_unique<io_uring>();
  // The loop sleeps outside this ring, so completions must not be deferred until it is entered.
  if (const int result = io_uring_queue_init(max_ring_transfer_count, ring.get(), 0); result < 0) {
    errno = -result;
    return make_errno_error("cannot set up io_uring for the drives");
  }
  return std::unique_ptr<TransferRing>(
      new TransferRing(loop, std::move(ring), devices, std::move(on_completion)));
}

TransferRing::TransferRing(EventLoop& loop, std::unique_ptr<io_uring> ring, DeviceQueues& devices,
                           CompletionCallback on_completion)
    : loop_(loop),
      ring_(std::move(ring)),
      devices_(devices),
      on_completion_(std::move(on_completion)),
      enter_call_(loop.create_deferred_call([this] { enter_kernel(); })),
      retry_timer_(loop.create_timer([this] { enter_kernel(); })),
      completion_watch_(loop.watch_readable(ring_->ring_fd, [this] { reap_completions(); })) {
  ++devices.ring_count;
  for (DeviceQueues::Queue& queue : std::span(devices.queues).first(devices.device_count)) {
    for (size_t class_index = 0; class_index < transfer_class_count; ++class_index) {
      lanes_.push_back({.total_slot_count = &queue.slot_counts[class_index],
                        .max_slot_count = max_slot_counts[class_index]});
    }
  }
}

TransferRing::~TransferRing() {
  completion_watch_.reset();
  const uint32_t submitted_count = pending_count_ - io_uring_sq_ready(ring_.get());
  while (io_uring_cq_ready(ring_.get()) < submitted_count) {
    io_uring_cqe* completion = nullptr;
    io_uring_wait_cqe_nr(ring_.get(), &completion, submitted_count);
  }
  io_uring_queue_exit(ring_.get());
}

void TransferRing::submit_transfer(DriveOperation& operation, int descriptor, uint64_t offset) {
  get_lane(operation).waiting_transfers.push_back({&operation, descriptor, offset});
  enter_call_->schedule();
}

TransferRing::Lane& TransferRing::get_lane(const DriveOperation& operation) {
  const TransferClass foreground_class =
      operation.opcode == Opcode::read ? foreground_read : foreground_write;
  return lanes_[devices_.device_indexes[operation.range.drive_index] * transfer_class_count +
                (operation.is_background ? background_transfer : foreground_class)];
}

bool TransferRing::can_start_transfer(const Lane& lane) const {
  return !lane.waiting_transfers.empty() && pending_count_ < max_ring_transfer_count &&
         (lane.own_slot_count * devices_.ring_count < lane.max_slot_count ||
          *lane.total_slot_count < lane.max_slot_count);
}

void TransferRing::start_transfer(Lane& lane) {
  const auto [operation, descriptor, offset] = lane.waiting_transfers.front();
  lane.waiting_transfers.pop_front();
  lane.own_slot_count += count_slots(*operation);
  *lane.total_slot_count += count_slots(*operation);
  io_uring_sqe* request = io_uring_get_sqe(ring_.get());
  if (operation->opcode == Opcode::read) {
    io_uring_prep_read(request, descriptor, operation->output.data(), operation->output.size(),
                       offset);
  } else {
    io_uring_prep_write(request, descriptor, operation->input.data(), operation->input.size(),
                        offset);
  }
  io_uring_sqe_set_data(request, operation);
  ++pending_count_;
}

void TransferRing::enter_kernel() {
  for (Lane& lane : lanes_) {
    while (can_start_transfer(lane)) {
      start_transfer(lane);
    }
  }
  // A request that the kernel rejects has a completion. Those that it did not reach stay queued.
  io_uring_submit(ring_.get());
  if (io_uring_sq_ready(ring_.get()) > 0) {
    retry_timer_->start(Duration::zero());
  }
  DEBUG_ONLY(check_invariants());
}

void TransferRing::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    auto* operation = static_cast<DriveOperation*>(io_uring_cqe_get_data(completion));
    const int result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    --pending_count_;
    Lane& lane = get_lane(*operation);
    lane.own_slot_count -= count_slots(*operation);
    *lane.total_slot_count -= count_slots(*operation);
    on_completion_(*operation, result);
  }
  enter_call_->schedule();
}

void TransferRing::check_invariants() const {
  DCHECK_LE(pending_count_, max_ring_transfer_count);
  DCHECK_LE(io_uring_sq_ready(ring_.get()), pending_count_);
  for (const Lane& lane : lanes_) {
    DCHECK(lane.waiting_transfers.empty() || lane.own_slot_count > 0 ||
           pending_count_ == max_ring_transfer_count);
  }
}

}  // namespace dyad::enclosure
