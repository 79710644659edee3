#pragma once

#include <deque>
#include <set>

#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/journal/journal_reader.h"

namespace dyad {

// Extends a volume's log with what its journal holds, for a takeover (safety rule 7).
//
// Records that the evidence shows to be committed enter the log as journal-only, without their
// data. The rest, the tail, is read and checked, and is left uncommitted for the new owner to
// journal again. The cache supplies any record that it holds and the journal lacks. The log ends
// before the first torn record, and a damaged one fails the replay.
class JournalReplay {
 public:
  enum class DamagePolicy : uint8_t {
    fail,
    // Omit damaged records. The journal is then no copy of the log, so every record is loaded and
    // committed. The caller ends the log's backfill once the recovery record says so.
    skip,
  };

  enum class SpacePolicy : uint8_t {
    omit,  // Leave out the records that do not fit, and end with `cache_full`.
    wait,
  };

  enum class State : uint8_t {
    waiting,   // For the reader or a frame.
    runnable,  // The slice has ended, and the next may follow at once.
    complete,
    damaged,
    cache_full,  // A new replay may succeed once frames are free.
  };

  // `make_frame_available` returns false if the cache is full.
  JournalReplay(VolumeLog& log, JournalReader& reader, const RecoveryRecord& record,
                DamagePolicy damage_policy, SpacePolicy space_policy,
                Callback<bool()> make_frame_available);
  ~JournalReplay() { reader_.on_data = nullptr; }

  // Does one bounded slice of the work.
  State poll();

  bool is_waiting_for_frame() const { return !deferred_records_.empty(); }

  // If it returns true at the end of the replay, the record after the last one counts as damaged.
  Callback<bool()> may_lack_tail = [] { return false; };

  // Returns the last LSN whose descriptor the journal has lost and the cache has, or 0.
  Lsn get_last_unjournaled_lsn() const { return last_unjournaled_lsn_; }
  // Returns the first LSN that was found damaged, or 0.
  Lsn get_damaged_lsn() const { return damaged_lsn_; }
  uint64_t get_damaged_record_count() const { return damaged_record_count_; }

  void check_invariants() const;

 private:
  struct DeferredRecord {
    RecordDescriptor descriptor;
    std::optional<std::string> data;
  };

  // These three return false if they must wait, or if nothing is left to do.
  bool take_step();
  bool insert_deferred_record();
  bool find_next_record();
  // Inserts or defers the record. One without `data` is then committed.
  void add_record(const RecordDescriptor& descriptor, std::optional<Bytes> data);
  void commit_record(const RecordDescriptor& descriptor);
  void load_record(const RecordDescriptor& descriptor);
  void receive_data(const RecordDescriptor& descriptor, Finding finding, Bytes data);
  // Returns false if the record must wait for a frame.
  bool insert_record(const RecordDescriptor& descriptor, std::optional<Bytes> data);
  void note_damage(Lsn lsn);
  State finish();
  bool has_failed() const { return damaged_lsn_ != 0 && damage_policy_ == DamagePolicy::fail; }

  VolumeLog& log_;
  JournalReader& reader_;
  const DamagePolicy damage_policy_;
  const SpacePolicy space_policy_;
  Callback<bool()> make_frame_available_;
  Lsn end_lsn_;  // The last LSN of the log, as far as is known.
  bool is_end_found_ = false;
  std::deque<RecordDescriptor> found_records_;  // Neither inserted nor being loaded, in LSN order.
  std::set<Lsn> loading_lsns_;
  std::deque<DeferredRecord> deferred_records_;  // They wait for frames, and all steps for them.
  bool has_lacked_frame_ = false;
  Lsn last_unjournaled_lsn_ = 0;
  Lsn damaged_lsn_ = 0;
  uint64_t damaged_record_count_ = 0;
  uint32_t slice_cost_ = 0;
};

}  // namespace dyad
