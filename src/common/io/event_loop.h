// The Reactor of real processes, on io_uring or epoll. docs/io.md describes one iteration.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "common/io/reactor.h"

namespace dyad {

// `automatic` is io_uring if the kernel permits it, else epoll.
enum class IoBackend { automatic, io_uring, epoll };

// Parses "auto", "automatic", "io_uring" or "epoll".
StatusOr<IoBackend> parse_io_backend(std::string_view text);
std::string_view to_string(IoBackend backend);

// Watches a file descriptor until it is destroyed, which its callback may do.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;
};

// While a loop is not running, any one thread may use or destroy it and the objects it created.
// Destroy it after those objects, and after all threads that post to it or stop it have finished.
class EventLoop : public Reactor {
 public:
  // Handles events until stop(). It may be called again, but only by the thread that first did.
  virtual void run() = 0;

  // Makes the current run(), or else the next one, return at the end of its iteration. It is safe
  // in any thread and in a signal handler.
  virtual void stop() = 0;

  // Calls `on_readable` in every iteration in which `descriptor` (a pipe, signalfd, pidfd or the
  // like) is readable or at its end. Destroy the watch before closing `descriptor`.
  virtual std::unique_ptr<DescriptorWatch> watch_readable(int descriptor,
                                                          Callback<void()> on_readable) = 0;

  // Takes the page faults of the loop's buffers and of `heap_bytes` of its thread's heap now.
  // Faults during a burst slow the loop, which lengthens its queues and causes more. Call it on the
  // loop.
  virtual void prefault_memory(size_t heap_bytes) = 0;

  // Never returns `automatic`.
  virtual IoBackend get_backend() const = 0;
  // Returns the total time for which the loop has polled while idle. It is safe in any thread.
  virtual Duration get_spin_time() const = 0;
  // Returns the total time of long iterations. One of 1 ms or more counts fully, and a shorter one
  // in proportion to its length. It is safe in any thread.
  virtual Duration get_backlog_time() const = 0;
};

// While its mean idle period is shorter than `max_spin`, the loop polls instead of sleeping. That
// saves a wake-up per request and costs the idle CPU time, so use it only
// when every loop has a core of its own (journal/decisions/event-loop.md).
StatusOr<std::unique_ptr<EventLoop>> create_event_loop(IoBackend backend = IoBackend::automatic,
                                                       Duration max_spin = 0us);

// Event loops that each run on a thread of their own.
class EventLoopGroup {
 public:
  // The threads are named "<name>-<index>". They do not run until start().
  static StatusOr<std::unique_ptr<EventLoopGroup>> create(std::string name, size_t loop_count,
                                                          IoBackend backend,
                                                          Duration max_spin = 0us);
  ~EventLoopGroup() { stop(); }

  EventLoop& get_loop(size_t index) const { return *loops_.at(index); }
  std::vector<Reactor*> get_reactors() const;

  // Call it at most once. The threads inherit the caller's signal mask.
  // With `first_cpu`, each thread is bound to a CPU of its own, counting from that one.
  void start(std::optional<uint32_t> first_cpu = std::nullopt);
  // Stops the loops and joins their threads. Call it from a thread outside the group.
  void stop();
  // Returns each running thread's CPU time, less its spin time.
  std::vector<Duration> list_busy_times();
  // Returns their mean.
  Duration get_busy_time();
  // Returns each thread's busy time plus half of its backlog time. A loop's batches grow with its
  // load, so it is always busy long before it is saturated. Only its backlog then shows the load.
  std::vector<Duration> list_demand_times();

 private:
  explicit EventLoopGroup(std::string name) : name_(std::move(name)) {}

  std::string name_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::vector<std::thread> threads_;
};

}  // namespace dyad
