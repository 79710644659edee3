#include "controller/store/drives/enclosure_drives.h"

#include <gtest/gtest.h>

#include "controller/store/runtime/command_batch.h"
#include "fuzz/shard_fixture.h"

namespace dyad {
namespace {

constexpr DriveRange page_range{.drive_index = 3, .length_bytes = page_bytes};

// The fixture's reservation stands for a partition's.
class EnclosureDrivesTest : public testing::Test {
 protected:
  explicit EnclosureDrivesTest(Epoch epoch = first_epoch)
      : drives(shard,
               {.id = fuzz::test_volume_id, .epoch = epoch, .root_extent = {0, page_bytes}}) {}

  bool wait_for_commands(const CommandBatch& commands) {
    return fixture.environment.run_until([&] { return commands.get_pending_count() == 0; });
  }

  std::string read_page() {
    std::string page(page_bytes, '?');
    CommandBatch commands(context, DriveCause::host_read);
    commands.read(page_range, std::as_writable_bytes(std::span(page)));
    EXPECT_TRUE(wait_for_commands(commands));
    return page;
  }

  fuzz::ShardFixture fixture{VolumeMode::solo};
  Reactor& reactor = fixture.environment.get_reactor();
  std::unique_ptr<DeferredCall> poll_call = reactor.create_deferred_call([this] { drives.poll(); });
  EnclosureAccess access = fixture.enclosure.get_access(fuzz::shard_boot_id);
  DriveQueue foreground{reactor, access, 0, DrivePriority::foreground, *poll_call};
  DriveQueue background{reactor, access, 0, DrivePriority::background, *poll_call};
  ShardDrives shard{reactor, foreground, background};
  EnclosureDrives drives;
  SchedulerTotals totals;
  BackgroundJobs jobs{totals};
  StoreContext context{reactor, drives, jobs};
};

TEST_F(EnclosureDrivesTest, RepeatsWriteThatLostConnectionInterrupts) {
  ASSERT_EQ(read_page(), std::string(page_bytes, '\0'));
  const std::string expected_page(page_bytes, 'a');
  CommandBatch commands(context, DriveCause::journal);
  commands.write(page_range, view_bytes(expected_page));

  foreground.reconnect();

  ASSERT_TRUE(wait_for_commands(commands));
  EXPECT_EQ(commands.get_failed_count(), 0U);
  EXPECT_EQ(read_page(), expected_page);
}

TEST_F(EnclosureDrivesTest, OrdersWriteAfterCancelledOneOfOtherConnection) {
  read_page();
  ASSERT_TRUE(fixture.environment.run_until([&] { return background.can_submit(); }));
  const std::string cancelled_page(page_bytes, 'a');
  CommandBatch(context, DriveCause::destage).write(page_range, view_bytes(cancelled_page));
  background.reconnect();
  const std::string expected_page(page_bytes, 'b');
  CommandBatch commands(context, DriveCause::journal);

  commands.write(page_range, view_bytes(expected_page));

  EXPECT_EQ(shard.traffic[static_cast<size_t>(DriveCause::journal)].write_count, 0U);
  ASSERT_TRUE(wait_for_commands(commands));
  EXPECT_TRUE(background.can_submit());
  EXPECT_EQ(read_page(), expected_page);
}

class FencedDrivesTest : public EnclosureDrivesTest {
 protected:
  FencedDrivesTest() : EnclosureDrivesTest(first_epoch + 1) {}
};

TEST_F(FencedDrivesTest, EndsNoCommand) {
  CommandBatch commands(context, DriveCause::host_read);
  commands.confirm_epoch();

  EXPECT_FALSE(wait_for_commands(commands));
  EXPECT_TRUE(drives.is_fenced());
}

}  // namespace
}  // namespace dyad
