#pragma once

#include <vector>

#include "base/checksum.h"
#include "base/fast_random.h"
#include "base/limits.h"
#include "volume/request_list.h"

namespace dyad {

// Lets a write that was sent back, as `busy` or for a liveness proof, keep its turn. Otherwise
// every retry would start at the end of the queue, and could be sent back without limit.
class RetrySeniority {
 public:
  void remember_write(const IoRequest& request) {
    entries_.resize(entry_count);
    const uint64_t hash = hash_write(request);
    Entry& entry = entries_[hash % entry_count];
    // If the newer of two colliding requests won, they could take each other's turn without end.
    if (request.progress.arrival_time < entry.expiry_time && entry.hash != hash &&
        entry.first_arrival_time <= request.progress.first_arrival_time) {
      return;
    }
    entry = {hash, request.progress.first_arrival_time, request.progress.arrival_time + retention};
    expiry_time_ = std::max(expiry_time_, request.progress.arrival_time + retention);
  }

  // Queues a new write last, and a retry behind the writes that first arrived before it.
  void enqueue_write(RequestList& writes, IoRequest& request) {
    const TimePoint first_time = request.progress.first_arrival_time =
        take_first_arrival_time(request);
    if (first_time == request.progress.arrival_time) {
      writes.push_back(request);
      return;
    }
    IoRequest* position = nullptr;
    for (size_t count = std::min(writes.size(), max_search_count);
         count > 0 && writes.get_successor(position)->progress.first_arrival_time <= first_time;
         --count) {
      position = writes.get_successor(position);
    }
    writes.insert_after(position, request);
  }

 private:
  static constexpr size_t entry_count = 4096;
  static constexpr size_t max_search_count = 128;
  static constexpr Duration retention = 4 * max_hold_duration;

  struct Entry {
    uint64_t hash = 0;
    TimePoint first_arrival_time;
    TimePoint expiry_time = TimePoint::min();
  };

  static uint64_t hash_write(const IoRequest& request) {
    // The data tells concurrent writes of one block apart.
    const Bytes data(request.data, request.operation == IoOperation::write ? sector_bytes : 0);
    return compute_crc32c(data) +
           mix_bits(mix_bits(mix_bits(uint64_t{request.host_id} << 32 | request.volume_id) +
                             request.offset_bytes) +
                    request.length_bytes);
  }

  TimePoint take_first_arrival_time(const IoRequest& request) {
    const TimePoint now = request.progress.arrival_time;
    if (now >= expiry_time_) {
      return now;
    }
    const uint64_t hash = hash_write(request);
    Entry& entry = entries_[hash % entry_count];
    return entry.hash == hash && now < entry.expiry_time
               ? std::exchange(entry, {}).first_arrival_time
               : now;
  }

  std::vector<Entry> entries_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace dyad
