#include "enclosure/client/request_queue.h"
#include "common/base/check.h"
#include "common/protocol/enclosure_codec.h"
#include "enclosure/client/enclosure_witness.h"

namespace dyad::enclosure {

RequestQueue::RequestQueue(Reactor& reactor, const EnclosureAccess& access, ConnectionKind kind)
    : reactor_(reactor),
      connection_(reactor, access, make_channel_index(kind), max_control_reply_bytes, *this) {}

void RequestQueue::send_request(const wire::EnclosureRequest& request, ReplyCallback on_reply) {
  std::string body = request.SerializeAsString();
  if (body.size() > max_control_message_bytes) {
    reactor_.post([lifetime = connection_.watch_lifetime(), body_bytes = body.size(),
                   on_reply = std::move(on_reply)]() mutable {
      if (!lifetime.expired()) {
        on_reply(make_input_error("a request of {} bytes exceeds max_control_message_bytes={}",
                                  body_bytes, max_control_message_bytes));
      }
    });
    return;
  }
  unsent_requests_.push_back(std::move(body));
  callbacks_.push_back(std::move(on_reply));
  if (connection_.is_ready()) {
    send_queued_requests();
  }
  DEBUG_ONLY(check_invariants());
}

void RequestQueue::send_queued_requests() {
  for (const std::string& body : unsent_requests_) {
    connection_.send_control_request(view_bytes(body));
  }
  unsent_requests_.clear();
}

void RequestQueue::on_ready() { send_queued_requests(); }

Status RequestQueue::on_reply(uint16_t type, Bytes body) {
  wire::EnclosureReply reply;
  if (type != control_reply_message || callbacks_.empty() ||
      !reply.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_input_error("unexpected or malformed reply with type={}", type);
  }
  if (EnclosureWitness* witness = connection_.get_witness()) {
    witness->record_position(reply.has_position()
                                 ? decode_position(reply.position())
                                 : StorePosition{.generation = reply.generation()});
    if (reply.has_partner()) {  // It answers a heartbeat.
      witness->record_space({.free_bytes = reply.free_bytes(),
                             .total_bytes = reply.file_system_bytes(),
                             .is_exhausted = reply.is_space_exhausted()});
    }
    if (reply.has_partner()) {
      witness->record_firmware_report(std::move(*reply.mutable_firmware_report()));
    }
    if (reply.has_inventory()) {
      witness->record_inventory(std::unique_ptr<wire::DriveInventory>(reply.release_inventory()));
    }
  }
  ReplyCallback callback = std::move(callbacks_.front());
  callbacks_.pop_front();
  if (reply.status_code() == 0) {
    callback(std::move(reply));
  } else {
    callback(Status(static_cast<StatusCode>(reply.status_code()), reply.error_message()));
  }
  return {};
}

void RequestQueue::on_failure(const Status& cause) {
  unsent_requests_.clear();
  const auto lifetime = connection_.watch_lifetime();
  for (ReplyCallback& callback : std::exchange(callbacks_, {})) {
    if (!lifetime.expired()) {
      callback(cause);
    }
  }
}

void RequestQueue::check_invariants() const {
  DCHECK_EQ(unsent_requests_.size(), connection_.is_ready() ? 0 : callbacks_.size());
}

}  // namespace dyad::enclosure
