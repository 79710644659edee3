// How the store's background work asks for its budget. BackgroundJob has the policy.
//
//   PacedJob job(context);
//   job.set_share(0.25);  // Or set_goal, or both.
//   for (...) {
//     const PacedStep step = co_await job.begin_step(compute_drive_cost(commands, bytes));
//     co_await ...;  // The step's commands.
//   }
//
// Several tasks may share a job. A step should be about one stripe, and its task should wait for it
// without a lock or a SegmentPin.
#pragma once

#include "controller/store/runtime/store_context.h"

namespace dyad {

class PacedJob;

// A step is in flight for as long as this exists.
class [[nodiscard]] PacedStep {
 public:
  PacedStep(PacedStep&& other) noexcept : job_(std::exchange(other.job_, nullptr)) {}
  ~PacedStep();

 private:
  friend class PacedJob;

  explicit PacedStep(PacedJob& job);

  PacedJob* job_;
};

class PacedJob : public BackgroundJob {
 public:
  explicit PacedJob(StoreContext& context) : BackgroundJob(context.jobs), context_(context) {}

  // Waits for the budget, and charges `cost`.
  Task<PacedStep> begin_step(uint64_t cost);

 private:
  friend class PacedStep;

  StoreContext& context_;
  uint32_t step_count_ = 0;  // In flight.
};

}  // namespace dyad
