#pragma once

#include <vector>

#include "common/base/timeouts.h"
#include "common/firmware/local_platform.h"

namespace dyad::upgrade {

// Resets a service's watchdog for as long as its control reactor runs. While the image is on
// trial, each report also passes through all other reactors. Later a slow drive must not cause a
// restart. Destroy it after all the reactors have stopped.
class ProgressReporter {
 public:
  ProgressReporter(Reactor& control_reactor, std::vector<Reactor*> other_reactors,
                   LocalPlatform& platform)
      : reactors_(std::move(other_reactors)),
        platform_(platform),
        timer_(control_reactor.create_timer(
            [this] { visit_reactor(platform_.is_on_trial() ? 0 : reactors_.size() - 1); })) {
    reactors_.push_back(&control_reactor);
    timer_->start({});
  }

 private:
  void visit_reactor(size_t index) {
    reactors_[index]->post([this, index] {
      if (index + 1 < reactors_.size()) {
        visit_reactor(index + 1);
        return;
      }
      platform_.report_progress(/*is_serving=*/true);
      timer_->start(controller_report_interval);
    });
  }

  std::vector<Reactor*> reactors_;  // The control reactor is the last.
  LocalPlatform& platform_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace dyad::upgrade
