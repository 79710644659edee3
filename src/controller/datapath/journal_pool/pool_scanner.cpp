#include "controller/datapath/journal_pool/pool_scanner.h"

namespace dyad {
namespace {

constexpr uint32_t header_read_bytes = 2 * page_bytes;
constexpr uint32_t index_read_bytes = 32 * kib;
// One window of groups can be damaged, and a further one can be unwritten.
constexpr uint32_t max_group_gap_bytes = 2 * PoolScanner::window_bytes;
// What all shards together read of a half's blank segments, unless they find data.
constexpr uint64_t sample_bytes = 32 * mib;
constexpr size_t min_sample_size = 2;

bool has_nonzero_byte(Bytes data) {
  return data.front() != std::byte{0} ||
         view_text(data.first(data.size() - 1)) != view_text(data.subspan(1));
}

bool starts_with_sector_of_ones(Bytes data) {
  return !data.empty() && std::ranges::all_of(data.first(sector_bytes), [](std::byte value) {
    return value == std::byte{0xff};
  });
}

}  // namespace

PoolScanner::PoolScanner(DriveQueue& queue, const PoolAssignment& pool, uint32_t shard_index,
                         std::vector<PoolSegmentId> segments, PoolScanHandler& handler)
    : layout_(pool.layout),
      shard_index_(shard_index),
      handler_(handler),
      ports_{DrivePort(queue, pool.halves[0], *this), DrivePort(queue, pool.halves[1], *this)},
      remaining_segments_(std::move(segments)) {
  blank_segments_.fill({.needs_full_search = get_sample_size() >= layout_.segments_per_shard});
}

bool PoolScanner::poll() {
  const auto is_idle = [](const SegmentScan& scan) { return scan.step == Step::idle; };
  if (remaining_segments_.empty() && remaining_searches_.empty() &&
      std::ranges::all_of(scans_, is_idle)) {
    for (const Slot slot : all_slots) {
      schedule_blank_segments(slot);
    }
  }
  bool is_scanning = false;
  for (size_t scan_index = 0; scan_index < scans_.size(); ++scan_index) {
    SegmentScan& scan = scans_[scan_index];
    if (scan.step == Step::idle) {
      start_next_scan(scan);
    }
    if (scan.step != Step::idle) {
      is_scanning = true;
      submit_read(scan_index);
    }
  }
  return is_scanning;
}

void PoolScanner::start_next_scan(SegmentScan& scan) {
  if (!remaining_segments_.empty()) {
    scan = {.step = Step::segment_header, .segment = remaining_segments_.back()};
    remaining_segments_.pop_back();
  } else if (!remaining_searches_.empty()) {
    scan = {.step = Step::index_hole,
            .segment = remaining_searches_.back(),
            .is_segment_start_blank = true,
            .is_index_start_blank = true,
            .search = Search()};
    remaining_searches_.pop_back();
  }
}

size_t PoolScanner::get_sample_size() const {
  const uint64_t search_bytes =
      layout_.get_index_bytes() + std::min(layout_.segment_bytes, max_group_gap_bytes);
  return std::max<size_t>(sample_bytes / layout_.shard_count / search_bytes, min_sample_size);
}

void PoolScanner::schedule_blank_segments(Slot slot) {
  BlankSegments& blank = blank_segments_[to_index(slot)];
  std::vector<uint32_t> indexes(blank.postponed_indexes.begin(), blank.postponed_indexes.end());
  if (blank.is_sampled && !blank.needs_full_search) {
    blank.postponed_indexes.clear();
    for (const uint32_t index : indexes) {
      handler_.on_segment_scanned({slot, index},
                                  {.header = SegmentHeader(), .needs_headers = true});
    }
    return;
  }
  if (!blank.needs_full_search) {
    // The segments that were never used are consecutive, so the sample prefers the ends of runs.
    std::ranges::sort(indexes, {}, [&](uint32_t index) {
      const std::set<uint32_t>& postponed = blank.postponed_indexes;
      return std::pair(postponed.count(index - 1) + postponed.count(index + 1), index);
    });
    indexes.resize(std::min(indexes.size(), get_sample_size()));
    blank.is_sampled = true;
  }
  for (const uint32_t index : indexes) {
    blank.postponed_indexes.erase(index);
    remaining_searches_.push_back({slot, index});
  }
}

void PoolScanner::start_search(SegmentScan& scan) {
  const size_t half_index = to_index(scan.segment.slot);
  scan.search = Search();
  if (!scan.is_blank() || blank_segments_[half_index].needs_full_search) {
    scan.step = Step::index_hole;
  } else if (ports_[half_index].can_find_holes()) {
    scan.step = Step::hole_probe;
  } else {
    postpone_search(scan);
  }
}

void PoolScanner::postpone_search(SegmentScan& scan) {
  blank_segments_[to_index(scan.segment.slot)].postponed_indexes.insert(scan.segment.index);
  scan.step = Step::idle;
}

// Not every file system reports holes, and a copy of a file may have none.
void PoolScanner::parse_hole_probe(SegmentScan& scan, Bytes data) {
  if (DrivePort::count_hole_bytes(data) == 0) {
    postpone_search(scan);
    return;
  }
  blank_segments_[to_index(scan.segment.slot)].needs_full_search = true;
  scan.step = Step::index_hole;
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
  const bool is_index =
      scan.step == Step::index_header || scan.step == Step::index_hole || scan.step == Step::index;
  const uint32_t offset =
      scan.step == Step::hole_probe ? layout_.segment_bytes - sector_bytes : scan.offset;
  scan.address =
      is_index ? location.get_index_address(offset) : location.get_segment_address(offset);
  if (scan.is_finding_hole()) {
    port.find_hole(scan.address, scan_index);
    return;
  }
  uint32_t length_bytes = header_read_bytes;
  if (scan.step == Step::index) {
    length_bytes = get_index_read_end(scan) - scan.offset;
  } else if (scan.step == Step::groups) {
    length_bytes = layout_.get_chunk_bytes() - scan.offset % layout_.get_chunk_bytes();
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
  // Earlier enclosures report holes only to the half's holder.
  const bool is_hole_unknown = scan.is_finding_hole() && status == DriveStatus::fenced;
  if (status != DriveStatus::ok && status != DriveStatus::media_error && !is_hole_unknown) {
    retry_time_ = ports_[0].get_time() + drive_retry_delay;
  } else if (scan.step == Step::hole_probe) {
    parse_hole_probe(scan, data);
  } else if (scan.is_finding_hole()) {
    skip_hole(scan, DrivePort::count_hole_bytes(data));
  } else if (scan.step == Step::index && scan.search) {
    search_index(scan, data);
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
  scan.valid_header_count += header ? 1 : 0;
  scan.replaced_header_count += starts_with_sector_of_ones(data) ? 1 : 0;
  (scan.step == Step::segment_header ? scan.is_segment_start_blank : scan.is_index_start_blank) =
      !data.empty() && !has_nonzero_byte(data.subspan(sector_bytes));
  if (scan.step == Step::segment_header) {
    scan.step = Step::index_header;
  } else if (scan.header && scan.header->nonce != 0) {
    scan.nonce = scan.header->nonce;
    scan.step = Step::index;
    scan.offset = sector_bytes;
  } else if (scan.replaced_header_count == 2) {
    scan.step = Step::idle;
    handler_.on_segment_scanned(scan.segment, {.is_destroyed = true});
  } else if (scan.valid_header_count < 2) {
    start_search(scan);
  } else {
    end_scan(scan);
  }
}

// The hole begins at the start of the index or the segment.
void PoolScanner::skip_hole(SegmentScan& scan, uint64_t hole_bytes) {
  const bool is_index = scan.step == Step::index_hole;
  scan.search->is_segment_header_hole = !is_index && hole_bytes > 0;
  if (hole_bytes < (is_index ? layout_.get_index_bytes() : layout_.segment_bytes)) {
    const uint32_t unit_bytes = is_index ? sector_bytes : layout_.get_chunk_bytes();
    scan.step = is_index ? Step::index : Step::groups;
    scan.offset = std::max<uint32_t>(round_down(hole_bytes, unit_bytes), sector_bytes);
    scan.last_data_offset = scan.offset;
  } else if (is_index) {
    scan.search->is_index_hole = true;
    scan.step = Step::segment_hole;
  } else {
    end_scan(scan);
  }
}

// An index never holds host data, and each entry has a checksum of its own. So a block needs no
// known nonce, but its seal may be that of an earlier use.
void PoolScanner::search_index(SegmentScan& scan, Bytes data) {
  Search& search = *scan.search;
  search.has_read_contents |= !data.empty();
  scan.is_index_unreadable |= data.empty();
  const uint32_t end_offset = get_index_read_end(scan);
  for (; !data.empty(); data = data.subspan(sector_bytes), scan.offset += sector_bytes) {
    if (!has_nonzero_byte(data.first(sector_bytes))) {
      continue;
    }
    search.has_index_data = true;
    const uint64_t nonce = derive_index_nonce(data, scan.offset);
    if (const auto block = parse_index_block(data, nonce, scan.offset, layout_.segment_bytes);
        block && block->entry_count > 0) {
      scan.nonce = scan.nonce != 0 ? scan.nonce : nonce;
      search.has_first_index_block |= scan.offset == sector_bytes;
      report_index_entries(scan, *block);
    }
  }
  scan.offset = end_offset;
  if (scan.offset == layout_.get_index_bytes()) {
    scan.step = Step::segment_hole;
    scan.offset = 0;
  }
}

void PoolScanner::parse_index(SegmentScan& scan, Bytes data) {
  if (data.empty()) {
    scan.has_index_gap = true;
    scan.is_index_unreadable = true;
    unread_index_drives_.set(get_drive_index(scan));
    scan.offset = get_index_read_end(scan);
  }
  for (; !data.empty(); data = data.subspan(sector_bytes), scan.offset += sector_bytes) {
    const auto block = parse_index_block(data, scan.nonce, scan.offset, layout_.segment_bytes);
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
                          .digest = block.digests.get_digest(index),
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
    end_scan(scan);
    return;
  }
  if (scan.search && has_nonzero_byte(data)) {
    // A chunk never begins with host data.
    const uint64_t nonce = derive_group_nonce(data, scan.offset);
    scan.nonce = parse_group_header(data, nonce, scan.offset) ? nonce : scan.nonce;
    scan.search->has_segment_data = true;
    scan.search->has_unparsed_chunk |= !report_groups(scan, data);
  } else if (scan.search) {
    scan.search->has_read_contents = true;
  } else {
    report_groups(scan, data);
  }
  scan.offset += data.size();
  if (scan.offset >= std::min(layout_.segment_bytes, scan.last_data_offset + max_group_gap_bytes)) {
    end_scan(scan);
  }
}

bool PoolScanner::report_groups(SegmentScan& scan, Bytes data) {
  bool has_group = false;
  for (uint32_t offset = scan.offset; scan.nonce != 0 && !data.empty();) {
    uint32_t length_bytes = sector_bytes;
    if (const auto group = parse_group_header(data, scan.nonce, offset)) {
      has_group = true;
      for (size_t index = 0; const RecordDescriptor& descriptor : group->get_descriptors()) {
        scan.last_data_offset = offset + length_bytes;
        handler_.on_entry({.descriptor = descriptor,
                           .segment = scan.segment,
                           .data_offset = scan.last_data_offset,
                           .digest = group->digests.get_digest(index++),
                           .is_index_unreadable = scan.is_index_unreadable});
        length_bytes += descriptor.get_payload_bytes();
      }
    }
    offset += length_bytes;
    data = data.subspan(length_bytes);
  }
  return has_group;
}

SegmentScanResult PoolScanner::make_search_result(const SegmentScan& scan) {
  const Search& search = *scan.search;
  if (scan.has_unread_groups && scan.is_index_unreadable) {
    return {};
  }
  if (scan.header) {
    // Otherwise the replacement of its other drive would make a free segment look destroyed.
    return {.header = scan.header, .needs_headers = scan.replaced_header_count > 0};
  }
  // Both headers are written before any group, and are never deallocated.
  const bool was_never_opened = search.is_index_hole && search.is_segment_header_hole;
  // A first index block shows that the index lists what an unparsed chunk holds.
  if ((scan.has_unread_groups && search.has_index_data) ||
      (search.has_unparsed_chunk && !search.has_first_index_block && !was_never_opened)) {
    return {};
  }
  const uint32_t volume_count = search.has_segment_data ? SegmentHeader::max_volume_count + 1 : 0;
  return {.header = SegmentHeader{.volume_count = volume_count},
          .needs_headers = search.has_read_contents || search.has_segment_data};
}

void PoolScanner::end_scan(SegmentScan& scan) {
  scan.step = Step::idle;
  SegmentScanResult result{.header = scan.header, .has_unread_groups = scan.has_unread_groups};
  if (scan.search) {
    result = make_search_result(scan);
    blank_segments_[to_index(scan.segment.slot)].needs_full_search |=
        scan.is_blank() && scan.search->has_segment_data;
    const bool has_failed_read = scan.has_unread_groups || scan.is_index_unreadable;
    may_have_missed_records_ |= !result.header && has_failed_read;
    result.is_destroyed = !result.header && !has_failed_read;
  } else if (scan.has_unread_groups) {
    unread_group_drives_.set(get_drive_index(scan));
    may_have_missed_records_ = true;
    result.header = scan.has_read_commit_marks() ? scan.header : std::nullopt;
  }
  handler_.on_segment_scanned(scan.segment, result);
}

}  // namespace dyad
