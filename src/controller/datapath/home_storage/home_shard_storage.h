#pragma once

#include "controller/datapath/assignment/shard_options.h"
#include "controller/datapath/backing_store/shard_storage.h"
#include "controller/datapath/destage/destage_scheduler.h"
#include "controller/datapath/home/home_context.h"
#include "controller/datapath/journal_pool/journal_pool.h"

namespace dyad {

// A shard's storage at format levels 1 to 3: its volumes' home extents and rings, and its part of
// the journal pool.
//
// Invariant: the pool outlives the volumes' sinks and readers. So it opens before the volumes get
// their assignments, and closes afterwards.
class HomeShardStorage final : public ShardStorage {
 public:
  struct Resources {
    Reactor& reactor;
    DriveQueue& foreground_drives;
    DriveQueue& background_drives;
    DestageScheduler& destage;
    const DestageTotals& destage_totals;
    std::atomic<TimePoint>& write_wait_time;  // That of SchedulerTotals.
    const VolumeDirectory& volumes;
  };

  HomeShardStorage(const Resources& resources, const ShardOptions& options, uint32_t shard_index);

  // For a shard with no volume and so no assignment. Its segments may still have to be erased.
  void assign_journal_pool(const PoolAssignment* assignment);

  std::unique_ptr<VolumeStorage> open_volume(VolumeLog& log, const VolumeAssignment& assignment,
                                             std::function<void()> on_progress) override;
  std::unique_ptr<CopyTarget> open_copy_target(VolumeLog& log,
                                               const VolumeAssignment& assignment) override;
  void note_deleted_volumes() override;
  void prepare_assignments(std::span<const VolumeAssignment> assignments) override;
  void finish_assignments() override;
  JournalPressure get_journal_pressure() const override;
  bool is_journal_full() const override { return pool_ != nullptr && pool_->is_full(); }
  bool is_preallocating() const override {
    return pool_ != nullptr && pool_->get_allocator().is_preallocating();
  }
  bool needs_partner_destage() const override;
  void poll() override;
  bool tick() override { return pool_ != nullptr && pool_->tick(); }
  void finish_poll(bool are_writes_waiting) override;
  void finish_tick(bool is_cache_exhausted) override;

 private:
  void open_journal_pool(const PoolAssignment& assignment);

  const Resources resources_;
  const uint32_t shard_index_;
  HomeContext home_;
  std::unique_ptr<JournalPool> pool_;
};

}  // namespace dyad
