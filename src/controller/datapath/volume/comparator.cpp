#include "controller/datapath/volume/comparator.h"

namespace dyad {

std::optional<IoStatus> Comparator::compare_sectors(IoRequest& request) {
  const bool has_snapshot = snapshot_.offset_bytes == request.offset_bytes &&
                            snapshot_.length_bytes == request.length_bytes;
  if ((!has_snapshot && !take_snapshot(request)) || snapshot_.unread_sectors != 0) {
    return std::nullopt;
  }
  if (snapshot_.status != IoStatus::ok) {
    return std::exchange(snapshot_, {}).status;
  }
  const Bytes expected(request.data, request.length_bytes);
  const auto difference = std::ranges::mismatch(expected, contents_).in1;
  request.miscompare_offset = static_cast<uint32_t>(difference - expected.begin());
  return difference == expected.end() ? IoStatus::ok : IoStatus::miscompare;
}

void Comparator::discard_snapshot() {
  if (std::exchange(snapshot_, {}).unread_sectors != 0) {
    port_.cancel_completions();
  }
}

bool Comparator::take_snapshot(const IoRequest& request) {
  discard_snapshot();
  // Only committed records are readable.
  const bool may_have_uncommitted_record = log_.get_commit_lsn() < log_.get_last_lsn() &&
                                           log_.may_overlap(request.offset_bytes / page_bytes);
  if (may_have_uncommitted_record || !port_.can_start_request()) {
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
      .unread_sectors = lookup.uncached_sectors,
      .status = lookup.data_state == DataState::present ? IoStatus::ok : IoStatus::media_error};
  if (snapshot_.unread_sectors != 0) {
    port_.read(port_.get_layout().get_home_address(request.offset_bytes), request.length_bytes, 0);
  }
  return true;
}

void Comparator::on_drive_completion(uint64_t /*tag*/, DriveStatus status, Bytes data) {
  const SectorMask unread_sectors = std::exchange(snapshot_.unread_sectors, 0);
  if (status != DriveStatus::ok) {
    snapshot_.status = status == DriveStatus::media_error ? IoStatus::media_error : IoStatus::busy;
    return;
  }
  for (SectorMask sectors = unread_sectors; sectors != 0; sectors &= sectors - 1) {
    const size_t offset = static_cast<size_t>(std::countr_zero(sectors)) * sector_bytes -
                          snapshot_.offset_bytes % page_bytes;
    std::memcpy(&contents_[offset], &data[offset], sector_bytes);
  }
}

}  // namespace dyad
