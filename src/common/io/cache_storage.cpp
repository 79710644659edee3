#include "common/io/cache_storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <random>
#include <thread>

#include "common/base/file_tree.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "common/base/units.h"
#include "common/io/cache_encryption.h"
#include "common/io/file_erasure.h"

namespace dyad {
namespace {

constexpr Duration lock_timeout = 1s;
constexpr Duration lock_retry_interval = 1ms;
constexpr const char* quarantine_infix = ".quarantined-";
constexpr const char* live_path_prefix = "/dev/shm/dyad-cache-";

std::string append_random_id(const std::string& prefix) {
  std::random_device device;
  return fmt::format("{}{:08x}{:08x}", prefix, device(), device());
}

std::string get_directory(const std::string& path) {
  return std::filesystem::absolute(path).parent_path();
}

// Returns an empty string if `path` is not a link to a live cache.
std::string find_live_path(const std::string& path) {
  std::string target = read_symlink(path);
  const bool is_live = target.starts_with(live_path_prefix) &&
                       target.find('/', std::strlen(live_path_prefix)) == std::string::npos;
  return is_live ? target : "";
}

// Root may run a command on the cache of a controller that runs as another user.
void assign_to_directory_owner(const std::string& path) {
  if (struct stat directory{}; ::stat(get_directory(path).c_str(), &directory) == 0) {
    std::ignore = ::lchown(path.c_str(), directory.st_uid, directory.st_gid);
  }
}

Status write_durably(const std::string& path, Bytes contents) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_NOFOLLOW));
  assign_to_directory_owner(path);
  RETURN_IF_ERROR(write_saved_cache(file, path, contents));
  return ::fsync(file.get()) == 0 ? Status() : make_errno_error("cannot sync " + path);
}

}  // namespace

// Frees the file's space in steps. Freeing gigabytes in one uninterruptible system call would delay
// the process's exit after a kill, and with it the partner's takeover.
void remove_cache_file(const std::string& path) {
  for (const std::string& name : {find_live_path(path), path}) {
    const StatusOr<FileDescriptor> file = open_file(name, O_WRONLY | O_NOFOLLOW | O_NONBLOCK);
    if (::unlink(name.c_str()) != 0 && errno != ENOENT) {
      log_warning("{}", get_message(make_errno_error("cannot remove " + name)));
    }
    struct stat metadata{};
    if (file.ok() && ::fstat(file->get(), &metadata) == 0 && metadata.st_nlink == 0) {
      constexpr off_t step_bytes = 4 * mib;
      off_t size_bytes = metadata.st_size - step_bytes;
      while (size_bytes > 0 && ::ftruncate(file->get(), size_bytes) == 0) {
        size_bytes -= step_bytes;
      }
    }
  }
}

void erase_cache_file(const std::string& path, const std::stop_token& stop_token) {
  if (FileEraser(path).erase_all_ranges(stop_token)) {
    remove_cache_file(path);
  }
}

bool CacheStorage::is_live() const { return !get_live_path().empty(); }

std::string CacheStorage::get_live_path() const { return find_live_path(path_); }

// A mapping keeps its file open, so a lock on the cache itself would outlive the process. A
// predecessor that has just been killed may hold the lock for a moment.
StatusOr<FileDescriptor> CacheStorage::acquire_lock() const {
  const TimePoint deadline = std::chrono::steady_clock::now() + lock_timeout;
  const std::string lock_path = path_ + ".lock";
  while (true) {
    StatusOr<FileDescriptor> lock = lock_file(lock_path);
    if (lock.ok()) {
      assign_to_directory_owner(lock_path);
    }
    if (!absl::IsUnavailable(lock.status()) || std::chrono::steady_clock::now() >= deadline) {
      return lock;
    }
    std::this_thread::sleep_for(lock_retry_interval);
  }
}

StatusOr<std::unique_ptr<MappedFile>> CacheStorage::open_cache() const {
  if (const std::string live_path = find_live_path(path_); !live_path.empty()) {
    // After a reboot, any user can create a file with the live cache's name.
    struct stat link{};
    struct stat target{};
    if (::lstat(path_.c_str(), &link) != 0 || ::lstat(live_path.c_str(), &target) != 0 ||
        link.st_uid != target.st_uid) {
      log_warning("the live cache {} is lost: its machine rebooted before it was saved", live_path);
      return make_error(StatusCode::kNotFound, "{} is lost", live_path);
    }
  }
  return MappedFile::open(path_);
}

StatusOr<std::unique_ptr<MappedFile>> CacheStorage::create_cache(
    uint64_t size_bytes, Bytes prefix, bool is_live, const std::stop_token& stop_token) const {
  remove_temporary_files();
  reclaim_space(size_bytes, is_live);
  const auto copy_prefix = [&](MutableBytes cache) {
    std::ranges::copy(prefix, cache.data());
    return Status();
  };
  ASSIGN_OR_RETURN(auto file, build_new_file(size_bytes, copy_prefix, is_live, stop_token));
  RETURN_IF_ERROR(quarantine_cache());
  RETURN_IF_ERROR(publish_new_file());
  RETURN_IF_ERROR(sync_parent_directory(path_));
  return file;
}

// No boot can use these files, so they must not keep the array from becoming redundant.
void CacheStorage::reclaim_space(uint64_t size_bytes, bool is_live) const {
  std::error_code error;
  const auto space =
      std::filesystem::space(get_directory(is_live ? live_path_prefix : path_), error);
  if (error || space.capacity == 0) {
    return;
  }
  std::vector<std::string> candidates = list_quarantined_files();
  candidates.insert(candidates.begin(), path_);
  std::vector<std::string> selected_paths;
  uint64_t available_bytes = space.available;
  for (const std::string& path : candidates) {
    const uint64_t file_bytes = std::filesystem::file_size(path, error);
    if (!error && available_bytes < size_bytes && is_live != find_live_path(path).empty()) {
      selected_paths.push_back(path);
      available_bytes += file_bytes;
    }
  }
  if (available_bytes < size_bytes) {
    return;
  }
  for (const std::string& path : selected_paths) {
    log_warning("deleting the unusable cache {}: there is no room for a second one", path);
    erase_cache_file(path);
  }
}

StatusOr<std::unique_ptr<MappedFile>> CacheStorage::build_new_file(
    uint64_t size_bytes, absl::FunctionRef<Status(MutableBytes)> fill_cache, bool is_live,
    const std::stop_token& stop_token) const {
  // The link precedes the live cache, so that a kill leaves no unreferenced shared memory.
  const std::string path = is_live ? append_random_id(live_path_prefix) : get_new_path();
  if (is_live && ::symlink(path.c_str(), get_new_path().c_str()) != 0) {
    return make_errno_error("cannot create " + get_new_path());
  }
  auto file = MappedFile::create(path, size_bytes, stop_token);
  Status status = file.ok() ? fill_cache((*file)->get_bytes()) : file.status();
  status = status.ok() ? (*file)->sync() : status;
  if (!status.ok()) {
    remove_cache_file(get_new_path());
    return status;
  }
  return file;
}

Status CacheStorage::publish_new_file() const {
  return ::rename(get_new_path().c_str(), path_.c_str()) == 0
             ? Status()
             : make_errno_error("cannot create " + path_);
}

StatusOr<std::unique_ptr<MappedFile>> CacheStorage::load_cache(
    Bytes contents, std::string_view private_key, bool is_live,
    const std::stop_token& stop_token) const {
  remove_temporary_files();
  const bool is_encrypted = is_encrypted_cache(contents);
  const auto fill_cache = [&](MutableBytes cache) {
    if (is_encrypted) {
      return decrypt_cache(contents, private_key, cache, stop_token);
    }
    std::ranges::copy(contents, cache.data());
    return Status();
  };
  const uint64_t cache_bytes = contents.size() - (is_encrypted ? encryption_header_bytes : 0);
  ASSIGN_OR_RETURN(auto file, build_new_file(cache_bytes, fill_cache, is_live, stop_token));
  // The saved copy becomes the reserve, so its blocks can still be overwritten.
  struct stat saved{};
  if (!is_live || ::lstat(path_.c_str(), &saved) != 0 || !S_ISREG(saved.st_mode) ||
      saved.st_nlink != 1 ||
      ::renameat2(AT_FDCWD, get_new_path().c_str(), AT_FDCWD, path_.c_str(), RENAME_EXCHANGE) !=
          0) {
    RETURN_IF_ERROR(publish_new_file());
  } else if (::rename(get_new_path().c_str(), get_reserve_path().c_str()) != 0) {
    erase_cache_file(get_new_path());
  }
  return file;
}

Status CacheStorage::prepare_live_cache() const { return sync_parent_directory(path_); }

Status CacheStorage::reserve_space(uint64_t size_bytes) const {
  const std::string reserve_path = get_reserve_path();
  uint64_t reserved_bytes = 0;
  if (struct stat metadata{};
      ::lstat(reserve_path.c_str(), &metadata) == 0 && S_ISREG(metadata.st_mode)) {
    reserved_bytes = metadata.st_blocks * S_BLKSIZE;
  }
  if (reserved_bytes >= size_bytes) {
    // An error can have made the file system read-only.
    return open_file(reserve_path, O_WRONLY | O_NOFOLLOW).status();
  }
  // A failing fallocate would fill the file system for a moment, at each attempt.
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(get_directory(path_), error).available;
  if (!error && free_bytes < size_bytes - reserved_bytes) {
    return make_error(StatusCode::kResourceExhausted,
                      "no space for {}: it needs {}, and its file system has {} free", reserve_path,
                      format_size(size_bytes), format_size(free_bytes));
  }
  ASSIGN_OR_RETURN(const FileDescriptor reserve,
                   open_file(reserve_path, O_WRONLY | O_CREAT | O_NOFOLLOW));
  Status status;
  if (::fallocate(reserve.get(), 0, 0, static_cast<off_t>(size_bytes)) != 0) {
    status = make_errno_error("cannot allocate space for " + reserve_path);
    remove_cache_file(reserve_path);
  }
  return status;
}

Status CacheStorage::restore_directory() const {
  const std::string directory = get_directory(path_);
  if (::mkdir(directory.c_str(), S_IRWXU) != 0) {
    return errno == EEXIST ? Status() : make_errno_error("cannot create " + directory);
  }
  return sync_parent_directory(directory);
}

Status CacheStorage::restore_live_link(const std::string& live_path) const {
  RETURN_IF_ERROR(quarantine_cache());
  return ::symlink(live_path.c_str(), path_.c_str()) == 0
             ? Status()
             : make_errno_error("cannot create " + path_);
}

Status CacheStorage::save_cache(Bytes contents) const {
  const std::string reserve_path = get_reserve_path();
  if (!find_live_path(reserve_path).empty()) {
    remove_cache_file(reserve_path);
  }
  // Linux reports a write-back error only once, so every attempt writes every byte.
  RETURN_IF_ERROR(write_durably(reserve_path, contents));
  // After an exchange, a link still refers to the live cache until that is removed.
  if (::renameat2(AT_FDCWD, reserve_path.c_str(), AT_FDCWD, path_.c_str(), RENAME_EXCHANGE) != 0) {
    const std::string live_path = find_live_path(path_);
    if (::rename(reserve_path.c_str(), path_.c_str()) != 0) {
      return make_errno_error("cannot replace " + path_);
    }
    remove_cache_file(live_path);
  }
  RETURN_IF_ERROR(sync_parent_directory(path_));
  remove_cache_file(reserve_path);
  return {};
}

Status CacheStorage::restore_cache(Bytes contents) const {
  remove_temporary_files();
  if (Status status = write_durably(get_new_path(), contents); !status.ok()) {
    remove_temporary_files();
    return status;
  }
  RETURN_IF_ERROR(quarantine_cache());
  RETURN_IF_ERROR(publish_new_file());
  return sync_parent_directory(path_);
}

bool CacheStorage::is_temporary_file(const std::string& path) const {
  std::error_code error;
  return std::filesystem::equivalent(path, get_new_path(), error) ||
         std::filesystem::equivalent(path, get_reserve_path(), error);
}

Status CacheStorage::quarantine_cache() const {
  const std::string quarantine_path = append_random_id(path_ + quarantine_infix);
  if (::rename(path_.c_str(), quarantine_path.c_str()) != 0) {
    return errno == ENOENT ? Status() : make_errno_error("cannot quarantine " + path_);
  }
  log_warning("{} is kept as {} until the array is redundant", path_, quarantine_path);
  return {};
}

std::vector<std::string> CacheStorage::list_quarantined_files() const {
  const std::string directory = get_directory(path_);
  const std::string prefix = std::filesystem::path(path_ + quarantine_infix).filename();
  std::vector<std::string> paths;
  for (const std::string& name : list_directory(directory)) {
    if (name.starts_with(prefix)) {
      paths.push_back(fmt::format("{}/{}", directory, name));
    }
  }
  return paths;
}

std::vector<std::string> CacheStorage::list_data_files() const {
  std::vector<std::string> names = list_quarantined_files();
  names.insert(names.end(), {get_new_path(), get_reserve_path(), path_});
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    paths.insert(paths.end(), {find_live_path(name), name});
  }
  std::erase(paths, "");
  return paths;
}

void CacheStorage::remove_data_files() const {
  std::ranges::for_each(list_data_files(), remove_cache_file);
}

void CacheStorage::remove_temporary_files() const {
  erase_cache_file(get_new_path());
  erase_cache_file(get_reserve_path());
}

}  // namespace dyad
