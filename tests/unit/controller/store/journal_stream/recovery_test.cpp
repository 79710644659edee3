// No acknowledged record is lost, and no other appears, through crashes and two faulty drives.
#include <gtest/gtest.h>

#include "test_partition.h"

namespace dyad {
namespace {

using DrivePair = std::array<uint32_t, 2>;

// Neighbors share the most groups.
DrivePair choose_drives(sim::Random& random) {
  const uint32_t first_index = random.draw_index(drive_count);
  return {first_index, (first_index + random.choose_value({1U, 1U, 2U, 5U})) % drive_count};
}

void fail_drives(TestPartition& partition, std::span<const uint32_t> drive_indexes) {
  partition.fixture.media.faults = {};
  for (const uint32_t drive_index : drive_indexes) {
    partition.fixture.media.faults[drive_index] = DriveFault::failing;
  }
}

// Writes, checkpoints or waits. The last volume never checkpoints, and writes little.
void take_random_step(TestPartition& partition, sim::Random& random) {
  const VolumeId stalled_id = partition.settings.volume_count;
  const VolumeId volume_id = random.draw_between(1, stalled_id - 1);
  const VolumeModel& model = partition.models.at(volume_id);
  if (random.draw_percent(10)) {
    partition.advance_checkpoint(
        volume_id, subtract_saturating(model.exposed_lsn, random.choose_value({0, 3, 20})));
  } else if (random.draw_percent(8) && partition.models.at(stalled_id).records.size() < 30) {
    partition.write_record(stalled_id, RecordMix::all_kinds);
  } else {
    for (uint32_t count = random.choose_value({1, 1, 2, 5, 20}); count > 0; --count) {
      partition.write_record(volume_id, RecordMix::all_kinds);
    }
  }
  partition.run_for(random.draw_duration(10us, random.draw_percent(5) ? 50ms : 1ms));
}

TestSettings draw_settings(sim::Random& random) {
  TestSettings settings;
  StoreGeometry& geometry = settings.geometry;
  geometry.unit_bytes = random.choose_value({8, 16, 16, 64, 256, 1024}) * kib;
  geometry.data_width = random.choose_value({2, 3, 10});
  settings.options = {.max_length_bytes = random.choose_value({uint64_t{0}, 1 * mib, 1 * gib}),
                      .summary_interval_bytes = random.choose_value({16, 256, 8192}) * kib,
                      .stall_timeout = 20ms};
  settings.max_section_bytes = random.choose_value({2, 6}) * kib;
  return settings;
}

// Runs for a random time, and then crashes again during the takeover or lets it end.
void run_epoch(TestPartition& partition, sim::Random& random,
               const std::function<void()>& change_faults) {
  partition.take_over();
  if (random.draw_percent(30)) {
    partition.run_for(random.draw_duration(10us, 5ms));
    return;
  }
  ASSERT_TRUE(partition.wait_until_serving());
  partition.verify_records();
  if (!partition.wait_until_acknowledged(100ms)) {
    // The journal is full. The destage that it asks for must make room for the tail.
    for (const auto& [volume_id, model] : partition.models) {
      partition.advance_checkpoint(volume_id, partition.get_stream().get_urgent_lsn(volume_id));
    }
    ASSERT_TRUE(partition.wait_until_acknowledged());
  }
  for (uint32_t step_count = random.draw_between(1, 80); step_count > 0; --step_count) {
    take_random_step(partition, random);
    if (random.draw_percent(3)) {
      change_faults();
    }
  }
}

uint64_t get_seed_count() {
  const char* text = std::getenv("DYAD_SEED_COUNT");
  return text != nullptr ? std::stoull(text) : 40;
}

TEST(JournalRecovery, KeepsRecordsWhileAnyTwoDrivesFailAndReturn) {
  uint64_t copied_count = 0;
  uint64_t failed_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    sim::Random random(seed);
    TestPartition partition(seed, draw_settings(random));
    const auto change_faults = [&] { fail_drives(partition, choose_drives(random)); };
    for (int epoch = 0; epoch < 10 && !HasFailure(); ++epoch) {
      partition.crash();
      change_faults();
      partition.models.at(3).is_offline = epoch < 8 && random.draw_percent(30);
      run_epoch(partition, random, change_faults);
      copied_count += partition.get_stream().get_statistics().copied_record_count;
      failed_count += partition.get_stream().get_statistics().failed_group_count;
    }
  }
  EXPECT_GT(copied_count, 0);
  EXPECT_GT(failed_count, 0);
}

// Exchanges runs of sectors between two drives, as misdirected writes do.
void misdirect_writes(TestPartition& partition, DrivePair drives, sim::Random& random) {
  const uint32_t unit_bytes = partition.settings.geometry.unit_bytes;
  std::vector<std::byte> buffer(std::min<uint32_t>(unit_bytes, 64 * kib));
  for (const auto& [id, layout] : partition.root.layouts) {
    const uint64_t source_unit = random.draw_percent(70) ? id : random.draw_between(1, 8);
    partition.fixture.media.read({drives[0], source_unit * unit_bytes, buffer.size()}, buffer);
    partition.fixture.media.write({drives[1], uint64_t{id} * unit_bytes, buffer.size()}, buffer);
  }
}

// Flips a bit in some sectors. Most fragments keep a valid header.
void flip_bits(TestPartition& partition, uint32_t drive_index, sim::Random& random) {
  const uint32_t unit_bytes = partition.settings.geometry.unit_bytes;
  std::array<std::byte, sector_bytes> sector;
  for (const auto& [id, layout] : partition.root.layouts) {
    for (uint32_t offset = 0; offset < std::min<uint32_t>(unit_bytes, 64 * kib);
         offset += random.draw_between(1, 8) * sector_bytes) {
      const DriveRange range{drive_index, uint64_t{id} * unit_bytes + offset, sector_bytes};
      partition.fixture.media.read(range, sector);
      random.choose_element(sector) ^= std::byte{1};
      partition.fixture.media.write(range, sector);
    }
  }
}

TEST(JournalRecovery, KeepsRecordsWhileTwoDrivesLoseCorruptAndMisdirectWrites) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    sim::Random random(seed);
    TestPartition partition(seed, draw_settings(random));
    const DrivePair drives = choose_drives(random);
    const auto change_faults = [&] {
      for (const uint32_t drive_index : drives) {
        using enum DriveFault;
        partition.fixture.media.faults[drive_index] =
            random.choose_value({none, failing, losing_writes});
        if (random.draw_percent(20)) {
          partition.fixture.media.corrupt_drive(drive_index, random);
        } else if (random.draw_percent(40)) {
          flip_bits(partition, drive_index, random);
        }
      }
      if (random.draw_percent(40)) {
        misdirect_writes(partition, drives, random);
      }
    };
    for (int epoch = 0; epoch < 8 && !HasFailure(); ++epoch) {
      partition.crash();
      change_faults();
      run_epoch(partition, random, change_faults);
    }
  }
}

TEST(JournalRecovery, KeepsRecordsThroughCrashesWithoutParity) {
  for (uint64_t seed = 0; seed < get_seed_count() / 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    sim::Random random(seed);
    TestSettings settings = draw_settings(random);
    settings.geometry.parity_count = 0;
    TestPartition partition(seed, settings);
    for (int epoch = 0; epoch < 8 && !HasFailure(); ++epoch) {
      run_epoch(partition, random, [] {});
    }
  }
}

// Returns false if the workload ends before the write.
bool crash_after_write(TestPartition& partition, uint64_t write_count) {
  sim::Random random(1);
  partition.take_over();
  EXPECT_TRUE(partition.wait_until_serving());
  const auto is_crash_due = [&] {
    return partition.get_drives().get_completed_write_count() >= write_count;
  };
  for (int step = 0; step < 30 && !is_crash_due(); ++step) {
    const VolumeId volume_id = step % 10 == 0 ? 3 : random.draw_between(1, 2);
    for (uint32_t count = volume_id == 3 ? 1 : random.draw_between(1, 6); count > 0; --count) {
      partition.write_record(volume_id, RecordMix::all_kinds);
    }
    if (step % 3 == 0) {
      partition.advance_checkpoint(1 + step % 2, UINT64_MAX);
    }
    partition.fixture.run_until(is_crash_due, step % 8 == 7 ? 150ms : 2ms);
  }
  return is_crash_due();
}

TEST(JournalRecovery, KeepsRecordsAfterACrashAtEveryWrite) {
  const TestSettings settings{
      .options = {.summary_interval_bytes = 32 * kib, .stall_timeout = 20ms},
      .cache_frame_count = 128};
  for (uint64_t write_count = 1; !HasFailure(); ++write_count) {
    SCOPED_TRACE(testing::Message() << "write_count=" << write_count);
    TestPartition partition(1, settings);
    if (!crash_after_write(partition, write_count)) {
      EXPECT_GT(write_count, 150);
      EXPECT_GT(partition.get_stream().get_statistics().copied_record_count, 0);
      break;
    }
    // The second replay sees other fragments of a torn group than the first.
    sim::Random random(write_count);
    for (int takeover_count = 0; takeover_count < 2; ++takeover_count) {
      partition.crash();
      fail_drives(partition, choose_drives(random));
      partition.take_over();
      ASSERT_TRUE(partition.wait_until_serving());
      partition.write_record(1, RecordMix::all_kinds);
      ASSERT_TRUE(partition.wait_until_acknowledged());
      partition.verify_records();
    }
  }
}

}  // namespace
}  // namespace dyad
