#include "controller/datapath/volume/comparator.h"

#include "common/format/checksum_table.h"
#include "controller/datapath/queue/request_list.h"

namespace dyad {

bool Comparator::blocks_write(const IoRequest& request, TimePoint now) const {
  if (now >= lock_.expiry_time) {
    return false;
  }
  if (request.operation == IoOperation::compare_and_write) {
    return request.offset_bytes != lock_.offset_bytes || request.length_bytes != lock_.length_bytes;
  }
  return request.offset_bytes < lock_.offset_bytes + lock_.length_bytes &&
         lock_.offset_bytes < request.offset_bytes + request.length_bytes;
}

std::optional<IoStatus> Comparator::compare_sectors(IoRequest& request, TimePoint now) {
  if (now >= lock_.expiry_time) {
    if (snapshot_.status != IoStatus::ok) {
      discard_snapshot();  // The error belongs to an earlier request, and may have ended.
    }
    lock_ = {.offset_bytes = request.offset_bytes,
             .length_bytes = request.length_bytes,
             .last_lsn = log_.get_last_lsn()};
  }
  lock_.expiry_time = now + drain_retention;
  const bool has_snapshot = snapshot_.offset_bytes == request.offset_bytes &&
                            snapshot_.length_bytes == request.length_bytes && !snapshot_.is_raced;
  if ((!has_snapshot && !take_snapshot(request)) || snapshot_.pending_read_count > 0) {
    return std::nullopt;
  }
  lock_ = {};
  if (snapshot_.status != IoStatus::ok) {
    return std::exchange(snapshot_, {}).status;
  }
  const Bytes expected(request.data, request.length_bytes);
  const auto difference = std::ranges::mismatch(expected, contents_).in1;
  request.miscompare_offset = static_cast<uint32_t>(difference - expected.begin());
  return difference == expected.end() ? IoStatus::ok : IoStatus::miscompare;
}

void Comparator::note_started_write(TimePoint now) {
  if (now >= lock_.expiry_time) {
    discard_snapshot();
  }
}

void Comparator::discard_snapshot() {
  if (std::exchange(snapshot_, {}).pending_read_count > 0) {
    reader_->cancel_reads();
  }
}

bool Comparator::take_snapshot(const IoRequest& request) {
  discard_snapshot();
  // Only committed records are readable.
  const bool may_have_uncommitted_record =
      log_.get_commit_lsn() < lock_.last_lsn && log_.may_overlap(request.offset_bytes / page_bytes);
  if (may_have_uncommitted_record || !reader_->can_start_request()) {
    return false;
  }
  const PageLookup lookup =
      log_.read_sectors(request.offset_bytes, std::span(contents_).first(request.length_bytes));
  if (lookup.data_state == DataState::missing) {
    return false;
  }
  snapshot_ = {
      .offset_bytes = request.offset_bytes,
      .length_bytes = request.length_bytes,
      .status = lookup.data_state == DataState::present ? IoStatus::ok : IoStatus::media_error};
  const uint64_t page_offset_bytes = round_down(request.offset_bytes, page_bytes);
  visit_sector_runs(lookup.uncached_sectors, [&](size_t offset_in_page, size_t length_bytes) {
    const uint64_t offset_bytes = page_offset_bytes + offset_in_page;
    snapshot_.pending_read_count += reader_->read(
        offset_bytes, {&contents_[offset_bytes - request.offset_bytes], length_bytes}, 0);
  });
  return true;
}

void Comparator::on_store_read(uint64_t /*tag*/, ReadOutcome outcome) {
  --snapshot_.pending_read_count;
  if (outcome == ReadOutcome::raced) {
    snapshot_.is_raced = true;
  } else if (outcome != ReadOutcome::ok) {
    snapshot_.status = outcome == ReadOutcome::lost ? IoStatus::media_error : IoStatus::busy;
  }
}

}  // namespace dyad
