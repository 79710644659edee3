#include "controller/store/rebuild/scrubber.h"

#include "controller/store/rebuild/pacing.h"

namespace dyad {

Task<> Scrubber::run_scrubs() {
  for (;;) {
    co_await context_.condition.wait_until(
        [this] { return context_.assignment.due_scrub_number > last_result_.number; });
    ScrubCursor cursor = state_.get_scrub_cursor();
    if (cursor.number != context_.assignment.due_scrub_number) {
      cursor = {.number = context_.assignment.due_scrub_number};
    }
    co_await scrub_segments(cursor);
    cursor.skipped_segment_count += co_await hooks_.renew_journal(journal_renewal_timeout);
    // Only the newest root counts, so writing another repairs every damaged copy.
    co_await segments_.get_roots().commit_root();
    const uint64_t lost_block_count = co_await hooks_.count_lost_blocks();
    last_result_ = {.number = cursor.number,
                    .verified_bytes = cursor.verified_bytes,
                    .repaired_page_count = cursor.repaired_page_count,
                    .lost_page_count = lost_block_count,
                    .skipped_segment_count = cursor.skipped_segment_count};
  }
}

Task<> Scrubber::scrub_segments(ScrubCursor& cursor) {
  SegmentTable& table = segments_.get_table();
  co_await table.load_table();
  PacedJob job(context_);
  job.set_share(scrub_share);
  TimePoint commit_time = context_.reactor.get_time() + scrub_commit_interval;
  for (const SegmentId id_limit = table.get_id_limit(); cursor.next_id < id_limit;) {
    if (const std::optional<SegmentInfo> segment = table.find_segment(cursor.next_id)) {
      co_await scrub_segment(*segment, job, cursor);
    }
    ++cursor.next_id;
    state_.set_scrub_cursor(cursor);
    if (context_.reactor.get_time() >= commit_time) {
      co_await segments_.get_roots().commit_root();
      commit_time = context_.reactor.get_time() + scrub_commit_interval;
    }
    co_await context_.condition.sleep_for({});
  }
}

// A journal segment has only the rows of its aligned groups.
Task<> Scrubber::scrub_segment(SegmentInfo segment, PacedJob& job, ScrubCursor& cursor) {
  for (;;) {
    RestoreCounters counters;
    SegmentRestorer restorer(context_, segments_, segment, DriveCause::scrub, job, counters);
    const RestoreResult result = co_await restorer.restore_segment(segment.layout);
    cursor.repaired_page_count += counters.repaired_page_count;
    // The restorer also stops if a column has moved to another unit. The segment is still live.
    const std::optional<SegmentInfo> latest = segments_.get_table().find_segment(segment.layout.id);
    if (result == RestoreResult::released && latest && latest->layout != segment.layout) {
      segment = *latest;
      continue;
    }
    cursor.verified_bytes += counters.row_count * segment.layout.data_width * page_bytes;
    cursor.skipped_segment_count += result == RestoreResult::blocked ? 1 : 0;
    co_return;
  }
}

}  // namespace dyad
