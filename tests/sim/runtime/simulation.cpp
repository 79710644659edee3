#include "sim/runtime/simulation.h"

#include <cstdio>
#include <functional>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/log.h"

namespace dyad::sim {
namespace {

constexpr std::string_view default_actor = "sim";

Simulation* current_simulation = nullptr;

void forward_log_message(LogLevel /*level*/, std::string_view message) {
  if (current_simulation != nullptr) {
    current_simulation->trace_event("{}", message);
  }
}

}  // namespace

std::string format_trace_event(const TraceEvent& event) {
  return fmt::format("{:10.3f} ms  {:<10} {}", to_milliseconds(event.time), event.actor,
                     event.message);
}

Simulation::Simulation(uint64_t seed, TraceLevel trace_level)
    : random_(seed), trace_level_(trace_level), actor_(default_actor) {
  CHECK(current_simulation == nullptr);
  current_simulation = this;
  set_log_sink(forward_log_message);
}

Simulation::~Simulation() { current_simulation = nullptr; }

void Simulation::schedule_event(Duration delay, Callback<void()> callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const size_t callback_index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[callback_index] = std::move(callback);
  heap_.push_back({time_ + delay, next_sequence_++, callback_index});
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
}

bool Simulation::run_next_event(Duration deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater());
  const QueueEntry entry = heap_.back();
  heap_.pop_back();
  Callback<void()> callback = std::move(callbacks_[entry.callback_index]);
  free_callback_indexes_.push_back(entry.callback_index);
  time_ = entry.time;
  ++event_count_;
  callback();
  actor_ = default_actor;
  return true;
}

void Simulation::discard_events() {
  trace_level_ = TraceLevel::none;
  heap_.clear();
  free_callback_indexes_.clear();
  // The destructor of a callback may schedule an event.
  const auto callbacks = std::exchange(callbacks_, {});
}

size_t Simulation::count_messages(std::string_view text) const {
  return static_cast<size_t>(std::ranges::count_if(trace_, [text](const TraceEvent& event) {
    return event.message.find(text) != std::string::npos;
  }));
}

std::string_view Simulation::get_last_message() {
  if (current_simulation == nullptr || current_simulation->trace_.empty()) {
    return {};
  }
  return current_simulation->trace_.back().message;
}

void Simulation::update_digest(Bytes data) {
  digest_ = compute_crc32c(data, compute_crc32c(view_struct(time_.count()), digest_));
}

void Simulation::append_trace(std::string message) {
  update_digest(view_bytes(message));
  if (trace_level_ != TraceLevel::none) {
    print_message(message);
  }
  trace_.push_back({time_, std::string(actor_), std::move(message)});
}

void Simulation::print_message(const std::string& message) const {
  fmt::print("{}\n", format_trace_event(TraceEvent{time_, std::string(actor_), message}));
  std::fflush(stdout);  // The next statement of the code under test may abort.
}

}  // namespace dyad::sim
