#include "controller/datapath/volume/read_path.h"

#include "common/base/check.h"
#include "controller/datapath/volume/cached_ranges.h"

namespace dyad {
namespace {

constexpr size_t max_overlap_check_count = 64;

}  // namespace

ReadPath::ReadPath(ShardContext& shard, VolumeLog& log, BackingStore& store,
                   const VolumeAssignment& assignment, const RequestList& blocking_writes,
                   Callback<void()> on_progress)
    : shard_(shard),
      log_(log),
      store_(store),
      assignment_(assignment),
      blocking_writes_(blocking_writes),
      on_progress_(std::move(on_progress)),
      port_(shard.foreground_drives, assignment.target, *this),
      reader_(store.create_reader(*this)) {}

void ReadPath::start_read(IoRequest& request) {
  request.progress.issued_bytes = 0;
  continue_read(request);
}

bool ReadPath::poll() {
  DEBUG_ONLY(check_invariants());
  while (!queued_.empty() && has_expired(*queued_.front(), port_.get_time())) {
    stalled_.push_back(queued_.pop_front());
  }
  for (size_t count = stalled_.size(); count > 0; --count) {
    IoRequest& request = stalled_.pop_front();
    if (request.progress.drive_command_count == 0 && has_expired(request, port_.get_time())) {
      std::erase(raced_, &request);
      complete_request(request, IoStatus::busy);
    } else {
      continue_read(request);
    }
  }
  if (!unconfirmed_.empty() &&
      unconfirmed_.back()->progress.awaited_sequence == next_confirmation_tag_) {
    if (!port_.can_submit(1)) {
      return true;
    }
    port_.confirm_epoch(next_confirmation_tag_++);
  }
  return !stalled_.empty() || !queued_.empty();
}

void ReadPath::abandon_requests() {
  port_.cancel_completions();
  reader_->cancel_reads();
  raced_.clear();
  for (RequestList* requests : {&queued_, &stalled_, &in_flight_, &unconfirmed_}) {
    complete_requests(*requests, IoStatus::busy);
  }
}

void ReadPath::confirm_failure(IoRequest& request, IoStatus status) {
  request.status = status;
  request.progress.awaited_sequence = next_confirmation_tag_;
  unconfirmed_.push_back(request);
}

bool ReadPath::conflicts_with(const IoRequest& write) const {
  return !queued_.empty() || stalled_.size() + in_flight_.size() > max_overlap_check_count ||
         overlaps_any(stalled_, write) || overlaps_any(in_flight_, write);
}

void ReadPath::continue_read(IoRequest& request) {
  if (!gather_sectors(request) || !confirm_epoch(request)) {
    (reader_->can_start_request() ? stalled_ : queued_).push_back(request);
  }
}

bool ReadPath::gather_sectors(IoRequest& request) {
  if (log_.get_commit_lsn() < request.progress.awaited_sequence ||
      overlaps_any(blocking_writes_, request)) {
    return false;
  }
  if (uses_version_query(request.operation)) {
    return request.progress.issued_bytes == request.length_bytes || execute_query(request);
  }
  Run run;
  while (request.progress.issued_bytes < request.length_bytes && gather_page(request, run)) {
  }
  read_from_drives(request, run);
  return request.progress.issued_bytes == request.length_bytes;
}

VersionState ReadPath::prepare_versions(const IoRequest& request) {
  const VersionQuery& query = request.query;
  if (request.operation == IoOperation::report_ranges && query.version_id == 0 &&
      query.base_version_id == 0) {
    return VersionState::stored;
  }
  VersionStore* versions = store_.get_version_store();
  if (versions == nullptr || query.version_id == 0) {
    return VersionState::absent;
  }
  return std::max(versions->prepare_version(query.version_id),
                  query.base_version_id != 0 ? versions->prepare_version(query.base_version_id)
                                             : VersionState::stored);
}

bool ReadPath::execute_query(IoRequest& request) {
  const VersionQuery& query = request.query;
  const bool is_report = request.operation == IoOperation::report_ranges;
  const VersionState state = prepare_versions(request);
  if (state == VersionState::pending || !reader_->can_start_request()) {
    return false;
  }
  IoRequest::Progress& progress = request.progress;
  if (state == VersionState::absent) {
    request.status = IoStatus::no_such_version;
  } else {
    progress.drive_command_count =
        is_report
            ? report_ranges(request)
            : reader_->read_version(query.version_id, request.offset_bytes,
                                    {request.data, request.length_bytes}, to_drive_tag(request));
  }
  progress.has_drive_command = progress.drive_command_count > 0;
  progress.issued_bytes = static_cast<uint32_t>(request.length_bytes);
  return true;
}

// The store and the log are examined in one callback, so destage cannot move a block between them.
uint32_t ReadPath::report_ranges(IoRequest& request) {
  const uint64_t first_page_index = request.offset_bytes / page_bytes;
  RangeReport& report = RangeReport::create_in(request.data);
  const uint32_t command_count =
      reader_->find_ranges(request.query, first_page_index, report, to_drive_tag(request));
  if (command_count == 0 && !reads_snapshot(request)) {
    apply_cached_ranges(log_, first_page_index, report);
  }
  return command_count;
}

bool ReadPath::gather_page(IoRequest& request, Run& run) {
  uint32_t& issued_bytes = request.progress.issued_bytes;
  const uint64_t offset_bytes = request.offset_bytes + issued_bytes;
  const uint64_t byte_count =
      std::min(request.length_bytes - issued_bytes, page_bytes - offset_bytes % page_bytes);
  const PageLookup lookup =
      log_.read_sectors(offset_bytes, {request.data + issued_bytes, byte_count});
  if (lookup.data_state == DataState::unreadable) {
    request.status = IoStatus::media_error;
    issued_bytes = static_cast<uint32_t>(request.length_bytes);
    return true;
  }
  if (lookup.data_state == DataState::missing ||
      (lookup.uncached_sectors != 0 && !reader_->can_start_request())) {
    return false;
  }
  for (SectorMask sectors = lookup.uncached_sectors; sectors != 0; sectors &= sectors - 1) {
    const uint64_t start_bytes = round_down(offset_bytes, page_bytes) +
                                 std::countr_zero(sectors) * sector_bytes - request.offset_bytes;
    if (start_bytes != run.start_bytes + run.length_bytes) {
      read_from_drives(request, std::exchange(run, {.start_bytes = start_bytes}));
    }
    run.length_bytes += sector_bytes;
  }
  issued_bytes += static_cast<uint32_t>(byte_count);
  return true;
}

void ReadPath::read_from_drives(IoRequest& request, const Run& run) {
  if (run.length_bytes > 0) {
    const uint32_t command_count =
        reader_->read(request.offset_bytes + run.start_bytes,
                      {request.data + run.start_bytes, run.length_bytes}, to_drive_tag(request));
    request.progress.drive_command_count += command_count;
    request.progress.has_drive_command |= command_count > 0;
  }
}

// Makes a fully gathered read wait for its confirmation. Returns false if none can begin now.
bool ReadPath::confirm_epoch(IoRequest& request) {
  if (!request.progress.has_drive_command) {
    const RecoveryRecord& record = assignment_.record;
    if (record.has_partner() && shard_.link != nullptr &&
        shard_.link->get_session_id() == record.session_id) {
      request.progress.awaited_sequence = shard_.link->request_probe();
      shard_.unconfirmed_reads.push_back(request);
      return true;
    }
    if (!port_.can_start_request()) {
      return false;
    }
    request.progress.awaited_sequence = next_confirmation_tag_;
    unconfirmed_.push_back(request);
    return true;
  }
  if (request.progress.drive_command_count > 0) {
    in_flight_.push_back(request);
  } else {
    finish_read(request);
  }
  return true;
}

void ReadPath::finish_read(IoRequest& request) {
  // A merge may have dropped a deleted version's entries while the lookup waited.
  if (reads_snapshot(request) && prepare_versions(request) == VersionState::absent) {
    request.status = IoStatus::no_such_version;
  }
  if (std::erase(raced_, &request) > 0 && request.status == IoStatus::ok) {
    request.progress.issued_bytes = 0;
    request.progress.has_drive_command = false;
    stalled_.push_back(request);
  } else {
    complete_request(request, request.status);
  }
  on_progress_();
}

// A confirmation covers every read that was gathered before it was sent.
void ReadPath::complete_confirmed_reads(uint64_t tag, IoStatus status) {
  while (!unconfirmed_.empty() && unconfirmed_.front()->progress.awaited_sequence <= tag) {
    IoRequest& request = unconfirmed_.pop_front();
    complete_request(request, status == IoStatus::ok ? request.status : status);
  }
  on_progress_();
}

void ReadPath::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  complete_confirmed_reads(tag, status == DriveStatus::ok ? IoStatus::ok : IoStatus::busy);
}

void ReadPath::on_store_read(uint64_t tag, ReadOutcome outcome) {
  IoRequest& request = from_drive_tag(tag);
  if (outcome == ReadOutcome::raced) {
    raced_.push_back(&request);
  } else if (outcome != ReadOutcome::ok) {
    request.status = outcome == ReadOutcome::lost ? IoStatus::media_error : IoStatus::busy;
  }
  if (--request.progress.drive_command_count == 0 &&
      request.progress.issued_bytes == request.length_bytes) {
    finish_read(in_flight_.erase(request));
  }
}

void ReadPath::check_invariants() const {
  DCHECK(in_flight_.empty() || in_flight_.front()->progress.drive_command_count > 0);
  DCHECK(unconfirmed_.empty() ||
         unconfirmed_.back()->progress.awaited_sequence <= next_confirmation_tag_);
}

}  // namespace dyad
