#include "controller/datapath/journal/ring_space.h"

#include "enclosure/server/xtrace.h"
namespace dyad {
namespace {

// Bounds the time for which one deallocation occupies the enclosure.
constexpr uint64_t max_trim_record_count = 1024;
// How far below the checkpoint the previous owner may have left the journal allocated.
constexpr uint64_t inherited_record_count = 2 * max_trim_record_count;

}  // namespace

RingSpace::RingSpace(const VolumeLog& log, DriveQueue& queue, const DriveTarget& target)
    : log_(log),
      port_(queue, target, *this),
      used_start_lsn_(
          round_down(subtract_saturating(log.get_checkpoint_lsn(), inherited_record_count),
                     journal_capacity_granularity)) {
  mark_used();
}

Lsn RingSpace::get_limit_lsn(Lsn journal_start_lsn) const {
  const Lsn first_live_lsn = round_down(std::max(journal_start_lsn, log_.get_checkpoint_lsn() + 1),
                                        journal_capacity_granularity);
  return std::min(first_live_lsn, trim_start_lsn_.value_or(first_live_lsn)) +
         port_.get_layout().journal_record_capacity;
}

bool RingSpace::trim() {
  if (KNOB("K_NOTRIM", 0)) return false;
  if (command_count_ > 0 || !port_.can_submit(2 * port_.get_max_deallocate_command_count())) {
    return trim_start_lsn_.has_value();
  }
  const VolumeLayout& layout = port_.get_layout();
  const uint64_t capacity = layout.journal_record_capacity;
  // Skip the positions that the ring has reused, or will soon.
  const Lsn reused_end_lsn = subtract_saturating(log_.get_last_lsn(), capacity * 3 / 4);
  const Lsn start_lsn =
      std::max(used_start_lsn_, round_up(reused_end_lsn, journal_capacity_granularity));
  const Lsn end_lsn =
      std::min({round_down(log_.get_checkpoint_lsn() + 1, journal_capacity_granularity),
                round_up(used_end_lsn_, journal_capacity_granularity),
                round_up(start_lsn + 1, capacity), start_lsn + max_trim_record_count});
  if (start_lsn < end_lsn) {
    const uint64_t record_count = end_lsn - start_lsn;
    trim_start_lsn_ = trim_start_lsn_.value_or(start_lsn);
    command_count_ = port_.deallocate(layout.get_descriptor_address(start_lsn),
                                      record_count * descriptor_bytes, end_lsn);
    command_count_ += port_.deallocate(layout.get_journal_page_address(start_lsn),
                                       record_count * page_bytes, end_lsn);
  } else if (trim_start_lsn_) {
    // A reply on this connection shows that the commands of the lost one have ended.
    port_.confirm_epoch(used_start_lsn_);
    command_count_ = 1;
  }
  return command_count_ > 0;
}

void RingSpace::on_drive_completion(uint64_t end_lsn, DriveStatus status, Bytes /*data*/) {
  if (status == DriveStatus::disconnected) {
    port_.cancel_completions();
    command_count_ = 0;
  } else if (--command_count_ == 0) {
    // A deallocation that failed only wastes space, so it is not repeated.
    used_start_lsn_ = end_lsn;
    trim_start_lsn_.reset();
  }
}

}  // namespace dyad
