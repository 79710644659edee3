#include "common/boot/package_image.h"

#include "common/image/image.h"

namespace dyad::supervisor {

wire::FirmwareImage make_package_image() {
  wire::FirmwareImage image = image::get_build_manifest();
  image.set_id(std::string(package_image_id));
  return image;
}

}  // namespace dyad::supervisor
