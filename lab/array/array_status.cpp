#include "lab/array/array_status.h"

#include <nlohmann/json.hpp>

#include "common/base/bytes.h"

namespace dyad::lab {
namespace {

using api::Json;

DriveTraffic parse_drive_traffic(const Json& document) {
  DriveTraffic traffic;
  for (const auto& [cause, totals] : document.items()) {
    traffic[cause] = {totals.at("read_count"), totals.at("read_bytes"), totals.at("write_count"),
                      totals.at("write_bytes")};
  }
  return traffic;
}

Duration parse_milliseconds(const Json& value) {
  return std::chrono::microseconds(std::llround(1000 * value.get<double>()));
}

std::vector<Interruption> parse_interruptions(const Json& document) {
  std::vector<Interruption> interruptions;
  for (const Json& event : document.at("events")) {
    if (!event.contains("phases_ms")) {
      continue;
    }
    interruptions.push_back({.id = event.at("id"),
                             .kind = event.at("kind"),
                             .start_time = std::chrono::system_clock::time_point(
                                 parse_milliseconds(event.at("time_ms"))),
                             .pause = parse_milliseconds(event.at("pause_ms"))});
    for (const auto& [name, duration_ms] : event.at("phases_ms").items()) {
      interruptions.back().phases.emplace_back(name, parse_milliseconds(duration_ms));
    }
  }
  return interruptions;
}

ControllerStatus parse_controller(const Json& document) {
  return {.is_online = document.at("online"),
          .is_drained = document.at("drained"),
          .boot_id = document.at("boot_id"),
          .image_id = document.at("image_id"),
          .owned_volume_count = document.at("volume_count"),
          .host_path_count = document.at("host_path_count"),
          .operation_count = document.at("read_count").get<uint64_t>() +
                             document.at("write_count").get<uint64_t>(),
          .resync_sent_bytes = document.at("resync_sent_bytes"),
          .drive_traffic = parse_drive_traffic(document.value("drive_traffic", Json::object()))};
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
    volumes.push_back({.name = volume.at("name"),
                       .nsid = volume.at("nsid"),
                       .size_bytes = volume.at("size_bytes")});
  }
  return volumes;
}

template <typename T>
StatusOr<T> query_document(api::Client& client, const std::string& path,
                           T (*parse_document)(const Json&)) {
  ASSIGN_OR_RETURN(const Json document, client.get_document(path));
  try {
    return parse_document(document);
  } catch (const Json::exception& error) {
    return make_error(StatusCode::kInternal, "invalid document at {}: {}", path, error.what());
  }
}

}  // namespace

IoTotals& IoTotals::operator+=(const IoTotals& other) {
  read_count += other.read_count;
  read_bytes += other.read_bytes;
  write_count += other.write_count;
  write_bytes += other.write_bytes;
  return *this;
}

IoTotals IoTotals::subtract(const IoTotals& earlier) const {
  return {subtract_saturating(read_count, earlier.read_count),
          subtract_saturating(read_bytes, earlier.read_bytes),
          subtract_saturating(write_count, earlier.write_count),
          subtract_saturating(write_bytes, earlier.write_bytes)};
}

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
  return query_document(clients_[to_index(slot)], "/v1/status", parse_status);
}

StatusOr<std::vector<Interruption>> StatusReader::list_recent_interruptions(Slot slot) {
  return query_document(clients_[to_index(slot)], "/v1/events?limit=32", parse_interruptions);
}

StatusOr<std::vector<VolumeSize>> list_volumes(const ArrayLayout& layout) {
  ASSIGN_OR_RETURN(Profile profile, load_profile(layout.directory));
  ASSIGN_OR_RETURN(api::Client client, api::Client::create(std::move(profile)));
  return query_document(client, "/v1/status", parse_volumes);
}

}  // namespace dyad::lab
