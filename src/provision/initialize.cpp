#include "provision/initialize.h"

#include "config/array_config.h"
#include "enclosure_client/reservation_client.h"
#include "io/event_loop.h"

namespace dyad {
namespace {

bool is_permanent_error(const Status& status) {
  return absl::IsAlreadyExists(status) || absl::IsInvalidArgument(status) ||
         absl::IsUnauthenticated(status);
}

// Recognizes the caller's own transaction, whose reply was lost, by the array's random UUID.
bool holds_array(const ReservationTable& table, const wire::ArrayConfig& config) {
  const auto system_volume = table.reservations.find(system_volume_id);
  wire::ArrayConfig stored_config;
  return system_volume != table.reservations.end() &&
         stored_config.ParseFromString(system_volume->second.value) &&
         stored_config.uuid() == config.uuid();
}

Status attempt_initialization(EventLoop& loop, ReservationClient& client,
                              const wire::ArrayConfig& config) {
  StatusOr<ReservationTable> table;
  const auto on_reply = [&](StatusOr<ReservationTable> reply) {
    table = std::move(reply);
    loop.stop();
  };
  client.read_table(on_reply);
  loop.run();
  RETURN_IF_ERROR(table.status());
  if (table->generation != 0) {
    return holds_array(*table, config)
               ? Status()
               : make_error(StatusCode::kAlreadyExists, "the enclosure already holds an array");
  }
  RETURN_IF_ERROR(validate_array_config(config, table->drive_bytes));
  client.compare_and_swap(build_initial_transaction(config), on_reply);
  loop.run();
  return table.status();
}

}  // namespace

Status initialize_array(const Endpoint& enclosure, const std::string& secret,
                        const wire::ArrayConfig& config, Duration timeout) {
  ASSIGN_OR_RETURN(const std::unique_ptr<EventLoop> loop, create_event_loop(IoBackend::epoll));
  ReservationClient client(*loop, {.endpoint = enclosure, .secret = secret});
  const TimePoint deadline = loop->get_time() + timeout;
  // The client's reconnect delay paces the attempts, and its reply timeout ends each one.
  Status status;
  do {
    status = attempt_initialization(*loop, client, config);
  } while (!status.ok() && !is_permanent_error(status) && loop->get_time() < deadline);
  return status;
}

}  // namespace dyad
