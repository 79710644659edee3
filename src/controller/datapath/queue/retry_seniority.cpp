#include "controller/datapath/queue/retry_seniority.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/fast_random.h"

namespace dyad {
namespace {

constexpr size_t entry_count = 8192;
constexpr size_t max_search_count = 128;
constexpr size_t set_size = 8;
// A retry can wait this long in a congested path.
constexpr Duration entry_retention = 2s;
constexpr Duration max_turn_duration = 20ms;
constexpr size_t max_window_reservation_count = 128;

uint64_t hash_range(const IoRequest& request) {
  return mix_bits(mix_bits(mix_bits(uint64_t{request.host_id} << 32 | request.volume_id) +
                           request.offset_bytes) +
                  request.length_bytes + static_cast<uint64_t>(request.operation));
}

uint64_t hash_range_and_data(const IoRequest& request) {
  const Bytes data(request.data, request.operation == IoOperation::write ? sector_bytes : 0);
  return mix_bits(hash_range(request) + compute_crc32c(data));
}

}  // namespace

void insert_by_seniority(RequestList& requests, IoRequest& request) {
  const TimePoint first_time = request.progress.first_arrival_time;
  IoRequest* position = nullptr;
  for (size_t count = std::min(requests.size(), max_search_count); count > 0; --count) {
    IoRequest* next = requests.get_successor(position);
    if (next->progress.first_arrival_time > first_time && !has_started_slices(*next)) {
      break;
    }
    position = next;
  }
  requests.insert_after(position, request);
}

void RetrySeniority::remember_request(const IoRequest& request, IoStatus status) {
  if (status == IoStatus::revoked) {
    return;  // A host that regains access sends a new command, which has no claim to this turn.
  }
  entries_.resize(entry_count);
  store_entry(hash_range(request), request, false);
  store_entry(hash_range_and_data(request), request,
              status == IoStatus::proof_required && !has_started_slices(request));
}

void RetrySeniority::remember_if_abandoned(const IoRequest& request) {
  if (has_association_ended(request)) {
    remember_request(request);
    ++abandoned_count_;
  }
}

void RetrySeniority::store_entry(uint64_t hash, const IoRequest& request, bool is_same_command) {
  const IoRequest::Progress& progress = request.progress;
  TimePoint first_time = progress.first_arrival_time;
  // A host that abandons a path retries before the earlier attempt has left its queue.
  if (const std::optional<Entry> other_attempt = take_entry(hash, progress.arrival_time)) {
    first_time = std::min(first_time, other_attempt->first_arrival_time);
  }
  const TimePoint expiry_time = progress.arrival_time + entry_retention;
  select_entry(hash) = {hash, first_time, expiry_time, is_same_command};
  expiry_time_ = std::max(expiry_time_, expiry_time);
}

bool RetrySeniority::restore_age(IoRequest& request) {
  const std::optional<Entry> entry = take_entries(request);
  IoRequest::Progress& progress = request.progress;
  progress.first_arrival_time = std::min(progress.first_arrival_time, progress.arrival_time);
  if (!entry) {
    return request.prior_wait >= max_hold_duration;
  }
  progress.first_arrival_time = std::min(progress.first_arrival_time, entry->first_arrival_time);
  std::erase_if(window_reservations_, [hash = hash_range(request)](const auto& reservation) {
    return reservation.range_hash == hash;
  });
  if (entry->is_same_command) {
    progress.arrival_time = std::max(entry->expiry_time - entry_retention,
                                     progress.arrival_time - max_hold_duration + min_hold_duration);
  }
  return true;
}

void RetrySeniority::promote_retries(RequestList& requests) {
  for (IoRequest* next = requests.front(); next != nullptr;) {
    IoRequest& request = *std::exchange(next, next->progress.next);
    const std::optional<Entry> entry =
        has_started_slices(request) ? std::nullopt : take_entries(request);
    if (entry && entry->first_arrival_time < request.progress.first_arrival_time) {
      request.progress.first_arrival_time = entry->first_arrival_time;
      insert_by_seniority(requests, requests.erase(request));
    }
  }
}

void RetrySeniority::reserve_turn(const IoRequest& request, TimePoint now) {
  if (now - request.progress.first_arrival_time <= 2 * max_hold_duration) {
    return;
  }
  std::erase_if(turns_, [&](const Turn& turn) { return turn.volume_id == request.volume_id; });
  turns_.push_back({.volume_id = request.volume_id,
                    .host_id = request.host_id,
                    .is_large = get_class(request) == RequestClass::large_write,
                    .first_arrival_time = request.progress.first_arrival_time,
                    .expiry_time = now + max_turn_duration});
  DEBUG_ONLY(check_invariants());
}

void RetrySeniority::reserve_window(const IoRequest& request, TimePoint now) {
  if (window_reservations_.size() < max_window_reservation_count) {
    window_reservations_.push_back({.range_hash = hash_range(request),
                                    .byte_count = request.length_bytes,
                                    .first_arrival_time = request.progress.first_arrival_time,
                                    .expiry_time = now + max_turn_duration});
  }
}

uint64_t RetrySeniority::count_reserved_bytes(const IoRequest& request, TimePoint now) {
  std::erase_if(window_reservations_,
                [&](const auto& reservation) { return now >= reservation.expiry_time; });
  const bool is_large = request.length_bytes >= large_request_bytes;
  uint64_t byte_count = 0;
  for (const WindowReservation& reservation : window_reservations_) {
    if (reservation.first_arrival_time <= request.progress.first_arrival_time &&
        (reservation.byte_count >= large_request_bytes) == is_large) {
      byte_count += reservation.byte_count;
    }
  }
  return byte_count;
}

void RetrySeniority::check_invariants() const {
  DCHECK(entries_.size() == entry_count || expiry_time_ == TimePoint::min());
  DCHECK(std::ranges::all_of(turns_, [&](const Turn& turn) {
    return std::ranges::count(turns_, turn.volume_id, &Turn::volume_id) == 1;
  }));
}

RequestClassMask RetrySeniority::claim_turn(const IoRequest& request, TimePoint now) {
  if (turns_.empty() || has_started_slices(request)) {
    return 0;
  }
  std::erase_if(turns_, [&](const Turn& turn) { return now >= turn.expiry_time; });
  const auto turn = std::ranges::find(turns_, request.volume_id, &Turn::volume_id);
  if (turn != turns_.end() && turn->host_id == request.host_id) {
    if (request.progress.first_arrival_time > turn->first_arrival_time) {
      return write_classes;  // It could make the challenged write suspect again.
    }
    turns_.erase(turn);
    return 0;
  }
  // It would take the window and the budgets that had admitted the challenged write.
  const bool is_blocked = get_class(request) == RequestClass::large_write &&
                          std::ranges::any_of(turns_, &Turn::is_large);
  return is_blocked ? make_class_mask(RequestClass::large_write) : 0;
}

RetrySeniority::Entry& RetrySeniority::select_entry(uint64_t hash) {
  const auto set = std::span(entries_).subspan(hash * set_size % entry_count, set_size);
  return *std::ranges::min_element(set, {}, [&](const Entry& entry) {
    return std::pair(entry.hash != hash, entry.expiry_time);
  });
}

std::optional<RetrySeniority::Entry> RetrySeniority::take_entries(const IoRequest& request) {
  const TimePoint now = request.progress.arrival_time;
  if (now >= expiry_time_) {
    return std::nullopt;
  }
  const std::optional<Entry> range_entry = take_entry(hash_range(request), now);
  const std::optional<Entry> exact_entry = take_entry(hash_range_and_data(request), now);
  return exact_entry ? exact_entry : range_entry;
}

std::optional<RetrySeniority::Entry> RetrySeniority::take_entry(uint64_t hash, TimePoint now) {
  Entry& entry = select_entry(hash);
  return entry.hash == hash && now < entry.expiry_time ? std::optional(std::exchange(entry, {}))
                                                       : std::nullopt;
}

}  // namespace dyad
