#include "controller/store/rebuild/scrubber.h"

#include "controller/store/rebuild/pacing.h"

namespace dyad {

Task<> Scrubber::run_scrubs() {
  for (;;) {
    co_await context_.condition.wait_until(
        [this] { return context_.assignment.due_scrub_number > last_result_.number; });
    last_result_ = co_await scrub_segments(context_.assignment.due_scrub_number);
  }
}

Task<PartitionScrub> Scrubber::scrub_segments(uint32_t number) {
  SegmentTable& table = segments_.get_table();
  co_await table.load_table();
  PartitionScrub result{.number = number};
  for (SegmentId id = 1, id_limit = table.get_id_limit(); id < id_limit; ++id) {
    const TimePoint start_time = context_.reactor.get_time();
    // A journal segment has only the rows of its aligned groups.
    if (const std::optional<SegmentInfo> segment = table.find_segment(id)) {
      RestoreCounters counters;
      SegmentRestorer restorer(context_, segments_, *segment, DriveCause::scrub, counters);
      const RestoreResult outcome = co_await restorer.restore_segment(segment->layout);
      result.verified_bytes += counters.row_count * segment->layout.data_width * page_bytes;
      result.repaired_page_count += counters.repaired_page_count;
      result.lost_page_count += counters.lost_page_count;
      result.skipped_segment_count += outcome == RestoreResult::blocked ? 1 : 0;
    }
    co_await context_.condition.sleep_for((context_.reactor.get_time() - start_time) *
                                          scrub_pause_factor);
  }
  co_return result;
}

}  // namespace dyad
