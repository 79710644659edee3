#include "controller/datapath/conversion/volume_copier.h"

#include "common/base/check.h"
#include "common/base/volume_scope.h"
#include "common/format/checksum_table.h"
#include "common/format/pattern.h"

namespace dyad {
namespace {

// Host requests wait while a step copies its pages.
constexpr size_t follow_step_record_count = 32;
constexpr size_t max_batch_discard_count = 256;
constexpr size_t max_changed_page_read_count = 64;
constexpr size_t max_cursor_read_count = 32;
constexpr uint64_t max_cursor_read_page_count = 1024;
// A batch costs a commit of the target, so one that is neither full nor awaited gathers this long.
constexpr Duration batch_interval = 50ms;

// Of the controller's drive work, while hosts wait. The hosts' work on extents is not measured, so
// there is also a minimum rate, in the unit of compute_drive_cost.
constexpr double conversion_share = 0.25;
constexpr uint64_t min_cost_per_second = 16 * mib;
constexpr uint64_t transfers_per_page = 2;

// The copy is given up once it has held the checkpoint back for this long: because of a fault, or
// for any reason.
constexpr Duration fault_timeout = 400ms;
constexpr Duration stall_timeout = 30s;

Duration compute_duration(uint64_t amount, uint64_t amount_per_second) {
  return Duration(Duration(1s).count() * amount / amount_per_second);
}

}  // namespace

VolumeCopier::VolumeCopier(const CopierServices& services, VolumeLog& log,
                           const VolumeAssignment& assignment, std::unique_ptr<CopySource> source,
                           std::unique_ptr<CopyTarget> target)
    : reactor_(services.reactor),
      converted_bytes_(services.converted_bytes),
      max_bytes_per_second_(services.max_bytes_per_second),
      log_(log),
      assignment_(assignment),
      source_(std::move(source)),
      target_(std::move(target)),
      job_(services.jobs),
      next_step_time_(reactor_.get_time()),
      durable_cursor_(assignment.record.conversion_cursor),
      next_page_index_(durable_cursor_),
      records_(log, log.get_checkpoint_lsn()),
      durable_lsn_(log.get_checkpoint_lsn()),
      followed_lsn_(durable_lsn_) {
  job_.set_share(conversion_share);
  update_checkpoint_limit();
  tasks_.spawn(run_copy());
}

void VolumeCopier::tick() {
  condition_.notify();
  check_stall();
  DEBUG_ONLY(check_invariants());
}

void VolumeCopier::check_stall() {
  const TimePoint now = reactor_.get_time();
  const bool is_stalled = log_.get_destaged_lsn() > log_.get_checkpoint_limit();
  const bool has_fault = has_failed_follow_ || target_->is_blocked() || source_->bypasses_drive();
  if (target_->has_lost_blocks()) {
    failure_ = "the store may have lost blocks of the copy";
  } else if (has_held_for(is_stalled && has_fault, fault_timeout, now, fault_start_time_)) {
    failure_ = "a drive fails, a record is unreadable, or the pool has no space";
  } else if (has_held_for(is_stalled, stall_timeout, now, stall_start_time_)) {
    failure_ = "it has stopped the volume's checkpoint";
  }
}

void VolumeCopier::update_checkpoint_limit() {
  const Lsn lsn =
      read_limits_.empty() ? durable_lsn_ : std::min(durable_lsn_, *read_limits_.begin());
  if (lsn > log_.get_checkpoint_limit()) {
    has_failed_follow_ = false;
    stall_start_time_.reset();
    fault_start_time_.reset();
  }
  log_.set_checkpoint_limit(lsn);
}

Task<> VolumeCopier::run_copy() {
  co_await condition_.sleep_for({});
  co_await target_->open(/*is_resumed=*/durable_cursor_ != 0);
  if (target_->has_lost_blocks()) {
    co_return;
  }
  if (durable_cursor_ == 0) {
    open_builder_->add_discard({0, get_page_count()});
  }
  tasks_.spawn(follow_records());
  tasks_.spawn(advance_cursor());
  co_await write_batches();
}

Task<> VolumeCopier::write_batches() {
  for (TimePoint due_time = reactor_.get_time();;) {
    co_await condition_.wait_until([&] {
      const bool has_progress = !has_written_batch_ || get_gathered_lsn() > durable_lsn_ ||
                                get_gathered_cursor() > durable_cursor_;
      const bool is_needed = is_awaited_ || log_.get_destaged_lsn() > durable_lsn_;
      return !has_room(Origin::cursor) || !has_room(Origin::follower) ||
             (has_progress && (is_needed || reactor_.get_time() >= due_time));
    });
    due_time = reactor_.get_time() + batch_interval;
    BatchBuilder& builder = *open_builder_;
    open_builder_ = &builders_[open_builder_ == builders_.data() ? 1 : 0];
    builder.batch.lsn = get_gathered_lsn();
    const uint64_t cursor = get_gathered_cursor();
    condition_.notify();

    co_await target_->write_batch(builder.batch);
    durable_lsn_ = builder.batch.lsn;
    durable_cursor_ = cursor;
    has_written_batch_ = true;
    builder.clear();
    update_checkpoint_limit();
  }
}

// A resize adds only zeros, so the cursor ends at whatever size it finds.
Task<> VolumeCopier::advance_cursor() {
  constexpr uint64_t limited_reads_per_second = 50;
  const uint64_t read_page_count =
      max_bytes_per_second_ != 0
          ? std::clamp<uint64_t>(max_bytes_per_second_ / limited_reads_per_second / page_bytes, 1,
                                 CopySource::max_read_page_count)
          : CopySource::max_read_page_count;
  while (next_page_index_ < get_page_count()) {
    co_await wait_for_budget(0);
    const std::optional<WrittenPages> written =
        co_await source_->find_written_pages({next_page_index_, get_page_count()});
    if (!written) {
      co_await condition_.sleep_for(drive_retry_delay);
      continue;
    }
    for (PageRange rest : written->ranges) {
      while (!rest.empty()) {
        const PageRange pages = rest.intersect({rest.first, rest.first + read_page_count});
        co_await wait_for_budget(pages.size());
        next_page_index_ = rest.first = pages.end;
        tasks_.spawn(copy_written_pages(pages));
      }
    }
    next_page_index_ = written->end_index;
  }
  next_page_index_ = conversion_end_cursor;
}

Task<> VolumeCopier::wait_for_budget(uint64_t page_count) {
  for (Duration delay;; co_await condition_.sleep_for(delay)) {
    // Beside hosts that wait, further reads would only lengthen the drives' queues.
    co_await condition_.wait_until([&] {
      return assignment_.conversion->may_advance &&
             (copied_indexes_.empty() ||
              (!job_.must_yield() && copied_indexes_.size() < max_cursor_read_count &&
               reading_page_count_ + page_count <= max_cursor_read_page_count));
    });
    // The follower must not have to wait for space.
    const WriteSpace space =
        target_->find_space(page_count + reading_page_count_ + builders_[0].batch.pages.size() +
                            builders_[1].batch.pages.size());
    if (space == WriteSpace::full) {
      failure_ = "the pool is full";
    }
    const TimePoint now = reactor_.get_time();
    delay = space == WriteSpace::available ? std::min(job_.get_delay(now), next_step_time_ - now)
                                           : drive_retry_delay;
    if (delay <= Duration()) {
      const uint64_t cost = compute_drive_cost(1, transfers_per_page * page_count * page_bytes);
      job_.charge_step(cost);
      next_step_time_ = now + compute_duration(cost, min_cost_per_second);
      co_await condition_.sleep_for(
          max_bytes_per_second_ != 0
              ? compute_duration(page_count * page_bytes, max_bytes_per_second_)
              : Duration());
      co_return;
    }
  }
}

Task<> VolumeCopier::copy_written_pages(PageRange pages) {
  copied_indexes_.insert(pages.first);
  reading_page_count_ += pages.size();
  co_await read_into_batch(pages, Origin::cursor);
  reading_page_count_ -= pages.size();
  converted_bytes_ += pages.size() * page_bytes;
  copied_indexes_.erase(pages.first);
}

Task<> VolumeCopier::follow_records() {
  for (bool is_waiting = false;;
       co_await condition_.sleep_for(is_waiting ? drive_retry_delay : Duration())) {
    const auto can_follow = [this] {
      return followed_lsn_ < log_.get_commit_lsn() && has_room(Origin::follower) &&
             changed_pages_.size() < max_changed_page_read_count;
    };
    co_await condition_.wait_until(can_follow);
    const VolumeScope scope(log_.get_volume_id());
    is_waiting = false;
    for (size_t count = 0; count < follow_step_record_count && can_follow(); ++count) {
      const CachedRecord* record = records_.get_next();
      if (record == nullptr || record->descriptor.lsn > log_.get_commit_lsn()) {
        followed_lsn_ = log_.get_commit_lsn();  // Later records have replaced the others.
      } else if (follow_record(record->descriptor)) {
        followed_lsn_ = record->descriptor.lsn;
        records_.advance();
      } else {
        is_waiting = true;
        has_failed_follow_ |= record->data_state == DataState::unreadable;
        break;
      }
    }
    condition_.notify();
  }
}

bool VolumeCopier::follow_record(const RecordDescriptor& descriptor) {
  const PageRange pages =
      PageRange{descriptor.page_index, descriptor.get_end_page_index()}.intersect(
          {0, get_page_count()});
  if (descriptor.kind == RecordKind::zero_range && !pages.empty()) {
    open_builder_->add_discard(pages);
  }
  if (!descriptor.has_sectors() || pages.empty() || changed_pages_.contains(pages.first)) {
    return true;
  }
  if (descriptor.sector_count == sectors_per_page) {
    std::array<std::byte, page_bytes> data;
    return add_page(pages.first, data, {.unknown = all_sectors}, Origin::follower);
  }
  changed_pages_[pages.first] = descriptor.lsn;
  tasks_.spawn(copy_changed_page(pages.first));
  return true;
}

Task<> VolumeCopier::copy_changed_page(uint64_t page_index) {
  co_await read_into_batch({page_index, page_index + 1}, Origin::follower);
  changed_pages_.erase(page_index);
}

Task<> VolumeCopier::read_into_batch(PageRange pages, Origin origin) {
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(pages.size() * page_bytes);
  while (!pages.empty()) {
    const MutableBytes data(buffer.get(), pages.size() * page_bytes);
    std::vector<SourceSectors> results(pages.size());
    const auto limit = read_limits_.insert(log_.get_destaged_lsn());
    update_checkpoint_limit();
    co_await source_->read_pages(pages.first, data, results);
    co_await condition_.sleep_for({});
    co_await condition_.wait_until([&] { return has_room(origin); });
    for (size_t index = 0; !pages.empty(); ++index, ++pages.first) {
      const VolumeScope scope(log_.get_volume_id());
      if (!add_page(pages.first, data.subspan(index * page_bytes, page_bytes), results[index],
                    origin)) {
        break;
      }
    }
    read_limits_.erase(limit);
    update_checkpoint_limit();
    if (!pages.empty()) {
      has_failed_follow_ |= origin == Origin::follower;
      co_await condition_.sleep_for(drive_retry_delay);
    }
  }
}

bool VolumeCopier::add_page(uint64_t page_index, MutableBytes data, SourceSectors sectors,
                            Origin origin) {
  const PageLookup lookup = log_.read_sectors(page_index * page_bytes, data);
  // No host can write the sectors past the volume's end, so they must never be lost.
  const uint64_t used_bytes =
      std::min<uint64_t>(assignment_.target.size_bytes - page_index * page_bytes, page_bytes);
  const SectorMask stored_sectors =
      lookup.uncached_sectors & make_sector_mask(0, used_bytes / sector_bytes);
  if (lookup.data_state != DataState::present || (stored_sectors & sectors.unknown) != 0) {
    return false;
  }
  const SectorMask lost_sectors = stored_sectors & sectors.lost;
  std::ranges::fill(data.subspan(used_bytes), std::byte{});
  visit_sector_runs(lost_sectors, [&](size_t offset_bytes, size_t length_bytes) {
    std::ranges::fill(data.subspan(offset_bytes, length_bytes), std::byte{});
  });
  charge_work(page_copy_cost);
  if (lost_sectors != 0 || find_pattern(data) != 0U) {
    open_builder_->add_page(page_index, data, lost_sectors);
    ++(origin == Origin::cursor ? open_builder_->copied_count : open_builder_->followed_count);
  } else if (origin == Origin::follower) {
    // Only a record turns a page into zeros, so the cursor need not discard one.
    open_builder_->add_discard({page_index, page_index + 1});
  }
  return true;
}

bool VolumeCopier::has_room(Origin origin) const {
  const BatchBuilder& builder = *open_builder_;
  return origin == Origin::cursor ? builder.copied_count < target_->get_batch_page_count()
                                  : builder.followed_count < target_->get_batch_page_count() &&
                                        builder.batch.discards.size() < max_batch_discard_count;
}

uint64_t VolumeCopier::get_page_count() const {
  return divide_round_up(assignment_.target.size_bytes, page_bytes);
}

uint64_t VolumeCopier::get_gathered_cursor() const {
  return copied_indexes_.empty() ? next_page_index_ : *copied_indexes_.begin();
}

Lsn VolumeCopier::get_gathered_lsn() const {
  Lsn lsn = followed_lsn_;
  for (const auto& [page_index, record_lsn] : changed_pages_) {
    lsn = std::min(lsn, record_lsn - 1);
  }
  return lsn;
}

void VolumeCopier::check_invariants() const {
  DCHECK_LE(log_.get_checkpoint_limit(), durable_lsn_);
  DCHECK_LE(durable_lsn_, get_gathered_lsn());
  DCHECK_LE(followed_lsn_, log_.get_commit_lsn());
  DCHECK_LE(durable_cursor_, get_gathered_cursor());
  DCHECK_LE(assignment_.record.conversion_cursor, durable_cursor_);
}

}  // namespace dyad
