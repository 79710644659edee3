#include "controller/datapath/home/home_writer.h"

#include "common/base/checksum.h"

namespace dyad {
namespace {

// With metadata a write-through takes three FUA writes in series, and a record takes one.
constexpr uint64_t min_preferred_write_bytes = 64 * kib;

}  // namespace

bool HomeWriter::can_write(uint64_t offset_bytes, uint64_t length_bytes) const {
  if (!port_.can_start_request()) {
    return false;
  }
  return !home_.has_metadata() ||
         (offset_bytes % page_bytes == 0 && length_bytes % page_bytes == 0 &&
          !home_.is_locked(
              {offset_bytes / page_bytes, (offset_bytes + length_bytes) / page_bytes}));
}

// An interrupted write-through leaves its pages unverified, and is answered `busy` if another write
// overtakes it. So with metadata, or for a host with no other path, it is preferred only while
// destage needs the bandwidth that it saves.
bool HomeWriter::is_preferred(uint64_t length_bytes, bool has_other_path) const {
  return (!home_.has_metadata() && has_other_path) ||
         (length_bytes >= min_preferred_write_bytes && home_.get_context().is_destage_urgent());
}

uint32_t HomeWriter::write(uint64_t offset_bytes, Bytes data, uint64_t tag) {
  if (!home_.has_metadata()) {
    const uint32_t command_count = port_.write(port_.get_layout().get_home_address(offset_bytes),
                                               data, Durability::force_unit_access, tag);
    home_.plain_command_count_ += command_count;
    return command_count;
  }
  const auto job = jobs_.emplace(jobs_.end(), home_);
  for (size_t position = 0; position < data.size(); position += page_bytes) {
    const Bytes page = data.subspan(position, page_bytes);
    job->batch.add_whole_page((offset_bytes + position) / page_bytes, page, compute_crc32c(page));
  }
  job->runner.start_task(home_.get_context(), job->batch.write_through(data),
                         [this, job, tag](DriveStatus status) {
                           jobs_.erase(job);
                           handler_.on_drive_completion(tag, status, {});
                         });
  return 1;
}

void HomeWriter::cancel_writes() {
  jobs_.clear();
  port_.cancel_completions();
  home_.plain_command_count_ = 0;
  home_.note_ended_write();
}

void HomeWriter::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  --home_.plain_command_count_;
  home_.note_ended_write();
  handler_.on_drive_completion(tag, status, data);
}

}  // namespace dyad
