#include "controller/datapath/mirror/record_windows.h"

namespace dyad {
namespace {

constexpr int64_t fairness_bytes = 32 * kib;

}  // namespace

bool RecordWindows::can_send_backlog(bool is_congested) const {
  if (get_record_count() == max_record_count) {
    return false;
  }
  if (is_congested && is_full(congestion_)) {
    return 8 * backlog_count_ < backlog_share_;
  }
  return backlog_count_ < backlog_share_ || (may_backlog_grow_ && !is_full(bulk_));
}

void RecordWindows::record_send(bool is_backlog, TimePoint now) {
  DCHECK_LT(get_record_count(), max_record_count);
  congestion_.begin_request(page_bytes);
  const auto start_bytes = static_cast<uint32_t>(bulk_.begin_request(page_bytes));
  records_[sent_count_++ % max_record_count] = {now, start_bytes, is_backlog};
  backlog_count_ += is_backlog ? 1 : 0;
}

void RecordWindows::record_receipt(uint64_t received_count, TimePoint now) {
  for (; received_count_ < received_count; ++received_count_) {
    const SentRecord& record = records_[received_count_ % max_record_count];
    backlog_count_ -= record.is_backlog ? 1 : 0;
    bulk_.complete_request(page_bytes, record.start_bytes, now - record.time);
    // All shards see the same queue. A small window discounts it, so that the sizes even out.
    const auto size_bytes = static_cast<int64_t>(congestion_.get_size_bytes());
    congestion_.complete_request(
        page_bytes, record.start_bytes,
        (now - record.time) / 1024 * (1024 * size_bytes / (size_bytes + fairness_bytes)));
  }
}

void RecordWindows::check_invariants() const {
  DCHECK_LE(backlog_count_, get_record_count());
  DCHECK_EQ(bulk_.get_in_flight_bytes(), get_record_count() * page_bytes);
}

}  // namespace dyad
