// One component's firmware directory: the file `boot-state`, and one `<ID>.img` per image.
// While its program runs, only it writes here; otherwise only the supervisor does.
#pragma once

#include <string>
#include <vector>

#include "common/base/file.h"
#include "common/image/image.h"
#include "common/protocol/boot_state.pb.h"

namespace dyad::supervisor {

constexpr size_t max_boot_state_bytes = 64 * kib;

// Creates `directory` if necessary, and makes the image at `image_path` its primary firmware.
// Fails if the directory has firmware already, or if no key in `trusted_key_paths` signed it.
Status install_factory_image(const std::string& directory, const std::string& image_path,
                             const std::vector<std::string>& trusted_key_paths);

// Every function blocks on file I/O.
class FirmwareDirectory {
 public:
  // With `state_path`, the boot state and the lock are in that directory. So dyad-portals can boot
  // the images of its controller.
  FirmwareDirectory(std::string path, image::TrustedKeys keys, const std::string& state_path = "");

  const image::TrustedKeys& get_keys() const { return keys_; }
  bool has_borrowed_images() const { return state_path_ != path_; }

  // Excludes a second supervisor until the result is closed.
  StatusOr<FileDescriptor> acquire_lock() const;

  StatusOr<wire::BootState> load_state() const;
  Status save_state(const wire::BootState& state) const;

  // Returns the images that have a trusted manifest, the most recently stored first.
  std::vector<wire::FirmwareImage> list_images() const;
  // These three verify the whole image. Reading a damaged one fails with kDataLoss.
  StatusOr<wire::FirmwareImage> store_image(std::string_view contents) const;
  StatusOr<std::string> read_image(const std::string& image_id) const;
  StatusOr<std::string> read_program(const std::string& image_id) const;
  void remove_image(const std::string& image_id) const;
  // Fails unless there is room for a successor of the stored image `image_id`.
  Status check_free_space(const std::string& image_id) const;

 private:
  std::string get_image_path(const std::string& image_id) const;
  StatusOr<image::Image> load_image(const std::string& image_id, std::string& contents) const;

  std::string path_;
  std::string state_path_;
  image::TrustedKeys keys_;
};

}  // namespace dyad::supervisor
