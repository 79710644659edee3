#include "lab/array/array_status.h"

#include <nlohmann/json.hpp>

namespace dyad::lab {
namespace {

using api::Json;

ControllerStatus parse_controller(const Json& document) {
  return {.is_online = document.at("online"),
          .is_drained = document.at("drained"),
          .boot_id = document.at("boot_id"),
          .image_id = document.at("image_id"),
          .owned_volume_count = document.at("volume_count"),
          .host_path_count = document.at("host_path_count"),
          .operation_count = document.at("read_count").get<uint64_t>() +
                             document.at("write_count").get<uint64_t>(),
          .resync_sent_bytes = document.at("resync_sent_bytes")};
}

// The figure is null only while the array is offline.
uint64_t parse_byte_count(const Json& value) { return value.is_null() ? 0 : value.get<uint64_t>(); }

std::string find_listen_error(const Json& document) {
  for (const Json& warning : document.value("warnings", Json())) {
    if (warning.at("code") == "listen_failed") {
      return warning.at("cause");
    }
  }
  return "";
}

ArrayStatus parse_status(const Json& document) {
  const Json& controllers = document.at("controllers");
  return {
      .state = document.at("state"),
      .is_ownership_balanced = document.at("balanced"),
      .has_power_loss_protection = document.value("power_loss_protection", "none") != "none",
      .dirty_bytes = parse_byte_count(document.at("dirty_bytes")),
      .single_copy_bytes = parse_byte_count(document.at("single_copy_bytes")),
      .listen_error = find_listen_error(document),
      .takeover_count = document.at("takeover_count"),
      .volume_count = static_cast<uint32_t>(document.at("volumes").size()),
      .controllers = {parse_controller(controllers.at(0)), parse_controller(controllers.at(1))}};
}

std::vector<VolumeSize> parse_volumes(const Json& document) {
  std::vector<VolumeSize> volumes;
  for (const Json& volume : document.at("volumes")) {
    volumes.push_back({.nsid = volume.at("nsid"), .size_bytes = volume.at("size_bytes")});
  }
  return volumes;
}

template <typename T>
StatusOr<T> query_status(api::Client& client, T (*parse_document)(const Json&)) {
  ASSIGN_OR_RETURN(const Json document, client.get_document("/v1/status"));
  try {
    return parse_document(document);
  } catch (const Json::exception& error) {
    return make_error(StatusCode::kInternal, "invalid status document: {}", error.what());
  }
}

}  // namespace

std::string describe_status(const ArrayStatus& status) {
  std::string text =
      fmt::format("state={} balanced={} dirty_bytes={} single_copy_bytes={}", status.state,
                  status.is_ownership_balanced, status.dirty_bytes, status.single_copy_bytes);
  for (const Slot slot : all_slots) {
    const ControllerStatus& controller = status.controllers[to_index(slot)];
    text += fmt::format(", {}: online={} volumes={} host_paths={}", to_string(slot),
                        controller.is_online, controller.owned_volume_count,
                        controller.host_path_count);
  }
  return text;
}

StatusOr<StatusReader> StatusReader::create(const ArrayLayout& layout) {
  ASSIGN_OR_RETURN(const Profile profile, load_profile(layout.directory));
  StatusReader reader;
  for (const Slot slot : all_slots) {
    ASSIGN_OR_RETURN(auto client, api::Client::create(profile, {.slot = slot, .timeout = 1s}));
    reader.clients_.push_back(std::move(client));
  }
  return reader;
}

StatusOr<ArrayStatus> StatusReader::read_status(Slot slot) {
  return query_status(clients_[to_index(slot)], parse_status);
}

StatusOr<std::vector<VolumeSize>> list_volumes(const ArrayLayout& layout) {
  ASSIGN_OR_RETURN(Profile profile, load_profile(layout.directory));
  ASSIGN_OR_RETURN(api::Client client, api::Client::create(std::move(profile)));
  return query_status(client, parse_volumes);
}

}  // namespace dyad::lab
