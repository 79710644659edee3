#pragma once

#include "controller/datapath/volume/forwarder.h"
#include "controller/frontend/common/buffer_pool.h"

namespace dyad {

// The owner's end of forwarding: a front end whose host is the partner.
class ForwardServer {
 public:
  explicit ForwardServer(ShardContext& shard) : shard_(shard) {}

  // Returns the request to execute. Its completion sends the reply.
  StatusOr<IoRequest*> receive_request(Bytes body);

  // Ends the forwarding session: its writes that have no LSN yet never get one (safety rule 12).
  void abort_requests();

  void check_invariants() const;

 private:
  struct ForwardedRequest : IoRequest {
    ForwardServer* server = nullptr;
    uint32_t local_index = 0;
    std::optional<uint32_t> partner_index;  // Empty if no reply is due.
    Buffer buffer;
    std::atomic<TimePoint> session_deadline;
  };

  Status validate_request(const ForwardRequest& message, Bytes data) const;
  void send_reply(ForwardedRequest& request);

  ShardContext& shard_;
  BufferPool buffers_;
  IndexTable<ForwardedRequest> requests_;
  uint32_t outstanding_count_ = 0;
  uint64_t outstanding_bytes_ = 0;
};

}  // namespace dyad
