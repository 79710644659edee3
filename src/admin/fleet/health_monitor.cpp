#include "admin/fleet/health_monitor.h"

namespace dyad::fleet {
namespace {

constexpr Duration fault_window = 15s;
constexpr double default_pause_limit_ms = 1000;
// A failed machine causes one takeover. An image that keeps being fenced causes many.
constexpr uint64_t max_takeover_count = 5;
// Longer than the reconnect delay of a Linux host with default settings, 10 s.
constexpr Duration max_path_loss_duration = 1min;
constexpr Duration max_high_latency_duration = 1min;
// The default limit on the p99 latency is a multiple of the baseline, if there is one.
constexpr double latency_factor = 3;
constexpr double min_latency_limit_ms = 2;
constexpr double latency_limit_without_baseline_ms = 20;

// A host that shuts down changes only the first figure, and a new host with few paths the second.
// Hosts that cannot connect at all look like hosts that shut down, so at most half may leave.
bool has_lost_paths(const Health& health, const Health& baseline) {
  return 2 * health.host_path_count < baseline.host_path_count ||
         (health.host_path_count < baseline.host_path_count &&
          health.missing_path_count > baseline.missing_path_count);
}

// The array's window can still hold the pause that the baseline saw.
std::optional<double> find_new_pause_ms(const Health& health, const Health& baseline) {
  const bool is_old =
      health.longest_pause_ms > 0.0 && health.longest_pause_ms == baseline.longest_pause_ms;
  return is_old ? std::nullopt : health.longest_pause_ms;
}

}  // namespace

bool is_settled(const Snapshot& snapshot) {
  return snapshot.is_redundant && !snapshot.in_progress &&
         snapshot.running_ids == snapshot.assigned_ids;
}

void HealthMonitor::record_fault(Time now) { pause_limit_start_time_ = now + fault_window; }

std::string HealthMonitor::add_sample(const Snapshot& snapshot, Time now, RolloutRecord& record) {
  const Health& health = snapshot.health;
  if (health.takeover_count > std::max(takeover_count_, record.baseline.takeover_count) ||
      (record.milestone != Milestone::started && !snapshot.is_redundant)) {
    record_fault(now);
  }
  takeover_count_ = health.takeover_count;
  record.longest_pause_ms =
      std::max(record.longest_pause_ms, find_new_pause_ms(health, record.baseline));
  advance_milestone(snapshot, now, record);
  sample_time_ = now;
  return options_->operation == Operation::upgrade ? find_regression(health, record.baseline, now)
                                                   : "";
}

void HealthMonitor::advance_milestone(const Snapshot& snapshot, Time now, RolloutRecord& record) {
  Duration elapsed = now - sample_time_.value_or(now);
  unhealthy_duration_ += elapsed;
  if (!is_settled(snapshot)) {
    path_loss_duration_ = {};
    return;
  }
  if (record.milestone == Milestone::started) {
    record.milestone = Milestone::finished;
    if (sample_time_ && now >= record.start_time) {
      record.duration_ms = to_milliseconds(now - record.start_time);
    }
    elapsed = {};
  }
  if (options_->operation == Operation::upgrade &&
      has_lost_paths(snapshot.health, record.baseline)) {
    path_loss_duration_ += elapsed;
    return;
  }
  path_loss_duration_ = {};
  // The status has only the longest pause. One that a fault or the baseline excuses hides others.
  if (options_->operation == Operation::upgrade &&
      snapshot.health.longest_pause_ms > get_pause_limit_ms(record.baseline)) {
    return;
  }
  unhealthy_duration_ = {};
  soaked_duration_ += elapsed;
  if (snapshot.health.latency_p99_ms > get_latency_limit_ms(record.baseline)) {
    high_latency_duration_ += elapsed;
  }
  if (soaked_duration_ >= options_->get_soak_duration()) {
    record.milestone = Milestone::passed;
  }
}

Duration HealthMonitor::get_remaining_soak() const {
  return std::max(options_->get_soak_duration() - soaked_duration_, Duration{});
}

// A volume limit or a full cache can delay requests for longer than the default on any firmware.
double HealthMonitor::get_pause_limit_ms(const Health& baseline) const {
  return options_->max_pause
             ? to_milliseconds(*options_->max_pause)
             : std::max(default_pause_limit_ms, 2 * baseline.longest_pause_ms.value_or(0));
}

double HealthMonitor::get_latency_limit_ms(const Health& baseline) const {
  if (options_->max_latency) {
    return to_milliseconds(*options_->max_latency);
  }
  return baseline.latency_p99_ms
             ? std::max(latency_factor * *baseline.latency_p99_ms, min_latency_limit_ms)
             : latency_limit_without_baseline_ms;
}

std::string HealthMonitor::find_regression(const Health& health, const Health& baseline,
                                           Time now) const {
  const double pause_ms = find_new_pause_ms(health, baseline).value_or(0);
  if (pause_ms > get_pause_limit_ms(baseline) && now >= pause_limit_start_time_) {
    return fmt::format("host I/O paused for {:.1f} ms without a fault; the limit is {:g} ms",
                       pause_ms, get_pause_limit_ms(baseline));
  }
  if (health.takeover_count > baseline.takeover_count + max_takeover_count) {
    return fmt::format("{} takeovers since the upgrade began; the limit is {}",
                       health.takeover_count - baseline.takeover_count, max_takeover_count);
  }
  if (path_loss_duration_ >= max_path_loss_duration) {
    return fmt::format("hosts have had {} paths for {} s, and had {} before the upgrade",
                       health.host_path_count, path_loss_duration_ / 1s, baseline.host_path_count);
  }
  if (high_latency_duration_ >= max_high_latency_duration) {
    return fmt::format("the p99 latency was above {:.1f} ms for {} s",
                       get_latency_limit_ms(baseline), high_latency_duration_ / 1s);
  }
  return "";
}

}  // namespace dyad::fleet
