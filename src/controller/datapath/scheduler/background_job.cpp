#include "controller/datapath/scheduler/background_job.h"

namespace dyad {
namespace {

// A job is late once it has left this much of its rate unused.
constexpr Duration max_job_lag = 100ms;
constexpr Duration max_job_delay = 10ms;

}  // namespace

BackgroundJob::BackgroundJob(BackgroundJobs& jobs) : jobs_(jobs), bucket_(2 * max_job_lag) {
  jobs_.jobs_.push_back(this);
}

BackgroundJob::~BackgroundJob() { std::erase(jobs_.jobs_, this); }

void BackgroundJob::refill_bucket(TimePoint now) {
  bucket_.refill(static_cast<double>(remaining_cost_) / Seconds(deadline_ - now).count(), now);
}

Duration BackgroundJob::get_delay(TimePoint now) {
  if (now >= deadline_) {
    return {};
  }
  refill_bucket(now);
  if (!jobs_.are_hosts_waiting()) {
    bucket_.cancel_debt();
  }
  return bucket_.get_delay(max_job_delay);
}

void BackgroundJob::charge_step(uint64_t cost) {
  bucket_.charge(bucket_.has_debt() ? 0 : cost);
  remaining_cost_ = subtract_saturating(remaining_cost_, cost);
  jobs_.charged_cost_ += cost;
}

bool BackgroundJob::is_late(TimePoint now) {
  if (remaining_cost_ == 0 || now >= deadline_) {
    return remaining_cost_ > 0;
  }
  refill_bucket(now);
  return bucket_.is_half_full();
}

bool BackgroundJobs::tick(bool are_hosts_waiting, Duration elapsed, TimePoint now) {
  rate_.publish_count(charged_cost_, elapsed);
  late_jobs_.publish_term(
      std::ranges::count_if(jobs_, [now](BackgroundJob* job) { return job->is_late(now); }));
  busy_.publish_flag(are_hosts_waiting);
  return are_hosts_waiting || late_jobs_.get_term() > 0;
}

}  // namespace dyad
