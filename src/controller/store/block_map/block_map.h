// The block map of one partition: an LSM tree in the log. See docs/store.md.
//
//   memtable -> frozen memtable -> runs, newest first -> base
//
// Invariants:
// - For one key, the newest level that has an entry or a tombstone decides (rule S8).
// - `runs_` is the published state. Lookups use only it and the memtables, so they need no
// snapshot.
// - A segment's live page count has its published entries and its pages of the map.
//
// Any task may be destroyed at any point. Destroy the tasks that use the map before the map.
#pragma once

#include "controller/store/block_map/map_lookups.h"
#include "controller/store/block_map/map_scan.h"
#include "controller/store/block_map/map_writer.h"

namespace dyad {

class BlockMap {
 public:
  // All that `services` refers to must outlive the map.
  explicit BlockMap(const MapServices& services, const BlockMapSettings& settings = {});

  // Decodes the root's section and resumes the merges. It reads no page. Call it first, once the
  // partition may write. After an error, the map must not be used.
  Status open();

  // These four never wait and never read. Check has_room before each batch of them. An inserted
  // block counts as live in its segment only once a flush has published it.
  void insert(const MapKey& key, const MapValue& value);
  void discard(const MapKey& first_key, uint64_t block_count);
  // Discards all versions. The family gets no insert afterwards.
  void drop_family(FamilyId family_id);
  // Call it after a version's deletion: the next merge into the base then visits the whole family.
  void request_sweep(FamilyId family_id);

  // Looks up consecutive blocks, as `first_key.version_id` sees them. Returns false, with
  // unspecified results, if it needs a page that is not cached. It does not allocate.
  bool try_lookup(const MapKey& first_key, std::span<BlockLookup> results) {
    return lookups_.try_lookup(first_key, results);
  }
  // The results are those of the instant at which it ends.
  Task<> lookup(MapKey first_key, std::span<BlockLookup> results,
                DriveCause cause = DriveCause::map_read) {
    return lookups_.lookup(first_key, results, cause);
  }

  // Returns one step of the query, or nullopt if that needs a page that is not cached.
  std::optional<RangeStep> try_find_ranges(const RangeQuery& query) {
    return lookups_.try_find_ranges(query);
  }
  // In the callback in which it ends, try_find_ranges succeeds.
  Task<> load_ranges(const RangeQuery& query) { return lookups_.load_ranges(query); }

  // Publishes at least what had been inserted when it began. The caller resumes in the callback
  // of the publication, and so can publish its applied LSNs with it. Calls may overlap.
  Task<> flush() { return writer_.flush(); }
  bool has_unpublished_changes() const { return levels_.has_unpublished_changes(); }
  // Inserts must pause until a flush has begun. The map never flushes by itself.
  bool is_memtable_full() const;
  // A flush would wait for a merge.
  bool has_too_many_runs() const { return levels_.runs.size() >= max_run_count; }
  bool has_room() const { return !is_memtable_full() && !has_too_many_runs(); }
  // Flushes, and merges those runs into the base, so that the live page counts have no dead block.
  // A swept version without a readable descendant then has no counter, so its ID may be reused.
  Task<> finish_merges(MergePace pace = MergePace::awaited) { return writer_.finish_merges(pace); }

  // See version_counters.h. They describe the published runs, once load_counters has ended.
  const CounterValues& get_counters() const { return counters_.get_values(); }
  Task<> load_counters() { return counters_.load_values(); }
  Task<> change_counters(CounterChanges changes) {
    return writer_.change_counters(std::move(changes));
  }

  // Sets `is_live` of each source that a readable version maps. Sort them by key. Flush before
  // releasing their segment, also if none is live.
  Task<> check_liveness(std::span<BlockMove> moves) { return lookups_.check_liveness(moves); }
  // Inserts each move whose source check_liveness found live, if it still is (rule S8).
  Task<> insert_moves(std::span<BlockMove> moves) { return lookups_.insert_moves(moves); }
  // Publishes a state that has no page of `summary`, which is a closed map segment's whole summary.
  Task<> relocate_pages(std::span<const SummaryEntry> summary) {
    return writer_.relocate_pages(summary);
  }
  // Returns false if relocate_pages has nothing to do. It waits for no flush or merge, and so ends
  // while those wait for space.
  Task<bool> may_have_pages(std::span<const SummaryEntry> summary) {
    return writer_.may_have_pages(summary);
  }

  Task<MapScanStep> scan(MapInterval interval) {
    return scan_runs(context_, levels_.runs, interval);
  }
  // Stands in for the lost summary of a segment that is not busy, but reads the whole map. The
  // result has at least the live pages.
  Task<std::vector<SummaryEntry>> find_segment_pages(SegmentLayout layout);

  BlockMapStatistics get_statistics() const;

 private:
  MapContext context_;
  MapLevels levels_;
  MapLookups lookups_{context_, levels_};
  CounterTable counters_{context_, lookups_};
  MapWriter writer_{context_, levels_, lookups_, counters_};
};

}  // namespace dyad
