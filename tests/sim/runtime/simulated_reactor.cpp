#include "sim/runtime/simulated_reactor.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"
#include "sim/runtime/process.h"
#include "sim/runtime/simulated_stream.h"

namespace dyad::sim {
namespace {

// A round of requests may end with one of max_transfer_bytes, which takes about half of this.
constexpr Duration max_callback_work = 1ms;

// The simulator's equivalent of the current thread. Null outside an iteration.
const SimulatedReactor* running_reactor = nullptr;

// Detects a call from another thread, which would be a data race on a real reactor.
void check_thread(const SimulatedReactor& reactor) {
  CHECK(running_reactor == nullptr || running_reactor == &reactor);
}

class SimulatedDeferredCall final : public DeferredCall {
 public:
  SimulatedDeferredCall(SimulatedReactor& reactor, Callback<void()> callback)
      : reactor_(reactor), task_(std::make_shared<Task>(std::move(callback))) {}
  ~SimulatedDeferredCall() override { task_->cancelled = true; }

  void schedule() override {
    check_thread(reactor_);
    reactor_.enqueue_task(SimulatedReactor::Phase::deferred, task_);
  }

 private:
  SimulatedReactor& reactor_;
  std::shared_ptr<Task> task_;
};

}  // namespace

class SimulatedReactor::SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(SimulatedReactor& reactor, Callback<void()> on_expiry)
      : reactor_(reactor), task_(std::make_shared<Task>(std::move(on_expiry))) {}
  ~SimulatedTimer() override { cancel(); }

  void start(Duration delay) override {
    cancel();
    key_ = {reactor_.get_time() + std::max(delay, Duration::zero()),
            reactor_.next_timer_sequence_++};
    reactor_.timers_.emplace(key_, task_);
    task_->queued = true;
    reactor_.schedule_next_timer();
  }

  void cancel() override {
    check_thread(reactor_);
    if (std::exchange(task_->queued, false)) {
      reactor_.timers_.erase(key_);
    }
  }

  bool is_pending() const override { return task_->queued; }

 private:
  SimulatedReactor& reactor_;
  std::shared_ptr<Task> task_;
  TimerQueue::key_type key_;
};

SimulatedReactor::SimulatedReactor(Process& process, std::string name)
    : process_(process),
      simulation_(process.get_simulation()),
      name_(std::move(name)),
      iteration_task_(std::make_shared<Task>([this] {
        if (simulation_.get_time() == iteration_time_) {
          run_iteration();
        }
      })) {}

SimulatedReactor::~SimulatedReactor() { iteration_task_->cancelled = true; }

TimePoint SimulatedReactor::get_time() const {
  return TimePoint(simulation_.get_time() + process_.get_machine().clock_offset);
}

void SimulatedReactor::fill_random(MutableBytes output) {
  simulation_.get_random().fill_bytes(output);
}

void SimulatedReactor::post(Job& job) {
  post([&job] { job.run(job); });
}

void SimulatedReactor::post(Callback<void()> callback) {
  auto found = std::ranges::find_if(
      post_queues_, [](const auto& queue) { return queue->source == running_reactor; });
  if (found == post_queues_.end()) {
    found = post_queues_.insert(found, std::make_unique<PostQueue>());
    (*found)->source = running_reactor;
  }
  (*found)->callbacks.push_back(std::move(callback));
  ++posted_count_;
  wake();
}

std::unique_ptr<Timer> SimulatedReactor::create_timer(Callback<void()> on_expiry) {
  return std::make_unique<SimulatedTimer>(*this, std::move(on_expiry));
}

std::unique_ptr<DeferredCall> SimulatedReactor::create_deferred_call(Callback<void()> callback) {
  return std::make_unique<SimulatedDeferredCall>(*this, std::move(callback));
}

std::unique_ptr<Stream> SimulatedReactor::connect(const Endpoint& endpoint,
                                                  StreamHandler& handler) {
  return adopt(create_client_socket(process_, endpoint), handler);
}

std::unique_ptr<Stream> SimulatedReactor::adopt(std::unique_ptr<Socket> socket,
                                                StreamHandler& handler) {
  check_thread(*this);
  return create_stream(*this, std::move(socket), handler);
}

StatusOr<std::unique_ptr<Listener>> SimulatedReactor::listen(
    const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) {
  check_thread(*this);
  return create_listener(*this, endpoint, std::move(on_accept));
}

void SimulatedReactor::enqueue_task(Phase phase, const std::shared_ptr<Task>& task) {
  if (phase == Phase::send) {
    check_thread(*this);
  }
  if (!std::exchange(task->queued, true)) {
    get_queue(phase).push_back(task);
    wake();
  }
}

void SimulatedReactor::wake() { schedule_iteration({}); }

void SimulatedReactor::discard_work() {
  // Destructors of captured objects may queue more work, so the members are emptied first.
  const auto post_queues = std::exchange(post_queues_, {});
  const auto task_queues = std::exchange(task_queues_, {});
}

bool SimulatedReactor::is_runnable() const { return !hung_ && process_.is_runnable(); }

bool SimulatedReactor::has_work() const {
  return posted_count_ > 0 ||
         std::ranges::any_of(task_queues_, [](const TaskQueue& queue) { return !queue.empty(); });
}

void SimulatedReactor::schedule_iteration(Duration delay) {
  const Duration now = simulation_.get_time();
  if (running_reactor == this || !is_runnable() || wakeup_time_ <= now + delay) {
    return;
  }
  wakeup_time_ = now + delay;
  iteration_time_ =
      std::max(wakeup_time_, work_end_time_) + process_.draw_scheduling_delay() + slowdown_;
  simulation_.schedule_event(iteration_time_ - now, [task = iteration_task_] {
    if (!task->cancelled) {
      task->callback();
    }
  });
}

void SimulatedReactor::set_slowdown(Duration slowdown) {
  if (std::exchange(slowdown_, slowdown) > slowdown) {
    wakeup_time_ = Duration::max();  // The pending iteration no longer waits.
    schedule_iteration({});
  }
}

void SimulatedReactor::schedule_next_timer() {
  if (!timers_.empty()) {
    schedule_iteration(std::max(timers_.begin()->first.first - get_time(), Duration::zero()));
  }
}

void SimulatedReactor::run_iteration() {
  wakeup_time_ = iteration_time_ = Duration::max();
  simulation_.set_actor(name_);
  running_reactor = this;
  work_end_time_ = simulation_.get_time();
  const uint64_t end_timer_sequence = next_timer_sequence_;
  if (simulation_.get_random().draw_percent(50)) {
    run_posted_work();
    run_tasks(Phase::poll);
  } else {
    run_tasks(Phase::poll);
    run_posted_work();
  }
  run_timers(end_timer_sequence);
  while (is_runnable() && !get_queue(Phase::deferred).empty()) {
    run_tasks(Phase::deferred);
  }
  run_tasks(Phase::send);
  running_reactor = nullptr;
  if (has_work()) {
    wake();
  } else {
    schedule_next_timer();
  }
}

void SimulatedReactor::run_callback(Callback<void()>& callback) {
  metered_work = {};
  callback();
  work_end_time_ += metered_work * process_.get_options().work_factor;
  if (metered_work > max_callback_work) {
    simulation_.report_violation("a callback worked for {} us, more than max_callback_work={} us",
                                 metered_work / 1us, max_callback_work / 1us);
  }
}

void SimulatedReactor::run_tasks(Phase phase) {
  TaskQueue& queue = get_queue(phase);
  if (phase != Phase::deferred) {
    simulation_.get_random().shuffle_elements(queue);
  }
  for (size_t count = queue.size(); count > 0 && is_runnable(); --count) {
    const std::shared_ptr<Task> task = std::move(queue.front());
    queue.pop_front();
    task->queued = false;
    if (!task->cancelled) {
      run_callback(task->callback);
    }
  }
}

void SimulatedReactor::run_posted_work() {
  if (posted_count_ == 0) {
    return;
  }
  simulation_.get_random().shuffle_elements(post_queues_);
  const size_t queue_count = post_queues_.size();  // A callback may add a queue.
  for (size_t index = 0; index < queue_count; ++index) {
    auto& callbacks = post_queues_[index]->callbacks;
    for (size_t count = callbacks.size(); count > 0 && is_runnable(); --count) {
      Callback<void()> callback = std::move(callbacks.front());
      callbacks.pop_front();
      --posted_count_;
      run_callback(callback);
    }
  }
}

void SimulatedReactor::run_timers(uint64_t end_sequence) {
  const TimerQueue::key_type end_key{get_time(), end_sequence};
  while (is_runnable() && !timers_.empty() && timers_.begin()->first < end_key) {
    const std::shared_ptr<Task> task = std::move(timers_.begin()->second);
    timers_.erase(timers_.begin());
    task->queued = false;
    run_callback(task->callback);
  }
}

}  // namespace dyad::sim
