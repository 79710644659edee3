#include "controller/datapath/volume/write_through.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// Bounds the cost of the overlap checks.
constexpr size_t max_request_count = 64;

void require_record(IoRequest& request) {
  request.progress.requires_record = true;
  request.progress.is_partly_written = true;
}

}  // namespace

bool WriteThrough::can_start(const IoRequest& request) const {
  return writer_ != nullptr && request.operation == IoOperation::write &&
         !request.progress.requires_record && requests_.size() < max_request_count &&
         writer_->can_write(request.offset_bytes, request.length_bytes);
}

bool WriteThrough::is_preferred(const IoRequest& request) const {
  return writer_->is_preferred(request.length_bytes, !has_no_other_path(request));
}

void WriteThrough::start_write(IoRequest& request) {
  requests_.push_back(request);
  request.progress.drive_command_count = writer_->write(
      request.offset_bytes, {request.data, request.length_bytes}, to_drive_tag(request));
}

void WriteThrough::abandon_requests(AbandonScope scope) {
  if (writer_ != nullptr) {
    writer_->cancel_writes();
  }
  while (!requests_.empty()) {
    IoRequest& request = requests_.pop_front();
    if (should_abandon(request, scope)) {
      complete_request(request, IoStatus::busy);
    } else {
      require_record(request);
      queued_writes_.insert_after(nullptr, request);
      on_progress_();
    }
  }
}

void WriteThrough::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  IoRequest& request = from_drive_tag(tag);
  if (status == DriveStatus::media_error ||
      (status != DriveStatus::ok && has_no_other_path(request))) {
    require_record(request);
  } else if (status != DriveStatus::ok) {
    request.status = IoStatus::busy;
  }
  if (--request.progress.drive_command_count > 0) {
    return;
  }
  requests_.erase(request);
  if (request.status != IoStatus::ok) {
    complete_request(request, request.status);
  } else if (request.progress.requires_record) {
    queued_writes_.insert_after(nullptr, request);
  } else {
    complete_request(request, revocations_.get_write_status(request));
  }
  DEBUG_ONLY(check_invariants());
  on_progress_();
}

void WriteThrough::check_invariants() const {
  DCHECK_LE(requests_.size(), max_request_count);
  DCHECK(requests_.empty() || requests_.front()->progress.drive_command_count > 0);
}

}  // namespace dyad
