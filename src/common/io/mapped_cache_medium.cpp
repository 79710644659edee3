// A new cache file is built as "<path>.new" and renamed only when it is complete. The file that it
// replaces becomes "<path>.quarantined-<id>".
#include "common/io/mapped_cache_medium.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <thread>
#include <vector>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/log.h"
#include "common/io/mapped_file.h"

namespace dyad {
namespace {

constexpr Duration lock_timeout = 1s;
constexpr Duration lock_retry_interval = 1ms;
constexpr const char* quarantine_infix = ".quarantined-";

// A predecessor that has just been killed may hold the lock for a moment.
StatusOr<FileDescriptor> wait_for_lock(const std::string& path) {
  const TimePoint deadline = std::chrono::steady_clock::now() + lock_timeout;
  while (true) {
    StatusOr<FileDescriptor> lock = lock_file(path);
    if (!absl::IsUnavailable(lock.status()) || std::chrono::steady_clock::now() >= deadline) {
      return lock;
    }
    std::this_thread::sleep_for(lock_retry_interval);
  }
}

// The result is stored in cache files, so the computation must not change. It is never 0.
StatusOr<uint64_t> hash_kernel_boot_id() {
  ASSIGN_OR_RETURN(const std::string boot_id, read_file("/proc/sys/kernel/random/boot_id", kib));
  const Bytes bytes = view_bytes(boot_id);
  const uint64_t high_bits = compute_crc32c(bytes.first(bytes.size() / 2));
  return (high_bits << 32) | compute_crc32c(bytes) | 1;
}

// Frees the file's space in steps. Freeing gigabytes in one uninterruptible system call would delay
// the process's exit after a kill, and with it the partner's takeover.
void remove_large_file(const std::string& path) {
  const StatusOr<FileDescriptor> file = open_file(path, O_WRONLY | O_NOFOLLOW | O_NONBLOCK);
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
    log_warning("{}", get_message(make_errno_error("cannot remove " + path)));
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

struct CreateRequest {
  std::string path;
  std::string temporary_path;
  std::string quarantine_path;
  uint64_t size_bytes = 0;
  std::string prefix;
};

StatusOr<std::unique_ptr<MappedFile>> create_cache_file(const CreateRequest& request,
                                                        const std::stop_token& stop_token) {
  remove_large_file(request.temporary_path);
  ASSIGN_OR_RETURN(auto file,
                   MappedFile::create(request.temporary_path, request.size_bytes, stop_token));
  std::memcpy(file->get_bytes().data(), request.prefix.data(), request.prefix.size());
  RETURN_IF_ERROR(file->sync());
  if (::rename(request.path.c_str(), request.quarantine_path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("cannot quarantine " + request.path);
  }
  if (::rename(request.temporary_path.c_str(), request.path.c_str()) != 0) {
    return make_errno_error("cannot create " + request.path);
  }
  RETURN_IF_ERROR(sync_parent_directory(request.path));
  return file;
}

class MappedCacheMedium final : public CacheMedium {
 public:
  MappedCacheMedium(Reactor& reactor, std::string path, FileDescriptor lock, uint64_t retention_id)
      : reactor_(reactor),
        path_(std::move(path)),
        lock_(std::move(lock)),
        retention_id_(retention_id) {}

  StatusOr<MutableBytes> open() override {
    CHECK(on_created_ == nullptr);
    if (file_ == nullptr) {
      ASSIGN_OR_RETURN(file_, MappedFile::open(path_));
      mapping_thread_ = std::jthread(
          [file = file_.get()](const std::stop_token& stop_token) { file->populate(stop_token); });
    }
    return file_->get_bytes();
  }

  void create(uint64_t size_bytes, std::string prefix,
              Callback<void(StatusOr<MutableBytes>)> on_created) override {
    CHECK(on_created_ == nullptr && size_bytes > 0 && prefix.size() <= size_bytes);
    on_created_ = std::move(on_created);
    CreateRequest request{.path = path_,
                          .temporary_path = path_ + ".new",
                          .quarantine_path = fmt::format("{}{}{:016x}", path_, quarantine_infix,
                                                         reactor_.generate_id()),
                          .size_bytes = size_bytes,
                          .prefix = std::move(prefix)};
    mapping_thread_ = {};  // It may still be populating the old file.
    mapping_thread_ =
        std::jthread([this, request = std::move(request),
                      old_file = std::move(file_)](const std::stop_token& stop_token) mutable {
          old_file.reset();
          run_creation(request, stop_token);
        });
  }

  void remove_quarantined_files() override {
    std::vector<std::string> paths = list_quarantined_files();
    if (!paths.empty()) {
      removal_threads_.emplace_back([paths = std::move(paths)] {
        for (const std::string& path : paths) {
          remove_large_file(path);
        }
      });
    }
  }

  void order_stores() override { std::atomic_thread_fence(std::memory_order_release); }
  uint64_t get_retention_id() const override { return retention_id_; }
  Status sync() override { return file_ ? file_->sync() : Status(); }

 private:
  // Runs on mapping_thread_.
  void run_creation(const CreateRequest& request, const std::stop_token& stop_token) {
    auto file = create_cache_file(request, stop_token);
    if (!file.ok()) {
      remove_large_file(request.temporary_path);
    }
    reactor_.post([weak_self = std::weak_ptr(self_), file = std::move(file)]() mutable {
      if (const auto self = weak_self.lock()) {
        (*self)->finish_creation(std::move(file));
      }
    });
  }

  void finish_creation(StatusOr<std::unique_ptr<MappedFile>> file) {
    auto on_created = std::exchange(on_created_, nullptr);
    if (!file.ok()) {
      on_created(file.status());
      return;
    }
    file_ = *std::move(file);
    on_created(file_->get_bytes());
  }

  std::vector<std::string> list_quarantined_files() const {
    std::error_code error;
    const auto prefix = std::filesystem::absolute(path_ + quarantine_infix, error);
    std::vector<std::string> paths;
    for (std::filesystem::directory_iterator entry(prefix.parent_path(), error), end; entry != end;
         entry.increment(error)) {
      if (entry->path().filename().native().starts_with(prefix.filename().native())) {
        paths.push_back(entry->path());
      }
    }
    return paths;
  }

  Reactor& reactor_;
  const std::string path_;
  const FileDescriptor lock_;
  const uint64_t retention_id_;
  // Lets a posted result detect that the medium has been destroyed.
  const std::shared_ptr<MappedCacheMedium*> self_ = std::make_shared<MappedCacheMedium*>(this);
  std::unique_ptr<MappedFile> file_;
  Callback<void(StatusOr<MutableBytes>)> on_created_;
  std::jthread mapping_thread_;  // Populates file_, or creates its successor.
  std::vector<std::jthread> removal_threads_;
};

}  // namespace

StatusOr<std::unique_ptr<CacheMedium>> create_mapped_cache_medium(Reactor& control_reactor,
                                                                  const std::string& path,
                                                                  bool is_battery_backed) {
  uint64_t retention_id = 0;
  if (!is_battery_backed) {
    ASSIGN_OR_RETURN(retention_id, hash_kernel_boot_id());
  }
  // A mapping keeps its file open, so a lock on the cache file itself would outlive the process.
  ASSIGN_OR_RETURN(FileDescriptor lock, wait_for_lock(path + ".lock"));
  return std::make_unique<MappedCacheMedium>(control_reactor, path, std::move(lock), retention_id);
}

}  // namespace dyad
