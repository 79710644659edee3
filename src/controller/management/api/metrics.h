#pragma once

#include "controller/management/telemetry/monitor.h"

namespace dyad::api {

// What one controller knows at the time of a scrape.
struct MetricSources {
  ArrayView view;
  telemetry::IoStatistics statistics;
  telemetry::Timeline timeline;
  std::vector<wire::Event> events;
};

// Returns the metrics of docs/monitoring.md in Prometheus's text format, version 0.0.4.
std::string format_metrics(const MetricSources& sources);

}  // namespace dyad::api
