#include "controller/datapath/home/home_reclaimer.h"

#include <absl/cleanup/cleanup.h>

namespace dyad {
namespace {

constexpr size_t max_queued_range_count = 4096;
constexpr uint32_t max_deallocate_command_count = 64;
// Destage of the volume waits for a step that it overlaps. Holes take almost no time, so the steps
// grow while they are fast.
constexpr Duration target_step_duration = 20ms;
constexpr uint64_t max_step_page_count = 4 * gib / page_bytes;

}  // namespace

void HomeReclaimer::enqueue_pages(PageRange pages) {
  if (queue_.size() < max_queued_range_count) {
    queue_.push_back(pages);
    return;
  }
  // The map decides what is deallocated, so a wider range only costs time.
  PageRange& last = queue_.back();
  last = {std::min(last.first, pages.first), std::max(last.end, pages.end)};
}

Task<DriveStatus> HomeReclaimer::run_step() {
  co_await context_.wait_until([this] { return !context_.is_reclaiming; });
  context_.is_reclaiming = true;
  const absl::Cleanup end_step = [this] {
    context_.is_reclaiming = false;
    context_.notify();
  };

  std::vector<StateRun> runs;
  DriveStatus status = co_await home_.get_metadata().load_runs(queue_.front(), runs);
  PageRange pages = plan_step(runs);
  if (status == DriveStatus::ok && !pages.empty()) {
    status = co_await home_.run_locked(pages, deallocate_pages(pages));
  }
  if (status != DriveStatus::ok) {
    // A range on a failed drive must not keep the others allocated.
    queue_.push_back(queue_.front());
    queue_.pop_front();
    step_page_count_ = min_step_page_count;
    co_return status;
  }
  queue_.front().first = pages.end;
  if (queue_.front().empty()) {
    queue_.pop_front();
    step_page_count_ = min_step_page_count;
  }
  co_return DriveStatus::ok;
}

// Returns the pages to lock. Even if that range is empty, the next step begins at its end.
PageRange HomeReclaimer::plan_step(std::span<const StateRun> runs) {
  PageRange pages{.first = UINT64_MAX};
  uint64_t remaining_count = step_page_count_;
  for (; !runs.empty() && remaining_count > 0; runs = runs.subspan(1)) {
    const StateRun& run = runs.front();
    pages.end = run.pages.end;
    if (run.state == PageState::damaged || run.state == PageState::unknown) {
      home_.get_lost_pages().add_pages(run.pages);
    } else if (run.state == PageState::discarded) {
      const uint64_t page_count = std::min(run.pages.size(), remaining_count);
      remaining_count -= page_count;
      pages = {std::min(pages.first, run.pages.first), run.pages.first + page_count};
    }
  }
  is_step_full_ = remaining_count == 0;
  return pages;
}

// Lowers pages.end if it has handled only a prefix.
Task<DriveStatus> HomeReclaimer::deallocate_pages(PageRange& pages) {
  std::vector<StateRun> runs;
  AWAIT_OR_RETURN(home_.get_metadata().load_runs(pages, runs));
  pages.end = runs.back().pages.end;

  const TimePoint start_time = context_.reactor.get_time();
  CommandGroup commands(context_, context_.background_drives, home_.get_target());
  std::vector<StateRun> changes;
  for (const StateRun& run : runs) {
    if (run.state == PageState::discarded) {
      commands.deallocate(run.pages);
      append_run(changes, {run.pages, PageState::zero});
    }
    if (commands.get_command_count() >= max_deallocate_command_count) {
      AWAIT_OR_RETURN(commands.wait_for_commands());
    }
  }
  AWAIT_OR_RETURN(commands.wait_for_commands());
  adapt_step_size(context_.reactor.get_time() - start_time);
  co_return co_await home_.get_metadata().store_states(changes);
}

void HomeReclaimer::adapt_step_size(Duration step_duration) {
  if (step_duration > target_step_duration) {
    step_page_count_ = std::max(step_page_count_ / 4, min_step_page_count);
  } else if (is_step_full_) {
    step_page_count_ = std::min(step_page_count_ * 2, max_step_page_count);
  }
}

}  // namespace dyad
