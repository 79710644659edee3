// Releases the segments that no replay needs, and decides how the others become free (S5).
//
// Destage is asked first, for the records of the oldest segments. If a volume's checkpoint stands
// still while the journal is mostly dead, its records are copied forward instead. The segments that
// a failed drive has degraded go the same way at once, since they have no rows to rebuild.
#pragma once

#include "controller/store/journal_stream/index_loader.h"
#include "controller/store/journal_stream/record_copier.h"

namespace dyad::journal_stream {

class SegmentReclaimer {
 public:
  SegmentReclaimer(SegmentList& segments, GroupAppender& appender, GroupAppender& copy_appender,
                   GroupReader& reader, const IndexLoader& loader, ReplayTest may_replay);

  void request_sweep();
  bool is_sweep_pending() const { return is_sweep_due_ || is_measuring_; }
  void set_growth_limit(uint64_t segment_count) { growth_limit_ = segment_count; }
  void set_destage_busy(bool is_busy) { is_destage_busy_ = is_busy; }

  JournalPressure get_pressure() const;
  bool is_full() const;
  Lsn get_urgent_lsn(VolumeId volume_id) const;
  uint64_t get_copied_record_count() const { return copier_.get_copied_record_count(); }

 private:
  struct VolumeUsage {
    Lsn first_live_lsn = UINT64_MAX;
    TimePoint progress_time;  // Since then, destage has been urgent and first_live_lsn the same.
    Lsn urgent_lsn = 0;
  };

  struct SegmentUsage {
    SegmentHandle segment;
    std::map<VolumeId, Lsn> last_live_lsns;
    uint64_t live_bytes = 0;
  };

  struct Usage {
    std::vector<SegmentUsage> segments;  // The closed ones, oldest first.
    std::map<VolumeId, VolumeUsage> volumes;
    uint64_t live_bytes = 0;
  };

  void close_degraded_segments();
  // Returns how many of the oldest closed segments must go for none to be degraded. An older one
  // may have its summary in a degraded one.
  size_t count_evicted_segments(const Usage& usage) const;
  // Returns the used segments, less those that offline volumes keep.
  uint32_t count_charged_segments() const;
  // Returns the length in segments to which the pressure and the urgent records are relative.
  uint32_t get_soft_limit() const;
  // Returns how many closed segments may wait for an ordinary destage.
  size_t get_idle_segment_count() const;
  Task<> sweep_repeatedly();
  Task<Usage> measure_usage();
  SegmentUsage measure_segment(const SegmentHandle& segment, Usage& usage) const;
  void release_dead_segments(Usage& usage);
  // Returns how many closed segments the live records may keep.
  size_t get_dense_segment_count(const Usage& usage) const;
  void update_volumes(Usage& usage);
  void count_offline_segments(const Usage& usage);
  void start_copy(const Usage& usage);
  bool is_stalled(VolumeId volume_id) const;
  Task<> copy_forward(SegmentHandle segment);

  SegmentList& segments_;
  GroupAppender& appender_;
  GroupAppender& copy_appender_;
  const IndexLoader& loader_;
  const ReplayTest may_replay_;
  RecordCopier copier_;
  std::map<VolumeId, VolumeUsage> volumes_;  // As of the last sweep.
  uint32_t offline_segment_count_ = 0;
  uint64_t growth_limit_ = UINT32_MAX;
  // The result of SegmentList::count_used_segments, and the index version for which it holds.
  mutable std::pair<uint32_t, uint64_t> used_segment_count_{};
  bool is_destage_busy_ = false;
  bool is_sweep_due_ = true;
  bool is_measuring_ = false;
  const std::unique_ptr<Timer> sweep_timer_;
  TaskGroup copies_;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
