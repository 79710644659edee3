#include "controller/failover/outcome_relay.h"

namespace dyad {
namespace {

// Of queries, and of replies, in one heartbeat. Together they take less than 1 KiB.
constexpr size_t max_relayed_count = 16;

OutcomeQuery decode_query(const wire::OutcomeQuery& query) {
  return {.volume_id = query.volume_id(),
          .request_index = query.request_index(),
          .session_id = query.session_id(),
          .request_id = query.request_id()};
}

void encode_query(const OutcomeQuery& query, wire::OutcomeQuery& output) {
  output.set_volume_id(query.volume_id);
  output.set_request_index(query.request_index);
  output.set_session_id(query.session_id);
  output.set_request_id(query.request_id);
}

OutcomeMessages decode_messages(const wire::RelayedOutcomes& outcomes) {
  OutcomeMessages messages;
  for (const wire::OutcomeQuery& query : outcomes.queries()) {
    messages.queries.push_back(decode_query(query));
  }
  for (const wire::OutcomeReply& reply : outcomes.replies()) {
    OutcomeReply& decoded = messages.replies.emplace_back(OutcomeReply{
        .query = decode_query(reply.query()), .miscompare_offset = reply.miscompare_offset()});
    if (reply.has_status()) {
      const bool is_known = reply.status() <= static_cast<uint32_t>(IoStatus::max);
      decoded.status = is_known ? static_cast<IoStatus>(reply.status()) : IoStatus::busy;
    }
  }
  return messages;
}

}  // namespace

void OutcomeRelay::exchange_messages(ShardSet& shards,
                                     const wire::ControllerReport& partner_report) {
  const bool is_due = may_have_queries_ || !queries_.empty() || !replies_.empty() ||
                      !partner_report.relayed_outcomes().queries().empty();
  if (!is_due || std::exchange(is_exchanging_, true)) {
    return;
  }
  may_have_queries_ = false;
  shards.exchange_outcomes(decode_messages(partner_report.relayed_outcomes()),
                           [this](OutcomeMessages sent) { adopt_messages(std::move(sent)); });
}

void OutcomeRelay::adopt_messages(OutcomeMessages messages) {
  is_exchanging_ = false;
  // A request that waits for its commit must not keep the others out of the mailbox.
  std::ranges::copy(messages.repeated_queries, std::back_inserter(messages.queries));
  messages.queries.resize(std::min(messages.queries.size(), max_relayed_count));
  messages.replies.resize(std::min(messages.replies.size(), max_relayed_count));
  if (messages.queries != queries_ || messages.replies != replies_) {
    queries_ = std::move(messages.queries);
    replies_ = std::move(messages.replies);
    on_change_();
  }
}

void OutcomeRelay::add_messages(wire::ControllerReport& report) const {
  for (const OutcomeQuery& query : queries_) {
    encode_query(query, *report.mutable_relayed_outcomes()->add_queries());
  }
  for (const OutcomeReply& reply : replies_) {
    wire::OutcomeReply& output = *report.mutable_relayed_outcomes()->add_replies();
    encode_query(reply.query, *output.mutable_query());
    if (reply.status) {
      output.set_status(static_cast<uint32_t>(*reply.status));
    }
    output.set_miscompare_offset(reply.miscompare_offset);
  }
}

}  // namespace dyad
