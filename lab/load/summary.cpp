#include "lab/load/summary.h"

#include <ctime>
#include <nlohmann/json.hpp>

namespace dyad::load {

std::string format_summary(const LoadResult& result, uint64_t seed, bool as_json) {
  const LoadTotals& totals = result.totals;
  const uint64_t operation_count = totals.waits.get_count();
  const double seconds =
      operation_count > 0 ? to_milliseconds(totals.last_time - totals.first_time) / 1000 : 0;
  const auto get_rate = [&](uint64_t count) {
    return seconds > 0 ? std::llround(static_cast<double>(count) / seconds) : 0;
  };
  const auto get_wait_ms = [&](double percentile) {
    return to_milliseconds(totals.waits.get_percentile(percentile));
  };
  nlohmann::ordered_json summary{
      {"operations", operation_count},
      {"reads", totals.read_count},
      {"writes", totals.write_count},
      {"seconds", seconds},
      {"operations_per_second", get_rate(operation_count)},
      {"bytes_per_second", get_rate(totals.transferred_bytes)},
      {"p50_ms", get_wait_ms(50)},
      {"p99_ms", get_wait_ms(99)},
      {"p999_ms", get_wait_ms(99.9)},
      {"longest_wait_ms", get_wait_ms(100)},
      {"retried", totals.retried_count},
      {"host_errors", totals.host_error_count},
      {"verification_failures", totals.verification_failure_count},
      {"cpu_seconds", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
      {"seed", seed}};
  std::string text;
  for (const auto& item : summary.items()) {
    text += fmt::format("{:>21}: {}\n", item.key(), item.value().dump());
  }
  for (const host::PathStatus& path : result.paths) {
    summary["paths"].push_back({{"portal", to_string(path.portal)},
                                {"live", path.is_live},
                                {"commands", path.command_count},
                                {"resets", path.reset_count},
                                {"protocol_errors", path.protocol_error_count}});
    text += fmt::format("{:>21}: {} commands, {} resets\n", to_string(path.portal),
                        path.command_count, path.reset_count);
  }
  return as_json ? summary.dump(2) + "\n" : text;
}

}  // namespace dyad::load
