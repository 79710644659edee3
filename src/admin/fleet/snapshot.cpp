#include "admin/fleet/snapshot.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace dyad::fleet {
namespace {

using api::Json;

constexpr int record_format_version = 1;
constexpr size_t max_regression_bytes = 300;  // The whole note has at most 1,024.

std::optional<double> find_number(const Json& document, const char* key) {
  const auto member = document.find(key);
  return member != document.end() && member->is_number() ? std::optional(member->get<double>())
                                                         : std::nullopt;
}

Json encode_number(std::optional<double> number) { return number ? Json(*number) : Json(); }

Time decode_time(const Json& unix_ms) {
  return Time(std::clamp<int64_t>(unix_ms.get<int64_t>(), 0, Duration::max() / 1ms) * 1ms);
}

std::string get_image_member(const Json& image, const char* key) {
  return image.is_null() ? "" : image.at(key).get<std::string>();
}

// Any client can write a note, so one in another format is not an error.
std::optional<RolloutRecord> decode_record(const std::string& note) try {
  const Json record = Json::parse(note);
  const auto* operation =
      std::ranges::find(operation_names, record.at("operation").get<std::string>());
  if (record.at("fleet_record") != record_format_version || operation == operation_names.end()) {
    return std::nullopt;
  }
  const Json& baseline = record.at("baseline");
  return RolloutRecord{
      .operation = static_cast<Operation>(operation - operation_names.begin()),
      .image_id = record.at("image_id"),
      .wave = record.at("wave").get<uint16_t>(),
      .milestone = std::min(record.at("milestone").get<Milestone>(), Milestone::passed),
      .initial_version = record.at("initial_version"),
      .start_time = decode_time(record.at("start_ms")),
      .upgrade_time = decode_time(record.at("upgrade_ms")),
      .duration_ms = find_number(record, "duration_ms"),
      .longest_pause_ms = find_number(record, "pause_ms"),
      .baseline = {.takeover_count = baseline.at("takeovers"),
                   .host_count = baseline.value("hosts", uint64_t{0}),
                   .host_path_count = baseline.at("paths"),
                   .missing_path_count = baseline.at("missing_paths"),
                   .latency_p99_ms = find_number(baseline, "p99_ms"),
                   .longest_pause_ms = find_number(baseline, "pause_ms")},
      .regression = record.at("regression")};
} catch (const Json::exception&) {
  return std::nullopt;
}

Health read_health(const Json& status) {
  Health health{.takeover_count = status.at("takeover_count")};
  size_t portal_count = 0;
  for (const Json& controller : status.at("controllers")) {
    portal_count += controller.at("nvme_portals").size();
  }
  for (const Json& host : status.at("hosts")) {
    if (const size_t path_count = host.at("paths").size()) {
      ++health.host_count;
      health.host_path_count += path_count;
      health.missing_path_count += portal_count - std::min(path_count, portal_count);
    }
  }
  if (const auto io = status.find("io"); io != status.end()) {
    health.latency_p99_ms = find_number(*io, "latency_p99_ms");
    health.longest_pause_ms = find_number(*io, "longest_pause_ms");
  }
  return health;
}

std::string describe_step(const Json& upgrade) {
  const auto step = upgrade.at("step").get<std::string>();
  const Json& obstacles = upgrade.at("obstacles");
  if (upgrade.at("paused") == true) {
    return step + ": paused";
  }
  return obstacles.empty() ? step : step + ": " + obstacles.at(0).at("cause").get<std::string>();
}

void read_controllers(const Json& status, Snapshot& snapshot) {
  const Json& upgrade = status.at("upgrade");
  std::array<std::string, 2> versions;
  for (size_t index = 0; index < versions.size(); ++index) {
    const Json& controller = status.at("controllers").at(index);
    const auto slot_name = controller.at("slot").get<std::string>();
    const Json& image = upgrade.at("running").at(slot_name);
    versions[index] = get_image_member(image, "version");
    snapshot.running_ids[index] = get_image_member(image, "id");
    snapshot.assigned_ids[index] = upgrade.at("assigned").at(slot_name).get<std::string>();
    snapshot.has_drained_controller |= controller.at("drained") == true;
    snapshot.is_redundant &= controller.at("serving") == true;
    snapshot.needs_activation |=
        !image.is_null() && image.at("max_format_level") > upgrade.at("format_level");
  }
  snapshot.running_version =
      versions[0] == versions[1] ? versions[0] : versions[0] + "/" + versions[1];
}

}  // namespace

StatusOr<Snapshot> parse_snapshot(const Json& status) try {
  const Json& upgrade = status.at("upgrade");
  Snapshot snapshot{.nqn = status.at("nqn"),
                    .is_redundant = status.at("state") == "redundant",
                    .cause = status.at("cause"),
                    .health = read_health(status),
                    .phase = upgrade.at("phase"),
                    .in_progress = upgrade.at("in_progress"),
                    .step = describe_step(upgrade),
                    .failure = upgrade.at("failure"),
                    .revision = upgrade.at("revision"),
                    .source_id = get_image_member(upgrade.at("source"), "id"),
                    .target_id = get_image_member(upgrade.at("target"), "id"),
                    .target_version = get_image_member(upgrade.at("target"), "version"),
                    .needs_activation = upgrade.at("on_trial"),
                    .record = decode_record(upgrade.at("note"))};
  read_controllers(status, snapshot);
  return snapshot;
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "the array sent an unexpected status: {}", error.what());
}

std::string encode_record(const RolloutRecord& record) {
  const Json baseline{{"takeovers", record.baseline.takeover_count},
                      {"hosts", record.baseline.host_count},
                      {"paths", record.baseline.host_path_count},
                      {"missing_paths", record.baseline.missing_path_count},
                      {"p99_ms", encode_number(record.baseline.latency_p99_ms)},
                      {"pause_ms", encode_number(record.baseline.longest_pause_ms)}};
  const Json document{{"fleet_record", record_format_version},
                      {"operation", get_operation_name(record.operation)},
                      {"image_id", record.image_id},
                      {"wave", record.wave},
                      {"milestone", record.milestone},
                      {"initial_version", record.initial_version},
                      {"start_ms", record.start_time.time_since_epoch() / 1ms},
                      {"upgrade_ms", record.upgrade_time.time_since_epoch() / 1ms},
                      {"duration_ms", encode_number(record.duration_ms)},
                      {"pause_ms", encode_number(record.longest_pause_ms)},
                      {"baseline", baseline},
                      {"regression", record.regression.substr(0, max_regression_bytes)}};
  return document.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace dyad::fleet
