#include <gtest/gtest.h>

#include "controller/frontend/common/buffer_pool.h"
#include "controller/frontend/common/memory_budget.h"

namespace dyad {
namespace {

struct TestConnection : DeferredCall {
  TestConnection(MemoryBudget& budget, HostId host_id) : account(budget, host_id, *this) {}
  void schedule() override { ++grant_count; }

  MemoryAccount account;
  int grant_count = 0;
};

constexpr MemoryLimits limits{
    .connection_bytes = 100, .host_bytes = 200, .total_bytes = 400, .guaranteed_bytes = 10};

TEST(BufferPool, ReusesBuffersOfTheSameSizeClass) {
  BufferPool pool;
  pool.acquire(4096).reset();
  EXPECT_EQ(pool.get_retained_bytes(), 4096);
  const Buffer buffer = pool.acquire(3000);
  EXPECT_EQ(buffer.size(), 3000);
  EXPECT_EQ(pool.get_retained_bytes(), 0);
}

TEST(BufferPool, RetainsAtMostItsLimit) {
  BufferPool pool(mib);
  std::vector<Buffer> buffers;
  for (size_t byte_count = 1; byte_count <= max_transfer_bytes; byte_count *= 2) {
    buffers.push_back(pool.acquire(byte_count));
  }
  buffers.clear();
  EXPECT_LE(pool.get_retained_bytes(), mib);
}

TEST(MemoryBudget, HostAtItsLimitBlocksOnlyItsOwnLargeCharges) {
  MemoryBudget budget(limits);
  TestConnection first(budget, 1);
  TestConnection second(budget, 1);
  TestConnection other_host(budget, 2);
  ASSERT_TRUE(first.account.try_charge(200));

  EXPECT_FALSE(first.account.try_charge(1));
  EXPECT_FALSE(second.account.try_charge(11));
  EXPECT_TRUE(second.account.try_charge(10));
  EXPECT_TRUE(other_host.account.try_charge(100));
}

TEST(MemoryBudget, HostKeepsItsReserveWhenOthersExhaustTheBudget) {
  MemoryLimits reserving_limits = limits;
  reserving_limits.host_reserve_bytes = 50;
  MemoryBudget budget(reserving_limits);
  TestConnection holder(budget, 1);
  TestConnection other_host(budget, 2);
  ASSERT_TRUE(holder.account.try_charge(400));

  EXPECT_TRUE(other_host.account.try_charge(30));
  EXPECT_TRUE(other_host.account.try_charge(20));
  EXPECT_FALSE(other_host.account.try_charge(1));
}

TEST(MemoryBudget, GrantsInArrivalOrderWhateverTheSize) {
  MemoryBudget budget(limits);
  TestConnection holder(budget, 1);
  TestConnection large(budget, 2);
  TestConnection small(budget, 3);
  ASSERT_TRUE(holder.account.try_charge(400));
  ASSERT_FALSE(large.account.try_charge(400));
  ASSERT_FALSE(small.account.try_charge(20));

  holder.account.release(400);
  EXPECT_EQ(large.grant_count, 1);
  EXPECT_EQ(small.grant_count, 0);

  large.account.cancel_wait();
  EXPECT_EQ(small.grant_count, 1);
  EXPECT_TRUE(small.account.try_charge(20));
  EXPECT_EQ(budget.get_used_bytes(), 20);
}

TEST(MemoryBudget, ChargesThatPassAWaiterDoNotDelayIt) {
  MemoryBudget budget(limits);
  TestConnection connection(budget, 1);
  ASSERT_TRUE(connection.account.try_charge(100));
  ASSERT_FALSE(connection.account.try_charge(50));
  uint8_t level_mask = 0;
  ASSERT_TRUE(connection.account.try_charge_reserve(120, /*may_exceed_total=*/false, &level_mask));

  connection.account.release(100);
  EXPECT_TRUE(connection.account.try_charge(50));

  connection.account.end_reserve_use(120, level_mask);
  connection.account.release(120);
  EXPECT_TRUE(connection.account.try_charge(50));
  EXPECT_FALSE(connection.account.try_charge(1));
}

}  // namespace
}  // namespace dyad
