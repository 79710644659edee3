#include "controller/control_plane/early_expiry.h"

#include "common/config/schedule_edits.h"
#include "unit/controller/control_plane/snapshot_array.h"

namespace dyad {
namespace {

// Oldest first: `manual`, `locked`, `often.1`, the deleted vol2, `often.2` and `often.3`. Each has
// 2% of the pool.
class EarlyExpiryRules : public SnapshotArray {
 protected:
  void SetUp() override {
    ASSERT_OK(create_snapshot({.name = "manual", .retention_s = 100}, {"vol1"}));
    ASSERT_OK(create_snapshot({.name = "locked",
                               .kind = wire::Snapshot::SCHEDULED,
                               .retention_s = 100,
                               .is_locked = true},
                              {"vol1"}));
    ASSERT_OK(edit_config([](wire::ArrayConfig& config) {
      return create_schedule(config, {"often", {"vol1"}, 2, 100});
    }));
    const VolumeId deleted_id = get_volume("vol2").id();
    for (int index = 0; index < 3; ++index) {
      ASSERT_OK(run_command(make_scheduled_command("often", 0)));
      advance_clock(1s);
      ASSERT_OK(index == 0 ? remove_volume("vol2", /*should_erase=*/false) : Status());
      advance_clock(1s);
    }
    FamilyUsage family{.family_id = get_volume("vol1").family_id()};
    for (VersionId version_id = 1; version_id <= last_version_id_; ++version_id) {
      family.versions.push_back({.version_id = version_id, .used_bytes = get_share(2)});
    }
    const FamilyUsage deleted_family{.family_id = deleted_id,
                                     .stored_bytes = get_share(2),
                                     .volumes = {{.volume_id = deleted_id}}};
    view_.space = std::make_shared<SpaceTable>(
        SpaceTable::Families{{family.family_id, std::make_shared<FamilyUsage>(family)},
                             {deleted_id, std::make_shared<FamilyUsage>(deleted_family)}});
  }

  uint64_t get_share(double percent) const {
    return static_cast<uint64_t>(static_cast<double>(compute_usable_bytes(*view_.config)) *
                                 percent / 100);
  }
  // Returns how many objects have expired early in all.
  uint64_t settle_at(double used_percent) {
    view_.controllers[0].online = true;
    view_.controllers[0].report.mutable_store()->set_used_bytes(get_share(used_percent));
    while (is_early_expiry_due(view_)) {
      CHECK(apply_mutation(apply_early_expiry).ok());
    }
    return view_.config->store().early_expiries().count();
  }
};

TEST_F(EarlyExpiryRules, ErasesTheOldestUntilEnoughIsFree) {
  EXPECT_EQ(settle_at(94.9), 0U);
  EXPECT_EQ(settle_at(97), 2U);
  EXPECT_EQ(list_names(), (Names{"manual", "locked", "often.2", "often.3"}));
  EXPECT_EQ(view_.config->store().early_expiries().last_object(), "deleted volume 'vol2'");
}

TEST_F(EarlyExpiryRules, WaitsForTheMergesUnlessThePoolKeepsFilling) {
  EXPECT_EQ(settle_at(95.5), 1U);
  advance_clock(60s);
  EXPECT_EQ(settle_at(96.5), 1U);
  EXPECT_EQ(settle_at(97.5), 2U);
}

TEST_F(EarlyExpiryRules, ForgetsSpaceThatHasBecomeFree) {
  EXPECT_EQ(settle_at(95.5), 1U);
  EXPECT_EQ(settle_at(93.5), 1U);
  EXPECT_EQ(settle_at(95.5), 2U);
}

TEST_F(EarlyExpiryRules, NeverErasesAManualOrLockedSnapshot) {
  settle_at(100);
  advance_clock(60s);
  EXPECT_EQ(settle_at(100), 4U);
  EXPECT_EQ(list_names(), (Names{"manual", "locked"}));
}

TEST_F(EarlyExpiryRules, RefusesSnapshotsButNotARestore) {
  settle_at(96);
  EXPECT_ERROR(create_snapshot({.name = "new"}, {"vol1"}), "under 5%");
  ASSERT_OK(run_command(make_scheduled_command("often", 0)));
  EXPECT_NE(view_.config->store().schedules(0).failure().find("under 5%"), std::string::npos);
  EXPECT_FALSE(is_snapshot_name_used(*view_.records, "often.4"));
  ASSERT_OK(run_command(make_restore_command("manual", {})));
  EXPECT_OK(run_command(make_restore_completion("before-restore.1", 0)));
}

}  // namespace
}  // namespace dyad
