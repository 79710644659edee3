#pragma once

#include "controller/datapath/forwarding/forwarder.h"
#include "controller/frontend/common/buffer_pool.h"

namespace dyad {

// The owner's end of forwarding: a front end whose host is the partner.
class ForwardServer {
 public:
  explicit ForwardServer(const ForwardingContext& shard) : shard_(shard) {}

  // Call it when a link has opened.
  void begin_session();
  // Returns the request to execute. Its completion sends the reply.
  StatusOr<IoRequest*> receive_request(Bytes body);
  Status receive_query(Bytes body);
  // The status is `busy` if this boot has no record of the request's session.
  OutcomeReply find_outcome(const OutcomeQuery& query) const;
  // Call it for a request from the partner that has new records, before any of them is sent.
  static void announce_start(IoRequest& request, Lsn first_lsn, Lsn last_lsn, bool is_last_slice);

  // Ends the forwarding session: its writes that have no LSN yet never get one (safety rule 12).
  void abort_requests();

  void check_invariants() const;

 private:
  struct ForwardedRequest : IoRequest {
    ForwardServer* server = nullptr;
    uint32_t local_index = 0;
    std::optional<uint32_t> partner_index;  // Empty if no reply is due.
    std::optional<uint32_t> outcome_index;  // Empty unless it has an entry in outcomes_.
    Buffer buffer;
    std::atomic<TimePoint> session_deadline;
  };

  // The last tracked request of a request_index. The partner reuses the index only once it no
  // longer needs that outcome.
  struct TrackedOutcome {
    SessionId session_id = 0;
    uint64_t request_id = 0;
    ForwardedRequest* pending_request = nullptr;  // Null once the next two are set.
    IoStatus status = IoStatus::busy;
    uint32_t miscompare_offset = 0;
  };

  Status validate_request(const ForwardRequest& message, Bytes data) const;
  const TrackedOutcome* find_tracked_outcome(const OutcomeQuery& query) const;
  void track_outcome(ForwardedRequest& request, uint32_t partner_index, uint64_t request_id);
  void expect_reply(ForwardedRequest& request, uint32_t partner_index);
  void send_reply(ForwardedRequest& request);

  const ForwardingContext shard_;
  BufferPool buffers_;
  IndexTable<ForwardedRequest> requests_;
  std::vector<TrackedOutcome> outcomes_;  // By the partner's request_index.
  std::deque<SessionId> session_ids_;     // The latest sessions of this boot.
  uint32_t outstanding_count_ = 0;
  uint64_t outstanding_bytes_ = 0;
};

}  // namespace dyad
