#pragma once

#include "controller/datapath/home/map_update.h"
#include "controller/datapath/home/metadata_io.h"

namespace dyad {

// The nodes from the map's root down to the one that has a page's state.
class MapPath {
 public:
  // Follows the cached nodes towards the page, and starts to load the first missing one. Returns
  // the worst state on the path. Call it again whenever the map may have changed.
  SectorState walk_to_page(MetadataIo& io, uint64_t page_index);
  // Returns why the last walk ended as `unrepaired` or `failed`, and otherwise `ok`.
  DriveStatus get_status() const { return status_; }
  // Returns whether a node on the last walk has an unreadable copy, which may be newer.
  bool may_be_stale() const;
  bool has_pending_write() const;
  const MetadataSector& get_last_sector() const { return *nodes_[last_id_.level]; }

  // These two need a walk to a page of the same leaf that returned `ready` or `unrepaired`.
  PageState get_state(uint64_t page_index) const {
    return get_node().get_state(last_id_.get_slot(page_index));
  }
  // Returns a run that begins at `page_index`.
  StateRun get_run(uint64_t page_index) const;

 private:
  const MapNode& get_node() const { return get_last_sector().image.node; }

  std::array<SectorPin, map_level_count> nodes_;
  MapNodeId last_id_;
  DriveStatus status_ = DriveStatus::ok;
};

struct PageVerdict {
  SectorMask unverified_sectors = 0;
  SectorMask lost_sectors = 0;
  bool lacks_digest = false;  // The page matches an entry of earlier firmware.

  bool needs_entry() const { return unverified_sectors != 0 || lacks_digest; }
};

struct EntryUpdate {
  uint64_t page_index = 0;
  PageEntry entry{};
  uint64_t entry_address = 0;  // store_entries sets it.
};

// One volume's checksum table and allocation map. Each task works in slices, which bound its CPU
// time per callback and its share of the foreground connection.
class PageMetadata {
 public:
  PageMetadata(HomeContext& context, const DriveTarget& target, uint32_t checksum_seed,
               MetadataObserver& observer);

  MetadataIo& get_io() { return io_; }
  const PageChecksums& get_checksums() const { return io_.get_checksums(); }
  uint64_t get_entry_address(uint64_t page_index) const {
    return dyad::get_entry_address(target_.layout, page_index);
  }
  // Judges `page` as read from the drives, and zeroes it if its state says so. `table` must be
  // ready if the state has an entry.
  PageVerdict verify_page(uint64_t page_index, PageState state, const SectorPin& table,
                          MutableBytes page) const;
  // Returns whether a task may start another slice of commands.
  bool can_start_slice() const;

  // Replaces `runs` by the states of a prefix of `pages`, which is not empty unless `pages` is.
  Task<DriveStatus> load_runs(PageRange pages, std::vector<StateRun>& runs,
                              size_t max_run_count = 128);
  // Repairs the stored copies of the nodes on the path to a page.
  Task<DriveStatus> scrub_path(uint64_t page_index);
  // Repairs those of the table sectors of at most pages_per_stripe_unit pages.
  Task<DriveStatus> scrub_entries(PageRange pages);
  // `changes` are disjoint and ascending.
  Task<DriveStatus> store_states(std::span<const StateRun> changes);
  // These two reorder `updates`, which has each page at most once.
  Task<DriveStatus> store_entries(std::span<EntryUpdate> updates,
                                  CopySelection selection = CopySelection::all);
  // Stores the entries of pages whose data is durable, and then the states that put them in force.
  Task<DriveStatus> store_checksums(std::span<EntryUpdate> updates);

  void check_invariants() const { io_.check_invariants(); }

 private:
  Task<> sort_updates(std::span<EntryUpdate> updates, uint64_t EntryUpdate::* key);
  Task<DriveStatus> store_entry_slice(std::span<EntryUpdate>& updates, CopySelection selection);
  Task<DriveStatus> update_map(std::span<const StateRun> changes);

  HomeContext& context_;
  const DriveTarget& target_;
  MetadataObserver& observer_;
  MetadataIo io_;
  bool is_updating_map_ = false;
};

}  // namespace dyad
