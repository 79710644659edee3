// Keyed records, and replies that have only what changed.
#include "enclosure/server/change_log.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

constexpr RecordTable mirrored_table{5};

std::string make_mirrored_key(std::string_view key) { return qualify_key(mirrored_table, key); }

class Records : public EnclosureTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(EnclosureTest::SetUp());
    ASSERT_OK(set_format_level(4));
  }

  TableUpdate read_changes(uint64_t known_generation) {
    return await_reply<TableUpdate>(
               [&](auto on_reply) { tool_->read_changes(known_generation, std::move(on_reply)); })
        .value();
  }

  // Applies the changes since `table` to it, and returns whether they came as a delta.
  bool verify_catch_up(ReservationTable& table) {
    TableUpdate update = read_changes(table.generation);
    const bool is_delta = update.is_delta;
    EXPECT_OK(apply_table_update(std::move(update), table));
    EXPECT_EQ(table, read_table());
    return is_delta;
  }
};

TEST_F(Records, ChangeWithTheirTransactionAndSurviveARestart) {
  ASSERT_OK(commit_records({{make_mirrored_key("kept"), "1"},
                            {make_mirrored_key("erased"), "2"},
                            {qualify_key(first_on_demand_table, "entry"), "3"}}));
  ASSERT_OK(commit_records({{make_mirrored_key("erased"), std::nullopt}}));
  const auto stale_reply =
      start_transaction(*tool_, {.expected_generation = read_table().generation - 1,
                                 .record_changes = {{make_mirrored_key("kept"), "stale"}}});
  EXPECT_TRUE(absl::IsAborted(wait_for_reply(stale_reply).status()));
  restart_enclosure();
  const RecordSet records = read_table().records;
  EXPECT_EQ(records.list_records(mirrored_table), (std::vector<KeyedRecord>{{"kept", "1"}}));
  EXPECT_EQ(records.count_records(first_on_demand_table), 0);
  EXPECT_EQ(read_records(first_on_demand_table).records, (RecordPage::Records{{"entry", "3"}}));
}

TEST_F(Records, AreReadInBoundedPagesInEitherOrder) {
  RecordChanges changes;
  for (const char* key : {"a", "b", "c", "d", "e", "f"}) {
    changes[qualify_key(first_on_demand_table, key)] = std::string(max_record_value_bytes, 'v');
  }
  ASSERT_OK(commit_records(changes));
  RecordPage page = read_records(first_on_demand_table, {.is_descending = true});
  EXPECT_TRUE(page.has_more);
  ASSERT_EQ(page.records.size(), 3);
  EXPECT_EQ(page.records.back().first, "d");
  page = read_records(first_on_demand_table, {.end_key = "d", .is_descending = true});
  EXPECT_FALSE(page.has_more);
  EXPECT_EQ(page.records.size(), 3);
  page = read_records(first_on_demand_table, {.begin_key = "b", .max_count = 1});
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(page.records.at(0).first, "b");
}

TEST_F(Records, AreErasedWithTheFormatLevelAndThenRefused) {
  ASSERT_OK(commit_records(
      {{make_mirrored_key("key"), "1"}, {qualify_key(first_on_demand_table, "key"), "2"}}));
  ReservationTable table = read_table();
  const auto update = await_reply<TableUpdate>([&](auto on_reply) {
    tool_->commit_changes({.expected_generation = table.generation,
                           .updates = {{system_volume_id, make_system_volume(3)}}},
                          std::move(on_reply));
  });
  ASSERT_OK(apply_table_update(update.value(), table));
  EXPECT_TRUE(table.records.is_empty());
  EXPECT_ERROR(commit_records({{make_mirrored_key("key"), "1"}}), "need format level 4");
  stop_enclosure();
  EXPECT_TRUE(open_locked_store(media_spec_)->store->load_state()->table.records.is_empty());
}

TEST_F(Records, RefuseOversizedInputButCanBeReplacedInAFullTable) {
  EXPECT_ERROR(
      commit_records({{make_mirrored_key(std::string(max_record_key_bytes + 1, 'k')), ""}}),
      "expected 1 to 255");
  EXPECT_ERROR(commit_records({{"", ""}}), "expected 1 to 255");
  EXPECT_ERROR(commit_records({{qualify_key(enclosure_record_table, ""), ""}}), "is reserved");
  const std::string value(max_record_value_bytes - 16, 'v');
  EXPECT_ERROR(commit_records({{make_mirrored_key("key"), value + value}}),
               "max_record_value_bytes");
  RecordChanges changes;
  for (uint64_t index = 0; index < max_mirrored_record_bytes / max_record_value_bytes; ++index) {
    changes[make_mirrored_key(std::to_string(index))] = value;
    if (changes.size() == 8) {
      ASSERT_OK(commit_records(std::exchange(changes, {})));
    }
  }
  EXPECT_ERROR(commit_records({{make_mirrored_key("key"), value}}), "the mirrored tables");
  EXPECT_OK(
      commit_records({{make_mirrored_key("0"), std::nullopt}, {make_mirrored_key("key"), value}}));
}

TEST_F(Records, ADeltaHasOnlyTheChangesAndEveryMarker) {
  ASSERT_OK(commit_records({{make_mirrored_key("old"), "1"}, {make_mirrored_key("erased"), "2"}}));
  ReservationTable table = read_table();
  ASSERT_OK(commit_transaction({{3, make_reservation(3, 1, Slot::b)}}, {2}));
  ASSERT_OK(commit_records({{make_mirrored_key("new"), "3"},
                            {make_mirrored_key("erased"), std::nullopt},
                            {qualify_key(first_on_demand_table, "entry"), "4"}}));
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(client.wait_for_status(client.submit_marker(1, 77)), DriveStatus::ok);

  const TableUpdate update = read_changes(table.generation);
  EXPECT_EQ(update.table.reservations.size(), 1);
  EXPECT_EQ(update.record_changes.size(), 2);
  EXPECT_TRUE(verify_catch_up(table));
  EXPECT_EQ(table.reservations.at(1).marker, 77);
}

// The new holder of a partition chooses its root by this marker.
TEST_F(Records, ATakeoversReplyHasTheMarkerThatItsTableLacked) {
  ReservationTable table = read_table();
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(client.wait_for_status(client.submit_marker(1, 77)), DriveStatus::ok);
  const auto update = await_reply<TableUpdate>([&](auto on_reply) {
    tool_->commit_changes({.expected_generation = table.generation,
                           .updates = {{1, make_reservation(1, 2, Slot::b)}},
                           .record_changes = {{make_mirrored_key("key"), "1"}}},
                          std::move(on_reply));
  });
  ASSERT_TRUE(update.value().is_delta);
  ASSERT_OK(apply_table_update(*update, table));
  EXPECT_EQ(table.reservations.at(1).marker, 77);
  EXPECT_EQ(table, read_table());
}

TEST_F(Records, AClientBeyondTheChangeLogGetsTheWholeTable) {
  ReservationTable table = read_table();
  restart_enclosure();
  EXPECT_TRUE(verify_catch_up(table));
  ASSERT_OK(commit_records({{make_mirrored_key("key"), "1"}}));
  restart_enclosure();
  EXPECT_FALSE(verify_catch_up(table));
  RecordChanges changes;
  while (changes.size() < 1024) {
    changes[make_mirrored_key(std::to_string(changes.size()))] = "";
  }
  for (size_t item_count = 0; item_count < ChangeLog::max_item_count;
       item_count += changes.size()) {
    ASSERT_OK(commit_records(changes));
  }
  EXPECT_FALSE(verify_catch_up(table));
}

}  // namespace
}  // namespace dyad::enclosure
