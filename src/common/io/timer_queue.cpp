#include "common/io/timer_queue.h"

#include <algorithm>

#include "common/io/lifetime.h"

namespace dyad {

// Keeps its map node while it is not pending, so that start() does not allocate.
class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(DeadlineMap& deadlines, Callback<void()> on_expiry)
      : deadlines_(deadlines),
        idle_node_(deadlines.extract(deadlines.emplace(TimePoint::max(), this))),
        on_expiry_(std::move(on_expiry)) {}
  ~QueuedTimer() override { cancel(); }

  void start(Duration delay) override {
    cancel();
    const TimePoint now = std::chrono::steady_clock::now();
    idle_node_.key() = now + std::clamp(delay, Duration::zero(), TimePoint::max() - now);
    position_ = deadlines_.insert(std::exchange(idle_node_, {}));
  }

  void cancel() override {
    if (is_pending()) {
      idle_node_ = deadlines_.extract(position_);
    }
  }

  bool is_pending() const override { return idle_node_.empty(); }

  void fire() {
    cancel();
    on_expiry_.invoke();
  }

 private:
  DeadlineMap& deadlines_;
  DeadlineMap::node_type idle_node_;
  DeadlineMap::iterator position_;
  GuardedCallback<> on_expiry_;
};

std::unique_ptr<Timer> TimerQueue::create_timer(Callback<void()> on_expiry) {
  return std::make_unique<QueuedTimer>(deadlines_, std::move(on_expiry));
}

void TimerQueue::fire_timers_before(TimePoint time) {
  while (get_next_deadline() < time) {
    deadlines_.begin()->second->fire();
  }
}

}  // namespace dyad
