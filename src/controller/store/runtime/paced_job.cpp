#include "controller/store/runtime/paced_job.h"

namespace dyad {

PacedStep::PacedStep(PacedJob& job) : job_(&job) { ++job.step_count_; }

PacedStep::~PacedStep() {
  if (job_ != nullptr) {
    --job_->step_count_;
    job_->context_.condition.notify();
  }
}

Task<PacedStep> PacedJob::begin_step(uint64_t cost) {
  for (;;) {
    // Beside hosts that wait, further steps would only lengthen the drives' queues.
    co_await context_.condition.wait_until([this] { return step_count_ == 0 || !must_yield(); });
    const Duration delay = get_delay(context_.reactor.get_time());
    if (delay == Duration()) {
      charge_step(cost);
      co_return PacedStep(*this);
    }
    co_await context_.condition.sleep_for(delay);
  }
}

}  // namespace dyad
