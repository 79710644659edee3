// Completes the pages of one volume that hosts have written in part.
//
// A sector that the log does not cover has its latest contents in the map, and no batch in flight
// changes it. So the stored page can be read at any time, beside the batches. A merge first copies
// the cached sectors, since a checkpoint may release earlier records, and copies them again at its
// end, since later records may have been committed. It takes none from beyond a barrier.
#pragma once

#include <list>

#include "controller/store/destage/partition_catalog.h"
#include "controller/store/reads/stored_volume.h"

namespace dyad {

struct PageContents {
  std::array<std::byte, page_bytes> data;
  SectorMask known_sectors = 0;  // They include the lost ones.
  SectorMask lost_sectors = 0;
};

class PageMerger {
 public:
  struct Merge {
    uint64_t page_index = 0;
    Lsn lsn = 0;  // Of the record that began it. The checkpoint stays below.
    PageContents contents;
    TimePoint start_time;
    TimePoint read_time;
    std::optional<Task<>> read_task;
  };

  // `on_read` runs after a stored page has been read.
  PageMerger(const BlockServices& services, const PartitionCatalog& catalog, StoredVolume& volume,
             Callback<void()> on_read)
      : services_(services), catalog_(catalog), volume_(volume), on_read_(std::move(on_read)) {}

  // A corrupt record that no copy has repaired then becomes lost sectors.
  void set_abandons_corrupt_records(bool is_enabled) { abandons_corrupt_records_ = is_enabled; }
  bool is_abandoned(const CachedRecord& record) const;
  // Copies the page's committed sectors up to `max_lsn` over `contents`. Returns a record that
  // lacks its data, if that has kept it from copying all.
  const CachedRecord* copy_cached_sectors(uint64_t page_index, Lsn max_lsn, PageContents& contents);

  size_t get_merge_count() const { return reading_.size() + ready_.size(); }
  bool has_merge(uint64_t page_index) const;
  // Returns the lowest LSN that a merge holds back.
  std::optional<Lsn> find_first_lsn() const;
  // Returns the merge that has waited longest for its stored page, or null.
  const Merge* find_oldest_read() const { return reading_.empty() ? nullptr : &reading_.front(); }

  void start_merge(uint64_t page_index, Lsn lsn, const PageContents& contents);
  // Returns a merge that needs no further read, or null.
  Merge* find_ready_merge() { return ready_.empty() ? nullptr : &ready_.front(); }
  bool has_ready_merge() const { return !ready_.empty(); }
  void end_ready_merge() { ready_.pop_front(); }
  // Ends the slow reads that later records have made needless, and repeats the slowest.
  void review_reads(TimePoint now);

 private:
  using MergeIterator = std::list<Merge>::iterator;

  // Returns whether later records replace it before the barrier of any snapshot.
  bool is_unneeded(const CachedRecord& record) const;
  void start_read(MergeIterator merge);
  Task<> read_stored_sectors(MergeIterator merge);

  const BlockServices& services_;
  const PartitionCatalog& catalog_;
  StoredVolume& volume_;
  Callback<void()> on_read_;
  bool abandons_corrupt_records_ = false;
  std::list<Merge> reading_;  // By ascending LSN.
  std::list<Merge> ready_;
};

}  // namespace dyad
