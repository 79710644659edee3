#include "controller/datapath/journal/journal_replay.h"

#include "common/base/log.h"

namespace dyad {
namespace {

constexpr uint64_t max_chunk_record_count = 2048;
constexpr uint32_t max_tail_read_count = 64;

Status make_cache_full_error() {
  return make_error(StatusCode::kResourceExhausted,
                    "the cache has no space for the journal's records");
}

}  // namespace

JournalReplay::JournalReplay(VolumeLog& log, DriveQueue& queue, const DriveTarget& target,
                             RecoveryRecord record, Callback<bool()> make_frame_available)
    : log_(log),
      port_(queue, target, *this),
      record_(std::move(record)),
      make_frame_available_(std::move(make_frame_available)),
      // An eligible cache holds every live record below journal_start_lsn.
      end_lsn_(std::max(log.get_complete_lsn(), record_.journal_start_lsn - 1)),
      known_commit_lsn_(std::max(log.get_commit_lsn(), end_lsn_)) {
  log_.begin_backfill();
  log_.commit_through(end_lsn_);
}

std::optional<Status> JournalReplay::poll() {
  if (error_.ok() && command_count_ == 0 && port_.can_submit(max_tail_read_count)) {
    submit_reads();
  }
  return !error_.ok() || phase_ == Phase::done ? std::optional(error_) : std::nullopt;
}

void JournalReplay::submit_reads() {
  const VolumeLayout& layout = port_.get_layout();
  if (phase_ == Phase::scanning) {
    read_descriptors();
  }
  if (phase_ != Phase::reading_tail) {
    return;
  }
  for (; submitted_tail_count_ < tail_.size() && command_count_ < max_tail_read_count;
       ++submitted_tail_count_) {
    port_.read(layout.get_journal_page_address(tail_[submitted_tail_count_].lsn), page_bytes,
               submitted_tail_count_);
    ++command_count_;
  }
  if (command_count_ == 0) {
    log_.discard_uncommitted(
        [&](const RecordDescriptor& descriptor) { return descriptor.lsn > end_lsn_; });
    log_.end_backfill();
    phase_ = Phase::reading_commit_sector;
    const Lsn sector_lsn = round_down(log_.get_commit_lsn() + 1, descriptors_per_sector);
    port_.read(layout.get_descriptor_address(sector_lsn), sector_bytes, 0);
    ++command_count_;
  }
}

void JournalReplay::read_descriptors() {
  const VolumeLayout& layout = port_.get_layout();
  const Lsn first_lsn = round_down(end_lsn_ + 1, descriptors_per_sector);
  const uint64_t count_before_wrap =
      layout.journal_record_capacity - first_lsn % layout.journal_record_capacity;
  port_.read(layout.get_descriptor_address(first_lsn),
             std::min(chunk_record_count_, count_before_wrap) * descriptor_bytes, first_lsn);
  ++command_count_;
  chunk_record_count_ = std::min(2 * chunk_record_count_, max_chunk_record_count);
}

void JournalReplay::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  --command_count_;
  if (status != DriveStatus::ok) {
    const StatusCode code =
        status == DriveStatus::media_error ? StatusCode::kDataLoss : StatusCode::kUnavailable;
    error_ = make_error(code, "cannot read the journal: drive status {}", static_cast<int>(status));
  } else if (phase_ == Phase::scanning) {
    scan_descriptors(tag, data);
  } else if (phase_ == Phase::reading_tail) {
    insert_tail_record(tail_[tag], data.first(tail_[tag].get_payload_bytes()));
  } else {
    const size_t committed_count = (log_.get_commit_lsn() + 1) % descriptors_per_sector;
    std::memcpy(commit_sector_.data(), data.data(), committed_count * descriptor_bytes);
    phase_ = Phase::done;
  }
}

void JournalReplay::scan_descriptors(Lsn first_lsn, Bytes data) {
  Lsn lsn = first_lsn;
  for (; const auto descriptor = take_struct<RecordDescriptor>(data); ++lsn) {
    if (descriptor->lsn != lsn || descriptor->volume_id != log_.get_volume_id() ||
        !descriptor->is_well_formed() || record_.is_cut_off(descriptor->epoch, lsn)) {
      continue;
    }
    known_commit_lsn_ = std::max(known_commit_lsn_, descriptor->get_known_commit_lsn());
    if (lsn == end_lsn_ + 1) {
      end_lsn_ = lsn;
      tail_.push_back(*descriptor);
    }
  }
  insert_committed_records();
  if (end_lsn_ + 1 < lsn) {
    end_scan();
  }
}

// A record that does not fit is left for the next replay: later ones may free space, or supersede
// it.
void JournalReplay::insert_committed_records() {
  for (; !tail_.empty() && tail_.front().lsn <= known_commit_lsn_; tail_.pop_front()) {
    if (log_.find_record(tail_.front().lsn) != nullptr || make_frame_available_()) {
      log_.insert(tail_.front(), std::nullopt);
    } else {
      has_skipped_record_ = true;
    }
    log_.commit_through(tail_.front().lsn);
  }
}

void JournalReplay::end_scan() {
  phase_ = Phase::reading_tail;
  if (end_lsn_ < known_commit_lsn_) {
    error_ =
        make_error(StatusCode::kDataLoss, "the journal lacks lsn={}, although lsn={} is committed",
                   end_lsn_ + 1, known_commit_lsn_);
  } else if (has_skipped_record_) {
    error_ = make_cache_full_error();
  }
}

void JournalReplay::insert_tail_record(const RecordDescriptor& descriptor, Bytes data) {
  if (CachedRecord* cached = log_.find_record(descriptor);
      cached != nullptr && log_.verify_data(*cached)) {
    return;
  }
  if (!descriptor.matches_data(data)) {
    log_info("volume {}: unacknowledged journal record lsn={} is torn", descriptor.volume_id,
             descriptor.lsn);
    end_lsn_ = std::min(end_lsn_, descriptor.lsn - 1);
  } else if (log_.find_record(descriptor.lsn) != nullptr || make_frame_available_()) {
    log_.insert(descriptor, data);
  } else {
    error_ = make_cache_full_error();
  }
}

}  // namespace dyad
