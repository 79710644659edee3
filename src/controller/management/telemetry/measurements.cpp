#include "controller/management/telemetry/measurements.h"

namespace dyad::telemetry {

IoStatistics read_statistics(const CounterDirectory& directory, TimePoint now) {
  IoStatistics statistics{.uptime = now - directory.boot_time, .threads = directory.threads};
  for (const IoCounters* counters : directory.totals) {
    statistics.total.accumulate(*counters);
  }
  for (const auto& [volume_id, counters] : directory.volumes) {
    statistics.volumes[volume_id].accumulate(*counters);
  }
  for (const auto& [host_id, counters] : directory.hosts) {
    statistics.hosts[host_id].accumulate(*counters);
  }
  return statistics;
}

}  // namespace dyad::telemetry
