#include "common/base/version.h"

namespace dyad {

std::string_view get_firmware_version() { return DYAD_FIRMWARE_VERSION; }

}  // namespace dyad
