#pragma once

#include "common/protocol/controller_report.pb.h"
#include "controller/datapath/shard/shard_set.h"

namespace dyad {

// Carries the shards' OutcomeMessages through the mailboxes. A host whose forwarded
// compare-and-write or reservation command has lost its mirror session then learns the outcome,
// even if no further session opens.
class OutcomeRelay {
 public:
  // `on_change` runs when the mailbox has new messages to carry.
  explicit OutcomeRelay(Callback<void()> on_change) : on_change_(std::move(on_change)) {}

  // Call it when a shard reports that it may have queries.
  void note_queries() { may_have_queries_ = true; }
  // Passes the partner's messages to the shards, and collects theirs. Call it for each heartbeat.
  void exchange_messages(ShardSet& shards, const wire::ControllerReport& partner_report);
  void add_messages(wire::ControllerReport& report) const;

 private:
  void adopt_messages(OutcomeMessages messages);

  Callback<void()> on_change_;
  std::vector<OutcomeQuery> queries_;
  std::vector<OutcomeReply> replies_;
  bool may_have_queries_ = false;
  bool is_exchanging_ = false;
};

}  // namespace dyad
