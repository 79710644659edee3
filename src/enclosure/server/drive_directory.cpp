#include "enclosure/server/drive_directory.h"

#include <sys/random.h>
#include <unistd.h>

#include <filesystem>

#include "common/base/limits.h"
#include "enclosure/server/file_drives.h"
#include "enclosure/server/lmdb_store.h"

namespace dyad::enclosure {
namespace {

constexpr uint64_t max_drive_bytes = 65536 * tib;

bool is_missing(const std::string& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

// The identity is stored before any drive file is created. So drive files without it have lost
// their store, and an empty table would let their extents be granted again.
StatusOr<MediaIdentity> load_or_create_identity(const std::string& path, LmdbStore& store,
                                                uint64_t drive_bytes, bool is_unused) {
  ASSIGN_OR_RETURN(const auto stored_identity, store.load_identity());
  bool is_blank = is_unused;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    is_blank = is_blank && is_missing(get_drive_path(path, drive_index));
  }
  if (is_blank) {
    MediaIdentity identity{.drive_bytes = drive_bytes};
    if (::getentropy(&identity.enclosure_id, sizeof(identity.enclosure_id)) != 0) {
      return make_errno_error("cannot generate the enclosure ID");
    }
    RETURN_IF_ERROR(store.store_identity(identity));
    return identity;
  }
  if (!stored_identity) {
    return make_input_error("{} has drive files, but reservations.mdb is missing or empty", path);
  }
  if (stored_identity->drive_bytes != drive_bytes) {
    return make_input_error("drive_size={} differs from the {} bytes of the drives in {}",
                            drive_bytes, stored_identity->drive_bytes, path);
  }
  return *stored_identity;
}

StatusOr<std::unique_ptr<Drives>> open_drives(const std::string& path,
                                              const MediaIdentity& identity, bool may_create) {
  std::vector<std::unique_ptr<DriveFile>> files;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    const std::string drive_path = get_drive_path(path, drive_index);
    if (may_create && is_missing(drive_path)) {
      RETURN_IF_ERROR(DriveFile::create(drive_path, identity, drive_index));
    }
    ASSIGN_OR_RETURN(files.emplace_back(), DriveFile::open(drive_path, identity, drive_index));
  }
  RETURN_IF_ERROR(sync_parent_directory(get_drive_path(path, 0)));
  return make_file_drives(std::move(files));
}

}  // namespace

StatusOr<DriveDirectory> open_drive_directory(const std::string& path, uint64_t drive_bytes) {
  if (drive_bytes == 0 || drive_bytes % sector_bytes != 0 || drive_bytes > max_drive_bytes) {
    return make_input_error("drive_size={} must be a positive multiple of {}, at most {}",
                            drive_bytes, sector_bytes, max_drive_bytes);
  }
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    RETURN_IF_ERROR(sync_parent_directory(path));
  } else if (error) {
    return make_input_error("cannot create {}: {}", path, error.message());
  }
  DriveDirectory directory;
  ASSIGN_OR_RETURN(directory.lock, lock_file(path + "/lock"));

  const std::string store_path = path + "/reservations.mdb";
  ASSIGN_OR_RETURN(LmdbDatabase database, LmdbDatabase::open(store_path));
  RETURN_IF_ERROR(sync_parent_directory(store_path));
  auto store = std::make_unique<LmdbStore>(std::move(database));
  ASSIGN_OR_RETURN(const StoredState state, store->load_state());
  const bool is_unused = state.table.generation == 0;
  ASSIGN_OR_RETURN(const MediaIdentity identity,
                   load_or_create_identity(path, *store, drive_bytes, is_unused));
  ASSIGN_OR_RETURN(directory.drives, open_drives(path, identity, is_unused));
  directory.store = std::move(store);
  return directory;
}

std::string get_drive_path(const std::string& directory_path, uint32_t drive_index) {
  return fmt::format("{}/drive-{:02}.img", directory_path, drive_index);
}

}  // namespace dyad::enclosure
