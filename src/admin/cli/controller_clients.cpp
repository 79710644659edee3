#include "admin/cli/controller_clients.h"

namespace dyad::cli {

StatusOr<ControllerClients> ControllerClients::create(const Profile& profile) {
  ControllerClients clients;
  for (const Slot slot : all_slots) {
    ASSIGN_OR_RETURN(api::Client client, api::Client::create(profile, {.slot = slot}));
    clients.clients_.push_back(std::move(client));
  }
  return clients;
}

StatusOr<Json> ControllerClients::query_controller(Slot slot, const std::string& path) {
  StatusOr<Json> document = clients_[to_index(slot)].get_document(path);
  if (absl::IsNotFound(document.status())) {
    return make_error(StatusCode::kNotFound, "the firmware of controller {} is too old for {}",
                      to_string(slot), path);
  }
  return document;
}

StatusOr<ControllerClients::Replies> ControllerClients::query_both(const std::string& path) {
  Replies replies{query_controller(Slot::a, path), query_controller(Slot::b, path)};
  if (replies[0].ok() || replies[1].ok()) {
    return replies;
  }
  const Status& first = replies[0].status();
  const Status& second = replies[1].status();
  return first == second
             ? first
             : make_error(first.code(), "{}; {}", get_message(first), get_message(second));
}

}  // namespace dyad::cli
