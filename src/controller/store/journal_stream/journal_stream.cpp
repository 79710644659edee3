#include "controller/store/journal_stream/journal_stream.h"

#include "controller/store/journal_stream/page_adopter.h"
#include "controller/store/journal_stream/stream_reader.h"
#include "controller/store/journal_stream/stream_sink.h"
#include "controller/store/journal_stream/summary_writer.h"

namespace dyad {

struct JournalStream::Parts {
  Parts(StoreContext& context, SegmentPool& pool, RootCommitter& root, ReplayTest may_replay,
        const JournalStreamOptions& options)
      : segments(context, pool, root, options),
        reclaimer(segments, appender, copy_appender, reader, loader, std::move(may_replay)) {}

  journal_stream::SegmentList segments;
  journal_stream::GroupReader reader{segments};
  journal_stream::IndexLoader loader{segments, reader};
  journal_stream::GroupAppender appender{segments, /*is_for_copies=*/false};
  journal_stream::GroupAppender copy_appender{segments, /*is_for_copies=*/true};
  journal_stream::SummaryWriter summary_writer{segments, appender, copy_appender};
  journal_stream::SegmentReclaimer reclaimer;
};

JournalStream::JournalStream(StoreContext& context, SegmentPool& pool, RootCommitter& root,
                             ReplayTest may_replay, const JournalStreamOptions& options)
    : parts_(std::make_unique<Parts>(context, pool, root, std::move(may_replay), options)) {}

JournalStream::~JournalStream() = default;

void JournalStream::open() {
  parts_->segments.open();
  parts_->loader.open();
}

std::unique_ptr<JournalSink> JournalStream::create_sink(VolumeLog& log, FamilyCipher& cipher,
                                                        RecordKeyFunction get_key,
                                                        Callback<void()> on_progress) {
  return std::make_unique<journal_stream::StreamSink>(parts_->segments, parts_->appender,
                                                      parts_->reclaimer, log, cipher,
                                                      std::move(get_key), std::move(on_progress));
}

std::unique_ptr<JournalReader> JournalStream::create_reader(const VolumeLog& log,
                                                            FamilyCipher& cipher,
                                                            Callback<void()> on_progress) {
  return std::make_unique<journal_stream::StreamReader>(
      parts_->segments, parts_->loader, parts_->reader, log, cipher, std::move(on_progress));
}

Callback<std::optional<BlockPointer>(const RecordDescriptor&)> JournalStream::create_adopter(
    VolumeId volume_id) {
  return std::bind_front(&journal_stream::PageAdopter::adopt_page,
                         journal_stream::PageAdopter(parts_->segments, volume_id));
}

void JournalStream::note_checkpoint() { parts_->reclaimer.request_sweep(); }

bool JournalStream::may_release_segments() const { return parts_->reclaimer.is_sweep_pending(); }

Task<uint32_t> JournalStream::renew_segments(Duration timeout) {
  journal_stream::SegmentList& segments = parts_->segments;
  Condition& condition = segments.context.condition;
  co_await condition.wait_until([this] { return parts_->loader.is_loaded(); });
  for (const journal_stream::SegmentHandle& segment : segments.get_segments()) {
    segment->is_due_for_renewal = segment->has_groups;
  }
  parts_->reclaimer.request_sweep();
  const auto count_remaining = [&] {
    return static_cast<uint32_t>(std::ranges::count_if(
        segments.get_segments(), &journal_stream::JournalSegment::is_due_for_renewal));
  };
  const TimePoint deadline = segments.context.reactor.get_time() + timeout;
  while (count_remaining() > 0 && segments.context.reactor.get_time() < deadline) {
    co_await condition.sleep_for(store_retry_delay);
  }
  co_return count_remaining();
}

void JournalStream::set_growth_limit(uint64_t segment_count) {
  parts_->reclaimer.set_growth_limit(segment_count);
}

void JournalStream::set_space_ample(bool is_ample) {
  parts_->segments.adoption_policy.set_space_ample(is_ample);
}

void JournalStream::set_destage_busy(bool is_busy) { parts_->reclaimer.set_destage_busy(is_busy); }

void JournalStream::set_bandwidth_short(bool is_short) {
  parts_->appender.set_bandwidth_short(is_short);
}

uint64_t JournalStream::get_length_bytes() const {
  return parts_->segments.count_used_segments() * parts_->segments.get_segment_bytes();
}

JournalPressure JournalStream::get_pressure() const { return parts_->reclaimer.get_pressure(); }

bool JournalStream::is_full() const { return parts_->reclaimer.is_full(); }

bool JournalStream::is_writing() const {
  return !parts_->appender.is_blocked() && parts_->appender.get_pending_record_count() > 0;
}

Lsn JournalStream::get_urgent_lsn(VolumeId volume_id) const {
  return parts_->reclaimer.get_urgent_lsn(volume_id);
}

uint32_t JournalStream::get_needed_segment_count() const {
  const journal_stream::SegmentList& segments = parts_->segments;
  const uint32_t pending_count =
      segments.estimate_segment_count(parts_->appender.get_pending_record_count());
  constexpr uint32_t copy_count = 1;
  return pending_count + copy_count + 2 * segments.options.frontier_segment_count -
         segments.get_frontier_count();
}

JournalStreamStatistics JournalStream::get_statistics() const {
  JournalStreamStatistics statistics = parts_->appender.get_statistics();
  statistics.copied_record_count = parts_->reclaimer.get_copied_record_count();
  return statistics;
}

void JournalStream::check_invariants() const {
  parts_->segments.check_invariants();
  parts_->appender.check_invariants();
}

}  // namespace dyad
