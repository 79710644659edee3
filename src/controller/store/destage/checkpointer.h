// Makes what destage has inserted durable, in the order of rule S6: the map with the applied LSNs,
// the root, and then the volumes' markers. It also has the map drop the deleted families and
// versions.
#pragma once

#include "controller/datapath/destage/destager.h"
#include "controller/store/destage/destage_source.h"
#include "controller/store/destage/partition_catalog.h"

namespace dyad {

class Checkpointer {
 public:
  // `sources` changes in place. A checkpoint begins only while `is_allowed` returns true.
  Checkpointer(const BlockServices& services, RootCommitter& root, PartitionCatalog& catalog,
               const std::vector<DestageSource*>& sources, Callback<bool() const> is_allowed)
      : services_(services),
        root_(root),
        catalog_(catalog),
        sources_(sources),
        is_allowed_(std::move(is_allowed)),
        tasks_(services.context.condition) {}

  // Call it once the map is open.
  void open();
  // Publishes the volume, and starts `source`, unless the root has no room for it yet.
  void try_start_source(DestageSource& source);
  // Call it after each change of the assignment or the catalog, and when a source has left.
  void check_deletions();

  // The map has gained the pages and the discards of `batch`.
  void note_insertion(const DestageBatch& batch);
  bool has_insertions() const { return has_insertions_; }
  uint64_t get_inserted_record_count() const { return inserted_record_count_; }
  TimePoint get_last_start_time() const { return last_start_time_; }
  void request_checkpoint();
  // Ends once a committed root has what the map has now, and the applied LSN of `volume`. No marker
  // of a volume that is served from extents excludes the earlier roots.
  Task<> commit_import(AppliedVolume volume);

  bool is_running() const { return is_running_; }
  bool is_idle() const {
    return !has_insertions_ && !has_unswept_versions_ && !is_requested_ && !is_running_;
  }
  uint64_t get_checkpoint_count() const { return checkpoint_count_; }
  uint64_t get_dropped_family_count() const { return dropped_family_count_; }

 private:
  bool is_deleted(FamilyId family_id) const;
  Task<> run_checkpoints();
  Task<> publish_checkpoint(std::vector<AppliedVolume> flushed_volumes);
  Task<> request_sweeps();
  Task<> prune_versions();

  const BlockServices& services_;
  RootCommitter& root_;
  PartitionCatalog& catalog_;
  const std::vector<DestageSource*>& sources_;
  const Callback<bool() const> is_allowed_;
  // Since the last checkpoint began. The segments look empty until the map publishes their pages.
  std::map<SegmentId, SegmentHold> holds_;
  std::vector<AppliedVolume> imports_;  // For the next checkpoint.
  bool has_insertions_ = false;
  uint64_t inserted_record_count_ = 0;
  TimePoint last_start_time_ = TimePoint::min();
  bool has_unswept_versions_ = false;
  bool is_sweep_due_ = false;  // For the next checkpoint.
  bool is_requested_ = false;
  bool is_running_ = false;
  uint64_t checkpoint_count_ = 0;
  uint64_t dropped_family_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace dyad
