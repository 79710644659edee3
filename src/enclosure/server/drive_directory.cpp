#include "enclosure/server/drive_directory.h"

#include <fcntl.h>
#include <sys/random.h>
#include <unistd.h>

#include "common/base/file_tree.h"
#include "common/base/log.h"
#include "enclosure/server/block_devices.h"
#include "enclosure/server/file_drives.h"
#include "enclosure/server/lmdb_store.h"
#include "enclosure/server/media_survey.h"
#include "enclosure/server/store_recovery.h"
#include "enclosure/server/write_count_file.h"

namespace dyad::enclosure {
namespace {

constexpr uint64_t max_drive_bytes = 65536 * tib;

bool is_missing(const std::string& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

std::string get_store_path(const MediaSpec& spec) { return spec.directory + "/reservations.mdb"; }

// This file holds the enclosure ID from the start of a formatting until its end. It shows that the
// drives with that ID have never been used, and may be formatted again.
std::string get_formatting_path(const MediaSpec& spec) { return spec.directory + "/formatting"; }

StatusOr<uint64_t> begin_formatting(const MediaSpec& spec) {
  uint64_t enclosure_id = 0;
  if (const auto contents = read_file(get_formatting_path(spec), sizeof(enclosure_id));
      contents.ok() && contents->size() == sizeof(enclosure_id)) {
    std::memcpy(&enclosure_id, contents->data(), sizeof(enclosure_id));
    return enclosure_id;
  }
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    if (const std::string path = get_drive_path(spec.directory, drive_index); !is_missing(path)) {
      return make_error(StatusCode::kAlreadyExists,
                        "{} holds data, which formatting never overwrites", path);
    }
  }
  if (::getentropy(&enclosure_id, sizeof(enclosure_id)) != 0) {
    return make_errno_error("cannot generate the enclosure ID");
  }
  RETURN_IF_ERROR(
      write_file_atomically(get_formatting_path(spec), view_text(view_struct(enclosure_id))));
  return enclosure_id;
}

Status check_drive_size(const MediaSpec& spec, const MediaIdentity& identity) {
  return !spec.devices.empty() || identity.drive_bytes == spec.drive_bytes
             ? Status()
             : make_input_error("drive_size={} differs from the {} bytes of the drives in {}",
                                spec.drive_bytes, identity.drive_bytes, spec.directory);
}

StatusOr<std::unique_ptr<DriveFile>> open_drive_file(const MediaSpec& spec,
                                                     const MediaIdentity& identity,
                                                     uint32_t drive_index) {
  ASSIGN_OR_RETURN(auto medium, Medium::open(spec.get_medium_path(drive_index), /*is_device=*/false,
                                             {.label_offset = identity.drive_bytes}));
  return DriveFile::open(std::move(medium), 0, identity, drive_index);
}

// It fails unless every drive opens.
StatusOr<std::vector<std::unique_ptr<DriveFile>>> open_drives(const MediaSpec& spec,
                                                              const MediaIdentity& identity) {
  RETURN_IF_ERROR(check_drive_size(spec, identity));
  std::optional<BlockDevices> devices;
  if (!spec.devices.empty()) {
    ASSIGN_OR_RETURN(devices, BlockDevices::open(spec.devices));
  }
  std::vector<std::unique_ptr<DriveFile>> files(drive_count);
  for (uint32_t index = 0; index < drive_count; ++index) {
    ASSIGN_OR_RETURN(files[index], devices ? devices->open_drive(identity, index)
                                           : open_drive_file(spec, identity, index));
    // The store is readable, and the labels show whether it is old.
    files[index]->load_copy(get_media_geometry(spec, identity)).IgnoreError();
  }
  return files;
}

// If the store cannot be opened, but most drives have one identity, they may have a copy of it.
StatusOr<LockedStore> open_possibly_lost_store(const MediaSpec& spec) {
  StatusOr<LockedStore> opened = open_locked_store(spec);
  if (opened.ok() || absl::IsUnavailable(opened.status())) {
    return opened;
  }
  const std::optional<MediaIdentity> identity = find_media_identity(spec);
  StatusOr<FileDescriptor> lock = identity ? lock_file(spec.directory + "/lock") : opened.status();
  if (!lock.ok()) {
    return opened;
  }
  return LockedStore{
      .lock = *std::move(lock),
      .store = LmdbStore::make_lost(get_store_path(spec), *identity, opened.status()),
      .identity = *identity};
}

Status format_drives(const MediaSpec& spec, MediaIdentity& identity) {
  if (spec.devices.empty()) {
    for (uint32_t index = 0; index < drive_count; ++index) {
      RETURN_IF_ERROR(DriveFile::create(get_drive_path(spec.directory, index), identity, index));
    }
    return open_drives(spec, identity).status();  // Opening syncs them.
  }
  ASSIGN_OR_RETURN(const BlockDevices devices, BlockDevices::open(spec.devices));
  ASSIGN_OR_RETURN(identity.drive_bytes, devices.compute_drive_bytes());
  RETURN_IF_ERROR(devices.check_blank(identity.enclosure_id));
  return devices.format(identity);
}

// The store appears last and whole, so its presence shows that the formatting is complete.
Status create_store(const MediaSpec& spec, const MediaIdentity& identity) {
  const std::string path = get_store_path(spec);
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(LmdbStore::create(temporary_path, identity));
  RETURN_IF_ERROR(sync_parent_directory(path));
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("cannot create " + path);
  }
  return sync_parent_directory(path);
}

Status end_formatting(const MediaSpec& spec) {
  const std::string path = get_formatting_path(spec);
  return ::unlink(path.c_str()) == 0 ? sync_parent_directory(path) : Status();
}

// The file gets its name once it is complete, so an interruption leaves it missing.
Status create_replacement_file(const std::string& path, const MediaIdentity& identity,
                               uint32_t drive_index, std::span<const DriveRange> invalid_sectors) {
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(DriveFile::create(temporary_path, identity, drive_index));
  ASSIGN_OR_RETURN(auto medium, Medium::open(temporary_path, /*is_device=*/false));
  RETURN_IF_ERROR(DriveFile::format(std::move(medium), 0, identity, drive_index, invalid_sectors));
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("cannot create " + path);
  }
  return sync_parent_directory(path);
}

// Formats each drive whose file is missing, or whose device is blank.
Status format_replacement_drives(const MediaSpec& spec, const MediaIdentity& identity,
                                 std::span<const DriveRange> invalid_sectors) {
  if (!spec.devices.empty()) {
    ASSIGN_OR_RETURN(const BlockDevices devices, BlockDevices::open(spec.devices));
    return devices.format_blank_devices(identity, invalid_sectors);
  }
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    if (const std::string path = get_drive_path(spec.directory, drive_index); is_missing(path)) {
      log_warning("{} is missing: replacing it with a blank drive", path);
      RETURN_IF_ERROR(create_replacement_file(path, identity, drive_index, invalid_sectors));
    }
  }
  return {};
}

}  // namespace

Status format_drive_directory(const MediaSpec& spec) {
  const uint64_t drive_bytes = spec.drive_bytes;
  if (spec.devices.empty() &&
      (drive_bytes == 0 || drive_bytes % sector_bytes != 0 || drive_bytes > max_drive_bytes)) {
    return make_input_error("drive_size={} must be a positive multiple of {}, at most {}",
                            drive_bytes, sector_bytes, max_drive_bytes);
  }
  ASSIGN_OR_RETURN(const std::string directory, create_directories(spec.directory));
  // A running enclosure holds the lock, and has a store.
  const StatusOr<FileDescriptor> lock = lock_file(directory + "/lock");
  if (!is_missing(get_store_path(spec))) {
    log_info("{} is already formatted", spec.directory);
    return {};
  }
  RETURN_IF_ERROR(lock.status());
  sync_parent_directory(directory).IgnoreError();  // This user may be unable to read the parent.

  MediaIdentity identity{.drive_bytes = drive_bytes};
  ASSIGN_OR_RETURN(identity.enclosure_id, begin_formatting(spec));
  RETURN_IF_ERROR(format_drives(spec, identity));
  RETURN_IF_ERROR(create_store(spec, identity));
  return end_formatting(spec);
}

StatusOr<LockedStore> open_locked_store(const MediaSpec& spec) {
  if (is_missing(get_store_path(spec))) {
    return make_error(StatusCode::kNotFound,
                      "{} is missing: mount the file system that holds it. Only for a new array, "
                      "run 'dyad-enclosure --format'",
                      get_store_path(spec));
  }
  ASSIGN_OR_RETURN(FileDescriptor lock, lock_file(spec.directory + "/lock"));
  ASSIGN_OR_RETURN(auto store, LmdbStore::open(get_store_path(spec)));
  const MediaIdentity identity = store->get_identity();
  return LockedStore{.lock = std::move(lock), .store = std::move(store), .identity = identity};
}

StatusOr<std::vector<std::unique_ptr<DriveFile>>> replace_lost_drives(
    const MediaSpec& spec, const LockedStore& locked_store,
    std::span<const DriveRange> invalid_sectors) {
  RETURN_IF_ERROR(format_replacement_drives(spec, locked_store.identity, invalid_sectors));
  ASSIGN_OR_RETURN(auto files, open_drives(spec, locked_store.identity));
  ASSIGN_OR_RETURN(const StoredState state, locked_store.store->load_state());
  const MediaGeometry geometry = get_media_geometry(spec, locked_store.identity);
  for (uint32_t index = 0; state.drive_use && index < drive_count; ++index) {
    files[index]->set_layout(geometry.compute_layout(index, state.drive_use->drive_sizes));
  }
  const std::string counts_path = spec.directory + "/" + WriteCountFile::file_name;
  RETURN_IF_ERROR(remove_tree(counts_path));
  RETURN_IF_ERROR(sync_parent_directory(counts_path));
  return files;
}

StatusOr<DriveDirectory> open_drive_directory(const MediaSpec& spec,
                                              std::span<EventLoop* const> ring_loops) {
  RETURN_IF_ERROR(spec.devices.empty() ? Status() : validate_device_paths(spec.devices));
  ASSIGN_OR_RETURN(LockedStore locked_store, open_possibly_lost_store(spec));
  const MediaIdentity& identity = locked_store.identity;
  const StatusOr<StoredState> state = locked_store.store->load_state();
  const std::optional<DriveUse> use = state.ok() ? state->drive_use : std::nullopt;
  const bool may_be_absent = !state.ok() || (use && use->is_all_data_redundant);
  RETURN_IF_ERROR(check_drive_size(spec, identity));
  ASSIGN_OR_RETURN(auto files, may_be_absent ? open_available_drives(spec, identity, use)
                                             : open_drives(spec, identity));
  DriveDirectory directory{.lock = std::move(locked_store.lock),
                           .store = std::move(locked_store.store)};
  ASSIGN_OR_RETURN(directory.drives,
                   make_file_drives(spec, std::move(files), may_be_absent, ring_loops));
  if (!state.ok() && !find_newest_copy(*directory.drives)) {
    return state.status();
  }
  RETURN_IF_ERROR(end_formatting(spec));
  return directory;
}

}  // namespace dyad::enclosure
