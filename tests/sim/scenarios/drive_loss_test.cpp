// More drives are destroyed than the parity covers, and an operator accepts the loss.
#include "common/config/drive_edits.h"
#include "common/config/volume_edits.h"
#include "controller/store/format/partition_assignment.h"
#include "sim/scenarios/drive_fault_scenario.h"

namespace dyad::sim {
namespace {

constexpr uint64_t volume_block_count = mib / page_bytes;
constexpr std::array<VolumeId, 4> written_volume_ids{1, 2, 3, 4};

using BlockSet = std::set<std::pair<VolumeId, uint64_t>>;

class DriveLossScenario : protected DriveFaultScenario {
 protected:
  explicit DriveLossScenario(ArrayOptions options) : DriveFaultScenario(std::move(options)) {
    for (HostNode& host : array.get_hosts()) {
      host.may_fail_read = [](const HostIo& /*io*/) { return true; };
    }
    array.get_enclosure().get_storage_faults().extra_sync_delay = 1us;  // No pause limit applies.
  }

  static ArrayOptions make_options(uint64_t seed, bool has_batteries) {
    ArrayOptions options = make_drive_fault_options(has_batteries);
    options.seed = seed;
    // So that the map has many pages, and the table has some.
    use_small_segments(options);
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.tuning.map.max_leaf_record_count = 8;
      controller.tuning.map.max_index_child_count = 4;
      controller.tuning.map_cache_bytes = 0;
    }
    return options;
  }

  wire::StoreConfig get_store() const { return array.get_stored_config().store(); }

  // Every block gets contents of its own.
  void write_all_blocks() {
    for (const VolumeId volume_id : written_volume_ids) {
      for (uint64_t index = 0; index < volume_block_count; ++index) {
        ASSERT_OK_AND_ASSIGN(contents[std::pair(volume_id, index)],
                             array.write_block({volume_id, index}));
      }
    }
  }

  DriveMask destroy_drives(size_t count) {
    Random& random = array.get_simulation().get_random();
    DriveMask drives;
    while (drives.count() < count) {
      const size_t index = random.draw_index(drive_count);
      faults.at(index) = random.draw_percent(70) ? failed_drive : hung_drive;
      drives.set(index);
    }
    return drives;
  }

  void restart_controllers() {
    a.kill();
    b.kill();
    a.start();
    b.start();
  }

  // Checks that every other block has its latest contents.
  BlockSet read_lost_blocks() {
    BlockSet lost;
    for (const auto& [block, expected] : contents) {
      const StatusOr<history::WriteId> actual = array.read_block({block.first, block.second});
      EXPECT_OK(actual.status());
      if (!actual.ok()) {
        break;
      }
      if (*actual == lost_contents) {
        lost.insert(block);
      } else {
        EXPECT_EQ(*actual, expected) << "volume_id=" << block.first << " block=" << block.second;
      }
    }
    return lost;
  }

  StatusOr<LostRanges> query_lost_ranges(VolumeId volume_id, uint64_t offset_bytes) {
    const auto result = std::make_shared<std::optional<StatusOr<LostRanges>>>();
    array.get_controller(array.get_owner(volume_id))
        .get_control_plane()
        ->find_lost_ranges({volume_id, offset_bytes,
                            [result](const StatusOr<LostRanges>& part) { *result = part; }});
    RETURN_IF_ERROR(array.wait_until([&] { return result->has_value(); }, 5s));
    return **result;
  }

  BlockSet list_lost_blocks() {
    BlockSet lost;
    for (const VolumeId volume_id : written_volume_ids) {
      for (std::optional<uint64_t> offset_bytes = 0; offset_bytes;) {
        const StatusOr<LostRanges> part = query_lost_ranges(volume_id, *offset_bytes);
        EXPECT_OK(part.status());
        for (const auto& [offset, length] : part.value_or(LostRanges()).ranges) {
          for (uint64_t index = offset / page_bytes; index * page_bytes < offset + length;
               ++index) {
            lost.emplace(volume_id, index);
          }
        }
        offset_bytes = part.value_or(LostRanges()).next_offset_bytes;
      }
    }
    return lost;
  }

  uint64_t count_reported_blocks() {
    const ArrayView view = a.get_control_plane()->get_view();
    return view.controllers[0].report.lost_block_count() +
           view.controllers[1].report.lost_block_count();
  }

  Status abandon_drives(DriveMask drives) {
    RETURN_IF_ERROR(administrator.wait_for_result(administrator.abandon_drives(drives)));
    RETURN_IF_ERROR(array.poll_until([&] { return array.is_redundant(); }, 10s));
    return array.wait_until_settled();
  }

  // Returns the lost blocks. Afterwards they are overwritten.
  BlockSet expect_permanent_loss_and_rebuild() {
    const BlockSet lost = list_lost_blocks();
    EXPECT_EQ(read_lost_blocks(), lost);
    EXPECT_OK(array.poll_until([&] { return !is_rebuilding(get_store()); }, 20s));
    EXPECT_EQ(count_tolerated_failures(get_store(), {}), 2);
    EXPECT_EQ(list_lost_blocks(), lost);

    for (uint32_t index = 0, count = 0; count < max_parity_count; ++index) {
      count += std::exchange(faults.at(index).is_failed, true) || faults.at(index).is_hung ? 0 : 1;
    }
    restart_controllers();
    EXPECT_OK(array.wait_until_settled());
    const Slot new_owner = get_partner(array.get_owner(1));
    EXPECT_OK(administrator.wait_for_result(administrator.move_volume(1, new_owner)));
    EXPECT_OK(array.poll_until([&] { return array.get_owner(1) == new_owner; }, 5s));
    EXPECT_OK(array.wait_until_settled());
    EXPECT_OK(array.poll_until([&] { return count_reported_blocks() == lost.size(); }, 5s));
    EXPECT_EQ(list_lost_blocks(), lost);
    EXPECT_EQ(read_lost_blocks(), lost);

    for (const auto& block : lost) {
      contents[block] = array.write_block({block.first, block.second}).value_or(lost_contents);
    }
    EXPECT_EQ(list_lost_blocks(), BlockSet());
    EXPECT_EQ(read_lost_blocks(), BlockSet());
    EXPECT_OK(array.poll_until([&] { return count_reported_blocks() == 0; }, 20s));
    return lost;
  }

  std::map<std::pair<VolumeId, uint64_t>, history::WriteId> contents;
};

class DriveLoss : public testing::TestWithParam<uint64_t>, protected DriveLossScenario {
 protected:
  DriveLoss() : DriveLossScenario(make_options(GetParam(), GetParam() % 2 == 0)) {
    write_all_blocks();
    EXPECT_OK(array.run_for(GetParam() % 3 == 0 ? 1ms : 2s));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DriveLoss, testing::Range<uint64_t>(1, 7));

TEST_P(DriveLoss, ExactlyTheListedBlocksGiveMediaErrors) {
  const DriveMask drives = destroy_drives(3 + GetParam() % 4);
  ASSERT_OK(array.run_for(1s));
  ASSERT_OK(abandon_drives(drives));
  // Until the rebuild has rewritten it, a page of the map may exist only in the holder's memory.
  const BlockSet early_blocks = list_lost_blocks();
  const BlockSet unreadable_blocks = read_lost_blocks();
  ASSERT_OK(array.poll_until([&] { return !is_rebuilding(get_store()); }, 20s));
  const BlockSet lost = expect_permanent_loss_and_rebuild();
  EXPECT_LT(lost.size(), contents.size());
  EXPECT_TRUE(std::ranges::includes(unreadable_blocks, early_blocks));
  EXPECT_TRUE(std::ranges::includes(lost, unreadable_blocks));
}

// New holders have neither the root nor the table in memory.
TEST_P(DriveLoss, HoldersThatStartWithoutTheDrivesLoseNoOtherBlock) {
  const DriveMask drives = destroy_drives(3 + GetParam() % 8);
  restart_controllers();
  ASSERT_OK(array.run_for(2s));
  ASSERT_OK(abandon_drives(drives));
  expect_permanent_loss_and_rebuild();
}

TEST_P(DriveLoss, NoReadIsStaleUnderLoadAndTakeovers) {
  Random& random = array.get_simulation().get_random();
  workload.start();
  ASSERT_OK(run_under_load(50ms));
  const DriveMask drives = destroy_drives(3 + GetParam() % 3);
  ASSERT_OK(run_under_load(random.draw_duration(1ms, 1s)));
  ASSERT_OK(administrator.wait_for_result(administrator.abandon_drives(drives)));
  for (ControllerNode* controller : {&a, &b}) {
    ASSERT_OK(run_under_load(random.draw_duration(1ms, 100ms)));
    controller->crash();
    ASSERT_OK(array.run_for(300ms));
    ASSERT_OK(array.poll_until([&] { return array.is_redundant(); }, 10s));
  }
  ASSERT_OK(array.poll_until([&] { return !is_rebuilding(get_store()); }, 20s));
  EXPECT_OK(workload.stop_and_verify());
}

class ThirdFailure : public testing::Test, protected DriveLossScenario {
 protected:
  ThirdFailure() : DriveLossScenario(make_options(1, /*has_batteries=*/false)) {
    write_all_blocks();
    EXPECT_OK(array.run_for(2s));
  }

  // Returns the drives to which the next roots of all partitions go.
  DriveMask find_root_drives() {
    DriveMask drives;
    const wire::StoreConfig store = get_store();
    array.get_enclosure().set_write_fault_selector([&](const DriveRange& range) {
      for (const wire::PartitionConfig& partition : store.partitions()) {
        const Extent extent = to_extent(partition.root_extent());
        if (range.offset_bytes - extent.offset_bytes < extent.length_bytes) {
          drives.set(range.drive_index);
        }
      }
      return WriteFault();
    });
    write_all_blocks();
    EXPECT_OK(array.run_for(2s));
    array.get_enclosure().set_write_fault_selector(nullptr);
    return drives;
  }

  void fail_drives(DriveMask drives) {
    for (uint32_t index = 0; index < drive_count; ++index) {
      faults.at(index).is_failed = drives[index];
    }
  }
};

TEST_F(ThirdFailure, LostRootsGiveMediaErrorsInsteadOfZeros) {
  const DriveMask drives = find_root_drives();
  fail_drives(drives);
  restart_controllers();
  ASSERT_OK(array.wait_for_message("more drives fail than the parity covers"));
  ASSERT_OK(abandon_drives(drives));
  EXPECT_EQ(expect_permanent_loss_and_rebuild().size(), contents.size());
}

TEST_F(ThirdFailure, LostRootsLeaveSnapshotsAndClonesWithMediaErrorsAndNoDataOfOthers) {
  const auto clone_volume = [this](const std::string& snapshot_name) {
    VolumeId clone_id = 0;
    EXPECT_OK(administrator.wait_for_result(
        administrator.clone_volume(1, snapshot_name, [&](VolumeId id) { clone_id = id; })));
    HostNode& host = array.get_hosts().front();
    host.set_keys(clone_id, {{clone_id, get_volume_name(clone_id)}, /*sector_key=*/1});
    EXPECT_OK(array.wait_until([&] { return host.get_initiator().find_namespace(clone_id); }));
    return clone_id;
  };
  ASSERT_OK(administrator.wait_for_result(administrator.create_snapshot({.name = "old"}, {1})));
  const VolumeId clone_id = clone_volume("old");
  ASSERT_OK(array.write_block({clone_id, 0}));
  ASSERT_OK(array.run_for(3s));
  const DriveMask drives = find_root_drives();
  fail_drives(drives);
  restart_controllers();
  ASSERT_OK(array.wait_for_message("more drives fail than the parity covers"));
  ASSERT_OK(abandon_drives(drives));
  ASSERT_OK(array.wait_until_settled());

  ASSERT_OK_AND_ASSIGN(const history::WriteId source_contents, array.write_block({1, 1}));
  ASSERT_OK_AND_ASSIGN(const history::WriteId clone_contents, array.write_block({clone_id, 2}));
  const VolumeId old_clone_id = clone_volume("old");
  const VolumeId new_clone_id = clone_volume("");
  ASSERT_OK(array.run_for(3s));
  for (const auto& [address, expected] : std::to_array<std::pair<BlockAddress, history::WriteId>>(
           {{{1, 1}, source_contents},
            {{1, 2}, lost_contents},
            {{clone_id, 0}, lost_contents},
            {{clone_id, 1}, lost_contents},
            {{clone_id, 2}, clone_contents},
            {{old_clone_id, 1}, lost_contents},
            {{new_clone_id, 1}, source_contents}})) {
    EXPECT_EQ(array.read_block(address).value(), expected)
        << "volume_id=" << address.volume_id << " block_index=" << address.block_index;
  }
}

TEST_F(ThirdFailure, UnreadableSectorsBesideTwoAbandonedDrivesLoseOnlyTheirRows) {
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  storage_faults.unreadable_extent = to_extent(get_store().partitions(0).regions(0));
  storage_faults.unreadable_drive_index = 9;
  const DriveMask drives = DriveMask().set(3).set(16);
  fail_drives(drives);
  for (const uint32_t drive_index : {3, 16}) {
    ASSERT_OK(administrator.wait_for_result(administrator.fail_drive(drive_index)));
  }
  ASSERT_OK(array.run_for(5s));
  ASSERT_TRUE(is_rebuilding(get_store()));

  ASSERT_OK(abandon_drives(drives));
  ASSERT_OK(array.poll_until([&] { return !is_rebuilding(get_store()); }, 60s));
  const BlockSet lost = list_lost_blocks();
  EXPECT_EQ(read_lost_blocks(), lost);
  EXPECT_GT(lost.size(), 0);
  EXPECT_LT(lost.size(), volume_block_count);
}

TEST_F(ThirdFailure, ReadThatWaitsAloneHasANamedCause) {
  const auto get_wait_mask = [this] {
    const ArrayView view = a.get_control_plane()->get_view();
    return view.controllers[0].report.store().wait_cause_mask() |
           view.controllers[1].report.store().wait_cause_mask();
  };
  restart_controllers();
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(array.run_for(2s));
  fail_drives(0b1111'1111);
  // It times out on the first block that needs three of the drives.
  ASSERT_FALSE(std::ranges::all_of(contents, [this](const auto& entry) {
    return array.read_block({entry.first.first, entry.first.second}).ok();
  }));
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(get_wait_mask(), 1U << static_cast<uint32_t>(WaitCause::failed_drives));
    ASSERT_OK(array.run_for(70ms));
  }
  fail_drives({});
  EXPECT_OK(array.poll_until([&] { return get_wait_mask() == 0; }, 1s));
}

TEST_F(ThirdFailure, NothingIsLostIfTheDrivesReturn) {
  fail_drives(find_root_drives());
  restart_controllers();
  ASSERT_OK(array.run_for(15s));
  EXPECT_EQ(select_failed_drives(get_store()), DriveMask());
  fail_drives({});
  ASSERT_OK(array.wait_until_settled());
  EXPECT_EQ(read_lost_blocks(), BlockSet());
}

TEST_F(ThirdFailure, VolumeWhoseJournalAndCachesAreLostStaysOfflineUntilItIsRecovered) {
  write_all_blocks();
  a.cut_power();
  b.cut_power();
  const DriveMask drives = 0b1111'1111'1111'1111'0000'0000;
  fail_drives(drives);
  a.start();
  b.start();
  ASSERT_OK(array.run_for(2s));
  ASSERT_OK(administrator.wait_for_result(administrator.abandon_drives(drives)));
  ASSERT_OK(array.wait_for_message("may hold an acknowledged write"));
  restart_controllers();
  ASSERT_OK(array.run_for(5s));
  for (const auto& [volume_id, volume] : a.get_control_plane()->get_view().volumes) {
    EXPECT_EQ(volume.state, RedundancyState::offline) << "volume_id=" << volume_id;
  }
  administrator.submit_edit("accept data loss", [this](wire::ArrayConfig& config) {
    const ArrayView view = a.get_control_plane()->get_view();
    wire::DataLossConsent& consent = *config.mutable_volumes(0)->mutable_data_loss_consent();
    consent.set_epoch(view.volumes.at(1).epoch);
    consent.set_cache_id(view.controllers[0].report.cache_id());
    return Status();
  });
  ASSERT_OK(array.wait_for_message("salvaged=1"));
  EXPECT_OK(array.write_block({1, 0}));
}

}  // namespace
}  // namespace dyad::sim
