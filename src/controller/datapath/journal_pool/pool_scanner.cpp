#include "controller/datapath/journal_pool/pool_scanner.h"

namespace dyad {
namespace {

// What follows a blank header tells one that was never written from one that was destroyed, even
// together with its page.
constexpr uint32_t header_read_bytes = 2 * page_bytes;
constexpr uint32_t index_read_bytes = 32 * kib;
// One window of groups can be damaged, and a further one can be unwritten.
constexpr uint32_t max_group_gap_bytes = 2 * PoolScanner::window_bytes;

bool has_nonzero_byte(Bytes data) {
  static constexpr std::array<std::byte, header_read_bytes> zeros{};
  return view_text(data) != view_text(Bytes(zeros).first(data.size()));
}

}  // namespace

PoolScanner::PoolScanner(DriveQueue& queue, const PoolAssignment& pool, uint32_t shard_index,
                         std::vector<SegmentId> segments, PoolScanHandler& handler)
    : layout_(pool.layout),
      shard_index_(shard_index),
      handler_(handler),
      ports_{DrivePort(queue, pool.halves[0], *this), DrivePort(queue, pool.halves[1], *this)},
      remaining_segments_(std::move(segments)) {}

bool PoolScanner::poll() {
  bool is_scanning = false;
  for (size_t scan_index = 0; scan_index < scans_.size(); ++scan_index) {
    SegmentScan& scan = scans_[scan_index];
    if (scan.step == Step::idle && !remaining_segments_.empty()) {
      scan = {.step = Step::segment_header, .segment = remaining_segments_.back()};
      remaining_segments_.pop_back();
    }
    if (scan.step != Step::idle) {
      is_scanning = true;
      submit_read(scan_index);
    }
  }
  return is_scanning;
}

bool PoolScanner::may_have_missed_commits() const {
  return unread_group_drives_.any() && unread_index_drives_.any() &&
         (unread_group_drives_ | unread_index_drives_).count() > 1;
}

void PoolScanner::submit_read(size_t scan_index) {
  SegmentScan& scan = scans_[scan_index];
  DrivePort& port = ports_[to_index(scan.segment.slot)];
  if (scan.is_submitted || !port.can_submit(1) || port.get_time() < retry_time_) {
    return;
  }
  scan.is_submitted = true;
  const SegmentLocation location(layout_, scan.segment.slot, shard_index_, scan.segment.index);
  const bool is_index = scan.step == Step::index_header || scan.step == Step::index;
  scan.address = is_index ? location.get_index_address(scan.offset)
                          : location.get_segment_address(scan.offset);
  uint32_t length_bytes = header_read_bytes;
  if (scan.step == Step::index) {
    length_bytes = get_index_read_end(scan) - scan.offset;
  } else if (scan.step == Step::groups) {
    length_bytes = layout_.get_chunk_bytes();
  }
  port.read(scan.address, length_bytes, scan_index);
}

uint32_t PoolScanner::get_drive_index(const SegmentScan& scan) const {
  const VolumeLayout& half = ports_[to_index(scan.segment.slot)].get_layout();
  return half.map_prefix(scan.address, sector_bytes).drive_index;
}

// After a media error `data` is empty.
void PoolScanner::on_drive_completion(uint64_t scan_index, DriveStatus status, Bytes data) {
  SegmentScan& scan = scans_[scan_index];
  scan.is_submitted = false;
  if (status != DriveStatus::ok && status != DriveStatus::media_error) {
    retry_time_ = ports_[0].get_time() + drive_retry_delay;
  } else if (scan.step == Step::index) {
    parse_index(scan, data);
  } else if (scan.step == Step::groups) {
    parse_groups(scan, data);
  } else {
    parse_header(scan, data);
  }
}

// No group is written before both headers are durable, so either one suffices.
void PoolScanner::parse_header(SegmentScan& scan, Bytes data) {
  const std::optional<SegmentHeader> header = parse_segment_header(data);
  if (header && (!scan.header || std::pair(header->half_epoch, header->sequence) >
                                     std::pair(scan.header->half_epoch, scan.header->sequence))) {
    scan.header = header;
  }
  scan.has_unread_header |= data.empty();
  const bool is_index = scan.step == Step::index_header;
  AreaStart start;
  if (!scan.header && !data.empty()) {
    start.is_header_blank = !has_nonzero_byte(data.first(sector_bytes));
    if (const Bytes contents = data.subspan(sector_bytes); has_nonzero_byte(contents)) {
      start.nonce = is_index ? derive_index_nonce(contents) : derive_group_nonce(contents);
    }
  }
  if (!is_index) {
    scan.segment_start = start;
    scan.step = Step::index_header;
    return;
  }
  if (!scan.header) {
    scan.header = infer_header(scan.segment_start, start);
  }
  if (scan.header && scan.header->nonce != 0) {
    scan.step = Step::index;
    scan.offset = sector_bytes;
  } else {
    end_scan(scan);
  }
}

std::optional<SegmentHeader> PoolScanner::infer_header(const AreaStart& segment,
                                                       const AreaStart& index) {
  if (segment.nonce && segment.nonce == index.nonce) {
    // If the segment was free, these are the contents of its last use, which are dead.
    return SegmentHeader{.nonce = *segment.nonce};
  }
  // An erasure zeroes the index after the segment, and a power loss can tear that write.
  const bool is_blank = index.nonce ? segment.is_header_blank && index.is_header_blank
                                    : segment.is_header_blank || index.is_header_blank;
  return is_blank && !segment.nonce ? std::optional(SegmentHeader()) : std::nullopt;
}

void PoolScanner::parse_index(SegmentScan& scan, Bytes data) {
  if (data.empty()) {
    scan.has_index_gap = true;
    scan.is_index_unreadable = true;
    unread_index_drives_.set(get_drive_index(scan));
    scan.offset = get_index_read_end(scan);
  }
  for (; !data.empty(); data = data.subspan(sector_bytes), scan.offset += sector_bytes) {
    const auto block =
        parse_index_block(data, scan.header->nonce, scan.offset, layout_.segment_bytes);
    if (!block) {
      scan.has_index_gap = true;
      continue;
    }
    scan.has_block_after_gap = scan.has_index_gap;
    report_index_entries(scan, *block);
    if (block->is_seal != 0 && !scan.has_index_gap) {
      end_scan(scan);
      return;
    }
  }
  if (scan.offset == layout_.get_index_bytes()) {
    // The index may end inside a group, so continue at the chunk with that group's header.
    scan.step = Step::groups;
    scan.offset =
        static_cast<uint32_t>(round_down(scan.last_data_offset - 1, layout_.get_chunk_bytes()));
  }
}

uint32_t PoolScanner::get_index_read_end(const SegmentScan& scan) const {
  return static_cast<uint32_t>(
      std::min<uint64_t>(round_up(scan.offset + 1, index_read_bytes), layout_.get_index_bytes()));
}

void PoolScanner::report_index_entries(SegmentScan& scan, const IndexBlock& block) {
  for (uint32_t index = 0; index < block.entry_count; ++index) {
    const PoolEntry entry{.descriptor = block.descriptors[index],
                          .segment = scan.segment,
                          .data_offset = block.data_offsets[index],
                          .is_indexed = true};
    // The groups are scanned from the first gap on.
    if (!entry.is_commit_mark() && !scan.has_index_gap) {
      scan.last_data_offset = entry.data_offset;
    }
    handler_.on_entry(entry);
  }
}

void PoolScanner::parse_groups(SegmentScan& scan, Bytes data) {
  if (data.empty()) {
    scan.has_unread_groups = true;
    unread_group_drives_.set(get_drive_index(scan));
    if (!scan.has_read_commit_marks()) {
      scan.header.reset();
    }
    end_scan(scan);
    return;
  }
  while (!data.empty()) {
    uint32_t length_bytes = sector_bytes;
    if (const auto group = parse_group_header(data, scan.header->nonce, scan.offset)) {
      for (const RecordDescriptor& descriptor : group->get_descriptors()) {
        scan.last_data_offset = scan.offset + length_bytes;
        handler_.on_entry({.descriptor = descriptor,
                           .segment = scan.segment,
                           .data_offset = scan.last_data_offset,
                           .is_index_unreadable = scan.is_index_unreadable});
        length_bytes += descriptor.get_payload_bytes();
      }
    }
    scan.offset += length_bytes;
    data = data.subspan(length_bytes);
  }
  if (scan.offset >= std::min(layout_.segment_bytes, scan.last_data_offset + max_group_gap_bytes)) {
    end_scan(scan);
  }
}

void PoolScanner::end_scan(SegmentScan& scan) {
  scan.step = Step::idle;
  may_have_missed_records_ |= scan.has_unread_groups || (scan.has_unread_header && !scan.header);
  handler_.on_segment_scanned(scan.segment, scan.header, scan.has_unread_groups);
}

}  // namespace dyad
