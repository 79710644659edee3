// Builds the replies that carry reservations and records.
#pragma once

#include "common/protocol/enclosure.pb.h"
#include "enclosure/server/change_log.h"

namespace dyad::enclosure {

// Adds what has changed after `known_generation`, or the whole table if that is 0 or `log` lacks
// it.
void add_table(const ReservationTable& table, const ChangeLog& log, uint64_t known_generation,
               wire::EnclosureReply& reply);

// Adds at most max_record_page_bytes.
Status add_record_page(const ReservationTable& table,
                       const wire::EnclosureRequest::RecordQuery& query,
                       wire::EnclosureReply& reply);

}  // namespace dyad::enclosure
