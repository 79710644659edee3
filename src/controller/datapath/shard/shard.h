// A fixed subset of the volumes, with its own mirror link and drive connections, on one reactor.
//
// Events only record what happened and mark their volume active. All work is then done in poll,
// once per loop iteration, which is what batches the mirror link and the drive commands.
#pragma once

#include "controller/datapath/cache/cache_scan.h"
#include "controller/datapath/forwarding/forward_server.h"
#include "controller/datapath/home_storage/home_shard_storage.h"
#include "controller/datapath/mirror/cache_scrubber.h"
#include "controller/datapath/partition_storage/partition_shard_storage.h"
#include "controller/datapath/shard/combined_storage.h"
#include "controller/datapath/shard/request_scheduler.h"

namespace dyad {

// The shard calls these on its own reactor.
struct ShardEvents {
  Callback<void()> on_milestone;
  Callback<void(SessionId, const Status&)> on_link_failure;
  Callback<void(ReservationChange)> store_reservations;
};

class Shard : private MirrorLinkHandler, private VolumeDirectory {
 public:
  Shard(Reactor& reactor, const ShardOptions& options, uint32_t shard_index, const CacheFile& file,
        FramePool& pool, DestageTotals& destage_totals, SchedulerTotals& scheduler_totals,
        ShardEvents events);

  // Takes the shard's frames and its volumes' records from the scan, before any assignment.
  void adopt_cache(CacheScan& scan, uint32_t shard_index,
                   const std::vector<VolumeAssignment>& assignments);
  // The shard's partitions that this boot holds. apply_assignments follows in the same callback.
  void assign_partitions(std::vector<PartitionAssignment> partitions) {
    partition_storage_.assign_partitions(std::move(partitions));
  }
  // Volumes that are not in `assignments` have been deleted.
  void apply_assignments(std::vector<VolumeAssignment> assignments);
  void assign_journal_pool(const PoolAssignment* assignment);
  ShardReport make_report();
  void find_lost_ranges(LostRangeQuery query) {
    partition_storage_.find_lost_ranges(std::move(query));
  }
  // Fails unless this controller serves the volume, from the store.
  StatusOr<BarrierGate*> find_barrier_gate(VolumeId volume_id) const;

  void open_link(DetachedChannel channel, SessionId session_id, LinkGauge& gauge);
  MirrorLink* get_link() const { return context_.link.get(); }
  void close_link();
  // Ignores the messages for other shards' volumes. Returns its own.
  OutcomeMessages exchange_outcomes(const OutcomeMessages& received);
  // An isolated controller reaches neither its partner nor the enclosure, and refuses all I/O.
  void set_isolated(bool is_isolated);
  void reconnect_drives();
  bool are_drives_connected() const;
  // Limits the background drive commands in flight, unless a change of owner waits for them.
  void set_background_window(uint64_t byte_count);
  // These two return the data that has crossed the network since their previous call.
  uint64_t take_drive_bytes() {
    return context_.foreground_drives.take_completed_bytes() +
           context_.background_drives.take_completed_bytes();
  }
  uint64_t take_host_bytes() { return std::exchange(host_bytes_, 0); }

  void submit_request(IoRequest& request, bool is_from_partner);

 private:
  Volume& add_volume(const VolumeAssignment& assignment);
  void remove_volume(std::unique_ptr<Volume> volume);
  Volume* find_volume(VolumeId volume_id) const;
  size_t get_volume_count() const override { return volumes_.size(); }
  Entry get_entry(size_t index) const override;
  bool may_replay(VolumeId volume_id, Epoch epoch, Lsn first_lsn, Lsn last_lsn) const override;
  void activate_volume(Volume& volume);
  void route_request(IoRequest& request);
  void resolve_interrupted_requests();

  void poll();
  void check_invariants() const;
  void start_cleanup_slice();
  void prefetch_reads();
  void poll_active_volumes();
  void tick();
  bool has_single_copy_records() const;
  SchedulerSample sample_volumes(bool has_single_copy_data, TimePoint now) const;
  JournalPressure get_journal_pressure(bool has_single_copy_data) const;
  bool is_any_cache_exhausted() const;
  CachePressure get_cache_pressure() const;
  void start_tick_timer();
  void scrub_records();

  // Defined in shard_messages.cpp.
  Status on_mirror_message(MirrorMessage type, Bytes body) override;
  Status receive_record(MirrorMessage type, Bytes body);
  Status receive_position(MirrorMessage type, Bytes body);
  Status receive_lsn(MirrorMessage type, Bytes body);
  Status receive_repair_request(Bytes body);
  void answer_repair_requests();
  Status receive_forwarded(MirrorMessage type, Bytes body);
  void on_link_failure(const Status& cause) override;

  ShardEvents events_;
  std::unique_ptr<DeferredCall> poll_call_;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> scrub_timer_;
  std::unique_ptr<Timer> resume_timer_;  // It continues sliced work and paced requests.
  ShardContext context_;
  HomeShardStorage home_storage_;
  PartitionShardStorage partition_storage_;
  CombinedStorage storage_{home_storage_, partition_storage_};
  Forwarder forwarder_{context_.get_forwarding_context()};
  ForwardServer forward_server_{context_.get_forwarding_context()};
  RequestScheduler scheduler_{context_, forwarder_};
  std::vector<std::unique_ptr<Volume>> volumes_;
  absl::flat_hash_map<VolumeId, Volume*> volumes_by_id_;
  std::vector<std::unique_ptr<Volume>> deleted_volumes_;  // Their logs still have records.
  CacheScrubber cache_scrubber_{context_.reactor, context_.cache, context_.link};
  std::vector<Volume*> active_volumes_;
  std::vector<Volume*> polled_volumes_;
  // For volumes that the partner has learned of first.
  std::map<VolumeId, VolumeLsn> early_attaches_;
  std::deque<RecordDescriptor> repair_requests_;
  CacheStatistics totals_;
  WaitTimes wait_times_;
  TimePoint tick_time_;
  bool has_journal_backlog_ = false;  // See RequestScheduler::Outcome.
  uint64_t host_bytes_ = 0;
  bool is_isolated_ = false;
};

}  // namespace dyad
