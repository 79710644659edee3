#pragma once

#include <array>

#include "wire/nvme.h"

namespace dyad::nvme {

constexpr std::array io_opcodes{IoOpcode::write, IoOpcode::read, IoOpcode::flush,
                                IoOpcode::write_zeroes, IoOpcode::dataset_management};

constexpr std::array admin_opcodes{AdminOpcode::get_log_page, AdminOpcode::identify,
                                   AdminOpcode::abort,        AdminOpcode::set_features,
                                   AdminOpcode::get_features, AdminOpcode::async_event_request,
                                   AdminOpcode::keep_alive,   AdminOpcode::long_poll};

}  // namespace dyad::nvme
