#include "lab/array/enclosure_admin.h"

#include "common/base/network_namespace.h"
#include "common/base/polling.h"
#include "common/config/node_config.h"
#include "enclosure/client/reservation_client.h"
#include "lab/array/lab_network.h"

namespace dyad::lab {
namespace {

using Request = absl::FunctionRef<void(ReservationClient&, Callback<void(Status)> on_reply)>;

// `send_request` must be idempotent: it is repeated while the enclosure is still starting.
Status retry_request(const LabArray& array, Request send_request) {
  constexpr Duration timeout = 10s;
  const ArrayLayout& layout = array.get_layout();
  ASSIGN_OR_RETURN(const std::string secret, read_secret_file(layout.get_path(secret_file_name)));
  ASSIGN_OR_RETURN(const auto loop, create_event_loop(IoBackend::epoll));
  const auto timer = loop->create_timer([&] { loop->stop(); });
  return wait_until("a reply from the enclosure", timeout, [&]() -> StatusOr<bool> {
    RETURN_IF_ERROR(array.check_running(Node::enclosure));
    bool has_succeeded = false;
    ReservationClient client(*loop,
                             {.endpoint = layout.get_enclosure_endpoint(), .secret = secret});
    send_request(client, [&](const Status& status) {
      has_succeeded = status.ok();
      loop->stop();
    });
    timer->start(timeout);
    loop->run();
    return has_succeeded;
  });
}

Status call_enclosure(const LabArray& array, Request send_request) {
  return run_in_network_namespace(
      LabNetwork(array.get_layout()).get_node_namespace_path(Node::enclosure),
      [&] { return retry_request(array, send_request); });
}

}  // namespace

Status override_drive_write_rate(const LabArray& array, uint64_t bytes_per_second) {
  return call_enclosure(array, [&](ReservationClient& client, auto on_reply) {
    client.set_write_rate(bytes_per_second, std::move(on_reply));
  });
}

Status set_drive_write_rate(const LabArray& array, uint64_t bytes_per_second) {
  const std::string config_path = array.get_layout().get_config_path(Node::enclosure);
  ASSIGN_OR_RETURN(EnclosureConfig config, load_enclosure_config(config_path));
  config.write_rate = bytes_per_second;
  // Loading made the paths absolute, which would break if the lab directory moved.
  const std::string prefix = array.get_layout().get_path("");
  for (std::string* path :
       {&config.secret_file, &config.drive_directory, &config.write_audit_file}) {
    path->erase(0, path->starts_with(prefix) ? prefix.size() : 0);
  }
  RETURN_IF_ERROR(save_enclosure_config(config_path, config));
  return array.is_running(Node::enclosure) ? override_drive_write_rate(array, bytes_per_second)
                                           : Status();
}

Status reload_drive_faults(const LabArray& array) {
  return call_enclosure(array, [](ReservationClient& client, auto on_reply) {
    client.reload_faults(std::move(on_reply));
  });
}

StatusOr<ReservationTable> read_reservation_table(const LabArray& array) {
  StatusOr<ReservationTable> table;
  RETURN_IF_ERROR(call_enclosure(array, [&](ReservationClient& client, auto on_reply) {
    client.read_table(
        [&table, on_reply = std::move(on_reply)](StatusOr<ReservationTable> reply) mutable {
          table = std::move(reply);
          on_reply(table.status());
        });
  }));
  return table;
}

}  // namespace dyad::lab
