#include "controller/store/partition/store_copy.h"

namespace dyad {
namespace {

constexpr size_t copy_batch_stripe_count = 4;
// Destage shares the connection, and waits behind these.
constexpr size_t max_copy_in_flight_stripe_count = 2;
// Host requests wait while a step encrypts its pages.
constexpr size_t encryption_step_page_count = 32;

class StoreCopySource final : public CopySource {
 public:
  StoreCopySource(const CopyServices& services, StoredVolume& volume)
      : services_(services), volume_(volume) {}

  // It also lists the blocks of other versions, and discarded ones that no merge has removed.
  Task<std::optional<WrittenPages>> find_written_pages(PageRange pages) override {
    co_await wait_until_open();
    const MapPosition base = get_position(volume_.placement.family_id, 0);
    const MapScanStep step =
        co_await services_.blocks.map.scan({base + pages.first, base + pages.end - 1});
    std::vector<MapInterval> intervals = step.lost_intervals;
    for (const MapEntry& entry : step.entries) {
      intervals.push_back({entry.position, entry.position});
    }
    std::ranges::sort(intervals, {}, &MapInterval::first);
    WrittenPages written{.end_index = step.interval.last + 1 - base};
    for (const MapInterval interval : intervals) {
      const PageRange range{interval.first - base, interval.last + 1 - base};
      if (written.ranges.empty() || written.ranges.back().end < range.first) {
        written.ranges.push_back(range);
      }
      written.ranges.back().end = std::max(written.ranges.back().end, range.end);
    }
    co_return written;
  }

  Task<> read_pages(uint64_t first_index, MutableBytes data,
                    std::span<SourceSectors> results) override {
    co_await wait_until_open();
    const auto get_page = [&](size_t index) {
      return data.subspan(index * page_bytes, page_bytes);
    };
    const SegmentPin pin(services_.blocks.pool);
    std::vector<BlockLookup> lookups(results.size());
    co_await services_.blocks.map.lookup(volume_.get_key(first_index), lookups,
                                         DriveCause::conversion);
    std::vector<PageRead> reads;
    for (size_t index = 0; index < lookups.size(); ++index) {
      if (has_stored_page(lookups[index])) {
        reads.push_back({lookups[index].value.pointer, get_page(index)});
      }
    }
    co_await services_.blocks.reader.read_pages(reads, DriveCause::conversion);
    for (size_t index = 0, read_index = 0; index < lookups.size(); ++index) {
      const PageRead* read = has_stored_page(lookups[index]) ? &reads[read_index++] : nullptr;
      results[index] = {.lost = decode_stored_page(volume_, first_index + index, lookups[index],
                                                   read, get_page(index))};
    }
  }

  bool bypasses_drive() const override {
    const StoreDrives& drives = services_.blocks.context.drives;
    return select_drives([&](uint32_t index) { return drives.is_suspect(index); }).any();
  }

 private:
  Task<> wait_until_open() {
    co_await services_.blocks.context.condition.wait_until([this] { return services_.is_open; });
  }

  const CopyServices services_;
  StoredVolume& volume_;
};

class StoreCopyTarget final : public CopyTarget {
 public:
  StoreCopyTarget(const CopyServices& services, const VolumeLog& log,
                  const VolumeAssignment& assignment)
      : services_(services),
        context_(services.blocks.context),
        log_(log),
        assignment_(assignment),
        family_id_(assignment.conversion.value().store.value().family_id),
        cipher_(assignment.conversion.value().store.value().key) {}

  // The root may still have the volume in the family of an earlier conversion.
  Task<> open(bool is_resumed) override {
    const AppliedVolume* entry = nullptr;
    co_await context_.condition.wait_until([this] { return services_.is_open; });
    while ((entry = services_.catalog.try_add_volume(log_.get_volume_id(), family_id_)) ==
               nullptr ||
           entry->family_id != family_id_) {
      is_waiting_ = true;
      co_await context_.condition.sleep_for(store_retry_delay);
    }
    is_waiting_ = false;
    is_open_ = true;
    has_old_root_ = is_resumed && (entry->epoch == 0 || entry->lsn < log_.get_checkpoint_lsn());
    if (!is_resumed) {
      services_.maintenance.set_losses({.volume_id = log_.get_volume_id()});
    }
  }

  size_t get_batch_page_count() const override {
    return copy_batch_stripe_count * services_.writer.get_stripe_page_count();
  }

  WriteSpace find_space(uint64_t page_count) override {
    return services_.space.get_admissible_page_count() >= page_count
               ? WriteSpace::available
               : services_.space.admit_records(page_count);
  }

  Task<> write_batch(const CopyBatch& batch) override {
    for (const PageRange pages : batch.discards) {
      co_await wait_for_map_room();
      services_.blocks.map.discard(get_key(pages.first), pages.size());
    }
    TaskGroup writes(context_.condition);
    for (auto next = batch.pages.begin(); next != batch.pages.end();) {
      co_await context_.condition.wait_until(
          [&] { return writes.get_running_count() < max_copy_in_flight_stripe_count; });
      auto stripe = std::make_unique<DestageBatch>(services_.writer.get_stripe_page_count());
      for (; next != batch.pages.end() && !stripe->is_full(); ++next) {
        const auto& [page_index, page] = *next;
        cipher_.encrypt(
            page_index * page_bytes, page.data,
            stripe->add_page(get_key(page_index), static_cast<uint8_t>(page.lost_sectors)));
        if (stripe->pages.size() % encryption_step_page_count == 0) {
          co_await context_.condition.sleep_for({});
        }
      }
      writes.spawn(write_stripe(std::move(stripe)));
    }
    co_await writes.wait_for_all();
    co_await services_.destager.commit_import({.volume_id = log_.get_volume_id(),
                                               .epoch = assignment_.target.epoch,
                                               .lsn = batch.lsn,
                                               .family_id = family_id_,
                                               .version_id = first_version_id});
  }

  bool is_blocked() const override {
    return is_waiting_ || std::ranges::any_of(context_.wait_counts, std::identity());
  }

  bool has_lost_blocks() const override {
    return is_open_ &&
           (has_old_root_ ||
            services_.maintenance.get_losses(log_.get_volume_id()).may_have_lost_blocks != 0);
  }

 private:
  MapKey get_key(uint64_t page_index) const { return {page_index, family_id_, first_version_id}; }

  Task<> wait_for_map_room() {
    co_await context_.condition.wait_until([this] { return services_.blocks.map.has_room(); });
  }

  // A batch has each page once, so its stripes may end in any order.
  Task<> write_stripe(std::unique_ptr<DestageBatch> stripe) {
    do {
      co_await context_.condition.sleep_for(is_waiting_ ? store_retry_delay : Duration());
    } while ((is_waiting_ =
                  services_.space.admit_records(stripe->pages.size()) != WriteSpace::available));
    co_await services_.writer.write_batch(stripe->pages);
    stripe->mark_written();
    co_await wait_for_map_room();
    services_.destager.insert_import(*stripe);
  }

  const CopyServices services_;
  StoreContext& context_;
  const VolumeLog& log_;
  const VolumeAssignment& assignment_;
  const FamilyId family_id_;
  FamilyCipher cipher_;
  bool is_open_ = false;
  bool has_old_root_ = false;
  bool is_waiting_ = false;  // For room in the root or in the pool.
};

}  // namespace

std::unique_ptr<CopySource> create_store_copy_source(const CopyServices& services,
                                                     StoredVolume& volume) {
  return std::make_unique<StoreCopySource>(services, volume);
}

std::unique_ptr<CopyTarget> create_store_copy_target(const CopyServices& services,
                                                     const VolumeLog& log,
                                                     const VolumeAssignment& assignment) {
  return std::make_unique<StoreCopyTarget>(services, log, assignment);
}

}  // namespace dyad
