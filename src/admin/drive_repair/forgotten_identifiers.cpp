#include "admin/drive_repair/forgotten_identifiers.h"

#include <set>

#include "common/config/stored_config.h"

namespace dyad::drive_repair {
namespace {

// There are few NSIDs, and only the first 256 have a default LUN that all hosts can address.
constexpr uint64_t max_skipped_nsid_count = 64;

StatusOr<uint32_t> advance_counter(std::string_view name, uint32_t value, uint64_t count) {
  if (value + count > INT32_MAX) {
    return make_error(StatusCode::kResourceExhausted, "cannot advance {}={} by {}", name, value,
                      count);
  }
  return static_cast<uint32_t>(value + count);
}

// The lowest NSID that was never used is assigned first, and a released one last.
void release_next_nsids(wire::ArrayConfig& config, uint64_t nsid_count) {
  std::set<uint32_t> used_nsids(config.released_nsids().begin(), config.released_nsids().end());
  for (const wire::VolumeConfig& volume : config.volumes()) {
    used_nsids.insert(volume.nsid());
  }
  for (uint32_t nsid = 1; nsid <= max_volume_count && nsid_count > 0; ++nsid) {
    if (!used_nsids.contains(nsid)) {
      config.add_released_nsids(nsid);
      --nsid_count;
    }
  }
}

StatusOr<std::string> skip_config_identifiers(const std::string& encoded_config, uint64_t count) {
  ASSIGN_OR_RETURN(wire::ArrayConfig config, decode_stored_config(encoded_config));
  ASSIGN_OR_RETURN(const uint32_t last_volume_id,
                   advance_counter("last_volume_id", config.last_volume_id(), count));
  config.set_last_volume_id(last_volume_id);
  release_next_nsids(config, std::min(count, max_skipped_nsid_count));
  return encode_stored_config(config);
}

}  // namespace

Status skip_forgotten_identifiers(const ReservationTable& table, uint64_t lost_commit_count,
                                  enclosure::StateUpdate& update) {
  update.generation = table.generation + 1;  // A running controller then reads the table again.
  for (const auto& [volume_id, stored] : table.reservations) {
    Reservation& reservation = update.reservations[volume_id] = stored;
    if (volume_id == system_volume_id) {
      ASSIGN_OR_RETURN(reservation.value, skip_config_identifiers(stored.value, lost_commit_count));
    } else {
      // The next takeover then voids the records of the forgotten epochs (safety rule 7).
      ASSIGN_OR_RETURN(reservation.epoch,
                       advance_counter("epoch", stored.epoch, lost_commit_count));
    }
  }
  return {};
}

}  // namespace dyad::drive_repair
