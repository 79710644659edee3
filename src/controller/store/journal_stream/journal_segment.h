// One segment of the journal: its entry in the root, and the index of its records in memory.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "controller/store/journal_stream/listing.h"

namespace dyad::journal_stream {

struct StoredSegment {
  uint64_t nonce = 0;
  SegmentId id = 0;
  // The summaries list the groups below this index. The last of them ends at this offset.
  uint32_t summarized_group_count = 0;
  uint32_t summarized_end_offset = 0;
  uint8_t is_sealed = 0;          // No other group counts, so a replay scans nothing.
  uint8_t has_adopted_pages = 0;  // The map may refer to it.
  std::array<uint8_t, 2> reserved{};
  SummaryPointer last_summary;
};
static_assert(sizeof(StoredSegment) == 80 && WireStruct<StoredSegment>);

struct IndexedRecord {
  StoredRecord stored;
  uint32_t location_index = 0;  // In JournalSegment::locations.
  bool is_adoptable = false;
};

// Consecutive records of one volume and epoch, from any number of groups. It may have none.
struct RecordRun {
  Epoch epoch = 0;
  Lsn first_lsn = 0;
  Lsn commit_lsn = 0;  // The highest that its groups state.
  std::vector<IndexedRecord> records;

  Lsn get_end_lsn() const { return first_lsn + records.size(); }
};

struct JournalSegment {
  enum class State : uint8_t {
    inherited,  // Its records are not known yet.
    proposed,   // No durable root names it yet.
    frontier,
    open,
    closed,
    released,
  };

  // Adds a group with a well-formed listing to the index.
  void index_group(const ListedGroup& group);
  // Also keeps the listing for the next summary.
  void add_group(ListedGroup group);
  // Moves the first `group_count` unsummarized groups below `summary`.
  void add_summary(const SummaryPointer& summary, size_t group_count);
  // Frees the index's spare capacity, which is a third of it on average.
  void shrink_index();
  // Makes the root entry list no record, for a closed segment that only hosts others' summaries.
  void drop_summaries();

  StoredSegment stored;
  State state = State::inherited;
  bool has_groups = false;
  bool is_copied = false;  // Later segments have all its live records.
  bool is_for_copies = false;
  bool is_due_for_renewal = false;  // A scrub has it given up, as if it were degraded.
  uint32_t adoptable_page_count = 0;
  std::set<SegmentId> summary_hosts;  // The segments that have its summaries.
  std::vector<GroupLocation> locations;
  std::map<VolumeId, std::vector<RecordRun>> runs;  // Both levels only grow.
  std::deque<ListedGroup> unsummarized_groups;
  uint64_t unsummarized_listing_bytes = 0;
  uint64_t unsummarized_fragment_bytes = 0;
};

// A task that keeps one across a suspension must expect the segment to be released meanwhile.
using SegmentHandle = std::shared_ptr<JournalSegment>;

}  // namespace dyad::journal_stream
