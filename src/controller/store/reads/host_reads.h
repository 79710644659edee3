// The hosts' reads of all volumes of one partition.
//
// Invariants:
// - A read returns the map's state at its cache lookup. If its map lookup has to wait, and destage
//   inserts a later record or leaves the version meanwhile, it ends as `raced`.
// - A read that calls its handler has had a round trip with the partition's epoch (safety rule 5),
//   unless it is `raced` or `unavailable`.
// - Every read ends, so none keeps its SegmentPin, a host or a handover waiting indefinitely.
#pragma once

#include "controller/datapath/backing_store/store_reader.h"
#include "controller/store/reads/stored_volume.h"

namespace dyad {

class HostReads {
 public:
  // A read ends as `unavailable` after this long while the partition waits for failed drives or
  // damaged metadata, and after read_timeout in any case. A slow drive must not cause endless
  // retries.
  static constexpr Duration blocked_read_timeout = 100ms;
  static constexpr Duration read_timeout = 1s;
  // Within this time, the retry of a blocked read is blocked again.
  static constexpr Duration blocked_retry_time = 3 * blocked_read_timeout;

  explicit HostReads(const BlockServices& services);
  HostReads(const HostReads&) = delete;
  HostReads& operator=(const HostReads&) = delete;
  ~HostReads();

  // No reader can start a request before this call.
  void open() { is_open_ = true; }
  // The result must not outlive this object or `volume`.
  std::unique_ptr<StoreReader> create_reader(StoredVolume& volume, StoreReadHandler& handler);
  // A blocked read's NamedWait ends with its timeout, but its host still waits for `cause`.
  bool awaits_retry(WaitCause cause) const;

 private:
  class VolumeReader;
  struct Read;

  bool can_start_request() const;
  // Returns false if it has filled `destination`, and will not call the handler.
  // A `version_id` of 0 stands for the volume's own.
  bool start_read(VolumeReader& reader, VersionId version_id, uint64_t offset_bytes,
                  MutableBytes destination, uint64_t tag);
  // Returns false if it has filled `report`.
  bool start_range_search(VolumeReader& reader, const RangeQuery& query, RangeReport& report,
                          uint64_t tag);
  Read& get_free_read();
  void activate_read(VolumeReader& reader, uint64_t tag);
  Task<> run_range_search(Read& read, RangeQuery query);
  Task<> run_read(Read& read, bool has_lookups);
  void end_read(Read& read, ReadOutcome outcome);
  // Leaves the read's task to the caller, which may be that task.
  void retire_read(Read& read);
  void cancel_reads(const VolumeReader& reader);
  void expire_reads();

  const BlockServices services_;
  const std::unique_ptr<Timer> expiry_timer_;
  bool is_open_ = false;
  std::array<TimePoint, wait_cause_count> retry_end_times_{};
  std::vector<std::unique_ptr<Read>> reads_;
  std::vector<Read*> free_reads_;
  IntrusiveList<Read, std::identity> active_reads_;  // Oldest first.
};

}  // namespace dyad
