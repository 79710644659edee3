#include "controller/failover/array_state.h"

#include <gtest/gtest.h>

#include "common/config/record_fields.h"
#include "common/config/secret_sealer.h"
#include "common/config/stored_config.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/reservations/state.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

TEST(ArrayState, KeepsHostReservationsWhenARollbackErasesTheirRecords) {
  const HostReservations reservations{.generation = 7};
  auto config = std::make_shared<wire::ArrayConfig>();
  config->set_format_level(3);
  config->add_volumes()->set_id(1);
  config->mutable_volumes(0)->set_host_reservations(encode_host_reservations(reservations));
  ReservationTable table{.generation = 2};
  table.reservations[system_volume_id].value = encode_stored_config(*config);
  RecordEditor editor(table.records);
  set_host_reservations(editor, 1, encode_host_reservations(reservations));
  const ArrayState predicted{
      .system_volume = std::make_shared<Reservation>(table.reservations.at(system_volume_id)),
      .config = config,
      .records = std::make_shared<RecordSet>(editor.get_records())};
  SecretSealer sealer("secret");

  const StatusOr<ArrayState> state = decode_array_state(table, format_levels, predicted, sealer);

  ASSERT_OK(state);
  EXPECT_EQ(get_host_reservations(state->config->volumes(0)), reservations);
}

}  // namespace
}  // namespace dyad
