#pragma once

#include "admin/cli/array_session.h"

namespace dyad::cli {

// Queries each controller separately, for the documents in which they differ.
class ControllerClients {
 public:
  using Replies = std::array<StatusOr<Json>, 2>;  // By slot.

  static StatusOr<ControllerClients> create(const Profile& profile);

  StatusOr<Json> query_controller(Slot slot, const std::string& path);
  // Fails only if both controllers do.
  StatusOr<Replies> query_both(const std::string& path);

 private:
  std::vector<api::Client> clients_;
};

}  // namespace dyad::cli
