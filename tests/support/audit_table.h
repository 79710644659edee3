// A configuration of level 4 with all its records, as the enclosure would store them.
#pragma once

#include "common/config/audit_log.h"
#include "support/store_array_config.h"

namespace dyad {

struct AuditTable {
  void commit_entries(const AuditRetention& retention = {}) {
    RecordEditor editor(records);
    archive_audit_entries(config, editor, retention);
    records.apply_changes(editor.get_changes());
  }

  RecordPage read_page(const RecordRange& range = {}) const {
    RecordPage page;
    for (const auto& [key, value] : records.list_records(RecordTable::audit_log, range)) {
      page.records.emplace_back(key, value);
    }
    return page;
  }

  wire::ArrayConfig config = make_test_store_config(0);
  RecordSet records;
};

}  // namespace dyad
