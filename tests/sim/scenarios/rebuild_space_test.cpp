// What a rebuild writes, and where it finds the space.
#include "common/config/drive_edits.h"
#include "common/config/store_config.h"
#include "controller/store/runtime/store_drives.h"
#include "sim/scenarios/drive_fault_scenario.h"

namespace dyad::sim {
namespace {

// The volume is larger than the pool, whose reserves are a small part of it.
class RebuildSpace : public testing::Test, protected IdleScenario {
 protected:
  static constexpr uint32_t chunk_bytes = 128 * kib;

  RebuildSpace() : IdleScenario(make_options()) {
    array.get_hosts().front().accepts_full_pool = true;
    array.get_enclosure().get_storage_faults().extra_sync_delay = 1us;  // No pause limit applies.
  }

  static ArrayOptions make_options() {
    ArrayOptions options = make_drive_fault_options();
    options.volumes = {{.size_bytes = gib, .block_bytes = page_bytes, .unused_bytes = gib - mib}};
    options.shard_count = 1;
    options.cache_bytes = 2 * mib;
    options.store.geometry->unit_bytes = 16 * kib;
    options.store.geometry->max_fragment_bytes = 16 * kib;
    options.store.geometry->region_unit_count = 8;
    options.store.drive_bytes = 8 * mib;
    options.store.allows_overcommitment = true;
    return options;
  }

  StatusOr<bool> try_write(uint64_t offset_bytes, uint32_t length_bytes) {
    std::optional<history::WriteId> result;
    array.get_hosts().front().submit_io({OperationType::write, 1, offset_bytes, length_bytes},
                                        [&](history::WriteId write_id) { result = write_id; });
    RETURN_IF_ERROR(array.wait_until([&] { return result.has_value(); }, 20s));
    return result != lost_contents;
  }

  void write_usable_capacity() {
    const uint64_t usable_bytes = compute_usable_bytes(array.get_stored_config());
    for (; written_bytes + chunk_bytes <= usable_bytes; written_bytes += chunk_bytes) {
      ASSERT_OK(try_write(written_bytes, chunk_bytes));
    }
  }

  Status rebuild_drive(uint32_t drive_index) {
    array.get_enclosure().get_drive_faults().at(drive_index) = failed_drive;
    RETURN_IF_ERROR(administrator.wait_for_result(administrator.fail_drive(drive_index)));
    return array.poll_until([&] { return !is_rebuilding(array.get_stored_config().store()); }, 30s);
  }

  uint64_t count_written_bytes(DriveCause cause) {
    const ArrayView view = a.get_control_plane()->get_view();
    uint64_t byte_count = 0;
    for (const ControllerView& controller : view.controllers) {
      byte_count += controller.report.store().traffic(static_cast<int>(cause)).write_bytes();
    }
    return byte_count;
  }

  uint64_t written_bytes = 0;
};

TEST_F(RebuildSpace, WritesLittleMoreThanTheDriveHeld) {
  write_usable_capacity();
  ASSERT_OK(array.run_for(3s));
  const uint64_t drive_bytes = count_written_bytes(DriveCause::destage) / drive_count;
  ASSERT_OK(rebuild_drive(3));
  ASSERT_OK(array.run_for(1s));
  const uint64_t rebuild_bytes =
      count_written_bytes(DriveCause::rebuild) + count_written_bytes(DriveCause::collection);
  EXPECT_GT(rebuild_bytes, drive_bytes * 9 / 10);
  EXPECT_LT(rebuild_bytes, drive_bytes * 11 / 10);
}

TEST_F(RebuildSpace, RestoresProtectionInAPoolThatRefusesWrites) {
  write_usable_capacity();
  for (bool is_written = true; is_written; written_bytes += page_bytes) {
    ASSERT_OK_AND_ASSIGN(is_written, try_write(written_bytes, page_bytes));
  }
  // A host keeps asking for the space that the rebuild needs.
  array.get_enclosure().get_drive_faults().at(3) = failed_drive;
  ASSERT_OK(administrator.wait_for_result(administrator.fail_drive(3)));
  for (int count = 0; count < 3000 && is_rebuilding(array.get_stored_config().store()); ++count) {
    ASSERT_OK(try_write(written_bytes += page_bytes, page_bytes));
    ASSERT_OK(array.run_for(10ms));
  }
  EXPECT_EQ(count_tolerated_failures(array.get_stored_config().store(), {}), 2);
}

TEST_F(RebuildSpace, KeepsItsSpaceFromHostsThatFillThePool) {
  write_usable_capacity();
  // Its reads are late, so the hosts fill the pool first.
  for (DriveFault& fault : array.get_enclosure().get_drive_faults()) {
    fault.extra_read_delay = 40ms;
  }
  array.get_enclosure().get_drive_faults().at(3) = failed_drive;
  ASSERT_OK(administrator.wait_for_result(administrator.fail_drive(3)));
  for (bool is_written = true; is_written; written_bytes += chunk_bytes) {
    ASSERT_OK_AND_ASSIGN(is_written, try_write(written_bytes, chunk_bytes));
  }
  array.get_enclosure().get_drive_faults().fill({});
  EXPECT_OK(
      array.poll_until([&] { return !is_rebuilding(array.get_stored_config().store()); }, 30s));
}

}  // namespace
}  // namespace dyad::sim
