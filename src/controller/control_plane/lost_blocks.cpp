#include "controller/control_plane/lost_blocks.h"

namespace dyad {

std::string describe_lost_blocks(const ArrayView& view) {
  uint64_t block_count = 0;
  std::string address;
  for (const ControllerView& controller : view.controllers) {
    const wire::ControllerReport& report = controller.report;
    for (const wire::VolumeConfig& volume : view.config->volumes()) {
      if (controller.online && volume.id() == report.lost_block_volume_id()) {
        block_count += report.lost_block_count();
        address = fmt::format("offset {} of volume '{}'", report.lost_block_offset_bytes(),
                              volume.name());
      }
    }
  }
  return block_count > 0 ? fmt::format("{} block(s) of 4 KiB are lost, such as the one at {}",
                                       block_count, address)
                         : "";
}

}  // namespace dyad
