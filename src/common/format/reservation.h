// The enclosure's durable state, apart from drive contents.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/format/extent.h"
#include "common/format/record_set.h"

namespace dyad {

// Grants one boot of one controller access to a volume's extents. The enclosure executes a drive
// command only if its epoch and its connection's boot ID match, and its range is inside `extents`.
struct Reservation {
  Epoch epoch = 0;
  Slot holder_slot = Slot::a;
  BootId holder_boot_id = 0;
  std::vector<Extent> extents;
  // Opaque to the enclosure: a recovery record, or for the system volume the configuration.
  std::string value;
  // Opaque to the enclosure: checkpoint_lsn. Only DriveClient::advance_marker changes it, and it
  // never falls. A transaction sets it only in a reservation that it creates.
  uint64_t marker = 0;

  bool operator==(const Reservation&) const = default;
};

struct ReservationTable {
  uint64_t generation = 0;  // 0 until the first transaction.
  uint64_t drive_bytes = 0;
  std::map<VolumeId, Reservation> reservations;
  RecordSet records;  // A client gets only the mirrored tables.

  bool operator==(const ReservationTable&) const = default;
};

// What a client needs to bring its copy of the table up to date.
struct TableUpdate {
  // Unless is_delta is set, it is complete. Otherwise it has no records, and only the reservations
  // that transactions have created or updated.
  ReservationTable table;
  bool is_delta = false;
  // For a delta: every reservation that exists, in ascending order of ID, with its marker.
  std::vector<std::pair<VolumeId, uint64_t>> markers;
  RecordChanges record_changes;  // For a delta, of the mirrored tables.
};

// The result of a read of records by range.
struct RecordPage {
  using Records = std::vector<std::pair<std::string, std::string>>;  // Keys and values.

  uint64_t generation = 0;
  Records records;
  bool has_more = false;  // The range has further records.
};

// An atomic, durable change that applies only at `expected_generation`, and increments it.
// - An epoch never falls, and a change of holder must raise it. The enclosure replies only after
//   every command with the old epoch has finished or can no longer take effect.
// - Extents of different reservations must not overlap. A newly granted range reads as zeros.
//   A range that one transaction releases can be granted only by a later one.
// - Records need format level 4. A transaction that lowers the level below that erases them all.
struct ReservationTransaction {
  uint64_t expected_generation = 0;
  std::map<VolumeId, Reservation> updates;
  std::vector<VolumeId> removals;
  RecordChanges record_changes;
};

// Fails if `update` is a delta that does not fit `table`, which is then partly updated.
Status apply_table_update(TableUpdate update, ReservationTable& table);

}  // namespace dyad
