#pragma once

#include <algorithm>

#include "common/nvme_wire/nvme.h"

namespace dyad::nvme {

// The outcome of a command.
struct Reply {
  CommandStatus status = CommandStatus::success;
  bool has_data = false;  // The command's whole buffer goes to the host.
  uint64_t result = 0;
};

// Fills `buffer` with `data`, truncated or padded with zeros.
inline Reply reply_with_data(Bytes data, MutableBytes buffer) {
  const auto end = std::copy_n(data.begin(), std::min(data.size(), buffer.size()), buffer.begin());
  std::fill(end, buffer.end(), std::byte{0});
  return {.has_data = true};
}

}  // namespace dyad::nvme
