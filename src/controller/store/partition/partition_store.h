// One epoch of one partition: the assembly of the store's parts. See docs/store.md.
//
// Invariants:
// - It reads no host data, and destages, collects and admits nothing, until it has committed a root
//   of its own (rule S6). Until then, its volumes' operations wait.
// - It writes nothing on a root from before a checkpoint of one of its volumes.
// - It can be destroyed at any point, after the storage of its volumes. That is a crash.
#pragma once

#include "controller/datapath/backing_store/volume_storage.h"
#include "controller/store/collector/space_manager.h"
#include "controller/store/partition/lost_block_finder.h"
#include "controller/store/partition/starvation_detector.h"
#include "controller/store/partition/store_copy.h"
#include "controller/store/partition/usage_meter.h"
#include "controller/store/reads/host_reads.h"
#include "controller/store/rebuild/rebuilder.h"
#include "controller/store/rebuild/scrubber.h"

namespace dyad {

struct PartitionSettings {
  uint64_t cache_record_count = 0;  // Of the whole controller.
  uint32_t partition_count = 1;     // Of the array.
  Duration collection_pause = SpaceSettings().collection_pause;
  BlockMapSettings map;
  JournalStreamOptions journal;
};

// All that it refers to outlives the PartitionStore.
struct PartitionServices {
  Reactor& reactor;
  StoreDrives& drives;  // Of this partition and epoch.
  MapPageCache& map_cache;
  DestageBatchPool& batch_pool;
  DestageScheduler& scheduler;
  BackgroundJobs& jobs;
  ReplayTest may_replay;
  // It runs once the partition is open, and should make the shard tick and report.
  std::function<void()> on_open;
};

struct PartitionStatistics {
  DestageStatistics destage;
  CollectorStatistics collector;
  BlockMapStatistics map;
  JournalStreamStatistics journal;
};

class PartitionStore {
 public:
  // Begins to open the partition. Its epoch must be above that of every earlier opening.
  PartitionStore(PartitionServices services, PartitionAssignment assignment,
                 const PartitionSettings& settings);

  const PartitionAssignment& get_assignment() const { return context_.assignment; }
  // `assignment` has the same ID and epoch. Its volume_checkpoints are ignored.
  void follow_assignment(PartitionAssignment assignment);
  // Call it regularly: it is also how the partition asks for regions, and returns them.
  PartitionProgress get_progress();
  bool is_open() const { return is_open_; }
  bool serves_volumes() const { return !stores_.empty(); }
  bool is_waiting_for(WaitCause cause) const {
    return context_.is_waiting_for(cause) || reads_.awaits_retry(cause);
  }

  // As ShardStorage::open_volume, at any time. `assignment.store` has a value, and `marker` is that
  // of the volume's epoch. The result must not outlive this object.
  std::unique_ptr<VolumeStorage> open_volume(VolumeLog& log, const VolumeAssignment& assignment,
                                             std::unique_ptr<VolumeMarker> marker,
                                             std::function<void()> on_progress);
  // As ShardStorage::open_copy_target.
  std::unique_ptr<CopyTarget> open_copy_target(const VolumeLog& log,
                                               const VolumeAssignment& assignment);

  // Returns null unless the volume is served.
  LostBlockFinder* find_lost_block_finder(VolumeId volume_id) const;

  // For ShardStorage's questions about the journal, and for note_checkpoint after a deletion.
  JournalStream& get_journal() { return journal_; }
  // Returns how many pages hosts may write now. BackingStore::admit_records decides each write.
  uint64_t get_admissible_page_count() const { return space_.get_admissible_page_count(); }
  PartitionStatistics get_statistics() const;

 private:
  class Storage;
  class Store;

  Status check_root(const RootSections& sections) const;
  Task<> open_partition();
  void follow_catalog();
  void leave_degraded_segments();
  void record_loss(Loss loss);
  void publish_lost_root();
  Task<uint64_t> count_lost_blocks();
  CopyServices get_copy_services();
  void run_tick();

  const std::function<void()> on_open_;
  bool is_open_ = false;
  std::vector<Storage*> volumes_;
  std::vector<Store*> stores_;  // Of the volumes that are served.
  StarvationDetector starvation_detector_;
  TimePoint refusal_end_time_ = TimePoint::min();  // Until then, it has no spare region.

  StoreContext context_;
  SegmentStore segments_{context_};
  MaintenanceState maintenance_{context_, segments_.get_roots()};
  StreamWriter map_writer_{context_, segments_.get_table(), StreamKind::map, DriveCause::map};
  StreamWriter destage_writer_{context_, segments_.get_table(), StreamKind::destage,
                               DriveCause::destage};
  StreamWriter moved_writer_{context_, segments_.get_table(), StreamKind::moved,
                             DriveCause::collection};
  PartitionCatalog catalog_{context_, segments_.get_roots()};
  BlockMap map_;
  const BlockServices services_{context_, segments_.get_table(), segments_.get_reader(), map_};
  JournalStream journal_;
  HostReads reads_{services_};
  PartitionDestager destager_;
  SpaceManager space_;
  UsageMeter usage_meter_{context_, map_, catalog_};
  Rebuilder rebuilder_;
  Scrubber scrubber_{context_,
                     segments_,
                     maintenance_,
                     {.renew_journal = std::bind_front(&JournalStream::renew_segments, &journal_),
                      .count_lost_blocks = [this] { return count_lost_blocks(); }}};
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
