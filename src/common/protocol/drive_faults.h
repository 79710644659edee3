// The file in the enclosure's drive directory through which a test makes drives fail, hang or
// respond slowly. The enclosure reads it at its start, and on ReservationClient::reload_faults.
#pragma once

#include <array>

#include "common/base/limits.h"
#include "common/base/status.h"

namespace dyad {

constexpr const char* drive_faults_file_name = "injected-faults";

// The values are the characters in the file.
enum class DriveFault : char { none = '.', failed = 'F', hung = 'H', slow = 'S' };
using DriveFaults = std::array<DriveFault, drive_count>;

// Without the file, no drive has a fault.
StatusOr<DriveFaults> load_drive_faults(const std::string& directory);
Status save_drive_faults(const std::string& directory, const DriveFaults& faults);

}  // namespace dyad
