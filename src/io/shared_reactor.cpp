#include "io/shared_reactor.h"

#include <mutex>

#include "io/byte_queue.h"
#include "io/call_queue.h"
#include "io/job_queue.h"

namespace dyad {
namespace {

class LockingReactor final : public SharedReactor, private Job {
 public:
  explicit LockingReactor(Reactor& home)
      : Job{.run = [](Job& job) { static_cast<LockingReactor&>(job).handle_wakeup(); }},
        home_(home) {}

  void run_locked(const Reactor& caller, absl::FunctionRef<void()> work) override {
    while (is_locked_.exchange(true, std::memory_order_acquire)) {
      while (is_locked_.load(std::memory_order_relaxed)) {
        __builtin_ia32_pause();
      }
    }
    is_on_home_ = &caller == &home_;
    if (is_on_home_) {
      for (auto& operation : std::exchange(home_operations_, {})) {
        operation();
      }
    }
    work();
    if (!is_on_home_) {
      run_deferred_calls();
      if ((!home_operations_.empty() || !staging_streams_.empty()) &&
          !std::exchange(is_wakeup_posted_, true)) {
        home_.post(static_cast<Job&>(*this));
      }
    } else if (!deferred_calls_.is_empty() || !jobs_.is_empty()) {
      if (home_call_ == nullptr) {
        home_call_ = home_.create_deferred_call(
            [this] { run_locked(home_, [this] { run_deferred_calls(); }); });
      }
      home_call_->schedule();
    }
    is_locked_.store(false, std::memory_order_release);
  }

  TimePoint get_time() const override { return home_.get_time(); }
  void fill_random(MutableBytes output) override { home_.fill_random(output); }
  void post(Job& job) override { jobs_.push(job); }

  void post(Callback<void()> callback) override {
    home_.post([this, callback = std::move(callback)]() mutable {
      run_locked(home_, [&] { callback(); });
    });
  }

  std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry) override {
    return std::make_unique<SharedTimer>(*this, std::move(on_expiry));
  }

  std::unique_ptr<DeferredCall> create_deferred_call(Callback<void()> callback) override {
    return std::make_unique<CallQueue::Call>(deferred_calls_, std::move(callback));
  }

  std::unique_ptr<Stream> connect(const Endpoint& endpoint, StreamHandler& handler) override {
    auto state = std::make_shared<StreamState>(*this, handler);
    run_on_home([this, state, endpoint] { state->stream = home_.connect(endpoint, *state); });
    return std::make_unique<SharedStream>(state);
  }

  std::unique_ptr<Stream> adopt(std::unique_ptr<Socket> socket, StreamHandler& handler) override {
    auto state = std::make_shared<StreamState>(*this, handler);
    run_on_home([this, state, socket = std::move(socket)]() mutable {
      state->stream = home_.adopt(std::move(socket), *state);
    });
    return std::make_unique<SharedStream>(state);
  }

  StatusOr<std::unique_ptr<Listener>> listen(
      const Endpoint& /*endpoint*/,
      Callback<void(std::unique_ptr<Socket>)> /*on_accept*/) override {
    return make_error(StatusCode::kUnimplemented, "a shared reactor does not listen");
  }

 private:
  class SharedTimer final : public Timer {
   public:
    SharedTimer(LockingReactor& owner, Callback<void()> on_expiry)
        : owner_(owner), state_(std::make_shared<State>(std::move(on_expiry))) {
      owner.run_on_home([&owner, state = state_] {
        state->timer = owner.home_.create_timer([&owner, weak = std::weak_ptr(state)] {
          const auto expired = weak.lock();
          owner.run_locked(owner.home_, [&expired] {
            if (expired->is_pending && !expired->timer->is_pending()) {
              expired->is_pending = false;
              expired->on_expiry();
            }
          });
        });
      });
    }
    ~SharedTimer() override {
      state_->is_pending = false;
      owner_.run_on_home([state = state_] { state->timer.reset(); });
    }

    void start(Duration delay) override {
      state_->is_pending = true;
      owner_.run_on_home([state = state_, delay] { state->timer->start(delay); });
    }
    void cancel() override { state_->is_pending = false; }
    bool is_pending() const override { return state_->is_pending; }

   private:
    struct State {
      Callback<void()> on_expiry;
      std::unique_ptr<Timer> timer;
      bool is_pending = false;
    };
    LockingReactor& owner_;
    std::shared_ptr<State> state_;
  };

  struct StreamState final : StreamHandler, std::enable_shared_from_this<StreamState> {
    StreamState(LockingReactor& reactor, StreamHandler& target)
        : owner(reactor), handler(&target) {}

    void call_handler(absl::FunctionRef<void()> call) {
      const auto self = shared_from_this();
      owner.run_locked(owner.home_, [&] {
        if (handler != nullptr) {
          unsent_bytes = stream->get_unsent_bytes();
          call();
        }
      });
    }
    size_t on_receive(Bytes input) override {
      size_t consumed_bytes = 0;
      call_handler([&] { consumed_bytes = handler->on_receive(input); });
      return consumed_bytes;
    }
    void on_close(const Status& cause) override {
      call_handler([&] { handler->on_close(cause); });
    }
    void on_drain() override {
      call_handler([&] { handler->on_drain(); });
    }

    LockingReactor& owner;
    StreamHandler* handler;
    std::unique_ptr<Stream> stream;
    size_t unsent_bytes = 0;
    ByteQueue staged_output{owner.buffers_};
    ByteQueue sent_output{owner.buffers_};  // The home reactor reads it without the lock.
  };

  class SharedStream final : public Stream {
   public:
    explicit SharedStream(std::shared_ptr<StreamState> state) : state_(std::move(state)) {}
    ~SharedStream() override {
      state_->handler = nullptr;
      state_->owner.run_on_home([state = state_] { state->stream.reset(); });
    }

    MutableBytes append_output(size_t byte_count) override {
      if (state_->staged_output.is_empty()) {
        if (state_->owner.is_on_home_) {
          return state_->stream->append_output(byte_count);
        }
        state_->owner.staging_streams_.push_back(state_);
      }
      const MutableBytes space = state_->staged_output.reserve(byte_count);
      state_->staged_output.commit(byte_count);
      return space;
    }
    size_t get_unsent_bytes() const override {
      return state_->unsent_bytes + state_->staged_output.get_size();
    }
    void set_input_paused(bool paused) override {
      state_->owner.run_on_home(
          [state = state_, paused] { state->stream->set_input_paused(paused); });
    }
    void detach(Callback<void(std::unique_ptr<Socket>)> /*on_detached*/) override { std::abort(); }

   private:
    std::shared_ptr<StreamState> state_;
  };

  void run_on_home(Callback<void()> operation) {
    is_on_home_ ? operation() : home_operations_.push_back(std::move(operation));
  }

  void run_deferred_calls() {
    do {
      jobs_.run_all();
    } while (deferred_calls_.run_next());
  }

  void handle_wakeup() {
    run_locked(home_, [this] {
      is_wakeup_posted_ = false;
      sending_streams_.swap(staging_streams_);
      for (const auto& state : sending_streams_) {
        state->sent_output.clear();
        state->sent_output.swap(state->staged_output);
      }
      staging_streams_.clear();
    });
    for (const auto& state : sending_streams_) {
      if (state->stream != nullptr) {
        state->stream->write(state->sent_output.get_bytes());
      }
    }
  }

  Reactor& home_;
  alignas(64) std::atomic<bool> is_locked_ = false;
  alignas(64) bool is_on_home_ = false;
  bool is_wakeup_posted_ = false;
  ByteQueuePool buffers_;
  CallQueue deferred_calls_;
  JobQueue jobs_;
  std::unique_ptr<DeferredCall> home_call_;
  std::vector<Callback<void()>> home_operations_;
  std::vector<std::shared_ptr<StreamState>> staging_streams_;
  std::vector<std::shared_ptr<StreamState>> sending_streams_;
};

}  // namespace

std::unique_ptr<SharedReactor> create_shared_reactor(Reactor& home) {
  return std::make_unique<LockingReactor>(home);
}

}  // namespace dyad
