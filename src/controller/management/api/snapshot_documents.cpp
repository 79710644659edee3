#include "controller/management/api/snapshot_documents.h"

#include <nlohmann/json.hpp>

#include "common/base/units.h"
#include "common/config/schedule_edits.h"
#include "common/config/snapshot_edits.h"

namespace dyad::api {
namespace {

// The sizes are null until they have been measured.
void add_usage(const VersionUsage* usage, Json& document) {
  document["used_bytes"] = usage != nullptr ? Json(usage->used_bytes) : Json();
  document["referenced_bytes"] = usage != nullptr ? Json(usage->referenced_bytes) : Json();
}

}  // namespace

Json describe_deadline(const ArrayView& view, uint64_t time_us) {
  const auto remaining_us = static_cast<int64_t>(time_us - view.retention_time_us);
  return format_unix_time(get_unix_time_ms() + remaining_us / 1000);
}

SnapshotDescriber::SnapshotDescriber(const ArrayView& view, uint64_t max_member_count)
    : view_(view), max_member_count_(max_member_count) {
  for (const wire::VolumeConfig* volume : list_stored_volumes(*view.config)) {
    volumes_[volume->id()] = volume;
  }
}

Json SnapshotDescriber::describe_snapshot(const wire::Snapshot& snapshot,
                                          VolumeId volume_id) const {
  constexpr std::array kind_names{"manual", "scheduled", "undo", "imported"};
  const uint64_t expiry_time_us = snapshot.expiry_time_us();
  Json document{
      {"name", snapshot.name()},
      {"id", snapshot.id()},
      {"kind", kind_names.at(wire::Snapshot::Kind_IsValid(snapshot.kind()) ? snapshot.kind() : 0)},
      {"time", format_unix_time(snapshot.unix_time_ms())},
      {"expiry_time", expiry_time_us != 0 ? describe_deadline(view_, expiry_time_us) : Json()},
      {"locked", snapshot.is_locked()},
      {"volume_count", snapshot.members_size()}};
  add_members(snapshot, volume_id, document);
  return document;
}

void SnapshotDescriber::add_members(const wire::Snapshot& snapshot, VolumeId volume_id,
                                    Json& document) const {
  Json members = Json::array();
  VersionUsage total;
  bool is_measured = false;
  for (const wire::SnapshotMember& member : snapshot.members()) {
    const auto entry = volume_id == 0 || member.volume_id() == volume_id
                           ? volumes_.find(member.volume_id())
                           : volumes_.end();
    if (entry == volumes_.end()) {
      continue;
    }
    const wire::VolumeConfig& volume = *entry->second;
    const VersionUsage* usage = view_.space->find_version(volume.family_id(), member.version_id());
    if (usage != nullptr) {
      total.used_bytes += usage->used_bytes;
      total.referenced_bytes += usage->referenced_bytes;
      is_measured = true;
    }
    if (members.size() < max_member_count_) {
      members.push_back({{"name", volume.name()},
                         {"size_bytes", member.size_bytes()},
                         {"deleted", is_deleted(volume)}});
      add_usage(usage, members.back());
    }
  }
  add_usage(is_measured ? &total : nullptr, document);
  document["volumes"] = std::move(members);
}

Json describe_last_restore(const ArrayView& view, const std::string& snapshot_name,
                           const std::vector<std::string>& volume_names) {
  const wire::VolumeRestore* last = &wire::VolumeRestore::default_instance();
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    const wire::VolumeRestore& restore = volume.last_restore();
    if (restore.snapshot_name() == snapshot_name &&
        restore.start_time_us() > last->start_time_us() &&
        (volume_names.empty() || volume.name() == volume_names.front())) {
      last = &restore;
    }
  }
  Json names = Json::array();
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (volume.has_last_restore() && volume.last_restore().undo_name() == last->undo_name()) {
      names.push_back(volume.name());
    }
  }
  return {{"snapshot", snapshot_name},
          {"volumes", std::move(names)},
          {"undo_snapshot", last->undo_name()}};
}

Json describe_schedule(const ArrayView& view, const wire::ScheduleConfig& schedule) {
  Json names = Json::array();
  for (const wire::VolumeConfig* volume : list_scheduled_volumes(*view.config, schedule)) {
    names.push_back(volume->name());
  }
  return {
      {"name", schedule.name()},
      {"volumes", std::move(names)},
      {"interval_seconds", schedule.interval_s()},
      {"retention_seconds", schedule.retention_s()},
      {"locked", schedule.is_locked()},
      {"next_time", describe_deadline(view, schedule.due_time_us())},
      {"last_snapshot", schedule.last_number() != 0
                            ? Json(format_numbered_name(schedule.name(), schedule.last_number()))
                            : Json()},
      {"failure", schedule.failure().empty() ? Json() : Json(schedule.failure())}};
}

Json describe_deleted_volume(const ArrayView& view, const wire::VolumeConfig& volume) {
  const VolumeUsage* usage = view.space->find_volume(volume.id());
  return {{"name", volume.name()},
          {"uuid", format_uuid(volume.uuid())},
          {"nsid", volume.nsid()},
          {"size_bytes", volume.size_bytes()},
          {"used_bytes", usage != nullptr ? Json(usage->referenced_bytes) : Json()},
          {"snapshot_count", volume.snapshot_count()},
          {"deletion_time", format_unix_time(volume.deletion().unix_time_ms())},
          {"expiry_time", describe_deadline(view, volume.deletion().expiry_time_us())}};
}

}  // namespace dyad::api
