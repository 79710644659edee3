#include "common/config/record_fields.h"

#include "common/reservations/state.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

// Returns the number of records that have changed.
size_t place_fields(wire::ArrayConfig& config, RecordSet& records) {
  RecordEditor editor(records);
  place_record_fields(config, editor);
  const RecordChanges changes = editor.get_changes();
  records.apply_changes(changes);
  return changes.size();
}

wire::ArrayConfig make_config_with_record_fields() {
  wire::ArrayConfig config;
  config.set_format_level(4);
  config.set_takeover_count(7);
  record_request(config, 11);
  for (const VolumeId volume_id : {3U, 5U}) {
    wire::VolumeConfig& volume = *config.add_volumes();
    volume.set_id(volume_id);
    volume.set_host_reservations(encode_host_reservations({.generation = volume_id}));
  }
  return config;
}

TEST(RecordFields, MoveToTheRecordsAtLevel4AndBackBelowIt) {
  wire::ArrayConfig expected = make_config_with_record_fields();
  wire::ArrayConfig config = expected;
  RecordSet records;
  EXPECT_EQ(place_fields(config, records), 4);
  EXPECT_EQ(config.takeover_count() + config.recent_request_ids_size(), 0);
  EXPECT_EQ(config.volumes(0).host_reservations(), "");
  EXPECT_EQ(get_takeover_count(config, records), 7);
  EXPECT_TRUE(is_request_applied(config, records, 11));

  ASSERT_OK(load_host_reservations({}, records, config));
  config.set_format_level(3);
  expected.set_format_level(3);
  EXPECT_EQ(place_fields(config, records), 0);
  EXPECT_EQ(config.SerializeAsString(), expected.SerializeAsString());
}

TEST(RecordFields, FollowOnlyTheVolumesThatAnEditChanges) {
  wire::ArrayConfig config = make_config_with_record_fields();
  RecordSet records;
  place_fields(config, records);
  ASSERT_OK(load_host_reservations({}, records, config));
  config.mutable_volumes()->RemoveLast();
  EXPECT_EQ(place_fields(config, records), 1);
  EXPECT_EQ(records.count_records(RecordTable::host_reservations), 1);
}

TEST(RecordFields, RememberTheLatestRequestsAtEachLevel) {
  for (const uint32_t level : {3U, 4U}) {
    wire::ArrayConfig config;
    config.set_format_level(level);
    RecordSet records;
    for (uint64_t request_id = 0; request_id <= max_recent_request_count; ++request_id) {
      record_request(config, request_id);
      place_fields(config, records);
    }
    EXPECT_FALSE(is_request_applied(config, records, 0)) << level;
    EXPECT_TRUE(is_request_applied(config, records, 1)) << level;
  }
}

}  // namespace
}  // namespace dyad
