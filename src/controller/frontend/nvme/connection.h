#pragma once

#include <memory>
#include <string>

#include "common/nvme_wire/nvme_tcp.h"
#include "controller/frontend/nvme/worker_context.h"

namespace dyad::nvme {

// The PDU layer of a connection: framing, fatal transport errors and closing. Closing destroys the
// stream but never this object, so any function may close it.
class Connection : public StreamHandler {
 public:
  // Drops unread input and unsent output. Does nothing while a C2HTermReq is being delivered.
  void close();
  void close_after(Duration delay) { close_timer_->start(delay); }
  // Logs `cause` and closes.
  void fail(std::string_view cause);

 protected:
  Connection(WorkerContext& context, std::unique_ptr<Socket> socket, const PduFormat& format);

  // Handles the PDU that starts `input`, whose data may be incomplete if it is H2CData. Returns the
  // byte count consumed.
  virtual size_t handle_pdu(const PduLayout& layout, Bytes input) = 0;
  // Runs once, when is_open() becomes false.
  virtual void on_stop() {}
  // Runs once, after on_stop, when the stream is gone.
  virtual void on_stream_destroyed() = 0;
  // Names the connection in log lines.
  virtual std::string describe_peer() const = 0;

  // Returns the byte count consumed from the PDU that starts `input`: 0 if it cannot be handled
  // yet.
  size_t receive_pdu(Bytes input);

  template <WireStruct Header>
  void send_pdu(const Header& header, Bytes data = {}) {
    write_pdu(*stream_, format_, header, data);
  }

  // Logs `error`, reports it to the host with the header that starts `input`, and closes.
  void terminate(const PduError& error, Bytes input);
  void terminate_on_unexpected_pdu(const PduLayout& layout, Bytes input);

  bool is_open() const { return is_open_; }

  void on_close(const Status& cause) override;
  void on_drain() override;

  WorkerContext& context_;
  PduFormat format_;
  std::unique_ptr<Stream> stream_;

 private:
  void stop();
  void destroy_stream();

  bool is_open_ = true;
  std::unique_ptr<Timer> close_timer_;
};

}  // namespace dyad::nvme
