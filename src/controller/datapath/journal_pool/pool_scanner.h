#pragma once

#include <bitset>
#include <set>

#include "controller/datapath/journal_pool/pool_assignment.h"
#include "controller/datapath/journal_pool/pool_format.h"

namespace dyad {

struct PoolSegmentId {
  Slot slot = Slot::a;
  uint32_t index = 0;  // Among the shard's segments in that half.

  bool operator==(const PoolSegmentId&) const = default;
};

// A record or a commit mark that a scan has found. A scan may report one several times.
struct PoolEntry {
  RecordDescriptor descriptor{};
  PoolSegmentId segment;
  uint32_t data_offset = 0;
  RecordDigest digest = 0;
  bool is_indexed = false;
  bool is_index_unreadable = false;  // So the record may have a commit mark that the scan missed.

  bool is_commit_mark() const { return descriptor.kind == RecordKind(); }
  // Returns the record's LSN, or the LSN that the mark states.
  Lsn get_lsn() const {
    return is_commit_mark() ? descriptor.get_known_commit_lsn() : descriptor.lsn;
  }
};

struct SegmentScanResult {
  // It is empty if the segment may hold records that could not be read. It may state that the
  // segment is free although the scan has reported live entries.
  std::optional<SegmentHeader> header;
  // The segment may hold records whose commit marks are in another one.
  bool has_unread_groups = false;
  // Until the segment has valid headers, each scan must read its contents.
  bool needs_headers = false;
  // It has no header although every read succeeded, so no later scan will find more.
  bool is_destroyed = false;
};

class PoolScanHandler {
 public:
  virtual ~PoolScanHandler() = default;
  virtual void on_entry(const PoolEntry& entry) = 0;
  virtual void on_segment_scanned(PoolSegmentId segment, const SegmentScanResult& result) = 0;
};

// Finds the records of a shard's segments. For each segment it reads both headers, then the index
// up to its seal or its end, and then the groups that it may not list. Each read is small enough to
// be parsed in one callback, and is repeated after a lost connection.
//
// Only two valid headers prove that a segment is free. If the headers give neither that proof nor a
// nonce, the scan searches whatever is allocated, with nonces that it derives from the contents. In
// a segment that is free, it then finds only dead records.
//
// Earlier firmware leaves most segments without headers, and a search of all would take too long
// on drives that report no holes. There the scan searches a sample of a half's blank segments, and
// the others only if that finds data.
class PoolScanner : private DriveCompletionHandler {
 public:
  // The most bytes of groups that a shard may have submitted and not yet counted.
  static constexpr uint32_t window_bytes = mib;

  PoolScanner(DriveQueue& queue, const PoolAssignment& pool, uint32_t shard_index,
              std::vector<PoolSegmentId> segments, PoolScanHandler& handler);

  // Submits reads. Returns false once every segment has been scanned.
  bool poll();
  // Returns whether a failed read may have hidden records, which a later scan can then find.
  bool may_have_missed_records() const { return may_have_missed_records_; }
  // Returns whether failed reads on two drives may have hidden both a record and its commit mark.
  // GroupWriter never puts both on one drive.
  bool may_have_missed_commits() const;

 private:
  enum class Step : uint8_t {
    idle,
    segment_header,
    index_header,
    hole_probe,
    index_hole,
    index,
    segment_hole,
    groups,
  };

  // What a search without the nonce of a header has found.
  struct Search {
    bool has_read_contents = false;
    bool has_index_data = false;  // These two refer to bytes other than 0.
    bool has_segment_data = false;
    bool is_index_hole = false;  // All of it.
    bool is_segment_header_hole = false;
    bool has_first_index_block = false;
    bool has_unparsed_chunk = false;  // It has data, but no group.
  };

  struct SegmentScan {
    Step step = Step::idle;
    PoolSegmentId segment;
    bool is_submitted = false;
    uint64_t address = 0;                 // Of the last read.
    std::optional<SegmentHeader> header;  // The newer valid one.
    uint32_t valid_header_count = 0;
    uint32_t replaced_header_count = 0;  // A replacement drive has ones in their sectors.
    // Whether only zeros follow the header in its read.
    bool is_segment_start_blank = false;
    bool is_index_start_blank = false;
    uint64_t nonce = 0;
    std::optional<Search> search;
    bool has_index_gap = false;                // An index block was invalid or unreadable.
    bool has_block_after_gap = false;          // So the gap is not the end of the index.
    bool is_index_unreadable = false;          // In whole or in part.
    bool has_unread_groups = false;            // A read of groups failed.
    uint32_t offset = 0;                       // Of the next read, in the index or the segment.
    uint32_t last_data_offset = sector_bytes;  // Of the last record that was found.

    bool is_finding_hole() const {
      return step == Step::hole_probe || step == Step::index_hole || step == Step::segment_hole;
    }
    bool is_blank() const { return !header && is_segment_start_blank && is_index_start_blank; }
    // Returns whether a replay has evidence of each committed record, even with unreadable groups.
    bool has_read_commit_marks() const {
      return !is_index_unreadable && !has_block_after_gap &&
             header->volume_count == SegmentHeader::indexed_commits_flag;
    }
  };

  // A half's segments whose SegmentScan::is_blank().
  struct BlankSegments {
    std::set<uint32_t> postponed_indexes;
    bool is_sampled = false;
    bool needs_full_search = false;
  };

  void start_next_scan(SegmentScan& scan);
  size_t get_sample_size() const;
  void schedule_blank_segments(Slot slot);
  void start_search(SegmentScan& scan);
  void postpone_search(SegmentScan& scan);
  void parse_hole_probe(SegmentScan& scan, Bytes data);
  void submit_read(size_t scan_index);
  void on_drive_completion(uint64_t scan_index, DriveStatus status, Bytes data) override;
  void parse_header(SegmentScan& scan, Bytes data);
  void skip_hole(SegmentScan& scan, uint64_t hole_bytes);
  void parse_index(SegmentScan& scan, Bytes data);
  void search_index(SegmentScan& scan, Bytes data);
  uint32_t get_index_read_end(const SegmentScan& scan) const;
  void report_index_entries(SegmentScan& scan, const IndexBlock& block);
  uint32_t get_drive_index(const SegmentScan& scan) const;  // Of its last read.
  void parse_groups(SegmentScan& scan, Bytes data);
  // Returns whether `data` has any group.
  bool report_groups(SegmentScan& scan, Bytes data);
  static SegmentScanResult make_search_result(const SegmentScan& scan);
  void end_scan(SegmentScan& scan);

  const JournalPoolLayout layout_;
  const uint32_t shard_index_;
  PoolScanHandler& handler_;
  std::array<DrivePort, 2> ports_;
  std::vector<PoolSegmentId> remaining_segments_;
  std::array<BlankSegments, 2> blank_segments_;
  std::vector<PoolSegmentId> remaining_searches_;  // Of postponed segments.
  std::array<SegmentScan, 16> scans_;
  TimePoint retry_time_ = TimePoint::min();
  bool may_have_missed_records_ = false;
  std::bitset<drive_count> unread_group_drives_;
  std::bitset<drive_count> unread_index_drives_;
};

}  // namespace dyad
