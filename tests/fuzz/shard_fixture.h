#pragma once

#include <list>

#include "controller/datapath/cache/frame_allocator.h"
#include "controller/datapath/shard/shard_set.h"
#include "controller/failover/outcome_relay.h"
#include "fuzz/memory_enclosure.h"
#include "sim/runtime/cache_device.h"

namespace dyad::fuzz {

constexpr BootId shard_boot_id = 7;
constexpr VolumeId test_volume_id = 1;
constexpr uint32_t volume_page_count = 4;
constexpr uint32_t volume_bytes = volume_page_count * page_bytes;
constexpr uint64_t cache_frame_count = FrameBudget(volume_bytes).get_file_frame_count(128 * kib, 1);

struct Record {
  RecordDescriptor descriptor;
  std::string data;
};

// The checksums are valid even if a field was mutated.
Record generate_record(Input& input, Lsn lsn, Lsn commit_lsn);
// Sets the operation and a valid range.
IoRequest generate_request(Input& input);

// One shard with one volume, its cache file and an enclosure. It replaces the coordinator.
class ShardFixture {
 public:
  explicit ShardFixture(VolumeMode mode);

  // Returns false if the cache file is refused.
  bool boot_shard();
  // Makes the shard the volume's owner or the partner of `peer`.
  void open_link(ChannelPeer& peer, VolumeRole role);
  void close_link();
  // Passes the shard a mutated query and reply from the partner's mailbox.
  void relay_outcomes(Input& input);
  // Persists the assignment's epoch, and passes the assignment to the shard.
  void apply_assignment();
  void enter_solo();
  // Returns false if the shard reports that it cannot rebuild the log.
  bool take_over_volume();
  VolumeProgress get_progress() { return collect_report().volumes.at(0); }

  void submit_request(const IoRequest& request, char fill);
  // Returns nullopt if the volume has an unreadable record.
  std::optional<std::string> read_volume();
  // Checks that every request has completed, and that a write is stored, destaged and read back.
  void check_volume_is_usable();

  Environment environment;
  MemoryEnclosure enclosure{environment};
  sim::CacheDevice cache_device{environment.get_process().get_simulation(), true};
  std::unique_ptr<CacheMedium> medium = cache_device.create_medium(environment.get_process());
  VolumeAssignment assignment;
  bool has_compare_and_write = false;  // The input has sent one.

 private:
  struct HostRequest : IoRequest {
    std::string buffer;
    bool is_complete = false;
  };

  ShardReport collect_report();
  // Applies `operation` to the whole volume, and retries while it is busy.
  const HostRequest& execute_request(IoOperation operation, char fill);

  const std::atomic<TimePoint> deadline_{TimePoint::max()};
  std::list<HostRequest> requests_;
  OutcomeRelay outcome_relay_{[] {}};
  std::unique_ptr<ShardSet> shards_;
};

}  // namespace dyad::fuzz
