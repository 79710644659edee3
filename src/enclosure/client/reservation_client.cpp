#include "enclosure/client/reservation_client.h"

#include "common/protocol/enclosure_codec.h"
#include "enclosure/client/request_queue.h"

namespace dyad {
namespace {

using enclosure::RequestQueue;

StatusOr<ReservationTable> decode_table(StatusOr<wire::EnclosureReply> reply) {
  RETURN_IF_ERROR(reply.status());
  ReservationTable table{.generation = reply->generation(), .drive_bytes = reply->drive_bytes()};
  ASSIGN_OR_RETURN(table.reservations,
                   enclosure::decode_reservations(*reply->mutable_reservations()));
  return table;
}

RequestQueue::ReplyCallback make_table_decoder(ReservationClient::TableCallback on_reply) {
  return [on_reply = std::move(on_reply)](StatusOr<wire::EnclosureReply> reply) mutable {
    on_reply(decode_table(std::move(reply)));
  };
}

RequestQueue::ReplyCallback make_status_decoder(Callback<void(Status)> on_reply) {
  return [on_reply = std::move(on_reply)](const auto& reply) mutable { on_reply(reply.status()); };
}

}  // namespace

ReservationClient::ReservationClient(Reactor& reactor, const EnclosureAccess& access)
    : queue_(std::make_unique<RequestQueue>(reactor, access,
                                            enclosure::ConnectionKind::reservation)) {}

ReservationClient::~ReservationClient() = default;

void ReservationClient::reconnect(BootId new_boot_id) { queue_->reconnect(new_boot_id); }

void ReservationClient::read_table(TableCallback on_reply) {
  wire::EnclosureRequest request;
  request.set_read_table(true);
  queue_->send_request(request, make_table_decoder(std::move(on_reply)));
}

void ReservationClient::compare_and_swap(const ReservationTransaction& transaction,
                                         TableCallback on_reply) {
  wire::EnclosureRequest request;
  auto& message = *request.mutable_transaction();
  message.set_expected_generation(transaction.expected_generation);
  enclosure::encode_reservations(transaction.updates, *message.mutable_updates());
  message.mutable_removals()->Add(transaction.removals.begin(), transaction.removals.end());
  queue_->send_request(request, make_table_decoder(std::move(on_reply)));
}

void ReservationClient::set_write_rate(uint64_t bytes_per_second, Callback<void(Status)> on_reply) {
  wire::EnclosureRequest request;
  request.set_write_bytes_per_second(bytes_per_second);
  queue_->send_request(request, make_status_decoder(std::move(on_reply)));
}

void ReservationClient::reload_faults(Callback<void(Status)> on_reply) {
  wire::EnclosureRequest request;
  request.set_reload_faults(true);
  queue_->send_request(request, make_status_decoder(std::move(on_reply)));
}

}  // namespace dyad
