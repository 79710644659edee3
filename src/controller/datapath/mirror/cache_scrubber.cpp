#include "controller/datapath/mirror/cache_scrubber.h"

namespace dyad {
namespace {

// A shard verifies 20 MiB/s, and five times that during an erasure.
constexpr size_t slice_record_count = 128;
constexpr Duration slice_interval = 25ms;
constexpr Duration erasing_slice_interval = 5ms;
// Between two passes, only the volume entries are verified.
constexpr Duration pass_interval = 1s;
constexpr Duration idle_slice_interval = 250ms;
// Bounds the repairs that one pass starts for a volume.
constexpr size_t max_corrupt_record_count = 1024;

}  // namespace

CacheScrubber::CacheScrubber(Reactor& reactor, ShardCache& cache,
                             const std::unique_ptr<MirrorLink>& link)
    : reactor_(reactor),
      cache_(cache),
      link_(link),
      timer_(reactor.create_timer([this] { run_slice(); })) {
  timer_->start(idle_slice_interval);
}

void CacheScrubber::remove_deleted_log(VolumeLog& log) {
  DCHECK_EQ(log.get_record_count(), size_t{0});
  const auto position = std::ranges::find(logs_, &log);
  const size_t index = position - logs_.begin();
  if (index == log_index_) {
    visit_.reset();
  }
  log_index_ -= index < log_index_ ? 1 : 0;
  logs_.erase(position);
  request_erasure(cache_.file, cache_.pool);
}

void CacheScrubber::run_slice() {
  if (!cache_.file.get_header().is_valid()) {
    return;
  }
  cache_.file.verify_volume_entries();
  const TimePoint now = reactor_.get_time();
  const bool is_erasing = eraser_.is_erasing();
  if (is_erasing) {
    eraser_.erase_free_frames();
  }
  if ((is_erasing || now >= next_pass_time_) && scrub_records()) {
    next_pass_time_ = now + pass_interval;
    eraser_.finish_if_complete();
  }
  const Duration interval = now < next_pass_time_ ? idle_slice_interval : slice_interval;
  timer_->start(is_erasing ? erasing_slice_interval : interval);
  DEBUG_ONLY(check_invariants());
}

bool CacheScrubber::scrub_records() {
  for (size_t count = 0; count < slice_record_count && log_index_ < logs_.size(); ++count) {
    VolumeLog& log = *logs_[log_index_];
    if (!visit_) {
      visit_.emplace(log);
    }
    CachedRecord* record = visit_->cursor.get_next();
    if (record == nullptr || record->descriptor.lsn > visit_->last_lsn ||
        visit_->corrupt_record_count == max_corrupt_record_count) {
      visit_.reset();
      ++log_index_;
      continue;
    }
    visit_->cursor.advance();
    visit_->cursor.prefetch_next();
    scrub_record(log, *record);
  }
  if (log_index_ < logs_.size()) {
    return false;
  }
  log_index_ = 0;
  return true;
}

void CacheScrubber::scrub_record(VolumeLog& log, CachedRecord& record) {
  eraser_.erase_around_record(record);
  if (!record.is_stored) {
    return;
  }
  cache_.file.verify_descriptor(cache_.pool.get_frame(record), record.descriptor);
  if (log.verify_data(record)) {
    return;
  }
  ++visit_->corrupt_record_count;
  // On an owner, on_data_missing has started the repair, which may use the journal too.
  if (!log.on_data_missing && link_ != nullptr) {
    link_->send(MirrorMessage::repair_request, record.descriptor);
  }
}

void CacheScrubber::check_invariants() const {
  DCHECK_LE(log_index_ + (visit_ ? 1 : 0), logs_.size());
}

}  // namespace dyad
