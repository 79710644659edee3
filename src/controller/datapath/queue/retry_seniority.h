#pragma once

#include <optional>
#include <vector>

#include "controller/datapath/queue/request_list.h"

namespace dyad {

// Queues `request` behind those that first arrived before it.
void insert_by_seniority(RequestList& requests, IoRequest& request);

// Lets a request that was sent back, as `busy` or for a liveness proof, keep its turn. Otherwise
// every retry would start at the end of the queue, and could be sent back without limit.
//
// A request has two entries. One includes its data, which tells concurrent writes of one range
// apart. The other does not, because a host may change its buffer between two attempts.
class RetrySeniority {
 public:
  void remember_request(const IoRequest& request, IoStatus status = IoStatus::busy);
  // Call it before the end of a request that may have started. If its host has abandoned it, the
  // retry may be queued already, so the queues must call promote_retries.
  void remember_if_abandoned(const IoRequest& request);
  uint64_t get_abandoned_count() const { return abandoned_count_; }
  // Gives a retry the age of its first attempt. Returns false for a new request.
  bool restore_age(IoRequest& request);
  // Moves up the retries that were queued before their earlier attempts were remembered.
  void promote_retries(RequestList& requests);

  // Notes that a write was admitted, and then needed a liveness proof. If it has waited long, the
  // writes that would make it wait or need a proof again are held during the round trip.
  void reserve_turn(const IoRequest& request, TimePoint now);
  // Returns the classes of its volume that must wait because `request` would take a reserved turn.
  // If the turn is its own, the reservation ends.
  RequestClassMask claim_turn(const IoRequest& request, TimePoint now);

  // Notes that its window had room for a write which was sent back as too late to start. Later
  // writes leave that room until the retry arrives, or it would find the window full each time.
  void reserve_window(const IoRequest& request, TimePoint now);
  // Returns what earlier writes have reserved in the window of `request`.
  uint64_t count_reserved_bytes(const IoRequest& request, TimePoint now);

  void check_invariants() const;

 private:
  struct Entry {
    uint64_t hash = 0;
    TimePoint first_arrival_time;
    TimePoint expiry_time = TimePoint::min();
    bool is_same_command = false;  // The front end submits it again, not the host.
  };

  struct Turn {
    VolumeId volume_id = 0;
    HostId host_id = 0;
    bool is_large = false;
    TimePoint first_arrival_time;
    TimePoint expiry_time;
  };

  struct WindowReservation {
    uint64_t range_hash = 0;
    uint64_t byte_count = 0;
    TimePoint first_arrival_time;
    TimePoint expiry_time;
  };

  // Returns the entry of `hash`, or else the one of its set that expires first.
  Entry& select_entry(uint64_t hash);
  void store_entry(uint64_t hash, const IoRequest& request, bool is_same_command);
  // Removes both entries of the request, and returns the more specific one.
  std::optional<Entry> take_entries(const IoRequest& request);
  std::optional<Entry> take_entry(uint64_t hash, TimePoint now);

  std::vector<Entry> entries_;
  TimePoint expiry_time_ = TimePoint::min();
  uint64_t abandoned_count_ = 0;
  std::vector<Turn> turns_;  // At most one for each volume.
  std::vector<WindowReservation> window_reservations_;
};

}  // namespace dyad
