#include "common/boot/firmware_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "common/base/units.h"
#include "common/boot/boot_policy.h"
#include "common/boot/package_image.h"

namespace dyad::supervisor {
namespace {

namespace fs = std::filesystem;

std::string get_state_path(const std::string& directory) { return directory + "/boot-state"; }

// An ID can come from the partner, and becomes part of a path.
bool is_image_id(const std::string& text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isxdigit);
}

StatusOr<wire::FirmwareImage> read_manifest(const std::string& path,
                                            const image::TrustedKeys& keys) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  std::string prefix(image::max_prefix_bytes, '\0');
  const ssize_t byte_count = TEMP_FAILURE_RETRY(::read(file.get(), prefix.data(), prefix.size()));
  if (byte_count < 0) {
    return make_errno_error("cannot read " + path);
  }
  prefix.resize(byte_count);
  return image::verify_manifest(prefix, keys);
}

}  // namespace

Status install_factory_image(const std::string& directory, const std::string& image_path,
                             const std::vector<std::string>& trusted_key_paths) {
  std::error_code error;
  if (fs::exists(get_state_path(directory), error)) {
    return make_error(StatusCode::kAlreadyExists, "{} already holds firmware", directory);
  }
  ASSIGN_OR_RETURN(image::TrustedKeys keys, image::load_trusted_keys(trusted_key_paths));
  ASSIGN_OR_RETURN(const std::string contents, read_file(image_path, image::max_image_bytes));
  fs::create_directories(directory, error);
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot create " + directory);
  }
  const FirmwareDirectory firmware(directory, std::move(keys));
  const auto manifest = firmware.store_image(contents);
  if (!manifest.ok()) {
    return make_error(manifest.status().code(), "cannot install {}: {}", image_path,
                      get_message(manifest.status()));
  }
  return firmware.save_state(BootPolicy::make_factory_state(*manifest));
}

FirmwareDirectory::FirmwareDirectory(std::string path, image::TrustedKeys keys,
                                     const std::string& state_path)
    : path_(std::move(path)),
      state_path_(state_path.empty() ? path_ : state_path),
      keys_(std::move(keys)) {}

StatusOr<FileDescriptor> FirmwareDirectory::acquire_lock() const {
  return lock_file(state_path_ + "/lock");
}

StatusOr<wire::BootState> FirmwareDirectory::load_state() const {
  const std::string path = get_state_path(state_path_);
  ASSIGN_OR_RETURN(const std::string contents, read_file(path, max_boot_state_bytes));
  wire::BootState state;
  if (!state.ParseFromString(contents) || !is_image_id(state.primary().id())) {
    return make_input_error("{} is corrupt", path);
  }
  if (state.format_version() != BootPolicy::format_version) {
    return make_input_error("{} has the unknown format_version={}", path, state.format_version());
  }
  return state;
}

Status FirmwareDirectory::save_state(const wire::BootState& state) const {
  const std::string path = get_state_path(state_path_);
  const std::string contents = state.SerializeAsString();
  // Most boots change nothing, and must not wait for the disk.
  const auto stored = read_file(path, max_boot_state_bytes);
  return stored.ok() && *stored == contents ? Status() : write_file_atomically(path, contents);
}

std::vector<wire::FirmwareImage> FirmwareDirectory::list_images() const {
  std::multimap<fs::file_time_type, wire::FirmwareImage, std::greater<>> images_by_time;
  std::error_code error;
  for (fs::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".img") {
      continue;
    }
    auto manifest = read_manifest(entry->path(), keys_);
    if (manifest.ok() && entry->path().stem() == manifest->id()) {
      images_by_time.emplace(entry->last_write_time(error), *std::move(manifest));
    }
  }
  std::vector<wire::FirmwareImage> images;
  images.reserve(images_by_time.size());
  for (auto& [time, manifest] : images_by_time) {
    images.push_back(std::move(manifest));
  }
  return images;
}

StatusOr<wire::FirmwareImage> FirmwareDirectory::store_image(std::string_view contents) const {
  ASSIGN_OR_RETURN(image::Image image, image::verify_image(contents, keys_));
  RETURN_IF_ERROR(write_file_atomically(get_image_path(image.manifest.id()), contents));
  return std::move(image.manifest);
}

StatusOr<std::string> FirmwareDirectory::read_image(const std::string& image_id) const {
  std::string contents;
  RETURN_IF_ERROR(load_image(image_id, contents).status());
  return contents;
}

StatusOr<std::string> FirmwareDirectory::read_program(const std::string& image_id) const {
  std::string contents;
  ASSIGN_OR_RETURN(const image::Image image, load_image(image_id, contents));
  return std::string(image.program);
}

void FirmwareDirectory::remove_image(const std::string& image_id) const {
  if (is_image_id(image_id) && !has_borrowed_images()) {
    ::unlink(get_image_path(image_id).c_str());
  }
}

Status FirmwareDirectory::check_free_space(const std::string& image_id) const {
  constexpr uint64_t growth_factor = 2;
  constexpr uint64_t typical_image_bytes = 16 * mib;
  std::error_code error;
  const uint64_t required_bytes =
      growth_factor * (image_id == package_image_id
                           ? typical_image_bytes
                           : fs::file_size(get_image_path(image_id), error));
  const uint64_t free_bytes = error ? 0 : fs::space(path_, error).available;
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot measure the space for an image in " + path_);
  }
  if (free_bytes < required_bytes) {
    return make_error(StatusCode::kResourceExhausted, "an image may need {}, but {} is free in {}",
                      format_size(required_bytes), format_size(free_bytes), path_);
  }
  return {};
}

std::string FirmwareDirectory::get_image_path(const std::string& image_id) const {
  return fmt::format("{}/{}.img", path_, image_id);
}

StatusOr<image::Image> FirmwareDirectory::load_image(const std::string& image_id,
                                                     std::string& contents) const {
  if (!is_image_id(image_id)) {
    return make_input_error("image_id is not hexadecimal");
  }
  ASSIGN_OR_RETURN(contents, read_file(get_image_path(image_id), image::max_image_bytes));
  auto image = image::verify_image(contents, keys_);
  if (!image.ok() || image->manifest.id() != image_id) {
    return make_error(StatusCode::kDataLoss, "{}.img: {}", image_id,
                      image.ok() ? "the file holds another image" : get_message(image.status()));
  }
  return image;
}

}  // namespace dyad::supervisor
