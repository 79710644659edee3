// The package's own program of a component, which occupies a firmware slot as an image does.
#pragma once

#include <string_view>

#include "common/protocol/upgrade.pb.h"

namespace dyad::supervisor {

constexpr std::string_view package_image_id = "0";

inline bool is_package_image(const wire::FirmwareImage& image) {
  return image.id() == package_image_id;
}

// Whether the package's program of `version` stands in for that of `image`. So a new array, and
// one that has just got the package of its firmware, restart nothing.
inline bool is_same_release(std::string_view version, const wire::FirmwareImage& image) {
  return version == image.version();
}

// Returns the manifest of the running program, which must be the package's.
wire::FirmwareImage make_package_image();

}  // namespace dyad::supervisor
