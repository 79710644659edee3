#include "controller/management/telemetry/drive_events.h"

#include "common/base/crc64.h"
#include "common/base/units.h"
#include "common/config/drive_edits.h"

namespace dyad::telemetry {
namespace {

// It rises with each failure, abandonment and replacement.
uint64_t count_drive_changes(const wire::StoreConfig& store) {
  uint64_t change_count = 0;
  for (const wire::DriveConfig& drive : store.drives()) {
    change_count += 2 * drive.incarnation() + (drive.failed() ? 1 : 0);
  }
  return change_count;
}

// After a replacement, each partition only commits a root.
bool is_restoring_columns(const wire::StoreConfig& store) {
  return std::ranges::any_of(store.partitions(), [&](const wire::PartitionConfig& partition) {
    return partition.missing_column_count() > 0 ||
           (select_failed_drives(store) & DriveMask(partition.changed_drive_mask())).any();
  });
}

void record_drive_change(const wire::DriveConfig& previous, const wire::DriveConfig& drive,
                         int index, EventLog& events) {
  std::string change;
  if (drive.abandoned() && !previous.abandoned()) {
    change = "was abandoned, and the data that needs it is lost";
  } else if (drive.failed() && !previous.failed()) {
    change = fmt::format("{}, and is out of use", describe_failure(drive));
  } else if (!drive.failed() && drive.incarnation() != previous.incarnation()) {
    change = "was replaced, and is in use";
  } else {
    return;
  }
  record_shared_event("drive", fmt::format("Drive {} {}", index, change), drive.failed(),
                      drive.incarnation(), events);
}

void record_scrub_result(const wire::StoreConfig& store, EventLog& events) {
  const wire::ScrubConfig scrub = sum_scrub_results(store);
  record_shared_event(
      "scrub",
      fmt::format("The scrub verified {}: {} pages repaired, {} pages lost, {} segments skipped",
                  format_size(scrub.verified_bytes()), scrub.repaired_page_count(),
                  scrub.lost_page_count(), scrub.skipped_segment_count()),
      scrub.repaired_page_count() + scrub.lost_page_count() + scrub.skipped_segment_count() > 0,
      store.scrub_number(), events);
}

}  // namespace

void record_shared_event(std::string_view kind, const std::string& message, bool is_warning,
                         uint64_t occurrence, EventLog& events) {
  wire::Event event = events.make_event(kind, message, is_warning);
  event.set_id(compute_crc64(view_bytes(fmt::format("{} {}", message, occurrence))));
  events.merge_event(std::move(event));
}

void record_drive_events(const wire::StoreConfig& previous, const wire::StoreConfig& store,
                         EventLog& events) {
  if (previous.drives_size() != store.drives_size()) {
    return;
  }
  bool has_new_failure = false;
  for (int index = 0; index < store.drives_size(); ++index) {
    record_drive_change(previous.drives(index), store.drives(index), index, events);
    has_new_failure |= store.drives(index).failed() && !previous.drives(index).failed();
  }
  if (has_new_failure) {
    record_shared_event("rebuild", "The rebuild began", false, count_drive_changes(store), events);
  }
  if ((has_new_failure || is_restoring_columns(previous)) && !is_rebuilding(store)) {
    record_shared_event("rebuild", "The rebuild has restored the protection", false,
                        count_drive_changes(store), events);
  }
  if (!is_scrubbing(store) &&
      (is_scrubbing(previous) || previous.scrub_number() != store.scrub_number())) {
    record_scrub_result(store, events);
  }
}

}  // namespace dyad::telemetry
