#include "enclosure/server/transfer_ring.h"

#include <liburing.h>

#include "common/base/check.h"
#include "common/base/file.h"

namespace dyad::enclosure {
namespace {

// Neither queue can overflow, because each has at least this many entries.
constexpr uint32_t max_ring_transfer_count = 1024;

}  // namespace

StatusOr<std::unique_ptr<TransferRing>> TransferRing::create(EventLoop& loop,
                                                             CompletionCallback on_completion) {
  auto ring = std::make_unique<io_uring>();
  // The loop sleeps outside this ring, so completions must not be deferred until it is entered.
  if (const int result = io_uring_queue_init(max_ring_transfer_count, ring.get(), 0); result < 0) {
    errno = -result;
    return make_errno_error("cannot set up io_uring for the drives");
  }
  return std::unique_ptr<TransferRing>(
      new TransferRing(loop, std::move(ring), std::move(on_completion)));
}

TransferRing::TransferRing(EventLoop& loop, std::unique_ptr<io_uring> ring,
                           CompletionCallback on_completion)
    : loop_(loop),
      ring_(std::move(ring)),
      on_completion_(std::move(on_completion)),
      enter_call_(loop.create_deferred_call([this] { enter_kernel(); })),
      retry_timer_(loop.create_timer([this] { enter_kernel(); })),
      completion_watch_(loop.watch_readable(ring_->ring_fd, [this] { reap_completions(); })) {}

TransferRing::~TransferRing() {
  completion_watch_.reset();
  const uint32_t submitted_count = pending_count_ - io_uring_sq_ready(ring_.get());
  while (io_uring_cq_ready(ring_.get()) < submitted_count) {
    io_uring_cqe* completion = nullptr;
    io_uring_wait_cqe_nr(ring_.get(), &completion, submitted_count);
  }
  io_uring_queue_exit(ring_.get());
}

bool TransferRing::is_full() const { return pending_count_ == max_ring_transfer_count; }

void TransferRing::submit_transfer(DriveOperation& operation, int descriptor, uint64_t offset) {
  io_uring_sqe* request = io_uring_get_sqe(ring_.get());
  if (operation.opcode == Opcode::read) {
    io_uring_prep_read(request, descriptor, operation.output.data(), operation.output.size(),
                       offset);
  } else {
    io_uring_prep_write(request, descriptor, operation.input.data(), operation.input.size(),
                        offset);
    request->rw_flags = operation.opcode == Opcode::write_fua ? RWF_DSYNC : 0;
  }
  io_uring_sqe_set_data(request, &operation);
  ++pending_count_;
  enter_call_->schedule();
  DEBUG_ONLY(check_invariants());
}

void TransferRing::enter_kernel() {
  // A request that the kernel rejects has a completion. Those that it did not reach stay queued.
  io_uring_submit(ring_.get());
  if (io_uring_sq_ready(ring_.get()) > 0) {
    retry_timer_->start(Duration::zero());
  }
}

void TransferRing::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    auto* operation = static_cast<DriveOperation*>(io_uring_cqe_get_data(completion));
    const int result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    --pending_count_;
    on_completion_(*operation, result);
  }
}

void TransferRing::check_invariants() const {
  DCHECK_LE(pending_count_, max_ring_transfer_count);
  DCHECK_LE(io_uring_sq_ready(ring_.get()), pending_count_);
}

}  // namespace dyad::enclosure
