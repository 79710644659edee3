// Decides when a shard's requests may start. It does no I/O and reads no clock.
//
// Requests are offered in the order of compute_priority. Each then needs every budget of its row:
//
//   Class                      | Volume limits | Cache budget | Window        | Destage budget
//   small_read                 | yes           |              |               |
//   large_read                 | yes           |              | reads         |
//   reservation_report         |               |              |               |
//   zero, compare_and_write    |               | small        |               |
//   small_write                | yes           | small        |               |
//   flood_write, large_write   | yes           | bulk         | of their sink | yes
//
// - A cache budget is a rate. It is unlimited above a band of free space, equals the rate of
//   destage in the middle of that band, and is 0 below it. The band of small writes lies below that
//   of bulk writes, so they keep their space through a takeover and a resync.
// - A window keeps the queues of the mirror link and of the drives short.
// - The destage budget applies while data has a single copy or a journal pool is over half full,
//   and leaves most of the drives to destage.
//
// A bulk write whose priority has reached a limit is overdue, and no rate delays it. If a large one
// lacks frames, it claims them: later bulk writes wait, and small writes get half of destage.
//
// Large writes leave a floor of free frames to clean volumes. An overdue one does not wait for the
// part of the floor that other writes have taken, but it takes no more of it.
//
// Beside small requests, a large write starts in slices. The first needs and is charged all budgets
// for the whole write. The others need only the window.
//
// The cache and the drives belong to the whole controller. Each shard takes a part of their budgets
// in proportion to its demand, which the shards exchange at each tick.
#pragma once

#include "controller/datapath/admission/admission_totals.h"
#include "controller/datapath/admission/bulk_window.h"
#include "controller/datapath/admission/request_class.h"
#include "controller/datapath/admission/volume_limiter.h"

namespace dyad {

// What one shard reports at each tick. The counts run from its start.
struct AdmissionSample {
  uint64_t written_record_count = 0;   // To their home extents.
  uint64_t released_record_count = 0;  // By checkpoints, the partner's included.
  uint64_t queued_small_write_bytes = 0;
  uint64_t queued_bulk_write_bytes = 0;
  bool has_single_copy_data = false;
  bool is_journaling = false;
  bool is_journal_space_urgent = false;  // On any shard.
};

// A waiting request, and the state of its volume.
struct AdmissionRequest {
  RequestClass request_class = RequestClass::small_write;
  uint64_t byte_count = 0;  // Without the slices that have started.
  Duration priority{};
  bool has_started_slices = false;
  bool is_about_to_expire = false;
  uint64_t volume_record_count = 0;
  bool is_volume_journaling = false;   // Its commits wait for the drives.
  bool is_journal_space_low = false;   // The rest is kept for small writes.
  bool is_journal_backlogged = false;  // For a write: see BacklogLimit.
  bool is_volume_stalled = false;      // It cannot destage, and this request would not repair it.
  VolumeLimiter* limiter = nullptr;    // Null without limits.

  bool is_overdue() const;
};

enum class DelayCause : uint8_t {
  none,
  volume_limit,
  stalled_volume,
  cache_full,  // The request's cache budget is 0.
  cache_budget,
  window,
  round_full,
  destage_budget,
  journal_space,
};

struct AdmissionDecision {
  DelayCause cause = DelayCause::none;
  Duration retry_delay{};  // Offer the request again after this long, or after a completion.
};

class AdmissionPolicy {
 public:
  // `floor_frame_count` frames are what the shards need to admit the largest write.
  AdmissionPolicy(AdmissionTotals& totals, uint64_t frame_count, uint64_t floor_frame_count);

  // Returns whether it must be called again even if the shard is idle.
  bool tick(const AdmissionSample& sample, TimePoint now);

  // Begins a round of decisions. The next two functions use its arguments.
  void begin_round(uint64_t free_frame_count, TimePoint now);
  AdmissionDecision check_request(const AdmissionRequest& request);
  // Returns how many bytes of an admitted write may start now.
  uint64_t get_slice_bytes(const AdmissionRequest& request) const;
  // Charges the budgets for a request that has started, except for its last `deferred_bytes`.
  void charge_request(const AdmissionRequest& request, uint64_t deferred_bytes = 0);
  // A request that was answered without starting counts only as an operation of its volume.
  static void charge_refusal(const AdmissionRequest& request);
  // Returns the window that the request occupies while it is in flight, or null.
  BulkWindow* find_window(const AdmissionRequest& request);

  // Notes a small request of a host that is not flooding. Without any, there is no latency to
  // protect, and the windows of the mirror link and of reads do not apply.
  void record_small_request(TimePoint now) { protection_end_time_ = now + 1s; }
  // Returns whether writes are paced, so that destage must run whatever its threshold is.
  bool is_pacing_writes(uint64_t free_frame_count) const {
    return free_frame_count < std::max(bulk_.band.end_frame_count, large_write_frame_count_);
  }
  // Returns whether only the space of small writes is left.
  bool is_nearly_full(uint64_t free_frame_count) const {
    return free_frame_count <= small_.band.end_frame_count;
  }

  void check_invariants() const;

 private:
  // One shard's term of a sum in AdmissionTotals.
  struct Contribution {
    uint64_t value = 0;

    // Returns the new sum.
    uint64_t publish(uint64_t new_value, std::atomic<uint64_t>& sum);
  };

  // The controller's rate of a count of records.
  struct RateEstimate {
    Contribution contribution;
    uint64_t total_count = 0;
    double bytes_per_second = 0;

    void update(uint64_t count, std::atomic<uint64_t>& sum, Duration elapsed);
  };

  // A range of free frames.
  struct Band {
    uint64_t start_frame_count = 0;
    uint64_t end_frame_count = 0;
  };

  // The cache budget of small or of bulk writes.
  struct WriteBudget {
    Band band;
    TokenBucket bucket{pacing_burst_duration};
    Contribution demand;
    uint64_t started_bytes = 0;  // Since the last tick.
    double share = 1;            // This shard's part of the controller's demand.

    void update_share(uint64_t queued_bytes, std::atomic<uint64_t>& sum);
  };

  // The overdue large write that gets frames first. The claim outlasts a retry by its host.
  struct FrameClaim {
    TimePoint priority_origin;  // The present time minus the write's priority.
    TimePoint expiry_time = TimePoint::min();
  };

  // It absorbs late timers.
  static constexpr Duration pacing_burst_duration = 500us;

  bool has_small_requests() const { return now_ < protection_end_time_; }
  WriteBudget& get_budget(const AdmissionRequest& request) {
    return contains_class(bulk_classes, request.request_class) ? bulk_ : small_;
  }
  AdmissionDecision check_cache(const AdmissionRequest& request);
  AdmissionDecision check_overdue_write(const AdmissionRequest& request);
  AdmissionDecision check_cache_budget(const AdmissionRequest& request);
  AdmissionDecision check_window(const AdmissionRequest& request);
  AdmissionDecision check_destage(const AdmissionRequest& request);
  bool has_frame_claim() const { return now_ < frame_claim_.expiry_time; }
  // Frames return in large steps, so this follows the records written home. The releases add the
  // partner's destage.
  double get_destage_rate() const {
    return std::max(written_.bytes_per_second, released_.bytes_per_second);
  }
  double compute_cache_rate(const Band& band) const;

  AdmissionTotals& totals_;
  const uint64_t frame_count_;
  const uint64_t floor_frame_count_;
  TimePoint now_;
  uint64_t free_frame_count_ = 0;
  uint64_t round_large_bytes_ = 0;        // Of the large requests that this round has started.
  uint64_t large_write_frame_count_ = 0;  // The free frames that the latest large write needed.
  uint64_t lowest_free_frame_count_ = 0;  // Since the last large write started.

  WriteBudget small_;
  WriteBudget bulk_;
  int64_t guaranteed_bulk_bytes_ = 0;  // While it is positive, bulk writes need no cache budget.
  FrameClaim frame_claim_;
  Contribution claiming_;
  bool has_other_shard_claim_ = false;
  BulkWindow read_window_;
  BulkWindow mirror_window_;
  BulkWindow drive_window_;  // Of large writes. Its size is for the whole controller.
  BulkWindow drive_flood_window_;
  TokenBucket drive_bucket_{pacing_burst_duration};
  TokenBucket destage_bucket_{pacing_burst_duration};
  TimePoint protection_end_time_ = TimePoint::min();

  RateEstimate written_;
  RateEstimate released_;
  Contribution single_copy_;
  bool has_single_copy_data_ = false;  // On any shard.
  bool is_journal_space_urgent_ = false;
  TimePoint tick_time_;
};

}  // namespace dyad
