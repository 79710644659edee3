#include "common/base/units.h"
#include "common/config/snapshot_rules.h"
#include "controller/management/api/warnings.h"

namespace dyad::api {
namespace {

constexpr Duration early_expiry_warning_duration = 1h;
// Of a schedule or a restore. It is far above a takeover.
constexpr Duration max_snapshot_delay = 60s;

Duration get_age(const ArrayView& view, uint64_t time_us) {
  return 1us * subtract_saturating(view.retention_time_us, time_us);
}

void check_restores(const ArrayView& view, upgrade::Obstacles& warnings) {
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (const Duration age = get_age(view, volume.last_restore().start_time_us());
        is_restoring(volume) && age > max_snapshot_delay) {
      warnings.push_back(
          {"restore_slow",
           fmt::format("Volume '{}' has served no I/O for {}, because it is being restored.",
                       volume.name(), format_duration(age)),
           "The restore ends once all its volumes are online, and their writes are destaged."});
      return;
    }
  }
}

void check_schedules(const ArrayView& view, upgrade::Obstacles& warnings) {
  std::vector<std::string> causes;
  for (const wire::ScheduleConfig& schedule : view.config->store().schedules()) {
    if (const Duration age = get_age(view, schedule.due_time_us()); age > max_snapshot_delay) {
      causes.push_back(fmt::format("'{}' is {} late", schedule.name(), format_duration(age)));
    } else if (!schedule.failure().empty()) {
      causes.push_back(fmt::format("'{}' skipped one: {}", schedule.name(), schedule.failure()));
    }
  }
  if (!causes.empty()) {
    warnings.push_back(
        {"schedule_failed",
         fmt::format("{} schedule(s) miss snapshots. {}.", causes.size(), causes.front()),
         "Run 'dyad schedule list'. Its volumes must be online, and have room for a snapshot."});
  }
}

}  // namespace

void add_snapshot_warnings(const ArrayView& view, upgrade::Obstacles& warnings) {
  check_restores(view, warnings);
  if (const wire::EarlyExpiries& expiries = view.config->store().early_expiries();
      expiries.count() > 0 &&
      get_age(view, expiries.last_time_us()) < early_expiry_warning_duration) {
    warnings.push_back(
        {"expired_early",
         fmt::format("The pool had under 5% free, so it erased {} before its time.",
                     expiries.last_object()),
         "Delete snapshots or volumes, discard unused blocks, or run 'dyad pool grow'."});
  }
  check_schedules(view, warnings);
}

}  // namespace dyad::api
