#include "controller/datapath/volume/write_through.h"

namespace dyad {
namespace {

// Bounds the cost of the overlap checks.
constexpr size_t max_request_count = 64;

}  // namespace

bool WriteThrough::can_start(const IoRequest& request) const {
  return request.operation == IoOperation::write && !request.progress.requires_record &&
         requests_.size() < max_request_count && port_.can_start_request();
}

void WriteThrough::start_write(IoRequest& request) {
  requests_.push_back(request);
  request.progress.drive_command_count = port_.write(
      port_.get_layout().get_home_address(request.offset_bytes),
      {request.data, request.length_bytes}, Durability::force_unit_access, to_drive_tag(request));
}

void WriteThrough::abandon_requests() {
  port_.cancel_completions();
  complete_requests(requests_, IoStatus::busy);
}

void WriteThrough::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  IoRequest& request = from_drive_tag(tag);
  if (status == DriveStatus::media_error) {
    request.progress.requires_record = true;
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
  on_progress_();
}

}  // namespace dyad
