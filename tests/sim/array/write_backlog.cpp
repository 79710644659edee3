#include "sim/array/write_backlog.h"

#include <algorithm>

namespace dyad::sim {

void WriteBacklog::record_submission(const HostIo& io) {
  outstanding_amounts_[io.volume_id] += compute_amount(io, io.length_bytes);
}

void WriteBacklog::record_completion(const HostIo& io, uint32_t start_offset, uint32_t end_offset,
                                     Duration time, uint32_t attempt_count) {
  const auto compute_time = [&](const ServiceConditions& conditions) {
    return compute_service_time(options_, conditions, io, end_offset) -
           compute_service_time(options_, conditions, io, start_offset);
  };
  ServiceConditions conditions = get_conditions_(io.volume_id);
  // Such a delay can make every command exceed its host's I/O timeout, and then execute again.
  const Duration degraded_time =
      compute_time(conditions) * (conditions.fault_delay > Duration() ? attempt_count : 1);
  conditions.fault_delay = {};
  const Completion& completion = completions_.emplace_back(
      Completion{.time = time,
                 .volume_id = io.volume_id,
                 .amount = compute_amount(io, end_offset) - compute_amount(io, start_offset),
                 .outstanding_amount = outstanding_amounts_[io.volume_id],
                 .service_time = {compute_time(conditions), degraded_time}});
  outstanding_amounts_[io.volume_id] -= completion.amount;
  interval_service_time_ += completion.service_time.nominal;
}

void WriteBacklog::remove_remainder(const HostIo& io, uint32_t completed_bytes) {
  outstanding_amounts_[io.volume_id] -=
      compute_amount(io, io.length_bytes) - compute_amount(io, completed_bytes);
}

void WriteBacklog::end_interval(Duration duration, bool is_undisturbed) {
  if (has_long_queue_ && is_undisturbed) {
    drain_times_.elapsed += duration;
    drain_times_.modeled += interval_service_time_;
  }
  interval_service_time_ = {};
  Duration outstanding_amount{};
  for (const auto& [volume_id, amount] : outstanding_amounts_) {
    outstanding_amount += amount;
  }
  has_long_queue_ = outstanding_amount > included_queueing_time;
}

WriteBacklog::Allowance WriteBacklog::get_queueing_allowance(Duration start_time) const {
  const auto first = std::ranges::upper_bound(completions_, start_time, {}, &Completion::time);
  const std::span completions(first, completions_.end());
  std::map<VolumeId, Duration> remaining_amounts;
  for (const Completion& completion : completions) {
    Duration& amount = remaining_amounts[completion.volume_id];
    amount = std::max(amount, completion.outstanding_amount);
  }
  Allowance completed;
  Duration elapsed{};
  for (const Completion& completion : completions) {
    Duration& remaining_amount = remaining_amounts[completion.volume_id];
    if (remaining_amount <= Duration()) {
      continue;
    }
    remaining_amount -= completion.amount;
    completed.nominal += completion.service_time.nominal;
    completed.degraded += completion.service_time.degraded;
    elapsed = completion.time - start_time;
  }
  const auto get_allowance = [&](Duration service_time) {
    return std::max(std::min(service_time, elapsed) - included_queueing_time, Duration());
  };
  return {get_allowance(completed.nominal), get_allowance(completed.degraded)};
}

Duration WriteBacklog::compute_amount(const HostIo& io, uint32_t byte_count) const {
  return compute_service_time(options_, {.format_level = options_.format_level}, io, byte_count);
}

}  // namespace dyad::sim
