#include "controller/store/journal_stream/journal_segment.h"

#include "common/base/work_meter.h"

namespace dyad::journal_stream {
namespace {

uint64_t get_stripe_bytes(const GroupLocation& location) {
  return location.get_fragment_count() * location.get_fragment_bytes();
}

}  // namespace

void JournalSegment::index_group(const ListedGroup& group) {
  has_groups = true;
  const auto location_index = static_cast<uint32_t>(locations.size());
  locations.push_back(group.location);
  Bytes input = view_bytes(group.listing);
  while (const auto header = take_struct<RunHeader>(input)) {
    std::vector<RecordRun>& volume_runs = runs[header->volume_id];
    if (volume_runs.empty() || volume_runs.back().epoch != header->epoch ||
        volume_runs.back().get_end_lsn() != header->first_lsn) {
      volume_runs.push_back({.epoch = header->epoch, .first_lsn = header->first_lsn});
    }
    RecordRun& run = volume_runs.back();
    run.commit_lsn = std::max(run.commit_lsn, header->commit_lsn);
    for (uint32_t index = 0; index < header->record_count; ++index) {
      const auto stored = *take_struct<StoredRecord>(input);
      const bool is_adoptable = group.is_adoptable && stored.get_payload_bytes() == page_bytes;
      run.records.push_back({stored, location_index, is_adoptable});
      adoptable_page_count += is_adoptable ? 1 : 0;
    }
    charge_work(record_visit_cost * (1 + header->record_count / 4));
  }
}

void JournalSegment::add_group(ListedGroup group) {
  has_groups = true;
  if (!group.listing.empty()) {
    index_group(group);
    unsummarized_listing_bytes += sizeof(ListingHeader) + group.listing.size();
    unsummarized_fragment_bytes += get_stripe_bytes(group.location);
    unsummarized_groups.push_back(std::move(group));
  }
}

void JournalSegment::add_summary(const SummaryPointer& summary, size_t group_count) {
  stored.last_summary = summary;
  summary_hosts.insert(summary.segment_id);
  for (; group_count > 0; --group_count) {
    const ListedGroup& group = unsummarized_groups.front();
    stored.summarized_group_count = group.location.group_index + 1;
    stored.summarized_end_offset = group.location.get_end_offset_bytes();
    unsummarized_listing_bytes -= sizeof(ListingHeader) + group.listing.size();
    unsummarized_fragment_bytes -= get_stripe_bytes(group.location);
    unsummarized_groups.pop_front();
  }
}

void JournalSegment::shrink_index() {
  for (auto& [volume_id, volume_runs] : runs) {
    for (RecordRun& run : volume_runs) {
      run.records.shrink_to_fit();
    }
  }
}

void JournalSegment::drop_summaries() {
  stored.last_summary = {};
  stored.is_sealed = 1;
  summary_hosts.clear();
  unsummarized_groups.clear();
}

}  // namespace dyad::journal_stream
