// How the copies of the store hold the keyed records, which are too many for each snapshot.
//
// - The **base** is the encoded records of one generation. Some drives have it after their log.
// - The **overlay** is the records that have changed since. A copy's snapshot has only those.
//
// The enclosure's own table of records describes both, so every commit keeps them consistent. Its
// empty key has a wire::RecordBase. Each other key is the qualified key of a record in the overlay,
// and has the generation of that record's last change.
#pragma once

#include "common/protocol/enclosure.pb.h"
#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Without a base, the result has length_bytes=0.
wire::RecordBase get_record_base(const RecordSet& records);

// Adds the keys that the transaction of `update` changes to the overlay.
void extend_overlay(StateUpdate& update);
// Makes `update`, which follows `records`, switch to `base`.
void switch_record_base(const RecordSet& records, const wire::RecordBase& base,
                        StateUpdate& update);

// Returns the changes that turn the base into `records`, with the enclosure's own table.
RecordChanges list_overlay(const RecordSet& records);
// Returns `records` without the enclosure's own table.
RecordSet make_base_records(RecordSet records);

// `copied_records` are those of decode_copy_log. It adds their base, from any drive that has it.
StatusOr<RecordSet> restore_records(const RecordSet& copied_records, const Drives& drives);

}  // namespace dyad::enclosure
