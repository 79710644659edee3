#include "common/config/audit_log.h"

#include <algorithm>

#include "common/format/features.h"

namespace dyad {
namespace {

constexpr std::string_view audit_counter_name = "audit_sequence";

void push_audit_entry(wire::ArrayConfig& config, wire::AuditEntry entry) {
  auto& entries = *config.mutable_audit_entries();
  entries.Add(std::move(entry));
  entries.DeleteSubrange(0, std::max(entries.size() - max_config_audit_entry_count, 0));
}

// Call it after the entry `last_sequence` has been added.
void evict_audit_records(RecordEditor& records, uint64_t last_sequence,
                         const AuditRetention& retention) {
  constexpr RecordTable critical_table = RecordTable::critical_audit_sequences;
  const std::string expired_key =
      encode_record_key({subtract_saturating(last_sequence, retention.entry_count)});
  if (last_sequence > retention.entry_count &&
      !records.get_records().find_value(critical_table, expired_key)) {
    records.erase_record(RecordTable::audit_log, expired_key);
  }
  if (records.get_records().count_records(critical_table) > retention.critical_entry_count) {
    const std::string oldest_key(
        records.get_records().list_records(critical_table, {.max_count = 1}).front().key);
    records.erase_record(critical_table, oldest_key);
    if (oldest_key <= expired_key) {
      records.erase_record(RecordTable::audit_log, oldest_key);
    }
  }
}

}  // namespace

void append_audit_entry(wire::ArrayConfig& config, wire::AuditEntry entry) {
  const auto& entries = config.audit_entries();
  entry.set_sequence(entries.empty() ? 1 : entries.rbegin()->sequence() + 1);
  if (entry.request().size() > max_audit_request_length) {
    entry.set_request(entry.request().substr(0, max_audit_request_length - 3) + "...");
  }
  push_audit_entry(config, std::move(entry));
}

uint64_t get_last_archived_sequence(const RecordSet& records) {
  return get_counter(records, audit_counter_name);
}

AuditEntries list_unarchived_entries(const wire::ArrayConfig& config, const RecordSet& records) {
  AuditEntries entries(config.audit_entries().begin(), config.audit_entries().end());
  if (uint64_t sequence = get_last_archived_sequence(records); sequence != 0) {
    for (wire::AuditEntry& entry : entries) {
      entry.set_sequence(++sequence);
    }
  }
  return entries;
}

uint64_t get_last_audit_sequence(const wire::ArrayConfig& config, const RecordSet& records) {
  const AuditEntries entries = list_unarchived_entries(config, records);
  return entries.empty() ? get_last_archived_sequence(records) : entries.back().sequence();
}

void archive_audit_entries(wire::ArrayConfig& config, RecordEditor& records,
                           const AuditRetention& retention) {
  if (config.audit_entries().empty() ||
      !has_feature(config.format_level(), Feature::audit_records)) {
    return;
  }
  for (wire::AuditEntry& entry : list_unarchived_entries(config, records.get_records())) {
    const uint64_t sequence = entry.sequence();
    const std::string key = encode_record_key({sequence});
    entry.clear_sequence();
    records.put_record(RecordTable::audit_log, key, entry.SerializeAsString());
    if (!entry.is_routine()) {
      records.put_record(RecordTable::critical_audit_sequences, key, "");
    }
    records.set_counter(audit_counter_name, sequence);
    evict_audit_records(records, sequence, retention);
    if (config.has_audit_forwarding() && config.audit_forwarding().backlog_unix_time_ms() == 0) {
      config.mutable_audit_forwarding()->set_backlog_unix_time_ms(entry.unix_time_ms());
    }
  }
  config.clear_audit_entries();
}

AuditEntries decode_audit_records(const RecordPage& page) {
  AuditEntries entries;
  for (const auto& [key, value] : page.records) {
    wire::AuditEntry& entry = entries.emplace_back();
    if (!entry.ParseFromString(value)) {
      entry.Clear();
      entry.set_request("(this entry is corrupt)");
    }
    entry.set_sequence(decode_record_key(key).value_or(0));
  }
  std::ranges::sort(entries, {}, &wire::AuditEntry::sequence);
  return entries;
}

void restore_audit_entries(wire::ArrayConfig& config, const AuditEntries& newest_entries) {
  const auto later_entries = std::exchange(*config.mutable_audit_entries(), {});
  for (const wire::AuditEntry& entry : newest_entries) {
    push_audit_entry(config, entry);
  }
  for (const wire::AuditEntry& entry : later_entries) {
    append_audit_entry(config, entry);
  }
}

}  // namespace dyad
