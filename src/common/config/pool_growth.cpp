#include "common/config/pool_growth.h"

#include "common/base/units.h"
#include "common/config/drive_edits.h"
#include "common/config/store_edits.h"

namespace dyad {

Status grow_pool(wire::ArrayConfig& config, uint64_t drive_bytes) {
  RETURN_IF_ERROR(check_store_exists(config));
  const uint64_t present_bytes = config.store().drive_bytes();
  const uint64_t region_bytes = get_store_geometry(config.store()).get_region_bytes();
  const uint64_t max_bytes = max_region_count * region_bytes;
  wire::ArrayConfig grown = config;
  grown.mutable_store()->add_former_drive_bytes(present_bytes);
  grown.mutable_store()->set_drive_bytes(std::max(present_bytes, std::min(drive_bytes, max_bytes)));
  if (list_free_regions(grown).size() > list_free_regions(config).size()) {
    config = std::move(grown);
    return {};
  }
  if (drive_bytes > max_bytes) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the pool has its limit of {} regions, and cannot use more than {} of a drive",
        max_region_count, format_size(max_bytes));
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the smallest drive in use has {}, of which the pool uses {}: enlarge every "
                    "drive by at least {}",
                    format_size(drive_bytes), format_size(present_bytes),
                    format_size(round_up(region_bytes, mib)));
}

}  // namespace dyad
