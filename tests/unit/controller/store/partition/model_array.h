// One partition with real logs, and a model of what its hosts have written. The logs outlast a
// crash, as the partner's do.
#pragma once

#include <list>

#include "controller/store/partition/partition_store.h"
#include "support/memory_cache_medium.h"
#include "support/store/partition_fixture.h"

namespace dyad {

constexpr StoreGeometry wide_geometry{.unit_bytes = 256 * kib,
                                      .max_fragment_bytes = 256 * kib,
                                      .region_unit_count = 4,
                                      .root_slot_bytes = 256 * kib};

// A single fault then loses a page, or makes it unavailable.
constexpr StoreGeometry unprotected_geometry = [] {
  StoreGeometry geometry = tiny_geometry;
  geometry.parity_count = 0;
  return geometry;
}();

struct ArraySettings {
  StoreGeometry geometry = tiny_geometry;
  uint32_t initial_region_count = 4;
  uint32_t pool_region_count = 4;
  uint64_t cache_frame_count = 128;
  size_t map_cache_bytes = 256 * kib;
  bool is_journaled = false;  // Records are committed by the journal.
  BlockMapSettings map;
  JournalStreamOptions journal;
  Duration collection_pause = 0s;
};

// Returns 80% of what parity, a spare drive, summaries, the reserves and the cache leave.
uint64_t count_usable_pages(const ArraySettings& settings);

// Stands for the contents of a sector. 0 is zeros.
using SectorStamp = uint32_t;

struct SectorRange {
  uint64_t first = 0;
  uint64_t count = 0;

  static SectorRange of_pages(uint64_t first_index, uint64_t page_count = 1) {
    return {first_index * sectors_per_page, page_count * sectors_per_page};
  }
};

enum class WriteKind : uint8_t { data, pattern, discard };
enum class WriteOutcome : uint8_t { appended, waiting, out_of_space };

class ModelDrives;

class ModelArray {
 public:
  struct Change {
    Lsn lsn = 0;
    SectorRange sectors;
    SectorStamp stamp = 0;
  };
  struct Volume {
    Volume(ShardCache& cache, VolumeId id) : log(cache, id, id % max_volume_count) {}

    VolumeLog log;
    VolumeAssignment assignment;
    Lsn marker_lsn = 0;
    bool is_marker_failing = false;
    bool is_offline = false;  // From the next takeover on.
    DestageGoal goal;
    std::vector<SectorStamp> stamps;  // Committed.
    std::deque<Change> uncommitted_changes;
    std::unique_ptr<VolumeStorage> storage;
    std::unique_ptr<BackingStore> store;
    std::unique_ptr<JournalSink> sink;

    uint64_t get_page_count() const { return stamps.size() / sectors_per_page; }
  };
  struct Snapshot {
    VolumeId volume_id = 0;
    StorePlacement placement;
    VersionId version_id = 0;
    std::vector<SectorStamp> stamps;
  };
  // As the volume layer's: the log first, then the store. It fails the test on wrong data.
  class HostRead;

  ModelArray(uint64_t seed, const ArraySettings& array_settings);
  ~ModelArray();

  Volume& create_volume(uint64_t page_count);
  void delete_volume(VolumeId volume_id);

  // These are defined in model_snapshots.cpp.
  // Commits a barrier, and keeps its version. Returns nullopt if the catalog is full.
  std::optional<Snapshot> freeze_version(Volume& volume);
  // Also settles the last attempt.
  void publish_snapshot(const Snapshot& snapshot);
  Snapshot take_snapshot(Volume& volume);
  void delete_snapshot(const Snapshot& snapshot);
  bool wait_until_stored(const Snapshot& snapshot);
  // The snapshot must be stored.
  Volume& clone_snapshot(const Snapshot& snapshot);
  // The volume's log must be empty.
  void restore_snapshot(Volume& volume, const Snapshot& snapshot);
  // Reads it through a temporary clone.
  bool verify_snapshot(const Snapshot& snapshot);

  // Crashes the holder, if there is one, and begins the next epoch.
  void take_over();
  void crash();
  // Begins a new epoch of the volume within that of the partition.
  void reopen_volume(Volume& volume);

  // A discard covers whole pages, and may extend beyond the volume.
  WriteOutcome try_write(Volume& volume, SectorRange sectors, WriteKind kind = WriteKind::data);
  // Returns `waiting` after `timeout`.
  WriteOutcome write(Volume& volume, SectorRange sectors, WriteKind kind = WriteKind::data,
                     Duration timeout = 20s);
  // These return whether every write was appended.
  bool fill_volume(Volume& volume);
  bool overwrite_pages(Volume& volume, uint64_t write_count);
  // The read continues in the background. It must end as `ok`, or as `unavailable` if that is
  // allowed.
  void start_read(Volume& volume, SectorRange sectors);
  ReadOutcome read(Volume& volume, SectorRange sectors);
  // Returns whether every sector of every volume that is online has its stamp.
  bool verify_volumes();
  // Destages urgently until the logs of the volumes that are online are empty.
  bool wait_until_clean(Duration timeout = 20s);
  bool wait_until_clean(Volume& volume, Duration timeout = 20s);
  void run_for(Duration duration);

  PartitionStore& get_store();
  MemoryDrives& get_drives();
  DestageTotals& get_destage_totals();  // Of the holder's controller.
  // The drives get the hosts' reads only after `action`, which must cancel none.
  void delay_host_reads(absl::FunctionRef<void()> action);
  void set_connected(bool is_connected);
  void set_file_system_free_bytes(uint64_t free_bytes);
  uint64_t get_confirmation_count() const;
  DriveTraffic sum_traffic();
  // Returns the regions' bytes that are not free, without parity.
  uint64_t get_allocated_bytes();
  void corrupt_record(const CachedRecord& record);
  // Returns where the drives have the ciphertext of the page's committed contents.
  std::vector<DriveRange> find_stored_copies(const Volume& volume, uint64_t page_index);

  const ArraySettings settings;
  StoreFixture fixture;
  PartitionAssignment assignment;
  uint32_t pool_region_count;
  bool allows_unavailable_reads = false;
  bool keeps_volume_epochs = false;  // A takeover then changes only the epoch of the partition.
  uint64_t raced_read_count = 0;

 private:
  struct Holder;

  Volume& add_volume(const StorePlacement& placement, VersionId origin_version_id,
                     std::vector<SectorStamp> stamps);
  VolumeVersions& get_versions(VolumeId volume_id);
  void send_assignment();
  bool has_log_space(const Volume& volume, uint64_t record_count);
  void cancel_reads(const Volume& volume);
  void open_volume(Volume& volume);
  void close_volume(Volume& volume);
  void append_record(Volume& volume, SectorRange sectors, WriteKind kind, SectorStamp stamp);
  void commit_records(Volume& volume);
  void poll();
  void tick();
  void transfer_regions();

  MemoryCacheMedium medium_;
  FramePool frames_;
  ShardCache cache_;

 public:
  std::map<VolumeId, Volume> volumes;

 private:
  VolumeId last_volume_id_ = 0;
  AttemptId last_attempt_id_ = 0;
  SectorStamp last_stamp_ = 0;
  bool is_cache_exhausted_ = false;
  std::vector<Extent> returned_regions_;
  uint32_t created_region_count_ = 0;
  std::unique_ptr<Holder> holder_;
  std::list<HostRead> reads_;
};

}  // namespace dyad
