#pragma once

#include <map>

#include "controller/frontend/common/handshake_set.h"
#include "controller/frontend/iscsi/handshake.h"
#include "controller/frontend/iscsi/session.h"

namespace dyad::iscsi {

// Owns the connections of one I/O reactor. No connection calls it.
class Worker {
 public:
  Worker(const FrontEndOptions& options, Router& router, size_t index)
      : context_{.options = options, .router = router, .worker_index = index} {}

  void update_catalog(std::shared_ptr<const CatalogIndex> catalog) {
    context_.catalog = std::move(catalog);
    for (auto& [id, session] : sessions_) {
      session.update_catalog();
    }
  }

  Handshake& start_handshake(std::unique_ptr<Socket> socket, uint32_t port_index) {
    return handshakes_.add_handshake(context_, std::move(socket), port_index);
  }
  void destroy_handshake(uint64_t id) { handshakes_.destroy_handshake(id); }

  void start_session(SessionRequest& request, const std::shared_ptr<SessionState>& state) {
    sessions_.try_emplace(state->id, context_, request, state);
  }
  void resume_session(MovedSession& moved) {
    sessions_.try_emplace(moved.state->id, context_, moved);
  }
  void close_session(AssociationId id) {
    if (const auto session = sessions_.find(id); session != sessions_.end()) {
      session->second.close();
    }
  }
  void continue_logout(AssociationId id) {
    if (const auto session = sessions_.find(id); session != sessions_.end()) {
      session->second.continue_logout();
    }
  }
  void destroy_session(AssociationId id) { sessions_.erase(id); }

 private:
  WorkerContext context_;
  HandshakeSet<Handshake> handshakes_{max_handshake_count};
  std::map<AssociationId, Session> sessions_;
};

}  // namespace dyad::iscsi
