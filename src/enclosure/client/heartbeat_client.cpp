#include "enclosure/client/heartbeat_client.h"

#include "enclosure/client/request_queue.h"

namespace dyad {
namespace {

StatusOr<HeartbeatReply> decode_reply(const StatusOr<wire::EnclosureReply>& reply) {
  RETURN_IF_ERROR(reply.status());
  const auto& partner = reply->partner();
  const uint64_t durable_sequence = reply->durable_cache_sequence();
  return HeartbeatReply{.generation = reply->generation(),
                        .max_cache_sequence = reply->max_cache_sequence(),
                        .partner = {.boot_id = partner.boot_id(),
                                    .heartbeat_count = partner.heartbeat_count(),
                                    .disconnected = partner.disconnected(),
                                    .payload = partner.payload()},
                        .durable_cache_sequence =
                            durable_sequence != 0 ? std::optional(durable_sequence) : std::nullopt};
}

}  // namespace

HeartbeatClient::HeartbeatClient(Reactor& reactor, const EnclosureAccess& access)
    : queue_(std::make_unique<enclosure::RequestQueue>(reactor, access,
                                                       enclosure::ConnectionKind::heartbeat)) {}

HeartbeatClient::~HeartbeatClient() = default;

void HeartbeatClient::exchange_heartbeat(const Heartbeat& heartbeat,
                                         Callback<void(StatusOr<HeartbeatReply>)> on_reply) {
  wire::EnclosureRequest request;
  auto& message = *request.mutable_heartbeat();
  message.set_cache_id(heartbeat.cache_id);
  message.set_cache_sequence(heartbeat.cache_sequence);
  message.set_payload(heartbeat.payload);
  queue_->send_request(request, [this, on_reply = std::move(on_reply)](const auto& reply) mutable {
    StatusOr<HeartbeatReply> result = decode_reply(reply);
    if (result.ok()) {
      result->enclosure_boot_id = queue_->get_enclosure_boot_id();
    }
    on_reply(std::move(result));
  });
}

}  // namespace dyad
