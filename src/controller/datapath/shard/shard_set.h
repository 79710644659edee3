#pragma once

#include "common/io/task.h"
#include "common/link/channel.h"
#include "controller/control_plane/lost_ranges.h"
#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/assignment/shard_options.h"
#include "controller/datapath/assignment/version_requests.h"
#include "controller/datapath/cache/frame_pool.h"
#include "controller/datapath/destage/destage_scheduler.h"
#include "controller/datapath/forwarding/outcome_messages.h"
#include "controller/datapath/mirror/link_gauge.h"
#include "controller/datapath/scheduler/shared_values.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

class BarrierGate;
class Shard;

// These run on the control reactor.
struct ShardSetEvents {
  Callback<void()> on_milestone;
  Callback<void(SessionId, const Status&)> on_link_failure;
  Callback<void(ReservationChange)> store_reservations;
};

// The volume layer as the rest of the controller sees it. Except for submit, its functions run on
// the control reactor, and reach each shard in the order called.
class ShardSet : public VolumeService {
 public:
  ShardSet(Reactor& control_reactor, std::vector<Reactor*> io_reactors, ShardOptions options,
           const CacheFile& file, ShardSetEvents events);
  ~ShardSet() override;

  // Starts the shards, with the records that the cache file holds. `assignments` ascend by ID.
  Task<> recover_cache(std::vector<VolumeAssignment> assignments);
  // `partitions` are those that this boot holds. A shard gets both in one callback.
  void apply_assignments(std::vector<VolumeAssignment> assignments,
                         std::vector<PartitionAssignment> partitions = {});
  // Gives the pool, or null, to the shards that have no volume and so no assignment.
  void assign_journal_pool(std::shared_ptr<const PoolAssignment> assignment);
  // The report shows the effect of every earlier call. Its volumes are in no particular order.
  void collect_report(Callback<void(ShardReport)> on_collected);
  void find_lost_ranges(LostRangeQuery query);

  // These four are defined in shard_set_versions.cpp, and version_requests.h has their protocol.
  // Makes each volume hold its writes and append a barrier. It succeeds once all are committed.
  // Either of the next two calls must follow, also after a failure.
  void append_barriers(const BarrierRequest& request, Callback<void(Status)> on_done);
  // Ends the holds. It succeeds only if each has a committed barrier, and was never interrupted.
  // The result has the order of `request.volume_ids`.
  void release_barriers(const BarrierRequest& request,
                        Callback<void(StatusOr<std::vector<FrozenVersion>>)> on_done);
  // Ends the holds without confirming them, which deletes their versions.
  void abandon_barriers(const BarrierRequest& request);
  void wait_for_version(VersionWait wait);

  // Reads the state of the probes without waiting for any shard, and starts the next ones.
  DataPathSample sample_health(SessionId session_id);

  // `channels` has one element for each shard.
  void open_links(std::vector<DetachedChannel> channels, SessionId session_id);
  void mark_links_proven();
  // Applies what the failure detector has measured. The shards share `background_window_bytes`.
  void set_congestion(bool is_mirror_link_congested, uint64_t background_window_bytes);
  void close_links();
  // Passes the partner's messages to the shards, and collects those that they have for it.
  void exchange_outcomes(OutcomeMessages received, Callback<void(OutcomeMessages)> on_collected);
  void set_isolated(bool is_isolated);
  void reconnect_drives();

  void submit(IoRequest& request) override;
  Reactor& get_volume_reactor(VolumeId volume_id) const {
    return get_reactor(get_shard_index(volume_id));
  }

  void check_invariants() const;

 private:
  struct ShardGauge {
    LinkGauge link;
    std::atomic<uint64_t> drive_bytes = 0;
    std::atomic<uint64_t> host_bytes = 0;
    std::atomic<uint64_t> background_window_bytes = UINT64_MAX;
    ProbeTimer thread_probe;
    std::atomic<bool> are_drives_connected = false;
  };

  uint32_t get_shard_index(VolumeId volume_id) const;
  Reactor& get_reactor(uint32_t shard_index) const {
    return *io_reactors_[shard_index % io_reactors_.size()];
  }
  std::vector<std::vector<VolumeAssignment>> split_assignments(
      std::vector<VolumeAssignment> assignments) const;
  void probe_shard(uint32_t shard_index);
  void start_shard(uint32_t shard_index);
  void post_reservation_change(Reactor& origin, ReservationChange change);
  // Runs `work` for each shard index on that shard's reactor, and then `on_done` here.
  void run_on_shards(const std::function<void(uint32_t)>& work, Callback<void()> on_done = nullptr);
  // It gets a volume's index in the request, and runs on that volume's reactor.
  using GateWork = std::function<void(size_t, const StatusOr<BarrierGate*>&)>;
  void run_on_gates(std::span<const VolumeId> volume_ids, const GateWork& work);
  Callback<void(Status)> bind_to_control_reactor(Callback<void(Status)> callback);

  Reactor& control_reactor_;
  const std::vector<Reactor*> io_reactors_;
  const ShardOptions options_;
  CacheFile file_;
  ShardSetEvents events_;
  // One for each shard, and for each further reactor.
  std::vector<ShardGauge> gauges_{std::max<size_t>(options_.shard_count, io_reactors_.size())};
  uint64_t sampled_sent_bytes_ = 0;
  uint64_t sampled_received_bytes_ = 0;
  FramePool pool_;
  DestageTotals destage_totals_;
  SchedulerTotals scheduler_totals_;
  alignas(64) std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace dyad
