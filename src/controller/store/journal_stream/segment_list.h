// The journal's segments in the order of their use, which is its section of the root. It keeps the
// frontier ahead of the writer, and commits a root after each change.
//
// Invariants:
// - The section fits the root. A part of it is never given to hosts' writes, so that summaries,
//   copies and new holders can go on.
// - A segment leaves the published section before the pool gets it back (S7).
#pragma once

#include "controller/store/journal_stream/adoption_policy.h"
#include "controller/store/journal_stream/journal_options.h"
#include "controller/store/journal_stream/journal_segment.h"
#include "controller/store/runtime/root_committer.h"
#include "controller/store/runtime/segment_pool.h"
#include "controller/store/runtime/store_context.h"

namespace dyad::journal_stream {

// Returns nullopt unless `input` is a sequence of entries with distinct IDs.
std::optional<std::vector<StoredSegment>> decode_journal_section(Bytes input);

class SegmentList {
 public:
  SegmentList(StoreContext& context, SegmentPool& pool, RootCommitter& root,
              const JournalStreamOptions& options);

  // Reads the chosen root's section, and begins the new frontier. Until then the list is empty.
  void open();

  StoreContext& context;
  SegmentPool& pool;
  const JournalStreamOptions options;
  const FragmentLimits limits;
  AdoptionPolicy adoption_policy{options};

  const std::vector<SegmentHandle>& get_segments() const { return segments_; }
  SegmentHandle find_segment(SegmentId id) const;
  // A rebuild changes the layout, so ask again for each read. The pool has loaded the segment.
  std::optional<SegmentIdentity> find_identity(const JournalSegment& segment) const;
  // Returns whether it is due for renewal, or one of its drives has failed or was replaced. The
  // pool has loaded the segment.
  bool is_degraded(const JournalSegment& segment) const;
  // If so, nothing is read, written or released.
  bool is_section_damaged() const { return damage_wait_.has_value(); }
  // It rises whenever a segment gains a group, or is loaded, closed or released.
  uint64_t get_index_version() const { return index_version_; }
  void note_index_change() {
    ++index_version_;
    context.condition.notify();
  }

  uint64_t get_closed_count() const { return closed_count_; }  // Since the construction.

  // The root's last entries are for copies, which can free the others.
  bool can_open_segment(bool is_for_copies) const;
  // Takes the first segment of the frontier.
  SegmentHandle open_segment();
  // Every command that was submitted for the segment has ended or was cancelled.
  void close_segment(JournalSegment& segment);
  // Closes the first segment of the frontier if any is degraded, and all are ready.
  void close_degraded_frontier();
  // Those with adopted pages become segments of the destage stream, and the others free.
  void release_segments(std::span<const SegmentHandle> released_segments);
  // Call it after a change of JournalSegment::stored.
  void publish_section();

  uint64_t get_segment_bytes() const;  // Of a new segment, without parity.
  // Returns the most segments that so many records can take.
  uint32_t estimate_segment_count(uint64_t record_count) const;
  uint32_t count_used_segments() const;
  uint32_t get_frontier_count() const { return frontier_count_; }
  // Returns how many more segments the root could name for hosts' writes.
  uint32_t get_root_headroom() const;
  uint32_t get_max_used_segment_count() const;
  // Returns whether new records can get a segment only after a release.
  bool is_out_of_space() const;

  void check_invariants() const;

 private:
  uint32_t get_reserved_entry_count() const { return 2 * options.frontier_segment_count + 6; }
  bool has_only_copy_entries() const;
  Task<> extend_frontier();
  Task<> commit_roots();

  RootCommitter& root_;
  const uint32_t max_entry_count_;
  std::vector<SegmentHandle> segments_;
  uint32_t frontier_count_ = 0;  // With the proposed ones.
  uint64_t index_version_ = 1;
  uint64_t closed_count_ = 0;
  bool needs_root_ = false;
  std::optional<NamedWait> damage_wait_;
  const std::unique_ptr<Timer> root_timer_;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
