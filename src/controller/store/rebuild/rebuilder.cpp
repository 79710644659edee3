#include "controller/store/rebuild/rebuilder.h"

#include "common/base/log.h"
#include "common/base/work_meter.h"
#include "controller/store/rebuild/pacing.h"

namespace dyad {
namespace {

constexpr uint32_t survey_slice_segment_count = 1024;

}  // namespace

RebuildProgress Rebuilder::get_progress() const {
  RebuildProgress progress;
  if (surveyed_drives_ == context_.assignment.drives) {
    progress.missing_column_count = missing_column_count_;
  }
  if (start_time_) {
    progress.elapsed = context_.reactor.get_time() - *start_time_;
    progress.copied_bytes = copied_bytes_;
    progress.remaining_bytes = remaining_bytes_;
  }
  return progress;
}

bool Rebuilder::is_rebuild_due() const {
  return context_.assignment.is_degraded &&
         (missing_column_count_ != 0 || surveyed_drives_ != context_.assignment.drives);
}

Task<> Rebuilder::run_rebuilds() {
  SegmentTable& table = segments_.get_table();
  for (;;) {
    co_await context_.condition.wait_until([this] { return is_rebuild_due(); });
    if (!start_time_) {
      start_time_ = context_.reactor.get_time();
      copied_bytes_ = remaining_bytes_ = 0;
    }
    co_await table.load_table();
    if (std::exchange(surveyed_drives_, context_.assignment.drives) != surveyed_drives_) {
      missing_column_count_.reset();
    }
    hooks_.leave_degraded_segments();
    const Survey survey = co_await survey_segments();
    remaining_bytes_ = survey.missing_bytes;
    table.set_restriping(survey.needs_restripe);
    if (missing_column_count_ != survey.max_missing_column_count) {
      co_await segments_.get_roots().commit_root();
      missing_column_count_ = survey.max_missing_column_count;
    }
    if (missing_column_count_ == 0) {
      log_info("partition {} has rebuilt copied_bytes={} in {:.0f} ms", context_.assignment.id,
               copied_bytes_, to_milliseconds(context_.reactor.get_time() - *start_time_));
      start_time_.reset();
      continue;
    }
    const uint64_t replaced_count = replaced_unit_count_;
    co_await rebuild_segments(survey.urgent_ids);
    if (replaced_unit_count_ == replaced_count) {
      co_await rebuild_segments(survey.other_ids);
    }
    if (replaced_unit_count_ == replaced_count) {
      co_await context_.condition.sleep_for(rebuild_retry_delay);
    }
  }
}

// No segment that is allocated meanwhile has a unit on a drive that has already failed.
Task<Rebuilder::Survey> Rebuilder::survey_segments() {
  const SegmentTable& table = segments_.get_table();
  Survey survey;
  for (SegmentId id = 1; id < table.get_id_limit(); ++id) {
    if (id % survey_slice_segment_count == 0) {
      co_await context_.condition.sleep_for({});
    }
    charge_work(record_visit_cost);
    const std::optional<SegmentInfo> segment = table.find_segment(id);
    const auto missing_count = static_cast<uint32_t>(
        segment ? find_missing_columns(context_, segment->layout).count() : 0);
    survey.max_missing_column_count = std::max(survey.max_missing_column_count, missing_count);
    if (missing_count == 0 || segment->stream == StreamKind::journal) {
      continue;
    }
    survey.missing_bytes += uint64_t{missing_count} * segment->contents.row_count * page_bytes;
    survey.needs_restripe |= table.is_too_wide(id);
    (missing_count < segment->layout.parity_count ? survey.other_ids : survey.urgent_ids)
        .push_back(id);
  }
  co_return survey;
}

// Another failure ends it, since other segments may be more urgent then.
Task<> Rebuilder::rebuild_segments(std::span<const SegmentId> ids) {
  TaskGroup rebuilds(context_.condition);
  for (size_t index = 0; index < ids.size() && surveyed_drives_ == context_.assignment.drives;
       ++index) {
    rebuilds.spawn(rebuild_segment(ids[index]));
    co_await context_.condition.sleep_for({});
    co_await context_.condition.wait_until(
        [&] { return rebuilds.get_running_count() < concurrent_rebuild_count; });
  }
  co_await rebuilds.wait_for_all();
}

Task<> Rebuilder::rebuild_segment(SegmentId id) {
  SegmentTable& table = segments_.get_table();
  const std::optional<SegmentInfo> segment = table.find_segment(id);
  if (!segment || segment->stream == StreamKind::journal || table.is_open(id)) {
    co_return;
  }
  const ColumnSet missing_columns = find_missing_columns(context_, segment->layout);
  SegmentLayout target = segment->layout;
  std::vector<uint32_t> columns;
  for (uint32_t column = 0; column < target.get_column_count(); ++column) {
    if (missing_columns[column] &&
        hooks_.has_headroom(context_.get_geometry().get_unit_row_count())) {
      if (const std::optional<AllocationUnit> unit = table.take_spare_unit(target, column)) {
        target.units[column] = *unit;
        columns.push_back(column);
      }
    }
  }
  if (columns.empty()) {
    co_return;
  }
  RestoreCounters counters;
  SegmentRestorer restorer(context_, segments_, *segment, DriveCause::rebuild, counters);
  const RestoreResult result = co_await restorer.restore_segment(target);
  if (counters.lost_page_count > 0) {
    log_error("partition {}: segment {} has lost_page_count={}, which the rebuild cannot restore",
              context_.assignment.id, id, counters.lost_page_count);
  }
  SegmentLayout layout = segment->layout;
  for (const uint32_t column : columns) {
    if (result != RestoreResult::done) {
      table.return_spare_unit(target.units[column]);
    } else if (table.replace_unit(layout, column, target.units[column])) {
      layout.units[column] = target.units[column];
      ++replaced_unit_count_;
      copied_bytes_ += counters.row_count * page_bytes;
      remaining_bytes_ = subtract_saturating(remaining_bytes_, counters.row_count * page_bytes);
    }
  }
}

}  // namespace dyad
