#include "lab/array/cpu_plan.h"

#include <gtest/gtest.h>

namespace dyad::lab {
namespace {

CpuPlan make_plan(CpuList cpus) {
  return CpuPlan({.options = {.core_count = 2}, .cpus = std::move(cpus)});
}

TEST(CpuPlan, DedicatesConsecutiveCpusAroundGaps) {
  const CpuPlan plan = make_plan({3, 8, 9, 10, 12, 13, 20, 21, 22});
  EXPECT_EQ(plan.get_first_reactor_cpu(Node::a), 8U);
  EXPECT_EQ(plan.get_first_reactor_cpu(Node::b), 12U);
  EXPECT_EQ(plan.get_first_reactor_cpu(Node::enclosure), 20U);
  EXPECT_EQ(plan.get_shared_cpus(), (CpuList{3, 10, 22}));
  EXPECT_EQ(plan.get_service_cpus(), CpuList{3});
  EXPECT_EQ(plan.get_host_cpus(), (CpuList{10, 22}));
  EXPECT_EQ(plan.get_load_host_cpus(1), CpuList{22});
  EXPECT_EQ(plan.get_load_host_cpus(2), CpuList{10});
}

TEST(CpuPlan, SharesAllCpusOfASmallOrFragmentedMask) {
  for (const CpuList& cpus : {CpuList{4, 5, 6, 7, 8, 9, 10}, CpuList{0, 1, 3, 4, 6, 8, 10, 12}}) {
    const CpuPlan plan = make_plan(cpus);
    EXPECT_EQ(plan.get_first_reactor_cpu(Node::a), std::nullopt);
    EXPECT_EQ(plan.get_service_cpus(), cpus);
    EXPECT_EQ(plan.get_load_host_cpus(0), cpus);
  }
}

}  // namespace
}  // namespace dyad::lab
