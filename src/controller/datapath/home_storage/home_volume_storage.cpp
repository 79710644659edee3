#include "controller/datapath/home_storage/home_volume_storage.h"

#include "controller/datapath/home/home_backing_store.h"
#include "controller/datapath/journal/ring_reader.h"
#include "controller/datapath/journal/ring_writer.h"
#include "controller/datapath/journal_pool/pool_reader.h"
#include "controller/datapath/journal_pool/pool_sink.h"

namespace dyad {
namespace {

// A journal longer than this makes its destage urgent, which bounds the next takeover's replay.
constexpr uint64_t max_idle_journal_record_count = 16384;

}  // namespace

HomeVolumeStorage::HomeVolumeStorage(HomeContext& context, DestageScheduler& scheduler,
                                     const std::unique_ptr<JournalPool>& pool, VolumeLog& log,
                                     const VolumeAssignment& assignment,
                                     std::function<void()> on_progress)
    : context_(context),
      scheduler_(scheduler),
      pool_(pool),
      log_(log),
      assignment_(assignment),
      on_progress_(std::move(on_progress)),
      ring_space_(log, context.background_drives, assignment.target) {}

std::unique_ptr<BackingStore> HomeVolumeStorage::create_store(Callback<void()> on_checkpoint) {
  return std::make_unique<HomeBackingStore>(context_, scheduler_, log_, assignment_,
                                            std::move(on_checkpoint));
}

std::unique_ptr<JournalSink> HomeVolumeStorage::create_journal_sink(Lsn start_lsn) {
  const RecoveryRecord& record = assignment_.record;
  if (record.has_journal() ? record.uses_journal_pool : assignment_.should_use_pool) {
    return std::make_unique<PoolSink>(*pool_, log_, assignment_.target.epoch, start_lsn,
                                      on_progress_);
  }
  return std::make_unique<RingWriter>(log_, context_.foreground_drives, assignment_.target,
                                      ring_space_, start_lsn, on_progress_);
}

std::unique_ptr<JournalReader> HomeVolumeStorage::create_journal_reader() {
  if (assignment_.record.uses_journal_pool) {
    return std::make_unique<PoolReader>(*pool_, context_.foreground_drives, log_, on_progress_);
  }
  return std::make_unique<RingReader>(context_.foreground_drives, assignment_.target);
}

Lsn HomeVolumeStorage::get_urgent_lsn() const {
  const RecoveryRecord& record = assignment_.record;
  const Lsn oldest_segment_lsn =
      pool_ != nullptr ? pool_->get_allocator().get_urgent_lsn(log_.get_volume_id()) : 0;
  if (!record.has_journal()) {
    // The partner cannot erase a segment that has records of this volume's earlier epochs.
    const Lsn erasure_lsn = pool_ != nullptr ? pool_->get_erasure_lsn(log_.get_volume_id()) : 0;
    return std::max(oldest_segment_lsn, std::min(erasure_lsn, assignment_.get_inherited_lsn()));
  }
  // Inherited records can be in the other half, whose holder cannot destage them.
  const Lsn inherited_lsn = record.uses_journal_pool ? assignment_.get_inherited_lsn() : 0;
  const uint64_t capacity = assignment_.target.layout.journal_record_capacity;
  const uint64_t retained_count = std::min(capacity / 4, max_idle_journal_record_count);
  return std::max({oldest_segment_lsn, inherited_lsn,
                   subtract_saturating(log_.get_last_lsn(), retained_count)});
}

}  // namespace dyad
