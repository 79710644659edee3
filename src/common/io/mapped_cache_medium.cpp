#include "common/io/mapped_cache_medium.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <condition_variable>
#include <filesystem>
#include <thread>
#include <vector>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/log.h"
#include "common/io/file_erasure.h"

namespace dyad {
namespace {

constexpr Duration watch_interval = 100ms;
constexpr int watch_count_per_reservation = 10;

using FileResult = StatusOr<std::unique_ptr<MappedFile>>;

// The result is stored in cache files, so the computation must not change. It is always odd.
StatusOr<uint64_t> hash_kernel_boot_id() {
  ASSIGN_OR_RETURN(const std::string boot_id, read_file("/proc/sys/kernel/random/boot_id", kib));
  const Bytes bytes = view_bytes(boot_id);
  const uint64_t high_bits = compute_crc32c(bytes.first(bytes.size() / 2));
  return (high_bits << 32) | compute_crc32c(bytes) | 1;
}

// The controller flushes no cache lines. So DAX keeps its stores through a power loss only if the
// device's NVDIMM region includes the CPU caches in its persistence domain.
bool is_on_persistent_memory(const FileDescriptor& file) {
  struct statx metadata{};
  if (::statx(file.get(), "", AT_EMPTY_PATH, 0, &metadata) != 0 ||
      (metadata.stx_attributes & STATX_ATTR_DAX) == 0) {
    return false;
  }
  std::error_code error;
  std::filesystem::path device = std::filesystem::canonical(
      fmt::format("/sys/dev/block/{}:{}", metadata.stx_dev_major, metadata.stx_dev_minor), error);
  for (; device.has_relative_path(); device = device.parent_path()) {
    if (const auto domain = read_file(device / "persistence_domain", 4 * kib); domain.ok()) {
      return domain->starts_with("cpu_cache");
    }
  }
  return false;
}

class Medium final : public MappedCacheMedium {
 public:
  Medium(Reactor& reactor, CacheStorage storage, FileDescriptor lock, uint64_t boot_hash,
         bool is_battery_backed)
      : reactor_(reactor),
        storage_(std::move(storage)),
        lock_(std::move(lock)),
        boot_hash_(boot_hash),
        is_battery_backed_(is_battery_backed),
        is_directory_in_memory_(is_on_tmpfs(lock_) ||
                                (is_battery_backed && is_on_persistent_memory(lock_))) {}

  const CacheStorage& get_storage() const override { return storage_; }
  bool set_live_cache_enabled(bool is_enabled) override {
    const bool prefers_live_cache = is_enabled && !is_directory_in_memory_;
    return prefers_live_cache_.exchange(prefers_live_cache) != prefers_live_cache;
  }
  void set_encryption(const std::string& private_key, bool is_enabled) override {
    private_key_ = private_key;
    std::string saving_key = is_enabled ? private_key : "";
    if (saving_key != saving_key_) {
      saving_key_ = std::move(saving_key);
      store_public_key();
    }
  }
  bool is_live() const override {
    return !is_directory_in_memory_ && file_ && file_->is_in_memory();
  }

  StatusOr<MutableBytes> open() override {
    CHECK(on_mapped_ == nullptr);
    if (file_ == nullptr) {
      ASSIGN_OR_RETURN(file_, storage_.open_cache());
    }
    return skip_encryption_header(file_->get_bytes());
  }

  void create(uint64_t size_bytes, std::string prefix, MappingCallback on_created) override {
    CHECK(size_bytes > 0 && prefix.size() <= size_bytes);
    replace_mapping(
        [this, size_bytes, prefix = std::move(prefix),
         old_file = std::move(file_)](const std::stop_token& stop_token) mutable {
          old_file.reset();
          return create_file(size_bytes, view_bytes(prefix), stop_token);
        },
        std::move(on_created));
  }

  void start_use(MappingCallback on_mapped) override {
    CHECK(file_ != nullptr);
    replace_mapping(
        [this, file = std::move(file_),
         private_key = private_key_](const std::stop_token& stop_token) mutable {
          return prefers_live_cache_ ? move_to_memory(std::move(file), private_key, stop_token)
                                     : move_to_directory(std::move(file), private_key, stop_token);
        },
        std::move(on_mapped));
  }

  void remove_quarantined_files() override {
    removal_threads_.emplace_back([this](const std::stop_token& stop_token) {
      for (const std::string& path : storage_.list_quarantined_files()) {
        erase_cache_file(path, stop_token);
      }
    });
  }

  void order_stores() override { std::atomic_thread_fence(std::memory_order_release); }

  uint64_t get_retention_id() const override {
    return is_battery_backed_ && (is_live() || !prefers_live_cache_) ? 0 : boot_hash_;
  }
  bool has_retained_stores(uint64_t retention_id) const override {
    return retention_id == boot_hash_;
  }
  bool can_use_battery() const override { return can_use_battery_; }
  Status sync() override { return file_ ? file_->sync() : Status(); }

  Status save_cache() override {
    mapping_thread_ = {};
    store_public_key();  // The stored one may be damaged.
    if (file_->is_displaced_from(storage_.get_path())) {
      RETURN_IF_ERROR(storage_.restore_directory());
      if (live_path_.empty() || file_->is_displaced_from(live_path_)) {
        return storage_.restore_cache(file_->get_bytes());
      }
      // The save then removes the live cache or, if it fails, leaves it for the next boot.
      RETURN_IF_ERROR(storage_.restore_live_link(live_path_));
    }
    return storage_.is_live() ? storage_.save_cache(file_->get_bytes()) : Status();
  }

 private:
  void store_public_key() {
    if (is_in_use_ && saving_key_) {
      set_cache_public_key(file_->get_bytes(), *saving_key_);
    }
  }

  // Runs `map_file` on mapping_thread_, and adopts its result on the reactor.
  void replace_mapping(Callback<FileResult(const std::stop_token&)> map_file,
                       MappingCallback on_mapped) {
    CHECK(on_mapped_ == nullptr);
    on_mapped_ = std::move(on_mapped);
    is_in_use_ = false;
    mapping_thread_ = {};  // It may still be watching the old file.
    mapping_thread_ = std::jthread(
        [this, map_file = std::move(map_file)](const std::stop_token& stop_token) mutable {
          FileResult file = map_file(stop_token);
          if (file.ok()) {
            live_path_ = storage_.get_live_path();
            update_battery_use(prepare_save(**file));
          }
          post([this, file = std::move(file)]() mutable { adopt_file(std::move(file)); });
        });
  }

  void adopt_file(FileResult file) {
    auto on_mapped = std::exchange(on_mapped_, nullptr);
    if (!file.ok()) {
      on_mapped(file.status());
      return;
    }
    file_ = *std::move(file);
    is_in_use_ = true;
    store_public_key();
    mapping_thread_ = std::jthread([this, &mapped = *file_](const std::stop_token& stop_token) {
      mapped.populate(stop_token);
      watch_file(mapped, stop_token);
    });
    on_mapped(file_->get_bytes());
  }

  // The remaining functions run on mapping_thread_.

  // Runs `callback` on the reactor, unless the medium has been destroyed.
  void post(Callback<void()> callback) {
    reactor_.post([token = std::weak_ptr(lifetime_token_), run = std::move(callback)]() mutable {
      if (!token.expired()) {
        run();
      }
    });
  }

  FileResult create_file(uint64_t size_bytes, Bytes prefix, const std::stop_token& stop_token) {
    if (prefers_live_cache_) {
      FileResult file = storage_.create_cache(size_bytes, prefix, /*is_live=*/true, stop_token);
      if (file.ok() || stop_token.stop_requested()) {
        return file;
      }
      report_missing_live_cache(file.status());
    }
    return storage_.create_cache(size_bytes, prefix, /*is_live=*/false, stop_token);
  }

  FileResult move_to_memory(std::unique_ptr<MappedFile> file, const std::string& private_key,
                            const std::stop_token& stop_token) {
    if (!storage_.is_live()) {
      FileResult live_file =
          storage_.load_cache(file->get_bytes(), private_key, /*is_live=*/true, stop_token);
      if (absl::IsDataLoss(live_file.status()) || absl::IsCancelled(live_file.status())) {
        return live_file;
      }
      if (!live_file.ok()) {
        report_missing_live_cache(live_file.status());
        return decrypt_in_directory(std::move(file), private_key, stop_token);
      }
      file = *std::move(live_file);
      log_info("loaded the cache into shared memory");
    }
    RETURN_IF_ERROR(storage_.prepare_live_cache());
    return file;
  }

  FileResult move_to_directory(std::unique_ptr<MappedFile> file, const std::string& private_key,
                               const std::stop_token& stop_token) {
    if (storage_.is_live()) {
      RETURN_IF_ERROR(storage_.save_cache(file->get_bytes()));
      ASSIGN_OR_RETURN(file, storage_.open_cache());
    }
    return decrypt_in_directory(std::move(file), private_key, stop_token);
  }

  FileResult decrypt_in_directory(std::unique_ptr<MappedFile> file, const std::string& private_key,
                                  const std::stop_token& stop_token) {
    if (is_encrypted_cache(file->get_bytes())) {
      ASSIGN_OR_RETURN(
          file, storage_.load_cache(file->get_bytes(), private_key, /*is_live=*/false, stop_token));
      RETURN_IF_ERROR(storage_.prepare_live_cache());
    }
    return file;
  }

  Status prepare_save(const MappedFile& file) const {
    return live_path_.empty()
               ? Status()
               : storage_.reserve_space(file.get_bytes().size() + encryption_header_bytes);
  }

  // A battery only gives an orderly stop the time to save the cache.
  void update_battery_use(const Status& save_readiness) {
    if (can_save_.exchange(save_readiness.ok()) != save_readiness.ok()) {
      if (can_save_) {
        log_info("a stop can save the cache again");
      } else {
        log_warning("a stop cannot save the cache, so a declared battery is ignored: {}",
                    get_message(save_readiness));
      }
    }
    can_use_battery_ = can_save_ && !(lacks_live_cache_ && prefers_live_cache_);
  }

  void report_missing_live_cache(const Status& cause) {
    lacks_live_cache_ = true;
    log_warning(
        "the cache stays on its disk, where it is slow and not encrypted, and a power loss "
        "destroys it: {}",
        get_message(cause));
  }

  void watch_file(const MappedFile& file, const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    uint64_t watch_count = 0;
    // The reserve may be the copy that was loaded. A save ends this thread before it writes there.
    FileEraser reserve_eraser(live_path_.empty() ? "" : storage_.get_reserve_path());
    for (std::condition_variable_any timer; !stop_token.stop_requested();
         timer.wait_for(lock, stop_token, watch_interval, [] { return false; })) {
      file.restore_file_size();  // The next boot would quarantine a short file.
      if (!file.is_displaced_from(storage_.get_path())) {
        reserve_eraser.erase_next_range();
        if (++watch_count % watch_count_per_reservation == 0) {
          update_battery_use(prepare_save(file));
        }
      } else if (const Status status = storage_.restore_directory(); !status.ok()) {
        update_battery_use(status);  // A stop would lose the cache, so the controller continues.
      } else {
        log_error("another program has removed or replaced {}", storage_.get_path());
        post([this] { on_displaced(); });
        return;
      }
    }
  }

  Reactor& reactor_;
  const CacheStorage storage_;
  const FileDescriptor lock_;
  const uint64_t boot_hash_;
  const bool is_battery_backed_;
  const bool is_directory_in_memory_;
  std::atomic<bool> prefers_live_cache_ = false;
  std::atomic<bool> can_use_battery_ = true;
  std::atomic<bool> can_save_ = true;
  // These two belong to mapping_thread_ while it runs.
  std::string live_path_;
  bool lacks_live_cache_ = false;
  const std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  std::string private_key_;
  std::optional<std::string> saving_key_;  // private_key_, or empty if saves are not encrypted.
  std::unique_ptr<MappedFile> file_;
  bool is_in_use_ = false;  // file_ is the result of create or start_use, and so not encrypted.
  MappingCallback on_mapped_;
  std::jthread mapping_thread_;  // Populates and watches file_, or maps its successor.
  std::vector<std::jthread> removal_threads_;
};

}  // namespace

StatusOr<std::unique_ptr<MappedCacheMedium>> create_mapped_cache_medium(Reactor& control_reactor,
                                                                        const std::string& path,
                                                                        bool is_battery_backed) {
  ASSIGN_OR_RETURN(const uint64_t boot_hash, hash_kernel_boot_id());
  CacheStorage storage(path);
  ASSIGN_OR_RETURN(FileDescriptor lock, storage.acquire_lock());
  return std::make_unique<Medium>(control_reactor, std::move(storage), std::move(lock), boot_hash,
                                  is_battery_backed);
}

}  // namespace dyad
