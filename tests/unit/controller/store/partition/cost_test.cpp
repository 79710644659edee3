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
  double adopted_share = 0;
  Duration longest_wait{};
};

ArraySettings make_scaled_settings(uint32_t smallest_unit_bytes = 0) {
  const char* scale_text = std::getenv("DYAD_COST_SCALE");
  const uint32_t scale = scale_text != nullptr ? std::stoul(scale_text) : 1;
  ArraySettings settings{.geometry = wide_geometry};
  const uint32_t scaled_unit_bytes = 32 * kib * scale;
  settings.geometry.unit_bytes = std::max(scaled_unit_bytes, smallest_unit_bytes);
  settings.initial_region_count = settings.pool_region_count =
      scaled_unit_bytes < smallest_unit_bytes ? 12 : 16 + 4 * scale;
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

struct Workload {
  uint32_t fill_percent = 90;  // Of the usable capacity.
  // A partition's share of the reference load is 11,250 writes/s.
  Duration page_interval = 89us;
  uint32_t zipf_percent = 0;  // Of the pages. The others are uniform.
  uint32_t uniform_write_page_count = 1;
  uint32_t aging_zipf_percent = 0;  // Of the writes that age the pool first.
};

class CostRun {
 public:
  CostRun(const ArraySettings& settings, const Workload& workload)
      : array_(1, settings),
        workload_(workload),
        volume_page_count_(count_usable_pages(settings) * workload.fill_percent / 100 /
                           volume_count) {}

  WriteCost measure_overwrites() {
    for (uint32_t count = 0; count < volume_count; ++count) {
      EXPECT_TRUE(array_.fill_volume(array_.create_volume(volume_page_count_)));
    }
    write_pages(
        {.page_interval = workload_.page_interval, .zipf_percent = workload_.aging_zipf_percent},
        2 * page_count_);
    write_pages(workload_, page_count_);

    DriveTrafficByCause start_traffic;
    for (size_t index = 0; index < drive_cause_count; ++index) {
      start_traffic[index] = array_.get_drives().get_traffic(static_cast<DriveCause>(index));
    }
    const DriveTraffic start = array_.sum_traffic();
    const uint64_t adopted_count = get_adopted_page_count();
    const Duration longest_wait = write_pages(workload_, 2 * page_count_);
    const DriveTraffic end = array_.sum_traffic();
    const auto write_count = static_cast<double>(2 * page_count_);
    const auto divide = [&](uint64_t count) { return static_cast<double>(count) / write_count; };
    const WriteCost cost{
        .written_bytes_per_byte = divide(end.write_bytes - start.write_bytes) / page_bytes,
        .commands_per_write =
            divide(end.read_count + end.write_count - start.read_count - start.write_count),
        .adopted_share = divide(get_adopted_page_count() - adopted_count),
        .longest_wait = longest_wait};
    print_traffic(array_, start_traffic, write_count);
    fmt::print(
        "{} pages: {:.2f} bytes per byte, {:.3f} commands per write, {:.2f} adopted, longest wait "
        "{:.1f} ms\n",
        page_count_, cost.written_bytes_per_byte, cost.commands_per_write, cost.adopted_share,
        to_milliseconds(cost.longest_wait));
    EXPECT_TRUE(array_.verify_volumes());
    return cost;
  }

 private:
  static constexpr uint32_t volume_count = 12;

  uint64_t get_adopted_page_count() {
    return array_.get_store().get_statistics().destage.adopted_page_count;
  }

  // Returns the longest wait.
  Duration write_pages(const Workload& workload, uint64_t total_page_count) {
    constexpr uint64_t scattering_prime = 1'000'003;
    Duration longest_wait{};
    uint64_t zipf_count = 0;
    for (uint64_t count = 0; count < total_page_count && !testing::Test::HasFailure();) {
      const bool uses_zipf = 100 * zipf_count < workload.zipf_percent * (count + 1);
      const uint64_t index = uses_zipf ? zipf_.draw_rank(random_) * scattering_prime % page_count_
                                       : random_.draw_below(page_count_);
      const uint64_t page_index = index % volume_page_count_;
      const uint64_t page_count = std::min<uint64_t>(
          uses_zipf ? 1 : workload.uniform_write_page_count, volume_page_count_ - page_index);
      const Duration start_time = array_.fixture.simulation.get_time();
      EXPECT_EQ(array_.write(array_.volumes.at(1 + index / volume_page_count_),
                             SectorRange::of_pages(page_index, page_count)),
                WriteOutcome::appended);
      longest_wait = std::max(longest_wait, array_.fixture.simulation.get_time() - start_time);
      array_.run_for(workload.page_interval * page_count);
      zipf_count += uses_zipf ? 1 : 0;
      count += page_count;
    }
    return longest_wait;
  }

  ModelArray array_;
  const Workload workload_;
  const uint64_t volume_page_count_;
  const uint64_t page_count_ = volume_page_count_ * volume_count;
  FastRandom random_{1};
  const load::ZipfDistribution zipf_{page_count_, 0.99};
};

TEST(PartitionCost, UniformOverwritesWriteAtMostThreeAndAFifthBytesPerByte) {
  const WriteCost cost = CostRun(make_scaled_settings(), {}).measure_overwrites();
  EXPECT_LT(cost.written_bytes_per_byte, 3.2);
  EXPECT_LT(cost.longest_wait, 20ms);
}

TEST(PartitionCost, ZipfOverwritesWriteAtMostOneAndAHalfBytesPerByte) {
  const WriteCost cost =
      CostRun(make_scaled_settings(), {.zipf_percent = 100}).measure_overwrites();
  EXPECT_LT(cost.written_bytes_per_byte, 1.5);
  EXPECT_LT(cost.longest_wait, 20ms);
}

// Returns the bytes written with the default policy, divided by those without adoption. The pool is
// half full, and the load is a twelfth of 150,000 writes/s.
double compare_adoption_with_rewriting(Workload workload) {
  workload.fill_percent = 50;
  workload.page_interval = 80us;
  ArraySettings settings = make_scaled_settings(256 * kib);
  settings.is_journaled = true;
  const WriteCost adoption = CostRun(settings, workload).measure_overwrites();
  settings.journal.min_adopted_cold_share = 2;
  const WriteCost rewriting = CostRun(settings, workload).measure_overwrites();
  return adoption.written_bytes_per_byte / rewriting.written_bytes_per_byte;
}

TEST(AdoptionCost, SavesBytesUnderUniformWrites) {
  EXPECT_LT(compare_adoption_with_rewriting({}), 0.85);
}

TEST(AdoptionCost, SavesBytesUnderBulkWrites) {
  EXPECT_LT(compare_adoption_with_rewriting({.uniform_write_page_count = 64}), 0.8);
}

// Uniform aging would be adopted, and the measurement would pay for the collection of that.
TEST(AdoptionCost, AddsFewBytesUnderZipfWrites) {
  EXPECT_LT(compare_adoption_with_rewriting({.zipf_percent = 100, .aging_zipf_percent = 100}),
            1.05);
}

}  // namespace
}  // namespace dyad
