#include "controller/management/telemetry/event_log.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>

#include "controller/management/telemetry/io_counters.h"

namespace dyad::telemetry {
namespace {

constexpr size_t max_name_length = 32;
constexpr int max_phase_count = 8;
constexpr size_t max_event_bytes = 2048;  // Leaves room for the fields of newer firmware.

void sanitize_text(std::string& text, size_t max_length) {
  text.resize(std::min(text.size(), max_length));
  text.shrink_to_fit();
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
}

void sanitize_event(wire::Event& event) {
  sanitize_text(*event.mutable_kind(), max_name_length);
  sanitize_text(*event.mutable_message(), EventLog::max_message_length);
  for (wire::Event::Phase& phase : *event.mutable_phases()) {
    sanitize_text(*phase.mutable_name(), max_name_length);
  }
}

std::pair<uint64_t, uint64_t> get_sort_key(const wire::Event& event) {
  return {event.time_us(), event.id()};
}

bool supersedes(const wire::Event& event, const wire::Event& known) {
  return event.revision() != known.revision() ? event.revision() > known.revision()
                                              : event.time_us() < known.time_us();
}

}  // namespace

uint64_t get_unix_time_us() {
  return to_microseconds(std::chrono::system_clock::now().time_since_epoch());
}

wire::Event EventLog::make_event(std::string_view kind, std::string message, bool is_warning) {
  wire::Event event;
  event.set_id(next_id_++);
  event.set_time_us(get_unix_time_us());
  event.set_slot(static_cast<uint32_t>(to_index(slot_)));
  event.set_kind(std::string(kind));
  event.set_is_warning(is_warning);
  event.set_message(std::move(message));
  return event;
}

void EventLog::record_event(wire::Event event) {
  if (const wire::Event* known = find_event(event.id())) {
    sanitize_event(event);
    event.set_revision(known->revision());
    if (event.SerializeAsString() == known->SerializeAsString()) {
      return;
    }
    event.set_revision(known->revision() + 1);
  }
  merge_event(std::move(event));
}

void EventLog::merge_event(wire::Event event) {
  sanitize_event(event);
  if (event.phases_size() > max_phase_count || event.ByteSizeLong() > max_event_bytes) {
    return;
  }
  if (const wire::Event* known = find_event(event.id())) {
    if (!supersedes(event, *known)) {
      return;
    }
    remove_event(event.id());
  }
  sequences_[event.id()] = ++sequence_;
  events_[sequence_] = std::move(event);
  if (events_.size() > max_event_count) {
    const auto oldest = std::ranges::min_element(
        events_, {}, [](const auto& entry) { return get_sort_key(entry.second); });
    remove_event(oldest->second.id());
  }
}

std::vector<wire::Event> EventLog::list_events() const {
  std::vector<wire::Event> events;
  events.reserve(events_.size());
  for (const auto& [sequence, event] : events_) {
    events.push_back(event);
  }
  std::ranges::sort(events, {}, get_sort_key);
  return events;
}

uint64_t EventLog::find_longest_pause_us(uint64_t start_time_us, uint64_t end_time_us) const {
  uint64_t pause_us = 0;
  for (const auto& [sequence, event] : events_) {
    const uint64_t resume_time_us = event.time_us() + event.pause_us();
    if (resume_time_us >= start_time_us && resume_time_us <= end_time_us) {
      pause_us = std::max(pause_us, event.pause_us());
    }
  }
  return pause_us;
}

wire::EventExchange EventLog::make_exchange() const {
  wire::EventExchange exchange;
  exchange.set_received_sequence(partner_.received_sequence);
  if (!partner_.has_event_log) {
    return exchange;
  }
  for (auto entry = events_.upper_bound(partner_.acknowledged_sequence);
       entry != events_.end() && exchange.events_size() < max_exchange_event_count; ++entry) {
    exchange.set_sent_sequence(entry->first);
    *exchange.add_events() = entry->second;
  }
  return exchange;
}

void EventLog::receive_exchange(const wire::EventExchange& exchange) {
  partner_.has_event_log = true;
  partner_.acknowledged_sequence = exchange.received_sequence();
  if (exchange.sent_sequence() > partner_.received_sequence &&
      exchange.events_size() <= max_exchange_event_count) {
    partner_.received_sequence = exchange.sent_sequence();
    for (const wire::Event& event : exchange.events()) {
      merge_event(event);
    }
  }
}

const wire::Event* EventLog::find_event(uint64_t id) const {
  const auto entry = sequences_.find(id);
  return entry != sequences_.end() ? &events_.at(entry->second) : nullptr;
}

void EventLog::remove_event(uint64_t id) { events_.erase(sequences_.extract(id).mapped()); }

}  // namespace dyad::telemetry
