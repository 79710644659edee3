#include "admin/provision/enclosure_session.h"

#include "common/config/stored_config.h"

namespace dyad {

StatusOr<EnclosureSession> EnclosureSession::open(const Endpoint& enclosure,
                                                  const std::string& secret) {
  EnclosureSession session;
  ASSIGN_OR_RETURN(session.loop_, create_event_loop(IoBackend::epoll));
  session.client_ = std::make_unique<ReservationClient>(
      *session.loop_, EnclosureAccess{.endpoint = enclosure, .secret = secret});
  return session;
}

StatusOr<ReservationTable> EnclosureSession::read_table() {
  return wait_for_reply([&](auto on_reply) { client_->read_table(std::move(on_reply)); });
}

Status EnclosureSession::commit_transaction(const ReservationTransaction& transaction) {
  const auto send_request = [&](auto on_reply) {
    client_->compare_and_swap(transaction, std::move(on_reply));
  };
  return wait_for_reply(send_request).status();
}

StatusOr<ReservationTable> EnclosureSession::wait_for_reply(
    Callback<void(ReservationClient::TableCallback)> send_request) {
  StatusOr<ReservationTable> table;
  send_request([&](StatusOr<ReservationTable> reply) {
    table = std::move(reply);
    loop_->stop();
  });
  loop_->run();
  return table;
}

StatusOr<wire::ArrayConfig> decode_array_config(const ReservationTable& table) {
  const auto system_volume = table.reservations.find(system_volume_id);
  StatusOr<wire::ArrayConfig> config = system_volume != table.reservations.end()
                                           ? decode_stored_config(system_volume->second.value)
                                           : absl::NotFoundError("");
  if (!config.ok()) {
    return make_error(StatusCode::kFailedPrecondition, "the drives hold no array");
  }
  RETURN_IF_ERROR(validate_array_config(*config, table.drive_bytes));
  return config;
}

}  // namespace dyad
