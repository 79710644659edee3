// A FirmwarePlatform without files, signatures or threads, over the real boot policy.
#pragma once

#include <map>

#include "common/base/checksum.h"
#include "common/boot/boot_policy.h"
#include "common/firmware/firmware_platform.h"
#include "common/io/reactor.h"

namespace dyad::upgrade {

// The ID is the version. The format level and mirror protocol ranges are equal.
inline wire::FirmwareImage make_manifest(const std::string& version, uint32_t min_level = 1,
                                         uint32_t max_level = 1) {
  wire::FirmwareImage manifest;
  manifest.set_id(version);
  manifest.set_version(version);
  manifest.set_min_format_level(min_level);
  manifest.set_max_format_level(max_level);
  manifest.set_min_mirror_protocol(min_level);
  manifest.set_max_mirror_protocol(max_level);
  return manifest;
}

struct MemoryImageHeader {
  uint32_t checksum = 0;
  uint32_t manifest_bytes = 0;
};

inline std::string encode_memory_image(const wire::FirmwareImage& manifest,
                                       size_t padding_bytes = 0) {
  std::string body = manifest.SerializeAsString();
  const auto manifest_bytes = static_cast<uint32_t>(body.size());
  for (size_t index = 0; index < padding_bytes; ++index) {
    body.push_back(static_cast<char>(index % 127));
  }
  const MemoryImageHeader header{compute_crc32c(view_bytes(body)), manifest_bytes};
  return std::string(view_text(view_struct(header))) + body;
}

inline StatusOr<wire::FirmwareImage> decode_memory_image(std::string_view contents) {
  Bytes body = view_bytes(contents);
  const auto header = take_struct<MemoryImageHeader>(body);
  wire::FirmwareImage manifest;
  if (!header || header->checksum != compute_crc32c(body) ||
      !manifest.ParseFromString(std::string(view_text(body).substr(0, header->manifest_bytes)))) {
    return make_input_error("the image is corrupt");
  }
  return manifest;
}

// The part of one machine's firmware that outlives a boot.
struct MemoryFirmware {
  struct StoredImage {
    wire::FirmwareImage manifest;
    std::string contents;
  };

  explicit MemoryFirmware(const wire::FirmwareImage& factory_image)
      : policy(supervisor::BootPolicy::make_factory_state(factory_image)),
        images{{factory_image.id(), {factory_image, encode_memory_image(factory_image)}}} {}

  supervisor::BootPolicy policy;
  std::map<std::string, StoredImage> images;
  Status store_error;      // Unless it is OK, store_image fails with it.
  Status directive_error;  // The same for set_boot_directive.
  size_t store_count = 0;
};

// One boot of the primary image of `firmware`.
class MemoryPlatform : public FirmwarePlatform {
 public:
  MemoryPlatform(Reactor& reactor, MemoryFirmware& firmware, Callback<void()> on_restart)
      : reactor_(reactor),
        firmware_(firmware),
        state_at_boot_(firmware.policy.get_state()),
        on_restart_(std::move(on_restart)) {}

  const wire::FirmwareImage& get_running_image() const override { return state_at_boot_.primary(); }
  const wire::BootFailure& get_boot_failure() const override { return state_at_boot_.failure(); }

  std::vector<wire::FirmwareImage> get_stored_images() const override {
    std::vector<wire::FirmwareImage> manifests;
    manifests.reserve(firmware_.images.size());
    for (const auto& [image_id, image] : firmware_.images) {
      manifests.push_back(image.manifest);
    }
    return manifests;
  }

  void store_image(std::string contents, std::vector<std::string> /*retained_ids*/,
                   Callback<void(StatusOr<wire::FirmwareImage>)> on_done) override {
    reactor_.post([this, contents = std::move(contents), on_done = std::move(on_done)]() mutable {
      on_done(add_image(contents));
    });
  }

  void read_image(const std::string& image_id,
                  Callback<void(StatusOr<std::string>)> on_done) override {
    reactor_.post([this, image_id, on_done = std::move(on_done)]() mutable {
      on_done(find_contents(image_id));
    });
  }

  void set_boot_directive(const wire::BootDirective& directive,
                          Callback<void(Status)> on_done) override {
    reactor_.post([this, directive, on_done = std::move(on_done)]() mutable {
      on_done(apply_directive(directive));
    });
  }

  void restart_program() override { on_restart_(); }

 private:
  StatusOr<wire::FirmwareImage> add_image(const std::string& contents) {
    ++firmware_.store_count;
    RETURN_IF_ERROR(firmware_.store_error);
    ASSIGN_OR_RETURN(wire::FirmwareImage manifest, decode_memory_image(contents));
    firmware_.images[manifest.id()] = {manifest, contents};
    return manifest;
  }

  StatusOr<std::string> find_contents(const std::string& image_id) const {
    const auto entry = firmware_.images.find(image_id);
    if (entry == firmware_.images.end()) {
      return make_error(StatusCode::kNotFound, "image {} is not stored", image_id);
    }
    return entry->second.contents;
  }

  Status apply_directive(const wire::BootDirective& directive) {
    RETURN_IF_ERROR(firmware_.directive_error);
    if (directive.has_next_image()) {
      RETURN_IF_ERROR(find_contents(directive.next_image().id()).status());
    }
    firmware_.policy.set_directive(directive);
    return {};
  }

  Reactor& reactor_;
  MemoryFirmware& firmware_;
  wire::BootState state_at_boot_;
  Callback<void()> on_restart_;
};

}  // namespace dyad::upgrade
