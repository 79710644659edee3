#include "common/config/retention_edits.h"
#include "common/config/schedule_edits.h"
#include "unit/controller/control_plane/snapshot_array.h"

namespace dyad {
namespace {

class SnapshotCommands : public SnapshotArray {
 protected:
  // Returns a snapshot of vol1 and vol2 whose barriers are confirmed, but not published.
  VersionUpdate confirm_attempt() {
    VersionUpdate update =
        make_version_update(make_snapshot_command({.name = "pair"}, {"vol1", "vol2"}));
    EXPECT_FALSE(apply_once(update.mutation).ok());
    meet_need(*update.versions);
    return update;
  }
  void expect_new_attempt(VersionUpdate& update) {
    EXPECT_ERROR(apply_once(update.mutation), "no barriers");
    EXPECT_TRUE(update.versions->get_need());
    EXPECT_FALSE(is_snapshot_name_used(*view_.records, "pair"));
  }
  Status erase_expired() {
    return apply_mutation([](const ArrayView&, wire::ArrayConfig& config, RecordEditor& records) {
      erase_expired_objects(config, records);
      return Status();
    });
  }
  Status add_schedule(const ScheduleSpec& spec) {
    return edit_config([&](wire::ArrayConfig& config) { return create_schedule(config, spec); });
  }
};

TEST_F(SnapshotCommands, ARefusedCommandTakesNoBarrier) {
  EXPECT_ERROR(create_snapshot({.name = "first", .is_locked = true}, {"vol1"}), "retention");
  EXPECT_ERROR(run_command(make_clone_command({"vol2", "vol1"}, SeededBytes())), "already exists");
  EXPECT_EQ(last_attempt_id_, 0U);
}

TEST_F(SnapshotCommands, AVolumeOutsideTheStoreIsRefusedByName) {
  wire::ArrayConfig config = *view_.config;
  config.mutable_volumes(1)->set_layout(wire::VolumeConfig::HOME);
  view_.config = std::make_shared<wire::ArrayConfig>(config);
  EXPECT_ERROR(create_snapshot({.name = "pair"}, {"vol1", "vol2"}), "'vol2' is not yet converted");
}

TEST_F(SnapshotCommands, AnAttemptIsVoidAfterATakeoverOfOneMember) {
  VersionUpdate update = confirm_attempt();
  ++view_.volumes.at(get_volume("vol2").id()).epoch;
  expect_new_attempt(update);
}

TEST_F(SnapshotCommands, AnAttemptIsVoidOnceALaterOneIsSettled) {
  VersionUpdate update = confirm_attempt();
  ASSERT_OK(create_snapshot({.name = "later"}, {"vol2"}));
  expect_new_attempt(update);
}

TEST_F(SnapshotCommands, AnAttemptIsVoidAfterARestore) {
  ASSERT_OK(create_snapshot({.name = "old"}, {"vol1"}));
  const uint64_t attempt_id = std::exchange(last_attempt_id_, 100);
  VersionUpdate update = confirm_attempt();
  last_attempt_id_ = attempt_id;
  ASSERT_OK(run_command(make_restore_command("old", {})));
  EXPECT_ERROR(apply_once(update.mutation), "is being restored");
  ASSERT_OK(run_command(make_restore_completion("before-restore.1", 0)));
  expect_new_attempt(update);
}

TEST_F(SnapshotCommands, ACloneKeepsTheKeyOfItsErasedSource) {
  const uint32_t family_id = get_volume("vol1").family_id();
  ASSERT_OK(run_command(make_clone_command({"copy", "vol1"}, SeededBytes())));
  EXPECT_EQ(get_volume("copy").origin_version_id(), last_version_id_);
  ASSERT_OK(remove_volume("vol1", /*should_erase=*/true));
  EXPECT_NE(find_family(view_.config->store(), family_id), nullptr);
  ASSERT_OK(remove_volume("copy", /*should_erase=*/true));
  EXPECT_EQ(find_family(view_.config->store(), family_id), nullptr);
}

TEST_F(SnapshotCommands, ARestoreOutlastsItsSnapshotAndOneOfItsVolumes) {
  ASSERT_OK(create_snapshot({.name = "pair"}, {"vol1", "vol2"}));
  ASSERT_OK(run_command(make_restore_command("pair", {})));
  EXPECT_ERROR(create_snapshot({.name = "before-restore.1"}, {"vol3"}), "already exists");
  EXPECT_ERROR(remove_volume("vol2", /*should_erase=*/false), "is being restored");
  ASSERT_OK(remove_volume("vol2", /*should_erase=*/true));
  ASSERT_OK(remove_snapshot("pair"));

  ASSERT_OK(run_command(make_restore_completion("before-restore.1", 0)));
  EXPECT_EQ(get_volume("vol1").origin_version_id(), 1U);
  EXPECT_EQ(get_volume("vol1").restore_count(), 1U);
  EXPECT_EQ(list_names(), Names{"before-restore.1"});
  EXPECT_ERROR(run_command(make_restore_completion("before-restore.1", 0)), "no longer due");
}

TEST_F(SnapshotCommands, AVolumeAtItsLimitCanStillBeRestored) {
  for (uint32_t index = 0; index < max_volume_snapshot_count; ++index) {
    ASSERT_OK(create_snapshot({.name = format_numbered_name("s", index)}, {"vol1"}));
  }
  EXPECT_ERROR(create_snapshot({.name = "more"}, {"vol2", "vol1"}),
               "'vol1' is at its limit of 256");
  ASSERT_OK(run_command(make_restore_command("s.0", {})));
  ASSERT_OK(run_command(make_restore_completion("before-restore.1", 0)));
  EXPECT_EQ(get_volume("vol1").snapshot_count(), max_volume_snapshot_count + 1);
}

TEST_F(SnapshotCommands, EverythingExpiresAtItsTimeAndNotBefore) {
  ASSERT_OK(create_snapshot({.name = "locked", .retention_s = 3600, .is_locked = true}, {"vol1"}));
  ASSERT_OK(create_snapshot({.name = "kept"}, {"vol1", "vol2"}));
  ASSERT_OK(remove_volume("vol2", /*should_erase=*/false));
  advance_clock(1h - 1us);
  ASSERT_OK(erase_expired());
  EXPECT_ERROR(remove_snapshot("locked"), "is locked");
  EXPECT_ERROR(remove_volume("vol1", /*should_erase=*/true), "is locked");
  advance_clock(1us);
  ASSERT_OK(erase_expired());
  EXPECT_EQ(list_names(), Names{"kept"});

  EXPECT_EQ(find_next_expiry_time(*view_.config, *view_.records), 24h / 1us);
  advance_clock(23h);
  ASSERT_OK(erase_expired());
  EXPECT_EQ(view_.config->store().deleted_volumes_size(), 0);
  EXPECT_EQ(find_snapshot(*view_.records, "kept")->members_size(), 1);
}

TEST_F(SnapshotCommands, AScheduleSkipsMissedPeriodsAndTakenNames) {
  ASSERT_OK(create_snapshot({.name = "often.2"}, {"vol2"}));
  ASSERT_OK(add_schedule({"often", {"vol1"}, 10, 100}));
  ASSERT_OK(run_command(make_scheduled_command("often", 0)));
  EXPECT_ERROR(run_command(make_scheduled_command("often", 0)), "no longer due");
  advance_clock(35s);
  ASSERT_OK(run_command(make_scheduled_command("often", 0)));
  EXPECT_EQ(view_.config->store().schedules(0).due_time_us(), 40s / 1us);
  EXPECT_EQ(list_names(), (Names{"often.2", "often.1", "often.3"}));
}

// Returns the records that the indexes must have, as a second array builds them.
RecordSet rebuild_records(const ArrayView& view, wire::ArrayConfig& config) {
  for (const wire::VolumeConfig* volume : list_stored_volumes(*view.config)) {
    find_stored_volume(config, volume->id())->clear_snapshot_count();
  }
  const RecordSet no_records;
  RecordEditor records(no_records);
  for (const uint64_t id : list_snapshot_ids(*view.records, 0, UINT32_MAX)) {
    put_snapshot(config, records, load_snapshot(*view.records, id).value());
  }
  return records.get_records();
}

class SnapshotSeeds : public SnapshotCommands, public testing::WithParamInterface<uint64_t> {
 protected:
  std::string draw_name(std::string_view prefix, uint64_t count) {
    return fmt::format("{}{}", prefix, random_.draw_bits() % count);
  }

  Status run_random_command() {
    const std::string snapshot = draw_name("s", 12);
    const std::string volume = draw_name("vol", 7);
    const bool flag = random_.draw_bits() % 4 == 0;
    switch (random_.draw_bits() % 10) {
      case 0:
        return remove_snapshot(snapshot);
      case 1:
        return view_.config->volumes_size() > 2 ? remove_volume(volume, flag) : Status();
      case 2:
        return edit_config([&](auto& config) { return undelete_volume(config, volume, ""); });
      case 3:
        return run_command(make_clone_command({draw_name("vol", 7), volume, flag ? snapshot : ""},
                                              SeededBytes(random_.draw_bits())));
      case 4:
        return run_command(make_restore_command(snapshot, {}));
      case 5:
        return run_command(make_restore_completion(
            view_.config
                ->volumes(static_cast<int>(random_.draw_bits() % view_.config->volumes_size()))
                .last_restore()
                .undo_name(),
            0));
      case 6:
        advance_clock(1h);
        return erase_expired();
      default:
        return create_snapshot(
            {.name = snapshot, .retention_s = 1 + random_.draw_bits() % 36'000, .is_locked = flag},
            {volume, draw_name("vol", 7)});
    }
  }

  // Returns those whose lock outlasts the next command.
  std::map<uint64_t, std::string> list_locked_records() const {
    std::map<uint64_t, std::string> records;
    for (const uint64_t id : list_snapshot_ids(*view_.records, 0, UINT32_MAX)) {
      const wire::Snapshot snapshot = load_snapshot(*view_.records, id).value();
      if (snapshot.is_locked() && snapshot.expiry_time_us() > view_.retention_time_us + 1h / 1us) {
        records[id] = snapshot.SerializeAsString();
      }
    }
    return records;
  }

  void expect_consistent_indexes(const SnapshotVersions& versions) const {
    wire::ArrayConfig config = *view_.config;
    EXPECT_TRUE(rebuild_records(view_, config) == *view_.records);
    EXPECT_EQ(config.SerializeAsString(), view_.config->SerializeAsString());
    size_t version_count = 0;
    for (const auto& [volume_id, version_ids] : versions) {
      EXPECT_EQ(version_ids->size(), list_volume_snapshot_ids(*view_.records, volume_id).size());
      version_count += version_ids->size();
    }
    EXPECT_EQ(version_count, count_snapshots(config));
  }

  FastRandom random_{GetParam()};
};

TEST_P(SnapshotSeeds, IndexesFollowTheSnapshotsAndLockedOnesNeverChange) {
  auto versions = std::make_shared<const SnapshotVersions>();
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    const auto locked_records = list_locked_records();
    const RecordSet previous = *view_.records;
    run_random_command().IgnoreError();
    for (const auto& [id, record] : locked_records) {
      EXPECT_EQ(view_.records->find_value(RecordTable::snapshots, encode_record_key({id})), record);
    }
    versions = update_snapshot_versions(versions, previous, *view_.records);
    expect_consistent_indexes(*versions);
  }
  EXPECT_GT(view_.config->store().last_snapshot_id(), 10U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotSeeds, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace dyad
