#include "common/format/store_geometry.h"

#include <algorithm>

#include "common/format/volume_layout.h"

namespace dyad {
namespace {

constexpr uint64_t preferred_unit_bytes = 4 * mib;
// Open segments and frontiers would otherwise take a large share of small drives.
constexpr uint64_t min_drive_unit_count = 2048;
// It bounds the segment table, which is in memory, until units have max_unit_bytes.
constexpr uint64_t max_drive_unit_count = uint64_t{1} << 18;
constexpr uint64_t drive_region_count = 512;

}  // namespace

StoreGeometry StoreGeometry::choose(uint64_t drive_bytes) {
  const uint64_t preferred_bytes = std::clamp(std::bit_floor(drive_bytes / min_drive_unit_count),
                                              64 * kib, preferred_unit_bytes);
  const uint64_t unit_bytes = std::clamp<uint64_t>(
      std::bit_ceil(drive_bytes / max_drive_unit_count), preferred_bytes, max_unit_bytes);
  return {.unit_bytes = static_cast<uint32_t>(unit_bytes),
          .max_fragment_bytes = static_cast<uint32_t>(std::min(unit_bytes, stripe_unit_bytes)),
          .region_unit_count = static_cast<uint32_t>(
              std::max<uint64_t>(drive_bytes / drive_region_count / unit_bytes, 1)),
          .root_slot_bytes = stripe_unit_bytes};
}

Status StoreGeometry::validate() const {
  if (!std::has_single_bit(unit_bytes) || unit_bytes < min_unit_bytes ||
      unit_bytes > max_unit_bytes) {
    return make_input_error("unit_bytes={} is not a power of two from {} to {}", unit_bytes,
                            min_unit_bytes, max_unit_bytes);
  }
  const uint64_t fragment_limit = std::min<uint64_t>(unit_bytes, stripe_unit_bytes);
  if (!std::has_single_bit(max_fragment_bytes) || max_fragment_bytes < page_bytes ||
      max_fragment_bytes > fragment_limit) {
    return make_input_error("max_fragment_bytes={} is not a power of two from {} to {}",
                            max_fragment_bytes, page_bytes, fragment_limit);
  }
  if (region_unit_count == 0) {
    return make_input_error("region_unit_count is 0");
  }
  if (root_slot_bytes == 0 || root_slot_bytes % page_bytes != 0 ||
      root_slot_bytes > stripe_unit_bytes) {
    return make_input_error("root_slot_bytes={} is not a positive multiple of {} up to {}",
                            root_slot_bytes, page_bytes, stripe_unit_bytes);
  }
  if (data_width < 2 || data_width > max_data_width) {
    return make_input_error("data_width={} is not from 2 to {}", data_width, max_data_width);
  }
  if (parity_count != 0 && parity_count != max_parity_count) {
    return make_input_error("parity_count={} is neither 0 nor {}", parity_count, max_parity_count);
  }
  return {};
}

}  // namespace dyad
