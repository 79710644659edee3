#include <thread>

#include "admin/cli/controller_clients.h"
#include "admin/cli/monitoring_commands.h"
#include "admin/cli/option_set.h"
#include "common/base/text_table.h"
#include "common/base/units.h"
#include "controller/management/telemetry/documents.h"

namespace dyad::cli {
namespace {

using telemetry::IoCounters;

constexpr Duration min_interval = 100ms;

struct IostatOptions {
  std::string scope = "controller";
  Duration interval = 1s;
  uint32_t report_count = UINT32_MAX;
  uint32_t max_row_count = UINT32_MAX;
};

StatusOr<std::string> parse_scope(const std::string& text) {
  if (text != "controller" && text != "volume" && text != "host") {
    return make_input_error("expected controller, volume or host, not '{}'", text);
  }
  return text;
}

StatusOr<Duration> parse_interval(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration interval, parse_duration(text));
  if (interval < min_interval) {
    return make_input_error("expected at least {}ms, not '{}'", min_interval / 1ms, text);
  }
  return interval;
}

// One controller's counters at one instant.
struct Snapshot {
  std::string boot_id;
  Duration uptime{};
  // By ID and name: a new volume may have the name of a deleted one.
  std::map<std::pair<uint32_t, std::string>, IoCounters> counters;
};

Snapshot parse_snapshot(const Json& statistics, const std::string& scope) {
  Snapshot snapshot{.boot_id = format_member(statistics, "boot_id"),
                    .uptime = statistics.at("uptime_us").get<int64_t>() * 1us};
  if (scope == "controller") {
    snapshot.counters.emplace(std::pair(0U, format_member(statistics, "controller")),
                              telemetry::parse_counters(statistics.at("total")));
    return snapshot;
  }
  for (const Json& entry : statistics.at(scope + "s")) {
    snapshot.counters.emplace(
        std::pair(entry.at("id").get<uint32_t>(), format_member(entry, "name")),
        telemetry::parse_counters(entry));
  }
  return snapshot;
}

using SummariesByName = std::map<std::string, telemetry::IoSummary>;

void add_windows(const Snapshot& previous, const Snapshot& snapshot, SummariesByName& summaries) {
  const Snapshot boot_snapshot;
  const Snapshot& start = previous.boot_id == snapshot.boot_id ? previous : boot_snapshot;
  for (const auto& [key, counters] : snapshot.counters) {
    const auto entry = start.counters.find(key);
    summaries[key.second].add_window(
        telemetry::make_io_window(entry != start.counters.end() ? entry->second : IoCounters(),
                                  counters, snapshot.uptime - start.uptime));
  }
}

// Turns the controllers' counters into rates. Each report covers the time since the previous one.
class IostatSampler {
 public:
  IostatSampler(ControllerClients& clients, const IostatOptions& options)
      : clients_(clients), options_(options) {}

  StatusOr<Json> make_report() {
    ASSIGN_OR_RETURN(const auto replies, clients_.query_both("/v1/statistics"));
    SummariesByName summaries;
    Json errors = Json::array();
    for (size_t index = 0; index < replies.size(); ++index) {
      if (!replies[index].ok()) {
        errors.push_back(get_message(replies[index].status()));
        continue;
      }
      Snapshot snapshot = parse_snapshot(*replies[index], options_.scope);
      if (snapshots_[index]) {
        add_windows(*snapshots_[index], snapshot, summaries);
      }
      snapshots_[index] = std::move(snapshot);
    }
    return Json{{"rows", describe_rows(summaries)}, {"errors", std::move(errors)}};
  }

 private:
  Json describe_rows(const SummariesByName& summaries) const {
    std::multimap<double, Json, std::greater<>> rows_by_rate;
    for (const auto& [name, summary] : summaries) {
      Json row{{"name", name}};
      row.update(telemetry::describe_io(summary));
      const double rate = summary.reads_per_second + summary.writes_per_second;
      if (const bool is_controller = options_.scope == "controller";
          is_controller || rate > 0 || summary.retry_count > 0) {
        rows_by_rate.emplace(is_controller ? 0 : rate, std::move(row));
      }
    }
    Json rows = Json::array();
    for (auto& [rate, row] : rows_by_rate) {
      if (rows.size() < options_.max_row_count) {
        rows.push_back(std::move(row));
      }
    }
    return rows;
  }

  ControllerClients& clients_;
  const IostatOptions& options_;
  std::array<std::optional<Snapshot>, 2> snapshots_;
};

std::string format_figure(const Json& value, int precision, double unit = 1) {
  return value.is_null() ? "" : fmt::format("{:.{}f}", value.get<double>() / unit, precision);
}

std::string format_report(const Json& report) {
  TextTable table{{"NAME", "READS/S", "WRITES/S", "READ_MIB/S", "WRITE_MIB/S", "P50_MS", "P99_MS",
                   "RETRIES", "ERRORS"}};
  for (const Json& row : report.at("rows")) {
    table.push_back({format_member(row, "name"), format_figure(row.at("reads_per_second"), 0),
                     format_figure(row.at("writes_per_second"), 0),
                     format_figure(row.at("read_bytes_per_second"), 1, mib),
                     format_figure(row.at("write_bytes_per_second"), 1, mib),
                     format_figure(row.at("latency_p50_ms"), 3),
                     format_figure(row.at("latency_p99_ms"), 3), format_member(row, "retry_count"),
                     format_member(row, "error_count")});
  }
  std::string text = format_table(table);
  for (const Json& error : report.at("errors")) {
    text += fmt::format("Not counted: {}\n", error.get<std::string>());
  }
  return text;
}

Status run_iostat(ArraySession& session, const IostatOptions& options) {
  ASSIGN_OR_RETURN(auto clients, ControllerClients::create(session.client.get_profile()));
  IostatSampler sampler(clients, options);
  RETURN_IF_ERROR(sampler.make_report().status());
  for (uint32_t index = 0; index < options.report_count && std::ferror(stdout) == 0; ++index) {
    std::this_thread::sleep_for(options.interval);
    const StatusOr<Json> result = sampler.make_report();
    const Json report = result.ok() ? *result
                                    : Json{{"rows", Json::array()},
                                           {"errors", Json::array({get_message(result.status())})}};
    std::puts((session.json_output ? report.dump() : format_report(report)).c_str());
    std::fflush(stdout);
  }
  return {};
}

}  // namespace

void add_iostat_command(const Command& program) {
  const Command command =
      program.add_subcommand("iostat", "Show host I/O rates and latencies at each interval");
  const auto option_set = std::make_shared<OptionSet<IostatOptions>>(command);
  option_set->add_option("--by", "One row for each controller (default), volume or host",
                         &IostatOptions::scope, parse_scope);
  option_set->add_option("--interval", "The time between reports (default: 1s)",
                         &IostatOptions::interval, parse_interval);
  option_set->add_option("--count", "Exit after this many reports", &IostatOptions::report_count,
                         parse_count<UINT32_MAX>);
  option_set->add_option("--top", "Show only this many of the busiest rows",
                         &IostatOptions::max_row_count, parse_count<UINT32_MAX>);
  set_array_action(command, [option_set](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const IostatOptions options, option_set->read_options({}));
    return run_iostat(session, options);
  });
}

}  // namespace dyad::cli
