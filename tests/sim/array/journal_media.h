// Finds and damages the sectors of the journals on the simulated drives, in rings and in the pool.
#pragma once

#include "common/format/recovery_record.h"
#include "sim/array/simulated_array.h"

namespace dyad::sim {

struct JournalSector {
  enum Kind : uint8_t { descriptor, data, index_entry, segment_header };

  Kind kind = descriptor;
  DriveRange range;
  // The record that it belongs to. A sector is listed once for each of its records.
  VolumeId volume_id = 0;
  Lsn lsn = 0;
};

enum class SectorDamage : uint8_t { bit_flip, zeros, random_bytes };

RecoveryRecord get_recovery_record(const SimulatedArray& array, VolumeId volume_id);
// Lists the sectors of the records above the checkpoints, and the headers of their segments.
std::vector<JournalSector> list_journal_sectors(SimulatedArray& array);
void damage_sector(SimulatedArray& array, const JournalSector& sector, SectorDamage damage);

}  // namespace dyad::sim
