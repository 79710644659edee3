// The fields of the configuration that change too often for the system volume. From format level 4
// they are stored as keyed records, so a takeover or a reservation command rewrites only those.
//
// - takeover_count is a counter, and recent_request_ids are one record. A configuration that has
//   been read has neither, and an edit adds to them. Read them through the functions below.
// - host_reservations has a record for each volume. A configuration that has been read includes
//   them, and an edit may change them.
#pragma once

#include "common/config/array_config.h"
#include "common/config/record_tables.h"

namespace dyad {

uint64_t get_takeover_count(const wire::ArrayConfig& config, const RecordSet& records);
// For format level 4.
void increment_takeover_count(RecordEditor& records);

// The array lists the IDs of its latest changes, so that a retry can be recognized.
constexpr int max_recent_request_count = 256;
bool is_request_applied(const wire::ArrayConfig& config, const RecordSet& records,
                        uint64_t request_id);
void record_request(wire::ArrayConfig& config, uint64_t request_id);

// For format level 4.
void set_host_reservations(RecordEditor& records, VolumeId volume_id, std::string state);
// `config` has the host reservations of `previous_records`, and gets those of `records`.
Status load_host_reservations(const RecordSet& previous_records, const RecordSet& records,
                              wire::ArrayConfig& config);

// Moves the fields to where the format level of `config` stores them, in either direction.
void place_record_fields(wire::ArrayConfig& config, RecordEditor& records);

}  // namespace dyad
