#pragma once

#include "common/config/audit_log.h"
#include "controller/management/api/request_context.h"

namespace dyad::api {

constexpr uint32_t max_audit_page_count = 1000;

// Selects the entries between two sequences, which are exclusive.
struct AuditQuery {
  uint64_t after_sequence = 0;
  uint64_t before_sequence = UINT64_MAX;
  uint32_t max_count = max_audit_page_count;
  bool prefers_newest = false;  // Which of them max_count selects.
};

struct AuditPage {
  AuditEntries entries;  // In ascending order.
  bool has_more = false;
};

// Reads the log as of `view`, at any format level. It blocks, so not on the control reactor.
StatusOr<AuditPage> read_audit_page(Services& services, const ArrayView& view,
                                    const AuditQuery& query, TimePoint deadline);

}  // namespace dyad::api
