// A shard's storage at format level 4: one PartitionStore for each partition that this boot holds.
//
// Invariants:
// - A partition outlives its volumes' storage. So a new epoch opens before the volumes get their
//   assignments, and an old one is destroyed afterwards.
// - A volume is opened only in a partition that is held, and its epoch ends with that one (S1).
#pragma once

#include "controller/control_plane/lost_ranges.h"
#include "controller/datapath/assignment/shard_options.h"
#include "controller/datapath/backing_store/shard_storage.h"
#include "controller/store/drives/enclosure_drives.h"
#include "controller/store/partition/partition_store.h"

namespace dyad {

class PartitionShardStorage final : public ShardStorage {
 public:
  struct Resources {
    Reactor& reactor;
    DriveQueue& foreground_drives;
    DriveQueue& background_drives;
    DestageScheduler& destage;
    BackgroundJobs& jobs;
    DeferredCall& poll_call;  // It leads to a call of poll, and then of tick.
    const VolumeDirectory& volumes;
    uint64_t cache_record_count;  // Of the whole controller.
  };

  // `request_report` makes the coordinator collect a report soon.
  PartitionShardStorage(const Resources& resources, const ShardOptions& options,
                        Callback<void()> request_report);
  ~PartitionShardStorage() override;

  // Call it before the volumes' assignments, in the same callback.
  void assign_partitions(std::vector<PartitionAssignment> assignments);
  bool serves_volumes() const;
  void add_to_report(ShardReport& report);
  void find_lost_ranges(LostRangeQuery query);
  // Returns compute_drive_cost of all commands so far.
  uint64_t get_drive_cost() const;

  std::unique_ptr<VolumeStorage> open_volume(VolumeLog& log, const VolumeAssignment& assignment,
                                             std::function<void()> on_progress) override;
  std::unique_ptr<CopyTarget> open_copy_target(VolumeLog& log,
                                               const VolumeAssignment& assignment) override;
  void note_deleted_volumes() override {}
  void prepare_assignments(std::span<const VolumeAssignment> /*assignments*/) override {}
  void finish_assignments() override;
  JournalPressure get_journal_pressure() const override;
  bool is_journal_full() const override;
  // A partition's journal moves with its volumes.
  bool needs_partner_destage() const override { return false; }
  void poll() override;
  bool tick() override;

 private:
  struct Partition;

  std::unique_ptr<Partition> open_partition(PartitionAssignment assignment);
  PartitionStore& get_partition(PartitionId id) const;

  const Resources resources_;
  const PartitionSettings settings_;
  Callback<void()> request_report_;
  ShardDrives drives_;
  MapPageCache map_cache_;
  DestageBatchPool batch_pool_;
  StoreCounters ended_counters_;  // Of the epochs that have ended.
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::vector<std::unique_ptr<Partition>> ended_partitions_;  // Until finish_assignments.
};

}  // namespace dyad
