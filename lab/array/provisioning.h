// Creates and removes the files of a lab array.
#pragma once

#include "common/protocol/upgrade.pb.h"
#include "lab/array/lab_array.h"

namespace dyad::lab {

// Writes the array's files, starts its enclosure, and stores the initial configuration there. It
// overwrites no existing file. On failure it leaves no process, and no file except logs.
StatusOr<LabArray> create_array(const std::string& directory, const ArrayOptions& options,
                                ProcessLifetime lifetime);

// Checks that the image is intact, and signed by a key that the array trusts.
StatusOr<wire::FirmwareImage> verify_firmware(const ArrayLayout& layout,
                                              const std::string& image_path);

// Leaves a stopped controller as a new spare: no cache file, and `image_path` as its only firmware.
Status reset_controller(const ArrayLayout& layout, Slot slot, const std::string& image_path);

// Removes the files of a stopped array, except its logs.
Status remove_array_state(const ArrayLayout& layout);

}  // namespace dyad::lab
