#include "common/io/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <mutex>

#include "common/base/process_setup.h"
#include "common/io/job_queue.h"
#include "common/io/tcp_listener.h"
#include "common/io/tcp_stream.h"
#include "common/io/timer_queue.h"

namespace dyad {
namespace {

class ReadableWatch final : public DescriptorWatch, private PollHandler {
 public:
  ReadableWatch(Poller& poller, int descriptor, InputMode mode, Callback<void()> on_readable)
      : poller_(poller), descriptor_(descriptor), on_readable_(std::move(on_readable)) {
    poller_.add(descriptor_, mode, *this);
    poller_.set_interest(descriptor_, {.input = true});
  }
  ~ReadableWatch() override { poller_.remove(descriptor_); }

 private:
  size_t on_readable() override {
    on_readable_.invoke();
    return 0;
  }

  Poller& poller_;
  int descriptor_;
  GuardedCallback<> on_readable_;
};

// Owns the jobs that wrap posted callbacks, so that those which never run are still destroyed.
class CallbackJobs {
 public:
  ~CallbackJobs() {
    // A callback's destructor may post another callback.
    while (!jobs_.empty()) {
      take_callback(jobs_.front());
    }
  }

  // Thread-safe. The job destroys itself when it runs.
  Job& create_job(Callback<void()> callback) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_front({{.run = run_job}, this, std::move(callback)});
    jobs_.front().position = jobs_.begin();
    return jobs_.front();
  }

 private:
  struct CallbackJob : Job {
    CallbackJobs* owner = nullptr;
    Callback<void()> callback;
    std::list<CallbackJob>::iterator position;
  };

  static void run_job(Job& job) {
    auto& callback_job = static_cast<CallbackJob&>(job);
    callback_job.owner->take_callback(callback_job)();
  }

  Callback<void()> take_callback(CallbackJob& job) {
    Callback<void()> callback = std::move(job.callback);
    const std::scoped_lock lock(mutex_);
    jobs_.erase(job.position);
    return callback;
  }

  std::mutex mutex_;
  std::list<CallbackJob> jobs_;
};

// Spins instead of sleeping while the mean idle period is shorter than max_spin. Arrivals are
// random, so a single period may be several times longer.
class SpinPolicy {
 public:
  explicit SpinPolicy(Duration max_spin) : max_spin_(max_spin), mean_idle_duration_(max_spin) {}

  // Call it whenever the loop has no work.
  bool should_spin(TimePoint now) {
    idle_start_time_ = idle_start_time_.value_or(now);
    if (const auto start_time = std::exchange(spin_start_time_, std::nullopt)) {
      spin_time_.store(get_spin_time() + (now - *start_time), std::memory_order_relaxed);
    }
    if (mean_idle_duration_ < max_spin_ && now - *idle_start_time_ < sample_count * max_spin_) {
      spin_start_time_ = now;
    }
    return spin_start_time_.has_value();
  }

  // Only an iteration that does no work counts as spin time.
  void record_work() { spin_start_time_.reset(); }

  void record_activity(TimePoint now) {
    record_work();
    if (idle_start_time_) {
      const Duration deviation = now - *idle_start_time_ - mean_idle_duration_;
      mean_idle_duration_ = std::min(mean_idle_duration_ + deviation / sample_count, 4 * max_spin_);
      idle_start_time_.reset();
    }
  }

  Duration get_spin_time() const { return spin_time_.load(std::memory_order_relaxed); }

 private:
  static constexpr int sample_count = 16;  // Of the exponential moving average.

  Duration max_spin_;
  std::atomic<Duration> spin_time_{};
  Duration mean_idle_duration_;
  std::optional<TimePoint> idle_start_time_;
  std::optional<TimePoint> spin_start_time_;  // Of the current iteration.
};

// Sums the iterations that follow each other without a sleep, each weighted with its length.
class BacklogMeter {
 public:
  void record_poll(TimePoint poll_time, bool could_sleep) {
    const Duration length = poll_time - std::exchange(last_poll_time_, poll_time);
    if (!could_sleep) {
      const double weight = std::min(1.0, std::chrono::duration<double>(length) / full_length);
      total_.store(get_total() + std::chrono::duration_cast<Duration>(weight * length),
                   std::memory_order_relaxed);
    }
  }

  Duration get_total() const { return total_.load(std::memory_order_relaxed); }

 private:
  static constexpr Duration full_length = 1ms;

  std::atomic<Duration> total_{};
  TimePoint last_poll_time_ = std::chrono::steady_clock::now();
};

class PollingLoop;
thread_local PollingLoop* running_loop = nullptr;

class PollingLoop final : public EventLoop {
 public:
  PollingLoop(IoBackend backend, std::unique_ptr<Poller> poller, FileDescriptor wakeup_event,
              Duration max_spin)
      : backend_(backend),
        wakeup_event_(std::move(wakeup_event)),
        context_{.poller = std::move(poller)},
        wakeup_watch_(*context_.poller, wakeup_event_.get(), InputMode::edge_triggered, [] {}),
        spin_policy_(max_spin) {}

  void run() override {
    bind_to_thread();
    CHECK(running_loop == nullptr);
    running_loop = this;
    do {
      run_iteration();
    } while (!is_stop_requested_.load());
    is_stop_requested_.store(false);
    context_.poller->poll(0ns);  // Submits the last iteration's output.
    running_loop = nullptr;
  }

  void stop() override {
    is_stop_requested_.store(true);
    wake_up();
  }

  void prefault_memory(size_t heap_bytes) override {
    context_.poller->prefault_buffers();
    prefault_heap(heap_bytes);
  }

  IoBackend get_backend() const override { return backend_; }
  Duration get_spin_time() const override { return spin_policy_.get_spin_time(); }
  Duration get_backlog_time() const override { return backlog_meter_.get_total(); }
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  void fill_random(MutableBytes output) override {
    while (!output.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(::getrandom(output.data(), output.size(), 0));
      CHECK(byte_count > 0);
      output = output.subspan(byte_count);
    }
  }

  void post(Job& job) override {
    if (running_loop == this) {
      jobs_.push(job);
    } else if (running_loop != nullptr) {
      running_loop->add_outgoing_job(*this, job);
    } else {
      receive_jobs(JobBatch(job));
    }
  }

  // Callbacks are not batched, since the caller may block until this one has run.
  void post(Callback<void()> callback) override {
    post(callback_jobs_.create_job(std::move(callback)));
    if (running_loop != nullptr && running_loop != this) {
      running_loop->publish_outgoing_jobs();
    }
  }

  std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry) override {
    return timers_.create_timer(std::move(on_expiry));
  }

  std::unique_ptr<DeferredCall> create_deferred_call(Callback<void()> callback) override {
    return std::make_unique<CallQueue::Call>(context_.deferred_calls, std::move(callback));
  }

  std::unique_ptr<Stream> connect(const Endpoint& endpoint, StreamHandler& handler) override {
    return create_tcp_stream(context_, start_connection(endpoint), handler);
  }

  std::unique_ptr<Stream> adopt(std::unique_ptr<Socket> socket, StreamHandler& handler) override {
    std::unique_ptr<TcpSocket> tcp_socket(dynamic_cast<TcpSocket*>(socket.release()));
    CHECK(tcp_socket != nullptr);
    return create_tcp_stream(context_, std::move(tcp_socket), handler);
  }

  StatusOr<std::unique_ptr<Listener>> listen(
      const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) override {
    return create_tcp_listener(*this, endpoint, std::move(on_accept));
  }

  std::unique_ptr<DescriptorWatch> watch_readable(int descriptor,
                                                  Callback<void()> on_readable) override {
    return std::make_unique<ReadableWatch>(*context_.poller, descriptor, InputMode::level_triggered,
                                           std::move(on_readable));
  }

 private:
  struct OutgoingBatch {
    PollingLoop* target;
    JobBatch jobs;
  };

  void bind_to_thread() {
    if (thread_id_ == std::thread::id()) {
      thread_id_ = std::this_thread::get_id();
      constexpr unsigned long timer_slack_ns = 1000;  // The default is 50,000.
      ::prctl(PR_SET_TIMERSLACK, timer_slack_ns);
    }
    CHECK(thread_id_ == std::this_thread::get_id());
  }

  void run_iteration() {
    const Duration timeout = prepare_to_sleep();
    context_.poller->poll(timeout);
    const TimePoint poll_time = get_time();
    backlog_meter_.record_poll(poll_time, /*could_sleep=*/timeout > 0ns);
    const bool has_jobs = inbox_.move_jobs_to(jobs_);
    if (context_.poller->dispatch() || has_jobs) {
      spin_policy_.record_activity(poll_time);
    }
    publish_outgoing_jobs();
    const bool has_due_timer = timers_.get_next_deadline() < poll_time;
    timers_.fire_timers_before(poll_time);

    if (inbox_.move_jobs_to(jobs_) || has_due_timer) {
      spin_policy_.record_work();
    }
    do {
      jobs_.run_all();
    } while (context_.deferred_calls.run_next());
    publish_outgoing_jobs();

    has_flushed_ = false;
    while (context_.flush_calls.run_next()) {
      has_flushed_ = true;
    }
  }

  // Returns the poll timeout. If it is not 0, the next job from another thread wakes the loop.
  Duration prepare_to_sleep() {
    if (has_flushed_ || !jobs_.is_empty() || !context_.deferred_calls.is_empty() ||
        !context_.flush_calls.is_empty() || is_stop_requested_.load()) {
      return 0ns;
    }
    const TimePoint now = get_time();
    const TimePoint deadline = timers_.get_next_deadline();
    if (deadline <= now || spin_policy_.should_spin(now) || !inbox_.try_mark_asleep()) {
      return 0ns;
    }
    return deadline == TimePoint::max() ? Duration::max() : deadline - now;
  }

  void add_outgoing_job(PollingLoop& target, Job& job) {
    for (OutgoingBatch& batch : outgoing_batches_) {
      if (batch.target == &target) {
        batch.jobs.push(job);
        return;
      }
    }
    outgoing_batches_.push_back({&target, JobBatch(job)});
  }

  void publish_outgoing_jobs() {
    for (const OutgoingBatch& batch : outgoing_batches_) {
      batch.target->receive_jobs(batch.jobs);
    }
    outgoing_batches_.clear();
  }

  // Runs on the posting thread.
  void receive_jobs(const JobBatch& batch) {
    if (inbox_.publish(batch)) {
      wake_up();
    }
  }

  // The watch is edge-triggered, so the 64-bit counter never needs to be read.
  void wake_up() { ::eventfd_write(wakeup_event_.get(), 1); }

  // Shared with other threads.
  JobInbox inbox_;
  std::atomic<bool> is_stop_requested_ = false;
  const IoBackend backend_;
  const FileDescriptor wakeup_event_;

  LoopContext context_;
  ReadableWatch wakeup_watch_;
  TimerQueue timers_;
  JobQueue jobs_;
  std::vector<OutgoingBatch> outgoing_batches_;
  SpinPolicy spin_policy_;
  BacklogMeter backlog_meter_;
  bool has_flushed_ = false;
  std::thread::id thread_id_;

  // Destroyed first, since a callback may own a stream or a timer.
  CallbackJobs callback_jobs_;
};

}  // namespace

StatusOr<IoBackend> parse_io_backend(std::string_view text) {
  for (const IoBackend backend : {IoBackend::automatic, IoBackend::io_uring, IoBackend::epoll}) {
    if (text == to_string(backend)) {
      return backend;
    }
  }
  if (text == "automatic") {
    return IoBackend::automatic;
  }
  return make_input_error("invalid I/O backend '{}': expected auto, io_uring or epoll", text);
}

std::string_view to_string(IoBackend backend) {
  constexpr std::array names{"auto", "io_uring", "epoll"};
  return names.at(static_cast<size_t>(backend));
}

StatusOr<std::unique_ptr<EventLoop>> create_event_loop(IoBackend backend, Duration max_spin) {
  if (backend == IoBackend::automatic) {
    auto loop = create_event_loop(IoBackend::io_uring, max_spin);
    return loop.ok() ? std::move(loop) : create_event_loop(IoBackend::epoll, max_spin);
  }
  ASSIGN_OR_RETURN(auto poller,
                   backend == IoBackend::io_uring ? create_uring_poller() : create_epoll_poller());
  FileDescriptor wakeup_event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup_event.is_open()) {
    return make_errno_error("cannot create an eventfd");
  }
  return std::make_unique<PollingLoop>(backend, std::move(poller), std::move(wakeup_event),
                                       max_spin);
}

}  // namespace dyad
