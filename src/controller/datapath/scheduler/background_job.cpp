#include "controller/datapath/scheduler/background_job.h"

namespace dyad {
namespace {

// A job is late once it has left this much of its rate unused.
constexpr Duration max_job_lag = 100ms;
constexpr Duration max_job_delay = 10ms;

}  // namespace

BackgroundJob::BackgroundJob(BackgroundJobs& jobs)
    : jobs_(jobs), bucket_(2 * max_job_lag), share_bucket_(max_job_delay) {
  jobs_.jobs_.push_back(this);
}

BackgroundJob::~BackgroundJob() { std::erase(jobs_.jobs_, this); }

void BackgroundJob::refill_bucket(TimePoint now) {
  bucket_.refill(static_cast<double>(remaining_cost_) / Seconds(deadline_ - now).count(), now);
}

bool BackgroundJob::must_yield() const { return !is_awaited_ && jobs_.is_contended(); }

Duration BackgroundJob::get_delay(TimePoint now) {
  request_time_ = now;
  if (now >= deadline_) {
    return {};
  }
  refill_bucket(now);
  share_bucket_.refill(
      share_ * jobs_.drive_rate_.get_bytes_per_second() /
          static_cast<double>(std::max<uint64_t>(jobs_.sharing_jobs_.get_total(), 1)),
      now);
  if (!must_yield()) {
    bucket_.cancel_debt();
    share_bucket_.cancel_debt();
  }
  return std::min(bucket_.get_delay(max_job_delay), share_bucket_.get_delay(max_job_delay));
}

void BackgroundJob::charge_step(uint64_t cost) {
  bucket_.charge(bucket_.has_debt() ? 0 : cost);
  share_bucket_.charge(share_bucket_.has_debt() ? 0 : cost);
  remaining_cost_ = subtract_saturating(remaining_cost_, cost);
}

bool BackgroundJob::is_late(TimePoint now) {
  if (remaining_cost_ == 0 || now >= deadline_) {
    return remaining_cost_ > 0;
  }
  refill_bucket(now);
  return bucket_.is_half_full();
}

bool BackgroundJobs::tick(bool are_hosts_waiting, uint64_t drive_cost, Duration elapsed,
                          TimePoint now) {
  drive_rate_.publish_count(drive_cost, elapsed);
  const auto is_active = [now](const BackgroundJob* job) {
    return now < job->request_time_ + max_job_lag;
  };
  sharing_jobs_.publish_term(std::ranges::count_if(
      jobs_, [&](const BackgroundJob* job) { return job->share_ > 0 && is_active(job); }));
  late_jobs_.publish_term(
      std::ranges::count_if(jobs_, [now](BackgroundJob* job) { return job->is_late(now); }));
  busy_.publish_flag(are_hosts_waiting);
  return are_hosts_waiting || std::ranges::any_of(jobs_, is_active) || late_jobs_.get_term() > 0;
}

}  // namespace dyad
