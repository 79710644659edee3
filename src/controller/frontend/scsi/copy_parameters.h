// The parameter list of EXTENDED COPY (LID1): NAA descriptors of this host's logical units, and
// block segments.
#pragma once

#include "controller/frontend/scsi/logical_units.h"

namespace dyad::scsi {

constexpr uint32_t max_copy_device_count = 2;
constexpr uint32_t max_copy_segment_count = 8;
constexpr uint32_t copy_header_bytes = 16;
constexpr uint32_t copy_device_descriptor_bytes = 32;
constexpr uint32_t copy_segment_descriptor_bytes = 28;
constexpr uint32_t max_copy_descriptor_bytes = 1024;
constexpr uint8_t identification_descriptor_code = 0xE4;
constexpr uint8_t block_segment_descriptor_code = 0x02;

struct CopyAddress {
  uint32_t lun = 0;
  VolumeId volume_id = 0;
  uint64_t offset_bytes = 0;
};

struct CopySegment {
  CopyAddress source;
  CopyAddress destination;
  uint64_t length_bytes = 0;
};

struct CopyParameters {
  std::optional<uint8_t> list_id;  // Set if the host wants the result held.
  // No destination overlaps a source, so repeating a partly done copy gives the same result.
  std::vector<CopySegment> segments;
};

// Checks the mappings, sizes and write protection of both ends. `list` is not empty.
Outcome decode_copy_parameters(Bytes list, const LogicalUnits& units, CopyParameters& parameters);

}  // namespace dyad::scsi
