#pragma once

#include "controller/datapath/home/bad_sector_detector.h"
#include "controller/datapath/home/map_markers.h"

namespace dyad {

class MetadataObserver {
 public:
  virtual ~MetadataObserver() = default;
  // Returns the state of every page for which no node has ever been written.
  virtual PageState get_initial_state() const = 0;
  // A sector has left the state `loading`.
  virtual void on_sector_loaded() = 0;
  // The data, entry or state of `pages` is about to change.
  virtual void note_change(PageRange pages) = 0;
};

enum class CopySelection : uint8_t { all, first_table_copy };

// Moves one volume's metadata sectors between the drives and the shard's cache.
//
// - A sector has one read or one FUA write in flight. A change in the meantime is written next.
// - A node is `ready` only once both copies on the drives equal its image.
// - A table sector is the merge of its copies, and a change is durable once both have it. While
//   the drives' space is exhausted only the first is written: the reserve has no room for the
//   second.
// - A sector whose command fails is dropped, so that its next user reads the drives again.
// - A sector that a drive fails to read is overwritten only once it is known to be bad.
class MetadataIo : private DriveCompletionHandler {
 public:
  MetadataIo(HomeContext& context, const DriveTarget& target, uint32_t checksum_seed,
             MetadataObserver& observer);
  ~MetadataIo() override;

  const DriveTarget& get_target() const { return target_; }
  void set_extents(const std::vector<Extent>& extents) { target_.layout.extents = extents; }
  BadSectorDetector& get_bad_sectors() { return bad_sectors_; }
  MapMarkers& get_markers() { return markers_; }
  const PageChecksums& get_checksums() const { return checksums_; }

  // These two start a read if the sector is not cached.
  SectorPin load_table_sector(uint64_t entry_address);
  SectorPin load_node(MapNodeId id);
  SectorPin create_node(MapNodeId id, PageState state);

  // Both return the combined status of `sectors`.
  Task<DriveStatus> wait_for_loads(std::span<const SectorPin> sectors);
  // Makes the present images durable. Adjacent table sectors share one command.
  Task<DriveStatus> store_sectors(std::span<const SectorPin> sectors,
                                  CopySelection selection = CopySelection::all);
  // Call it after a read of the table sector has failed. If it has no good copy and each
  // unreadable one is bad, it is overwritten with entries that match no page, so that the caller's
  // next attempt can read it.
  Task<> clear_bad_table_sector(uint64_t entry_address);
  // Reads both copies of a loaded sector, and stores it again if one is wrong or bad.
  Task<DriveStatus> scrub_sector(const SectorPin& sector);

  void check_invariants() const;

 private:
  SectorPin load_sector(uint64_t address, std::optional<MapNodeId> node_id);
  uint32_t count_copies(const MetadataSector& sector) const;
  uint64_t get_copy_address(const MetadataSector& sector, uint32_t copy_index) const;
  // Returns whether every unreadable copy is known to be bad, and starts to test the others.
  bool confirm_bad_copies(const MetadataSector& sector);
  void forget_bad_copies(const MetadataSector& sector);
  TableSector seal_table_sector(const MetadataSector& sector) const;
  SectorPin create_sector(uint64_t address);
  void drop_node(MapNodeId id);
  void write_sectors(std::span<const SectorPin> sectors);
  void write_table_sectors(std::span<const SectorPin> sectors, uint32_t first_copy_index = 0);
  void write_node_copies(MetadataSector& sector);
  // Returns false, and fails the sector, if the connection cannot take the commands.
  bool begin_commands(MetadataSector& sector, uint32_t command_count);
  void fail_sector(MetadataSector& sector, SectorState state);

  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;
  void receive_copy(MetadataSector& sector, uint32_t copy_index, Bytes data) const;
  void receive_table_copy(MetadataSector& sector, uint32_t copy_index, Bytes data) const;
  void end_commands(MetadataSector& sector);
  void finish_table_read(MetadataSector& sector);
  void finish_node_read(MetadataSector& sector);
  void repair_node(MetadataSector& sector);
  Task<DriveStatus> rebuild_root(SectorPin root);

  HomeContext& context_;
  const DriveTarget& data_target_;
  DriveTarget target_;  // Its layout has the metadata extents.
  DrivePort port_;
  const uint32_t checksum_seed_;
  const PageChecksums checksums_;
  MetadataObserver& observer_;
  uint64_t owner_id_;
  IntrusiveList<MetadataSector, std::identity> busy_sectors_;  // Each is pinned.
  BadSectorDetector bad_sectors_;
  MapMarkers markers_;
  TaskRunner root_runner_;  // Of rebuild_root.
};

}  // namespace dyad
