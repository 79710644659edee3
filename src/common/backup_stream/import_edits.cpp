#include "common/backup_stream/import_edits.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/config/credentials.h"
#include "common/config/feature_use.h"
#include "common/config/names.h"
#include "common/config/volume_deletion.h"
#include "common/format/features.h"

namespace dyad::backup {
namespace {

// The time tells two snapshots apart if a rollback has made their other numbers repeat.
ContentId get_content_id(const wire::VolumeConfig& volume, const VolumeSnapshot& part) {
  const std::string digest =
      !part.member.imported_content_id().empty()
          ? part.member.imported_content_id()
          : hash_token(fmt::format("{} {} {}", format_uuid(volume.uuid()), part.member.version_id(),
                                   part.snapshot.unix_time_ms()));
  Bytes bytes = view_bytes(digest);
  return take_struct<ContentId>(bytes).value_or(ContentId());
}

Status check_increment(const RecordSet& records, const wire::VolumeConfig& volume,
                       const StreamHeader& header) {
  if (const auto present = find_snapshot_contents(records, volume, header.content_id)) {
    return make_error(StatusCode::kAlreadyExists,
                      "volume '{}' already has this stream's contents, as snapshot '{}'",
                      volume.name(), present->snapshot.name());
  }
  if (!find_snapshot_contents(records, volume, header.base_content_id)) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the stream has the changes since {}@{}, and volume '{}' has no snapshot with those "
        "contents: import the earlier streams first",
        decode_stream_name(header.volume_name), decode_stream_name(header.base_snapshot_name),
        volume.name());
  }
  return {};
}

// The stream's name if that is free, or else a numbered one.
SnapshotSpec make_snapshot_spec(const wire::ArrayConfig& config, const RecordSet& records,
                                const StreamHeader& header) {
  constexpr size_t max_suffix_length = 8;
  std::string name = decode_stream_name(header.snapshot_name);
  if (absl::IsAlreadyExists(check_new_snapshot(config, records, {.name = name}, {}))) {
    name = name.substr(0, max_name_length - max_suffix_length);
    name = format_numbered_name(name, find_free_snapshot_number(config, records, name, 1));
  }
  return {.name = name, .kind = wire::Snapshot::IMPORTED, .unix_time_ms = header.unix_time_ms};
}

// Returns the earlier imports of other volumes of the same snapshot, which `member` can join.
std::optional<wire::Snapshot> find_imported_group(const RecordSet& records,
                                                  const StreamHeader& header,
                                                  const wire::SnapshotMember& member) {
  const StatusOr<wire::Snapshot> group =
      find_snapshot(records, decode_stream_name(header.snapshot_name));
  const auto conflicts = [&](const wire::SnapshotMember& other) {
    return other.volume_id() == member.volume_id() ||
           other.imported_content_id() == member.imported_content_id();
  };
  return group.ok() && group->kind() == wire::Snapshot::IMPORTED &&
                 group->unix_time_ms() == header.unix_time_ms &&
                 std::ranges::none_of(group->members(), conflicts)
             ? std::optional(*group)
             : std::nullopt;
}

// Returns the snapshot's name.
std::string add_imported_snapshot(wire::ArrayConfig& config, RecordEditor& records,
                                  const StreamHeader& header, const wire::SnapshotMember& member) {
  std::optional<wire::Snapshot> group = find_imported_group(records.get_records(), header, member);
  if (!group) {
    const SnapshotSpec spec = make_snapshot_spec(config, records.get_records(), header);
    add_snapshot(config, records, spec, {member});
    return spec.name;
  }
  erase_snapshot(config, records, *group);
  auto& members = *group->mutable_members();
  *members.Add() = member;
  std::ranges::sort(members.pointer_begin(), members.pointer_end(), {},
                    &wire::SnapshotMember::volume_id);
  put_snapshot(config, records, *group);
  return group->name();
}

// The list stays in the order of expiry.
void extend_lease(wire::ArrayConfig& config, VolumeId volume_id) {
  find_stored_volume(config, volume_id)
      ->mutable_deletion()
      ->set_expiry_time_us(config.store().retention_time_us() + import_lease_duration / 1us);
  auto& volumes = *config.mutable_store()->mutable_deleted_volumes();
  std::ranges::sort(volumes.pointer_begin(), volumes.pointer_end(), {},
                    [](const wire::VolumeConfig* volume) {
                      return std::pair(volume->deletion().expiry_time_us(), volume->id());
                    });
}

// Appends it to config.volumes(), without a LUN for any host.
Status append_hidden_volume(wire::ArrayConfig& config, const ImportSpec& spec,
                            const std::optional<wire::SnapshotMember>& origin, PartitionLoads loads,
                            RandomSource fill_random) {
  google::protobuf::RepeatedPtrField<wire::HostConfig> hosts;
  hosts.Swap(config.mutable_hosts());
  const absl::Cleanup restore_hosts = [&] { hosts.Swap(config.mutable_hosts()); };
  if (!origin) {
    return create_volume(config, config.store().drive_bytes(),
                         {.name = spec.name,
                          .size_bytes = spec.header.size_bytes,
                          .block_bytes = spec.header.block_bytes,
                          .partition_loads = std::move(loads)},
                         fill_random);
  }
  const wire::VolumeConfig& target = *find_volume_by_id(config, origin->volume_id());
  const CloneSpec clone{.name = spec.name};
  ASSIGN_OR_RETURN(const VolumeId volume_id, check_new_clone(config, clone, target, 0));
  wire::SnapshotMember member = *origin;
  member.set_size_bytes(std::max(target.size_bytes(), spec.header.size_bytes));
  add_clone(config, clone, volume_id, member, fill_random);
  return {};
}

}  // namespace

StatusOr<VolumeSnapshot> find_volume_snapshot(const RecordSet& records,
                                              const wire::VolumeConfig& volume,
                                              std::string_view snapshot_name) {
  VolumeSnapshot result;
  ASSIGN_OR_RETURN(result.snapshot, find_snapshot(records, snapshot_name));
  ASSIGN_OR_RETURN(result.member, find_snapshot_member(result.snapshot, volume));
  return result;
}

std::optional<VolumeSnapshot> find_snapshot_contents(const RecordSet& records,
                                                     const wire::VolumeConfig& volume,
                                                     const ContentId& content_id) {
  std::optional<VolumeSnapshot> latest;
  for (const uint64_t snapshot_id : list_volume_snapshot_ids(records, volume.id())) {
    VolumeSnapshot part{load_snapshot(records, snapshot_id).value_or(wire::Snapshot())};
    part.member = find_snapshot_member(part.snapshot, volume).value_or(wire::SnapshotMember());
    if (get_content_id(volume, part) == content_id &&
        (!latest || latest->member.version_id() < part.member.version_id())) {
      latest = std::move(part);
    }
  }
  return latest;
}

StreamHeader build_stream_header(const wire::VolumeConfig& volume, const VolumeSnapshot& exported,
                                 const std::optional<VolumeSnapshot>& base) {
  StreamHeader header{.block_bytes = volume.block_bytes(),
                      .size_bytes = exported.member.size_bytes(),
                      .unix_time_ms = exported.snapshot.unix_time_ms(),
                      .content_id = get_content_id(volume, exported),
                      .volume_name = encode_stream_name(volume.name()),
                      .snapshot_name = encode_stream_name(exported.snapshot.name())};
  if (base) {
    header.base_content_id = get_content_id(volume, *base);
    header.base_snapshot_name = encode_stream_name(base->snapshot.name());
  }
  update_checksum(header);
  return header;
}

StatusOr<const wire::VolumeConfig*> check_import(const wire::ArrayConfig& config,
                                                 const RecordSet& records, const ImportSpec& spec) {
  const StreamHeader& header = spec.header;
  if (!config.has_store() || !has_feature(get_usable_format_level(config), Feature::imports)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "an import needs format level {}: run 'dyad upgrade activate'",
                      get_feature_level(Feature::imports));
  }
  const wire::VolumeConfig* target = find_volume(config, spec.volume_name).value_or(nullptr);
  if (target == nullptr && header.is_incremental()) {
    return make_error(StatusCode::kNotFound,
                      "the stream has only the changes since snapshot '{}', and volume '{}' does "
                      "not exist: import a whole stream first",
                      decode_stream_name(header.base_snapshot_name), spec.volume_name);
  }
  const SnapshotSpec snapshot = make_snapshot_spec(config, records, header);
  if (target == nullptr) {
    RETURN_IF_ERROR(validate_name("volume", spec.volume_name));
    RETURN_IF_ERROR(check_new_volume(config, spec.volume_name, header.size_bytes));
    RETURN_IF_ERROR(
        check_new_snapshot(config, records, snapshot, {&wire::VolumeConfig::default_instance()}));
    return target;
  }
  RETURN_IF_ERROR(check_snapshot_support(config, *target));
  if (target->block_bytes() != header.block_bytes) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume '{}' has blocks of {} bytes, and the stream of {}", target->name(),
                      target->block_bytes(), header.block_bytes);
  }
  RETURN_IF_ERROR(header.is_incremental() ? check_increment(records, *target, header) : Status());
  RETURN_IF_ERROR(check_new_snapshot(config, records, snapshot, {target}));
  if (header.size_bytes > target->size_bytes()) {
    RETURN_IF_ERROR(check_capacity(
        config, sum_volume_bytes(config) + header.size_bytes - target->size_bytes()));
  }
  return target;
}

Status begin_import(wire::ArrayConfig& config, const ImportSpec& spec,
                    const std::optional<wire::SnapshotMember>& origin, PartitionLoads loads,
                    RandomSource fill_random) {
  RETURN_IF_ERROR(validate_name("import", spec.name));
  if (find_import(config, spec.name).ok()) {
    return make_error(StatusCode::kAlreadyExists, "import '{}' already exists", spec.name);
  }
  RETURN_IF_ERROR(append_hidden_volume(config, spec, origin, std::move(loads), fill_random));
  wire::VolumeConfig& hidden = *config.mutable_store()->add_deleted_volumes() =
      *config.volumes().rbegin();
  config.mutable_volumes()->RemoveLast();
  // No host has seen its NSID, so that counts as the oldest release.
  auto& nsids = *config.mutable_released_nsids();
  nsids.Add(hidden.nsid());
  std::rotate(nsids.begin(), nsids.end() - 1, nsids.end());
  wire::VolumeImport& state = *hidden.mutable_import_state();
  state.set_volume_name(spec.volume_name);
  state.set_target_volume_id(origin ? origin->volume_id() : 0);
  state.set_stream_header(std::string(view_text(view_struct(spec.header))));
  extend_lease(config, hidden.id());
  return {};
}

StatusOr<const wire::VolumeConfig*> find_import(const wire::ArrayConfig& config,
                                                std::string_view name) {
  for (const wire::VolumeConfig& volume : config.store().deleted_volumes()) {
    if (volume.has_import_state() && volume.name() == name) {
      return &volume;
    }
  }
  return make_error(StatusCode::kNotFound, "import '{}' does not exist, or has expired", name);
}

StatusOr<ImportSpec> decode_import(const wire::VolumeConfig& hidden) {
  ASSIGN_OR_RETURN(const StreamHeader header,
                   decode_stream_header(view_bytes(hidden.import_state().stream_header())));
  return ImportSpec{hidden.name(), hidden.import_state().volume_name(), header};
}

Status renew_import(wire::ArrayConfig& config, std::string_view name) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* hidden, find_import(config, name));
  extend_lease(config, hidden->id());
  return {};
}

StatusOr<const wire::VolumeConfig*> check_import_target(const wire::ArrayConfig& config,
                                                        const RecordSet& records,
                                                        const wire::VolumeConfig& hidden) {
  ASSIGN_OR_RETURN(const ImportSpec spec, decode_import(hidden));
  const wire::VolumeConfig* target = find_volume(config, spec.volume_name).value_or(nullptr);
  if ((target != nullptr ? target->id() : 0) != hidden.import_state().target_volume_id()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume '{}' was created, renamed or deleted during the import",
                      spec.volume_name);
  }
  return check_import(config, records, spec);
}

Status finish_import(wire::ArrayConfig& config, RecordEditor& records, std::string_view name,
                     uint32_t version_id) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* hidden, find_import(config, name));
  ASSIGN_OR_RETURN(const ImportSpec spec, decode_import(*hidden));
  const VolumeId hidden_id = hidden->id();
  const VolumeId target_id = hidden->import_state().target_volume_id();
  wire::SnapshotMember member;
  member.set_volume_id(target_id != 0 ? target_id : hidden_id);
  member.set_version_id(version_id);
  member.set_size_bytes(spec.header.size_bytes);
  member.set_imported_content_id(std::string(view_text(spec.header.content_id)));
  const std::string snapshot_name = add_imported_snapshot(config, records, spec.header, member);
  if (target_id == 0) {
    find_stored_volume(config, hidden_id)->clear_import_state();
    return undelete_volume(config, format_uuid(hidden->uuid()), spec.volume_name);
  }
  if (spec.header.size_bytes > find_volume_by_id(config, target_id)->size_bytes()) {
    RETURN_IF_ERROR(resize_volume(config, config.store().drive_bytes(), spec.volume_name,
                                  spec.header.size_bytes));
  }
  begin_restore(config, records.get_records(), snapshot_name, {member});
  erase_volume(config, hidden_id);
  return {};
}

}  // namespace dyad::backup
