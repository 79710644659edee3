// What one host connection shares with the ConnectionBalancer. The balancer only states where the
// connection should be. The connection moves by itself, when its protocol allows that.
#pragma once

#include <atomic>
#include <optional>

#include "common/base/time.h"

namespace dyad {

class alignas(64) ConnectionPlacement {
 public:
  explicit ConnectionPlacement(size_t worker_index) : worker_index_(worker_index) {}

  // The connection's reactor calls these five. The costs are those of loopback TCP.
  void count_input(size_t byte_count) { add_work(receive_cost + get_byte_cost(byte_count)); }
  void count_command() { add_work(command_cost); }
  void count_output(size_t byte_count) { add_work(get_byte_cost(byte_count)); }
  void count_send() { add_work(send_cost); }
  // Returns the worker to which the connection should move.
  std::optional<size_t> find_target() const {
    const size_t index = target_index_.load(std::memory_order_relaxed);
    return index == no_target || index == get_worker_index() ? std::nullopt : std::optional(index);
  }

  // Any thread may call the rest.
  void request_move(size_t worker_index) { target_index_ = worker_index; }
  void cancel_move() { target_index_ = no_target; }
  void record_move(size_t worker_index) { worker_index_ = worker_index; }
  size_t get_worker_index() const { return worker_index_.load(std::memory_order_relaxed); }
  // Returns an estimate of the CPU time that the connection has cost its reactors.
  Duration get_work() const { return work_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t no_target = SIZE_MAX;
  static constexpr Duration receive_cost = 2us;
  static constexpr Duration send_cost = 8us;
  static constexpr Duration command_cost = 2us;

  static Duration get_byte_cost(size_t byte_count) { return Duration(byte_count / 3); }
  void add_work(Duration work) { work_.store(get_work() + work, std::memory_order_relaxed); }

  std::atomic<Duration> work_{};
  std::atomic<size_t> worker_index_;
  std::atomic<size_t> target_index_ = no_target;
};

}  // namespace dyad
