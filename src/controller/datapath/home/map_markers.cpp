#include "controller/datapath/home/map_markers.h"

#include "common/base/checksum.h"

namespace dyad {
namespace {

// The root and its first child are on drives 0 to 3.
constexpr std::array<uint32_t, 4> marker_drive_indices{5, 11, 17, 23};
constexpr uint32_t marker_magic = 0x4B52'414D;  // "MARK"

DriveStatus ignore_media_error(DriveStatus status) {
  return status == DriveStatus::media_error ? DriveStatus::ok : status;
}

// Returns the smallest range that contains both.
PageRange cover_ranges(PageRange first, PageRange second) {
  if (first.empty() || second.empty()) {
    return first.empty() ? second : first;
  }
  return {std::min(first.first, second.first), std::max(first.end, second.end)};
}

}  // namespace

struct MapMarkers::StoredMarker {
  uint32_t compute_checksum(uint32_t seed) const {
    return compute_crc32c(view_struct(*this).first(offsetof(StoredMarker, checksum)), seed);
  }

  std::array<uint64_t, 60> suspects;
  PageRange unlisted_pages;
  uint32_t suspect_count;
  uint32_t magic;
  uint32_t checksum;
  uint32_t probe_bytes;  // BadSectorDetector changes them.
};

// The markers move when the metadata grows, which always appends an extent. The latest ones count.
Task<DriveStatus> MapMarkers::load_markers() {
  if (state_.is_loaded) {
    co_return DriveStatus::ok;
  }
  VolumeLayout layout = target_.layout;
  for (bool has_marker = false; !has_marker && !layout.extents.empty(); layout.extents.pop_back()) {
    AWAIT_OR_RETURN(read_markers(layout, has_marker));
  }
  state_.is_loaded = true;
  co_return DriveStatus::ok;
}

Task<DriveStatus> MapMarkers::read_markers(const VolumeLayout& layout, bool& has_marker) {
  static_assert(sizeof(StoredMarker) == sector_bytes);
  std::vector<StoredMarker> markers(marker_drive_indices.size());
  CommandGroup commands(context_, context_.foreground_drives, target_);
  for (size_t index = 0; index < markers.size(); ++index) {
    commands.read(get_probe_address(layout, marker_drive_indices[index]),
                  std::as_writable_bytes(std::span(&markers[index], 1)));
  }
  const DriveStatus status = ignore_media_error(co_await commands.wait_for_commands());
  for (const StoredMarker& marker : markers) {
    if (marker.magic == marker_magic && marker.suspect_count <= marker.suspects.size() &&
        marker.checksum == marker.compute_checksum(checksum_seed_)) {
      has_marker = state_.is_root_written = true;
      state_.unlisted_pages = cover_ranges(state_.unlisted_pages, marker.unlisted_pages);
      state_.suspects.insert(marker.suspects.begin(),
                             marker.suspects.begin() + marker.suspect_count);
    }
  }
  co_return status;
}

Task<DriveStatus> MapMarkers::store_markers() {
  AWAIT_OR_RETURN(load_markers());
  state_.is_root_written = true;
  while (state_.stored_address != get_probe_address(target_.layout, 0) ||
         state_.stored_suspects != state_.suspects) {
    AWAIT_OR_RETURN(write_markers());
  }
  co_return DriveStatus::ok;
}

void MapMarkers::update_suspect(uint64_t first_page_index, bool is_suspect) {
  const bool has_changed = is_suspect ? state_.suspects.insert(first_page_index).second
                                      : state_.suspects.erase(first_page_index) > 0;
  if (has_changed && is_idle()) {
    runner_.start_task(context_, store_markers(),
                       [this](DriveStatus /*status*/) { context_.notify(); });
  }
}

Task<DriveStatus> MapMarkers::write_markers() {
  const uint64_t address = get_probe_address(target_.layout, 0);
  std::set<uint64_t> suspects = state_.suspects;
  StoredMarker marker{.unlisted_pages = state_.unlisted_pages, .magic = marker_magic};
  marker.suspect_count = static_cast<uint32_t>(std::min(suspects.size(), marker.suspects.size()));
  std::copy_n(suspects.begin(), marker.suspect_count, marker.suspects.begin());
  if (suspects.size() > marker.suspect_count) {
    marker.unlisted_pages =
        cover_ranges(marker.unlisted_pages, {*std::next(suspects.begin(), marker.suspect_count),
                                             *suspects.rbegin() + pages_per_stripe_unit});
  }
  marker.checksum = marker.compute_checksum(checksum_seed_);

  CommandGroup commands(context_, context_.foreground_drives, target_);
  for (const uint32_t drive_index : marker_drive_indices) {
    commands.write(get_probe_address(target_.layout, drive_index), view_struct(marker),
                   Durability::force_unit_access);
  }
  const DriveStatus status = ignore_media_error(co_await commands.wait_for_commands());
  state_.stored_address = status == DriveStatus::ok ? std::optional(address) : std::nullopt;
  state_.stored_suspects = std::move(suspects);
  co_return status;
}

}  // namespace dyad
