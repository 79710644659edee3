#include "lab/scenario/event_analysis.h"

#include <algorithm>

namespace dyad::scenario {
namespace {

using history::TimeWindow;
using SizeClass = SizeClassResult EventResult::*;

Duration get_overlap(TimeWindow left, TimeWindow right) {
  return std::max(std::min(left.end, right.end) - std::max(left.begin, right.begin), Duration{});
}

// An earlier time belongs to the first event.
size_t find_event_index(const std::vector<Event>& events, TimePoint time) {
  const auto next = std::ranges::upper_bound(events, time, {}, &Event::begin_time);
  return std::max<size_t>(next - events.begin(), 1) - 1;
}

TimeWindow get_event_window(const std::vector<Event>& events, size_t index, TimePoint end_time) {
  return {events[index].begin_time,
          index + 1 < events.size() ? events[index + 1].begin_time : end_time};
}

void charge_wait(const std::vector<Event>& events, TimeWindow wait, SizeClass size_class,
                 std::vector<EventResult>& results) {
  size_t charged_index = find_event_index(events, wait.begin);
  Duration longest_overlap{};
  Duration limit = events[charged_index].pause_limit;
  for (size_t index = charged_index; index < events.size() && events[index].begin_time < wait.end;
       ++index) {
    const Duration overlap = get_overlap(wait, get_event_window(events, index, wait.end));
    limit = std::max(limit, events[index].pause_limit);
    if (overlap > longest_overlap) {
      longest_overlap = overlap;
      charged_index = index;
    }
  }
  if (wait.end - wait.begin > results[charged_index].waits.get_maximum()) {
    results[charged_index].longest_wait_start_time = wait.begin;
  }
  Duration& host_wait = results[charged_index].host_waits.back();
  host_wait = std::max(host_wait, wait.end - wait.begin);
  results[charged_index].waits.add_wait(wait.end - wait.begin);
  (results[charged_index].*size_class).waits.add_wait(wait.end - wait.begin);
  results[charged_index].late_count += wait.end - wait.begin > limit ? 1 : 0;
}

// Adds a successful transfer to the event in which it completed. Returns that event, or null.
EventResult* count_transfer(const Timeline& timeline, const history::Operation& operation,
                            std::vector<EventResult>& results) {
  const TimePoint time = operation.completion_time;
  if (operation.outcome != history::Outcome::success || time < timeline.events.front().begin_time ||
      time >= timeline.end_time) {
    return nullptr;
  }
  EventResult& result = results[find_event_index(timeline.events, time)];
  result.first_transfer_delay = std::min(result.first_transfer_delay.value_or(Duration::max()),
                                         time - result.event.begin_time);
  const uint64_t length_bytes = uint64_t{operation.sector_count} * sector_bytes;
  if (operation.type == history::OperationType::read) {
    result.host_totals += {.read_count = 1, .read_bytes = length_bytes};
  } else if (operation.type == history::OperationType::write) {
    result.host_totals += {.write_count = 1, .write_bytes = length_bytes};
  }
  return &result;
}

void charge_operation(const Timeline& timeline, const history::Operation& operation,
                      std::vector<EventResult>& results) {
  const uint64_t length_bytes = uint64_t{operation.sector_count} * sector_bytes;
  const SizeClass size_class = length_bytes < large_request_bytes ? &EventResult::small_requests
                                                                  : &EventResult::large_requests;
  TimeWindow wait{operation.scheduled_time, operation.completion_time};
  if (EventResult* event = count_transfer(timeline, operation, results)) {
    SizeClassResult& result = event->*size_class;
    result.read_bytes += operation.type == history::OperationType::read ? length_bytes : 0;
    result.written_bytes += operation.type == history::OperationType::write ? length_bytes : 0;
  }
  auto outage = std::ranges::upper_bound(timeline.outages, wait.begin, {}, &TimeWindow::end);
  for (; outage != timeline.outages.end() && outage->begin < wait.end; ++outage) {
    if (wait.begin < outage->begin) {
      charge_wait(timeline.events, {wait.begin, outage->begin}, size_class, results);
    }
    wait.begin = outage->end;
  }
  if (wait.begin <= wait.end) {
    charge_wait(timeline.events, wait, size_class, results);
  }
}

// A resync lies between the last sample that shows neither it nor redundancy, and the next one that
// shows redundancy.
void add_resync_times(const Timeline& timeline, std::vector<EventResult>& results) {
  const Sample* preceding_sample = nullptr;
  for (const Sample& sample : timeline.samples) {
    if (sample.status.state == "solo" || sample.status.state == "offline") {
      preceding_sample = &sample;
    } else if (sample.status.state == "redundant" && preceding_sample != nullptr) {
      // A failback event can begin exactly at the resync's first sample.
      const TimePoint first_time = std::next(preceding_sample)->time - 1ns;
      results[find_event_index(timeline.events, first_time)].resync_time =
          sample.time - preceding_sample->time;
      preceding_sample = nullptr;
    }
  }
}

void add_takeover_counts(const Timeline& timeline, std::vector<EventResult>& results) {
  uint64_t total_count = timeline.samples.empty() ? 0 : timeline.samples[0].status.takeover_count;
  for (const Sample& sample : timeline.samples) {
    if (sample.status.takeover_count > total_count) {
      results[find_event_index(timeline.events, sample.time)].takeover_count +=
          sample.status.takeover_count - total_count;
      total_count = sample.status.takeover_count;
    }
  }
}

void add_single_copy_times(const Timeline& timeline, std::vector<EventResult>& results) {
  EventResult* result = nullptr;
  for (const Sample& sample : timeline.samples) {
    if (sample.status.state == "offline" || sample.time < timeline.events.front().begin_time) {
      continue;
    }
    if (result == nullptr && sample.status.single_copy_bytes > 0) {
      result = &results[find_event_index(timeline.events, sample.time)];
    } else if (result != nullptr && sample.status.single_copy_bytes == 0) {
      result->single_copy_time = sample.time - result->event.begin_time;
      result = nullptr;
    }
  }
}

void add_resource_usage(const Timeline& timeline, std::vector<EventResult>& results) {
  for (const auto& [time, usage] : timeline.usage_samples) {
    if (time < timeline.end_time) {
      results[find_event_index(timeline.events, time)].usage += usage;
    }
  }
  for (const auto& [time, interruption] : timeline.interruptions) {
    results[find_event_index(timeline.events, time)].interruptions.push_back(interruption);
  }
}

}  // namespace

StatusOr<std::vector<EventResult>> analyze_events(const Timeline& timeline,
                                                  history::HistorySources sources,
                                                  history::HistorySources auxiliary_sources) {
  std::vector<EventResult> results;
  if (timeline.events.empty()) {
    return results;
  }
  for (const Event& event : timeline.events) {
    const TimeWindow window = get_event_window(timeline.events, results.size(), timeline.end_time);
    results.push_back({.event = event,
                       .offset = window.begin - timeline.events.front().begin_time,
                       .duration = window.end - window.begin});
    for (const TimeWindow& outage : timeline.outages) {
      results.back().outage += get_overlap(window, outage);
    }
  }
  add_resync_times(timeline, results);
  add_takeover_counts(timeline, results);
  add_single_copy_times(timeline, results);
  add_resource_usage(timeline, results);
  for (const history::HistorySource* source : auxiliary_sources) {
    RETURN_IF_ERROR(source->read_operations([&](const history::Operation& operation) {
      count_transfer(timeline, operation, results);
    }));
  }
  for (const history::HistorySource* source : sources) {
    for (EventResult& result : results) {
      result.host_waits.emplace_back();
    }
    RETURN_IF_ERROR(source->read_operations([&](const history::Operation& operation) {
      charge_operation(timeline, operation, results);
    }));
  }
  for (EventResult& result : results) {
    std::ranges::sort(result.host_waits);
  }
  return results;
}

}  // namespace dyad::scenario
