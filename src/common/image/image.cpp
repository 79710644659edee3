#include "common/image/image.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/version.h"
#include "common/format/versions.h"

namespace dyad::image {
namespace {

using Json = nlohmann::json;

constexpr std::array<char, 8> image_magic{'D', 'Y', 'A', 'D', 'I', 'M', 'G', '\n'};
constexpr uint32_t image_format_version = 1;
constexpr size_t image_id_length = 16;
constexpr size_t max_version_length = 64;

struct ImageHeader {
  std::array<char, 8> magic = image_magic;
  uint32_t format_version = image_format_version;
  uint32_t manifest_bytes = 0;
};

constexpr size_t max_manifest_bytes = max_prefix_bytes - sizeof(ImageHeader) - sizeof(Signature);

struct Sections {
  std::string_view signed_part;  // The header and the manifest.
  std::string_view manifest;
  Signature signature{};
  std::string_view program;
  uint64_t key_id = 0;  // Of the key that verified the signature.
};

struct Manifest {
  wire::FirmwareImage firmware;
  uint64_t program_bytes = 0;
  std::string program_sha256;
};

StatusOr<Sections> split_sections(std::string_view contents) {
  if (contents.size() > max_image_bytes) {
    return make_input_error("the image exceeds the limit of {} bytes", max_image_bytes);
  }
  Bytes input = view_bytes(contents);
  const auto header = take_struct<ImageHeader>(input);
  if (!header || header->magic != image_magic) {
    return make_input_error("not a Dyad firmware image: the magic number is missing");
  }
  if (header->format_version != image_format_version) {
    return make_input_error("the image has format_version={}, but this firmware reads only {}",
                            header->format_version, image_format_version);
  }
  const size_t manifest_bytes = header->manifest_bytes;
  if (manifest_bytes > max_manifest_bytes || manifest_bytes + sizeof(Signature) > input.size()) {
    return make_input_error("the image is truncated or corrupt: manifest_bytes={}", manifest_bytes);
  }
  input = input.subspan(manifest_bytes);
  const Signature signature = *take_struct<Signature>(input);
  return Sections{.signed_part = contents.substr(0, sizeof(ImageHeader) + manifest_bytes),
                  .manifest = contents.substr(sizeof(ImageHeader), manifest_bytes),
                  .signature = signature,
                  .program = view_text(input)};
}

StatusOr<Sections> split_trusted_sections(std::string_view contents, const TrustedKeys& keys) {
  ASSIGN_OR_RETURN(Sections sections, split_sections(contents));
  for (const PublicKey& key : keys) {
    if (is_signed_by(sections.signed_part, sections.signature, key)) {
      sections.key_id = get_key_id(key);
      return sections;
    }
  }
  return make_input_error(
      "the image is untrusted or corrupt: its signature matches no trusted key (key_count={})",
      keys.size());
}

std::string join_sections(std::string_view manifest, std::string_view program,
                          const PrivateKey& key) {
  const ImageHeader header{.manifest_bytes = static_cast<uint32_t>(manifest.size())};
  std::string contents(view_text(view_struct(header)));
  contents += manifest;
  const Signature signature = sign_message(contents, key);
  contents += view_text(view_struct(signature));
  contents += program;
  return contents;
}

Status validate_firmware(const wire::FirmwareImage& firmware) {
  const auto is_version_character = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(".+-~").find(character) != std::string_view::npos;
  };
  if (firmware.version().empty() || firmware.version().size() > max_version_length ||
      !std::ranges::all_of(firmware.version(), is_version_character)) {
    return make_input_error("the manifest's version must be 1 to {} letters, digits and \".+-~\"",
                            max_version_length);
  }
  if (firmware.min_format_level() > firmware.max_format_level() ||
      firmware.min_mirror_protocol() > firmware.max_mirror_protocol()) {
    return make_input_error("the manifest has an empty format level or mirror protocol range");
  }
  return {};
}

// Json::get would convert a negative, fractional or large number without an error.
Status validate_numbers(const Json& json) {
  for (const char* name : {"min_format_level", "max_format_level", "min_mirror_protocol",
                           "max_mirror_protocol", "program_bytes"}) {
    if (const Json& value = json.at(name);
        !value.is_number_unsigned() || value.get<uint64_t>() > UINT32_MAX) {
      return make_input_error("the manifest's {} must be an integer from 0 to {}", name,
                              UINT32_MAX);
    }
  }
  return {};
}

// Ignores unknown members, which newer firmware may add.
StatusOr<Manifest> parse_manifest(const Sections& sections) {
  const std::string_view text = sections.manifest;
  Manifest manifest;
  wire::FirmwareImage& firmware = manifest.firmware;
  try {
    const Json json = Json::parse(text);
    RETURN_IF_ERROR(validate_numbers(json));
    firmware.set_version(json.at("version").get<std::string>());
    firmware.set_min_format_level(json.at("min_format_level").get<uint32_t>());
    firmware.set_max_format_level(json.at("max_format_level").get<uint32_t>());
    firmware.set_min_mirror_protocol(json.at("min_mirror_protocol").get<uint32_t>());
    firmware.set_max_mirror_protocol(json.at("max_mirror_protocol").get<uint32_t>());
    firmware.set_substitute(json.value("substitute", false));
    firmware.set_has_components(json.value("has_components", false));
    json.at("program_bytes").get_to(manifest.program_bytes);
    json.at("program_sha256").get_to(manifest.program_sha256);
  } catch (const Json::exception& error) {
    return make_input_error("the image's manifest is invalid: {}", error.what());
  }
  RETURN_IF_ERROR(validate_firmware(firmware));
  firmware.set_id(compute_sha256(text).substr(0, image_id_length));
  firmware.set_key_id(sections.key_id);
  return manifest;
}

StatusOr<Image> parse_sections(const Sections& sections) {
  ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(sections));
  if (sections.program.size() != manifest.program_bytes) {
    return make_input_error("the image is truncated or corrupt: its program has {} bytes, not {}",
                            sections.program.size(), manifest.program_bytes);
  }
  if (compute_sha256(sections.program) != manifest.program_sha256) {
    return make_input_error("the image is corrupt: its program fails the SHA-256 checksum");
  }
  return Image{.manifest = std::move(manifest.firmware), .program = sections.program};
}

}  // namespace

wire::FirmwareImage get_build_manifest() {
  wire::FirmwareImage manifest;
  manifest.set_version(std::string(get_firmware_version()));
  manifest.set_min_format_level(format_levels.min);
  manifest.set_max_format_level(format_levels.max);
  manifest.set_min_mirror_protocol(mirror_protocol_versions.min);
  manifest.set_max_mirror_protocol(mirror_protocol_versions.max);
  return manifest;
}

std::string describe_build(bool has_components) {
  wire::FirmwareImage manifest = get_build_manifest();
  manifest.set_has_components(has_components);
  return format_manifest(manifest);
}

std::string format_manifest(const wire::FirmwareImage& manifest) {
  Json json{{"version", manifest.version()},
            {"min_format_level", manifest.min_format_level()},
            {"max_format_level", manifest.max_format_level()},
            {"min_mirror_protocol", manifest.min_mirror_protocol()},
            {"max_mirror_protocol", manifest.max_mirror_protocol()},
            {"substitute", manifest.substitute()},
            {"has_components", manifest.has_components()}};
  if (!manifest.id().empty()) {
    json["id"] = manifest.id();
  }
  return json.dump();
}

StatusOr<std::string> pack_image(std::string_view description, std::string_view program,
                                 const PrivateKey& key, const PackOptions& options) {
  Json json = Json::parse(description, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) {
    return make_input_error("the program's description is not a JSON object");
  }
  if (!options.version.empty()) {
    json["version"] = options.version;
  }
  json["substitute"] = options.substitute;
  json["program_bytes"] = program.size();
  json["program_sha256"] = compute_sha256(program);
  std::string contents =
      join_sections(json.dump(-1, ' ', false, Json::error_handler_t::replace), program, key);
  RETURN_IF_ERROR(parse_image(contents).status());
  return contents;
}

StatusOr<std::string> sign_image(std::string_view contents, const PrivateKey& key) {
  ASSIGN_OR_RETURN(const Sections sections, split_sections(contents));
  RETURN_IF_ERROR(parse_sections(sections).status());
  return join_sections(sections.manifest, sections.program, key);
}

StatusOr<Image> verify_image(std::string_view contents, const TrustedKeys& keys) {
  ASSIGN_OR_RETURN(const Sections sections, split_trusted_sections(contents, keys));
  return parse_sections(sections);
}

StatusOr<Image> parse_image(std::string_view contents) {
  ASSIGN_OR_RETURN(const Sections sections, split_sections(contents));
  return parse_sections(sections);
}

StatusOr<wire::FirmwareImage> verify_manifest(std::string_view prefix, const TrustedKeys& keys) {
  ASSIGN_OR_RETURN(const Sections sections, split_trusted_sections(prefix, keys));
  ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(sections));
  return std::move(manifest.firmware);
}

}  // namespace dyad::image
