#include "controller/datapath/home/home_maintenance.h"

#include "common/base/check.h"
#include "controller/datapath/home/write_lists.h"

namespace dyad {
namespace {

constexpr Duration maintenance_retry_delay = 100ms;
// A slow deallocation or a failed drive must not hold a read's error beyond the pause limit.
constexpr Duration max_error_delay = 250ms;
constexpr Duration error_deadline_retention = 60s;
// A step locks pages, which delays the destage that writers wait for in a nearly full cache. So
// steps are then this far apart.
constexpr Duration nearly_full_step_interval = 1s;

}  // namespace

HomeMaintenance::HomeMaintenance(HomeStore& home)
    : home_(home),
      reclaimer_(home),
      scrubber_(home, reclaimer_),
      timer_(home.get_context().reactor.create_timer([this] { start_step(); })) {
  schedule_step();
}

void HomeMaintenance::reclaim_pages(PageRange pages) {
  reclaimer_.enqueue_pages(pages);
  schedule_step();
}

bool HomeMaintenance::report_suspect_page(uint64_t page_index, PageState state) {
  if (state != PageState::checksummed) {
    error_deadlines_.erase(page_index);
    return true;
  }
  const uint64_t first_index = round_down(page_index, HomePages::max_page_count);
  get_markers().update_suspect(first_index, true);
  if (suspect_groups_.insert(first_index).second) {
    schedule_step();
  }
  const TimePoint now = home_.get_context().reactor.get_time();
  if (now > last_error_deadline_ + error_deadline_retention) {
    error_deadlines_.clear();
  }
  const TimePoint deadline =
      error_deadlines_.try_emplace(page_index, now + max_error_delay).first->second;
  last_error_deadline_ = std::max(last_error_deadline_, deadline);
  return now >= deadline;
}

void HomeMaintenance::schedule_step() {
  if (!runner_.is_running() && !home_.is_copy_target()) {
    timer_->start({});
  }
}

void HomeMaintenance::start_step() {
  const TimePoint now = home_.get_context().reactor.get_time();
  if (home_.get_write_lists().needs_replay()) {
    start_task(home_.get_write_lists().replay_lists());
    return;
  }
  if (!suspect_groups_.empty() && now >= suspect_retry_time_) {
    start_task(update_suspect_group());
    return;
  }
  if (now < home_.get_context().nearly_full_time + maintenance_retry_delay &&
      now < step_end_time_ + nearly_full_step_interval) {
    timer_->start(maintenance_retry_delay);
    return;
  }
  const Duration scrub_delay = scrubber_.get_next_step_time() - now;
  is_reclaimer_turn_ = !is_reclaimer_turn_ && !reclaimer_.is_idle();
  if (!is_reclaimer_turn_ && scrub_delay <= Duration()) {
    start_task(scrubber_.run_step());
  } else if (!reclaimer_.is_idle()) {
    start_task(reclaimer_.run_step());
  } else {
    timer_->start(suspect_groups_.empty() ? scrub_delay
                                          : std::min(scrub_delay, suspect_retry_time_ - now));
  }
}

void HomeMaintenance::start_task(Task<DriveStatus> task) {
  runner_.start_task(home_.get_context(), std::move(task), [this](DriveStatus status) {
    step_end_time_ = home_.get_context().reactor.get_time();
    timer_->start(status == DriveStatus::ok ? Duration() : maintenance_retry_delay);
  });
}

Task<DriveStatus> HomeMaintenance::update_suspect_group() {
  const auto next = suspect_groups_.lower_bound(next_suspect_index_);
  const uint64_t first_index = next != suspect_groups_.end() ? *next : *suspect_groups_.begin();
  suspect_groups_.erase(first_index);
  next_suspect_index_ = first_index + HomePages::max_page_count;
  const PageRange pages = home_.get_pages().intersect({first_index, next_suspect_index_});
  const DriveStatus status = co_await scrubber_.update_pages(pages);
  const LostPages& lost_pages = home_.get_lost_pages();
  if (status == DriveStatus::ok && !suspect_groups_.contains(first_index)) {
    get_markers().update_suspect(first_index, false);
  } else if (status != DriveStatus::ok &&
             (lost_pages.overlaps(pages) || get_markers().get_suspects().contains(first_index))) {
    suspect_groups_.insert(first_index);
    // The next step is then another kind of work.
    suspect_retry_time_ = home_.get_context().reactor.get_time() + 2 * maintenance_retry_delay;
  }
  co_return status;
}

void HomeMaintenance::check_invariants() const {
  DCHECK(runner_.is_running() || !home_.is_locked(map_root.get_pages()));
}

}  // namespace dyad
