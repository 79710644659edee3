#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "common/io/reactor.h"

namespace dyad::nvme {

// A real reactor with a clock that the test sets. Timers expire only in run_expired_timers.
class ManualClockReactor final : public Reactor {
 public:
  ManualClockReactor(Reactor& inner, const std::atomic<TimePoint>& time)
      : inner_(inner), time_(time) {}

  void run_expired_timers() {
    while (true) {
      const auto timer = std::ranges::min_element(timers_, {}, &ManualTimer::expiry_time);
      if (timer == timers_.end() || (*timer)->expiry_time > get_time()) {
        return;
      }
      (*timer)->cancel();
      (*timer)->on_expiry();
    }
  }

  TimePoint get_time() const override { return time_; }
  std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry) override {
    return std::make_unique<ManualTimer>(*this, std::move(on_expiry));
  }

  void fill_random(MutableBytes output) override { inner_.fill_random(output); }
  void post(Job& job) override { inner_.post(job); }
  void post(Callback<void()> callback) override { inner_.post(std::move(callback)); }
  std::unique_ptr<DeferredCall> create_deferred_call(Callback<void()> callback) override {
    return inner_.create_deferred_call(std::move(callback));
  }
  std::unique_ptr<Stream> connect(const Endpoint& endpoint, StreamHandler& handler) override {
    return inner_.connect(endpoint, handler);
  }
  std::unique_ptr<Stream> adopt(std::unique_ptr<Socket> socket, StreamHandler& handler) override {
    return inner_.adopt(std::move(socket), handler);
  }
  StatusOr<std::unique_ptr<Listener>> listen(
      const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) override {
    ASSIGN_OR_RETURN(auto listener, inner_.listen(endpoint, std::move(on_accept)));
    bound_ports.push_back(listener->get_endpoint().port);
    return listener;
  }

  std::vector<uint16_t> bound_ports;

 private:
  struct ManualTimer final : Timer {
    ManualTimer(ManualClockReactor& owner, Callback<void()> callback)
        : reactor(owner), on_expiry(std::move(callback)) {
      reactor.timers_.push_back(this);
    }
    ~ManualTimer() override { std::erase(reactor.timers_, this); }

    void start(Duration delay) override { expiry_time = reactor.get_time() + delay; }
    void cancel() override { expiry_time = TimePoint::max(); }
    bool is_pending() const override { return expiry_time != TimePoint::max(); }

    ManualClockReactor& reactor;
    Callback<void()> on_expiry;
    TimePoint expiry_time = TimePoint::max();
  };

  Reactor& inner_;
  const std::atomic<TimePoint>& time_;
  std::vector<ManualTimer*> timers_;
};

}  // namespace dyad::nvme
