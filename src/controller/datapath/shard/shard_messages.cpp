// Validates the partner's messages (safety rule 13) and passes each to its volume. A message for a
// deleted volume or an ended epoch is normal, and is dropped.
#include "controller/datapath/shard/shard.h"
#include "enclosure/client/enclosure_witness.h"

#include "common/base/volume_scope.h"

namespace dyad {
namespace {

constexpr size_t max_repair_request_count = 16384;
constexpr size_t repair_slice_record_count = 128;

Status make_malformed_error(MirrorMessage type) {
  return make_input_error("mirror message of type {} is truncated or fails its checksum",
                          static_cast<int>(type));
}

}  // namespace

Status Shard::on_mirror_message(MirrorMessage type, Bytes body) {
  switch (type) {
    case MirrorMessage::live_record:
    case MirrorMessage::backlog_record:
    case MirrorMessage::repair_reply:
      return receive_record(type, body);
    case MirrorMessage::resync_start:
    case MirrorMessage::resync_end:
    case MirrorMessage::log_position:
      return receive_position(type, body);
    case MirrorMessage::attach:
    case MirrorMessage::record_ack:
    case MirrorMessage::resync_ack:
      return receive_lsn(type, body);
    case MirrorMessage::repair_request:
      return receive_repair_request(body);
    case MirrorMessage::forward_request:
    case MirrorMessage::forward_reply:
      return receive_forwarded(type, body);
    case MirrorMessage::forward_start:
      return forwarder_.receive_start(body);
    case MirrorMessage::forward_query:
      return forward_server_.receive_query(body);
    default:
      return make_input_error("unknown mirror message type {}", static_cast<int>(type));
  }
}

Status Shard::receive_record(MirrorMessage type, Bytes body) {
  const auto descriptor = take_struct<RecordDescriptor>(body);
  if (!descriptor || !descriptor->is_well_formed()) {
    return make_malformed_error(type);
  }
  context_.cache.index.prefetch(descriptor->volume_id, descriptor->page_index);
  if (!context_.link->verify_received_data(*descriptor, body)) {
    return make_malformed_error(type);
  }
  Volume* volume = find_volume(descriptor->volume_id);
  if (volume == nullptr) {
    return {};
  }
  activate_volume(*volume);
  const VolumeScope scope(descriptor->volume_id);
  if (type != MirrorMessage::repair_reply && volume->get_receiver() != nullptr) {
    return volume->get_receiver()->receive_record(type, *descriptor, body);
  }
  if (type == MirrorMessage::repair_reply && volume->get_owner() != nullptr) {
    volume->get_owner()->get_loader().restore_record(*descriptor, body);
  } else if (type == MirrorMessage::repair_reply) {
    // This controller sent the request before it handed the volume over.
    CachedRecord* record = volume->get_log().find_record(*descriptor);
    if (record != nullptr && record->data_state != DataState::present) {
      volume->get_log().restore_data(*record, body);
    }
  }
  return {};
}

Status Shard::receive_position(MirrorMessage type, Bytes body) {
  const auto position = take_struct<LogPosition>(body);
  if (!position) {
    return make_malformed_error(type);
  }
  Volume* volume = find_volume(position->volume_id);
  if (volume == nullptr || volume->get_epoch() != position->epoch ||
      volume->get_receiver() == nullptr) {
    return {};
  }
  // This cache is about to release records that only drives with this checkpoint have.
  const auto& witness = context_.options.access.witness;
  if (witness && position->checkpoint_lsn > volume->get_log().get_checkpoint_lsn()) {
    witness->record_marker(position->volume_id, position->checkpoint_lsn);
  }
  const VolumeScope scope(position->volume_id);
  return volume->get_receiver()->receive_position(type, *position);
}

Status Shard::receive_lsn(MirrorMessage type, Bytes body) {
  const auto message = take_struct<VolumeLsn>(body);
  if (!message) {
    return make_malformed_error(type);
  }
  Volume* volume = find_volume(message->volume_id);
  if (volume == nullptr) {
    if (type == MirrorMessage::attach) {
      early_attaches_[message->volume_id] = *message;
    }
    if (early_attaches_.size() > max_volume_count) {
      early_attaches_.erase(early_attaches_.begin());
    }
    return {};
  }
  activate_volume(*volume);
  if (type == MirrorMessage::attach) {
    volume->receive_attach(*message);
    return {};
  }
  MirrorSender* sender =
      volume->get_owner() != nullptr ? volume->get_owner()->get_sender() : nullptr;
  if (sender == nullptr || sender->get_link() == nullptr || volume->get_epoch() != message->epoch) {
    return {};
  }
  return sender->receive_ack(message->lsn, type == MirrorMessage::resync_ack);
}

Status Shard::receive_repair_request(Bytes body) {
  const auto descriptor = take_struct<RecordDescriptor>(body);
  if (!descriptor) {
    return make_malformed_error(MirrorMessage::repair_request);
  }
  if (repair_requests_.size() == max_repair_request_count) {
    return make_input_error("the partner exceeded max_repair_request_count={}",
                            max_repair_request_count);
  }
  repair_requests_.push_back(*descriptor);
  return {};
}

void Shard::answer_repair_requests() {
  for (size_t count = std::min(repair_requests_.size(), repair_slice_record_count); count > 0;
       --count) {
    const RecordDescriptor& descriptor = repair_requests_.front();
    Volume* volume = find_volume(descriptor.volume_id);
    CachedRecord* record = volume != nullptr ? volume->get_log().find_record(descriptor) : nullptr;
    if (record != nullptr && volume->get_log().verify_data(*record)) {
      context_.link->send(MirrorMessage::repair_reply, descriptor,
                          volume->get_log().get_data(*record));
    }
    repair_requests_.pop_front();
  }
}

Status Shard::receive_forwarded(MirrorMessage type, Bytes body) {
  if (type == MirrorMessage::forward_request) {
    ASSIGN_OR_RETURN(IoRequest* const request, forward_server_.receive_request(body));
    submit_request(*request, true);
    return {};
  }
  ASSIGN_OR_RETURN(IoRequest* const returned, forwarder_.receive_reply(body));
  if (returned != nullptr && has_expired(*returned, context_.reactor.get_time())) {
    complete_request(*returned, IoStatus::aborted);
  } else if (returned != nullptr) {
    route_request(*returned);
  }
  return {};
}

OutcomeMessages Shard::exchange_outcomes(const OutcomeMessages& received) {
  OutcomeMessages sent;
  for (const OutcomeQuery& query : received.queries) {
    if (find_volume(query.volume_id) != nullptr) {
      sent.replies.push_back(forward_server_.find_outcome(query));
    }
  }
  for (const OutcomeReply& reply : received.replies) {
    forwarder_.receive_relayed_reply(reply);
  }
  forwarder_.list_queries(sent);
  return sent;
}

void Shard::on_link_failure(const Status& cause) {
  events_.on_link_failure(context_.link->get_session_id(), cause);
  close_link();
}

}  // namespace dyad
