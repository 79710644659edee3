#include "controller/store/journal_stream/summary_writer.h"

namespace dyad::journal_stream {

SummaryWriter::SummaryWriter(SegmentList& segments, GroupAppender& appender,
                             GroupAppender& copy_appender)
    : segments_(segments),
      appender_(appender),
      copy_appender_(copy_appender),
      tasks_(segments.context.condition) {
  tasks_.spawn(write_summaries());
}

SegmentHandle SummaryWriter::find_due_segment() const {
  const auto& segments = segments_.get_segments();
  const auto segment = std::ranges::find_if(segments, [this](const SegmentHandle& candidate) {
    if (candidate->state == JournalSegment::State::closed) {
      return candidate->has_groups && !candidate->stored.is_sealed;
    }
    return candidate->state == JournalSegment::State::open &&
           (candidate->unsummarized_fragment_bytes >= segments_.options.summary_interval_bytes ||
            candidate->unsummarized_listing_bytes >= get_max_summary_bytes());
  });
  return segment != segments.end() ? *segment : nullptr;
}

Task<> SummaryWriter::write_summaries() {
  while (true) {
    const uint64_t version = segments_.get_index_version();
    const SegmentHandle segment = find_due_segment();
    if (segment == nullptr) {
      co_await segments_.context.condition.wait_until(
          [&] { return segments_.get_index_version() != version; });
    } else {
      co_await write_summary(segment);
    }
  }
}

Task<> SummaryWriter::write_summary(SegmentHandle segment) {
  using enum JournalSegment::State;
  Summary summary{.previous = segment->stored.last_summary};
  size_t summary_bytes = sizeof(SummaryPointer);
  for (const ListedGroup& group : segment->unsummarized_groups) {
    summary_bytes += sizeof(ListingHeader) + group.listing.size();
    if (summary_bytes > get_max_summary_bytes()) {
      break;
    }
    summary.groups.push_back(group);
  }
  if (!summary.groups.empty()) {
    const std::string payload = encode_summary(summary);
    GroupAppender& appender = segment->is_for_copies ? copy_appender_ : appender_;
    const AppendedGroup host = co_await appender.append_payload(view_bytes(payload), 0);
    if (segment->stored.is_sealed || segment->state == released ||
        host.segment->state == released) {
      co_return;
    }
    segment->add_summary({.segment_id = host.segment->stored.id, .location = host.location},
                         summary.groups.size());
  }
  segment->stored.is_sealed = segment->state == closed && segment->unsummarized_groups.empty();
  segments_.publish_section();
}

}  // namespace dyad::journal_stream
