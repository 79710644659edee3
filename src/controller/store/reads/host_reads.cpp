#include "controller/store/reads/host_reads.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// A longer request becomes several reads, so that no callback verifies and decrypts more.
constexpr uint64_t max_read_page_count = 64;
// It bounds the reads that wait for the map, which the drives' queue does not count.
constexpr size_t max_active_read_count = 2048;
constexpr Duration expiry_check_interval = 10ms;

}  // namespace

class HostReads::VolumeReader final : public StoreReader {
 public:
  VolumeReader(HostReads& reads, StoredVolume& stored_volume, StoreReadHandler& read_handler)
      : volume(stored_volume), handler(read_handler), reads_(reads) {}
  VolumeReader(const VolumeReader&) = delete;
  VolumeReader& operator=(const VolumeReader&) = delete;
  ~VolumeReader() override { reads_.cancel_reads(*this); }

  bool can_start_request() const override { return reads_.can_start_request(); }
  void cancel_reads() override { reads_.cancel_reads(*this); }

  uint32_t read(uint64_t offset_bytes, MutableBytes destination, uint64_t tag) override {
    return read_version(0, offset_bytes, destination, tag);
  }

  uint32_t read_version(VersionId version_id, uint64_t offset_bytes, MutableBytes destination,
                        uint64_t tag) override {
    uint32_t read_count = 0;
    while (!destination.empty()) {
      const uint64_t length_bytes = std::min(
          destination.size(), max_read_page_count * page_bytes - offset_bytes % page_bytes);
      read_count +=
          reads_.start_read(*this, version_id, offset_bytes, destination.first(length_bytes), tag)
              ? 1
              : 0;
      offset_bytes += length_bytes;
      destination = destination.subspan(length_bytes);
    }
    return read_count;
  }

  uint32_t find_ranges(const VersionQuery& query, uint64_t first_page_index, RangeReport& report,
                       uint64_t tag) override {
    const MapKey key = get_key(first_page_index, query.version_id);
    const RangeQuery map_query{
        .interval = {get_position(key),
                     get_position(key.family_id, (query.end_offset_bytes - 1) / page_bytes)},
        .version_id = key.version_id,
        .base_version_id = query.base_version_id};
    return reads_.start_range_search(*this, map_query, report, tag) ? 1 : 0;
  }

  MapKey get_key(uint64_t page_index, VersionId version_id) const {
    MapKey key = volume.get_key(page_index);
    key.version_id = version_id != 0 ? version_id : key.version_id;
    return key;
  }

  StoredVolume& volume;
  StoreReadHandler& handler;
  size_t active_count = 0;

 private:
  HostReads& reads_;
};

// It keeps its memory from one use to the next.
struct HostReads::Read {
  uint64_t get_first_page_index() const { return offset_bytes / page_bytes; }
  // Returns the part of `destination` that page `index` of the read supplies.
  MutableBytes get_part(size_t index) const {
    const size_t skipped_bytes = offset_bytes % page_bytes;
    const size_t begin = subtract_saturating(index * page_bytes, skipped_bytes);
    const size_t end = std::min((index + 1) * page_bytes - skipped_bytes, destination.size());
    return destination.subspan(begin, end - begin);
  }
  // Returns where the whole page goes.
  MutableBytes get_page(size_t index) {
    if (const MutableBytes part = get_part(index); part.size() == page_bytes) {
      return part;
    }
    edge_pages.resize(size_t{2} * page_bytes);
    return std::span(edge_pages).subspan(index == 0 ? 0 : page_bytes, page_bytes);
  }

  void list_page_reads() {
    page_reads.clear();
    for (size_t index = 0; index < lookups.size(); ++index) {
      if (has_stored_page(lookups[index])) {
        page_reads.push_back({lookups[index].value.pointer, get_page(index)});
      }
    }
  }

  ReadOutcome decode_pages() {
    StoredVolume& volume = reader->volume;
    ReadOutcome outcome = ReadOutcome::ok;
    for (size_t index = 0, read_index = 0; index < lookups.size(); ++index) {
      const uint64_t page_index = get_first_page_index() + index;
      const MutableBytes page = get_page(index);
      const PageRead* read = has_stored_page(lookups[index]) ? &page_reads[read_index++] : nullptr;
      const SectorMask lost_sectors =
          decode_stored_page(volume, page_index, lookups[index], read, page);
      const MutableBytes part = get_part(index);
      const size_t skipped_bytes = index == 0 ? offset_bytes % page_bytes : 0;
      if (part.size() < page_bytes) {
        std::memcpy(part.data(), &page[skipped_bytes], part.size());
      }
      if ((lost_sectors &
           make_sector_mask(skipped_bytes / sector_bytes, part.size() / sector_bytes)) != 0) {
        volume.lost_pages.add_pages({page_index, page_index + 1});
        outcome = ReadOutcome::lost;
      }
    }
    return outcome;
  }

  Read* previous = nullptr;
  Read* next = nullptr;
  VolumeReader* reader = nullptr;
  uint64_t tag = 0;
  VersionId version_id = 0;
  uint64_t offset_bytes = 0;
  MutableBytes destination;
  TimePoint start_time;
  std::vector<BlockLookup> lookups;
  std::vector<PageRead> page_reads;
  std::vector<std::byte> edge_pages;  // The first and the last page, if the read has only a part.
  std::optional<Task<>> task;
};

HostReads::HostReads(const BlockServices& services)
    : services_(services),
      expiry_timer_(services.context.reactor.create_timer([this] { expire_reads(); })) {}

HostReads::~HostReads() { DCHECK(active_reads_.empty()); }

std::unique_ptr<StoreReader> HostReads::create_reader(StoredVolume& volume,
                                                      StoreReadHandler& handler) {
  return std::make_unique<VolumeReader>(*this, volume, handler);
}

bool HostReads::can_start_request() const {
  return is_open_ && active_reads_.size() < max_active_read_count &&
         services_.context.drives.can_start_request();
}

HostReads::Read& HostReads::get_free_read() {
  CHECK(is_open_);
  if (free_reads_.empty()) {
    free_reads_.push_back(reads_.emplace_back(std::make_unique<Read>()).get());
  }
  return *free_reads_.back();
}

// Takes the result of get_free_read.
void HostReads::activate_read(VolumeReader& reader, uint64_t tag) {
  Read& read = *free_reads_.back();
  free_reads_.pop_back();
  active_reads_.push_back(read);
  ++reader.active_count;
  read.reader = &reader;
  read.tag = tag;
  read.start_time = services_.context.reactor.get_time();
  if (!expiry_timer_->is_pending()) {
    expiry_timer_->start(expiry_check_interval);
  }
}

bool HostReads::start_range_search(VolumeReader& reader, const RangeQuery& query,
                                   RangeReport& report, uint64_t tag) {
  if (const std::optional<RangeStep> step = services_.map.try_find_ranges(query)) {
    report.end_page_index = step->last % family_block_count + 1;
    for (const auto& [interval, may_have_data] : step->ranges) {
      report.add_range(interval.first % family_block_count, interval.last % family_block_count + 1,
                       may_have_data);
    }
    return false;
  }
  Read& read = get_free_read();
  activate_read(reader, tag);
  read.task.emplace(run_range_search(read, query)).start();
  return true;
}

Task<> HostReads::run_range_search(Read& read, RangeQuery query) {
  co_await services_.map.load_ranges(query);
  end_read(read, ReadOutcome::raced);
}

bool HostReads::start_read(VolumeReader& reader, VersionId version_id, uint64_t offset_bytes,
                           MutableBytes destination, uint64_t tag) {
  Read& read = get_free_read();
  read.lookups.resize(divide_round_up(offset_bytes % page_bytes + destination.size(), page_bytes));
  const bool has_lookups =
      services_.map.try_lookup(reader.get_key(offset_bytes / page_bytes, version_id), read.lookups);
  if (has_lookups && std::ranges::all_of(read.lookups, [](const BlockLookup& lookup) {
        return lookup.state == BlockState::unmapped;
      })) {
    std::ranges::fill(destination, std::byte{});
    charge_work(page_copy_cost * read.lookups.size());
    return false;
  }

  activate_read(reader, tag);
  read.version_id = version_id;
  read.offset_bytes = offset_bytes;
  read.destination = destination;
  read.task.emplace(run_read(read, has_lookups)).start();
  return true;
}

// It always suspends, either for the map or for a command.
Task<> HostReads::run_read(Read& read, bool has_lookups) {
  const SegmentPin pin(services_.pool);
  const StoredVolume& volume = read.reader->volume;
  if (!has_lookups) {
    const Lsn commit_lsn = volume.log.get_commit_lsn();
    const MapKey key = read.reader->get_key(read.get_first_page_index(), read.version_id);
    co_await services_.map.lookup(key, read.lookups);
    if (read.version_id == 0 &&
        (volume.visible_lsn > commit_lsn || volume.version_id != key.version_id)) {
      end_read(read, ReadOutcome::raced);
      co_return;
    }
  }
  read.list_page_reads();
  co_await services_.reader.read_pages(read.page_reads, DriveCause::host_read);
  if (std::ranges::all_of(read.page_reads, &PageRead::is_lost)) {
    CommandBatch commands(services_.context, DriveCause::host_read);
    commands.confirm_epoch();
    co_await commands.wait_for_all();
  }
  end_read(read, read.decode_pages());
}

void HostReads::end_read(Read& read, ReadOutcome outcome) {
  retire_read(read);
  read.reader->handler.on_store_read(read.tag, outcome);
}

void HostReads::retire_read(Read& read) {
  --read.reader->active_count;
  free_reads_.push_back(&active_reads_.erase(read));
}

void HostReads::cancel_reads(const VolumeReader& reader) {
  for (Read* next = active_reads_.front(); reader.active_count > 0;) {
    Read& read = *std::exchange(next, next->next);
    if (read.reader == &reader) {
      read.task.reset();
      retire_read(read);
    }
  }
}

bool HostReads::awaits_retry(WaitCause cause) const {
  return services_.context.reactor.get_time() < retry_end_times_[static_cast<size_t>(cause)];
}

void HostReads::expire_reads() {
  const StoreContext& context = services_.context;
  const bool is_blocked = context.is_waiting_for(WaitCause::failed_drives) ||
                          context.is_waiting_for(WaitCause::damaged_metadata);
  const Duration connected_timeout = is_blocked ? blocked_read_timeout : read_timeout;
  const TimePoint expired_start_time =
      context.reactor.get_time() - (context.drives.is_connected() ? connected_timeout : Duration());
  while (!active_reads_.empty() && active_reads_.front()->start_time <= expired_start_time) {
    Read& read = *active_reads_.front();
    for (size_t index = 0; index < wait_cause_count; ++index) {
      if (is_blocked && context.wait_counts[index] > 0) {
        retry_end_times_[index] = context.reactor.get_time() + blocked_retry_time;
      }
    }
    read.task.reset();
    end_read(read, ReadOutcome::unavailable);
  }
  if (!active_reads_.empty()) {
    expiry_timer_->start(expiry_check_interval);
  }
}

}  // namespace dyad
