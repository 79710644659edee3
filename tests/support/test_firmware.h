#pragma once

#include "common/boot/firmware_directory.h"
#include "common/image/image.h"
#include "support/temporary_directory.h"

namespace dyad {

// A signing key, and a firmware directory whose factory image, version 1.0.0, holds `program`.
struct TestFirmware {
  explicit TestFirmware(std::string_view program) {
    const std::string image_path = root.get_path("factory.img");
    CHECK(image::save_public_key(public_key_path, image::derive_public_key(key)).ok());
    CHECK(write_file_atomically(image_path, pack_image("1.0.0", program)).ok());
    CHECK(supervisor::install_factory_image(path, image_path, {public_key_path}).ok());
  }

  std::string pack_image(const std::string& version, std::string_view program) const {
    return image::pack_image(image::describe_build(), program, key, {.version = version}).value();
  }

  void corrupt_program(const std::string& image_id) const {
    std::string contents = directory.read_image(image_id).value();
    contents.back() ^= 1;
    CHECK(write_file_atomically(path + "/" + image_id + ".img", contents).ok());
  }

  TemporaryDirectory root;
  std::string path = root.get_path("firmware");
  std::string public_key_path = root.get_path("key.pub");
  image::PrivateKey key = image::generate_private_key();
  supervisor::FirmwareDirectory directory{path, {image::derive_public_key(key)}};
};

}  // namespace dyad
