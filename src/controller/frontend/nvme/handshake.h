#pragma once

#include "controller/frontend/nvme/connection.h"

namespace dyad::nvme {

// A connection that is not yet a queue: it exchanges ICReq and ICResp, and waits for Connect.
class Handshake final : public Connection {
 public:
  Handshake(WorkerContext& context, std::unique_ptr<Socket> socket, uint64_t id,
            uint32_t port_index);

  // Continues the handshake that produced `request`. The host may send another Connect.
  void resume_with_refusal(const ConnectRequest& request, const ConnectRefusal& refusal);

 private:
  enum class State : uint8_t { awaiting_ic_request, awaiting_connect, detaching };

  size_t on_receive(Bytes input) override;
  size_t handle_pdu(const PduLayout& layout, Bytes input) override;
  void on_stream_destroyed() override;
  std::string describe_peer() const override;

  void handle_ic_request(const InitializePdu& request, Bytes input);
  void handle_command(const PduLayout& layout, Bytes input);
  void send_refusal(uint16_t cid, const ConnectRefusal& refusal);

  uint64_t id_;
  uint32_t port_index_;
  State state_ = State::awaiting_ic_request;
  std::unique_ptr<Timer> timeout_timer_;
};

}  // namespace dyad::nvme
