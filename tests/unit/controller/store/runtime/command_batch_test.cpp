#include "controller/store/runtime/command_batch.h"

#include <gtest/gtest.h>

#include "support/store/store_fixture.h"

namespace dyad {
namespace {

using Page = std::array<std::byte, page_bytes>;

Task<uint32_t> write_to_three_drives(StoreContext& context, const Page& page) {
  CommandBatch commands(context, DriveCause::destage);
  for (uint32_t drive_index = 0; drive_index < 3; ++drive_index) {
    commands.write({drive_index, 0, page_bytes}, page);
  }
  co_await commands.wait_for_all();
  co_return commands.get_failed_count();
}

TEST(CommandBatch, WaitsForEveryCommandAndCountsFailures) {
  StoreFixture fixture(1);
  TestHolder holder(fixture, {.geometry = tiny_geometry});
  Page expected_page;
  fixture.get_random().fill_bytes(expected_page);
  fixture.media.faults[1] = DriveFault::failing;

  EXPECT_EQ(fixture.run_task(write_to_three_drives(holder.context, expected_page)), 1U);

  Page page;
  fixture.media.read({2, 0, page_bytes}, page);
  EXPECT_EQ(page, expected_page);
  EXPECT_EQ(holder.drives.get_traffic(DriveCause::destage).write_bytes, 3 * page_bytes);
}

TEST(CommandBatch, CancelsCommandsOfDestroyedTask) {
  StoreFixture fixture(1);
  TestHolder holder(fixture, {.geometry = tiny_geometry});
  fixture.media.faults[1] = DriveFault::hung;

  EXPECT_EQ(fixture.run_task(write_to_three_drives(holder.context, Page{}), 1s), std::nullopt);

  EXPECT_EQ(holder.drives.get_pending_count(), 0U);
}

}  // namespace
}  // namespace dyad
