#include "controller/datapath/home/record_writer.h"

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/log.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

// Host requests wait while the reactor copies and sends a step
// (journal/measurements/longest-wait.md).
constexpr uint32_t step_record_count = 16;
constexpr size_t max_deallocating_discard_count = 64;
// Deallocations leave this many of the connection's commands to the other volumes' writes.
constexpr size_t reserved_command_count = 1024;
constexpr size_t discard_scan_record_count = 2048;

PageRange get_record_pages(const CachedRecord& record) {
  return {record.descriptor.page_index, record.descriptor.get_end_page_index()};
}

}  // namespace

RecordWriter::RecordWriter(HomeStore& home, VolumeLog& log, DestageWindow& window,
                           Callback<void(DriveStatus)> on_progress)
    : home_(home),
      log_(log),
      window_(window),
      on_progress_(std::move(on_progress)),
      port_(home.get_context().background_drives, home.get_target(), *this),
      cursor_(log, log.get_checkpoint_lsn()),
      submitted_lsn_(log.get_checkpoint_lsn()),
      completed_lsn_(submitted_lsn_) {}

RecordWriter::~RecordWriter() {
  for (const Step& step : steps_) {
    window_.record_count -= step.write_count > 0 ? step.record_count : 0;
  }
}

const CachedRecord* RecordWriter::find_unreadable_record() const {
  const CachedRecord* record =
      missing_record_ ? log_.find_record(*missing_record_) : cursor_.get_next();
  return record != nullptr && record->data_state == DataState::unreadable && !is_abandoned(*record)
             ? record
             : nullptr;
}

void RecordWriter::set_batch(HomeBatch* batch) {
  batch_ = batch;
  batch_base_lsn_ = submitted_lsn_;
}

bool RecordWriter::start_step(Lsn last_lsn) {
  Step& step = get_new_step() = {};
  step_limit_lsn_ = last_lsn;
  locked_pages_ = {};
  missing_record_.reset();
  while (port_.can_submit(1) && can_take(cursor_.get_next()) &&
         submit_record(*cursor_.get_next())) {
  }
  const CachedRecord* next = cursor_.get_next();
  submitted_lsn_ = step.last_lsn =
      std::min(last_lsn, next != nullptr ? next->descriptor.lsn - 1 : last_lsn);
  (step.write_count > 0 ? window_.record_count : window_.written_record_count) += step.record_count;
  // A step without commands must not use up the ring while an earlier one is slow.
  if (step.command_count == 0 && ended_step_count_ < begun_step_count_) {
    steps_[(begun_step_count_ - 1) % steps_.size()].last_lsn = step.last_lsn;
  } else {
    ++begun_step_count_;
    end_completed_steps();
  }
  return step.record_count == step_record_count;
}

void RecordWriter::rewind_to(Lsn lsn) {
  DCHECK(is_idle());
  submitted_lsn_ = completed_lsn_ = lsn;
  while (cursor_.get_previous() != nullptr && cursor_.get_previous()->descriptor.lsn > lsn) {
    cursor_.retreat();
  }
}

// The log covers a committed discard's pages until its own turn has been checkpointed.
void RecordWriter::deallocate_later_discards() {
  LogCursor& cursor = discard_cursor_ ? *discard_cursor_ : discard_cursor_.emplace(log_, 0);
  get_new_step() = {.last_lsn = submitted_lsn_};
  for (size_t count = 0; count < discard_scan_record_count; ++count, cursor.advance()) {
    charge_work(record_visit_cost);
    const CachedRecord* record = cursor.get_next();
    if (record == nullptr || record->descriptor.lsn > log_.get_commit_lsn()) {
      break;
    }
    const PageRange pages = get_record_pages(*record);
    if (!record->descriptor.has_sectors() && record->descriptor.lsn > submitted_lsn_ &&
        pages.end <= home_.get_pages().end && !start_deallocation(pages)) {
      break;
    }
  }
  ++begun_step_count_;
  end_completed_steps();
}

bool RecordWriter::can_take(const CachedRecord* record) {
  return get_new_step().record_count < step_record_count && record != nullptr &&
         record->descriptor.lsn <= step_limit_lsn_;
}

// Returns false if the record must wait.
bool RecordWriter::submit_record(CachedRecord& record) {
  const PageRange pages = get_record_pages(record);
  if (pages.end > home_.get_pages().end) {
    log_error("volume {}: record lsn={} lies outside the volume", record.descriptor.volume_id,
              record.descriptor.lsn);
    advance_cursor();
    return true;
  }
  if (!record.descriptor.has_sectors()) {
    return submit_discard(pages);
  }
  if (!is_writable(pages)) {
    return false;
  }
  if (!can_write_directly(record)) {
    return add_partial_page(record);
  }
  if (!log_.verify_data(record)) {
    return false;
  }
  write_adjacent_records();
  return true;
}

bool RecordWriter::submit_discard(PageRange pages) {
  const bool needs_deallocation = batch_ == nullptr || batch_->needs_deallocation();
  if (is_locked(pages) || (needs_deallocation && !start_deallocation(pages))) {
    return false;
  }
  if (batch_ != nullptr) {
    batch_->add_discard(pages);
  }
  advance_cursor();
  return true;
}

bool RecordWriter::start_deallocation(PageRange pages) {
  if (deallocating_.size() == max_deallocating_discard_count ||
      !port_.can_submit(port_.get_max_deallocate_command_count() + reserved_command_count)) {
    return false;
  }
  home_.note_change(pages);
  const uint32_t command_count =
      port_.deallocate(port_.get_layout().get_home_address(pages.first * page_bytes),
                       pages.size() * page_bytes, make_tag(/*is_write=*/false));
  deallocating_.push_back(pages);
  deallocation_count_ += command_count;
  get_new_step().command_count += command_count;
  return true;
}

bool RecordWriter::is_locked(PageRange pages) {
  locked_pages_ = home_.is_locked(pages) ? pages : PageRange();
  return !locked_pages_.empty();
}

bool RecordWriter::is_writable(PageRange pages) {
  return !is_locked(pages) && std::ranges::none_of(deallocating_, [&](PageRange discarded) {
    return discarded.overlaps(pages);
  });
}

// With metadata, only a record that is its page's entire committed content qualifies.
bool RecordWriter::can_write_directly(const CachedRecord& record) const {
  return batch_ == nullptr ||
         (record.descriptor.sector_count == sectors_per_page && !is_abandoned(record) &&
          std::ranges::count(log_.find_latest_records(record.descriptor.page_index), &record) ==
              sectors_per_page);
}

// Writes the next record together with those that continue it within its stripe unit.
void RecordWriter::write_adjacent_records() {
  CachedRecord* first = cursor_.get_next();
  const uint64_t start_offset = first->descriptor.get_volume_offset();
  const uint64_t address = port_.get_layout().get_home_address(start_offset);
  uint64_t length_bytes = 0;
  CachedRecord* next = first;
  do {
    length_bytes += next->descriptor.get_data_bytes();
    advance_cursor();
    cursor_.prefetch_next();
    next = next->next;
  } while (can_take(next) && next->descriptor.has_sectors() &&
           next->descriptor.get_volume_offset() == start_offset + length_bytes &&
           (address + length_bytes) % stripe_unit_bytes != 0 &&
           home_.get_pages().contains(next->descriptor.page_index) &&
           is_writable(get_record_pages(*next)) && can_write_directly(*next) &&
           log_.verify_data(*next));

  Step& step = get_new_step();
  MutableBytes output = port_.begin_write(address, length_bytes, Durability::volatile_cache,
                                          make_tag(/*is_write=*/true));
  for (const CachedRecord* record = first; record != next; record = record->next) {
    const RecordDescriptor& descriptor = record->descriptor;
    const MutableBytes sectors = output.first(descriptor.get_data_bytes());
    log_.copy_sectors(*record, 0, sectors);
    step.has_corrupt_copy |=
        !descriptor.matches_data(sectors.first(descriptor.get_payload_bytes()));
    output = output.subspan(sectors.size());
    if (batch_ != nullptr) {
      // The table gets the checksum that was computed when the host's data arrived.
      batch_->add_whole_page(
          descriptor.page_index, sectors,
          descriptor.kind == RecordKind::data ? descriptor.argument : compute_crc32c(sectors));
    }
  }
  ++step.write_count;
  ++step.command_count;
}

// Copies every committed record of the page, also those of later batches: after an interrupted
// batch, the rest of the page may match no checksum. Records of earlier batches do not count, since
// a checkpoint can release them before this batch is durable.
bool RecordWriter::add_partial_page(const CachedRecord& record) {
  const uint64_t page_index = record.descriptor.page_index;
  const auto latest_records = log_.find_latest_records(page_index);
  if (std::ranges::count(latest_records, &record) == 0 || batch_->has_partial_page(page_index)) {
    advance_cursor();
    return true;
  }
  PartialPage copy;
  for (uint32_t sector = 0, end = 0; sector < sectors_per_page; sector = end) {
    CachedRecord* latest = latest_records[sector];
    while (end < sectors_per_page && latest_records[end] == latest) {
      ++end;
    }
    if (latest == nullptr || latest->descriptor.lsn <= batch_base_lsn_) {
      continue;
    }
    const size_t offset = sector * sector_bytes;
    copy.covered_sectors |= make_sector_mask(sector, end - sector);
    if (is_abandoned(*latest)) {
      copy.lost_sectors |= make_sector_mask(sector, end - sector);
    } else if (!log_.copy_verified_sectors(*latest, offset - latest->descriptor.get_data_offset(),
                                           {&copy.data[offset], end * sector_bytes - offset})) {
      missing_record_ = latest->descriptor;
      return false;
    }
  }
  PartialPage& page = batch_->add_partial_page(page_index);
  page.covered_sectors |= copy.covered_sectors;
  page.lost_sectors = copy.lost_sectors;
  page.data = copy.data;
  advance_cursor();
  return true;
}

void RecordWriter::advance_cursor() {
  charge_work(record_visit_cost + page_copy_cost);
  ++get_new_step().record_count;
  cursor_.advance();
}

bool RecordWriter::is_abandoned(const CachedRecord& record) const {
  return record.data_state == DataState::unreadable && !record.has_journal_read_error &&
         abandons_corrupt_records_ && home_.has_metadata();
}

void RecordWriter::end_completed_steps() {
  for (; ended_step_count_ < begun_step_count_; ++ended_step_count_) {
    const Step& step = steps_[ended_step_count_ % steps_.size()];
    if (step.command_count > 0) {
      return;
    }
    completed_lsn_ = step.last_lsn;
  }
}

void RecordWriter::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  Step& step = steps_[tag / 2 % steps_.size()];
  if (step.has_corrupt_copy && status == DriveStatus::ok) {
    status = DriveStatus::disconnected;  // The destager writes the records again, once repaired.
  }
  const bool is_write = tag % 2 == 1;
  const bool is_last_write = is_write && --step.write_count == 0;
  if (is_last_write) {
    window_.record_count -= step.record_count;
    window_.written_record_count += status == DriveStatus::ok ? step.record_count : 0;
  }
  if (!is_write && --deallocation_count_ == 0) {
    deallocating_.clear();
  }
  if (--step.command_count == 0 || is_last_write || status != DriveStatus::ok) {
    end_completed_steps();
    on_progress_(status);
  }
}

void RecordWriter::check_invariants() const {
  DCHECK_LE(completed_lsn_, submitted_lsn_);
  DCHECK_LE(submitted_lsn_, log_.get_commit_lsn());
  DCHECK_LE(begun_step_count_ - ended_step_count_, steps_.size());
  DCHECK(deallocating_.empty() == (deallocation_count_ == 0));
}

}  // namespace dyad
