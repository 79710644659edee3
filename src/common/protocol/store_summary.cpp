#include "common/protocol/store_summary.h"

#include <algorithm>

#include "common/base/log.h"
#include "common/format/features.h"
#include "common/protocol/enclosure_codec.h"

namespace dyad {
namespace {

// A value that is not a configuration gives an empty identity.
std::optional<wire::ArrayIdentity> find_array_identity(
    const std::map<VolumeId, Reservation>& reservations) {
  const auto system_volume = reservations.find(system_volume_id);
  if (system_volume == reservations.end()) {
    return std::nullopt;
  }
  wire::ArrayIdentity identity;
  if (!identity.ParseFromString(system_volume->second.value)) {
    identity.Clear();
  }
  return identity;
}

Status make_old_store_error(std::string_view counter_name, uint64_t value, uint64_t known_value) {
  return make_error(StatusCode::kFailedPrecondition,
                    "its reservations.mdb is an old copy: {}={}, expected at least {}",
                    counter_name, value, known_value);
}

}  // namespace

StoreSummary summarize_table(const ReservationTable& table) {
  StoreSummary summary{.position = {.generation = table.generation}};
  if (const auto identity = find_array_identity(table.reservations)) {
    summary.array_uuid = identity->uuid();
  }
  for (const auto& [volume_id, reservation] : table.reservations) {
    summary.markers.emplace_hint(summary.markers.end(), volume_id, reservation.marker);
  }
  return summary;
}

std::optional<uint32_t> find_format_level(const std::map<VolumeId, Reservation>& reservations) {
  const auto identity = find_array_identity(reservations);
  return identity ? std::optional(identity->format_level()) : std::nullopt;
}

std::optional<uint64_t> find_reserve_bytes(const std::map<VolumeId, Reservation>& reservations) {
  const auto identity = find_array_identity(reservations);
  if (!identity) {
    return std::nullopt;
  }
  return identity->format_level() >= counted_store_format_level ? identity->cache_bytes() : 0;
}

std::optional<bool> permits_records(const std::map<VolumeId, Reservation>& reservations) {
  const std::optional<uint32_t> level = find_format_level(reservations);
  return level ? std::optional(has_feature(*level, Feature::store)) : std::nullopt;
}

Status check_same_store(const StoreSummary& known, const StoreSummary& present) {
  if (known.array_uuid.empty()) {
    return {};
  }
  if (present.array_uuid != known.array_uuid) {
    return make_error(StatusCode::kFailedPrecondition, "its drives hold {} array",
                      present.array_uuid.empty() ? "no" : "another");
  }
  if (known.enclosure_id != 0 && present.enclosure_id != 0 &&
      known.enclosure_id != present.enclosure_id) {
    return make_error(StatusCode::kFailedPrecondition,
                      "its drives have enclosure_id={:016x}, expected {:016x}",
                      present.enclosure_id, known.enclosure_id);
  }
  return {};
}

Status check_position_reached(const StorePosition& known, const StoreSummary& present) {
  const StorePosition& position = present.position;
  if (position.generation < known.generation) {
    return make_old_store_error("generation", position.generation, known.generation);
  }
  const bool has_commit_count = present.enclosure_id != 0;
  if (has_commit_count && position.commit_count < known.commit_count) {
    return make_old_store_error("commit_count", position.commit_count, known.commit_count);
  }
  // Only a transaction lowers the file version, which discards the runs.
  const bool was_lowered = position.run_id == 0 ? position.generation > known.generation
                                                : position.base_generation > known.generation;
  if (known.run_id == 0 || was_lowered) {
    return {};
  }
  if (position.run_id == 0) {
    return make_old_store_error("file version", 1, 2);
  }
  const auto next_run =
      std::ranges::upper_bound(present.runs, known.commit_count, {}, &StoreRun::first_commit_count);
  if (next_run == present.runs.begin()) {
    log_warning(
        "cannot verify the enclosure's store: it no longer lists the run of commit_count={}",
        known.commit_count);
  } else if (std::prev(next_run)->id != known.run_id) {
    return make_error(StatusCode::kFailedPrecondition,
                      "its reservations.mdb descends from an old copy: commit_count={} has "
                      "run_id={:016x}, expected {:016x}",
                      known.commit_count, std::prev(next_run)->id, known.run_id);
  }
  return {};
}

Status check_markers_reached(const StoreSummary& known, const StoreSummary& present) {
  // A later transaction follows these markers, and may have replaced their reservations.
  if (present.position.generation > known.position.generation) {
    return {};
  }
  for (const auto& [volume_id, known_marker] : known.markers) {
    const auto entry = present.markers.find(volume_id);
    if (entry != present.markers.end() && entry->second < known_marker) {
      return make_old_store_error(fmt::format("volume {} has checkpoint_lsn", volume_id),
                                  entry->second, known_marker);
    }
  }
  return {};
}

std::string encode_store_summary(const StoreSummary& summary) {
  wire::StoreSummary message;
  message.set_enclosure_id(summary.enclosure_id);
  message.set_array_uuid(summary.array_uuid);
  enclosure::encode_position(summary.position, *message.mutable_position());
  for (const auto& [volume_id, value] : summary.markers) {
    auto& marker = *message.add_markers();
    marker.set_volume_id(volume_id);
    marker.set_value(value);
  }
  for (const StoreRun& run : summary.runs) {
    auto& encoded_run = *message.add_runs();
    encoded_run.set_id(run.id);
    encoded_run.set_first_commit_count(run.first_commit_count);
  }
  return message.SerializeAsString();
}

StatusOr<StoreSummary> decode_store_summary(Bytes body) {
  wire::StoreSummary message;
  if (!message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_input_error("malformed store summary of {} bytes", body.size());
  }
  StoreSummary summary{.enclosure_id = message.enclosure_id(),
                       .array_uuid = message.array_uuid(),
                       .position = enclosure::decode_position(message.position())};
  for (const auto& marker : message.markers()) {
    summary.markers[marker.volume_id()] = marker.value();
  }
  for (const auto& run : message.runs()) {
    summary.runs.push_back({run.id(), run.first_commit_count()});
  }
  return summary;
}

}  // namespace dyad
