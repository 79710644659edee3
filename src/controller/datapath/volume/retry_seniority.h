#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/checksum.h"
#include "common/base/fast_random.h"
#include "common/base/limits.h"
#include "controller/datapath/volume/request_list.h"

namespace dyad {

// A command's waits share max_hold_duration, since their sum must stay below a host's I/O timeout.
// A later wait, at the owner or after a liveness proof, gets at least this much.
constexpr Duration min_hold_duration = 25ms;

// Lets a write that was sent back, as `busy` or for a liveness proof, keep its turn. Otherwise
// every retry would start at the end of the queue, and could be sent back without limit.
class RetrySeniority {
 public:
  void remember_request(const IoRequest& request, IoStatus status = IoStatus::busy) {
    if (status == IoStatus::revoked) {
      return;  // A host that regains access sends a new command, which has no claim to this turn.
    }
    entries_.resize(entry_count);
    const uint64_t hash = hash_request(request);
    Entry& entry = select_entry(hash);
    entry = {hash, request.progress.first_arrival_time, request.progress.arrival_time + retention,
             status == IoStatus::proof_required};
    expiry_time_ = std::max(expiry_time_, request.progress.arrival_time + retention);
  }

  // Queues a new write last, and a retry behind the writes that first arrived before it.
  void enqueue_request(RequestList& writes, IoRequest& request) {
    TimePoint& arrival_time = request.progress.arrival_time;
    const std::optional<Entry> entry = take_entry(request);
    const TimePoint first_time = request.progress.first_arrival_time =
        entry ? entry->first_arrival_time : arrival_time;
    if (!entry) {
      writes.push_back(request);
      return;
    }
    if (entry->is_same_command) {
      arrival_time = std::max(entry->expiry_time - retention,
                              arrival_time - max_hold_duration + min_hold_duration);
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
  static constexpr size_t set_size = 8;
  // A retry can wait this long in a congested path.
  static constexpr Duration retention = 2s;

  struct Entry {
    uint64_t hash = 0;
    TimePoint first_arrival_time;
    TimePoint expiry_time = TimePoint::min();
    bool is_same_command = false;  // The front end submits it again, not the host.
  };

  static uint64_t hash_request(const IoRequest& request) {
    // The data tells concurrent writes of one block apart.
    const Bytes data(request.data, request.operation == IoOperation::write ? sector_bytes : 0);
    return compute_crc32c(data) +
           mix_bits(mix_bits(mix_bits(uint64_t{request.host_id} << 32 | request.volume_id) +
                             request.offset_bytes) +
                    request.length_bytes);
  }

  // Returns the entry of `hash`, or else the one of its set that expires first.
  Entry& select_entry(uint64_t hash) {
    const auto set = std::span(entries_).subspan(hash * set_size % entry_count, set_size);
    return *std::ranges::min_element(set, {}, [&](const Entry& entry) {
      return std::pair(entry.hash != hash, entry.expiry_time);
    });
  }

  std::optional<Entry> take_entry(const IoRequest& request) {
    const TimePoint now = request.progress.arrival_time;
    if (now >= expiry_time_) {
      return std::nullopt;
    }
    const uint64_t hash = hash_request(request);
    Entry& entry = select_entry(hash);
    return entry.hash == hash && now < entry.expiry_time ? std::optional(std::exchange(entry, {}))
                                                         : std::nullopt;
  }

  std::vector<Entry> entries_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace dyad
