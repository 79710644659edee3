#include "controller/store/journal_stream/group_appender.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/base/volume_scope.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad::journal_stream {
namespace {

constexpr size_t max_group_count = 24;  // In flight.
// Each failure makes a drive suspect, so this many get past two failed drives.
constexpr uint32_t max_immediate_retry_count = max_parity_count;
constexpr Duration idle_source_interval = 10ms;
// A packed and an aligned group of so many pages cost about 1.4 times their bytes.
constexpr uint64_t efficient_group_record_count = 24;
constexpr uint64_t efficient_aligned_group_record_count = 96;
constexpr int short_group_interval_factor = 4;
// Bounds the index of a segment whose records are smaller than pages.
constexpr uint64_t min_segment_bytes_per_record = page_bytes / 2;

}  // namespace

GroupAppender::GroupAppender(SegmentList& segments, bool is_for_copies)
    : segments_(segments),
      context_(segments.context),
      is_for_copies_(is_for_copies),
      gather_policy_(segments.options),
      submit_call_(context_.reactor.create_deferred_call([this] { submit_groups(); })),
      submit_timer_(context_.reactor.create_timer([this] { submit_call_->schedule(); })),
      idle_timer_(context_.reactor.create_timer([this] { state_idle_commits(); })),
      frontier_wait_(context_.condition),
      tasks_(context_.condition) {
  tasks_.spawn(complete_groups());
}

void GroupAppender::remove_source(RecordSource& source) {
  sources_.erase(source.log.get_volume_id());
  std::erase(source_queue_, &source);
  queued_count_ -= source.queued_lsn - source.submitted_lsn;
  for (const auto& group : groups_) {
    for (RecordSelection::Run& run : group->selection.get_runs()) {
      run.source = run.source == &source ? nullptr : run.source;
    }
  }
  submit_call_->schedule();
}

void GroupAppender::poll_source(RecordSource& source) {
  const Lsn last_lsn = source.log.get_last_journalable_lsn();
  if (last_lsn > source.queued_lsn) {
    has_earlier_records_ = has_earlier_records_.value_or(get_pending_record_count() > 0);
    queued_count_ += last_lsn - source.queued_lsn;
    source.queued_lsn = last_lsn;
    enqueue_source(source);
  }
}

void GroupAppender::wake_sources() {
  for (const auto& [volume_id, source] : sources_) {
    source->on_progress();
  }
}

Task<AppendedGroup> GroupAppender::append_payload(Bytes payload, uint32_t listing_bytes) {
  CHECK_LE(payload.size(), segments_.limits.get_narrow_payload_bytes());
  PayloadRequest request{.payload = payload, .listing_bytes = listing_bytes};
  requests_.push_back(&request);
  submit_call_->schedule();
  co_await context_.condition.wait_until([&] { return request.result.has_value(); });
  co_return std::move(*request.result);
}

bool GroupAppender::is_blocked() const {
  return failure_wait_ || (open_segment_ == nullptr && segments_.is_out_of_space());
}

void GroupAppender::enqueue_source(RecordSource& source) {
  if (!std::exchange(source.is_queued, true)) {
    source_queue_.push_back(&source);
  }
  submit_call_->schedule();
}

// A volume's next run is the evidence for its last one. An idle volume gets an empty run instead.
void GroupAppender::state_idle_commits() {
  for (const auto& [volume_id, source] : sources_) {
    const bool is_idle =
        !std::exchange(source->has_recent_run, false) && source->queued_lsn == source->durable_lsn;
    if (is_idle && source->stated_commit_lsn < source->log.get_commit_lsn()) {
      enqueue_source(*source);
    } else if (source->stated_commit_lsn < source->durable_lsn) {
      idle_timer_->start(idle_source_interval);
    }
  }
}

void GroupAppender::submit_groups() {
  // The failed records have left with their volumes. No retry would end the wait, and no write
  // starts during it.
  if (groups_.empty() && requests_.empty() && source_queue_.empty()) {
    end_failure_wait();
  }
  const TimePoint now = context_.reactor.get_time();
  if (const auto has_earlier_records = std::exchange(has_earlier_records_, std::nullopt)) {
    gather_policy_.note_arrival(now, *has_earlier_records);
  }
  if (groups_.size() == max_group_count || defer_short_group(now) || !is_group_due(now)) {
    return;
  }
  PayloadRequest* request = requests_.empty() ? nullptr : requests_.front();
  if (!prepare_segment(request != nullptr ? request->payload.size() : max_record_payload_bytes)) {
    return;
  }
  if (request != nullptr) {
    requests_.pop_front();
  }
  const uint64_t queued_count = queued_count_;
  submit_group(request);
  last_group_time_ = now;
  if (!requests_.empty() || !source_queue_.empty()) {
    submit_timer_->start({});  // One group is enough work for one iteration of the reactor.
  } else if (queued_count > 0) {
    gather_policy_.note_group(now, queued_count);
  }
  DEBUG_ONLY(check_invariants());
}

bool GroupAppender::defer_short_group(TimePoint now) {
  const TimePoint end_time =
      last_group_time_ + short_group_interval_factor * segments_.options.gather_interval;
  const uint64_t efficient_count = segments_.adoption_policy.prefers_aligned_groups()
                                       ? efficient_aligned_group_record_count
                                       : efficient_group_record_count;
  const bool is_deferred = is_bandwidth_short_ && requests_.empty() && !source_queue_.empty() &&
                           queued_count_ < efficient_count && now < end_time;
  if (is_deferred) {
    submit_timer_->start(end_time - now);
  }
  return is_deferred;
}

bool GroupAppender::is_group_due(TimePoint now) {
  if (requests_.empty() && source_queue_.empty()) {
    return false;
  }
  const TimePoint start_time =
      requests_.empty()
          ? std::max(retry_time_, gather_policy_.get_start_time(queued_count_, groups_.size()))
          : retry_time_;
  if (start_time > now && start_time != TimePoint::max()) {
    submit_timer_->start(start_time - now);
  }
  return start_time <= now;
}

bool GroupAppender::prepare_segment(uint32_t payload_bytes) {
  while (true) {
    if (open_segment_ == nullptr) {
      if (!segments_.can_open_segment(is_for_copies_)) {
        if (frontier_wait_.get_running_count() == 0) {
          frontier_wait_.spawn(wait_for_frontier());
        }
        return false;
      }
      open_segment_ = segments_.open_segment();
      open_segment_->is_for_copies = is_for_copies_;
      open_layout_ = segments_.pool.find_layout(open_segment_->stored.id).value();
      columns_.emplace(open_layout_, segments_.limits);
      open_record_count_ = 0;
      open_summaries_ = {};
    }
    if (choose_columns() && columns_->get_capacity_bytes() >= payload_bytes &&
        open_record_count_ < segments_.get_segment_bytes() / min_segment_bytes_per_record) {
      return true;
    }
    leave_open_segment();
  }
}

bool GroupAppender::choose_columns() {
  ColumnSet unusable_columns;
  ColumnSet suspect_columns;
  for (uint32_t column = 0; column < open_layout_.get_column_count(); ++column) {
    const AllocationUnit& unit = open_layout_.units[column];
    unusable_columns[column] = get_unit_state(context_, unit) != UnitState::available;
    suspect_columns[column] = context_.drives.is_suspect(unit.drive_index);
  }
  return columns_->avoid_columns(unusable_columns | suspect_columns) ||
         columns_->avoid_columns(unusable_columns);
}

Task<> GroupAppender::wait_for_frontier() {
  wake_sources();  // A takeover goes on without the journal if that has no space.
  co_await context_.condition.wait_until(
      [this] { return segments_.can_open_segment(is_for_copies_); });
  submit_call_->schedule();
}

void GroupAppender::leave_open_segment() {
  const SegmentHandle segment = std::exchange(open_segment_, nullptr);
  if (segment != nullptr && (groups_.empty() || groups_.back()->segment != segment)) {
    segments_.close_segment(*segment);
  }
}

void GroupAppender::submit_group(PayloadRequest* request) {
  if (spare_groups_.empty()) {
    spare_groups_.push_back(std::make_unique<Group>());
  }
  Group& group = *groups_.emplace_back(std::move(spare_groups_.back()));
  spare_groups_.pop_back();
  group.segment = open_segment_;
  group.request = request;
  group.contents.reset();
  if (request != nullptr) {
    group.image.reset(
        columns_->allocate_group(request->payload.size(), segments_.options.command_cost_bytes));
    group.image.write_payload(0, request->payload);
    group.listed = {group.image.get_location(),
                    std::string(view_text(request->payload.first(request->listing_bytes)))};
  } else {
    encode_records(group);
    group.image.write_payload(0, view_bytes(group.listed.listing));
    queued_count_ -= group.selection.get_record_count();
    submitted_count_ += group.selection.get_record_count();
    open_record_count_ += group.selection.get_record_count();
  }
  group.image.seal(open_segment_->stored.nonce, group.listed.listing.size());

  const GroupLocation& location = group.image.get_location();
  group.commands.emplace(context_, DriveCause::journal);
  for (uint32_t index = 0; index < location.get_fragment_count(); ++index) {
    group.commands->write(
        open_layout_.get_range(context_.get_geometry(), location.column_indexes[index],
                               location.get_offset_bytes(index), location.get_fragment_bytes()),
        group.image.get_fragment(index));
  }
  context_.condition.notify();
}

void GroupAppender::encode_records(Group& group) {
  AdoptionPolicy& policy = segments_.adoption_policy;
  const uint32_t width = open_layout_.data_width;
  const uint32_t page_capacity = columns_->get_aligned_page_capacity();
  const bool may_align =
      policy.prefers_aligned_groups() && policy.is_worth_aligning(page_capacity, width);
  GroupCapacity capacity{.payload_bytes = columns_->get_capacity_bytes(),
                         .listing_bytes = segments_.limits.get_max_listing_bytes()};
  if (may_align) {
    capacity.listing_bytes = std::min(capacity.listing_bytes, header_page_payload_bytes);
    capacity.page_count = page_capacity;
  }
  RecordSelection& selection = group.selection;
  selection.take_records(source_queue_, capacity);
  selection.sample_records(policy);
  if (may_align && selection.fits_header_row(width) &&
      policy.is_worth_aligning(selection.get_page_count(), width)) {
    group.image.reset(columns_->allocate_aligned_group(selection.get_page_count()));
    AlignedPayload payload(group.image);
    group.listed = selection.encode_records(group.image, &payload);
    group.contents = payload.write_summary(open_layout_, open_summaries_);
  } else {
    group.image.reset(columns_->allocate_group(selection.get_payload_bytes(),
                                               segments_.options.command_cost_bytes));
    group.listed = selection.encode_records(group.image, nullptr);
  }
}

Task<> GroupAppender::complete_groups() {
  while (true) {
    co_await context_.condition.wait_until([this] { return !groups_.empty(); });
    Group& group = *groups_.front();
    co_await group.commands->wait_for_all();
    if (group.commands->get_failed_count() == 0) {
      count_group(group);
      retire_group();
    } else {
      abandon_groups();
    }
    submit_call_->schedule();
  }
}

void GroupAppender::end_failure_wait() {
  if (failure_wait_) {
    failure_wait_.reset();
    wake_sources();
  }
}

void GroupAppender::count_group(Group& group) {
  failure_count_ = 0;
  end_failure_wait();
  ++statistics_.group_count;
  statistics_.record_count += group.selection.get_record_count();
  if (group.contents) {
    segments_.pool.extend_segment(group.segment->stored.id, *group.contents);
  }
  group.segment->add_group(std::move(group.listed));
  segments_.note_index_change();
  if (group.request != nullptr) {
    group.request->result = {group.segment, group.image.get_location()};
  }
  for (const auto& [source, header] : group.selection.get_runs()) {
    if (source != nullptr) {
      const VolumeScope scope(header.volume_id);
      CHECK_EQ(header.first_lsn, source->durable_lsn + 1);
      source->durable_lsn += header.record_count;
      source->stated_commit_lsn = header.commit_lsn;
      source->on_progress();
    }
  }
  if (!idle_timer_->is_pending()) {
    idle_timer_->start(idle_source_interval);
  }
}

void GroupAppender::abandon_groups() {
  ++statistics_.failed_group_count;
  leave_open_segment();
  while (!groups_.empty()) {
    Group& group = *groups_.front();
    if (group.request != nullptr) {
      requests_.push_back(group.request);
    }
    for (const auto& [source, header] : group.selection.get_runs()) {
      if (source != nullptr) {
        queued_count_ += header.record_count;
        source->submitted_lsn = source->durable_lsn;
        source->submitted.seek(source->durable_lsn);
        enqueue_source(*source);
      }
    }
    retire_group();
  }
  if (++failure_count_ > max_immediate_retry_count) {
    retry_time_ = context_.reactor.get_time() + store_retry_delay;
    if (!failure_wait_) {
      log_error("partition {}: cannot journal: drives failed {} groups in a row, so writes wait",
                context_.assignment.id, failure_count_);
      failure_wait_.emplace(context_, WaitCause::failed_drives);
      wake_sources();
    }
  }
}

void GroupAppender::retire_group() {
  Group& group = *spare_groups_.emplace_back(std::move(groups_.front()));
  groups_.pop_front();
  group.commands.reset();
  submitted_count_ -= group.selection.get_record_count();
  group.selection.clear();
  const SegmentHandle segment = std::move(group.segment);
  if (segment != open_segment_ && (groups_.empty() || groups_.front()->segment != segment)) {
    segments_.close_segment(*segment);
  }
}

void GroupAppender::check_invariants() const {
  DCHECK_LE(groups_.size(), max_group_count);
  DCHECK(queued_count_ == 0 || !source_queue_.empty());
  DCHECK(submitted_count_ == 0 || !groups_.empty());
  DCHECK(open_segment_ == nullptr || open_segment_->state == JournalSegment::State::open);
}

}  // namespace dyad::journal_stream
