#include "controller/management/telemetry/snapshot_events.h"

#include <set>

#include "common/config/snapshot_rules.h"
#include "controller/management/telemetry/drive_events.h"

namespace dyad::telemetry {
namespace {

void record_restores(const wire::ArrayConfig& previous, const wire::ArrayConfig& config,
                     EventLog& events) {
  std::map<std::string, std::vector<const wire::VolumeConfig*>> volumes_by_undo_name;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    const wire::VolumeConfig* before = find_volume_by_id(previous, volume.id());
    if (before != nullptr && volume.restore_count() > before->restore_count() &&
        !is_restoring(volume)) {
      volumes_by_undo_name[volume.last_restore().undo_name()].push_back(&volume);
    }
  }
  for (const auto& [undo_name, volumes] : volumes_by_undo_name) {
    const wire::VolumeConfig& first = *volumes.front();
    record_shared_event(
        "restore",
        fmt::format("Volume '{}'{} returned to snapshot '{}'; '{}' has the replaced data",
                    first.name(),
                    volumes.size() > 1 ? fmt::format(" and {} more", volumes.size() - 1) : "",
                    first.last_restore().snapshot_name(), undo_name),
        false, first.last_restore().start_time_us(), events);
  }
}

void record_erased_volumes(const wire::ArrayConfig& previous, const wire::ArrayConfig& config,
                           EventLog& events) {
  std::set<VolumeId> stored_ids;
  for (const wire::VolumeConfig* volume : list_stored_volumes(config)) {
    stored_ids.insert(volume->id());
  }
  for (const wire::VolumeConfig& volume : previous.store().deleted_volumes()) {
    if (!stored_ids.contains(volume.id()) && !volume.has_import_state()) {
      record_shared_event("expiry",
                          fmt::format("The deleted volume '{}' was erased", volume.name()), false,
                          volume.id(), events);
    }
  }
}

}  // namespace

void record_snapshot_events(const wire::ArrayConfig& previous, const wire::ArrayConfig& config,
                            EventLog& events) {
  if (&previous == &config || !previous.has_store()) {
    return;
  }
  record_restores(previous, config, events);
  record_erased_volumes(previous, config, events);
  if (const wire::EarlyExpiries& expiries = config.store().early_expiries();
      expiries.count() > previous.store().early_expiries().count()) {
    record_shared_event("expiry",
                        fmt::format("The pool has under 5% free, so everything up to {} that may "
                                    "expire early was erased",
                                    expiries.last_object()),
                        true, expiries.count(), events);
  }
}

}  // namespace dyad::telemetry
