#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/assignment/shard_options.h"
#include "controller/datapath/backing_store/volume_copy.h"
#include "controller/datapath/cache/shard_cache.h"
#include "controller/datapath/destage/destage_scheduler.h"
#include "controller/datapath/drive_io/drive_queue.h"
#include "controller/datapath/forwarding/forwarding_context.h"
#include "controller/datapath/guards/ghost_write_guard.h"
#include "controller/datapath/guards/repeated_write_guard.h"
#include "controller/datapath/mirror/mirror_link.h"
#include "controller/datapath/queue/condition_log.h"
#include "controller/datapath/queue/retry_seniority.h"
#include "controller/datapath/scheduler/resource_scheduler.h"

namespace dyad {

// What the volumes of one shard share. Only the shard's reactor touches it.
struct ShardContext {
  Reactor& reactor;
  const ShardOptions& options;
  Timer& scrub_timer;  // It continues the scrubs of all senders and receivers.
  ShardCache cache;
  DriveQueue foreground_drives;  // Reads, the journal and write-through.
  DriveQueue background_drives;  // Destage and checkpoints.
  DestageScheduler destage;
  SchedulerTotals& scheduler_totals;
  ResourceScheduler resources{scheduler_totals,
                              cache.shared_frame_count + cache.write_floor_frame_count,
                              cache.write_floor_frame_count};
  GhostWriteGuard ghost_write_guard;
  // It records reads and reports instead: a host that has found that a conditional request had no
  // effect relies on that.
  GhostWriteGuard read_guard;
  RepeatedWriteGuard repeated_write_guard;
  RetrySeniority seniority;
  ConditionLog conditions;
  std::unique_ptr<MirrorLink> link;
  // Cache hits that wait for the answer to a probe, oldest first.
  RequestList unconfirmed_reads;
  Callback<void(ReservationChange)> store_reservations;
  // See ShardStorage::open_copy_target.
  Callback<std::unique_ptr<CopyTarget>(VolumeLog&, const VolumeAssignment&)> open_copy_target;
  uint64_t converted_bytes = 0;                   // That conversions' cursors have read.
  TimePoint next_sample_time = TimePoint::min();  // See WrittenDataMeter.
  size_t damaged_load_count = 0;                  // See RecordLoader.
  size_t loading_volume_count = 0;                // Whose RecordLoader has background loads left.

  ForwardingContext get_forwarding_context() { return {reactor, options, link, seniority}; }
  // Call it when `request` needs no further check for safety rule 12.
  void forget_suspect(const IoRequest& request) {
    ghost_write_guard.forget_suspect(request);
    if (is_conditional(request)) {
      read_guard.forget_suspect(request);
    }
  }
};

}  // namespace dyad
