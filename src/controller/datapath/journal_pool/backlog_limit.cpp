#include "controller/datapath/journal_pool/backlog_limit.h"

#include <algorithm>

namespace dyad {
namespace {

// Hosts time out after 250 ms.
constexpr Duration late_group_age = 150ms;
// A commit takes twice the latency of its group, since its index write queues again.
constexpr Duration target_group_latency = 25ms;
constexpr Duration max_base_latency = 60ms;

}  // namespace

void BacklogLimit::check_group_age(Duration age) {
  if (get_record_count() > 1 && age > std::max(late_group_age, 4 * base_latency_)) {
    record_count_ = 1;
    is_draining_ = true;
  }
}

void BacklogLimit::record_group_latency(uint32_t group_record_count, Duration latency) {
  if (is_draining_) {
    return;
  }
  if (!is_active()) {
    base_latency_ = std::min(base_latency_, latency);
    return;
  }
  if (get_record_count() == 1) {
    base_latency_ = latency;
  }
  if (base_latency_ > max_base_latency) {
    record_count_ = max_record_count;
    return;
  }
  // In one round trip, the limit at most triples or halves.
  const Duration target = std::max(target_group_latency, 2 * base_latency_);
  const double error = std::max(1 - to_milliseconds(latency) / to_milliseconds(target), -1.0);
  const double change =
      (error > 0 ? 2 * error : error / 2) * std::min<double>(group_record_count, record_count_);
  record_count_ = std::clamp(record_count_ + change, 1.0, max_record_count);
}

}  // namespace dyad
