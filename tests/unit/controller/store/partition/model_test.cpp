// Random writes, reads, discards, deletions, crashes, region transfers and drive faults, against
// the model.
#include <gtest/gtest.h>

#include "model_array.h"
#include "support/seed_count.h"
#include "support/store/eager_adoption.h"

namespace dyad {
namespace {

ArraySettings draw_settings(sim::Random& random) {
  ArraySettings settings{.cache_frame_count = random.choose_value<uint64_t>({24, 64, 160}),
                         .map_cache_bytes = random.choose_value<size_t>({8 * kib, 256 * kib}),
                         .is_journaled = random.draw_percent(30),
                         .collection_pause = random.choose_value<Duration>({0s, 20s})};
  settings.geometry.data_width = random.choose_value({2U, 3U, 3U, 5U});
  settings.geometry.parity_count = random.draw_percent(85) ? max_parity_count : 0;
  settings.geometry.max_fragment_bytes = random.choose_value({8 * kib, 16 * kib});
  settings.pool_region_count = random.draw_between(6, 8);
  settings.initial_region_count = random.choose_value({0U, settings.pool_region_count});
  if (random.draw_percent(50)) {
    settings.map = {.memtable_record_count = random.choose_value({16U, 1024U}),
                    .size_ratio = 4,
                    .small_run_leaf_count = 2,
                    .step_leaf_count = 4,
                    .max_leaf_record_count = 48};
  }
  if (random.draw_percent(40)) {
    settings.is_journaled = true;
    settings.journal = make_eager_adoption_options();
    settings.geometry.max_fragment_bytes = settings.geometry.unit_bytes;
  }
  return settings;
}

class RandomRun {
 public:
  RandomRun(uint64_t seed, const ArraySettings& settings)
      : array_(seed, settings), random_(array_.fixture.get_random()) {}

  void run_steps(int step_count) {
    constexpr uint32_t volume_count = 3;
    volume_page_count_ = count_usable_pages(array_.settings) * 9 / 10 / volume_count;
    const bool is_nearly_full = random_.draw_percent(60);
    discard_percent_ = is_nearly_full ? 1 : 8;
    for (uint32_t index = 0; index < volume_count; ++index) {
      ModelArray::Volume& volume = array_.create_volume(volume_page_count_);
      ASSERT_TRUE(!is_nearly_full || array_.fill_volume(volume));
    }
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      run_step();
    }
    ASSERT_TRUE(array_.wait_until_clean());
    array_.take_over();
    EXPECT_TRUE(array_.verify_volumes());
  }

  // The volumes are small enough that all versions fit the pool, whatever they share.
  void run_steps_with_snapshots(int step_count) {
    volume_page_count_ = std::max<uint64_t>(
        count_usable_pages(array_.settings) * 9 / 10 / (max_clone_count + max_snapshot_count + 2),
        8);
    discard_percent_ = random_.choose_value({1, 8});
    array_.create_volume(volume_page_count_);
    array_.create_volume(volume_page_count_);
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      random_.draw_percent(8) ? change_versions() : run_step();
    }
    array_.take_over();
    EXPECT_TRUE(array_.verify_volumes());
    for (const ModelArray::Snapshot& snapshot : snapshots_) {
      EXPECT_TRUE(array_.verify_snapshot(snapshot));
    }
  }

 private:
  static constexpr size_t max_clone_count = 4;
  static constexpr size_t max_snapshot_count = 8;

  void change_versions() {
    ModelArray::Volume& volume = random_.choose_element(array_.volumes).second;
    const uint32_t draw = random_.draw_index(100);
    if (snapshots_.empty() || (draw < 55 && snapshots_.size() < max_snapshot_count)) {
      return attempt_snapshot(volume);
    }
    const auto snapshot =
        snapshots_.begin() + static_cast<ptrdiff_t>(random_.draw_index(snapshots_.size()));
    if (draw < 70) {
      change_assignment([&] { array_.delete_snapshot(*snapshot); });
      snapshots_.erase(snapshot);
    } else if (draw < 80) {
      ASSERT_TRUE(array_.verify_snapshot(*snapshot));
    } else if (draw < 90) {
      ModelArray::Volume& restored = array_.volumes.at(snapshot->volume_id);
      if (const auto replaced = array_.freeze_version(restored)) {
        ASSERT_TRUE(array_.wait_until_stored(*replaced));
        array_.publish_snapshot(*replaced);
        change_assignment([&] { array_.restore_snapshot(restored, *snapshot); });
        array_.delete_snapshot(std::exchange(*snapshot, *replaced));
      }
    } else if (array_.volumes.size() < max_clone_count) {
      ASSERT_TRUE(array_.wait_until_stored(*snapshot));
      change_assignment([&] { array_.clone_snapshot(*snapshot); });
    } else {
      change_assignment([&] { delete_volume(volume.log.get_volume_id()); });
    }
  }

  // The publication may follow the barrier's checkpoint, and any number of merges.
  void attempt_snapshot(ModelArray::Volume& volume) {
    const std::optional<ModelArray::Snapshot> snapshot = array_.freeze_version(volume);
    for (uint32_t count = random_.choose_value({0, 0, 0, 100}); count > 0; --count) {
      write_sectors(volume);
    }
    if (snapshot && random_.draw_percent(85)) {
      change_assignment([&] { array_.publish_snapshot(snapshots_.emplace_back(*snapshot)); });
    } else if (snapshot) {
      volume.store->get_version_store()->drop_version(snapshot->version_id);
    }
  }

  void change_assignment(absl::FunctionRef<void()> change) {
    const bool has_holder = random_.draw_percent(90);
    if (!has_holder) {
      array_.crash();
    }
    change();
    if (!has_holder) {
      array_.take_over();
    }
  }

  void delete_volume(VolumeId volume_id) {
    std::erase_if(snapshots_, [&](const ModelArray::Snapshot& snapshot) {
      if (snapshot.volume_id == volume_id) {
        array_.delete_snapshot(snapshot);
      }
      return snapshot.volume_id == volume_id;
    });
    array_.delete_volume(volume_id);
  }

  void run_step() {
    ModelArray::Volume& volume = random_.choose_element(array_.volumes).second;
    const uint32_t draw = random_.draw_index(1000);
    if (draw < 700) {
      write_sectors(volume);
    } else if (draw < 900) {
      array_.start_read(volume, draw_sectors(volume));
    } else if (draw < 970) {
      array_.run_for(random_.draw_duration(100us, 30ms));
    } else if (draw < 980) {
      volume.goal.urgent_lsn = volume.log.get_last_lsn() + random_.draw_index(100);
    } else if (draw < 994) {
      crash_after_random_write();
    } else if (draw < 996) {
      array_.reopen_volume(volume);
    } else if (draw < 997) {
      replace_volume(volume);
    } else if (draw < 998) {
      array_.pool_region_count = array_.settings.pool_region_count + random_.draw_index(3);
    } else {
      damage_drive();
    }
  }

  // Half of all requests go to a few pages, so that their records overlap in the cache.
  SectorRange draw_sectors(const ModelArray::Volume& volume) {
    const uint64_t page_index =
        random_.draw_index(random_.draw_percent(50) ? 6 : volume.get_page_count());
    SectorRange sectors = SectorRange::of_pages(page_index, random_.choose_value({1, 1, 1, 4}));
    if (random_.draw_percent(50)) {
      sectors = {sectors.first + random_.draw_index(sectors_per_page),
                 random_.choose_value<uint64_t>({1, 1, 3, 8, 21})};
    }
    return {sectors.first, std::min(sectors.count, volume.stamps.size() - sectors.first)};
  }

  void write_sectors(ModelArray::Volume& volume) {
    SectorRange sectors = draw_sectors(volume);
    WriteKind kind = random_.draw_percent(10) ? WriteKind::pattern : WriteKind::data;
    if (random_.draw_percent(discard_percent_) ||
        (sectors.first < sectors_per_page && random_.draw_percent(20))) {
      kind = WriteKind::discard;
      const uint64_t first_index = sectors.first / sectors_per_page;
      sectors = SectorRange::of_pages(
          first_index, std::min(random_.choose_value<uint64_t>({1, 2, 3, 2 * discard_percent_}),
                                volume.get_page_count() - first_index));
    }
    ASSERT_EQ(array_.write(volume, sectors, kind), WriteOutcome::appended);
  }

  void crash_after_random_write() {
    const uint64_t write_count =
        array_.get_drives().get_completed_write_count() + random_.draw_index(60);
    array_.fixture.run_until(
        [&] { return array_.get_drives().get_completed_write_count() >= write_count; }, 50ms);
    array_.take_over();
  }

  void replace_volume(ModelArray::Volume& volume) {
    const bool has_holder = random_.draw_percent(50);
    if (!has_holder) {
      array_.crash();
    }
    delete_volume(volume.log.get_volume_id());
    array_.create_volume(volume_page_count_);
    if (!has_holder) {
      array_.take_over();
    }
  }

  // The same two drives have all faults.
  void damage_drive() {
    if (array_.settings.geometry.parity_count == 0) {
      return;
    }
    const uint32_t drive_index = random_.choose_element(bad_drive_indexes_);
    DriveMedia& media = array_.fixture.media;
    media.faults[drive_index] =
        random_.choose_value({DriveFault::none, DriveFault::failing, DriveFault::losing_writes});
    if (random_.draw_percent(30)) {
      media.corrupt_drive(drive_index, random_);
    }
  }

  ModelArray array_;
  sim::Random& random_;
  const std::array<uint32_t, 2> bad_drive_indexes_{random_.draw_between(0, 11),
                                                   random_.draw_between(12, 23)};
  uint64_t volume_page_count_ = 0;
  uint32_t discard_percent_ = 0;
  std::vector<ModelArray::Snapshot> snapshots_;
};

TEST(PartitionModel, KeepsEveryCommittedSectorAndNeverRunsOutOfUsableSpace) {
  for (const uint64_t seed : list_seeds(12)) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    RandomRun(seed, draw_settings(random)).run_steps(2500);
    ASSERT_FALSE(HasFailure());
  }
}

TEST(PartitionModel, KeepsEverySnapshotThroughClonesRestoresAndDeletions) {
  for (const uint64_t seed : list_seeds(12)) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    RandomRun(seed, draw_settings(random)).run_steps_with_snapshots(2500);
    ASSERT_FALSE(HasFailure());
  }
}

}  // namespace
}  // namespace dyad
