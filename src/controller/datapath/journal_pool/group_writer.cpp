#include "controller/datapath/journal_pool/group_writer.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/base/volume_scope.h"
#include "common/base/work_meter.h"
#include "controller/datapath/journal/commit_mark.h"
#include "controller/datapath/journal_pool/pool_scanner.h"

namespace dyad {
namespace {

constexpr uint32_t min_group_space_bytes = sector_bytes + page_bytes;
constexpr uint32_t max_group_bytes = sector_bytes + GroupHeader::max_record_count * page_bytes;

// The margin of an eighth of the index allows for small writes that larger ones make up for.
bool is_index_fuller_than_segment(const Segment& segment, const JournalPoolLayout& layout) {
  const uint64_t index_bytes = layout.get_index_bytes();
  return segment.appends.index_offset >
         index_bytes / 8 + index_bytes * segment.appends.group_offset / layout.segment_bytes;
}

// Returns whether one drive has both the index of `segment` and records that no index lists.
bool shares_drive_with_unindexed_records(const Segment& segment, std::span<const Segment> segments,
                                         const VolumeLayout& layout) {
  const auto get_drive_index = [&](uint64_t address) {
    return layout.map_prefix(address, sector_bytes).drive_index;
  };
  return std::ranges::any_of(segments, [&](const Segment& other) {
    return std::ranges::any_of(other.unindexed_entries, &IndexEntry::data_offset) &&
           get_drive_index(other.location.get_segment_address(0)) ==
               get_drive_index(segment.location.get_index_address(0));
  });
}

}  // namespace

GroupWriter::GroupWriter(DriveQueue& queue, const PoolAssignment& pool, SegmentAllocator& allocator)
    : layout_(pool.layout),
      port_(queue, pool.get_own_half(), *this),
      allocator_(allocator),
      index_writer_(queue, pool, allocator.get_segments(),
                    std::bind_front(&GroupWriter::complete_index_write, this)) {}

void GroupWriter::enqueue_source(GroupSource& source) {
  if (!source.is_queued && source.has_next_record()) {
    source.is_queued = true;
    sources_.push_back(source);
  }
}

void GroupWriter::remove_source(GroupSource& source) {
  std::erase(all_sources_, &source);
  if (source.is_queued) {
    sources_.erase(source);
  }
  for (uint64_t sequence = ended_group_count_; sequence < submitted_group_count_; ++sequence) {
    std::ranges::replace(get_group(sequence).sources, &source, nullptr);
  }
  for (Segment& segment : allocator_.get_segments()) {
    for (IndexEntry& entry : segment.unindexed_entries) {
      entry.source = entry.source == &source ? nullptr : entry.source;
    }
  }
}

void GroupWriter::add_commit_mark(GroupSource& source, Epoch epoch) {
  // The outage of one drive must not hide both a record and its only commit mark.
  while (prepare_active_segment() && shares_drive_with_unindexed_records(
                                         *active_, allocator_.get_segments(), port_.get_layout())) {
    close_active_segment();
  }
  if (active_ == nullptr) {
    return;
  }
  const VolumeId volume_id = source.log.get_volume_id();
  const Lsn lsn = source.durable_lsn;
  active_->unindexed_entries.push_back(
      {.descriptor = make_commit_mark(volume_id, epoch, lsn + 1, lsn),
       .source = &source,
       .marked_lsn = lsn});
  active_->add_lsn(volume_id, epoch, lsn);
  source.is_commit_mark_due = false;
  is_index_write_due_ = true;
}

void GroupWriter::write_indexes() {
  if (!std::exchange(is_index_write_due_, false)) {
    return;
  }
  // Each index write takes at least one block, so small ones fill the index while most of the
  // segment is unused. While segments are scarce, their entries wait for more, or for the next
  // tick.
  if (active_ != nullptr && allocator_.get_pressure() >= JournalPressure::over_half_full &&
      is_index_fuller_than_segment(*active_, layout_)) {
    return;
  }
  if (active_ != nullptr && !index_writer_.has_space(*active_, 0)) {
    close_active_segment();
  }
  index_writer_.write_indexes(/*repeats_failed_writes=*/false);
}

void GroupWriter::poll() {
  if (retry_time_ && port_.get_time() >= *retry_time_) {
    retry_time_.reset();
  }
  while (!sources_.empty() && !retry_time_ && port_.can_submit(1) &&
         submitted_group_count_ - ended_group_count_ < groups_.size() &&
         uncounted_bytes_ + max_group_bytes <= PoolScanner::window_bytes &&
         prepare_active_segment()) {
    submit_group();
  }
}

bool GroupWriter::tick() {
  if (active_ != nullptr && (!index_writer_.has_space(*active_, 0) ||
                             (active_->needs_erasure && allocator_.is_next_segment_erased()))) {
    close_active_segment();
  }
  return index_writer_.write_indexes(/*repeats_failed_writes=*/true) || is_retrying();
}

bool GroupWriter::prepare_active_segment() {
  if (active_ != nullptr) {
    uint32_t& offset = active_->appends.group_offset;
    const uint32_t chunk_bytes = layout_.get_chunk_bytes();
    if (offset % chunk_bytes + min_group_space_bytes > chunk_bytes) {
      offset = static_cast<uint32_t>(round_up(offset, chunk_bytes));
    }
    if (offset == layout_.segment_bytes ||
        !index_writer_.has_space(*active_, GroupHeader::max_record_count)) {
      close_active_segment();
    }
  }
  if (active_ == nullptr) {
    active_ = allocator_.activate_segment();
  }
  return active_ != nullptr;
}

void GroupWriter::close_active_segment() {
  allocator_.close_segment(*active_);
  active_ = nullptr;
}

void GroupWriter::submit_group() {
  const uint64_t sequence = submitted_group_count_++;
  Group& group = get_group(sequence);
  group = {
      .segment = active_, .offset = active_->appends.group_offset, .length_bytes = sector_bytes};
  GroupHeader& header = group.header;
  const uint32_t space_bytes = layout_.get_chunk_bytes() - group.offset % layout_.get_chunk_bytes();
  const auto has_room = [&] {
    return header.record_count < GroupHeader::max_record_count &&
           group.length_bytes + page_bytes <= space_bytes;
  };

  std::array<CachedRecord*, GroupHeader::max_record_count> records{};
  while (!sources_.empty() && has_room()) {
    GroupSource& source = sources_.pop_front();
    const VolumeScope scope(source.log.get_volume_id());
    allocator_.add_volume(source.log.get_volume_id());
    for (; source.has_next_record() && has_room(); source.submitted.advance()) {
      CachedRecord& record = *source.submitted.get_next();
      const uint32_t index = header.record_count++;
      header.descriptors[index] = record.descriptor;
      group.sources[index] = &source;
      records[index] = &record;
      group.length_bytes += record.descriptor.get_payload_bytes();
    }
    source.is_queued = false;
    enqueue_source(source);
  }

  charge_work(header.record_count * page_copy_cost);
  const MutableBytes output =
      port_.begin_write(active_->location.get_segment_address(group.offset), group.length_bytes,
                        Durability::force_unit_access, sequence);
  MutableBytes unfilled = output.subspan(sizeof(header));
  for (uint32_t index = 0; index < header.record_count; ++index) {
    const MutableBytes payload = unfilled.first(header.descriptors[index].get_payload_bytes());
    group.sources[index]->log.copy_uncommitted_data(
        *records[index], [payload](Bytes data) { std::ranges::copy(data, payload.begin()); });
    header.digests.set_digest(index, compute_record_digest(payload));
    unfilled = unfilled.subspan(payload.size());
  }
  update_checksum(header, active_->nonce, group.offset);
  std::ranges::copy(view_struct(header), output.begin());
  active_->appends.group_offset += group.length_bytes;
  active_->appends.uncounted_record_count += header.record_count;
  uncounted_bytes_ += group.length_bytes;
}

void GroupWriter::on_drive_completion(uint64_t sequence, DriveStatus status, Bytes /*data*/) {
  if (sequence < ended_group_count_) {
    return;  // The group was abandoned.
  }
  if (status != DriveStatus::ok) {
    if (status == DriveStatus::media_error) {
      ++drive_error_count_;
      if (!std::exchange(is_failing_, true)) {
        log_error("cannot journal to a segment of the pool: writes wait for another segment");
      }
    }
    abandon_uncounted_groups();
    return;
  }
  get_group(sequence).is_complete = true;
  while (ended_group_count_ < submitted_group_count_ && get_group(ended_group_count_).is_complete) {
    count_group(get_group(ended_group_count_++));
  }
}

void GroupWriter::count_group(const Group& group) {
  Segment& segment = *group.segment;
  uint32_t data_offset = group.offset + sector_bytes;
  for (uint32_t index = 0; index < group.header.record_count; ++index) {
    const RecordDescriptor& descriptor = group.header.descriptors[index];
    segment.unindexed_entries.push_back({descriptor, data_offset, group.sources[index],
                                         descriptor.lsn, group.header.digests.get_digest(index)});
    segment.add_lsn(descriptor.volume_id, descriptor.epoch, descriptor.lsn);
    data_offset += descriptor.get_payload_bytes();
    if (GroupSource* source = group.sources[index]) {
      const VolumeScope scope(descriptor.volume_id);
      CHECK_EQ(descriptor.lsn, source->durable_lsn + 1);
      source->durable_lsn = descriptor.lsn;
      source->on_progress();
    }
  }
  segment.appends.uncounted_record_count -= group.header.record_count;
  uncounted_bytes_ -= group.length_bytes;
  is_failing_ = false;
  is_index_write_due_ = true;
}

void GroupWriter::abandon_uncounted_groups() {
  for (; ended_group_count_ < submitted_group_count_; ++ended_group_count_) {
    const Group& group = get_group(ended_group_count_);
    group.segment->appends.uncounted_record_count = 0;
    for (GroupSource* source : group.sources) {
      if (source != nullptr) {
        source->submitted.retreat();
        enqueue_source(*source);
      }
    }
  }
  uncounted_bytes_ = 0;
  if (active_ != nullptr) {
    close_active_segment();
  }
  retry_time_ = port_.get_time() + drive_retry_delay;
}

// Commits must not wait for a failed drive, so the marks that it rejects go to another segment.
void GroupWriter::complete_index_write(Segment& segment, std::span<IndexEntry> entries,
                                       DriveStatus status) {
  is_index_write_due_ = true;
  if (status == DriveStatus::media_error && &segment == active_) {
    close_active_segment();
  }
  for (IndexEntry& entry : entries) {
    GroupSource* source = entry.source;
    if (source == nullptr || entry.marked_lsn <= source->marked_lsn) {
      continue;
    }
    if (status == DriveStatus::ok) {
      source->marked_lsn = entry.marked_lsn;
    } else if (status == DriveStatus::media_error) {
      ++drive_error_count_;
      source->is_commit_mark_due = true;
      entry.source = nullptr;
    }
    source->on_progress();
  }
}

void GroupWriter::check_invariants() const {
  DCHECK_LE(uncounted_bytes_, PoolScanner::window_bytes);
  DCHECK_EQ(uncounted_bytes_ == 0, submitted_group_count_ == ended_group_count_);
  DCHECK(sources_.empty() || sources_.front()->has_next_record());
  if (active_ != nullptr) {
    DCHECK_EQ(active_->state, Segment::State::active);
    DCHECK_LE(active_->appends.group_offset, layout_.segment_bytes);
  }
}

}  // namespace dyad
