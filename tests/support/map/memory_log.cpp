#include "support/map/memory_log.h"

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr uint32_t page_sector_count = page_bytes / sector_bytes;

}  // namespace

BlockPointer MemoryLog::append_page(StreamKind stream, const MapKey& key, uint64_t checksum) {
  SegmentId& id = open_ids_[stream];
  if (id == 0 || state.segments[id].pages.size() == segment_page_count) {
    for (id = 1; state.segments[id].stream; ++id) {
    }
    state.segments[id].stream = stream;
    ++state.segments[id].generation;
  }
  LoggedSegment& segment = state.segments[id];
  const BlockAddress address{.sector_offset = segment.pages.size() * page_sector_count,
                             .generation = segment.generation,
                             .segment_id = id};
  segment.pages.push_back({{key, address}, checksum});
  return {address, checksum};
}

LoggedPage* MemoryLog::find_page(BlockAddress address) {
  const auto segment = state.segments.find(address.segment_id);
  const size_t index = address.sector_offset / page_sector_count;
  return segment != state.segments.end() && segment->second.generation == address.generation &&
                 index < segment->second.pages.size()
             ? &segment->second.pages[index]
             : nullptr;
}

std::vector<SegmentId> MemoryLog::list_victims() const {
  std::vector<SegmentId> ids;
  for (const auto& [id, segment] : state.segments) {
    if (segment.stream && !(hold_counts_.contains(id) && hold_counts_.at(id) > 0) &&
        !(open_ids_.contains(*segment.stream) && open_ids_.at(*segment.stream) == id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

Task<> MemoryLog::free_segment(SegmentId id) {
  const uint64_t last_pin = last_pin_;
  co_await commit_root();
  co_await get_context().condition.wait_until(
      [&] { return pins_.empty() || *pins_.begin() > last_pin; });
  LoggedSegment& segment = state.segments[id];
  segment = {.generation = segment.generation};
}

void MemoryLog::end_pin(uint64_t token) {
  pins_.erase(token);
  get_context().condition.notify();
}

Task<> MemoryLog::sleep_randomly() {
  return get_context().condition.sleep_for(fixture_.get_random().draw_duration(20us, 2ms));
}

std::vector<LoggedPage*> MemoryLog::list_map_pages() {
  std::vector<BlockAddress> addresses;
  const MapState map = decode_map_state(view_bytes(state.map_section)).value();
  addresses.push_back(map.counters.root.pointer.address);
  for (const StoredRun& run : map.runs) {
    addresses.push_back(run.root.pointer.address);
  }
  std::vector<LoggedPage*> pages;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (addresses[index].is_null()) {
      continue;
    }
    LoggedPage* logged = pages.emplace_back(find_page(addresses[index]));
    CHECK(logged != nullptr && logged->contents);
    if (const std::optional<MapPage>& page = *logged->contents) {
      addresses.push_back(page->header.continuation.address);
      for (size_t child = 0; page->header.height > 0 && child < page->header.entry_count; ++child) {
        addresses.push_back(page->get_child(child).pointer.address);
      }
    }
  }
  return pages;
}

std::string MemoryLog::check_live_page_counts() {
  std::map<SegmentId, int64_t> expected_counts;
  for (const LoggedPage* logged : list_map_pages()) {
    ++expected_counts[logged->summary.address.segment_id];
    const MapPage& page = logged->contents->value();
    for (size_t index = 0; page.header.height == 0 && index < page.header.entry_count; ++index) {
      const BlockAddress address = page.get_entry(index).pointer.address;
      expected_counts[address.segment_id] += find_page(address) != nullptr ? 1 : 0;
    }
  }
  for (const auto& [id, segment] : state.segments) {
    if (segment.live_page_count != expected_counts[id]) {
      return fmt::format("segment_id={} has live_page_count={}, expected {}", id,
                         segment.live_page_count, expected_counts[id]);
    }
  }
  return {};
}

void MemoryLog::add_live_pages(SegmentId id, int32_t page_count) {
  CHECK(find_layout(id).has_value());
  state.segments[id].live_page_count += page_count;
}

Task<> MemoryLog::load_segment(SegmentId id) {
  co_await get_context().condition.sleep_for(1us);
  loaded_ids_.insert(id);
}

std::optional<SegmentLayout> MemoryLog::find_layout(SegmentId id) const {
  CHECK(is_loaded(id));
  const auto segment = state.segments.find(id);
  if (segment == state.segments.end() || !segment->second.stream) {
    return std::nullopt;
  }
  return SegmentLayout{.id = id, .generation = segment->second.generation};
}

void MemoryLog::publish_section(RootSection section, std::string section_state) {
  CHECK(section == RootSection::block_map);
  CHECK_LE(section_state.size(), get_max_section_bytes(section));
  state.map_section = std::move(section_state);
  if (on_publication) {
    on_publication();
  }
}

Task<> MemoryLog::commit_root() {
  co_await sleep_randomly();
  durable_ = state;
  ++write_count;
}

Task<> MemoryLog::write_batch(PageBatch& batch) {
  for (size_t index = 0; index < batch.size(); ++index) {
    Bytes bytes = batch.get_pages(index, 1);
    const BlockPointer pointer =
        append_page(StreamKind::map, batch.get_key(index), compute_store_checksum(bytes));
    find_page(pointer.address)->contents =
        std::make_shared<std::optional<MapPage>>(take_struct<MapPage>(bytes));
    batch.set_pointer(index, pointer);
    batch.hold_segment(*this, pointer.address.segment_id);
  }
  co_await sleep_randomly();
  ++write_count;
}

Task<> MemoryLog::read_pages(std::span<PageRead> reads, DriveCause /*cause*/) {
  co_await (read_latency ? get_context().condition.sleep_for(*read_latency) : sleep_randomly());
  for (PageRead& read : reads) {
    const LoggedPage* page = find_page(read.pointer.address);
    ++read_page_count;
    freed_page_read_count += page == nullptr ? 1 : 0;
    read.is_lost = page == nullptr || page->checksum != read.pointer.checksum || !page->contents ||
                   !*page->contents;
    if (!read.is_lost) {
      std::ranges::copy(view_struct(**page->contents), read.destination.begin());
      if (mutate_page) {
        mutate_page(read.destination);
      }
    }
  }
}

}  // namespace dyad
