// The enclosure's durable state, apart from drive contents.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/format/extent.h"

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
};

// An atomic, durable change that applies only at `expected_generation`, and increments it.
// - An epoch never falls, and a change of holder must raise it. The enclosure replies only after
//   every command with the old epoch has finished or can no longer take effect.
// - Extents of different reservations must not overlap. A newly granted range reads as zeros.
//   A range that one transaction releases can be granted only by a later one.
struct ReservationTransaction {
  uint64_t expected_generation = 0;
  std::map<VolumeId, Reservation> updates;
  std::vector<VolumeId> removals;
};

}  // namespace dyad
