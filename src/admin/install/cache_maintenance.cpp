#include "admin/install/cache_maintenance.h"

#include "common/config/node_config.h"
#include "common/io/mapped_cache_medium.h"
#include "controller/datapath/cache/cache_file.h"

namespace dyad::install {
namespace {

// A cache that no controller can open meanwhile.
struct LockedCache {
  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<MappedCacheMedium> medium;

  StatusOr<CacheFile> open_file() const {
    ASSIGN_OR_RETURN(const MutableBytes memory, medium->open());
    return CacheFile::open(*medium, memory);
  }
};

StatusOr<LockedCache> lock_cache(const std::string& config_path) {
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(config_path));
  ASSIGN_OR_RETURN(auto loop, create_event_loop(IoBackend::epoll));
  auto medium = create_mapped_cache_medium(*loop, config.cache_file, config.cache_battery_backed);
  if (absl::IsUnavailable(medium.status())) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "controller {} is running: stop it first with 'systemctl stop dyad-controller'",
        to_string(config.slot));
  }
  RETURN_IF_ERROR(medium.status());
  return LockedCache{.loop = std::move(loop), .medium = *std::move(medium)};
}

Status make_unusable_error(const std::string& path, std::string_view cause) {
  return make_error(StatusCode::kDataLoss, "{} is not a usable cache file: {}", path, cause);
}

}  // namespace

Status sync_cache_file(const std::string& config_path) {
  ASSIGN_OR_RETURN(const LockedCache cache, lock_cache(config_path));
  StatusOr<CacheFile> file = cache.open_file();
  if (absl::IsNotFound(file.status())) {
    return {};
  }
  if (!file.ok()) {
    return make_unusable_error(cache.medium->get_storage().get_path(), get_message(file.status()));
  }
  // A sync would hide that an earlier reboot has made the file unusable.
  if (file->may_have_lost_pages()) {
    return {};
  }
  RETURN_IF_ERROR(file->sync());
  return cache.medium->save_cache();
}

Status restore_cache_file(const std::string& config_path, const std::string& source_path) {
  ASSIGN_OR_RETURN(const LockedCache cache, lock_cache(config_path));
  ASSIGN_OR_RETURN(const auto mapping, MappedFile::open_read_only(source_path));
  const StatusOr<CacheFile> source = CacheFile::open(*cache.medium, mapping->get_bytes());
  if (!source.ok()) {
    return make_unusable_error(source_path, get_message(source.status()));
  }
  if (source->may_have_lost_pages()) {
    return make_unusable_error(source_path,
                               "it was not synced; if its machine has not rebooted, run 'dyad node "
                               "sync-cache' there and copy it again");
  }
  const CacheStorage& storage = cache.medium->get_storage();
  if (StatusOr<CacheFile> existing = cache.open_file(); existing.ok()) {
    if (existing->get_identity().array_uuid != source->get_identity().array_uuid) {
      return make_input_error("{} and {} belong to different arrays", source_path,
                              storage.get_path());
    }
    // The operator may yet need to restore this one instead.
    RETURN_IF_ERROR(existing->may_have_lost_pages() ? Status() : existing->sync());
  }
  return storage.restore_cache(mapping->get_bytes());
}

}  // namespace dyad::install
