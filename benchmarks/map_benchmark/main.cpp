// Measures the block map of one of twelve partitions under its share of the reference load, on
// simulated drives with real 10 + 2 stripes. The traffic is that of the map alone, with parity,
// padding, summaries and the collection of its segments. Host data and roots are not written.
#include <absl/container/flat_hash_set.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>

#include "common/base/check.h"
#include "common/base/fast_random.h"
#include "controller/store/block_map/block_map.h"
#include "controller/store/stripe/stream_writer.h"
#include "controller/store/stripe/stripe_reader.h"
#include "support/store/memory_segment_pool.h"
#include "support/store/store_fixture.h"

namespace dyad {
namespace {

constexpr uint32_t partition_count = 12;
constexpr uint32_t family_count = 96 / partition_count;
constexpr uint64_t operations_per_second = 150'000 / partition_count;
constexpr double write_fraction = 0.6;
constexpr double zipf_exponent = 0.99;
constexpr double collected_live_fraction = 0.25;
constexpr size_t segment_page_count = 10240;

struct MapBenchmarkOptions {
  uint64_t volume_mib = tib / mib;
  bool is_prefilled = false;
  bool is_uniform = false;
  uint64_t cache_kib = 64 * kib / partition_count;
  uint64_t dirty_mib = 8000 / partition_count;
  uint64_t seconds = 60;
  uint64_t flush_ms = 300;
  uint32_t snapshot_count = 0;
  uint32_t snapshot_write_count = 750;
  BlockMapSettings settings;
};

class DiscardedRoots final : public RootCommitter {
 public:
  const std::string& get_section(RootSection /*section*/) const override { return state_; }
  size_t get_max_section_bytes(RootSection /*section*/) const override { return kib; }
  void publish_section(RootSection /*section*/, std::string state) override {
    state_ = std::move(state);
  }
  Task<> commit_root() override { co_return; }

 private:
  std::string state_;
};

double measure_nanoseconds(auto function) {
  const auto start = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count();
}

double divide(auto dividend, auto divisor) {
  return static_cast<double>(dividend) / static_cast<double>(divisor);
}

class MapBenchmark {
 public:
  explicit MapBenchmark(const MapBenchmarkOptions& options) : options_(options) {}

  void run() {
    CHECK(map_.open().ok());
    CHECK(fixture_.run_task(run_load(), 1000h));
  }

 private:
  MapKey draw_key() {
    const auto family_id = static_cast<FamilyId>(1 + random_.draw_below(family_count));
    // The inverse of the continuous Zipf distribution.
    const double scale = std::pow(static_cast<double>(block_count_), 1 - zipf_exponent) - 1;
    const auto rank = static_cast<uint64_t>(
        std::pow(scale * random_.draw_fraction() + 1, 1 / (1 - zipf_exponent)));
    const uint64_t bits =
        options_.is_uniform ? random_.draw_bits() : mix_bits(get_position(family_id, rank));
    return {bits % block_count_, family_id, version_id_};
  }

  // The checksum identifies the key, so that every lookup is verified.
  static uint64_t get_checksum(const MapKey& key) { return mix_bits(get_position(key)); }

  Task<> destage_blocks(std::span<const MapKey> keys) {
    co_await holder_.context.condition.wait_until([this] { return map_.has_room(); });
    insert_nanoseconds_ += measure_nanoseconds([&] {
      for (const MapKey& key : keys) {
        const BlockAddress address{.segment_id =
                                       max_segment_id - insert_count_++ / segment_page_count};
        map_.insert(key, {{address, get_checksum(key)}});
      }
    });
    co_await map_.flush();
    co_await collect_segments();
    max_run_count_ = std::max(max_run_count_, map_.get_statistics().run_count);
  }

  Task<> collect_segments() {
    for (auto& [id, segment] : segments_) {
      if (segment.is_open || segment.is_released || segment.hold_count > 0 ||
          divide(segment.live_page_count, segment_page_count) > collected_live_fraction) {
        continue;
      }
      std::vector<SummaryEntry> summary;
      const bool is_complete = co_await reader_.read_summary(segment.contents, summary);
      CHECK(is_complete);
      co_await map_.relocate_pages(summary);
      CHECK_EQ(segment.live_page_count, 0);
      pool_.release_segment(id);
      for (uint32_t column = 0; column < segment.layout.get_column_count(); ++column) {
        fixture_.media.deallocate(
            segment.layout.get_range(geometry_, column, 0, geometry_.unit_bytes));
      }
    }
  }

  Task<> prefill_volumes() {
    std::vector<MapKey> keys;
    for (uint64_t index = 0; index < family_count * block_count_; ++index) {
      const auto family_id = static_cast<FamilyId>(1 + index / block_count_);
      keys.push_back({index % block_count_, family_id, first_version_id});
      if (keys.size() == options_.settings.memtable_record_count) {
        co_await destage_blocks(keys);
        keys.clear();
      }
    }
    co_await destage_blocks(keys);
    co_await map_.finish_merges();
  }

  Task<> take_snapshots() {
    for (; version_id_ <= options_.snapshot_count; ++version_id_) {
      std::vector<MapKey> keys(options_.snapshot_write_count);
      std::ranges::generate(keys, [this] { return draw_key(); });
      co_await destage_blocks(keys);
    }
  }

  // The write-back cache destages its oldest block, and answers reads of dirty ones.
  Task<> run_flush_interval() {
    std::vector<MapKey> destaged_keys;
    for (uint64_t count = operations_per_second * options_.flush_ms / 1000; count > 0; --count) {
      const MapKey key = draw_key();
      if (random_.draw_fraction() < write_fraction) {
        ++host_write_count_;
        if (dirty_positions_.insert(get_position(key)).second) {
          dirty_keys_.push_back(key);
        }
      } else if (!dirty_positions_.contains(get_position(key))) {
        ++lookup_count_;
        BlockLookup result;
        co_await map_.lookup(key, {&result, 1});
        CHECK(result.state == BlockState::mapped
                  ? result.value.pointer.checksum == get_checksum(key)
                  : result.state == BlockState::unmapped && !options_.is_prefilled);
      }
      if (dirty_keys_.size() > options_.dirty_mib * mib / page_bytes) {
        dirty_positions_.erase(get_position(destaged_keys.emplace_back(dirty_keys_.front())));
        dirty_keys_.pop_front();
      }
    }
    co_await destage_blocks(destaged_keys);
    co_await holder_.context.condition.sleep_for(1ms * options_.flush_ms);
  }

  DriveTraffic sum_traffic() const {
    DriveTraffic sum;
    for (const DriveCause cause : {DriveCause::map, DriveCause::collection}) {
      const DriveTraffic& traffic = holder_.drives.get_traffic(cause);
      sum.read_count += traffic.read_count;
      sum.write_count += traffic.write_count;
      sum.write_bytes += traffic.write_bytes;
    }
    return sum;
  }

  Task<> run_load() {
    if (options_.is_prefilled) {
      co_await prefill_volumes();
    }
    co_await take_snapshots();
    while (dirty_keys_.size() < options_.dirty_mib * mib / page_bytes) {
      co_await run_flush_interval();
    }
    const DriveTraffic start = sum_traffic();
    const DriveTraffic& lookup_traffic = holder_.drives.get_traffic(DriveCause::map_read);
    const uint64_t start_read_count = lookup_traffic.read_count;
    const uint64_t start_insert_count = insert_count_;
    host_write_count_ = lookup_count_ = 0;
    for (uint64_t count = options_.seconds * 1000 / options_.flush_ms; count > 0; --count) {
      co_await run_flush_interval();
    }
    const DriveTraffic end = sum_traffic();
    const uint64_t destaged_count = insert_count_ - start_insert_count;
    const uint64_t written_bytes = end.write_bytes - start.write_bytes;
    fmt::print("leaves, MiB: {:.1f}\n", divide(map_.get_statistics().leaf_count * page_bytes, mib));
    fmt::print("runs, at most: {}\n", max_run_count_);
    fmt::print("blocks destaged per host write: {:.2f}\n",
               divide(destaged_count, host_write_count_));
    fmt::print("bytes written per destaged byte: {:.3f}\n",
               divide(written_bytes, destaged_count * page_bytes));
    fmt::print("write commands per host write: {:.4f}\n",
               divide(end.write_count - start.write_count, host_write_count_));
    fmt::print("read commands of merges and collection per host write: {:.4f}\n",
               divide(end.read_count - start.read_count, host_write_count_));
    const uint64_t read_count = lookup_traffic.read_count - start_read_count;
    fmt::print("reads per lookup: {:.3f}\n", divide(read_count, lookup_count_));
    fmt::print("reads of lookups per host write: {:.3f}\n", divide(read_count, host_write_count_));
    fmt::print("ns per insert: {:.0f}\n", divide(insert_nanoseconds_, insert_count_));
    measure_cached_lookups();
  }

  void measure_cached_lookups() {
    std::vector<MapKey> keys;
    BlockLookup result;
    while (keys.size() < 200'000) {
      if (const MapKey key = draw_key(); map_.try_lookup(key, {&result, 1})) {
        keys.push_back(key);
      }
    }
    const double nanoseconds = measure_nanoseconds([&] {
      for (const MapKey& key : keys) {
        CHECK(map_.try_lookup(key, {&result, 1}));
      }
    });
    fmt::print("ns per cached lookup: {:.0f}\n", divide(nanoseconds, keys.size()));
  }

  const MapBenchmarkOptions options_;
  const uint64_t block_count_ = options_.volume_mib * mib / page_bytes;
  const StoreGeometry geometry_ = StoreGeometry::choose(tib);
  FastRandom random_{1};
  StoreFixture fixture_{1};
  TestHolder holder_{fixture_, {.geometry = geometry_}};
  MemorySegmentPool::Segments segments_;
  MemorySegmentPool pool_{holder_.context, segments_};
  DiscardedRoots roots_;
  StreamWriter writer_{holder_.context, pool_, StreamKind::map, DriveCause::map};
  StripeReader reader_{holder_.context, pool_};
  MapPageCache cache_{options_.cache_kib * kib};
  VersionCatalog catalog_;
  BlockMap map_{{holder_.context, pool_, roots_, writer_, reader_, cache_, catalog_},
                options_.settings};
  absl::flat_hash_set<MapPosition> dirty_positions_;
  std::deque<MapKey> dirty_keys_;
  uint64_t host_write_count_ = 0;
  uint64_t lookup_count_ = 0;
  uint64_t insert_count_ = 0;
  double insert_nanoseconds_ = 0;
  VersionId version_id_ = first_version_id;
  uint32_t max_run_count_ = 0;
};

}  // namespace
}  // namespace dyad

int main(int argc, char** argv) {
  dyad::MapBenchmarkOptions options;
  CLI::App app("Measures the block map. The defaults are one partition of the profile 'large'.");
  app.option_defaults()->always_capture_default();
  app.add_option("--volume-mib", options.volume_mib, "Size of each of the 8 volumes")
      ->check(CLI::Range(1, 64 << 20));
  app.add_flag("--prefill", options.is_prefilled, "Write every block first");
  app.add_flag("--uniform", options.is_uniform, "Uniform addresses, instead of Zipf 0.99");
  app.add_option("--cache-kib", options.cache_kib, "The partition's share of the map cache");
  app.add_option("--dirty-mib", options.dirty_mib, "Its share of the dirty data");
  app.add_option("--seconds", options.seconds, "Of load, once the dirty data is at its limit");
  app.add_option("--flush-ms", options.flush_ms)->check(CLI::PositiveNumber);
  app.add_option("--snapshots", options.snapshot_count, "Of each volume, before the load");
  app.add_option("--snapshot-writes", options.snapshot_write_count, "To all 8, before each");
  app.add_option("--size-ratio", options.settings.size_ratio)->check(CLI::PositiveNumber);
  app.add_option("--small-run-leaves", options.settings.small_run_leaf_count);
  app.add_option("--step-leaves", options.settings.step_leaf_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  if (options.dirty_mib >= options.volume_mib * dyad::family_count / 2) {
    return app.exit(CLI::ValidationError("--dirty-mib", "must be under half of the volumes' size"));
  }
  dyad::MapBenchmark(options).run();
}
