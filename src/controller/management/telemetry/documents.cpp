#include "controller/management/telemetry/documents.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace dyad::telemetry {
namespace {

double round_figure(double value) { return std::round(value * 1000) / 1000; }

Json describe_figure(std::optional<double> value) {
  return value ? Json(round_figure(*value)) : Json();
}

double convert_us_to_ms(uint64_t duration_us) { return static_cast<double>(duration_us) / 1000; }

Json describe_operation(const OperationCounters& counters) {
  return {{"count", counters.latency.count_samples()},
          {"bytes", counters.bytes.get_value()},
          {"latency_sum_ns", counters.latency_sum_ns.get_value()},
          {"latency_bucket_counts", counters.latency.get_bucket_counts()}};
}

OperationCounters parse_operation(const Json& document) {
  OperationCounters counters;
  counters.bytes += document.at("bytes").get<uint64_t>();
  counters.latency_sum_ns += document.at("latency_sum_ns").get<uint64_t>();
  counters.latency.add_bucket_counts(
      document.at("latency_bucket_counts").get<std::vector<uint64_t>>());
  return counters;
}

}  // namespace

Json describe_io(const IoSummary& summary) {
  if (summary.window_count == 0) {
    return nullptr;
  }
  return {{"window_seconds", round_figure(summary.window_seconds)},
          {"operation_count", summary.latency.count_samples()},
          {"retry_count", summary.retry_count},
          {"error_count", summary.error_count},
          {"ops_per_second", round_figure(summary.reads_per_second + summary.writes_per_second)},
          {"reads_per_second", round_figure(summary.reads_per_second)},
          {"writes_per_second", round_figure(summary.writes_per_second)},
          {"read_bytes_per_second", round_figure(summary.read_bytes_per_second)},
          {"write_bytes_per_second", round_figure(summary.write_bytes_per_second)},
          {"latency_p50_ms", describe_figure(summary.latency.estimate_quantile_ms(0.5))},
          {"latency_p99_ms", describe_figure(summary.latency.estimate_quantile_ms(0.99))}};
}

Json describe_recent_io(const ArrayView& view, std::span<const Slot> slots) {
  IoSummary summary;
  for (const Slot slot : slots) {
    const ControllerView& controller = view.controllers[to_index(slot)];
    if (controller.online && controller.report.has_recent_io()) {
      summary.add_window(controller.report.recent_io());
    }
  }
  Json document = describe_io(summary);
  if (!document.is_null()) {
    document["longest_pause_ms"] = convert_us_to_ms(summary.longest_pause_us);
  }
  return document;
}

Json describe_resync(const ArrayView& view) {
  const wire::ResyncProgress& first = view.controllers[0].report.resync();
  const wire::ResyncProgress& second = view.controllers[1].report.resync();
  if (!view.mirror_connected || view.state == RedundancyState::redundant ||
      first.elapsed_us() + second.elapsed_us() == 0) {
    return nullptr;
  }
  return describe_copy_progress(first, second);
}

Json describe_copy_progress(const wire::ResyncProgress& first, const wire::ResyncProgress& second) {
  const uint64_t copied_bytes = first.copied_bytes() + second.copied_bytes();
  const uint64_t remaining_bytes = first.remaining_bytes() + second.remaining_bytes();
  const double seconds = convert_us_to_ms(std::max(first.elapsed_us(), second.elapsed_us())) / 1000;
  const double rate = seconds > 0 ? static_cast<double>(copied_bytes) / seconds : 0;
  return {{"elapsed_seconds", round_figure(seconds)},
          {"copied_bytes", copied_bytes},
          {"remaining_bytes", remaining_bytes},
          {"bytes_per_second", std::llround(rate)},
          {"eta_seconds",
           rate > 0 ? describe_figure(static_cast<double>(remaining_bytes) / rate) : Json()}};
}

Json describe_event(const wire::Event& event) {
  Json document{{"id", fmt::format("{:016x}", event.id())},
                {"revision", event.revision()},
                {"time_ms", convert_us_to_ms(event.time_us())},
                {"controller", to_string(to_slot(event.slot()))},
                {"kind", event.kind()},
                {"severity", event.is_warning() ? "warning" : "info"},
                {"message", event.message()}};
  if (!event.phases().empty()) {
    document["volume_count"] = event.volume_count();
    document["pause_ms"] = convert_us_to_ms(event.pause_us());
  }
  for (const wire::Event::Phase& phase : event.phases()) {
    document["phases_ms"][phase.name()] = convert_us_to_ms(phase.duration_us());
  }
  return document;
}

Json describe_sample(const TimelineSample& sample) {
  return {{"time_ms", sample.time_us / 1000},
          {"reads_per_second", round_figure(sample.reads_per_second)},
          {"writes_per_second", round_figure(sample.writes_per_second)},
          {"latency_p50_ms", describe_figure(sample.latency_p50_ms)},
          {"latency_p99_ms", describe_figure(sample.latency_p99_ms)},
          {"longest_pause_ms", convert_us_to_ms(sample.longest_pause_us)},
          {"dirty_bytes", sample.dirty_bytes},
          {"single_copy_bytes", sample.single_copy_bytes}};
}

Json describe_counters(const IoCounters& counters) {
  return {{"read", describe_operation(counters.read)},
          {"write", describe_operation(counters.write)},
          {"retry_count", counters.retry_count.get_value()},
          {"error_count", counters.error_count.get_value()}};
}

IoCounters parse_counters(const Json& document) {
  IoCounters counters{.read = parse_operation(document.at("read")),
                      .write = parse_operation(document.at("write"))};
  counters.retry_count += document.at("retry_count").get<uint64_t>();
  counters.error_count += document.at("error_count").get<uint64_t>();
  return counters;
}

}  // namespace dyad::telemetry
