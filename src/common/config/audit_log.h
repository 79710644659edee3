// The audit log. A change appends its entry to ArrayConfig.audit_entries, which is the whole log
// below format level 4. From that level, a controller's transaction moves those entries to the
// table RecordTable::audit_log, so only the entry of an offline command waits there.
//
// Invariants at level 4:
// - Sequences rise by 1, up to a counter. An entry's key is its sequence.
// - The table has the latest `entry_count` entries, and the latest `critical_entry_count` that are
//   not routine. So routine changes never evict a critical one.
// - RecordTable::critical_audit_sequences has exactly the keys of the latter.
#pragma once

#include "common/config/array_config.h"
#include "common/config/record_tables.h"

namespace dyad {

// The configuration is part of every takeover's transaction, so its log is kept small.
constexpr int max_config_audit_entry_count = 256;
constexpr size_t max_audit_request_length = 256;

struct AuditRetention {
  uint64_t entry_count = 100'000;
  uint64_t critical_entry_count = 50'000;
};

using AuditEntries = std::vector<wire::AuditEntry>;

// Assigns the entry's sequence, shortens its request, and drops the oldest entry if necessary.
void append_audit_entry(wire::ArrayConfig& config, wire::AuditEntry entry);

// Returns 0 if the table is empty.
uint64_t get_last_archived_sequence(const RecordSet& records);
// Returns the entries of `config`, with the sequences that they have or will get.
AuditEntries list_unarchived_entries(const wire::ArrayConfig& config, const RecordSet& records);
uint64_t get_last_audit_sequence(const wire::ArrayConfig& config, const RecordSet& records);

// Moves the entries of `config` to the table, if its format level has one.
void archive_audit_entries(wire::ArrayConfig& config, RecordEditor& records,
                           const AuditRetention& retention = {});
// Returns the entries in ascending order. One that is corrupt says so in its request.
AuditEntries decode_audit_records(const RecordPage& page);
// For the transaction that lowers the level: puts `newest_entries` before those of `config`.
void restore_audit_entries(wire::ArrayConfig& config, const AuditEntries& newest_entries);

}  // namespace dyad
