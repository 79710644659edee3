#include "controller/datapath/home/home_maintenance.h"

#include "common/base/check.h"
#include "common/base/log.h"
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

void HomeMaintenance::follow_format() {
  const bool is_rolling_back = !home_.get_format().should_have_map;
  if (std::exchange(is_rolling_back_, is_rolling_back) != is_rolling_back) {
    needs_rollback_pass_ = is_rolling_back;
    schedule_step();
  }
  if (home_.get_format().may_retire_map && std::exchange(awaits_other_volumes_, false)) {
    schedule_step();
  }
}

bool HomeMaintenance::is_converted() const {
  return is_rolling_back_ && !needs_rollback_pass_ && reclaimer_.is_idle() &&
         suspect_groups_.empty() && home_.get_lost_pages().get_count() == 0;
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
  if (!runner_.is_running()) {
    timer_->start({});
  }
}

void HomeMaintenance::start_step() {
  if (!home_.has_metadata()) {
    return;
  }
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
      now < step_end_time_ + nearly_full_step_interval && !is_rolling_back_) {
    timer_->start(maintenance_retry_delay);
    return;
  }
  const Duration scrub_delay = scrubber_.get_next_step_time() - now;
  is_reclaimer_turn_ = !is_reclaimer_turn_ && !reclaimer_.is_idle();
  if (!is_rolling_back_ && !is_reclaimer_turn_ && scrub_delay <= Duration()) {
    start_task(scrubber_.run_step());
  } else if (!reclaimer_.is_idle()) {
    start_task(reclaimer_.run_step());
  } else if (is_rolling_back_) {
    start_rollback_step();
  } else {
    timer_->start(suspect_groups_.empty() ? scrub_delay
                                          : std::min(scrub_delay, suspect_retry_time_ - now));
  }
}

void HomeMaintenance::start_rollback_step() {
  if (!has_inherited_suspects_) {
    start_task(inherit_suspect_groups());
    return;
  }
  if (suspect_groups_.empty() && !get_markers().get_unlisted_pages().empty()) {
    start_task(inherit_unlisted_group());
    return;
  }
  if (const auto page_index = home_.get_lost_pages().find_first_page()) {
    // Format level 2 would serve the lost sectors, so the rollback waits until they are written.
    needs_rollback_pass_ = true;
    suspect_groups_.insert(round_down(*page_index, HomePages::max_page_count));
  }
  needs_rollback_pass_ |= home_.get_lost_pages().take_overflow_flag();
  if (!suspect_groups_.empty()) {
    timer_->start(maintenance_retry_delay);
  } else if (std::exchange(needs_rollback_pass_, false)) {
    reclaim_pages(home_.get_pages());
  } else if (!home_.get_format().may_retire_map) {
    awaits_other_volumes_ = true;
    timer_->start(maintenance_retry_delay);
  } else {
    start_task(home_.run_locked(map_root.get_pages(), retire_map()));
  }
}

void HomeMaintenance::start_task(Task<DriveStatus> task) {
  runner_.start_task(home_.get_context(), std::move(task), [this](DriveStatus status) {
    step_end_time_ = home_.get_context().reactor.get_time();
    timer_->start(status == DriveStatus::ok ? Duration() : maintenance_retry_delay);
  });
}

// An earlier owner may have failed a read, and ended before the map had the loss.
Task<DriveStatus> HomeMaintenance::inherit_suspect_groups() {
  AWAIT_OR_RETURN(get_markers().load_markers());
  const std::set<uint64_t>& suspects = get_markers().get_suspects();
  suspect_groups_.insert(suspects.begin(), suspects.lower_bound(home_.get_pages().end));
  has_inherited_suspects_ = true;
  co_return DriveStatus::ok;
}

// Any group with checksums in the markers' range may be a suspect. This queues the next one.
Task<DriveStatus> HomeMaintenance::inherit_unlisted_group() {
  const PageRange pages = get_markers().get_unlisted_pages();
  std::vector<StateRun> runs;
  AWAIT_OR_RETURN(home_.get_metadata().load_runs(pages.intersect(home_.get_pages()), runs));
  const auto run = std::ranges::find(runs, PageState::checksummed, &StateRun::state);
  if (run == runs.end()) {
    get_markers().trim_unlisted_pages(runs.empty() ? pages.end : runs.back().pages.end);
    co_return DriveStatus::ok;
  }
  const uint64_t first_index = round_down(run->pages.first, HomePages::max_page_count);
  get_markers().trim_unlisted_pages(first_index + HomePages::max_page_count);
  get_markers().update_suspect(first_index, true);
  suspect_groups_.insert(first_index);
  co_return DriveStatus::ok;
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

// A map that says `unverified` everywhere stays right under writes without metadata. So any owner
// may use it again, until the recovery record disables it.
Task<DriveStatus> HomeMaintenance::retire_map() {
  if (!is_converted()) {
    co_return DriveStatus::ok;
  }
  const std::array changes{StateRun{map_root.get_pages(), PageState::unverified}};
  AWAIT_OR_RETURN(home_.get_metadata().store_states(changes));
  co_await home_.get_context().wait_until(
      [&] { return home_.get_metadata().get_io().is_idle() && home_.get_write_lists().is_idle(); });
  home_.retire_map();
  log_info("volume {}: its home extents are ready for format level 2",
           home_.get_target().volume_id);
  co_return DriveStatus::ok;
}

void HomeMaintenance::check_invariants() const {
  DCHECK(is_rolling_back_ || !needs_rollback_pass_);
  DCHECK(runner_.is_running() || !home_.is_locked(map_root.get_pages()));
}

}  // namespace dyad
