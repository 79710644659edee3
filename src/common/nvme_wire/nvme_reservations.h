// The fields and data of NVMe's reservation commands.
#pragma once

#include "common/nvme_wire/nvme.h"

namespace dyad::nvme {

// Bits 2:0 of cdw10. Bits 15:8 have the reservation type.
enum class RegisterAction : uint8_t { register_key = 0, unregister_key = 1, replace_key = 2 };
enum class AcquireAction : uint8_t { acquire = 0, preempt = 1, preempt_and_abort = 2 };
enum class ReleaseAction : uint8_t { release = 0, clear = 1 };

constexpr uint32_t ignore_existing_key = 1U << 3;      // cdw10.
constexpr uint32_t extended_data_structure = 1U << 0;  // Reservation Report, cdw11.

// Reservation Release has only `crkey`.
struct ReservationKeys {
  uint64_t crkey = 0;
  uint64_t nrkey_or_prkey = 0;
};

// The extended Reservation Report is this header, then one entry for each registrant.
struct ReservationStatus {
  uint32_t gen = 0;
  uint8_t rtype = 0;
  std::array<uint8_t, 2> regctl{};
  Reserved<2> reserved7{};
  uint8_t ptpls = 0;
  Reserved<54> reserved10{};
};

struct RegisteredController {
  uint16_t cntlid = dynamic_cntlid;
  uint8_t rcsts = 0;  // 1: it holds the reservation.
  Reserved<5> reserved3{};
  uint64_t rkey = 0;
  std::array<uint8_t, 16> hostid{};
  Reserved<32> reserved32{};
};

struct ReservationNotification {
  uint64_t log_page_count = 0;
  uint8_t type = 0;  // 0: the log is empty.
  uint8_t available_count = 0;
  Reserved<2> reserved10{};
  uint32_t nsid = 0;
  Reserved<48> reserved16{};
};
static_assert(sizeof(ReservationStatus) == 64 && sizeof(RegisteredController) == 64 &&
              sizeof(ReservationNotification) == 64);

}  // namespace dyad::nvme
