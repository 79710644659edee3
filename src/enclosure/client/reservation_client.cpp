#include "enclosure/client/reservation_client.h"

#include "common/protocol/enclosure_codec.h"
#include "enclosure/client/request_queue.h"

namespace dyad {
namespace {

using enclosure::RequestQueue;

StatusOr<TableUpdate> decode_table_update(StatusOr<wire::EnclosureReply> reply) {
  if (absl::IsUnimplemented(reply.status())) {
    return make_input_error("the enclosure has no keyed records: upgrade it to release 2.0");
  }
  RETURN_IF_ERROR(reply.status());
  TableUpdate update{
      .table = {.generation = reply->generation(), .drive_bytes = reply->drive_bytes()},
      .is_delta = reply->is_delta()};
  ASSIGN_OR_RETURN(update.table.reservations,
                   enclosure::decode_reservations(*reply->mutable_reservations()));
  ASSIGN_OR_RETURN(update.table.records, RecordSet::decode_records(reply->mirrored_records()));
  ASSIGN_OR_RETURN(update.record_changes,
                   enclosure::decode_record_changes(*reply->mutable_records()));
  if (reply->volume_ids_size() != reply->markers_size()) {
    return make_input_error("a reply has {} volume IDs and {} markers", reply->volume_ids_size(),
                            reply->markers_size());
  }
  update.markers.reserve(static_cast<size_t>(reply->markers_size()));
  for (int index = 0; index < reply->markers_size(); ++index) {
    update.markers.emplace_back(reply->volume_ids(index), reply->markers(index));
  }
  return update;
}

RequestQueue::ReplyCallback make_table_decoder(ReservationClient::TableCallback on_reply) {
  return [on_reply = std::move(on_reply)](StatusOr<wire::EnclosureReply> reply) mutable {
    StatusOr<TableUpdate> update = decode_table_update(std::move(reply));
    update.ok() ? on_reply(std::move(update->table)) : on_reply(update.status());
  };
}

StatusOr<RecordPage> decode_record_page(StatusOr<wire::EnclosureReply> reply) {
  RETURN_IF_ERROR(reply.status());
  RecordPage page{.generation = reply->generation(), .has_more = reply->has_more_records()};
  for (wire::RecordEntry& entry : *reply->mutable_records()) {
    page.records.emplace_back(std::move(*entry.mutable_key()), std::move(*entry.mutable_value()));
  }
  return page;
}

wire::EnclosureRequest encode_transaction(const ReservationTransaction& transaction) {
  wire::EnclosureRequest request;
  auto& message = transaction.record_changes.empty() ? *request.mutable_transaction()
                                                     : *request.mutable_transaction_with_records();
  message.set_expected_generation(transaction.expected_generation);
  enclosure::encode_reservations(transaction.updates, *message.mutable_updates());
  message.mutable_removals()->Add(transaction.removals.begin(), transaction.removals.end());
  enclosure::encode_record_changes(transaction.record_changes, *message.mutable_records());
  return request;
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
  queue_->send_request(encode_transaction(transaction), make_table_decoder(std::move(on_reply)));
}

void ReservationClient::read_changes(uint64_t known_generation, UpdateCallback on_reply) {
  wire::EnclosureRequest request;
  request.set_read_table(true);
  request.set_known_generation(known_generation);
  queue_->send_request(
      request, [on_reply = std::move(on_reply)](StatusOr<wire::EnclosureReply> reply) mutable {
        on_reply(decode_table_update(std::move(reply)));
      });
}

// The reply does not repeat the transaction. But a new format level can erase records, which only
// the enclosure lists.
void ReservationClient::commit_changes(ReservationTransaction transaction,
                                       UpdateCallback on_reply) {
  wire::EnclosureRequest request = encode_transaction(transaction);
  const bool is_result_known = permits_records(transaction.updates).value_or(true);
  request.set_known_generation(transaction.expected_generation + (is_result_known ? 1 : 0));
  queue_->send_request(
      request, [transaction = std::move(transaction),
                on_reply = std::move(on_reply)](StatusOr<wire::EnclosureReply> reply) mutable {
        StatusOr<TableUpdate> update = decode_table_update(std::move(reply));
        if (update.ok() && update->is_delta) {
          update->table.reservations.merge(transaction.updates);
          std::erase_if(transaction.record_changes,
                        [](const auto& change) { return !is_mirrored_key(change.first); });
          update->record_changes.merge(transaction.record_changes);
        }
        on_reply(std::move(update));
      });
}

void ReservationClient::read_records(RecordTable table, const RecordRange& range,
                                     Callback<void(StatusOr<RecordPage>)> on_reply) {
  wire::EnclosureRequest request;
  wire::EnclosureRequest::RecordQuery& query = *request.mutable_read_records();
  query.set_table(static_cast<uint32_t>(table));
  query.set_begin_key(range.begin_key);
  query.set_end_key(range.end_key);
  query.set_max_count(range.max_count);
  query.set_is_descending(range.is_descending);
  queue_->send_request(
      request, [on_reply = std::move(on_reply)](StatusOr<wire::EnclosureReply> reply) mutable {
        on_reply(decode_record_page(std::move(reply)));
      });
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
