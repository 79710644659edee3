#include "controller/datapath/assignment/assignment.h"

namespace dyad {

CacheStatistics& CacheStatistics::operator+=(const CacheStatistics& other) {
  dirty_bytes += other.dirty_bytes;
  single_copy_bytes += other.single_copy_bytes;
  unjournaled_bytes += other.unjournaled_bytes;
  read_count += other.read_count;
  write_count += other.write_count;
  resync_sent_bytes += other.resync_sent_bytes;
  resync_remaining_bytes += other.resync_remaining_bytes;
  stalled_volume_count += other.stalled_volume_count;
  full_journal_pool_count += other.full_journal_pool_count;
  preallocating_shard_count += other.preallocating_shard_count;
  lost_blocks += other.lost_blocks;
  return *this;
}

StoreCounters& StoreCounters::operator+=(const StoreCounters& other) {
  checkpoint_count += other.checkpoint_count;
  merge_step_count += other.merge_step_count;
  collected_segment_count += other.collected_segment_count;
  adopted_page_count += other.adopted_page_count;
  return *this;
}

ShardReport& ShardReport::operator+=(const ShardReport& other) {
  volumes.insert(volumes.end(), other.volumes.begin(), other.volumes.end());
  statistics += other.statistics;
  store_counters += other.store_counters;
  has_interrupted_forwards |= other.has_interrupted_forwards;
  wait_times += other.wait_times;
  converted_bytes += other.converted_bytes;
  partitions.insert(partitions.end(), other.partitions.begin(), other.partitions.end());
  for (size_t cause = 0; cause < drive_cause_count; ++cause) {
    store_traffic[cause].read_count += other.store_traffic[cause].read_count;
    store_traffic[cause].read_bytes += other.store_traffic[cause].read_bytes;
    store_traffic[cause].write_count += other.store_traffic[cause].write_count;
    store_traffic[cause].write_bytes += other.store_traffic[cause].write_bytes;
  }
  return *this;
}

}  // namespace dyad
