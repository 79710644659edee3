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

}  // namespace dyad
