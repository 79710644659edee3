#include "controller/management/api/snapshot_documents.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "common/config/array_config.h"

namespace dyad::api {
namespace {

Json describe_unix_time(int64_t unix_time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(unix_time_ms),
                          absl::UTCTimeZone());
}

}  // namespace

int64_t get_unix_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

Json describe_deadline(const ArrayView& view, uint64_t time_us) {
  const auto remaining_us = static_cast<int64_t>(time_us - view.retention_time_us);
  return describe_unix_time(get_unix_time_ms() + remaining_us / 1000);
}

Json describe_deleted_volume(const ArrayView& view, const wire::VolumeConfig& volume) {
  return {{"name", volume.name()},
          {"uuid", format_uuid(volume.uuid())},
          {"nsid", volume.nsid()},
          {"size_bytes", volume.size_bytes()},
          {"snapshot_count", volume.snapshot_count()},
          {"deletion_time", describe_unix_time(volume.deletion().unix_time_ms())},
          {"expiry_time", describe_deadline(view, volume.deletion().expiry_time_us())}};
}

}  // namespace dyad::api
