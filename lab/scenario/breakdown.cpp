#include "lab/scenario/breakdown.h"

#include <absl/strings/ascii.h>

#include "common/base/text_table.h"
#include "common/base/units.h"
#include "lab/scenario/figures.h"

namespace dyad::scenario {
namespace {

using api::Json;
using Results = std::span<const EventResult* const>;
using Breakdowns = std::vector<std::pair<std::string, Json>>;

template <typename Numerator, typename Denominator>
Json divide(Numerator numerator, Denominator denominator) {
  return denominator > 0 ? Json(static_cast<double>(numerator) / static_cast<double>(denominator))
                         : Json();
}

Json to_percent(Duration part, Duration whole) { return divide(100 * part.count(), whole.count()); }

Json compute_median_ms(Results results,
                       absl::FunctionRef<std::optional<Duration>(const EventResult&)> get_value) {
  std::vector<Duration> values;
  for (const EventResult* result : results) {
    if (const std::optional<Duration> value = get_value(*result)) {
      values.push_back(*value);
    }
  }
  return to_json_milliseconds(get_median(values));
}

Json describe_waits(Results results) {
  const auto get_host_wait = [&](uint64_t percent) {
    return compute_median_ms(results, [&](const EventResult& result) {
      const std::vector<Duration>& waits = result.host_waits;
      return waits.empty() ? 0s : waits[divide_round_up(waits.size() * percent, 100) - 1];
    });
  };
  const auto get_request_wait = [&](double percent) {
    return compute_median_ms(
        results, [&](const EventResult& result) { return result.waits.get_percentile(percent); });
  };
  return {{"half_of_hosts_ms", get_host_wait(50)},
          {"90_percent_of_hosts_ms", get_host_wait(90)},
          {"all_hosts_ms", get_host_wait(100)},
          {"p50_ms", get_request_wait(50)},
          {"p99_ms", get_request_wait(99)}};
}

Json describe_node(const NodeUsage& node, Duration duration) {
  std::pair<std::string, Duration> busiest;
  for (const auto& [name, time] : node.thread_times) {
    if (time.get_total() > busiest.second) {
      busiest = {name, time.get_total()};
    }
  }
  return {{"user_percent", to_percent(node.cpu_time.user, duration)},
          {"kernel_percent", to_percent(node.cpu_time.kernel, duration)},
          {"busiest_thread", busiest.first},
          {"busiest_thread_percent", to_percent(busiest.second, duration)},
          {"peak_anonymous_bytes", node.peak_anonymous_bytes}};
}

Json describe_disk(const DiskUsage& disk, Duration duration) {
  const double seconds = to_seconds(duration);
  return {{"busy_percent", to_percent(disk.busy_time, duration)},
          {"reads_per_second", divide(disk.totals.read_count, seconds)},
          {"read_bytes_per_second", divide(disk.totals.read_bytes, seconds)},
          {"writes_per_second", divide(disk.totals.write_count, seconds)},
          {"written_bytes_per_second", divide(disk.totals.write_bytes, seconds)},
          {"mean_queue_length", divide(to_seconds(disk.queue_time), seconds)},
          {"growth_bytes_per_second", divide(disk.growth_bytes, seconds)}};
}

Json describe_cost(const lab::IoTotals& drive, const lab::IoTotals& host) {
  return {{"reads_per_host_write", divide(drive.read_count, host.write_count)},
          {"writes_per_host_write", divide(drive.write_count, host.write_count)},
          {"read_bytes_per_host_byte", divide(drive.read_bytes, host.write_bytes)},
          {"written_bytes_per_host_byte", divide(drive.write_bytes, host.write_bytes)}};
}

// Returns the medians of the pause and of each phase, by kind.
Json describe_interruptions(Results results) {
  using Samples = std::vector<std::pair<std::string, std::vector<Duration>>>;
  std::map<std::string, Samples> samples_by_kind;
  const auto add_sample = [](Samples& samples, const std::string& name, Duration duration) {
    auto entry = std::ranges::find(samples, name, &Samples::value_type::first);
    if (entry == samples.end()) {
      entry = samples.insert(entry, {name, {}});
    }
    entry->second.push_back(duration);
  };
  for (const EventResult* result : results) {
    for (const lab::Interruption& interruption : result->interruptions) {
      add_sample(samples_by_kind[interruption.kind], "pause", interruption.pause);
      for (const auto& [name, duration] : interruption.phases) {
        add_sample(samples_by_kind[interruption.kind], name, duration);
      }
    }
  }
  Json document = Json::object();
  for (const auto& [kind, samples] : samples_by_kind) {
    for (const auto& [name, durations] : samples) {
      document[kind][name] = to_json_milliseconds(get_median(durations));
    }
  }
  return document;
}

// Returns an empty string for null.
std::string format_figure(const Json& value, int precision, std::string_view unit = "",
                          double divisor = 1) {
  return value.is_null() ? ""
                         : fmt::format("{:.{}f}{}", value.get<double>() / divisor, precision, unit);
}

// Returns nothing for a table without rows.
std::string format_section(std::string_view title, const TextTable& rows) {
  return rows.size() > 1 ? fmt::format("{}\n{}\n", title, format_table(rows)) : "";
}

std::string format_waits(const Breakdowns& breakdowns) {
  TextTable rows{
      {"EVENT", "OP/S", "HALF_OF_HOSTS", "90%_OF_HOSTS", "ALL_HOSTS", "P50", "P99", "SINGLE_COPY"}};
  for (const auto& [name, breakdown] : breakdowns) {
    auto& row = rows.emplace_back(1, name);
    row.push_back(format_figure(breakdown["operations_per_second"], 0));
    for (const Json& wait : breakdown["waits"]) {
      row.push_back(format_figure(wait, 2));
    }
    row.push_back(format_figure(breakdown["single_copy_ms"], 0));
  }
  return format_section("Waits, and the time until single_copy_bytes was 0 (median ms)", rows);
}

std::string format_interruptions(const Breakdowns& breakdowns) {
  TextTable rows{{"EVENT", "KIND", "PHASES"}};
  for (const auto& [name, breakdown] : breakdowns) {
    for (const auto& [kind, phases] : breakdown["interruptions_ms"].items()) {
      std::string text;
      for (const auto& [phase, duration_ms] : phases.items()) {
        text +=
            fmt::format("{}{} {}", text.empty() ? "" : ", ", phase, format_figure(duration_ms, 1));
      }
      rows.push_back({name, kind, text});
    }
  }
  return format_section("Interruptions, as the controllers timed them (median ms)", rows);
}

std::string format_nodes(const Breakdowns& breakdowns) {
  TextTable rows{
      {"EVENT", "A", "BUSIEST", "B", "BUSIEST", "ENCLOSURE", "BUSIEST", "MEMORY_A", "MEMORY_B"}};
  for (const auto& [name, breakdown] : breakdowns) {
    const Json& nodes = breakdown["nodes"];
    if (nodes["a"]["user_percent"].is_null()) {
      continue;
    }
    auto& row = rows.emplace_back(1, name);
    for (const Json& node : nodes) {
      row.push_back(format_figure(node["user_percent"], 0, "+") +
                    format_figure(node["kernel_percent"], 0));
      row.push_back(format_figure(node["busiest_thread_percent"], 0, " ") +
                    node["busiest_thread"].get<std::string>());
    }
    for (const char* slot : {"a", "b"}) {
      row.push_back(format_size(nodes[slot]["peak_anonymous_bytes"]));
    }
  }
  return format_section(
      "CPU (user+kernel, % of one), and peak memory beyond the cache (with the map cache)", rows);
}

std::string format_disk(const Breakdowns& breakdowns) {
  TextTable rows{{"EVENT", "BUSY", "QUEUE", "READS/S", "READ", "WRITES/S", "WRITTEN", "NEW_SPACE"}};
  for (const auto& [name, breakdown] : breakdowns) {
    if (const Json& disk = breakdown["disk"]; !disk.is_null()) {
      rows.push_back({name, format_figure(disk["busy_percent"], 0, "%"),
                      format_figure(disk["mean_queue_length"], 0),
                      format_figure(disk["reads_per_second"], 0),
                      format_figure(disk["read_bytes_per_second"], 0, " MB/s", 1e6),
                      format_figure(disk["writes_per_second"], 0),
                      format_figure(disk["written_bytes_per_second"], 0, " MB/s", 1e6),
                      format_figure(disk["growth_bytes_per_second"], 0, " MB/s", 1e6)});
    }
  }
  return format_section("The drives' disk, with all its other users", rows);
}

// A row for each event, and a column for each cause that has traffic in the last one.
std::string format_drive_costs(const Breakdowns& breakdowns, std::string_view title,
                               const char* read_key, const char* write_key) {
  TextTable rows{{"EVENT"}};
  const Json& all_costs = breakdowns.back().second["drive_traffic"];
  for (const auto& [cause, cost] : all_costs.items()) {
    rows[0].push_back(absl::AsciiStrToUpper(cause));
  }
  for (const auto& [name, breakdown] : breakdowns) {
    const Json& costs = breakdown["drive_traffic"];
    if (costs.empty()) {
      continue;
    }
    auto& row = rows.emplace_back(1, name);
    for (const auto& [cause, all_cost] : all_costs.items()) {
      row.push_back(costs.contains(cause) ? format_figure(costs[cause][read_key], 3, "+") +
                                                format_figure(costs[cause][write_key], 3)
                                          : "");
    }
  }
  return format_section(title, rows);
}

}  // namespace

std::vector<EventGroup> group_events(const std::vector<EventResult>& results) {
  std::vector<EventGroup> groups;
  for (const EventResult& result : results) {
    if (result.waits.get_count() == 0) {
      continue;
    }
    auto group = std::ranges::find(groups, result.event.name, &EventGroup::name);
    if (group == groups.end()) {
      group = groups.insert(group, {.name = result.event.name});
    }
    group->results.push_back(&result);
  }
  return groups;
}

Json build_breakdown_json(Results results) {
  Duration duration{};
  ResourceUsage usage;
  lab::IoTotals host_totals;
  lab::IoTotals drive_totals;
  lab::DriveTraffic traffic;
  for (const EventResult* result : results) {
    duration += result->duration;
    usage += result->usage;
    host_totals += result->host_totals;
    for (const auto& [cause, totals] : result->event.drive_traffic) {
      if (totals.read_count + totals.write_count > 0) {
        traffic[cause] += totals;
        drive_totals += totals;
      }
    }
  }
  Json document{
      {"operations_per_second",
       divide(host_totals.read_count + host_totals.write_count, to_seconds(duration))},
      {"waits", describe_waits(results)},
      {"single_copy_ms", compute_median_ms(results, std::mem_fn(&EventResult::single_copy_time))},
      {"interruptions_ms", describe_interruptions(results)},
      {"disk", usage.disk ? describe_disk(*usage.disk, usage.duration) : Json()},
      {"drive_traffic", Json::object()}};
  for (size_t index = 0; index < measured_nodes.size(); ++index) {
    document["nodes"][std::string(to_string(measured_nodes[index]))] =
        describe_node(usage.nodes[index], usage.duration);
  }
  for (const auto& [cause, totals] : traffic) {
    document["drive_traffic"]["total"] = describe_cost(drive_totals, host_totals);
    document["drive_traffic"][cause] = describe_cost(totals, host_totals);
  }
  return document;
}

std::string format_breakdown(const std::vector<EventResult>& results) {
  Breakdowns breakdowns;
  for (const auto& [name, group_results] : group_events(results)) {
    breakdowns.emplace_back(name, build_breakdown_json(group_results));
  }
  std::vector<const EventResult*> all_results(results.size());
  std::ranges::transform(results, all_results.begin(), [](const auto& result) { return &result; });
  const std::string text = format_waits(breakdowns) + format_interruptions(breakdowns) +
                           format_nodes(breakdowns) + format_disk(breakdowns);
  breakdowns.emplace_back("(all)", build_breakdown_json(all_results));
  return text +
         format_drive_costs(breakdowns, "Drive commands per host write (reads+writes)",
                            "reads_per_host_write", "writes_per_host_write") +
         format_drive_costs(breakdowns, "Drive bytes per byte that hosts wrote (read+written)",
                            "read_bytes_per_host_byte", "written_bytes_per_host_byte");
}

}  // namespace dyad::scenario
