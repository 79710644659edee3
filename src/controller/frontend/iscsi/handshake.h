#pragma once

#include "controller/frontend/common/catalog_confirmer.h"
#include "controller/frontend/iscsi/connection.h"

namespace dyad::iscsi {

// A connection in the login phase.
class Handshake final : public Connection {
 public:
  Handshake(WorkerContext& context, std::unique_ptr<Socket> socket, uint64_t id,
            uint32_t port_index);

  void refuse_login(LoginResponse& response, const LoginRefusal& refusal);

 private:
  void handle_pdu(const Pdu& pdu) override;
  void on_stop() override { context_.router.destroy_handshake(context_.worker_index, id_); }
  std::string describe_peer() const override;

  void refuse_host(LoginResponse response, LoginRefusal refusal);
  void send_response(const LoginResponse& response);

  const uint64_t id_;
  const uint32_t port_index_;
  Login login_;
  CatalogConfirmer confirmer_;
  std::unique_ptr<Timer> timeout_timer_;
};

}  // namespace dyad::iscsi
