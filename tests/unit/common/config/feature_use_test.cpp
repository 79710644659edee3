#include "common/config/feature_use.h"

#include <gtest/gtest.h>

#include "common/config/host_edits.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {
namespace {

TEST(FeatureUse, ReadOnlyMappingRefusesARollbackUntilItIsRemoved) {
  for (const VolumeSelection& volumes : {VolumeSelection{.names = {"vol1"}, .is_read_only = true},
                                         VolumeSelection{.all = true, .is_read_only = true}}) {
    wire::ArrayConfig config = make_test_store_config(2);
    ASSERT_OK(add_host(config, {.name = "backup", .nqn = "nqn.2024-01.com.example:backup"}));
    EXPECT_OK(check_features_unused(config, 3));

    ASSERT_OK(map_volumes(config, "backup", volumes));
    EXPECT_ERROR(
        check_features_unused(config, 3),
        "read-only mappings (host 'backup'); for read-only mappings, run 'dyad host unmap'");
    EXPECT_OK(check_features_unused(config, 4));

    ASSERT_OK(unmap_volumes(config, "backup", {.names = volumes.names, .all = volumes.all}));
    EXPECT_OK(check_features_unused(config, 3));
  }
}

TEST(FeatureUse, UnitReservationRefusesARollbackUntilItIsReleased) {
  wire::ArrayConfig config = make_test_store_config(2);
  HostReservations reservations;
  reservations.unit_reservation = UnitReservation{.host_id = 1, .boot_id = 2, .association_id = 3};
  config.mutable_volumes(1)->set_host_reservations(encode_host_reservations(reservations));
  EXPECT_ERROR(check_features_unused(config, 3),
               "SCSI RESERVE (volume 'vol2'); for SCSI RESERVE, wait until its host releases it");
  EXPECT_OK(check_features_unused(config, 4));

  reservations.unit_reservation.reset();
  config.mutable_volumes(1)->set_host_reservations(encode_host_reservations(reservations));
  EXPECT_OK(check_features_unused(config, 3));
}

}  // namespace
}  // namespace dyad
