#pragma once

#include <array>

#include "common/nvme_wire/nvme.h"
#include "controller/frontend/common/catalog.h"

namespace dyad::nvme {

constexpr std::array io_opcodes{IoOpcode::write, IoOpcode::read, IoOpcode::flush,
                                IoOpcode::write_zeroes, IoOpcode::dataset_management};

constexpr std::array reservation_opcodes{
    IoOpcode::reservation_register, IoOpcode::reservation_report, IoOpcode::reservation_acquire,
    IoOpcode::reservation_release};

inline bool is_opcode_supported(IoOpcode opcode, const Catalog& catalog) {
  if (std::ranges::find(io_opcodes, opcode) != io_opcodes.end()) {
    return true;
  }
  return opcode == IoOpcode::compare ? catalog.has_feature(Feature::compare_and_write)
                                     : catalog.has_feature(Feature::host_reservations) &&
                                           std::ranges::count(reservation_opcodes, opcode) > 0;
}

constexpr std::array admin_opcodes{AdminOpcode::get_log_page, AdminOpcode::identify,
                                   AdminOpcode::abort,        AdminOpcode::set_features,
                                   AdminOpcode::get_features, AdminOpcode::async_event_request,
                                   AdminOpcode::keep_alive,   AdminOpcode::long_poll};

}  // namespace dyad::nvme
