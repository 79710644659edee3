#include "controller/store/destage/page_merger.h"

#include "common/format/checksum_table.h"

namespace dyad {
namespace {

constexpr Duration slow_merge_read_time = 100ms;
// A read's SegmentPin keeps all released segments from being reused.
constexpr Duration merge_read_timeout = 1s;

}  // namespace

bool PageMerger::is_abandoned(const CachedRecord& record) const {
  return record.data_state == DataState::unreadable &&
         ((!record.has_journal_read_error && abandons_corrupt_records_) || is_unneeded(record));
}

bool PageMerger::is_unneeded(const CachedRecord& record) const {
  const VolumeLog& log = volume_.log;
  for (const RecordDescriptor& barrier : log.get_barriers()) {
    if (barrier.lsn < record.descriptor.lsn) {
      continue;
    }
    if (catalog_.may_be_snapshot(log.get_volume_id(), barrier.get_frozen_version())) {
      return false;
    }
    const auto latest_records = log.find_latest_records(record.descriptor.page_index,
                                                        log.find_next_barrier_lsn(barrier.lsn));
    if (std::ranges::count(latest_records, &record) == 0) {
      return true;
    }
  }
  return false;
}

const CachedRecord* PageMerger::copy_cached_sectors(uint64_t page_index, Lsn max_lsn,
                                                    PageContents& contents) {
  const auto latest_records = volume_.log.find_latest_records(page_index, max_lsn);
  for (uint32_t sector = 0, end = 0; sector < sectors_per_page; sector = end) {
    const CachedRecord* record = latest_records[sector];
    while (end < sectors_per_page && latest_records[end] == record) {
      ++end;
    }
    const SectorMask sectors = make_sector_mask(sector, end - sector);
    const size_t offset_bytes = size_t{sector} * sector_bytes;
    const MutableBytes output =
        std::span(contents.data).subspan(offset_bytes, size_t{end - sector} * sector_bytes);
    if (record != nullptr && is_abandoned(*record)) {
      std::ranges::fill(output, std::byte{});
      contents.known_sectors |= sectors;
      contents.lost_sectors |= sectors;
      continue;
    }
    const PageLookup lookup =
        volume_.log.read_sectors(page_index * page_bytes + offset_bytes, output, max_lsn);
    if (lookup.data_state != DataState::present) {
      return record;
    }
    const SectorMask copied_sectors = sectors & ~lookup.uncached_sectors;
    contents.known_sectors |= copied_sectors;
    contents.lost_sectors &= ~copied_sectors;
  }
  return nullptr;
}

bool PageMerger::has_merge(uint64_t page_index) const {
  const auto has_page = [&](const Merge& merge) { return merge.page_index == page_index; };
  return std::ranges::any_of(reading_, has_page) || std::ranges::any_of(ready_, has_page);
}

std::optional<Lsn> PageMerger::find_first_lsn() const {
  std::optional<Lsn> first_lsn;
  if (!reading_.empty()) {
    first_lsn = reading_.front().lsn;
  }
  for (const Merge& merge : ready_) {
    first_lsn = std::min(first_lsn.value_or(merge.lsn), merge.lsn);
  }
  return first_lsn;
}

void PageMerger::start_merge(uint64_t page_index, Lsn lsn, const PageContents& contents) {
  reading_.push_back({.page_index = page_index,
                      .lsn = lsn,
                      .contents = contents,
                      .start_time = services_.context.reactor.get_time()});
  start_read(std::prev(reading_.end()));
}

void PageMerger::review_reads(TimePoint now) {
  for (auto next = reading_.begin();
       next != reading_.end() && now - next->start_time >= slow_merge_read_time;) {
    const auto merge = next++;
    copy_cached_sectors(merge->page_index, volume_.log.find_next_barrier_lsn(merge->lsn),
                        merge->contents);
    if (merge->contents.known_sectors == all_sectors) {
      merge->read_task.reset();
      ready_.splice(ready_.end(), reading_, merge);
    } else if (now - merge->read_time >= merge_read_timeout) {
      start_read(merge);
    }
  }
}

void PageMerger::start_read(MergeIterator merge) {
  merge->read_time = services_.context.reactor.get_time();
  merge->read_task.emplace(read_stored_sectors(merge)).start();
}

Task<> PageMerger::read_stored_sectors(MergeIterator merge) {
  const SegmentPin pin(services_.pool);
  BlockLookup lookup;
  co_await services_.map.lookup(volume_.get_key(merge->page_index), {&lookup, 1},
                                DriveCause::destage_read);
  std::array<std::byte, page_bytes> page;
  PageRead read{lookup.value.pointer, page};
  if (has_stored_page(lookup)) {
    co_await services_.reader.read_pages({&read, 1}, DriveCause::destage_read);
  }
  const SectorMask lost_sectors = decode_stored_page(
      volume_, merge->page_index, lookup, has_stored_page(lookup) ? &read : nullptr, page);

  PageContents& contents = merge->contents;
  const SectorMask stored_sectors = all_sectors & ~contents.known_sectors;
  visit_sector_runs(stored_sectors, [&](size_t offset_bytes, size_t length_bytes) {
    std::memcpy(&contents.data[offset_bytes], &page[offset_bytes], length_bytes);
  });
  contents.known_sectors = all_sectors;
  contents.lost_sectors |= lost_sectors & stored_sectors;
  ready_.splice(ready_.end(), reading_, merge);
  on_read_();
}

}  // namespace dyad
