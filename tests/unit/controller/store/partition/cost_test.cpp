// Counts the drive commands and bytes of overwrites at 90% of the usable capacity, in simulated
// time. DYAD_COST_SCALE=8 gives the figures of journal/decisions/partition-store.md.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/load/distributions.h"
#include "model_array.h"

namespace dyad {
namespace {

struct WriteCost {
  double written_bytes_per_byte = 0;
  double commands_per_write = 0;
  Duration longest_wait{};
};

ArraySettings make_scaled_settings() {
  const char* scale_text = std::getenv("DYAD_COST_SCALE");
  const uint32_t scale = scale_text != nullptr ? std::stoul(scale_text) : 1;
  ArraySettings settings{.geometry = wide_geometry,
                         .initial_region_count = 16 + 4 * scale,
                         .pool_region_count = 16 + 4 * scale};
  settings.geometry.unit_bytes = 32 * kib * scale;
  settings.geometry.max_fragment_bytes =
      std::min<uint32_t>(settings.geometry.unit_bytes, 256 * kib);
  // As in the profile `aged`: the cache has a third of the data's size, and the map's a tenth.
  settings.cache_frame_count = count_usable_pages(settings) / 6;
  settings.map_cache_bytes = count_usable_pages(settings) * 2;
  return settings;
}

void print_traffic(ModelArray& array, const DriveTrafficByCause& start_traffic,
                   double write_count) {
  for (size_t index = 0; index < drive_cause_count; ++index) {
    const auto cause = static_cast<DriveCause>(index);
    const DriveTraffic& end = array.get_drives().get_traffic(cause);
    const DriveTraffic& start = start_traffic[index];
    const auto divide = [&](uint64_t count) { return static_cast<double>(count) / write_count; };
    if (end.read_count + end.write_count > start.read_count + start.write_count) {
      fmt::print("{:>12}: written {:.3f} in {:.4f} commands, read {:.3f} in {:.4f}\n",
                 to_string(cause), divide(end.write_bytes - start.write_bytes) / page_bytes,
                 divide(end.write_count - start.write_count),
                 divide(end.read_bytes - start.read_bytes) / page_bytes,
                 divide(end.read_count - start.read_count));
    }
  }
}

// A partition's share of the reference load is 11,250 writes/s.
WriteCost measure_overwrites(bool is_skewed) {
  constexpr Duration write_interval = 89us;
  constexpr uint32_t volume_count = 12;
  ModelArray array(1, make_scaled_settings());
  const uint64_t volume_page_count = count_usable_pages(array.settings) * 9 / 10 / volume_count;
  const uint64_t page_count = volume_page_count * volume_count;
  for (uint32_t count = 0; count < volume_count; ++count) {
    EXPECT_TRUE(array.fill_volume(array.create_volume(volume_page_count)));
  }
  FastRandom random(1);
  const load::ZipfDistribution zipf(page_count, 0.99);
  WriteCost cost;
  const auto write_pages = [&](bool uses_zipf, uint64_t write_count) {
    cost.longest_wait = {};
    for (uint64_t count = 0; count < write_count; ++count) {
      constexpr uint64_t scattering_prime = 1'000'003;
      const uint64_t index = uses_zipf ? zipf.draw_rank(random) * scattering_prime % page_count
                                       : random.draw_below(page_count);
      const Duration start_time = array.fixture.simulation.get_time();
      ASSERT_EQ(array.write(array.volumes.at(1 + index / volume_page_count),
                            SectorRange::of_pages(index % volume_page_count)),
                WriteOutcome::appended);
      cost.longest_wait =
          std::max(cost.longest_wait, array.fixture.simulation.get_time() - start_time);
      array.run_for(write_interval);
    }
  };
  write_pages(false, 2 * page_count);
  write_pages(is_skewed, page_count);

  DriveTrafficByCause start_traffic;
  for (size_t index = 0; index < drive_cause_count; ++index) {
    start_traffic[index] = array.get_drives().get_traffic(static_cast<DriveCause>(index));
  }
  const DriveTraffic start = array.sum_traffic();
  write_pages(is_skewed, 2 * page_count);
  const DriveTraffic end = array.sum_traffic();
  const auto write_count = static_cast<double>(2 * page_count);
  cost.written_bytes_per_byte =
      static_cast<double>(end.write_bytes - start.write_bytes) / page_bytes / write_count;
  cost.commands_per_write =
      static_cast<double>(end.read_count + end.write_count - start.read_count - start.write_count) /
      write_count;
  print_traffic(array, start_traffic, write_count);
  fmt::print("{} pages: {:.2f} bytes per byte, {:.3f} commands per write, longest wait {:.1f} ms\n",
             page_count, cost.written_bytes_per_byte, cost.commands_per_write,
             to_milliseconds(cost.longest_wait));
  EXPECT_TRUE(array.verify_volumes());
  return cost;
}

TEST(PartitionCost, UniformOverwritesWriteAtMostThreeAndAFifthBytesPerByte) {
  const WriteCost cost = measure_overwrites(false);
  EXPECT_LT(cost.written_bytes_per_byte, 3.2);
  EXPECT_LT(cost.longest_wait, 20ms);
}

TEST(PartitionCost, ZipfOverwritesWriteAtMostOneAndAHalfBytesPerByte) {
  const WriteCost cost = measure_overwrites(true);
  EXPECT_LT(cost.written_bytes_per_byte, 1.5);
  EXPECT_LT(cost.longest_wait, 20ms);
}

}  // namespace
}  // namespace dyad
