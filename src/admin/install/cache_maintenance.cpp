#include "admin/install/cache_maintenance.h"

#include "admin/install/cache_verification.h"
#include "admin/provision/enclosure_session.h"
#include "common/config/field_checks.h"
#include "common/config/node_config.h"
#include "common/config/secret_sealer.h"
#include "common/config/secret_watcher.h"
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

StatusOr<wire::ArrayConfig> read_array_config(const std::string& config_path) {
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(config_path));
  ASSIGN_OR_RETURN(const std::string secret, read_secret_file(config.secret_file));
  ASSIGN_OR_RETURN(EnclosureSession enclosure, EnclosureSession::open(config.enclosure, secret));
  ASSIGN_OR_RETURN(const ReservationTable table, enclosure.read_table());
  return decode_array_config(table);
}

// Decrypts `file_contents` in memory.
StatusOr<std::vector<std::byte>> decrypt_source(const std::string& config_path, Bytes file_contents,
                                                StatusOr<wire::ArrayConfig> array) {
  if (!array.ok()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "it is encrypted, and its key is on the drives: {}; start the enclosure first",
        get_message(array.status()));
  }
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(config_path));
  ASSIGN_OR_RETURN(const ArraySecret secret, load_array_secret(config.secret_file));
  RETURN_IF_ERROR(SecretSealer(secret).open_secrets(*array));
  std::vector<std::byte> cache(file_contents.size() - encryption_header_bytes);
  RETURN_IF_ERROR(decrypt_cache(file_contents, array->access().saved_cache_private_key(), cache));
  return cache;
}

// The drives identify the array. While the enclosure is down, the existing cache does.
Status check_source_array(const CacheFile& source, const std::string& source_path,
                          const StatusOr<wire::ArrayConfig>& config,
                          const StatusOr<CacheFile>& existing) {
  if (!config.ok() && !existing.ok()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot check that {} belongs to this array: {}; start the enclosure first",
                      source_path, get_message(config.status()));
  }
  const auto& source_uuid = source.get_identity().array_uuid;
  if (config.ok() ? view_text(view_struct(source_uuid)) != config->uuid()
                  : source_uuid != existing->get_identity().array_uuid) {
    return make_input_error("{} and this controller belong to different arrays", source_path);
  }
  return {};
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

Status restore_cache_file(const std::string& config_path, const std::string& source_path,
                          bool allows_corruption) {
  ASSIGN_OR_RETURN(const LockedCache cache, lock_cache(config_path));
  ASSIGN_OR_RETURN(const auto mapping, MappedFile::open_read_only(source_path));
  StatusOr<CacheFile> source =
      CacheFile::open(*cache.medium, skip_encryption_header(mapping->get_bytes()));
  if (!source.ok()) {
    return make_unusable_error(source_path, get_message(source.status()));
  }
  if (source->may_have_lost_pages()) {
    return make_unusable_error(source_path,
                               "it was not synced; if its machine has not rebooted, run 'dyad node "
                               "sync-cache' there and copy it again");
  }
  const CacheStorage& storage = cache.medium->get_storage();
  if (storage.is_temporary_file(source_path)) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "{} has the name of a temporary file of {}, which a boot deletes: rename it first",
        source_path, storage.get_path());
  }
  const StatusOr<wire::ArrayConfig> config = read_array_config(config_path);
  StatusOr<CacheFile> existing = cache.open_file();
  RETURN_IF_ERROR(check_source_array(*source, source_path, config, existing));
  std::vector<std::byte> plaintext;
  if (is_encrypted_cache(mapping->get_bytes())) {
    auto result = decrypt_source(config_path, mapping->get_bytes(), config);
    RETURN_IF_ERROR(add_context("cannot verify " + source_path, result.status()));
    plaintext = *std::move(result);
    ASSIGN_OR_RETURN(source, CacheFile::open(*cache.medium, plaintext));
  }
  if (const Status status = verify_cache_contents(*source, config.ok() ? &*config : nullptr);
      !status.ok() && !allows_corruption) {
    return make_unusable_error(
        source_path,
        fmt::format("{}; if no intact copy exists, pass --allow-corrupt to restore the rest",
                    get_message(status)));
  }
  if (existing.ok() && !existing->may_have_lost_pages()) {
    if (existing->get_identity().cache_id == source->get_identity().cache_id &&
        existing->get_sequence() > source->get_sequence()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} is an older copy of {}, which needs no restore: start the controller",
                        source_path, storage.get_path());
    }
    // The operator may yet need to restore this one instead.
    RETURN_IF_ERROR(existing->sync());
  }
  return storage.restore_cache(mapping->get_bytes());
}

}  // namespace dyad::install
