// One run of a program on a machine.
//
// A process can be killed from inside one of its own callbacks. That callback runs to its end, but
// has no effect outside the process: every simulated device checks is_alive().
#pragma once

#include <memory>
#include <vector>

#include "sim/runtime/network.h"
#include "sim/runtime/simulated_reactor.h"

namespace dyad::sim {

struct ProcessOptions {
  size_t reactor_count = 1;
  // The usual bound on the time between a reactor's wakeup and its next iteration.
  Duration max_scheduling_delay = 20us;
  // The share of iterations, in thousandths, that are delayed by up to 10 ms.
  uint32_t preemption_permille = 0;
  // Its cores need this multiple of the time that charge_work reports.
  uint32_t work_factor = 1;
};

// Runs an action at the n-th occurrence of something.
class Countdown {
 public:
  void arm(uint32_t count, Callback<void()> action) {
    remaining_count_ = count;
    action_ = std::move(action);
  }
  void disarm() { remaining_count_ = 0; }
  uint32_t get_remaining_count() const { return remaining_count_; }

  void count_occurrence() {
    if (remaining_count_ == 0) {
      return;
    }
    if (--remaining_count_ == 0) {
      std::exchange(action_, nullptr)();
    }
  }

 private:
  uint32_t remaining_count_ = 0;
  Callback<void()> action_;
};

class Process {
 public:
  Process(Network& network, Machine& machine, const ProcessOptions& options);
  ~Process();

  // Kills `process` now, and destroys it after the current event. Its sockets close after
  // `socket_close_delay`, or never if its machine has no power.
  static void kill(std::unique_ptr<Process> process, Duration socket_close_delay = {});

  // Constructs an object of the program. Objects are destroyed in reverse order, before the
  // reactors.
  template <typename T, typename... Args>
  T& create_object(Args&&... args) {
    return adopt_object(std::make_unique<T>(std::forward<Args>(args)...));
  }

  template <typename T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  Network& get_network() { return network_; }
  const ProcessOptions& get_options() const { return options_; }
  Simulation& get_simulation() { return network_.get_simulation(); }
  Machine& get_machine() { return machine_; }
  size_t get_reactor_count() const { return reactors_.size(); }
  SimulatedReactor& get_reactor(size_t index) { return *reactors_.at(index); }
  // Returns every reactor but the first, or the first if there is no other.
  std::vector<Reactor*> get_worker_reactors();

  bool is_alive() const { return alive_; }
  bool is_runnable() const { return alive_ && !paused_; }
  // Returns whether the process is neither paused nor slow, and has no hung reactor.
  bool is_healthy() const;

  // Returns the mean delay that a fault adds to an iteration of its slowest reactor.
  Duration get_slowdown() const;

  void pause() { paused_ = true; }
  // Delays each iteration of each reactor by up to `max_delay`.
  void slow_down(Duration max_delay) { slowdown_ = max_delay; }
  // Ends a pause, a slowdown and the hang of any reactor.
  void resume();
  // Moves the machine's clock forward.
  void advance_clock(Duration amount);

  // Counts socket writes. The action runs after a random prefix of the last one has been sent.
  Countdown& get_send_countdown() { return send_countdown_; }

  Duration draw_scheduling_delay();
  void close_socket(const std::shared_ptr<Connection>& connection, Connection::Side side);

 private:
  Network& network_;
  Machine& machine_;
  ProcessOptions options_;
  bool alive_ = true;
  bool paused_ = false;
  bool lost_power_ = false;
  Duration slowdown_{};
  Duration socket_close_delay_{};
  Countdown send_countdown_;
  std::vector<std::unique_ptr<SimulatedReactor>> reactors_;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace dyad::sim
