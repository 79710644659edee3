#include "controller/datapath/home/home_scrubber.h"

#include <numeric>

#include "common/base/log.h"

namespace dyad {
namespace {

// Unverified pages have no protection yet, so they are scrubbed this many times faster.
constexpr int checksum_build_speedup = 4;
// The first step waits for this fraction of scrub_interval, so that a takeover settles first.
constexpr int scrub_start_divisor = 10;
constexpr Duration scrub_retry_delay = 100ms;

std::vector<uint64_t> list_page_indices(PageRange pages) {
  std::vector<uint64_t> indices(pages.size());
  std::iota(indices.begin(), indices.end(), pages.first);
  return indices;
}

bool needs_update(const HomePages::Page& page) {
  return page.verdict.needs_entry() || page.verdict.lost_sectors != 0 ||
         page.state == PageState::damaged || page.is_unreadable();
}

// Appends what brings the metadata of a readable page up to date.
void plan_page_update(const HomePages::Page& page, const PageChecksums& checksums,
                      std::vector<EntryUpdate>& entries, std::vector<StateRun>& changes) {
  const PageRange range{page.index, page.index + 1};
  const SectorMask lost_sectors = page.verdict.lost_sectors;
  if (page.state == PageState::unverified && find_pattern(page.data) == 0U) {
    append_run(changes, {range, PageState::zero});
    return;
  }
  if (page.verdict.needs_entry()) {
    entries.push_back({page.index, checksums.make_entry(page.index, page.data, 0, lost_sectors)});
  }
  if (page.verdict.unverified_sectors != 0 || has_entry(page.state)) {
    append_run(changes, {range, lost_sectors != 0 ? PageState::damaged : PageState::checksummed});
  }
}

}  // namespace

// The first pass begins at a random page, so frequent changes of owner leave no part unscrubbed.
HomeScrubber::HomeScrubber(HomeStore& home, HomeReclaimer& reclaimer)
    : home_(home),
      context_(home.get_context()),
      reclaimer_(reclaimer),
      next_page_index_(context_.reactor.generate_id() % home.get_pages().end),
      next_step_time_(context_.reactor.get_time() +
                      context_.options.scrub_interval / scrub_start_divisor) {}

Task<DriveStatus> HomeScrubber::run_step() {
  const BadSectorDetector& bad_sectors = home_.get_metadata().get_io().get_bad_sectors();
  if (is_repeating_step_ && bad_sectors.is_testing()) {
    next_step_time_ = context_.reactor.get_time() + scrub_retry_delay;
    co_return DriveStatus::ok;
  }
  if (!reserve_bandwidth()) {
    co_return DriveStatus::ok;
  }
  const uint64_t first_page_index = next_page_index_;
  const DriveStatus status = co_await scrub_next_run();
  is_repeating_step_ = !is_repeating_step_ && status == DriveStatus::media_error;
  if (is_repeating_step_) {
    next_page_index_ = first_page_index;
    co_return status;
  }
  has_failed_step_ |= status != DriveStatus::ok;
  if (next_page_index_ >= home_.get_pages().end) {
    finish_pass();
  }
  co_return status;
}

void HomeScrubber::finish_pass() {
  next_page_index_ = 0;
  scrubbed_leaf_index_.reset();
  if (std::exchange(is_first_pass_, false)) {
    return;
  }
  next_step_time_ = context_.reactor.get_time() + context_.options.scrub_interval;
  const bool has_failed = std::exchange(has_failed_step_, false);
  if (std::exchange(has_built_checksums_, false) && !has_failed) {
    log_info("volume {}: the scrub has built its checksums", home_.get_target().volume_id);
  }
}

// The shard's volumes take turns on one virtual clock. Returns whether this one's turn has come.
bool HomeScrubber::reserve_bandwidth() {
  const TimePoint now = context_.reactor.get_time();
  // Its reads are foreground commands, which no window limits.
  if (context_.is_destage_urgent() || context_.background_drives.is_network_congested()) {
    has_reserved_bandwidth_ = false;
    next_step_time_ = now + scrub_retry_delay;
    return false;
  }
  if (std::exchange(has_reserved_bandwidth_, false)) {
    return true;
  }
  const uint64_t bytes_per_second = context_.options.scrub_bytes_per_second *
                                    (is_building_checksums_ ? checksum_build_speedup : 1);
  next_step_time_ = std::max(now, context_.next_scrub_time);
  context_.next_scrub_time =
      next_step_time_ + Duration(Duration(1s).count() * stripe_unit_bytes / bytes_per_second);
  has_reserved_bandwidth_ = next_step_time_ > now;
  return !has_reserved_bandwidth_;
}

// It moves on even after a failure, so that one bad sector does not end the pass.
Task<DriveStatus> HomeScrubber::scrub_next_run() {
  const PageRange remaining{next_page_index_, home_.get_pages().end};
  next_page_index_ = round_down(next_page_index_, map_fanout) + map_fanout;
  std::vector<StateRun> runs;
  AWAIT_OR_RETURN(
      home_.get_metadata().load_runs(remaining, runs, /*max_run_count=*/2 * map_level_count));
  const StateRun run = runs[runs.size() > 1 && runs[0].state == PageState::zero ? 1 : 0];
  next_page_index_ = run.pages.end;
  is_building_checksums_ = run.state == PageState::unverified;
  has_built_checksums_ |= is_building_checksums_;
  if (run.state == PageState::discarded) {
    reclaimer_.enqueue_pages(run.pages);
  } else if (run.state == PageState::unknown) {
    home_.get_lost_pages().add_pages(run.pages);
  } else if (run.state == PageState::unverified) {
    AWAIT_OR_RETURN(build_checksums(run.pages));
  } else if (has_entry(run.state)) {
    const PageRange pages =
        remaining.intersect({run.pages.first, run.pages.first + HomePages::max_page_count});
    next_page_index_ = pages.end;
    AWAIT_OR_RETURN(verify_pages(pages));
  }
  co_return co_await scrub_map(run.pages.first);
}

Task<DriveStatus> HomeScrubber::scrub_map(uint64_t page_index) {
  if (scrubbed_leaf_index_ != page_index / map_fanout) {
    AWAIT_OR_RETURN(home_.get_metadata().scrub_path(page_index));
    scrubbed_leaf_index_ = page_index / map_fanout;
  }
  co_return DriveStatus::ok;
}

// Handles a prefix of `run`, whose pages are unverified. It does not read holes in the drives.
Task<DriveStatus> HomeScrubber::build_checksums(PageRange run) {
  const uint64_t offset_in_stripe =
      home_.get_target().layout.get_home_address(run.first * page_bytes) % stripe_bytes;
  const uint64_t page_count =
      (stripe_unit_bytes - offset_in_stripe % stripe_unit_bytes) / page_bytes;
  next_page_index_ = std::min(run.first + page_count, home_.get_pages().end);
  if (offset_in_stripe == 0 && run.size() > page_count) {
    CommandGroup commands(context_, context_.background_drives, home_.get_target());
    if (PageRange hole = run;
        co_await commands.find_hole(hole) == DriveStatus::ok && !hole.empty()) {
      AWAIT_OR_RETURN(home_.run_locked(hole, mark_hole_as_zero(hole)));
      next_page_index_ = hole.end;
      co_return DriveStatus::ok;
    }
  }
  co_return co_await update_pages({run.first, next_page_index_});
}

// Lowers pages.end if a write has shortened the hole or changed a state.
Task<DriveStatus> HomeScrubber::mark_hole_as_zero(PageRange& pages) {
  CommandGroup commands(context_, context_.background_drives, home_.get_target());
  AWAIT_OR_RETURN(commands.find_hole(pages));
  std::vector<StateRun> runs;
  AWAIT_OR_RETURN(home_.get_metadata().load_runs(pages, runs));
  if (runs.empty() || runs.front().state != PageState::unverified) {
    pages.end = pages.first;
    co_return DriveStatus::ok;
  }
  pages = runs.front().pages;
  home_.get_lost_pages().remove_pages(pages);
  const std::array changes{StateRun{pages, PageState::zero}};
  co_return co_await home_.get_metadata().store_states(changes);
}

// Takes the lock only if something seems wrong, which a concurrent destage can also cause.
Task<DriveStatus> HomeScrubber::verify_pages(PageRange pages) {
  HomePages home_pages(home_, list_page_indices(pages));
  AWAIT_OR_RETURN(home_pages.read_pages());
  bool should_update = home_.get_lost_pages().overlaps(pages);
  bool should_reclaim = false;
  for (const HomePages::Page& page : home_pages.get_pages()) {
    should_update |= needs_update(page) && !home_.get_log().may_overlap(page.index);
    should_reclaim |= page.state == PageState::discarded;
  }
  if (should_reclaim) {
    reclaimer_.enqueue_pages(pages);
  }
  if (should_update) {
    AWAIT_OR_RETURN(update_pages(pages));
  }
  co_return co_await home_.get_metadata().scrub_entries(pages);
}

Task<DriveStatus> HomeScrubber::update_locked_pages(PageRange pages) {
  PageMetadata& metadata = home_.get_metadata();
  HomePages home_pages(home_, list_page_indices(pages));
  AWAIT_OR_RETURN(home_pages.read_pages());

  std::vector<EntryUpdate> entries;
  std::vector<StateRun> changes;
  DriveStatus status = DriveStatus::ok;
  for (const HomePages::Page& page : home_pages.get_pages()) {
    const PageRange range{page.index, page.index + 1};
    const SectorMask lost_sectors = page.verdict.lost_sectors;
    if (home_.get_log().may_overlap(page.index)) {
      // Its home may be torn, or not yet flushed. So only a loss that a read has found counts,
      // and a suspect stays one until its records have been destaged.
      const bool has_mismatch = lost_sectors != 0 && has_entry(page.state);
      if (has_mismatch && home_.get_lost_pages().overlaps(range)) {
        append_run(changes, {range, PageState::damaged});
      } else if (has_mismatch) {
        status = DriveStatus::media_error;
      }
    } else if (!page.is_unreadable()) {
      home_.get_lost_pages().update_page(page.index, lost_sectors != 0);
      plan_page_update(page, metadata.get_checksums(), entries, changes);
    } else if (!report_bad_page(page)) {
      status = DriveStatus::media_error;
    }
  }
  AWAIT_OR_RETURN(metadata.store_entries(entries));
  AWAIT_OR_RETURN(metadata.store_states(changes));
  co_return status;
}

// Returns false if the page may be unreadable only because its drive has an outage.
bool HomeScrubber::report_bad_page(const HomePages::Page& page) {
  const bool is_bad = confirm_bad_page(home_, page);
  if (is_bad) {
    home_.get_lost_pages().add_pages({page.index, page.index + 1});
  }
  return is_bad;
}

}  // namespace dyad
