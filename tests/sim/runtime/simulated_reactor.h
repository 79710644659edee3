// One iteration of a reactor is one event of the simulation. It polls sockets and posted work in a
// random order, fires timers, runs deferred calls and then sends output. Iterations of different
// reactors interleave through random scheduling delays. The metered work of an iteration delays the
// next one, and a callback with too much of it fails the run.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "common/io/reactor.h"
#include "sim/runtime/simulation.h"

namespace dyad::sim {

class Process;

// A callback that a queue and its owner share, so that the owner may be destroyed while it runs.
struct Task {
  explicit Task(Callback<void()> function) : callback(std::move(function)) {}

  Callback<void()> callback;
  bool queued = false;
  bool cancelled = false;
};

class SimulatedReactor final : public Reactor {
 public:
  enum class Phase : uint8_t { poll, deferred, send };

  SimulatedReactor(Process& process, std::string name);
  ~SimulatedReactor() override;

  TimePoint get_time() const override;
  void fill_random(MutableBytes output) override;
  void post(Job& job) override;
  void post(Callback<void()> callback) override;
  std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry) override;
  std::unique_ptr<DeferredCall> create_deferred_call(Callback<void()> callback) override;
  std::unique_ptr<Stream> connect(const Endpoint& endpoint, StreamHandler& handler) override;
  std::unique_ptr<Stream> adopt(std::unique_ptr<Socket> socket, StreamHandler& handler) override;
  StatusOr<std::unique_ptr<Listener>> listen(
      const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) override;

  Process& get_process() { return process_; }
  void enqueue_task(Phase phase, const std::shared_ptr<Task>& task);
  // Schedules an iteration.
  void wake();
  // Destroys all queued work without running it.
  void discard_work();

  bool is_hung() const { return hung_; }
  bool is_healthy() const { return !hung_ && slowdown_ == Duration(); }
  // Delays each iteration by `slowdown`, as if the thread were starved.
  void set_slowdown(Duration slowdown);
  Duration get_slowdown() const { return slowdown_; }
  void set_hung(bool hung) { hung_ = hung; }

 private:
  class SimulatedTimer;
  using TaskQueue = std::deque<std::shared_ptr<Task>>;
  // The key is the deadline, then the order of the start calls.
  using TimerQueue = std::map<std::pair<TimePoint, uint64_t>, std::shared_ptr<Task>>;

  // Posted work is ordered only within its source thread.
  struct PostQueue {
    const SimulatedReactor* source = nullptr;
    std::deque<Callback<void()>> callbacks;
  };

  TaskQueue& get_queue(Phase phase) { return task_queues_[static_cast<size_t>(phase)]; }
  bool is_runnable() const;
  bool has_work() const;
  void schedule_iteration(Duration delay);
  void schedule_next_timer();
  void run_iteration();
  void run_callback(Callback<void()>& callback);
  void run_tasks(Phase phase);
  void run_posted_work();
  void run_timers(uint64_t end_sequence);

  Process& process_;
  Simulation& simulation_;
  std::string name_;
  bool hung_ = false;
  Duration slowdown_{};
  // The time at which the reactor becomes ready, and the later time at which it runs.
  Duration wakeup_time_ = Duration::max();
  Duration iteration_time_ = Duration::max();
  Duration work_end_time_{};  // Of the last iteration.
  std::shared_ptr<Task> iteration_task_;
  std::array<TaskQueue, 3> task_queues_;
  std::vector<std::unique_ptr<PostQueue>> post_queues_;
  size_t posted_count_ = 0;
  TimerQueue timers_;
  uint64_t next_timer_sequence_ = 0;
};

}  // namespace dyad::sim
