// Decides when the next group begins. It does no I/O and reads no clock.
//
// A group of one record costs at least four times its bytes, so under load the stream gathers. It
// is loaded while records arrive before earlier ones are durable, which a host with one write in
// flight never causes. Hosts with a few in flight stop sending until their commit. If two groups in
// a row end that way at the same size, the following ones begin at that size.
//
// A group is durable only after those before it, and on a busy disk each command delays the others.
// So behind two groups in flight, only a full one begins.
#pragma once

#include <algorithm>

#include "controller/datapath/journal/journal_sink.h"
#include "controller/store/journal_stream/journal_options.h"

namespace dyad::journal_stream {

class GatherPolicy {
 public:
  explicit GatherPolicy(const JournalStreamOptions& options)
      : interval_(options.gather_interval), idle_timeout_(options.gather_idle_timeout) {}

  // Call it once for the records that arrived in one iteration of the reactor.
  void note_arrival(TimePoint now, bool has_earlier_records) {
    idle_time_ = now + idle_timeout_;
    if (has_earlier_records) {
      load_end_time_ = now + interval_;
    }
  }

  // Large writes wait for the commit of those that are queued, so gathering would only idle the
  // drives.
  void note_waiting_bulk() { is_bulk_waiting_ = true; }

  // Call it for each group that takes all queued records.
  void note_group(TimePoint now, uint64_t record_count) {
    interval_end_time_ = now + interval_;
    is_bulk_waiting_ = false;
    if (now >= idle_time_) {
      const bool is_repeated = record_count > 1 && record_count == queue_depth_;
      early_group_count_ = is_repeated ? max_early_group_count : 0;
      queue_depth_ = record_count;
    } else if (early_group_count_ > 0) {
      --early_group_count_;
    } else {
      queue_depth_ = 0;
    }
  }

  TimePoint get_start_time(uint64_t queued_count, size_t pending_group_count = 0) const {
    if (pending_group_count >= max_partial_group_count && queued_count < full_group_record_count) {
      return TimePoint::max();
    }
    const uint64_t full_count = early_group_count_ > 0 ? queue_depth_ : full_group_record_count;
    return queued_count >= full_count || (is_bulk_waiting_ && queued_count >= slice_record_count)
               ? TimePoint::min()
               : std::min({idle_time_, load_end_time_, interval_end_time_});
  }

 private:
  // More would save little, and one volume could reach the limit of its sink while it gathers.
  static constexpr uint64_t full_group_record_count = JournalSink::max_pending_record_count / 2;
  static constexpr uint64_t slice_record_count = 16;
  static constexpr size_t max_partial_group_count = 2;
  // The next group gathers again, to detect a higher load.
  static constexpr uint32_t max_early_group_count = 16;

  const Duration interval_;
  const Duration idle_timeout_;
  TimePoint idle_time_ = TimePoint::min();
  TimePoint load_end_time_ = TimePoint::min();
  TimePoint interval_end_time_ = TimePoint::min();
  uint64_t queue_depth_ = 0;  // The size of the last group that waited for idle_timeout_.
  uint32_t early_group_count_ = 0;
  bool is_bulk_waiting_ = false;
};

}  // namespace dyad::journal_stream
