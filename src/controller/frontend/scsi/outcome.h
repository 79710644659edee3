// Statuses and sense codes, from SAM-5 and SPC-4.
#pragma once

#include "controller/frontend/scsi/big_endian.h"

namespace dyad::scsi {

enum class StatusByte : uint8_t {
  good = 0x00,
  check_condition = 0x02,
  busy = 0x08,
  reservation_conflict = 0x18,
  task_set_full = 0x28,
};

struct Outcome {
  StatusByte status = StatusByte::good;
  uint8_t sense_key = 0;
  uint16_t sense_code = 0;       // ASC, then ASCQ.
  uint8_t cdb_field_offset = 0;  // Of an invalid field. 0: not reported.

  bool is_good() const { return status == StatusByte::good; }
  bool operator==(const Outcome&) const = default;
};

namespace outcomes {

constexpr Outcome make_sense(uint8_t key, uint16_t code) {
  return {StatusByte::check_condition, key, code};
}

constexpr Outcome good;
constexpr Outcome busy{StatusByte::busy};
constexpr Outcome reservation_conflict{StatusByte::reservation_conflict};
constexpr Outcome task_set_full{StatusByte::task_set_full};

// NOT READY
constexpr Outcome port_in_standby = make_sense(0x2, 0x040B);
constexpr Outcome port_unavailable = make_sense(0x2, 0x040C);
// MEDIUM ERROR
constexpr Outcome write_error = make_sense(0x3, 0x0C00);
constexpr Outcome unrecovered_read_error = make_sense(0x3, 0x1100);
// ILLEGAL REQUEST
constexpr Outcome invalid_field_in_information_unit = make_sense(0x5, 0x0E03);
constexpr Outcome parameter_list_length_error = make_sense(0x5, 0x1A00);
constexpr Outcome invalid_opcode = make_sense(0x5, 0x2000);
constexpr Outcome lba_out_of_range = make_sense(0x5, 0x2100);
constexpr Outcome invalid_field_in_cdb = make_sense(0x5, 0x2400);
constexpr Outcome invalid_reporting_options{StatusByte::check_condition, 0x5, 0x2400, 2};
constexpr Outcome lun_not_supported = make_sense(0x5, 0x2500);
constexpr Outcome invalid_field_in_parameter_list = make_sense(0x5, 0x2600);
constexpr Outcome invalid_release = make_sense(0x5, 0x2604);
constexpr Outcome too_many_copy_devices = make_sense(0x5, 0x2606);
constexpr Outcome unsupported_copy_device_type = make_sense(0x5, 0x2607);
constexpr Outcome too_many_copy_segments = make_sense(0x5, 0x2608);
constexpr Outcome unsupported_copy_segment_type = make_sense(0x5, 0x2609);
constexpr Outcome inexact_copy_segment = make_sense(0x5, 0x260A);
constexpr Outcome inline_data_length_exceeded = make_sense(0x5, 0x260B);
constexpr Outcome saving_not_supported = make_sense(0x5, 0x3900);
constexpr Outcome insufficient_registration_resources = make_sense(0x5, 0x5504);
// DATA PROTECT
constexpr Outcome write_protected = make_sense(0x7, 0x2700);
constexpr Outcome space_allocation_failed = make_sense(0x7, 0x2707);
// UNIT ATTENTION
constexpr Outcome power_on_or_reset = make_sense(0x6, 0x2900);
constexpr Outcome logical_unit_reset = make_sense(0x6, 0x2903);
constexpr Outcome mode_parameters_changed = make_sense(0x6, 0x2A01);
constexpr Outcome reservations_preempted = make_sense(0x6, 0x2A03);
constexpr Outcome reservations_released = make_sense(0x6, 0x2A04);
constexpr Outcome registrations_preempted = make_sense(0x6, 0x2A05);
constexpr Outcome access_state_changed = make_sense(0x6, 0x2A06);
constexpr Outcome capacity_changed = make_sense(0x6, 0x2A09);
constexpr Outcome soft_threshold_reached = make_sense(0x6, 0x3807);
constexpr Outcome luns_changed = make_sense(0x6, 0x3F0E);
// COPY ABORTED
constexpr Outcome copy_aborted = make_sense(0xA, 0x0000);
constexpr Outcome copy_device_not_reachable = make_sense(0xA, 0x0D02);
// ABORTED COMMAND
constexpr Outcome protocol_crc_error = make_sense(0xB, 0x4705);
// MISCOMPARE
constexpr Outcome miscompare = make_sense(0xE, 0x1D00);

}  // namespace outcomes

struct FixedSenseData {
  uint8_t response_code = 0x70;
  uint8_t obsolete = 0;
  uint8_t sense_key = 0;
  BigEndian<4> information;
  uint8_t additional_length = 10;
  BigEndian<4> command_specific;
  BigEndian<2> sense_code;
  BigEndian<4> key_specific;
};

// `miscompare_offset` is reported only with outcomes::miscompare.
inline FixedSenseData make_sense_data(const Outcome& outcome, uint32_t miscompare_offset = 0) {
  constexpr uint8_t information_valid = 0x80;
  constexpr uint32_t field_pointer_into_cdb = 0xC0'0000;
  FixedSenseData data{.sense_key = outcome.sense_key, .sense_code = outcome.sense_code};
  if (outcome.cdb_field_offset != 0) {
    data.key_specific = field_pointer_into_cdb | outcome.cdb_field_offset;
  }
  if (outcome == outcomes::miscompare) {
    data.response_code |= information_valid;
    data.information = miscompare_offset;
  }
  return data;
}

}  // namespace dyad::scsi
