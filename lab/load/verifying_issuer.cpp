#include "lab/load/verifying_issuer.h"

#include "common/base/limits.h"
#include "common/base/log.h"
#include "lab/history/sector_data.h"

namespace dyad::load {
namespace {

using history::OperationType;
using history::Outcome;

constexpr uint64_t max_logged_failure_count = 10;

history::SectorAddress get_address(const TrackedRequest& request) {
  return {request.volume_key, request.offset_bytes / sector_bytes};
}

uint64_t hash_address(const TrackedRequest& request, uint64_t offset_bytes) {
  return mix_bits(request.volume_key + offset_bytes);
}

bool is_write_of_zeros(const TrackedRequest& request) {
  return request.has_zero_buffer && request.type == OperationType::write;
}

uint64_t get_next_page_offset(uint64_t offset_bytes) {
  return round_up(offset_bytes + 1, page_bytes);
}

}  // namespace

VerifyingIssuer::VerifyingIssuer(Reactor& reactor, host::Initiator& initiator,
                                 history::HistorySink* history, const VerificationOptions& options)
    : reactor_(reactor),
      initiator_(initiator),
      history_(history),
      options_(options),
      next_write_id_(options.first_write_id) {}

void VerifyingIssuer::issue_request(TrackedRequest& request, OperationType type,
                                    const BlockRange& range) {
  request.type = type;
  request.volume = range.volume;
  request.nsid = range.volume->identity.nsid;
  request.volume_key = range.volume->identity.volume_key;
  request.offset_bytes = range.offset_bytes;
  request.length_bytes = range.length_bytes;
  request.write_id = next_write_id_;
  if (is_write_of_zeros(request)) {
    std::memset(request.data, 0, request.length_bytes);
  } else if (type == OperationType::write) {
    history::generate_sectors(get_address(request), next_write_id_++,
                              {request.data, request.length_bytes});
  }
  outstanding_.push_back(request);
  request.first_concurrent_write_id = outstanding_.front()->write_id;
  initiator_.submit(request);
}

bool VerifyingIssuer::finish_request(TrackedRequest& request) {
  const bool is_success = request.status == nvme::CommandStatus::success;
  history::Operation operation =
      make_operation(request, is_success ? Outcome::success : Outcome::error);
  if (is_success && request.type == OperationType::read) {
    verify_read(request);
    operation.contents = contents_;
  } else if (is_success && request.type != OperationType::flush) {
    remember_write(request, operation.completion_time);
  } else if (request.type == OperationType::write) {
    first_failed_write_id_ = std::min(first_failed_write_id_, request.write_id);
  }
  record_operation(request, operation);
  return is_success;
}

void VerifyingIssuer::abandon_requests() {
  initiator_.close();
  while (TrackedRequest* request = outstanding_.front()) {
    record_operation(*request, make_operation(*request, Outcome::abandoned));
  }
}

history::Operation VerifyingIssuer::make_operation(const TrackedRequest& request,
                                                   Outcome outcome) const {
  return {.type = is_write_of_zeros(request) ? OperationType::write_zeroes : request.type,
          .outcome = outcome,
          .nvme_status = static_cast<uint16_t>(request.status),
          .volume_index = request.volume->history_index,
          .first_sector = request.offset_bytes / sector_bytes,
          .sector_count = request.length_bytes / sector_bytes,
          .attempt_count = request.attempt_count,
          .scheduled_time = request.scheduled_time,
          .issue_time = request.issue_time,
          .completion_time = reactor_.get_time(),
          .write_id = request.write_id};
}

void VerifyingIssuer::record_operation(TrackedRequest& request,
                                       const history::Operation& operation) {
  outstanding_.erase(request);
  if (history_ != nullptr) {
    history_->record_operation(operation);
  }
  totals_.retried_count += request.attempt_count > 1 ? 1 : 0;
  if (operation.outcome != Outcome::success &&
      ++totals_.host_error_count <= max_logged_failure_count) {
    log_error("host error: volume={} offset_bytes={}: {}", request.volume->name,
              request.offset_bytes, describe_failure(operation));
  }
  if (request.is_measured) {
    totals_.waits.add_wait(operation.completion_time - operation.scheduled_time);
    (request.type == OperationType::read ? totals_.read_count : totals_.write_count) +=
        request.length_bytes > 0 ? 1 : 0;
    totals_.transferred_bytes += request.length_bytes;
    totals_.first_time = std::min(totals_.first_time, operation.scheduled_time);
    totals_.last_time = operation.completion_time;
  }
}

void VerifyingIssuer::remember_write(const TrackedRequest& request, TimePoint completion_time) {
  const uint64_t end = request.offset_bytes + std::min(request.length_bytes, max_transfer_bytes);
  for (uint64_t offset = request.offset_bytes; offset < end;
       offset = get_next_page_offset(offset)) {
    const uint64_t address_hash = hash_address(request, offset);
    get_acknowledged_write(address_hash) = {address_hash, completion_time,
                                            request.first_concurrent_write_id};
  }
}

void VerifyingIssuer::verify_read(const TrackedRequest& request) {
  history::identify_sectors(get_address(request), {request.data, request.length_bytes}, contents_,
                            options_.allow_foreign_data);
  const char* failure = nullptr;
  uint64_t offset = request.offset_bytes;
  for (const history::SectorRun& run : contents_) {
    for (const uint64_t end = offset + run.sector_count * sector_bytes; offset < end;
         offset = std::min(get_next_page_offset(offset), end)) {
      failure = is_stale(request, offset, run.write_id) ? "stale" : failure;
    }
    failure = run.write_id == history::corrupt_contents ? "corrupt or foreign" : failure;
    failure = run.write_id == history::misdirected_contents ? "misdirected" : failure;
  }
  if (failure != nullptr && ++totals_.verification_failure_count <= max_logged_failure_count) {
    log_error("verification failed: {} data in {} bytes of {} at offset {}", failure,
              request.length_bytes, request.volume->name, request.offset_bytes);
  }
}

bool VerifyingIssuer::is_stale(const TrackedRequest& request, uint64_t offset_bytes,
                               history::WriteId write_id) {
  const uint64_t address_hash = hash_address(request, offset_bytes);
  const AcknowledgedWrite& write = get_acknowledged_write(address_hash);
  if (write.address_hash != address_hash || write.completion_time >= request.issue_time) {
    return false;
  }
  if (write_id >= options_.first_write_id && write_id < next_write_id_) {
    return write_id < std::min(write.first_concurrent_write_id, first_failed_write_id_);
  }
  return options_.is_exclusive &&
         (write_id != history::zero_contents || !options_.has_zeroing_writes);
}

}  // namespace dyad::load
