#include "admin/drive_repair/forgotten_deletions.h"

#include "admin/drive_repair/system_volume.h"
#include "common/base/log.h"
#include "common/config/volume_deletion.h"
#include "enclosure/server/deleted_volumes.h"

namespace dyad::drive_repair {

std::vector<VolumeId> apply_deletions(const enclosure::Drives& drives, ReservationTable& table) {
  StatusOr<wire::ArrayConfig> config = parse_system_volume(table);
  if (!config.ok() || !table.reservations.contains(system_volume_id)) {
    return {};
  }
  std::vector<VolumeId> removed_ids;
  for (const enclosure::DeletionRecord& record : load_deletion_records(drives)) {
    config->set_last_volume_id(std::max(config->last_volume_id(), record.last_deleted_id));
    const wire::ArrayConfig old_config = *config;
    for (const wire::VolumeConfig* volume : list_stored_volumes(old_config)) {
      if (record.is_deleted(volume->id())) {
        log_warning("removing volume '{}', which was deleted after this copy of the store was made",
                    volume->name());
        erase_volume(*config, volume->id());
        table.reservations.erase(volume->id());
        removed_ids.push_back(volume->id());
      }
    }
  }
  table.reservations.at(system_volume_id).value = encode_stored_config(*config);
  return removed_ids;
}

}  // namespace dyad::drive_repair
