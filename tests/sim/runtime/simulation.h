// Simulated time, the event queue, the random source and the trace of one run. Events with equal
// times run in the order scheduled, so a seed determines the whole run.
#pragma once

#include <fmt/core.h>

#include <set>
#include <string>
#include <vector>

#include "common/base/callback.h"
#include "common/base/status.h"
#include "sim/runtime/random.h"

namespace dyad::sim {

// What is printed to standard output during the run. It does not influence the run.
enum class TraceLevel : uint8_t {
  none,
  events,   // Log messages, faults and reservation changes.
  details,  // Also each host request and TCP connection.
};

struct TraceEvent {
  Duration time;
  std::string actor;
  std::string message;
};
std::string format_trace_event(const TraceEvent& event);

// At most one exists at a time, because it receives the process's log messages.
class Simulation {
 public:
  Simulation(uint64_t seed, TraceLevel trace_level);
  ~Simulation();
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;

  Random& get_random() { return random_; }
  // Returns the time since the start of the run.
  Duration get_time() const { return time_; }
  uint64_t get_event_count() const { return event_count_; }

  void schedule_event(Duration delay, Callback<void()> callback);
  // Runs the next event. If none is due by `deadline`, advances to it and returns false.
  bool run_next_event(Duration deadline);
  // Ends the run: destroys the pending events, and prints nothing more.
  void discard_events();

  // Names the source of trace messages until the current event ends.
  void set_actor(std::string_view actor) { actor_ = actor; }

  template <typename... Args>
  void trace_event(fmt::format_string<Args...> format, Args&&... args) {
    append_trace(fmt::format(format, std::forward<Args>(args)...));
  }

  // Traces an injected fault, from whose time the pause limit is measured.
  template <typename... Args>
  void record_fault(fmt::format_string<Args...> format, Args&&... args) {
    last_fault_time_ = time_;
    append_trace("fault: " + fmt::format(format, std::forward<Args>(args)...));
  }
  Duration get_last_fault_time() const { return last_fault_time_; }

  template <typename... Args>
  void trace_detail(fmt::format_string<Args...> format, Args&&... args) {
    if (trace_level_ == TraceLevel::details) {
      print_message(fmt::format(format, std::forward<Args>(args)...));
    }
  }

  // Traces `description` only the first time, for states that a run may reach very often.
  void mark_state(const std::string& description) {
    if (marked_states_.insert(description).second) {
      append_trace(description);
    }
  }

  const std::vector<TraceEvent>& get_trace() const { return trace_; }
  // Returns the number of trace messages that contain `text`.
  size_t count_messages(std::string_view text) const;
  // Returns the last trace message of the current simulation. A crash handler may call it.
  static std::string_view get_last_message();

  // Fails the run. Only the first violation is kept.
  template <typename... Args>
  void report_violation(fmt::format_string<Args...> format, Args&&... args) {
    const std::string message = fmt::format(format, std::forward<Args>(args)...);
    append_trace("VIOLATION: " + message);
    verdict_.Update({StatusCode::kInternal, message});
  }
  const Status& get_verdict() const { return verdict_; }

  // The digest covers the trace and all network traffic, with their times.
  void update_digest(Bytes data);
  uint32_t get_digest() const { return digest_; }

 private:
  struct QueueEntry {
    Duration time;
    uint64_t sequence;
    size_t callback_index;

    auto operator<=>(const QueueEntry&) const = default;
  };

  void append_trace(std::string message);
  void print_message(const std::string& message) const;

  Random random_;
  TraceLevel trace_level_;
  Duration time_{};
  Duration last_fault_time_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  std::vector<QueueEntry> heap_;
  std::vector<Callback<void()>> callbacks_;
  std::vector<size_t> free_callback_indexes_;
  std::string_view actor_;
  std::vector<TraceEvent> trace_;
  std::set<std::string> marked_states_;
  uint32_t digest_ = 0;
  Status verdict_;
};

}  // namespace dyad::sim
