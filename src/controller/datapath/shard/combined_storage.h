#pragma once

#include "controller/datapath/backing_store/shard_storage.h"

namespace dyad {

// The storage of a shard whose volumes may be in home extents and in partitions.
class CombinedStorage final : public ShardStorage {
 public:
  CombinedStorage(ShardStorage& home, ShardStorage& partitions)
      : home_(home), partitions_(partitions) {}

  std::unique_ptr<VolumeStorage> open_volume(VolumeLog& log, const VolumeAssignment& assignment,
                                             std::function<void()> on_progress) override {
    return (assignment.store ? partitions_ : home_)
        .open_volume(log, assignment, std::move(on_progress));
  }
  std::unique_ptr<CopyTarget> open_copy_target(VolumeLog& log,
                                               const VolumeAssignment& assignment) override {
    return (assignment.store ? home_ : partitions_).open_copy_target(log, assignment);
  }

  void note_deleted_volumes() override { call_both(&ShardStorage::note_deleted_volumes); }
  void prepare_assignments(std::span<const VolumeAssignment> assignments) override {
    call_both(&ShardStorage::prepare_assignments, assignments);
  }
  void finish_assignments() override { call_both(&ShardStorage::finish_assignments); }

  JournalPressure get_journal_pressure() const override {
    return std::max(home_.get_journal_pressure(), partitions_.get_journal_pressure());
  }
  bool is_journal_full() const override {
    return home_.is_journal_full() || partitions_.is_journal_full();
  }
  bool is_preallocating() const override {
    return home_.is_preallocating() || partitions_.is_preallocating();
  }
  bool needs_partner_destage() const override {
    return home_.needs_partner_destage() || partitions_.needs_partner_destage();
  }

  void poll() override { call_both(&ShardStorage::poll); }
  bool tick() override {
    const bool is_home_busy = home_.tick();
    return partitions_.tick() || is_home_busy;
  }
  void finish_poll(bool are_writes_waiting) override {
    call_both(&ShardStorage::finish_poll, are_writes_waiting);
  }
  void finish_tick(bool is_cache_exhausted) override {
    call_both(&ShardStorage::finish_tick, is_cache_exhausted);
  }

 private:
  template <typename Function, typename... Arguments>
  void call_both(Function function, const Arguments&... arguments) {
    (home_.*function)(arguments...);
    (partitions_.*function)(arguments...);
  }

  ShardStorage& home_;
  ShardStorage& partitions_;
};

}  // namespace dyad
