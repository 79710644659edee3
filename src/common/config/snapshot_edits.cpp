#include "common/config/snapshot_edits.h"

#include <algorithm>
#include <set>

#include "common/base/units.h"
#include "common/config/names.h"
#include "common/config/volume_edits.h"

namespace dyad {
namespace {

constexpr std::string_view undo_name_prefix = "before-restore";

bool is_snapshot_name_free(const wire::ArrayConfig& config, const RecordSet& records,
                           std::string_view name) {
  return !is_snapshot_name_used(records, name) && list_restoring_volumes(config, name).empty();
}

Status check_snapshot_room(const wire::ArrayConfig& config, const VolumeList& volumes,
                           uint32_t extra_count) {
  for (const wire::VolumeConfig* volume : volumes) {
    RETURN_IF_ERROR(check_not_restoring(*volume));
    if (volume->snapshot_count() >= max_volume_snapshot_count + extra_count) {
      return make_error(StatusCode::kResourceExhausted,
                        "volume '{}' is at its limit of {} snapshots", volume->name(),
                        max_volume_snapshot_count);
    }
  }
  if (count_snapshots(config) + volumes.size() >
      max_snapshot_count + extra_count * volumes.size()) {
    return make_error(StatusCode::kResourceExhausted,
                      "the array is at its limit of {} snapshots, counted once for each volume",
                      max_snapshot_count);
  }
  return {};
}

}  // namespace

Status check_new_snapshot(const wire::ArrayConfig& config, const RecordSet& records,
                          const SnapshotSpec& spec, const VolumeList& volumes) {
  RETURN_IF_ERROR(validate_name("snapshot", spec.name));
  RETURN_IF_ERROR(spec.retention_s ? validate_period("retention", *spec.retention_s) : Status());
  if (spec.is_locked && !spec.retention_s) {
    return make_input_error("a locked snapshot needs a retention (--retain)");
  }
  if (!is_snapshot_name_free(config, records, spec.name)) {
    return make_error(StatusCode::kAlreadyExists, "snapshot '{}' already exists", spec.name);
  }
  return check_snapshot_room(config, volumes, 0);
}

uint64_t find_free_snapshot_number(const wire::ArrayConfig& config, const RecordSet& records,
                                   std::string_view prefix, uint64_t min_number) {
  uint64_t number = min_number;
  while (!is_snapshot_name_free(config, records, format_numbered_name(prefix, number))) {
    ++number;
  }
  return number;
}

void add_snapshot(wire::ArrayConfig& config, RecordEditor& records, const SnapshotSpec& spec,
                  const std::vector<wire::SnapshotMember>& members) {
  const uint64_t now_us = config.store().retention_time_us();
  wire::Snapshot snapshot;
  snapshot.set_name(spec.name);
  snapshot.set_kind(spec.kind);
  snapshot.set_unix_time_ms(spec.unix_time_ms);
  snapshot.set_creation_time_us(now_us);
  snapshot.set_expiry_time_us(spec.retention_s ? now_us + to_microseconds(*spec.retention_s) : 0);
  snapshot.set_is_locked(spec.is_locked);
  snapshot.mutable_members()->Assign(members.begin(), members.end());
  put_snapshot(config, records, std::move(snapshot));
}

Status delete_snapshot(wire::ArrayConfig& config, RecordEditor& records, std::string_view name) {
  ASSIGN_OR_RETURN(const wire::Snapshot snapshot, find_snapshot(records.get_records(), name));
  if (const uint64_t now_us = config.store().retention_time_us();
      snapshot.is_locked() && snapshot.expiry_time_us() > now_us) {
    return make_error(StatusCode::kFailedPrecondition, "snapshot '{}' is locked for another {}",
                      name, format_duration(1us * (snapshot.expiry_time_us() - now_us)));
  }
  erase_snapshot(config, records, snapshot);
  return {};
}

void remove_erased_members(const wire::ArrayConfig& before, wire::ArrayConfig& config,
                           RecordEditor& records) {
  std::set<uint64_t> snapshot_ids;
  for (const wire::VolumeConfig* volume : list_stored_volumes(before)) {
    if (volume->snapshot_count() > 0 && find_stored_volume(config, volume->id()) == nullptr) {
      const std::vector<uint64_t> ids =
          list_volume_snapshot_ids(records.get_records(), volume->id());
      snapshot_ids.insert(ids.begin(), ids.end());
    }
  }
  for (const uint64_t snapshot_id : snapshot_ids) {
    if (StatusOr<wire::Snapshot> snapshot = load_snapshot(records.get_records(), snapshot_id);
        snapshot.ok()) {
      erase_snapshot(config, records, *snapshot);
      auto& members = *snapshot->mutable_members();
      const auto is_erased = [&](const wire::SnapshotMember& member) {
        return find_stored_volume(config, member.volume_id()) == nullptr;
      };
      members.erase(std::remove_if(members.begin(), members.end(), is_erased), members.end());
      if (!members.empty()) {
        put_snapshot(config, records, *std::move(snapshot));
      }
    }
  }
}

StatusOr<VolumeId> check_new_clone(const wire::ArrayConfig& config, const CloneSpec& spec,
                                   const wire::VolumeConfig& source, uint64_t size_bytes) {
  RETURN_IF_ERROR(check_new_volume(config, spec.name, size_bytes));
  const VolumeId volume_id = get_next_volume_id(config, get_partition_id(config, source));
  if (volume_id > max_new_volume_id) {
    return make_error(StatusCode::kResourceExhausted, "the array has used every volume ID");
  }
  return volume_id;
}

void add_clone(wire::ArrayConfig& config, const CloneSpec& spec, VolumeId volume_id,
               const wire::SnapshotMember& origin, RandomSource fill_random) {
  const wire::VolumeConfig& source = *find_volume_by_id(config, origin.volume_id());
  wire::VolumeConfig clone;
  clone.set_id(volume_id);
  clone.set_name(spec.name);
  clone.set_uuid(generate_uuid(fill_random));
  clone.set_size_bytes(origin.size_bytes());
  clone.set_block_bytes(source.block_bytes());
  clone.set_preferred_slot(source.preferred_slot());
  clone.set_journal_record_capacity(source.journal_record_capacity());
  clone.set_layout(wire::VolumeConfig::STORE);
  clone.set_family_id(source.family_id());
  clone.set_version_id(source.version_id());
  clone.set_origin_version_id(origin.version_id());
  clone.set_unlisted_loss_unix_time_s(source.unlisted_loss_unix_time_s());
  clone.set_read_only(spec.is_read_only);
  clone.set_clone_source(spec.snapshot_name.empty()
                             ? source.name()
                             : fmt::format("{}@{}", source.name(), spec.snapshot_name));
  append_volume(config, std::move(clone));
}

StatusOr<std::vector<wire::SnapshotMember>> select_restored_members(
    const wire::ArrayConfig& config, const wire::Snapshot& snapshot,
    const std::vector<std::string>& volume_names) {
  VolumeList volumes;
  if (!volume_names.empty()) {
    ASSIGN_OR_RETURN(volumes, find_snapshot_volumes(config, volume_names));
  } else {
    for (const wire::SnapshotMember& member : snapshot.members()) {
      volumes.push_back(find_volume_by_id(config, member.volume_id()));
    }
  }
  if (std::ranges::count(volumes, nullptr) > 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "snapshot '{}' includes a deleted volume: undelete it, or name the volumes "
                      "to restore",
                      snapshot.name());
  }
  std::vector<wire::SnapshotMember> members;
  for (const wire::VolumeConfig* volume : volumes) {
    ASSIGN_OR_RETURN(members.emplace_back(), find_snapshot_member(snapshot, *volume));
  }
  RETURN_IF_ERROR(check_snapshot_room(config, volumes, max_extra_undo_count));
  return members;
}

void begin_restore(wire::ArrayConfig& config, const RecordSet& records,
                   std::string_view snapshot_name,
                   const std::vector<wire::SnapshotMember>& members) {
  wire::StoreConfig& store = *config.mutable_store();
  store.set_last_undo_number(
      find_free_snapshot_number(config, records, undo_name_prefix, store.last_undo_number() + 1));
  for (const wire::SnapshotMember& member : members) {
    wire::VolumeRestore& restore =
        *find_stored_volume(config, member.volume_id())->mutable_last_restore();
    restore.set_snapshot_name(std::string(snapshot_name));
    restore.set_undo_name(format_numbered_name(undo_name_prefix, store.last_undo_number()));
    restore.set_start_time_us(store.retention_time_us());
    restore.set_pending_version_id(member.version_id());
  }
}

VolumeList list_restoring_volumes(const wire::ArrayConfig& config, std::string_view undo_name) {
  VolumeList volumes;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (is_restoring(volume) && volume.last_restore().undo_name() == undo_name) {
      volumes.push_back(&volume);
    }
  }
  return volumes;
}

void finish_restore(wire::ArrayConfig& config, RecordEditor& records, const std::string& undo_name,
                    const std::vector<wire::SnapshotMember>& replaced_members,
                    int64_t unix_time_ms) {
  add_snapshot(config, records,
               {.name = undo_name,
                .kind = wire::Snapshot::UNDO,
                .retention_s = undo_retention_s,
                .unix_time_ms = unix_time_ms},
               replaced_members);
  for (const wire::SnapshotMember& member : replaced_members) {
    wire::VolumeConfig& volume = *find_stored_volume(config, member.volume_id());
    volume.set_origin_version_id(volume.last_restore().pending_version_id());
    volume.set_restore_count(volume.restore_count() + 1);
    volume.mutable_last_restore()->clear_pending_version_id();
  }
}

}  // namespace dyad
