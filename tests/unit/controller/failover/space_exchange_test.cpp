#include "controller/failover/space_exchange.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

FamilyUsage make_family_usage(FamilyId family_id, VersionId version_count) {
  FamilyUsage family{family_id, 100 * gib, gib, {{family_id, 99 * gib}}};
  for (VersionId index = 1; index <= version_count; ++index) {
    family.versions.push_back({2 * index, 99 * gib, uint64_t{index} * page_bytes});
  }
  return family;
}

TEST(SpaceExchange, GivesThePartnerEveryVersionInSmallReports) {
  std::vector<FamilyUsage> families{make_family_usage(1, 3), make_family_usage(2, 5000),
                                    make_family_usage(5, 256)};
  wire::StoreConfig store;
  for (const FamilyUsage& family : families) {
    store.add_families()->set_id(family.family_id);
  }
  SpaceExchange holder;
  SpaceExchange partner;
  ArrayView view;
  const auto exchange_reports = [&] {
    const PartitionProgress progress{.usage = std::make_shared<std::vector<FamilyUsage>>(families)};
    holder.update_table(store, {&progress, 1}, nullptr, {});
    for (int count = 0; count < 7; ++count) {
      wire::ControllerReport report;
      holder.add_next_families(report);
      EXPECT_LT(report.ByteSizeLong(), 20 * kib);
      partner.update_table(store, {}, &report, {});
    }
    partner.add_to_view(view);
  };

  exchange_reports();
  for (const FamilyUsage& family : families) {
    ASSERT_NE(view.space->find_family(family.family_id), nullptr);
    EXPECT_TRUE(*view.space->find_family(family.family_id) == family);
  }

  std::erase_if(families[1].versions,
                [](const VersionUsage& version) { return version.version_id % 3 == 1; });
  store.mutable_families()->RemoveLast();
  exchange_reports();
  EXPECT_TRUE(*view.space->find_family(2) == families[1]);
  EXPECT_EQ(view.space->find_version(2, 4), nullptr);
  EXPECT_EQ(view.space->find_volume(5), nullptr);
  EXPECT_EQ(view.space->get_snapshot_bytes(), 2 * gib);
}

}  // namespace
}  // namespace dyad
