#include "controller/store/journal_stream/record_copier.h"

#include <absl/functional/function_ref.h>

namespace dyad::journal_stream {
namespace {

// Returns the first LSN below `end_lsn` for which a monotonic `predicate` is true, or `end_lsn`.
Lsn find_first_lsn(Lsn first_lsn, Lsn end_lsn, absl::FunctionRef<bool(Lsn)> predicate) {
  while (first_lsn < end_lsn) {
    const Lsn middle_lsn = first_lsn + (end_lsn - first_lsn) / 2;
    if (predicate(middle_lsn)) {
      end_lsn = middle_lsn;
    } else {
      first_lsn = middle_lsn + 1;
    }
  }
  return first_lsn;
}

}  // namespace

// Checkpoints end a run's first records, and later epochs void its last ones.
LiveRange find_live_range(const ReplayTest& may_replay, VolumeId volume_id, const RecordRun& run) {
  const auto is_live = [&](Lsn first_lsn, Lsn last_lsn) {
    charge_work(record_visit_cost);
    return may_replay(volume_id, run.epoch, first_lsn, last_lsn);
  };
  const Lsn last_lsn = run.get_end_lsn() - 1;
  LiveRange range{run.first_lsn, run.get_end_lsn(), is_live(run.commit_lsn, run.commit_lsn)};
  if (run.records.empty() || !is_live(run.first_lsn, last_lsn)) {
    range.first_lsn = range.end_lsn;
    return range;
  }
  if (!is_live(run.first_lsn, run.first_lsn)) {
    range.first_lsn = find_first_lsn(run.first_lsn, last_lsn,
                                     [&](Lsn lsn) { return is_live(run.first_lsn, lsn); });
  }
  if (!is_live(last_lsn, last_lsn)) {
    range.end_lsn =
        find_first_lsn(range.first_lsn, last_lsn, [&](Lsn lsn) { return !is_live(lsn, last_lsn); });
  }
  return range;
}

Task<bool> RecordCopier::copy_segment(SegmentHandle segment) {
  for (const auto& [volume_id, runs] : segment->runs) {
    for (const RecordRun& run : runs) {
      const LiveRange range = find_live_range(may_replay_, volume_id, run);
      RunHeader header{.volume_id = volume_id,
                       .epoch = run.epoch,
                       .first_lsn = range.first_lsn,
                       .commit_lsn = run.commit_lsn};
      for (bool has_more = !range.is_empty(); has_more;
           has_more = header.first_lsn < range.end_lsn) {
        const bool is_copied = co_await copy_group(segment, run, header, range.end_lsn);
        if (!is_copied) {
          co_return false;
        }
      }
    }
  }
  co_return true;
}

Task<bool> RecordCopier::copy_group(SegmentHandle segment, const RecordRun& run, RunHeader& header,
                                    Lsn end_lsn) {
  if (segment->state == JournalSegment::State::released) {
    co_return false;
  }
  const std::span<const IndexedRecord> records =
      std::span(run.records).subspan(header.first_lsn - run.first_lsn, end_lsn - header.first_lsn);
  uint32_t listing_bytes = sizeof(RunHeader);
  uint32_t data_bytes = 0;
  header.record_count = 0;
  for (const IndexedRecord& record : records) {
    const uint32_t next_listing_bytes = listing_bytes + sizeof(StoredRecord);
    const uint32_t next_data_bytes = data_bytes + record.stored.get_payload_bytes();
    if (next_listing_bytes > segments_.limits.get_max_listing_bytes() ||
        next_listing_bytes + next_data_bytes > segments_.limits.get_narrow_payload_bytes()) {
      break;
    }
    listing_bytes = next_listing_bytes;
    data_bytes = next_data_bytes;
    ++header.record_count;
  }

  std::vector<std::byte> payload(listing_bytes + data_bytes);
  bool are_all_read = true;
  {
    const SegmentPin pin(segments_.pool);
    TaskGroup reads(segments_.context.condition);
    auto listing = std::ranges::copy(view_struct(header), payload.begin()).out;
    uint32_t payload_offset = listing_bytes;
    for (const IndexedRecord& record : records.first(header.record_count)) {
      StoredRecord stored = record.stored;
      if (const uint32_t length_bytes = stored.get_payload_bytes(); length_bytes > 0) {
        stored.payload_offset = std::exchange(payload_offset, payload_offset + length_bytes);
        reads.spawn(read_record(segment, record,
                                std::span(payload).subspan(stored.payload_offset, length_bytes),
                                are_all_read));
      }
      listing = std::ranges::copy(view_struct(stored), listing).out;
    }
    co_await reads.wait_for_all();
  }
  if (are_all_read) {
    co_await appender_.append_payload(payload, listing_bytes);
    header.first_lsn += header.record_count;
    copied_record_count_ += header.record_count;
  }
  co_return are_all_read;
}

// A lost record keeps its descriptor and its checksum, so its copy is lost too.
Task<> RecordCopier::read_record(SegmentHandle segment, IndexedRecord record,
                                 MutableBytes destination, bool& are_all_read) {
  const ReadResult result =
      co_await reader_.read_record(std::move(segment), record, destination, DriveCause::collection);
  are_all_read &= result == ReadResult::intact || result == ReadResult::lost;
}

}  // namespace dyad::journal_stream
