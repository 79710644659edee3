#include "enclosure/server/control_connection.h"

#include "common/link/protobuf_message.h"
#include "common/protocol/enclosure_codec.h"
#include "enclosure/server/table_replies.h"

namespace dyad::enclosure {

Status ControlConnection::handle_message(uint16_t type, Bytes body) {
  if (type != control_request_message) {
    return make_input_error("message type={} is not a control request", type);
  }
  ASSIGN_OR_RETURN(auto request, parse_protobuf<wire::EnclosureRequest>(body));
  has_request_ = true;
  begin_operation();
  const bool is_heartbeat_connection =
      get_connection_kind(get_client().channel_index) == ConnectionKind::heartbeat;
  const bool is_incremental = get_protocol_version() >= incremental_enclosure_protocol;
  const uint64_t known_generation = is_incremental ? request.known_generation() : 0;
  if (request.has_heartbeat() && is_heartbeat_connection) {
    handle_heartbeat(request.heartbeat());
  } else if (request.has_read_table()) {
    request_table(std::nullopt, known_generation);
  } else if (request.has_transaction()) {
    handle_transaction(*request.mutable_transaction(), known_generation);
  } else if (request.has_transaction_with_records() && is_incremental) {
    handle_transaction(*request.mutable_transaction_with_records(), known_generation);
  } else if (request.has_read_records() && is_incremental) {
    request_records(std::move(*request.mutable_read_records()));
  } else if (request.has_write_bytes_per_second()) {
    core_.drive_service.set_write_rate(request.write_bytes_per_second(),
                                       [this] { send_reply({}); });
  } else if (request.has_reload_faults()) {
    const Status status = core_.drives.reload_faults();
    status.ok() ? send_reply({}) : send_error(status);
  } else {
    send_error(
        make_error(StatusCode::kUnimplemented, "this connection does not support the operation"));
  }
  return {};
}

void ControlConnection::handle_close(bool is_closed_by_client) {
  core_.reservation_service.cancel_request(*this);
  // A slot has one open heartbeat connection, so this one carried the latest heartbeat.
  if (is_closed_by_client && has_posted_heartbeat_) {
    core_.mailboxes[to_index(get_client().slot)].set_disconnected(true);
  }
}

void ControlConnection::handle_transaction(wire::EnclosureRequest::Transaction& message,
                                           uint64_t known_generation) {
  auto updates = decode_reservations(*message.mutable_updates());
  auto record_changes = decode_record_changes(*message.mutable_records());
  if (!updates.ok() || !record_changes.ok()) {
    send_error(updates.ok() ? record_changes.status() : updates.status());
    return;
  }
  request_table(
      ReservationTransaction{.expected_generation = message.expected_generation(),
                             .updates = *std::move(updates),
                             .removals = {message.removals().begin(), message.removals().end()},
                             .record_changes = *std::move(record_changes)},
      known_generation);
}

void ControlConnection::request_table(std::optional<ReservationTransaction> transaction,
                                      uint64_t known_generation) {
  const auto send_table = [this, known_generation](const Status& status) {
    if (!status.ok()) {
      send_error(status);
      return;
    }
    wire::EnclosureReply reply = make_position_reply();
    add_table(core_.committer.get_durable_state().table, core_.committer.get_change_log(),
              known_generation, reply);
    send_reply(reply);
  };
  core_.reservation_service.submit_request(*this, std::move(transaction), send_table);
}

void ControlConnection::request_records(wire::EnclosureRequest::RecordQuery query) {
  core_.reservation_service.submit_request(
      *this, std::nullopt, [this, query = std::move(query)](Status status) {
        wire::EnclosureReply reply = make_position_reply();
        if (status.ok()) {
          status = add_record_page(core_.committer.get_durable_state().table, query, reply);
        }
        status.ok() ? send_reply(reply) : send_error(status);
      });
}

wire::EnclosureReply ControlConnection::make_position_reply() const {
  const StoredState& state = core_.committer.get_durable_state();
  wire::EnclosureReply reply;
  reply.set_generation(state.table.generation);
  if (get_protocol_version() >= verified_enclosure_protocol) {
    encode_position(get_position(state), *reply.mutable_position());
  }
  return reply;
}

void ControlConnection::handle_heartbeat(const wire::EnclosureRequest::Heartbeat& heartbeat) {
  if (heartbeat.payload().size() > max_heartbeat_payload_bytes) {
    send_error(make_input_error("payload_bytes={} exceeds max_heartbeat_payload_bytes={}",
                                heartbeat.payload().size(), max_heartbeat_payload_bytes));
    return;
  }
  if (get_client().boot_id != 0) {
    auto& mailbox = core_.mailboxes[to_index(get_client().slot)];
    mailbox.set_boot_id(get_client().boot_id);
    mailbox.set_heartbeat_count(mailbox.heartbeat_count() + 1);
    mailbox.set_disconnected(false);
    mailbox.set_payload(heartbeat.payload());
    core_.heartbeat_times[to_index(get_client().slot)] = core_.reactor.get_time();
    has_posted_heartbeat_ = true;
  }
  StateCommitter& committer = core_.committer;
  const uint64_t max_sequence = committer.get_cache_registry().record_sequence(
      heartbeat.cache_id(), heartbeat.cache_sequence());
  // This bounds the age of a copy of the cache that passes after a restart of the enclosure.
  constexpr uint64_t sequences_per_commit = 40;  // One second of heartbeats.
  const uint64_t stored_sequence =
      std::max(get_durable_sequence(heartbeat.cache_id()), requested_sequence_);
  if (subtract_saturating(heartbeat.cache_sequence(), stored_sequence) >= sequences_per_commit) {
    requested_sequence_ = heartbeat.cache_sequence();
    committer.commit_pending_changes();
  }
  if (heartbeat.cache_sequence() == 0 ||
      committer.get_durable_state().caches.contains(heartbeat.cache_id())) {
    send_heartbeat_reply(heartbeat.cache_id(), max_sequence);
  } else {
    committer.commit_pending_changes([this, cache_id = heartbeat.cache_id(), max_sequence] {
      send_heartbeat_reply(cache_id, max_sequence);
    });
  }
}

uint64_t ControlConnection::get_durable_sequence(CacheId cache_id) const {
  const auto& caches = core_.committer.get_durable_state().caches;
  const auto record = caches.find(cache_id);
  return record != caches.end() ? record->second.max_sequence : 0;
}

void ControlConnection::send_heartbeat_reply(CacheId cache_id, uint64_t max_cache_sequence) {
  const StoredState& state = core_.committer.get_durable_state();
  const FileSystemSpace space = core_.drives.get_space();
  wire::EnclosureReply reply;
  reply.set_generation(core_.drive_service.get_published_generation());
  reply.set_max_cache_sequence(max_cache_sequence);
  *reply.mutable_partner() = core_.mailboxes[to_index(get_partner(get_client().slot))];
  if (get_protocol_version() >= verified_enclosure_protocol) {
    encode_position(get_position(state), *reply.mutable_position());
    reply.set_durable_cache_sequence(get_durable_sequence(cache_id));
    reply.set_free_bytes(space.free_bytes);
    reply.set_file_system_bytes(space.total_bytes);
    reply.set_is_space_exhausted(space.is_exhausted);
    if (auto inventory = core_.drives.poll_inventory(state.table); inventory != sent_inventory_) {
      *reply.mutable_inventory() = *inventory;
      sent_inventory_ = std::move(inventory);
    }
    if (core_.firmware != nullptr) {
      reply.set_firmware_report(core_.firmware->encode_report());
    }
  }
  send_reply(reply);
}

void ControlConnection::send_error(const Status& error) {
  wire::EnclosureReply reply;
  reply.set_status_code(error.raw_code());
  reply.set_error_message(std::string(error.message()));
  send_reply(reply);
}

void ControlConnection::send_reply(const wire::EnclosureReply& reply) {
  send_message(control_reply_message, view_bytes(reply.SerializeAsString()));
  has_request_ = false;
  update_flow_control();
  end_operation();
}

}  // namespace dyad::enclosure
