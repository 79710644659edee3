// The tables of keyed records, and how a change edits them. Records exist from format level 4 on:
// the transaction that lowers the level erases all of them. They are not encrypted, and old values
// are not overwritten, so no record may hold a secret.
#pragma once

#include "common/format/record_set.h"

namespace dyad {

// The numbers are stored.
enum class RecordTable : uint8_t {
  // Both controllers have these in memory.
  counters = 0,           // Name -> encode_record_key(value).
  recent_requests = 1,    // See common/config/record_fields.h.
  host_reservations = 2,  // The same.
  snapshots = 16,         // These four: see common/config/snapshot_table.h.
  snapshot_names = 17,
  snapshot_versions = 18,
  snapshot_expiries = 19,
  critical_audit_sequences = 32,  // With audit_log: see common/config/audit_log.h.

  // These are read on demand.
  audit_log = 128,
};

// Returns 8 big-endian bytes for each number, so that keys sort as their numbers do.
std::string encode_record_key(std::initializer_list<uint64_t> numbers);
// Returns the number at `index`, or nullopt if `key` is too short.
std::optional<uint64_t> decode_record_key(std::string_view key, size_t index = 0);

// Returns 0 for a counter that has never been set.
uint64_t get_counter(const RecordSet& records, std::string_view name);

// Collects the record changes of one transaction.
class RecordEditor {
 public:
  // `records` outlives the editor.
  explicit RecordEditor(const RecordSet& records) : original_records_(records) {}

  // Returns the mirrored tables with the changes so far. A later change invalidates its views.
  const RecordSet& get_records() const;
  const RecordChanges& get_changes() const { return changes_; }

  void put_record(RecordTable table, std::string_view key, std::string value);
  void erase_record(RecordTable table, std::string_view key);
  void set_counter(std::string_view name, uint64_t value);

 private:
  void add_change(std::string qualified_key, std::optional<std::string> value);

  const RecordSet& original_records_;
  RecordChanges changes_;
  mutable std::optional<RecordSet> edited_records_;
  mutable RecordChanges unapplied_changes_;  // The valid mirrored ones that edited_records_ lacks.
};

}  // namespace dyad
