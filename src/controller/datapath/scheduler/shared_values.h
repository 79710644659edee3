// The cache and the drives belong to the whole controller. Its shards exchange their parts of these
// figures at each tick, so no request touches a shared cache line.
#pragma once

#include <atomic>
#include <utility>

#include "controller/datapath/scheduler/demand.h"

namespace dyad {

// Sums over the shards of one controller.
struct SchedulerTotals {
  using Sum = std::atomic<uint64_t>;

  Sum written_bytes = 0;
  Sum released_bytes = 0;
  Sum small_write_bytes = 0;
  Sum drive_cost = 0;
  Sum large_request_weight = 0;
  Sum excess_write_weight = 0;
  // These count shards or jobs.
  Sum small_backlog_count = 0;
  Sum sharing_job_count = 0;
  Sum late_job_count = 0;
  Sum busy_count = 0;
  // When a shard of either controller last had writes that waited for frames or for its journal.
  std::atomic<TimePoint> write_wait_time = TimePoint::min();
};

// One shard's term of a sum.
class SharedSum {
 public:
  explicit SharedSum(SchedulerTotals::Sum& sum) : sum_(sum) {}

  void publish_term(uint64_t term) {
    const uint64_t change = term - std::exchange(term_, term);  // Modulo 2^64.
    total_ = sum_.fetch_add(change, std::memory_order_relaxed) + change;
  }
  void publish_flag(bool is_set) { publish_term(is_set ? 1 : 0); }
  // These two are as of the last publication.
  uint64_t get_term() const { return term_; }
  uint64_t get_total() const { return total_; }

 private:
  SchedulerTotals::Sum& sum_;
  uint64_t term_ = 0;
  uint64_t total_ = 0;
};

// The measured rate of a count of bytes, over all shards.
class SharedRate {
 public:
  explicit SharedRate(SchedulerTotals::Sum& sum) : sum_(sum) {}

  // `byte_count` runs from the shard's start, and `elapsed` from the previous call.
  void publish_count(uint64_t byte_count, Duration elapsed) {
    const uint64_t previous_total = sum_.get_total();
    sum_.publish_term(byte_count);
    const auto new_bytes = static_cast<double>(sum_.get_total() - previous_total);
    bytes_per_second_ = (bytes_per_second_ * Seconds(time_constant).count() + new_bytes) /
                        Seconds(time_constant + elapsed).count();
  }
  double get_bytes_per_second() const { return bytes_per_second_; }

 private:
  static constexpr Duration time_constant = 200ms;  // It spans several batches of destage.

  SharedSum sum_;
  double bytes_per_second_ = 0;
};

// Paces one shard's requests at its part of a rate of the controller. The parts of the shards that
// had to wait in the last tick are in proportion to the priorities of their first requests. That
// makes their waits equal, however many requests each has.
class SharedPacer {
 public:
  explicit SharedPacer(SchedulerTotals::Sum& weight_sum) : weights_(weight_sum) {}

  // Returns how long a request must wait, or max_decision_delay if that is less.
  Duration get_delay(double bytes_per_second, Duration priority, TimePoint now) {
    const auto weight = static_cast<uint64_t>(std::max<Duration>(priority, 20ms) / 1ms);
    const uint64_t total_weight = weights_.get_total() - weights_.get_term() + weight;
    bucket_.refill(
        bytes_per_second * static_cast<double>(weight) / static_cast<double>(total_weight), now);
    weight_ = std::max(weight_, bucket_.has_debt() ? weight : 0);
    return bucket_.get_delay(max_decision_delay);
  }
  void charge_request(uint64_t byte_count) { bucket_.charge(byte_count); }
  // Returns whether it has published a wait.
  bool tick() {
    weights_.publish_term(std::exchange(weight_, 0));
    return weights_.get_term() > 0;
  }

 private:
  TokenBucket bucket_{100ms};  // Frames are freed in bursts.
  SharedSum weights_;
  uint64_t weight_ = 0;  // Since the last tick.
};

}  // namespace dyad
