// The state of a DriveFile. drive_file_io.cpp and drive_file_label.cpp have its other members.
#include "enclosure/server/drive_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include "common/base/log.h"
#include "enclosure/server/store_copy_format.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {

DriveFile::DriveFile(std::shared_ptr<Medium> medium, uint64_t start_offset,
                     const MediaIdentity& identity, uint32_t drive_index)
    : medium_(std::move(medium)),
      start_offset_(start_offset),
      identity_(identity),
      drive_index_(drive_index),
      name_(medium_->is_device ? fmt::format("drive {} on {}", drive_index, medium_->path)
                               : medium_->path) {}

StatusOr<std::unique_ptr<DriveFile>> DriveFile::open(std::shared_ptr<Medium> medium,
                                                     uint64_t start_offset,
                                                     const MediaIdentity& identity,
                                                     uint32_t drive_index) {
  std::unique_ptr<DriveFile> drive(
      new DriveFile(std::move(medium), start_offset, identity, drive_index));
  RETURN_IF_ERROR(drive->sync());
  ASSIGN_OR_RETURN(drive->initial_counters_, drive->read_label());
  ASSIGN_OR_RETURN(drive->initial_sync_sector_, drive->read_sync_sector());
  drive->initial_deletions_ = drive->read_deletions();
  drive->min_change_count_ = drive->initial_counters_.change_count;
  drive->initial_state_.incarnation = drive->incarnation_;
  return drive;
}

std::unique_ptr<DriveFile> DriveFile::make_absent(std::shared_ptr<Medium> medium,
                                                  uint64_t start_offset,
                                                  const MediaIdentity& identity,
                                                  uint32_t drive_index, const Status& cause) {
  std::unique_ptr<DriveFile> drive(
      new DriveFile(std::move(medium), start_offset, identity, drive_index));
  drive->reject_initial_state(cause);
  return drive;
}

void DriveFile::reject_initial_state(const Status& cause) {
  initial_state_ = {.status = cause};
  initial_counters_ = {};
  initial_deletions_.clear();
  is_absent_ = true;
  absence_cause_ = cause;
}

void DriveFile::set_absent(const Status& cause) {
  const std::lock_guard lock(last_error_mutex_);
  is_absent_ = true;
  if (std::exchange(absence_cause_, cause) != cause) {
    log_warning("drive {} is absent: {}", drive_index_, get_message(cause));
  }
}

void DriveFile::set_present() {
  log_info("{} is present, with incarnation={}", name_, incarnation_.load());
  const std::lock_guard lock(last_error_mutex_);
  absence_cause_ = {};
  is_absent_ = false;
  ++return_count_;
}

Status DriveFile::check_present() const {
  if (!is_absent_) {
    return {};
  }
  const std::lock_guard lock(last_error_mutex_);
  return {absence_cause_.code(), absence_cause_.message()};  // Threads share no reference count.
}

void DriveFile::raise_min_change_count(uint64_t change_count) {
  min_change_count_ = std::max(min_change_count_.load(), change_count);
}

Status DriveFile::check_not_older(const DriveFile& opened) const {
  const uint64_t change_count = opened.initial_counters_.change_count;
  return change_count >= min_change_count_
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "{} is an old copy: it has change_count={}, expected at least {}", name_,
                          change_count, min_change_count_.load());
}

void DriveFile::adopt_label(const DriveFile& opened) {
  {
    const std::scoped_lock lock(label_page_mutex_, layout_mutex_);
    incarnation_ = opened.incarnation_.load();
    min_change_count_ = opened.initial_counters_.change_count;
    durable_write_count_ = {};
    is_overwritten_ = false;
    extend_formatted_file(*layout_);
  }
  check_file().IgnoreError();
}

void DriveFile::set_layout(DriveLayout layout) {
  const std::lock_guard lock(layout_mutex_);
  if (!is_absent_) {
    extend_formatted_file(layout);
  }
  layout_ = &layouts_.emplace_back(std::move(layout));
}

Status DriveFile::remove_use() {
  const std::lock_guard copy_lock(copy_mutex_);
  {
    const std::lock_guard lock(layout_mutex_);
    const bool is_extended = layout_.exchange(nullptr) != nullptr ||
                             std::exchange(initial_state_.has_extended_file, false);
    if (!medium_->is_device && is_extended && !is_absent_ &&
        ::ftruncate(medium_->file.get(), static_cast<off_t>(identity_.drive_bytes + page_bytes)) !=
            0) {
      return make_errno_error("cannot truncate " + name_);
    }
  }
  RETURN_IF_ERROR(check_file());
  RETURN_IF_ERROR(reset_incarnation());
  return sync();
}

// After a failure, the file has the wrong size.
void DriveFile::extend_formatted_file(const DriveLayout& layout) const {
  if (!medium_->is_device && medium_->get_size() == layout.copy_offset &&
      ::ftruncate(medium_->file.get(),
                  static_cast<off_t>(layout.copy_offset + get_copy_bytes(identity_.drive_bytes))) !=
          0) {
    log_error("{}", get_message(make_errno_error("cannot extend " + name_)));
  }
}

Status DriveFile::check_file() {
  const bool is_replaced = !medium_->is_device && medium_->entry.is_replaced();
  Status size_status = check_size();
  // All reactors read these flags, so they are written only when they change.
  if (is_replaced != is_replaced_ || size_status.ok() == had_wrong_size_) {
    is_replaced_ = is_replaced;
    had_wrong_size_ = !size_status.ok();
  }
  return is_replaced ? make_replacement_error() : size_status;
}

Status DriveFile::make_replacement_error() const {
  return make_error(StatusCode::kDataLoss, "{} was removed or replaced while it was in use", name_);
}

Status DriveFile::check_operation(const DriveOperation& operation) const {
  return operation.is_redundant && !had_wrong_size_
             ? check_recorded_faults(operation.changes_drive())
             : check_usable(operation.changes_drive());
}

Status DriveFile::check_usable(bool changes_drive) const {
  RETURN_IF_ERROR(check_recorded_faults(changes_drive));
  return check_size();
}

Status DriveFile::check_recorded_faults(bool changes_drive) const {
  if (has_injected_failure_.load(std::memory_order_relaxed)) {
    return make_error(StatusCode::kDataLoss, "{} has an injected failure", name_);
  }
  RETURN_IF_ERROR(check_present());
  if (changes_drive && is_replaced_.load(std::memory_order_relaxed)) {
    return make_replacement_error();
  }
  if (is_overwritten_.load(std::memory_order_relaxed)) {
    return make_error(StatusCode::kDataLoss,
                      "{} was overwritten with an old copy or other data while it was in use",
                      name_);
  }
  return {};
}

Status DriveFile::check_size() const {
  if (medium_->is_device || compare_size().ok()) {
    return {};
  }
  const std::lock_guard lock(layout_mutex_);  // set_layout may be extending the file.
  return compare_size();
}

// With a DriveUse, a file may be larger, since it grows before the pool does.
Status DriveFile::compare_size() const {
  const DriveLayout* layout = get_layout();
  const uint64_t expected_bytes =
      layout != nullptr ? layout->medium_bytes : identity_.drive_bytes + page_bytes;
  const uint64_t file_bytes = medium_->get_size();
  return file_bytes == expected_bytes || (layout != nullptr && file_bytes > expected_bytes)
             ? Status()
             : make_error(StatusCode::kDataLoss, "{} has {} bytes, expected {}", name_, file_bytes,
                          expected_bytes);
}

// It reads the label, because a read of a hole does not reach the device.
Status DriveFile::probe_medium() {
  if (is_overwritten_) {
    const StatusOr<LabelCounters> present = read_label();
    if (present.ok() && present->change_count >= min_change_count_) {
      is_overwritten_ = false;
    }
  }
  RETURN_IF_ERROR(check_usable(/*changes_drive=*/true));
  AlignedPage page;
  return read_blocks(start_offset_ + identity_.drive_bytes,
                     MutableBytes(page.bytes).first(medium_->block_bytes));
}

std::optional<uint64_t> DriveFile::find_allocated_bytes() const {
  struct stat attributes{};
  if (medium_->is_device || ::fstat(medium_->file.get(), &attributes) != 0) {
    return std::nullopt;
  }
  return static_cast<uint64_t>(attributes.st_blocks) * S_BLKSIZE;
}

std::string DriveFile::get_last_error() const {
  const std::lock_guard lock(last_error_mutex_);
  return last_error_;
}

Status DriveFile::report_error(Status error) {
  if (is_absent_) {
    return error;
  }
  if (!absl::IsResourceExhausted(error)) {
    const std::lock_guard lock(last_error_mutex_);
    last_error_ = get_message(error);
    ++error_count_;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (now >= next_log_time_.load()) {
    next_log_time_ = now + 1s;
    log_error("{}", get_message(error));
  }
  return error;
}

}  // namespace dyad::enclosure
