#include "controller/datapath/home_storage/home_shard_storage.h"

#include "controller/datapath/home/home_copy.h"
#include "controller/datapath/home_storage/home_volume_storage.h"

namespace dyad {
namespace {

HomeOptions make_home_options(const ShardOptions& options) {
  const Tuning& tuning = options.tuning;
  return {.metadata_cache_bytes = tuning.metadata_cache_bytes / options.shard_count,
          .scrub_bytes_per_second = tuning.drive_scrub_bytes_per_second / options.shard_count,
          .scrub_interval = tuning.drive_scrub_interval};
}

template <typename Predicate>
bool has_matching_volume(const VolumeDirectory& volumes, Predicate predicate) {
  for (size_t index = 0; index < volumes.get_volume_count(); ++index) {
    if (predicate(volumes.get_entry(index))) {
      return true;
    }
  }
  return false;
}

bool has_journal_pool(const VolumeAssignment& assignment) {
  return assignment.journal_pool != nullptr;
}

bool is_unserved(const VolumeDirectory::Entry& volume) {
  return volume.assignment.role == VolumeRole::none || !volume.assignment.is_established();
}

}  // namespace

HomeShardStorage::HomeShardStorage(const Resources& resources, const ShardOptions& options,
                                   uint32_t shard_index)
    : resources_(resources),
      shard_index_(shard_index),
      home_(resources.reactor, resources.foreground_drives, resources.background_drives,
            resources.destage_totals.urgent_shard_count, make_home_options(options)) {}

void HomeShardStorage::assign_journal_pool(const PoolAssignment* assignment) {
  if (assignment != nullptr) {
    open_journal_pool(*assignment);
  } else {
    pool_.reset();
  }
}

void HomeShardStorage::open_journal_pool(const PoolAssignment& assignment) {
  if (pool_ != nullptr &&
      pool_->get_assignment().get_own_half().epoch == assignment.get_own_half().epoch) {
    return;
  }
  const auto is_live = [this](const LsnRange& range) {
    return resources_.volumes.may_replay(range.volume_id, range.epoch, range.first_lsn,
                                         range.last_lsn);
  };
  pool_ = std::make_unique<JournalPool>(resources_.reactor, resources_.foreground_drives,
                                        resources_.background_drives, assignment, shard_index_,
                                        is_live, resources_.write_wait_time);
}

std::unique_ptr<VolumeStorage> HomeShardStorage::open_volume(VolumeLog& log,
                                                             const VolumeAssignment& assignment,
                                                             std::function<void()> on_progress) {
  return std::make_unique<HomeVolumeStorage>(home_, resources_.destage, pool_, log, assignment,
                                             std::move(on_progress));
}

std::unique_ptr<CopyTarget> HomeShardStorage::open_copy_target(VolumeLog& log,
                                                               const VolumeAssignment& assignment) {
  return create_home_copy_target(home_, log, assignment);
}

void HomeShardStorage::note_deleted_volumes() {
  for (size_t index = 0; pool_ != nullptr && index < resources_.volumes.get_volume_count();
       ++index) {
    const VolumeLog& log = resources_.volumes.get_entry(index).log;
    pool_->set_erasure_lsn(log.get_volume_id(), log.get_last_lsn());
  }
}

void HomeShardStorage::prepare_assignments(std::span<const VolumeAssignment> assignments) {
  const auto user = std::ranges::find_if(assignments, has_journal_pool);
  if (user != assignments.end()) {
    open_journal_pool(*user->journal_pool);
  }
}

void HomeShardStorage::finish_assignments() {
  const VolumeDirectory& volumes = resources_.volumes;
  const bool has_volumes = volumes.get_volume_count() > 0;
  // A shard with no volume keeps its pool.
  if (has_volumes && !has_matching_volume(volumes, [](const VolumeDirectory::Entry& volume) {
        return has_journal_pool(volume.assignment);
      })) {
    pool_.reset();
  } else if (pool_ != nullptr) {
    pool_->set_preallocates(has_volumes);
    pool_->set_all_volumes_served(!has_matching_volume(volumes, is_unserved));
  }
}

JournalPressure HomeShardStorage::get_journal_pressure() const {
  return pool_ != nullptr ? pool_->get_allocator().get_pressure() : JournalPressure::low;
}

// After a handover, only the new owner's destage frees the segments that the previous one wrote.
bool HomeShardStorage::needs_partner_destage() const {
  return get_journal_pressure() >= JournalPressure::over_half_full &&
         has_matching_volume(resources_.volumes, [this](const VolumeDirectory::Entry& volume) {
           return !volume.has_owner &&
                  pool_->get_allocator().get_urgent_lsn(volume.log.get_volume_id()) >
                      volume.log.get_checkpoint_lsn();
         });
}

void HomeShardStorage::poll() {
  if (pool_ != nullptr) {
    pool_->poll();
  }
}

void HomeShardStorage::finish_poll(bool are_writes_waiting) {
  if (pool_ != nullptr && (are_writes_waiting || pool_->is_full())) {
    resources_.write_wait_time.store(resources_.reactor.get_time(), std::memory_order_relaxed);
  }
}

// Preallocation delays destage on the background connection, so it pauses while writes wait for
// frames. Their volumes are active, so a later tick resumes it.
void HomeShardStorage::finish_tick(bool is_cache_exhausted) {
  if (pool_ != nullptr) {
    pool_->set_preallocates(resources_.volumes.get_volume_count() > 0 && !is_cache_exhausted);
  }
}

}  // namespace dyad
