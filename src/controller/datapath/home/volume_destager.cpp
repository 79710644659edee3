#include "controller/datapath/home/volume_destager.h"

#include "common/base/log.h"
#include "common/base/volume_scope.h"

namespace dyad {
namespace {

constexpr Duration max_deallocation_delay = 20ms;
// A batch frees no frame until it is committed, so batches are short while writers need frames.
constexpr Duration max_batch_age = 100ms;
constexpr Duration nearly_full_max_batch_age = 20ms;
// A longer log fills its batches without waiting.
constexpr size_t max_gathering_record_count = 64;

}  // namespace

VolumeDestager::VolumeDestager(DestageScheduler& scheduler, HomeStore& home, VolumeLog& log,
                               Callback<void()> on_checkpoint)
    : scheduler_(scheduler),
      home_(home),
      log_(log),
      on_checkpoint_(std::move(on_checkpoint)),
      writer_(home, log, scheduler.get_window(),
              [this](DriveStatus status) { handle_progress(status); }),
      checkpoint_commands_(home.get_context(), home.get_context().background_drives,
                           home.get_target()),
      durable_lsn_(log.get_checkpoint_lsn()),
      write_loss_count_(checkpoint_commands_.get_write_loss_count()),
      has_metadata_(home.has_metadata()) {
  scheduler_.add_destager(*this);
}

VolumeDestager::~VolumeDestager() { scheduler_.remove_destager(*this); }

DestageHealth VolumeDestager::get_health() const {
  const CachedRecord* record = find_unreadable_record();
  return {.is_stalled = drive_error_count_ > 0 || record != nullptr ||
                        (home_.has_metadata() && home_.get_write_lists().has_replay_failed()),
          .is_delayed = is_delayed_,
          .unreadable_page_index = record != nullptr
                                       ? std::optional<uint64_t>(record->descriptor.page_index)
                                       : std::nullopt};
}

DestageDemand VolumeDestager::get_demand() const {
  return {
      .is_dirty = log_.get_checkpoint_lsn() != log_.get_last_lsn(),
      .is_urgent = writer_.get_completed_lsn() < std::min(goal_.urgent_lsn, log_.get_commit_lsn()),
      .is_retrying = drive_error_count_ > 0,
      .health = get_health(),
      .last_write_time = last_write_time_,
      .retry_time = retry_time_};
}

const CachedRecord* VolumeDestager::find_unreadable_record() const {
  if (unreadable_page_index_) {
    for (const CachedRecord* record : log_.find_latest_records(*unreadable_page_index_)) {
      if (record != nullptr) {
        return record;
      }
    }
  }
  return writer_.find_unreadable_record();
}

void VolumeDestager::check_invariants() const {
  DCHECK_LE(log_.get_checkpoint_lsn(), durable_lsn_);
  DCHECK_LE(durable_lsn_, writer_.get_completed_lsn());
  DCHECK(!commit_runner_.is_running() || closed_batch_ != nullptr);
  writer_.check_invariants();
  home_.check_invariants();
}

void VolumeDestager::track_time(TimePoint now) {
  if (const Lsn lsn = log_.get_last_lsn(); std::exchange(observed_last_lsn_, lsn) != lsn) {
    last_write_time_ = now;
  }
  const Lsn completed_lsn = writer_.get_completed_lsn();
  const bool is_waiting = std::exchange(observed_completed_lsn_, completed_lsn) == completed_lsn &&
                          writer_.awaits_deallocation();
  is_delayed_ = has_held_for(is_waiting, max_deallocation_delay, now, delay_start_time_);
  writer_.set_abandons_corrupt_records(
      has_held_for(goal_.is_partner_attached, partner_repair_timeout, now, attach_time_));
}

void VolumeDestager::start_checkpoint(TimePoint now, CachePressure pressure) {
  const VolumeScope scope(log_.get_volume_id());
  const bool is_nearly_full = pressure == CachePressure::nearly_full;
  is_cache_nearly_full_ = is_nearly_full;
  // A stalled volume may be waiting for the space that a deallocation frees.
  if (is_nearly_full && !get_health().is_stalled) {
    home_.get_context().nearly_full_time = now;
  }
  if (!restart_if_needed()) {
    return;
  }
  if (open_batch_ != nullptr) {
    should_close_batch_ |=
        now - open_batch_time_ >= (is_nearly_full ? nearly_full_max_batch_age : max_batch_age);
  } else if (!has_metadata_ && closed_batch_ == nullptr && !checkpoint_runner_.is_running() &&
             writer_.get_completed_lsn() > durable_lsn_) {
    closed_batch_ = std::make_unique<HomeBatch>(home_);
    closed_batch_lsn_ = writer_.get_completed_lsn();
  }
  continue_checkpoint();
}

DestageStep VolumeDestager::submit_records() {
  const VolumeScope scope(log_.get_volume_id());
  if (!submit_step()) {
    return DestageStep::incomplete;
  }
  return open_batch_ != nullptr ? DestageStep::continues_turn : DestageStep::ends_turn;
}

bool VolumeDestager::submit_step() {
  // A commit reads and writes its partial pages, so no later write of them may be under way.
  if (!restart_if_needed() || !writer_.can_start_step() ||
      (closed_batch_ != nullptr && closed_batch_->has_partial_pages())) {
    return false;
  }
  if (!has_metadata_) {
    return writer_.start_step(log_.get_commit_lsn());
  }
  if (open_batch_ == nullptr && !open_batch()) {
    return false;
  }
  const bool is_step_full = !open_batch_->is_full() && writer_.start_step(open_batch_limit_lsn_);
  should_close_batch_ |= !is_step_full;
  continue_checkpoint();
  return is_step_full;
}

// Commits run one at a time, and take as long for one record as for many. So while writes wait for
// frames, a short log first lets its checkpoint end, and the writes that this admits commit.
bool VolumeDestager::should_gather_records() {
  if (!is_cache_nearly_full_ || log_.get_record_count() > max_gathering_record_count) {
    return false;
  }
  if (closed_batch_ != nullptr || checkpoint_runner_.is_running()) {
    return true;
  }
  return log_.get_commit_lsn() < log_.get_last_lsn() &&
         home_.get_context().reactor.get_time() - checkpoint_time_ < nearly_full_max_batch_age;
}

bool VolumeDestager::open_batch() {
  const Lsn submitted_lsn = writer_.get_submitted_lsn();
  if (submitted_lsn == log_.get_commit_lsn() || should_gather_records()) {
    return false;
  }
  WriteLists& lists = home_.get_write_lists();
  open_batch_limit_lsn_ = lists.get_writable_lsn(submitted_lsn);
  if (open_batch_limit_lsn_ == submitted_lsn) {
    lists.start_listing(writer_.get_cursor(), durable_lsn_,
                        [this](DriveStatus status) { handle_progress(status); });
    return false;
  }
  // A later record for a failed drive must not keep the checkpoint below the start of the journal.
  if (const Lsn lsn = home_.get_format().unjournaled_lsn;
      drive_error_count_ > 0 && submitted_lsn < lsn) {
    open_batch_limit_lsn_ = std::min(open_batch_limit_lsn_, lsn);
  }
  open_batch_ = std::make_unique<HomeBatch>(home_);
  open_batch_time_ = home_.get_context().reactor.get_time();
  writer_.set_batch(open_batch_.get());
  return true;
}

void VolumeDestager::close_batch() {
  scheduler_.end_turn();
  should_close_batch_ = false;
  closed_batch_lsn_ = writer_.get_submitted_lsn();
  closed_batch_ = std::move(open_batch_);
  if (closed_batch_lsn_ == durable_lsn_) {
    closed_batch_.reset();
  }
}

void VolumeDestager::continue_checkpoint() {
  if (should_close_batch_ && closed_batch_ == nullptr) {
    close_batch();
  }
  if (closed_batch_ != nullptr && !commit_runner_.is_running() &&
      writer_.get_completed_lsn() >= closed_batch_lsn_) {
    commit_runner_.start_task(home_.get_context(), closed_batch_->commit(write_loss_count_),
                              [this](DriveStatus status) { finish_commit(status); });
  }
  if (const Lsn lsn = log_.limit_checkpoint(durable_lsn_);
      lsn > log_.get_checkpoint_lsn() && !checkpoint_runner_.is_running()) {
    checkpoint_runner_.start_task(home_.get_context(), persist_checkpoint(lsn),
                                  [this](DriveStatus status) { handle_progress(status); });
  }
}

void VolumeDestager::finish_commit(DriveStatus status) {
  const std::optional<uint64_t> page_index = closed_batch_->get_unreadable_page();
  if (std::exchange(unreadable_page_index_, page_index) != page_index && page_index) {
    log_error(
        "volume {}: destage waits until the block at offset_bytes={} length_bytes={} is readable, "
        "overwritten or discarded",
        log_.get_volume_id(), *page_index * page_bytes, page_bytes);
  }
  durable_lsn_ = status == DriveStatus::ok ? closed_batch_lsn_ : durable_lsn_;
  closed_batch_.reset();
  handle_progress(status);
}

Task<DriveStatus> VolumeDestager::persist_checkpoint(Lsn lsn) {
  checkpoint_commands_.persist_checkpoint(lsn);
  AWAIT_OR_RETURN(checkpoint_commands_.wait_for_commands());
  drive_error_count_ = 0;
  checkpoint_time_ = home_.get_context().reactor.get_time();
  log_.release_through(lsn);
  on_checkpoint_();
  co_return DriveStatus::ok;
}

void VolumeDestager::handle_progress(DriveStatus status) {
  if (status != DriveStatus::ok) {
    if (status == DriveStatus::media_error && !needs_restart_ && drive_error_count_++ == 0) {
      log_error("volume {}: a drive failed its destage, which will be retried",
                log_.get_volume_id());
    }
    needs_restart_ = true;
    retry_time_ = home_.get_context().reactor.get_time() + drive_retry_delay;
    scheduler_.deselect_destager(*this);
  }
  if (restart_if_needed() && status == DriveStatus::ok) {
    continue_checkpoint();
  }
  scheduler_.note_progress();
}

// Writes everything above durable_lsn again. It must not go back further: an unanswered checkpoint
// may have been persisted, and then nothing would repair a block that an older record overwrote.
bool VolumeDestager::restart_if_needed() {
  needs_restart_ |= write_loss_count_ != checkpoint_commands_.get_write_loss_count() ||
                    has_metadata_ != home_.has_metadata();
  if (!needs_restart_ || !writer_.is_idle() || commit_runner_.is_running()) {
    return !needs_restart_;
  }
  needs_restart_ = should_close_batch_ = false;
  write_loss_count_ = checkpoint_commands_.get_write_loss_count();
  has_metadata_ = home_.has_metadata();
  open_batch_.reset();
  closed_batch_.reset();
  writer_.rewind_to(durable_lsn_);
  writer_.set_batch(nullptr);
  if (drive_error_count_ > 0) {
    writer_.deallocate_later_discards();
  }
  return true;
}

}  // namespace dyad
