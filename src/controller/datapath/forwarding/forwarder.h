#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "common/base/index_table.h"
#include "controller/datapath/forwarding/forwarding_context.h"
#include "controller/datapath/forwarding/outcome_messages.h"
#include "controller/datapath/forwarding/outstanding_forward.h"

namespace dyad {

// The most requests and bytes that one shard has outstanding at its partner.
constexpr uint32_t max_forwarded_request_count = 1024;
constexpr uint32_t extra_reservation_request_count = 32;
constexpr uint64_t get_max_forwarded_bytes(const ShardOptions& options) {
  return uint64_t{2} * options.transfer_limit_bytes;
}

// The requests that the owner is likely to delay have this much beside the window, so that they
// neither hold the window nor wait for it.
constexpr uint64_t get_extra_forwarded_bytes(const ShardOptions& options) {
  return options.transfer_limit_bytes;
}

// Returns whether the forwarding window can have `request_count` requests of `byte_count` bytes,
// the last of which is an `operation`. Reservation commands have room beyond that of the writes
// which they may have to stop.
inline bool fits_forwarding_window(const ForwardingContext& shard, IoOperation operation,
                                   size_t request_count, uint64_t byte_count) {
  const uint32_t extra_count =
      is_reservation_operation(operation) ? extra_reservation_request_count : 0;
  return request_count <= max_forwarded_request_count + extra_count &&
         byte_count <= get_max_forwarded_bytes(shard.options) +
                           uint64_t{extra_count} * max_encoded_reservations_bytes;
}

// Sends the requests that arrive on a non-preferred path to the volume's owner.
//
// Invariant: while the shard has a link, the owner owes a reply for every outstanding request.
class Forwarder {
 public:
  explicit Forwarder(const ForwardingContext& shard) : shard_(shard) {}

  // The next three take the same `round_time` for one request.
  bool can_forward(const IoRequest& request, TimePoint round_time) const;
  // Returns whether the request would take a part of the window that is kept for others: for
  // heartbeats, for small requests, for those that the owner does not delay, or for the one that
  // has waited longest. A request that does not fit may become that one.
  bool needs_reserved_space(const IoRequest& request, TimePoint round_time);
  void forward_request(IoRequest& request, const VolumeAssignment& assignment,
                       TimePoint round_time);
  Status receive_start(Bytes body);

  // Completes the request. If the partner did not execute it because it no longer owns the volume
  // or because it throttles it, this may return the request instead, to be routed again.
  StatusOr<IoRequest*> receive_reply(Bytes body);

  // Call it when the link has closed. A request whose outcome is not tracked gets `busy`.
  void abandon_requests();
  bool has_interrupted_requests() const {
    return shard_.link == nullptr && requests_.get_used_count() > 0;
  }
  // Completes each interrupted request for which `resolve_status` returns a status.
  void resolve_requests(
      absl::FunctionRef<std::optional<IoStatus>(OutstandingForward&)> resolve_status);
  // Call it when a link has opened. Asks the owner for the replies to the interrupted requests.
  void query_outcomes();
  // Without a link, the mailboxes carry the queries for the interrupted conditional requests.
  void list_queries(OutcomeMessages& messages) const;
  void receive_relayed_reply(const OutcomeReply& reply);

  void check_invariants() const;

 private:
  // One volume's requests of one class.
  using LaneId = std::pair<VolumeId, RequestClass>;
  // A lane's turn ends when its waiter is forwarded, or when a request has expired at the owner, as
  // those of a limited or stalled volume do.
  struct TurnEnd {
    TimePoint time;
    TimePoint expiry_time = TimePoint::min();  // Of the last such request.
  };
  struct Waiter {
    LaneId lane_id;
    TimePoint start_time;
    TimePoint check_time;  // When its request was last seen.
    uint64_t transfer_bytes = 0;
    uint64_t bulk_bytes = 0;
  };

  bool has_recent_expiry(const IoRequest& request, TimePoint round_time) const;
  bool uses_extra_bytes(const IoRequest& request, TimePoint round_time) const;
  bool leaves_reserved_space(const IoRequest& request, const Waiter* waiter) const;
  TurnEnd& end_turn(const IoRequest& request, TimePoint now);
  std::optional<OutcomeQuery> make_relayed_query(uint32_t request_index) const;
  IoRequest& remove_request(uint32_t request_index);

  const ForwardingContext shard_;
  IndexTable<OutstandingForward> requests_;
  std::map<LaneId, TurnEnd> turn_ends_;
  std::optional<Waiter> oldest_waiter_;
  uint64_t last_request_id_ = 0;
  uint64_t outstanding_extra_bytes_ = 0;  // The next two exclude these requests.
  uint64_t outstanding_bytes_ = 0;
  uint64_t outstanding_bulk_bytes_ = 0;
  uint32_t outstanding_bulk_count_ = 0;
};

}  // namespace dyad
