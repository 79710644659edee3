#pragma once

#include <set>

#include "controller/datapath/home/drive_task.h"

namespace dyad {

// What a volume's map cannot say about itself, in the probe sectors of four drives. That a marker
// exists shows that the map's root has been written. It also lists the suspects: the groups of
// pages in which a read has found a loss that the map does not have yet. One range covers the
// suspects that do not fit that list. Release 1.3.0 verifies them before it lowers the format
// level.
//
// Any one marker suffices, so a failed drive fails neither a load nor a store.
class MapMarkers {
 public:
  MapMarkers(HomeContext& context, const DriveTarget& metadata_target, uint32_t checksum_seed)
      : context_(context), target_(metadata_target), checksum_seed_(checksum_seed) {}

  bool is_idle() const { return !runner_.is_running(); }

  // It reads the drives only once. The next two functions need it to have succeeded.
  Task<DriveStatus> load_markers();
  bool is_root_written() const { return state_.is_root_written; }
  const std::set<uint64_t>& get_suspects() const { return state_.suspects; }

  // Call these two only once the root is durable. The first writes nothing if the markers are up to
  // date, and the second runs it in the background.
  Task<DriveStatus> store_markers();
  void update_suspect(uint64_t first_page_index, bool is_suspect);

 private:
  struct StoredMarker;
  struct State {
    bool is_loaded = false;
    bool is_root_written = false;
    std::set<uint64_t> suspects;
    PageRange unlisted_pages;
    // What the last store wrote. The markers move when the extents grow.
    std::optional<uint64_t> stored_address;
    std::set<uint64_t> stored_suspects;
  };

  // `layout` is a present or earlier layout of the metadata.
  Task<DriveStatus> read_markers(const VolumeLayout& layout, bool& has_marker);
  Task<DriveStatus> write_markers();

  HomeContext& context_;
  const DriveTarget& target_;
  const uint32_t checksum_seed_;
  State state_;
  TaskRunner runner_;
};

}  // namespace dyad
