// Moves the committed records of all of a partition's volumes into the log (safety rule 3).
//
//   sources -> open batch -> batches in flight -> BlockMap::insert -> Checkpointer
//
// Invariants:
// - The map gets the batches in the order in which they were gathered, each once it is durable.
// - A batch in flight waits for the drives and for space, and never for one volume.
#pragma once

#include <deque>

#include "controller/datapath/destage/destage_scheduler.h"
#include "controller/store/destage/batch_pool.h"
#include "controller/store/destage/checkpointer.h"

namespace dyad {

struct DestageStatistics {
  uint64_t inserted_page_count = 0;
  uint64_t adopted_page_count = 0;    // Of those.
  uint64_t discarded_page_count = 0;  // Mapped or not.
  uint64_t dropped_family_count = 0;
  uint64_t checkpoint_count = 0;

  bool operator==(const DestageStatistics&) const = default;
};

class PartitionDestager final : public Destager {
 public:
  struct Callbacks {
    Callback<void()> on_tick;                  // Of the scheduler.
    Callback<bool() const> allows_checkpoint;  // A predicate for the context's condition.
  };

  // `cache_record_count` is the capacity of the controller's cache, to which batches and
  // checkpoints are scaled.
  PartitionDestager(const BlockServices& services, RootCommitter& root, PartitionCatalog& catalog,
                    PageWriter& writer, DestageScheduler& scheduler, DestageBatchPool& batch_pool,
                    uint64_t cache_record_count, uint32_t partition_count, Callbacks callbacks);
  PartitionDestager(const PartitionDestager&) = delete;
  PartitionDestager& operator=(const PartitionDestager&) = delete;
  ~PartitionDestager() override;

  // Call it once the partition may write. Sources wait until then.
  void open();
  // Call it also after a change of the catalog.
  void follow_assignment() { checkpointer_.check_deletions(); }
  // All records are then urgent, since only destage shows which blocks they have replaced.
  void set_space_short(bool is_short) { is_space_short_ = is_short; }
  // See DestageDemand::is_journal_late.
  void set_journal_late(bool is_late) { is_journal_late_ = is_late; }

  // The result must be passed to remove_source before it is destroyed.
  std::unique_ptr<DestageSource> add_source(StoredVolume& volume, VolumeMarker& marker,
                                            PageAdopter adopt_page, Callback<void()> on_checkpoint);
  void remove_source(DestageSource& source);

  // These two are for the target of a conversion. `batch` is durable, and the map has room.
  void insert_import(const DestageBatch& batch);
  Task<> commit_import(AppliedVolume volume) { return checkpointer_.commit_import(volume); }

  // Returns whether failed drives, damaged metadata or a lack of space stop all volumes.
  bool is_stalled() const { return is_stalled_; }
  // Returns whether a durable root has every deletion, and every committed record that is not
  // stalled, and no marker is about to free journal segments.
  bool is_idle() const;
  // Returns whether records have a single copy, or keep the journal too long.
  bool has_urgent_records() const {
    return std::ranges::any_of(sources_, &DestageSource::awaits_urgent_insertion);
  }
  bool is_controller_destaging_single_copies() const {
    return scheduler_.is_destaging_single_copies();
  }
  bool has_batches_in_flight() const { return !closed_batches_.empty(); }
  // Returns how many pages are yet to be written, if no further record is appended.
  uint64_t count_pending_pages() const;
  DestageStatistics get_statistics() const;

  void track_time(TimePoint now) override;
  DestageDemand get_demand() const override;
  void start_checkpoint(TimePoint now, CachePressure pressure) override;
  DestageStep submit_records() override;
  void check_invariants() const override;

 private:
  uint64_t count_unwritten_pages() const;
  bool is_urgent(const DestageSource& source) const;
  bool is_due(const DestageSource& source) const;
  DestageSource* choose_source(bool may_add_merges);
  bool is_batch_worthwhile() const;
  bool may_open_batch();
  void open_batch();
  void close_batch();
  Task<> write_batch(DestageBatch& batch);
  Task<> insert_batches();
  void insert_batch(DestageBatch& batch);
  void request_checkpoint_if_due();

  const BlockServices services_;
  const PartitionCatalog& catalog_;
  PageWriter& writer_;
  DestageScheduler& scheduler_;
  DestageBatchPool& batch_pool_;
  const uint64_t cache_record_count_;
  const size_t batch_page_count_;
  WriteWindow window_;
  BackgroundJob yielding_job_;  // Paces the batches while the scheduler says to yield.
  Callback<void()> on_tick_;
  bool is_open_ = false;
  bool is_space_short_ = false;
  bool is_journal_late_ = false;
  std::vector<DestageSource*> sources_;
  DestageSource* current_source_ = nullptr;  // It continues until the batch is full.

  DestageBatchPool::Handle open_batch_;
  TimePoint open_batch_time_;
  std::deque<DestageBatchPool::Handle> closed_batches_;  // Oldest first.
  uint64_t next_batch_number_ = 1;
  DestageStatistics statistics_;

  // As of the last tick.
  TimePoint tick_time_;
  TimePoint last_urgent_time_ = TimePoint::min();
  TimePoint pause_end_time_ = TimePoint::min();
  CachePressure pressure_ = CachePressure::low;
  DestageStatistics observed_statistics_;
  std::optional<TimePoint> wait_start_time_;
  bool is_stalled_ = false;

  Checkpointer checkpointer_;
  TaskGroup tasks_;
};

}  // namespace dyad
