#include "controller/store/rebuild/rebuilder.h"

#include "common/base/log.h"
#include "common/base/work_meter.h"
#include "controller/store/rebuild/pacing.h"

namespace dyad {
namespace {

constexpr uint32_t survey_slice_segment_count = 1024;
// A replacement has its share once it lacks at most this part of another drive's units, and one
// more.
constexpr uint32_t imbalance_divisor = 32;
constexpr uint32_t interim_rebuild_divisor = 1024;

}  // namespace

Rebuilder::Rebuilder(StoreContext& context, SegmentStore& segments, uint32_t partition_count,
                     Hooks hooks)
    : context_(context),
      segments_(segments),
      hooks_(std::move(hooks)),
      max_rebuild_count_(std::clamp(array_rebuild_count / partition_count,
                                    min_partition_rebuild_count, max_partition_rebuild_count)) {}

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
  for (std::vector<SegmentId> urgent_ids;;) {
    co_await context_.condition.wait_until([this] {
      return is_rebuild_due() || !is_balanced_ || balanced_drives_ != context_.assignment.drives;
    });
    if (!is_rebuild_due()) {
      co_await rebalance_drives();
      continue;
    }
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
    // The collector's evacuations count as progress too.
    copied_bytes_ += subtract_saturating(remaining_bytes_, survey.missing_bytes);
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
    // The collector may have freed the urgent segments meanwhile, which only a survey shows.
    if (std::exchange(urgent_ids, survey.urgent_ids) != survey.urgent_ids && !urgent_ids.empty()) {
      continue;
    }
    if (replaced_unit_count_ == replaced_count) {
      // While some segment has no redundancy, the others must not delay the next survey for long.
      const size_t max_count =
          survey.max_missing_column_count < context_.get_geometry().parity_count
              ? SIZE_MAX
              : max_rebuild_count_ + table.get_id_limit() / interim_rebuild_divisor;
      co_await rebuild_segments(survey.other_ids, max_count);
    }
    if (replaced_unit_count_ == replaced_count) {
      co_await context_.condition.sleep_for(rebuild_retry_delay);
    }
  }
}

// Three drives that fail together are not taken out of use, and may have all copies of the root.
Task<> Rebuilder::run_root_moves() {
  for (DriveMask avoided;;) {
    co_await context_.condition.sleep_for(root_move_interval);
    const DriveMask bypassed = select_drives([this](uint32_t index) {
      return context_.drives.get_condition(index) >= DriveCondition::slow;
    });
    if ((bypassed & ~std::exchange(avoided, bypassed)).any()) {
      co_await segments_.get_roots().commit_root();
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
    if (request_evacuation_if_due(*segment, missing_count)) {
      continue;
    }
    (missing_count < segment->layout.parity_count ? survey.other_ids : survey.urgent_ids)
        .push_back(id);
  }
  co_return survey;
}

// Returns whether the segment is left to the collector.
bool Rebuilder::request_evacuation_if_due(const SegmentInfo& segment, uint32_t missing_count) {
  SegmentTable& table = segments_.get_table();
  const SegmentLayout& layout = segment.layout;
  if (is_abandoned(context_, layout) || segment.evacuation_cause == EvacuationCause::damaged) {
    table.report_damage(layout);
    return true;
  }
  // The count of a busy segment lacks its newest pages, and the table counts none of its own.
  // A segment without redundancy must not wait for the collector's rounds.
  const bool is_sparse =
      missing_count < layout.parity_count && segment.stream != StreamKind::segment_table &&
      !table.is_busy(layout.id) &&
      uint64_t{segment.live_page_count} * layout.get_column_count() <
          uint64_t{missing_count} * segment.contents.row_count * layout.data_width;
  // With as many devices as columns, only the failed drive's own device can take its units.
  if (!(is_sparse || table.lacks_spare_units(layout, find_missing_columns(context_, layout))) ||
      table.get_available_bytes(StreamKind::moved) == 0) {
    return false;
  }
  table.request_evacuation(layout, EvacuationCause::sparse);
  return true;
}

// Another failure ends it, since other segments may be more urgent then.
Task<> Rebuilder::rebuild_segments(std::span<const SegmentId> ids, size_t max_unit_count) {
  const uint64_t start_count = replaced_unit_count_;
  PacedJob job(context_);
  job.set_share(rebuild_share);
  TaskGroup rebuilds(context_.condition);
  for (size_t index = 0;
       index < ids.size() && replaced_unit_count_ - start_count < max_unit_count &&
       surveyed_drives_ == context_.assignment.drives;
       ++index) {
    rebuilds.spawn(rebuild_segment(ids[index], job));
    co_await context_.condition.sleep_for({});
    co_await context_.condition.wait_until(
        [&] { return rebuilds.get_running_count() < max_rebuild_count_; });
  }
  co_await rebuilds.wait_for_all();
}

Task<> Rebuilder::rebuild_segment(SegmentId id, PacedJob& job) {
  const std::optional<SegmentInfo> segment = segments_.get_table().find_segment(id);
  if (segment && !is_abandoned(context_, segment->layout)) {
    const uint64_t copied_bytes =
        co_await move_columns(*segment, find_missing_columns(context_, segment->layout), job);
    copied_bytes_ += copied_bytes;
    remaining_bytes_ = subtract_saturating(remaining_bytes_, copied_bytes);
  }
}

Task<> Rebuilder::rebalance_drives() {
  balanced_drives_ = context_.assignment.drives;
  is_balanced_ = true;
  if (std::ranges::none_of(balanced_drives_, &DriveDescription::incarnation)) {
    co_return;
  }
  SegmentTable& table = segments_.get_table();
  co_await table.load_table();
  PacedJob job(context_);
  job.set_share(rebalance_share);
  for (SegmentId id = 1;
       id < table.get_id_limit() && balanced_drives_ == context_.assignment.drives; ++id) {
    charge_work(record_visit_cost * drive_count);
    const std::optional<SegmentInfo> segment = table.find_segment(id);
    const std::optional<uint32_t> column =
        segment ? choose_rebalanced_column(segment->layout) : std::nullopt;
    if (column) {
      co_await move_columns(*segment, ColumnSet().set(*column), job);
    }
    if (id % (survey_slice_segment_count / drive_count) == 0) {
      co_await context_.condition.sleep_for({});
    }
  }
}

// A spare unit goes to the emptiest device that the segment lacks, which is then the replacement's.
std::optional<uint32_t> Rebuilder::choose_rebalanced_column(const SegmentLayout& layout) const {
  const SegmentTable& table = segments_.get_table();
  const auto units = std::span(layout.units).first(layout.get_column_count());
  const auto count_units = [&](const AllocationUnit& unit) {
    return table.get_used_unit_count(unit.drive_index);
  };
  const auto source = std::ranges::max_element(units, {}, count_units);
  const uint32_t source_count = count_units(*source);
  for (uint32_t index = 0; index < drive_count; ++index) {
    const DriveDescription& drive = balanced_drives_[index];
    const auto shares_device = [&](const AllocationUnit& unit) {
      return balanced_drives_[unit.drive_index].device_index == drive.device_index;
    };
    if (drive.incarnation > 0 && !drive.is_failed && std::ranges::none_of(units, shares_device) &&
        table.get_used_unit_count(index) + 1 + source_count / imbalance_divisor < source_count) {
      return source - units.begin();
    }
  }
  return std::nullopt;
}

Task<uint64_t> Rebuilder::move_columns(SegmentInfo segment, ColumnSet columns, PacedJob& job) {
  SegmentTable& table = segments_.get_table();
  if (segment.stream == StreamKind::journal || table.is_open(segment.layout.id)) {
    co_return 0;
  }
  SegmentLayout target = segment.layout;
  for (uint32_t column = 0; column < target.get_column_count(); ++column) {
    const std::optional<AllocationUnit> unit = columns[column] && hooks_.admit_spare_unit()
                                                   ? table.take_spare_unit(target, column)
                                                   : std::nullopt;
    columns[column] = unit.has_value();
    target.units[column] = unit.value_or(target.units[column]);
  }
  if (columns.none()) {
    co_return 0;
  }
  RestoreCounters counters;
  SegmentRestorer restorer(context_, segments_, segment, DriveCause::rebuild, job, counters);
  const RestoreResult result = co_await restorer.restore_segment(target);
  SegmentLayout layout = segment.layout;
  uint64_t copied_bytes = 0;
  for (uint32_t column = 0; column < target.get_column_count(); ++column) {
    if (!columns[column]) {
      continue;
    }
    if (result != RestoreResult::done || counters.lost_page_count > 0 ||
        is_abandoned(context_, layout)) {
      table.return_spare_unit(target.units[column]);
    } else if (table.replace_unit(layout, column, target.units[column])) {
      layout.units[column] = target.units[column];
      ++replaced_unit_count_;
      copied_bytes += counters.row_count * page_bytes;
    }
  }
  co_return copied_bytes;
}

}  // namespace dyad
