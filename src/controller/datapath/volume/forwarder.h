#pragma once

#include "common/base/index_table.h"
#include "controller/datapath/volume/shard_context.h"

namespace dyad {

// The most requests and bytes that one shard has outstanding at its partner.
constexpr uint32_t max_forwarded_request_count = 1024;
constexpr uint64_t get_max_forwarded_bytes(const ShardOptions& options) {
  return uint64_t{2} * options.transfer_limit_bytes;
}

// Returns whether the forwarding window can have `request_count` requests of `byte_count` bytes,
// the last of which is an `operation`. Reservation commands have room beyond that of the writes
// which they may have to stop.
inline bool fits_forwarding_window(const ShardContext& shard, IoOperation operation,
                                   size_t request_count, uint64_t byte_count) {
  const uint32_t extra_count =
      is_reservation_operation(operation) && shard.link->supports_revocation() ? 32 : 0;
  return request_count <= max_forwarded_request_count + extra_count &&
         byte_count <= get_max_forwarded_bytes(shard.options) +
                           uint64_t{extra_count} * max_encoded_reservations_bytes;
}

// Sends the requests that arrive on a non-preferred path to the volume's owner.
class Forwarder {
 public:
  explicit Forwarder(ShardContext& shard) : shard_(shard) {}

  bool can_forward(const IoRequest& request) const;
  // Returns whether a bulk request would take the part of the window that is kept for small ones.
  bool exceeds_bulk_window(const IoRequest& request) const;
  void forward_request(IoRequest& request);

  // Completes the request. If the partner did not execute it because it no longer owns the volume
  // or because it throttles it, this may return the request instead, to be routed again.
  StatusOr<IoRequest*> receive_reply(Bytes body);

  // Answers the outstanding requests with `busy`. Repeating a write here could make it take effect
  // twice without its host's knowledge.
  void abandon_requests();

  void check_invariants() const;

 private:
  IoRequest& remove_request(uint32_t request_index);

  ShardContext& shard_;
  IndexTable<IoRequest*> requests_;
  uint64_t outstanding_bytes_ = 0;
  uint64_t outstanding_bulk_bytes_ = 0;
};

}  // namespace dyad
