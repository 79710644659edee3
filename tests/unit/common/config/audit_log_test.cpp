#include <gtest/gtest.h>

#include <set>

#include "support/audit_table.h"

namespace dyad {
namespace {

wire::AuditEntry make_audit_entry(uint64_t number, bool is_routine) {
  wire::AuditEntry entry;
  entry.set_request(std::to_string(number));
  entry.set_is_routine(is_routine);
  return entry;
}

TEST(AuditLog, KeepsExactlyTheLatestEntriesAndTheLatestCriticalOnes) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    FastRandom random(seed);
    const AuditRetention retention{1 + random.draw_below(20), 1 + random.draw_below(20)};
    const double routine_share = random.draw_fraction();
    AuditTable table;
    std::vector<uint64_t> critical_sequences;
    constexpr uint64_t last_sequence = 150;
    for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
      const bool is_routine = random.draw_fraction() < routine_share;
      append_audit_entry(table.config, make_audit_entry(sequence, is_routine));
      if (!is_routine) {
        critical_sequences.push_back(sequence);
      }
      if (random.draw_below(4) != 0) {  // An offline command leaves its entry in the configuration.
        table.commit_entries(retention);
      }
      ASSERT_EQ(get_last_audit_sequence(table.config, table.records), sequence) << seed;
    }
    table.commit_entries(retention);

    const auto latest =
        std::span(critical_sequences)
            .last(std::min(retention.critical_entry_count, critical_sequences.size()));
    std::set<uint64_t> expected(latest.begin(), latest.end());
    for (uint64_t age = 0; age < retention.entry_count; ++age) {
      expected.insert(last_sequence - age);
    }
    std::set<uint64_t> stored;
    for (const wire::AuditEntry& entry : decode_audit_records(table.read_page())) {
      EXPECT_EQ(entry.request(), std::to_string(entry.sequence()));
      stored.insert(entry.sequence());
    }
    EXPECT_EQ(stored, expected) << seed;
  }
}

TEST(AuditLog, FitsIntoItsTableAtTheLargestSize) {
  wire::AuditEntry entry;
  entry.set_unix_time_ms(INT64_MAX);
  entry.set_token_name(std::string(64, 't'));
  entry.set_client_address(std::string(45, 'a'));
  entry.set_request(std::string(4096, 'r'));
  entry.set_is_routine(true);
  AuditTable table;
  append_audit_entry(table.config, entry);
  table.commit_entries();
  const AuditRetention retention;
  EXPECT_LT(table.records.count_bytes(/*is_mirrored=*/false) *
                (retention.entry_count + retention.critical_entry_count),
            max_on_demand_record_bytes);
}

TEST(AuditLog, SequencesContinueThroughAnActivationAndARollback) {
  AuditTable table;
  table.config.set_format_level(3);
  for (uint64_t sequence = 1; sequence <= 600; ++sequence) {
    append_audit_entry(table.config, make_audit_entry(sequence, /*is_routine=*/true));
    table.config.set_format_level(sequence < 300 ? 3 : 4);
    table.commit_entries();
  }
  EXPECT_EQ(table.read_page().records.size(), 556U);
  append_audit_entry(table.config, make_audit_entry(601, /*is_routine=*/false));
  restore_audit_entries(
      table.config,
      decode_audit_records(table.read_page({.max_count = 256, .is_descending = true})));
  ASSERT_EQ(table.config.audit_entries_size(), max_config_audit_entry_count);
  for (uint64_t sequence = 346; const wire::AuditEntry& entry : table.config.audit_entries()) {
    EXPECT_EQ(entry.request(), std::to_string(sequence));
    EXPECT_EQ(entry.sequence(), sequence++);
  }
}

}  // namespace
}  // namespace dyad
