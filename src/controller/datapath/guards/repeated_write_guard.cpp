#include "controller/datapath/guards/repeated_write_guard.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "common/base/limits.h"

namespace dyad {
namespace {

// Covers the first and the last page, which bounds the cost for a large write.
uint32_t compute_sampled_checksum(Bytes data) {
  if (data.size() <= 2 * page_bytes) {
    return compute_crc32c(data);
  }
  return compute_crc32c(data.last(page_bytes), compute_crc32c(data.first(page_bytes)));
}

}  // namespace

RepeatedWriteGuard::Write RepeatedWriteGuard::describe_write(
    const IoRequest& request, TimePoint time, std::optional<uint32_t> page_checksum) {
  const bool has_data = request.operation == IoOperation::write;
  const Bytes data(request.data, has_data ? request.length_bytes : 0);
  DCHECK(!has_data || !page_checksum || *page_checksum == compute_sampled_checksum(data));
  return {.time = time,
          .association_id = request.association_id,
          .start_offset = request.offset_bytes,
          .end_offset = request.offset_bytes + request.length_bytes,
          .host_id = request.host_id,
          .volume_id = request.volume_id,
          .data_checksum = page_checksum ? *page_checksum : compute_sampled_checksum(data),
          .has_data = has_data};
}

bool RepeatedWriteGuard::is_suspect(const IoRequest& request, TimePoint start_time) const {
  return find_match(describe_write(request, start_time), start_time) == Match::overwritten;
}

void RepeatedWriteGuard::record_write(const IoRequest& request, TimePoint start_time, TimePoint now,
                                      std::optional<uint32_t> page_checksum) {
  Write write = describe_write(request, now, page_checksum);
  write.is_repeat = !request.can_prove_liveness && find_match(write, start_time) != Match::none;
  if (history_.size() < history_capacity) {
    history_.push_back(write);
  } else {
    history_[recorded_count_ % history_capacity] = write;
  }
  ++recorded_count_;
}

void RepeatedWriteGuard::clear_history() {
  history_.clear();
  recorded_count_ = 0;
}

RepeatedWriteGuard::Match RepeatedWriteGuard::find_match(const Write& write,
                                                         TimePoint start_time) const {
  Match match = Match::current;
  for (size_t age = 1; write.has_data && age <= history_.size(); ++age) {
    const Write& earlier = history_[(recorded_count_ - age) % history_capacity];
    const bool is_same_host = earlier.host_id == write.host_id;
    const bool is_same_association = is_same_host && earlier.association_id == write.association_id;
    if (earlier.time < start_time || (is_same_association && !earlier.is_repeat)) {
      break;
    }
    if (!is_same_host || earlier.volume_id != write.volume_id ||
        earlier.end_offset <= write.start_offset || write.end_offset <= earlier.start_offset) {
      continue;
    }
    if (earlier.has_data && earlier.data_checksum == write.data_checksum &&
        earlier.start_offset == write.start_offset && earlier.end_offset == write.end_offset) {
      return is_same_association ? Match::none : match;
    }
    match = Match::overwritten;
  }
  return Match::none;
}

}  // namespace dyad
