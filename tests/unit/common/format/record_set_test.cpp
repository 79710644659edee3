#include "common/format/record_set.h"

#include <gtest/gtest.h>

#include <random>

#include "support/status_assertions.h"

namespace dyad {
namespace {

constexpr RecordTable first_table{1};
constexpr std::array record_test_tables{first_table, RecordTable{2}, first_on_demand_table,
                                        RecordTable{255}};

using RecordModel = std::map<std::string, std::string>;

std::string generate_record_key(std::mt19937& random) {
  constexpr std::string_view alphabet("\0\x01mx\x80\xff", 6);
  std::string key(random() % 5, '\0');
  std::ranges::generate(key, [&] { return alphabet[random() % alphabet.size()]; });
  return key;
}

RecordChanges generate_record_changes(std::mt19937& random, uint32_t erase_percent) {
  RecordChanges changes;
  for (uint64_t count = 1 + random() % 60; count > 0; --count) {
    const size_t value_bytes = random() % 50 == 0 ? 20'000 : random() % 300;
    changes[qualify_key(record_test_tables[random() % record_test_tables.size()],
                        generate_record_key(random))] =
        random() % 100 < erase_percent
            ? std::nullopt
            : std::optional(std::string(value_bytes, static_cast<char>(random())));
  }
  return changes;
}

std::vector<KeyedRecord> list_model_records(const RecordModel& model, RecordTable table,
                                            const RecordRange& range) {
  std::vector<KeyedRecord> records;
  for (const auto& [qualified_key, value] : model) {
    const std::string_view key = std::string_view(qualified_key).substr(1);
    if (qualified_key == qualify_key(table, key) && key >= range.begin_key &&
        (range.end_key.empty() || key < range.end_key)) {
      records.push_back({key, value});
    }
  }
  if (range.is_descending) {
    std::ranges::reverse(records);
  }
  records.resize(std::min<size_t>(records.size(), range.max_count));
  return records;
}

void verify_differences(const RecordSet& previous, const RecordSet& records,
                        RecordChanges changes) {
  std::erase_if(changes, [&](const auto& change) {
    return previous.find_qualified_key(change.first) == change.second;
  });
  RecordChanges differences;
  for (const RecordTable table : record_test_tables) {
    records.visit_differences(previous, table, [&](auto key, auto previous_value, auto value) {
      EXPECT_EQ(previous_value, previous.find_value(table, key));
      differences.emplace(qualify_key(table, key), value);
    });
  }
  EXPECT_EQ(differences, changes);
}

TEST(RecordSet, AgreesWithAMapThroughRandomChanges) {
  std::mt19937 random(7);
  RecordSet records;
  RecordModel model;
  for (uint32_t step = 0; step < 400; ++step) {
    const RecordChanges changes = generate_record_changes(random, step < 150 ? 10 : 95);
    const uint64_t expected_bytes = records.count_bytes(/*is_mirrored=*/true, changes);
    const RecordSet previous = records;
    records.apply_changes(changes);
    verify_differences(previous, records, changes);
    for (const auto& [key, value] : changes) {
      model.erase(key);
      if (value) {
        model[key] = *value;
      }
      ASSERT_EQ(records.find_qualified_key(key), value);
    }
    records.check_invariants();
    ASSERT_EQ(records.encode_records(/*is_mirrored_only=*/true).size(), expected_bytes);
    for (const RecordTable table : record_test_tables) {
      const RecordRange range{.begin_key = generate_record_key(random),
                              .end_key = generate_record_key(random),
                              .max_count = static_cast<uint32_t>(random() % 600),
                              .is_descending = random() % 2 == 0};
      const std::vector<KeyedRecord> expected = list_model_records(model, table, range);
      ASSERT_EQ(records.list_records(table, range), expected);
      ASSERT_EQ(records.count_records(table, range), expected.size());
    }
  }
  const auto decoded = RecordSet::decode_records(records.encode_records(false));
  ASSERT_OK(decoded);
  EXPECT_EQ(decoded->list_records(first_table), list_model_records(model, first_table, {}));
  EXPECT_EQ(*decoded, records);
}

TEST(RecordSet, LeavesACopyUnchanged) {
  RecordSet records;
  records.apply_changes({{qualify_key(first_table, "key"), "old"}});
  const RecordSet copy = records;
  records.apply_changes({{qualify_key(first_table, "key"), "new"}});
  EXPECT_EQ(copy.find_value(first_table, "key"), "old");
  EXPECT_EQ(records.find_value(first_table, "key"), "new");
}

TEST(RecordSet, SelectsAPrefixThatEndsInTheHighestByte) {
  RecordSet records;
  for (const char* key : {"a", "a\xff", "a\xff\xff", "b", "\xff\x01"}) {
    records.apply_changes({{qualify_key(first_table, key), ""}});
  }
  EXPECT_EQ(records.count_records(first_table, make_prefix_range("a\xff")), 2);
  EXPECT_EQ(records.count_records(first_table, make_prefix_range("\xff")), 1);
}

TEST(RecordSet, RefusesTruncatedAndUnorderedInput) {
  RecordSet records;
  records.apply_changes({{qualify_key(first_table, "key"), "value"}});
  const std::string encoded = records.encode_records(false);
  EXPECT_FALSE(RecordSet::decode_records(encoded.substr(0, encoded.size() - 1)).ok());
  EXPECT_FALSE(RecordSet::decode_records(encoded + encoded).ok());
}

}  // namespace
}  // namespace dyad
