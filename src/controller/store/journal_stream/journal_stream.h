// The journal of one epoch of one partition, which all its volumes share. See docs/store.md.
//
// Invariants:
// - A group is written only to a segment that this object allocated, and that a durable root names
//   (S2, S6). So opening needs no scan, and the first groups wait only for the first root.
// - A record is durable once every fragment of its group and of all earlier groups is (S4).
// - A segment is released only when no replay needs its records, or they were copied forward (S5).
//   One with adopted pages then goes to the destage stream (S7).
#pragma once

#include <memory>

#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/journal/journal_pressure.h"
#include "controller/datapath/journal/journal_reader.h"
#include "controller/datapath/journal/journal_sink.h"
#include "controller/store/cipher/family_cipher.h"
#include "controller/store/format/map_entry.h"
#include "controller/store/journal_stream/journal_options.h"
#include "controller/store/journal_stream/record_key.h"
#include "controller/store/runtime/root_committer.h"
#include "controller/store/runtime/segment_pool.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

struct JournalStreamStatistics {
  uint64_t record_count = 0;  // That sinks made durable.
  uint64_t group_count = 0;
  uint64_t failed_group_count = 0;
  uint64_t copied_record_count = 0;
};

class JournalStream {
 public:
  // It needs no poll and no tick.
  JournalStream(StoreContext& context, SegmentPool& pool, RootCommitter& root,
                ReplayTest may_replay, const JournalStreamOptions& options = {});
  ~JournalStream();

  // Call it once the root is chosen and `pool` can allocate. It publishes a new frontier and
  // commits a root, which the caller's commit_root shares. Earlier sinks and readers wait for it.
  void open();

  // The result must not outlive this object, `log` or `cipher`. A volume has at most one sink.
  std::unique_ptr<JournalSink> create_sink(VolumeLog& log, FamilyCipher& cipher,
                                           RecordKeyFunction get_key, Callback<void()> on_progress);
  std::unique_ptr<JournalReader> create_reader(const VolumeLog& log, FamilyCipher& cipher,
                                               Callback<void()> on_progress);
  // The result returns where a record's whole page is, if destage should map it there. The page's
  // summary has the key that the sink gave it. The caller takes a SegmentHold at once.
  Callback<std::optional<BlockPointer>(const RecordDescriptor&)> create_adopter(VolumeId volume_id);

  // Call it when may_replay has turned false for some records, as after a checkpoint or a deletion.
  // Their segments are otherwise released up to 100 ms later.
  void note_checkpoint();
  // Returns whether it has yet to look for dead segments, since it opened or since that call.
  bool may_release_segments() const;

  // Has the present records destaged or copied forward, which leaves their latent faults behind.
  // Returns how many of their segments remain after `timeout`.
  Task<uint32_t> renew_segments(Duration timeout);

  // The partition has room for `segment_count` more segments without collection. The pressure and
  // the urgent records follow that if it is below the journal's own limit.
  void set_growth_limit(uint64_t segment_count);
  // Adoption leaves more dead space than destage, so it begins only while this is set.
  void set_space_ample(bool is_ample);
  // The journal then grows to nearly half its limit, instead of a quarter, before records are
  // urgent.
  void set_destage_busy(bool is_busy);
  // Short groups then wait for more records, since they cost up to six times their bytes.
  void set_bandwidth_short(bool is_short);

  // Of the segments that have groups, without parity.
  uint64_t get_length_bytes() const;
  JournalPressure get_pressure() const;
  // Returns whether new records must wait for a checkpoint.
  bool is_full() const;
  // Returns whether records wait for the drives' bandwidth, and not for space or a failed drive.
  bool is_writing() const;
  // Returns the LSN up to which destage should take the volume's records first, or 0.
  Lsn get_urgent_lsn(VolumeId volume_id) const;
  // Returns how many more segments it may allocate if no further write is admitted: for the records
  // that wait, a copy forward, and the frontier of the next holder (S9).
  uint32_t get_needed_segment_count() const;
  JournalStreamStatistics get_statistics() const;

  void check_invariants() const;

 private:
  struct Parts;

  std::unique_ptr<Parts> parts_;
};

}  // namespace dyad
