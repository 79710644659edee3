// The control reactor only copies data. Sums and formatting run on the request's thread.
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "common/base/recent_log.h"
#include "controller/management/api/metrics.h"
#include "controller/management/api/routes.h"
#include "controller/management/telemetry/documents.h"

namespace dyad::api {
namespace {

using telemetry::Monitor;

template <typename T>
StatusOr<T> query_monitor(RequestContext& context, T (Monitor::*getter)() const) {
  return context.call_monitor<StatusOr<T>>(
      [getter](Monitor& monitor, Callback<void(StatusOr<T>)> on_done) {
        on_done((monitor.*getter)());
      });
}

StatusOr<telemetry::IoStatistics> collect_statistics(RequestContext& context) {
  using Result = StatusOr<telemetry::CounterDirectory>;
  ASSIGN_OR_RETURN(const telemetry::CounterDirectory directory,
                   context.call_monitor<Result>(&Monitor::list_counters));
  return telemetry::read_statistics(directory, std::chrono::steady_clock::now());
}

template <typename Configs>
Json describe_counters_by_name(const Configs& configs,
                               const std::map<uint32_t, telemetry::IoCounters>& counters_by_id) {
  Json documents = Json::array();
  for (const auto& config : configs) {
    if (const auto entry = counters_by_id.find(config.id()); entry != counters_by_id.end()) {
      documents.push_back({{"id", config.id()}, {"name", config.name()}});
      documents.back().update(telemetry::describe_counters(entry->second));
    }
  }
  return documents;
}

StatusOr<Json> handle_get_statistics(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const telemetry::IoStatistics statistics, collect_statistics(context));
  const BootId boot_id = view.controllers[to_index(view.local_slot)].report.boot_id();
  return Json{{"controller", to_string(view.local_slot)},
              {"boot_id", fmt::format("{:016x}", boot_id)},
              {"uptime_us", telemetry::to_microseconds(statistics.uptime)},
              {"total", telemetry::describe_counters(statistics.total)},
              {"volumes", describe_counters_by_name(view.config->volumes(), statistics.volumes)},
              {"hosts", describe_counters_by_name(view.config->hosts(), statistics.hosts)}};
}

StatusOr<Json> handle_list_events(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"limit"}));
  ASSIGN_OR_RETURN(const std::string limit, fields.get_value<std::string>("limit", ""));
  size_t max_count = SIZE_MAX;
  if (!limit.empty() && !absl::SimpleAtoi(limit, &max_count)) {
    return make_input_error("field 'limit' must be an unsigned integer");
  }
  RETURN_IF_ERROR(context.get_view().status());  // For the Dyad-Generation header.
  ASSIGN_OR_RETURN(const auto events, query_monitor(context, &Monitor::list_events));
  Json documents = Json::array();
  for (const wire::Event& event : std::span(events).last(std::min(max_count, events.size()))) {
    documents.push_back(telemetry::describe_event(event));
  }
  return Json{{"events", std::move(documents)}};
}

StatusOr<Json> handle_get_timeline(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const auto timeline, query_monitor(context, &Monitor::get_timeline));
  Json documents = Json::array();
  for (const telemetry::TimelineSample& sample : timeline) {
    documents.push_back(telemetry::describe_sample(sample));
  }
  return Json{{"samples", std::move(documents)}};
}

StatusOr<Json> handle_get_log(RequestContext&, const std::string&) {
  Json document;
  document["lines"] = get_recent_log_lines();
  return document;
}

StatusOr<Response> handle_get_metrics(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(telemetry::IoStatistics statistics, collect_statistics(context));
  MetricSources sources{.statistics = std::move(statistics)};
  ASSIGN_OR_RETURN(sources.view, context.get_view());
  ASSIGN_OR_RETURN(sources.timeline, query_monitor(context, &Monitor::get_timeline));
  ASSIGN_OR_RETURN(sources.events, query_monitor(context, &Monitor::list_events));
  return Response{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                  .body = format_metrics(sources)};
}

constexpr auto telemetry_routes = std::to_array<Route>({
    {"GET", "/v1/events", handle_list_events},
    {"GET", "/v1/log", handle_get_log},
    {"GET", "/v1/statistics", handle_get_statistics},
    {"GET", "/v1/timeline", handle_get_timeline},
    {.method = "GET", .path_pattern = "/metrics", .handle_raw = handle_get_metrics},
});

}  // namespace

std::span<const Route> get_telemetry_routes() { return telemetry_routes; }

}  // namespace dyad::api
