#include "unit/controller/failover/array_model.h"

namespace dyad {
namespace {

// Volumes 1 and 5 share a partition of controller a, and 2 and 6 one of controller b.
class PartitionPlan : public testing::Test {
 protected:
  PartitionPlan() {
    model_.open_session();
    model_.run_until_idle();
  }

  std::string move_volume_to(const char* name, Slot slot) {
    return model_.change_config(
        Slot::a, [&](wire::ArrayConfig& config) { return move_volume(config, name, slot); });
  }

  ArrayModel model_{make_test_store_config(8)};
};

TEST_F(PartitionPlan, ATakeoverMovesPartitionsAndVolumesInOneTransaction) {
  model_.stop_controller(Slot::b);
  EXPECT_EQ(model_.run_pass(Slot::a), "fenced=4 evicted=4 partition_taken=2");
  EXPECT_EQ(model_.run_pass(Slot::a), "recovered=4");
  EXPECT_FALSE(model_.get_state().config->has_journal_pool());
}

TEST_F(PartitionPlan, AHandoverWaitsForEveryServedVolume) {
  move_volume_to("vol1", Slot::b);
  model_.get_node(Slot::a).slow_ids = {5};
  EXPECT_EQ(model_.run_pass(Slot::a), "");
  model_.get_node(Slot::a).slow_ids = {};
  EXPECT_EQ(model_.run_pass(Slot::a), "handed_over=2 partition_handed_over=1");
}

TEST_F(PartitionPlan, AnIneligibleVolumeStopsNoOtherAndKeepsItsReservation) {
  const Reservation original = model_.get_state().volumes.at(2).reservation;
  model_.get_node(Slot::a).damaged_ids = {2};
  model_.stop_controller(Slot::b);
  model_.run_until_idle();
  EXPECT_EQ(model_.find_owner(6), Slot::a);
  EXPECT_EQ(model_.get_state().volumes.at(2).reservation, original);
}

TEST_F(PartitionPlan, APartitionVisitsTheOnlyControllerThatCanRecoverAVolume) {
  model_.get_node(Slot::a).damaged_ids = {2};
  model_.stop_controller(Slot::b);
  move_volume_to("vol2", Slot::a);
  model_.run_until_idle();
  model_.boot_controller(Slot::b);
  model_.run_until_idle();
  EXPECT_EQ(model_.find_owner(2), std::nullopt);

  model_.get_node(Slot::a).slow_ids = {3};  // Of another partition.
  model_.open_session();
  model_.run_until_idle();
  EXPECT_EQ(model_.find_owner(2), Slot::a);
  EXPECT_EQ(model_.find_owner(6), Slot::a);
}

TEST_F(PartitionPlan, WithoutAMirrorLinkTheOnlyControllerThatCanRecoverAVolumeTakesOver) {
  model_.get_node(Slot::a).damaged_ids = {2};
  model_.stop_controller(Slot::b);
  model_.run_until_idle();
  model_.boot_controller(Slot::b);
  model_.get_node(Slot::b).damaged_ids = {1};
  model_.is_mirror_link_down = true;
  model_.run_until_idle();
  EXPECT_EQ(model_.find_owner(2), std::nullopt);  // A takeover would stop volume 1.

  model_.get_node(Slot::b).damaged_ids = {};
  model_.run_until_idle();
  EXPECT_EQ(model_.find_owner(1), Slot::b);
  EXPECT_EQ(model_.find_owner(2), Slot::b);
}

TEST_F(PartitionPlan, AVolumeThatFailsEverywhereDoesNotDelayTheFailback) {
  model_.get_node(Slot::a).failing_ids = model_.get_node(Slot::b).failing_ids = {2};
  model_.boot_controller(Slot::b);
  model_.run_until_idle();
  model_.open_session();
  model_.run_until_idle();
  EXPECT_EQ(model_.find_owner(2), std::nullopt);
  EXPECT_EQ(model_.find_owner(6), Slot::b);
}

TEST_F(PartitionPlan, ReleasingAVolumeAlsoFencesItsHolderFromThePartition) {
  model_.close_session();
  model_.get_node(Slot::b).is_paused = true;
  model_.get_node(Slot::a).damaged_ids = {2, 4, 6, 8};
  EXPECT_EQ(model_.run_pass(Slot::a), "evicted=4");
  model_.get_node(Slot::a).ids_to_fence = {2};
  EXPECT_EQ(model_.run_pass(Slot::a), "released=1 partition_taken=1");
}

TEST_F(PartitionPlan, ANewVolumeStartsOnItsPartitionsHolder) {
  move_volume_to("vol1", Slot::b);
  model_.change_config(Slot::b, [](wire::ArrayConfig& config) {
    add_test_volumes(config, 4);
    return Status();
  });
  for (const VolumeId volume_id : model_.get_partition(1).volume_ids) {
    EXPECT_EQ(model_.find_owner(volume_id), Slot::a);
  }
  EXPECT_EQ(model_.get_partition(1).volume_ids.size(), 3);
}

// The enclosure zeroes released extents before it grants them again.
TEST_F(PartitionPlan, NeitherADeletionNorACreationChangesAnExtent) {
  const auto extents = list_allocated_extents(*model_.get_state().config);
  EXPECT_EQ(model_.change_config(Slot::a,
                                 [](wire::ArrayConfig& config) {
                                   add_test_volumes(config, 1);
                                   return delete_volume(config, "vol1", false);
                                 }),
            "created=1 deleted=1");
  EXPECT_EQ(list_allocated_extents(*model_.get_state().config), extents);
  EXPECT_EQ(make_partition_assignments(model_.get_state(), model_.get_node(Slot::a).boot_id)
                .front()
                .family_ids,
            (std::vector<FamilyId>{5, 9}));
}

// A volume's marker can be raised before the partition's, so the root search needs both.
TEST_F(PartitionPlan, AnAssignmentHasTheMarkersOfThePartitionAndOfItsVolumes) {
  constexpr Lsn initial_lsn = 100;
  ArrayState state = model_.get_state();
  state.partitions.at(first_partition_id).reservation.marker = 7;
  state.volumes.at(1).reservation.marker = initial_lsn;
  state.volumes.at(5).reservation.marker = initial_lsn + 1;

  const PartitionAssignment assignment =
      make_partition_assignments(state, model_.get_node(Slot::a).boot_id, initial_lsn).front();

  EXPECT_EQ(assignment.root_marker, 7);
  ASSERT_EQ(assignment.volume_checkpoints.size(), 1);
  EXPECT_EQ(assignment.volume_checkpoints[0].volume_id, 5);
  EXPECT_EQ(assignment.volume_checkpoints[0].epoch, state.volumes.at(5).reservation.epoch);
  EXPECT_EQ(assignment.volume_checkpoints[0].lsn, initial_lsn + 1);
}

class RegionPlan : public PartitionPlan {
 protected:
  PartitionAssignment get_assignment(Slot slot) {
    return make_partition_assignments(model_.get_state(), model_.get_node(slot).boot_id).front();
  }

  std::string report_progress(Slot slot, PartitionProgress progress,
                              Duration time_since_change = {}) {
    progress.id = get_assignment(slot).id;
    progress.epoch += get_assignment(slot).epoch;
    return model_.commit_transition(
        slot, plan_region_change(model_.get_state(), model_.get_node(slot).boot_id, {progress},
                                 time_since_change));
  }
};

TEST_F(RegionPlan, AGrantExceedsTheRequestAndKeepsTheEpoch) {
  const PartitionAssignment before = get_assignment(Slot::a);
  EXPECT_EQ(report_progress(Slot::a, {.requested_region_count = 4}), "");
  EXPECT_EQ(report_progress(Slot::a, {.epoch = 1, .requested_region_count = 8}), "");
  EXPECT_EQ(report_progress(Slot::a, {.requested_region_count = 8}), "region_granted=6");
  EXPECT_EQ(report_progress(Slot::a, {.requested_region_count = 10}), "");
  const PartitionAssignment after = get_assignment(Slot::a);
  EXPECT_EQ(after.epoch, before.epoch);
  EXPECT_TRUE(std::equal(before.regions.begin(), before.regions.end(), after.regions.begin()));
}

TEST_F(RegionPlan, AStarvingPartitionGetsTheRegionsThatTheOtherControllerReturns) {
  EXPECT_EQ(report_progress(Slot::a, {.requested_region_count = 54}), "region_granted=48");
  EXPECT_EQ(report_progress(Slot::a, {.requested_region_count = 54}), "");
  EXPECT_FALSE(get_assignment(Slot::a).may_grow);
  EXPECT_EQ(get_assignment(Slot::a).pool_shortage_region_count, 0);
  EXPECT_EQ(get_assignment(Slot::b).pool_shortage_region_count, 2);

  const std::vector<Extent> regions = get_assignment(Slot::b).regions;
  const PartitionProgress progress{.returned_regions = {regions[0], regions[2]}};
  EXPECT_EQ(report_progress(Slot::b, progress), "region_returned=2");
  EXPECT_EQ(report_progress(Slot::b, progress), "");
  EXPECT_EQ(get_assignment(Slot::b).regions, (std::vector{regions[1], regions[3]}));
  EXPECT_EQ(get_assignment(Slot::b).pool_shortage_region_count, 0);

  EXPECT_EQ(report_progress(Slot::a, {.requested_region_count = 54}), "region_granted=2");
  EXPECT_EQ(get_assignment(Slot::b).pool_shortage_region_count, 0);
}

TEST_F(RegionPlan, ARequestAheadOfNeedTakesFreeRegionsButCausesNoShortage) {
  const PartitionProgress progress{.requested_region_count = 60, .optional_region_count = 50};
  EXPECT_EQ(report_progress(Slot::a, progress), "region_granted=48");
  EXPECT_EQ(report_progress(Slot::a, progress), "");
  EXPECT_EQ(get_assignment(Slot::b).pool_shortage_region_count, 0);
}

TEST_F(RegionPlan, AShortageRisesAtOnceAndFallsOnlyAfterADelay) {
  const auto report_request = [&](uint32_t region_count, Duration time_since_change) {
    report_progress(Slot::a, {.requested_region_count = region_count}, time_since_change);
    return get_assignment(Slot::b).pool_shortage_region_count;
  };
  EXPECT_EQ(report_request(54, 0ms), 2);
  EXPECT_EQ(report_request(55, 0ms), 3);
  const uint64_t generation = model_.get_state().generation;
  EXPECT_EQ(report_request(52, 10ms), 3);
  EXPECT_EQ(report_request(55, 20ms), 3);
  EXPECT_EQ(model_.get_state().generation, generation);
  EXPECT_EQ(report_request(52, 1s), 0);
}

// ArrayModel checks rule S1 after each transaction.
class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed) : random_(seed), model_(make_config()) {}

  void run_random_step() {
    const Slot slot = to_slot(random_.draw_below(2));
    const uint64_t choice = random_.draw_below(100);
    if (choice < 55) {
      model_.run_pass(slot);
    } else if (choice < 65) {
      model_.open_session();
    } else if (choice < 77) {
      change_controller(slot);
    } else if (choice < 90) {
      change_volume(slot);
    } else {
      model_.change_config(slot, [&](wire::ArrayConfig& config) { return edit_config(config); });
    }
  }

  // Once the faults end, each volume that a controller can recover is on its target.
  void check_recovery() {
    for (const Slot slot : all_slots) {
      ArrayModel::Node& node = model_.get_node(slot);
      node.is_paused = false;
      node.slow_ids = node.failed_ids = {};
      if (node.boot_id == 0) {
        model_.boot_controller(slot);
      }
    }
    model_.open_session();
    model_.change_config(Slot::a, [](wire::ArrayConfig& config) {
      rejoin_controller(config, Slot::a);
      rejoin_controller(config, Slot::b);
      return Status();
    });
    model_.run_until_idle();
    const ArrayState& state = model_.get_state();
    for (const auto& [id, volume] : state.volumes) {
      if (model_.find_owner(id) || can_recover(Slot::a, volume) || can_recover(Slot::b, volume)) {
        EXPECT_EQ(model_.find_owner(id), get_target_slot(*state.config, *volume.config)) << id;
        EXPECT_TRUE(volume.record.has_partner()) << id;
      }
    }
    for (const auto& [id, partition] : state.partitions) {
      const Slot slot = partition.reservation.holder_slot;
      EXPECT_TRUE(partition.is_serving || (partition.is_held_by(model_.get_node(slot).boot_id) &&
                                           slot == to_slot(partition.config->preferred_slot())));
    }
  }

 private:
  // A third of the arrays also have volumes of level 3.
  wire::ArrayConfig make_config() {
    wire::ArrayConfig config = make_test_array_config();
    add_test_volumes(config, random_.draw_below(3) == 0 ? 2 : 0);
    CHECK(create_store(config, make_test_store_spec()).ok());
    add_test_volumes(config, static_cast<uint32_t>(random_.draw_below(12)));
    return config;
  }

  bool can_recover(Slot slot, const VolumeState& volume) {
    const ArrayModel::Node& node = model_.get_node(slot);
    const VolumeId id = volume.config->id();
    return !node.failing_ids.contains(id) &&
           (volume.record.is_complete_on_drives(volume.get_checkpoint_lsn()) ||
            (volume.record.lists_cache(node.cache_id) && !node.damaged_ids.contains(id)));
  }

  void change_controller(Slot slot) {
    const uint64_t choice = random_.draw_below(12);
    ArrayModel::Node& node = model_.get_node(slot);
    if (node.boot_id == 0 || choice < 2) {
      model_.boot_controller(slot);
    } else if (node.is_paused || choice < 4) {
      node.is_paused = !node.is_paused;
      model_.close_session();
    } else if (choice < 7) {
      model_.stop_controller(slot);
    } else if (choice < 8) {
      model_.replace_cache(slot);
    } else if (choice < 10) {
      model_.close_session();
    } else {
      node.slow_ids = node.failed_ids = {};
    }
  }

  void change_volume(Slot slot) {
    const wire::ArrayConfig& config = *model_.get_state().config;
    if (config.volumes().empty()) {
      return;
    }
    const VolumeId id = draw_volume(config).id();
    ArrayModel::Node& node = model_.get_node(slot);
    const std::array sets{&node.damaged_ids, &node.failing_ids, &node.slow_ids, &node.ids_to_fence};
    if (const uint64_t index = random_.draw_below(sets.size() + 1); index < sets.size()) {
      sets.at(index)->insert(id);
    } else {
      model_.advance_checkpoint(id);
    }
  }

  const wire::VolumeConfig& draw_volume(const wire::ArrayConfig& config) {
    return config.volumes(static_cast<int>(random_.draw_below(config.volumes_size())));
  }

  Status edit_config(wire::ArrayConfig& config) {
    const Slot slot = to_slot(random_.draw_below(2));
    const uint64_t choice = random_.draw_below(8);
    if (config.volumes().empty() || choice < 2) {
      add_test_volumes(config, 1);
    } else if (choice < 4) {
      return delete_volume(config, std::string(draw_volume(config).name()), false);
    } else if (choice < 6) {
      return move_volume(config, draw_volume(config).name(), slot);
    } else if (choice < 7) {
      return drain_controller(config, slot);
    } else {
      rejoin_controller(config, slot);
    }
    return {};
  }

  FastRandom random_;
  ArrayModel model_;
};

TEST(PartitionProperty, OnlyAPartitionsHolderServesItsVolumesAndNoVolumeStopsAnother) {
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomHistory history(seed);
    for (int step = 1; step <= 240 && !HasFailure(); ++step) {
      history.run_random_step();
      if (step % 80 == 0) {
        history.check_recovery();
      }
    }
  }
}

}  // namespace
}  // namespace dyad
