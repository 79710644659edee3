// The firmware image: a header, a JSON manifest, a signature of both, and one program,
// dyad-firmware, whose SHA-256 is in the manifest. docs/firmware.md gives the layout.
#pragma once

#include <string>
#include <string_view>

#include "common/base/bytes.h"
#include "common/image/signing.h"
#include "common/protocol/upgrade.pb.h"

namespace dyad::image {

constexpr size_t max_image_bytes = 128 * mib;
// The header, manifest and signature are within this many bytes from the start.
constexpr size_t max_prefix_bytes = 64 * kib;

struct Image {
  wire::FirmwareImage manifest;
  std::string_view program;  // Points into the parsed contents.
};

// Returns this build's manifest fields. The ID is empty.
wire::FirmwareImage get_build_manifest();
// Returns them as one line of JSON, without a newline: the output of `dyad-controller --describe`.
std::string describe_build(bool has_components = false);

struct PackOptions {
  std::string version;  // If not empty, it replaces the description's.
  bool substitute = false;
};

// Returns an image whose manifest has the members of `description`, a JSON object.
StatusOr<std::string> pack_image(std::string_view description, std::string_view program,
                                 const PrivateKey& key, const PackOptions& options = {});
// Returns the image with its signature replaced. Its ID does not change.
StatusOr<std::string> sign_image(std::string_view contents, const PrivateKey& key);

// Checks the structure, the signature and the program's SHA-256.
StatusOr<Image> verify_image(std::string_view contents, const TrustedKeys& keys);
// As verify_image, but ignores the signature.
StatusOr<Image> parse_image(std::string_view contents);
// As verify_image, but ignores the program, so it needs only the first max_prefix_bytes.
StatusOr<wire::FirmwareImage> verify_manifest(std::string_view prefix, const TrustedKeys& keys);

// Returns `manifest` as one line of JSON.
std::string format_manifest(const wire::FirmwareImage& manifest);

inline bool can_read_level(const wire::FirmwareImage& manifest, uint32_t format_level) {
  return manifest.min_format_level() <= format_level && format_level <= manifest.max_format_level();
}

}  // namespace dyad::image
