#include "controller/datapath/journal/copy_reader.h"

#include "common/base/volume_scope.h"

namespace dyad {

void CopyReader::request_data(const RecordDescriptor& descriptor) {
  reads_.try_emplace(descriptor.lsn, DataRead{.descriptor = descriptor});
}

bool CopyReader::poll() {
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    DataRead& read = (entry++)->second;  // submit_read may erase it.
    if (!read.is_submitted) {
      submit_read(read);
    }
  }
  return !reads_.empty();
}

void CopyReader::submit_read(DataRead& read) {
  if (read.descriptor.get_payload_bytes() == 0) {
    complete_read(read.descriptor, Finding::intact, {});
    return;
  }
  const CopyLocation copy = locate_copy(read.descriptor, read.copy_index);
  if (copy.finding == Finding::absent || copy.finding == Finding::corrupt) {
    complete_read(read.descriptor, copy.finding == Finding::absent ? read.failure : copy.finding,
                  {});
  } else if (copy.finding == Finding::intact && copy.port->can_submit(1) &&
             copy.port->get_time() >= read.retry_time) {
    read.is_submitted = true;
    read.digest = copy.digest;
    read.may_have_unread_mark = copy.may_have_unread_mark;
    read.retry_time = copy.port->get_time() + drive_retry_delay;
    copy.port->read(copy.address, read.descriptor.get_payload_bytes(), read.descriptor.lsn);
  }
}

void CopyReader::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  DataRead& read = reads_.at(tag);
  const VolumeScope scope(read.descriptor.volume_id);  // All volumes share the ports of the pool.
  read.is_submitted = false;
  if (status == DriveStatus::ok && read.descriptor.matches_data(data) &&
      matches_digest(data, read.digest)) {
    complete_read(read.descriptor, Finding::intact, data);
  } else if (status == DriveStatus::ok || status == DriveStatus::media_error) {
    ++read.copy_index;
    read.retry_time = TimePoint::min();
    if (status == DriveStatus::media_error || read.may_have_unread_mark) {
      read.failure = Finding::corrupt;
    }
  }
}

void CopyReader::complete_read(RecordDescriptor descriptor, Finding finding, Bytes data) {
  reads_.erase(descriptor.lsn);
  if (on_data) {
    on_data(descriptor, finding, data);
  }
}

}  // namespace dyad
