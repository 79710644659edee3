#include "controller/store/destage/destage_source.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/base/work_meter.h"
#include "common/format/checksum_table.h"
#include "controller/datapath/destage/destager.h"

namespace dyad {
namespace {

constexpr size_t max_volume_merge_count = 128;
// A volume may have this many whatever the others have, so stalled merges stop no other volume.
constexpr size_t min_volume_merge_count = 4;
constexpr size_t max_merged_page_count = 4096;
constexpr Duration merge_stall_time = 250ms;

using LatestRecords = std::array<CachedRecord*, sectors_per_page>;

Lsn find_last_lsn(const LatestRecords& records) {
  Lsn lsn = 0;
  for (const CachedRecord* record : records) {
    lsn = record != nullptr ? std::max(lsn, record->descriptor.lsn) : lsn;
  }
  return lsn;
}

}  // namespace

DestageSource::DestageSource(const BlockServices& services, const PartitionCatalog& catalog,
                             StoredVolume& volume, VolumeMarker& marker, Callbacks callbacks)
    : services_(services),
      catalog_(catalog),
      volume_(volume),
      log_(volume.log),
      marker_(marker),
      adopt_page_(std::move(callbacks.adopt_page)),
      on_checkpoint_(std::move(callbacks.on_checkpoint)),
      merger_(services, catalog, volume, std::move(callbacks.on_merge_read)),
      cursor_(log_, log_.get_checkpoint_lsn()),
      cursor_lsn_(log_.get_checkpoint_lsn()),
      inserted_lsn_(cursor_lsn_),
      flushed_lsn_(cursor_lsn_),
      durable_lsn_(cursor_lsn_),
      last_write_time_(services.context.reactor.get_time()) {}

DestageHealth DestageSource::get_health() const {
  const CachedRecord* record = missing_record_ ? log_.find_record(*missing_record_) : nullptr;
  const bool is_unreadable = record != nullptr && record->data_state == DataState::unreadable &&
                             !merger_.is_abandoned(*record);
  const std::optional<uint64_t> page_index =
      is_unreadable ? std::optional<uint64_t>(record->descriptor.page_index) : stalled_page_index_;
  return {.is_stalled = page_index.has_value(), .unreadable_page_index = page_index};
}

void DestageSource::track_time(TimePoint now) {
  if (const Lsn lsn = log_.get_last_lsn(); std::exchange(observed_last_lsn_, lsn) != lsn) {
    last_write_time_ = now;
  }
  is_waiting_for_data_ = false;
  merger_.set_abandons_corrupt_records(
      has_held_for(goal_.is_partner_attached, partner_repair_timeout, now, attach_time_));
  merger_.review_reads(now);
  const PageMerger::Merge* merge = merger_.find_oldest_read();
  const bool is_stalled = merge != nullptr && now - merge->start_time >= merge_stall_time &&
                          services_.context.is_waiting_for(WaitCause::failed_drives);
  if (is_stalled && !stalled_page_index_) {
    log_error(
        "volume {}: destage waits until the block at offset_bytes={} length_bytes={} is readable, "
        "overwritten or discarded",
        log_.get_volume_id(), merge->page_index * page_bytes, page_bytes);
  }
  // A repeated read names its wait only after its first commands have failed.
  if (is_stalled || merge == nullptr || merge->page_index != stalled_page_index_) {
    stalled_page_index_ = is_stalled ? std::optional(merge->page_index) : std::nullopt;
  }
}

void DestageSource::start(const AppliedVolume& entry) {
  is_started_ = true;
  if (entry.lsn <= log_.get_commit_lsn() &&
      !volume_.assignment.record.is_cut_off(entry.epoch, entry.lsn)) {
    skipped_lsn_ = entry.lsn;
  }
}

AppliedVolume DestageSource::get_flushed_entry() const {
  return {.volume_id = log_.get_volume_id(),
          .epoch = volume_.assignment.target.epoch,
          .lsn = std::max(flushed_lsn_, skipped_lsn_),
          .family_id = volume_.placement.family_id,
          .version_id = flushed_version_id_};
}

uint64_t DestageSource::count_pending_pages() const {
  return log_.get_record_count() - cursor_.get_preceding_count() + merger_.get_merge_count();
}

bool DestageSource::has_only_reads_after(TimePoint time) const {
  const PageMerger::Merge* merge = merger_.find_oldest_read();
  return merge != nullptr && merge->start_time > time;
}

Lsn DestageSource::get_gathered_lsn() const {
  return merger_.find_first_lsn().value_or(cursor_lsn_ + 1) - 1;
}

bool DestageSource::can_start_merge(bool may_add_merges) const {
  return merger_.get_merge_count() <
         (may_add_merges ? max_volume_merge_count : min_volume_merge_count);
}

bool DestageSource::can_gather(uint64_t batch_number, bool may_add_merges) const {
  const Lsn limit_lsn = batch_number == batch_number_ ? batch_limit_lsn_ : log_.get_commit_lsn();
  return is_started_ && !is_waiting_for_data_ && !volume_.awaits_branch &&
         (merger_.has_ready_merge() ||
          (cursor_lsn_ < limit_lsn && (!is_waiting_at_barrier_ || get_merge_count() == 0) &&
           (!is_waiting_for_merges_ || can_start_merge(may_add_merges))));
}

size_t DestageSource::gather_records(DestageBatch& batch, size_t max_record_count,
                                     bool may_add_merges) {
  DCHECK(!batch.is_full());
  if (std::exchange(batch_number_, batch.number) != batch.number) {
    batch_limit_lsn_ = log_.get_commit_lsn();
  }
  missing_record_.reset();
  is_waiting_for_merges_ = false;
  is_waiting_at_barrier_ = false;
  size_t record_count = 0;
  for (; record_count < max_record_count && !batch.is_full(); ++record_count) {
    if (PageMerger::Merge* merge = merger_.find_ready_merge()) {
      if (!finish_merge(batch, *merge)) {
        break;
      }
      continue;
    }
    CachedRecord* record = cursor_.get_next();
    if (record == nullptr || record->descriptor.lsn > batch_limit_lsn_ ||
        !gather_record(batch, *record, may_add_merges)) {
      break;
    }
    const RecordDescriptor& descriptor = record->descriptor;
    cursor_lsn_ = descriptor.lsn;
    cursor_.advance();
    cursor_.prefetch_next();
    ++batch.record_count;
    if (descriptor.is_discard() && descriptor.lsn > skipped_lsn_) {
      end_slice(batch, {descriptor.page_index, descriptor.get_end_page_index()});
    }
  }
  // The LSNs before the next record are those of records that have been replaced.
  const CachedRecord* next = cursor_.get_next();
  cursor_lsn_ =
      next != nullptr ? std::min(batch_limit_lsn_, next->descriptor.lsn - 1) : batch_limit_lsn_;
  if (cursor_lsn_ >= last_merged_lsn_ && !merged_lsns_.empty()) {
    merged_lsns_ = {};
  }
  end_slice(batch, {});
  return record_count;
}

bool DestageSource::gather_record(DestageBatch& batch, CachedRecord& record, bool may_add_merges) {
  const RecordDescriptor& descriptor = record.descriptor;
  if (descriptor.lsn <= skipped_lsn_ || descriptor.is_discard()) {
    return true;
  }
  if (descriptor.is_barrier()) {
    return gather_barrier(descriptor);
  }
  if (!is_valid_key(volume_.get_key(descriptor.page_index), 1)) {
    log_error("volume {}: record lsn={} lies outside the volume", descriptor.volume_id,
              descriptor.lsn);
    return true;
  }
  const auto sector_count = std::ranges::count(
      log_.find_latest_records(descriptor.page_index, get_version_end_lsn()), &record);
  if (sector_count == sectors_per_page && !merger_.is_abandoned(record)) {
    return try_adopt_page(batch, descriptor) || gather_whole_record(batch, record);
  }
  return sector_count == 0 || gather_partial_page(batch, record, may_add_merges);
}

bool DestageSource::gather_barrier(const RecordDescriptor& barrier) {
  is_waiting_at_barrier_ = get_merge_count() > 0;
  if (is_waiting_at_barrier_) {
    return false;
  }
  const VersionId version_id = barrier.get_next_version();
  if (version_id <= volume_.version_id) {
    return true;  // A restore, or a root from before a recovery that lost records, has passed it.
  }
  if (catalog_.is_reserved_version(get_flushed_entry(), version_id)) {
    volume_.version_id = version_id;
  } else {
    log_error("volume {}: barrier lsn={} has version_id={}, which the volume's root lacks",
              barrier.volume_id, barrier.lsn, version_id);
  }
  return true;
}

// Only the sink of this epoch is known to have listed the page under this epoch's key.
bool DestageSource::try_adopt_page(DestageBatch& batch, const RecordDescriptor& descriptor) {
  const std::optional<BlockPointer> pointer =
      descriptor.epoch == volume_.assignment.target.epoch && descriptor.lsn > volume_.branch_lsn
          ? adopt_page_(descriptor)
          : std::nullopt;
  if (pointer) {
    batch.add_adopted_page(services_.pool, volume_.get_key(descriptor.page_index), *pointer);
  }
  return pointer.has_value();
}

bool DestageSource::gather_whole_record(DestageBatch& batch, CachedRecord& record) {
  const RecordDescriptor& descriptor = record.descriptor;
  const MutableBytes page = batch.add_page(volume_.get_key(descriptor.page_index), 0);
  if (descriptor.kind == RecordKind::pattern) {
    log_.copy_sectors(record, 0, page);
    volume_.cipher.encrypt(descriptor.get_volume_offset(), page, page);
  } else if (record.data_state == DataState::present) {
    volume_.cipher.encrypt(descriptor.get_volume_offset(), log_.get_data(record), page);
  }
  // It follows the copy, so it also detects a corruption of the cache during the copy.
  if (!log_.verify_data(record)) {
    batch.remove_last_page();
    missing_record_ = descriptor;
    is_waiting_for_data_ = true;
    return false;
  }
  return true;
}

bool DestageSource::gather_partial_page(DestageBatch& batch, const CachedRecord& record,
                                        bool may_add_merges) {
  const uint64_t page_index = record.descriptor.page_index;
  const Lsn lsn = record.descriptor.lsn;
  if (const auto merged = merged_lsns_.find(page_index); merged != merged_lsns_.end()) {
    const Lsn merged_lsn = merged->second;
    if (lsn >= merged_lsn) {
      merged_lsns_.erase(merged);
    }
    if (lsn <= merged_lsn) {
      return true;
    }
  }
  if (merger_.has_merge(page_index)) {
    return true;
  }
  PageContents contents;
  if (!copy_cached_sectors(page_index, contents)) {
    return false;
  }
  if (contents.known_sectors == all_sectors) {
    add_merged_page(batch, page_index, contents, lsn);
    return true;
  }
  is_waiting_for_merges_ = !can_start_merge(may_add_merges);
  if (!is_waiting_for_merges_) {
    merger_.start_merge(page_index, lsn, contents);
  }
  return !is_waiting_for_merges_;
}

bool DestageSource::finish_merge(DestageBatch& batch, PageMerger::Merge& merge) {
  // If the cursor has yet to reach all of the page's records, it may also have yet to reach a
  // discard before them, which would remove the page.
  const bool has_gathered_record =
      std::ranges::any_of(log_.find_latest_records(merge.page_index, get_version_end_lsn()),
                          [this](const CachedRecord* record) {
                            return record != nullptr && record->descriptor.lsn <= cursor_lsn_;
                          });
  if (has_gathered_record) {
    if (!copy_cached_sectors(merge.page_index, merge.contents)) {
      return false;
    }
    add_merged_page(batch, merge.page_index, merge.contents, cursor_lsn_);
  }
  merger_.end_ready_merge();
  return true;
}

bool DestageSource::copy_cached_sectors(uint64_t page_index, PageContents& contents) {
  const CachedRecord* missing_record =
      merger_.copy_cached_sectors(page_index, get_version_end_lsn(), contents);
  if (missing_record != nullptr) {
    missing_record_ = missing_record->descriptor;
    is_waiting_for_data_ = true;
  }
  return missing_record == nullptr;
}

void DestageSource::add_merged_page(DestageBatch& batch, uint64_t page_index,
                                    const PageContents& contents, Lsn visited_lsn) {
  // The ends of an unaligned discard are admitted without space, so they must not add pages (S9).
  if (contents.lost_sectors == 0 && contents.data == decltype(contents.data)()) {
    end_slice(batch, {page_index, page_index + 1});
  } else {
    volume_.cipher.encrypt(
        page_index * page_bytes, contents.data,
        batch.add_page(volume_.get_key(page_index), static_cast<uint8_t>(contents.lost_sectors)));
  }
  const Lsn merged_lsn = find_last_lsn(log_.find_latest_records(page_index, get_version_end_lsn()));
  if (merged_lsn > visited_lsn) {
    if (merged_lsns_.size() >= max_merged_page_count) {
      merged_lsns_.clear();
    }
    merged_lsns_[page_index] = merged_lsn;
    last_merged_lsn_ = std::max(last_merged_lsn_, merged_lsn);
  }
}

void DestageSource::end_slice(DestageBatch& batch, PageRange discarded_pages) {
  const bool continues_slice = !batch.slices.empty() && batch.slices.back().source == this &&
                               batch.slices.back().discarded_pages.empty();
  (continues_slice ? batch.slices.back() : batch.slices.emplace_back()) = {
      .source = this,
      .end_index = batch.entries.size(),
      .discarded_pages = discarded_pages,
      .applied_lsn = get_gathered_lsn(),
      .version_id = volume_.version_id,
      .commit_lsn = log_.get_commit_lsn()};
}

void DestageSource::insert_slice(const DestageBatch& batch, size_t first_index,
                                 const DestageBatch::Slice& slice) {
  BlockMap& map = services_.map;
  for (size_t index = first_index; index < slice.end_index; ++index) {
    const auto& [key, value] = batch.entries[index];
    map.insert(key, value);
    if (value.lost_sectors != 0 || volume_.lost_pages.get_count() > 0) {
      volume_.lost_pages.update_page(key.block_index, value.lost_sectors != 0);
    }
  }
  if (const PageRange pages = slice.discarded_pages;
      !pages.empty() && is_valid_key(volume_.get_key(pages.first), pages.size())) {
    map.discard({pages.first, volume_.placement.family_id, slice.version_id}, pages.size());
    volume_.lost_pages.remove_pages(pages);
  }
  inserted_lsn_ = slice.applied_lsn;
  inserted_version_id_ = slice.version_id;
  volume_.visible_lsn = slice.commit_lsn;
}

void DestageSource::note_durable_root() {
  durable_lsn_ = flushed_lsn_;
  write_marker();
}

void DestageSource::write_marker() {
  const Lsn lsn = log_.limit_checkpoint(durable_lsn_);
  if (is_writing_marker_ || lsn <= log_.get_checkpoint_lsn()) {
    return;
  }
  is_writing_marker_ = marker_.start_write(lsn, [this, lsn](bool is_durable) {
    is_writing_marker_ = false;
    if (is_durable) {
      log_.release_through(lsn);
      write_marker();
      on_checkpoint_();
    }
  });
}

void DestageSource::check_invariants() const {
  DCHECK_LE(log_.get_checkpoint_lsn(), durable_lsn_);
  DCHECK_LE(durable_lsn_, flushed_lsn_);
  DCHECK_LE(flushed_lsn_, inserted_lsn_);
  DCHECK_LE(inserted_lsn_, get_gathered_lsn());
  DCHECK_LE(cursor_lsn_, log_.get_commit_lsn());
  DCHECK_LE(merger_.get_merge_count(), max_volume_merge_count);
}

}  // namespace dyad
