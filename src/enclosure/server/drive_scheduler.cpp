#include "enclosure/server/drive_scheduler.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad::enclosure {

bool DriveScheduler::add_operation(DriveOperation& operation) {
  Entry entry = make_entry(operation);
  Queue& queue = queues_[operation.range.drive_index];
  const std::lock_guard lock(queue.mutex);
  for (Entry& earlier : queue.entries) {
    if (!earlier.conflicts_with(entry)) {
      continue;
    }
    ++entry.conflict_count;
    // Priority inheritance: `entry` must not wait for the whole background queue.
    if (entry.operation_class == foreground && earlier.operation_class == background &&
        !earlier.is_started) {
      earlier.operation_class = foreground;
    }
  }
  queue.entries.push_back(entry);
  ++queue.waiting_count;
  if (entry.conflict_count > 0) {
    queue.start_entries(0);
  }
  return queue.try_start(queue.entries.back());
}

void DriveScheduler::requeue_deallocation(DriveOperation& operation) {
  const Entry remainder = make_entry(operation);
  Queue& queue = queues_[operation.range.drive_index];
  const std::lock_guard lock(queue.mutex);
  const size_t index = queue.find_index(operation);
  queue.finish_entry(index, remainder);
  queue.entries[index] = remainder;
  ++queue.waiting_count;
  queue.start_entries(index + 1);
}

void DriveScheduler::remove_operation(DriveOperation& operation) {
  Queue& queue = queues_[operation.range.drive_index];
  const std::lock_guard lock(queue.mutex);
  const size_t index = queue.find_index(operation);
  queue.finish_entry(index, {});
  queue.entries.erase(queue.entries.begin() + static_cast<ptrdiff_t>(index));
  queue.start_entries(0);
}

DriveOperation* DriveScheduler::try_merge(DriveOperation& operation, MergePredicate can_merge) {
  Queue& queue = queues_[operation.range.drive_index];
  const std::lock_guard lock(queue.mutex);
  const Entry& entry = queue.entries.back();
  if (entry.operation != &operation || entry.is_started) {
    return nullptr;  // Another reactor has changed the queue.
  }
  const auto earlier =
      std::find_if(queue.entries.rbegin() + 1, queue.entries.rend(),
                   [&](const Entry& other) { return other.conflicts_with(entry); });
  if (earlier == queue.entries.rend() || !can_merge(*earlier->operation, operation)) {
    return nullptr;
  }
  DriveOperation* merged_operation = earlier->operation;
  queue.entries.pop_back();
  --queue.waiting_count;
  return merged_operation;
}

uint64_t DriveScheduler::count_unchanging_bytes(const DriveRange& range) {
  Queue& queue = queues_[range.drive_index];
  const std::lock_guard lock(queue.mutex);
  uint64_t end_offset = range.offset_bytes + range.length_bytes;
  for (const Entry& entry : queue.entries) {
    if (entry.is_started && entry.changes_drive && entry.end_offset > range.offset_bytes) {
      end_offset = std::clamp(entry.start_offset, range.offset_bytes, end_offset);
    }
  }
  return end_offset - range.offset_bytes;
}

bool DriveScheduler::take_changed_flag(uint32_t drive_index) {
  Queue& queue = queues_[drive_index];
  const std::lock_guard lock(queue.mutex);
  return std::exchange(queue.has_changed, false);
}

DriveScheduler::Entry DriveScheduler::make_entry(DriveOperation& operation) const {
  const DriveRange& range = operation.range;
  const bool is_exempt = operation.is_redundant && operation.opcode == Opcode::write_fua;
  const Class transfer_class = operation.is_background && !is_exempt ? background : foreground;
  return {.start_offset = range.offset_bytes & ~block_mask_,
          .end_offset = (range.offset_bytes + range.length_bytes + block_mask_) & ~block_mask_,
          .operation = &operation,
          .operation_class = operation.opcode == Opcode::deallocate ? deallocation : transfer_class,
          .changes_drive = operation.changes_drive()};
}

size_t DriveScheduler::Queue::find_index(const DriveOperation& operation) const {
  const auto entry = std::ranges::find(entries, &operation, &Entry::operation);
  CHECK(entry != entries.end());
  return entry - entries.begin();
}

bool DriveScheduler::Queue::try_start(Entry& entry) {
  constexpr std::array<uint32_t, class_count> limits{UINT32_MAX, max_background_count, 1};
  uint32_t& started_count = started_counts[entry.operation_class];
  if (entry.is_started || entry.conflict_count > 0 ||
      started_count == limits[entry.operation_class]) {
    return false;
  }
  entry.is_started = true;
  ++started_count;
  --waiting_count;
  return true;
}

void DriveScheduler::Queue::start_entries(size_t first_index) {
  const std::span<Entry> all_entries(entries);
  for (const auto part : {all_entries.subspan(first_index), all_entries.first(first_index)}) {
    for (auto entry = part.begin(); entry != part.end() && waiting_count > 0; ++entry) {
      if (try_start(*entry)) {
        entry->operation->reactor->post(*entry->operation);
      }
    }
  }
  DEBUG_ONLY(check_invariants());
}

void DriveScheduler::Queue::finish_entry(size_t index, const Entry& remainder) {
  const Entry& entry = entries[index];
  DCHECK(entry.is_started);
  --started_counts[entry.operation_class];
  // A copy of the drive that lacks only failed changes is not old.
  has_changed |= entry.changes_drive && entry.operation->status == DriveStatus::ok;
  for (Entry& later : std::span(entries).subspan(index + 1)) {
    if (later.conflicts_with(entry) && !later.conflicts_with(remainder)) {
      --later.conflict_count;
    }
  }
}

void DriveScheduler::Queue::check_invariants() const {
  DCHECK_EQ(entries.size(), size_t{waiting_count} + started_counts[foreground] +
                                started_counts[background] + started_counts[deallocation]);
  DCHECK(entries.empty() ||
         (entries.front().conflict_count == 0 && waiting_count < entries.size()));
}

}  // namespace dyad::enclosure
