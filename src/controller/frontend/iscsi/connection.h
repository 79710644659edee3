#pragma once

#include "controller/frontend/iscsi/worker_context.h"

namespace dyad::iscsi {

// The PDU layer of a connection. Closing destroys the stream but never this object. At error
// recovery level 0, every protocol or digest error closes the connection, and the host logs in
// again.
class Connection : public StreamHandler {
 public:
  // Drops unread input and unsent output.
  void close();
  // Logs `cause` and closes.
  void fail(std::string_view cause);

 protected:
  Connection(WorkerContext& context, std::unique_ptr<Socket> socket, const Digests& digests,
             uint32_t max_data_bytes);

  virtual void handle_pdu(const Pdu& pdu) = 0;
  // Runs once, before the host can see the connection close.
  virtual void on_stop() = 0;
  // Names the connection in log lines.
  virtual std::string describe_peer() const = 0;

  bool is_open() const { return stream_ != nullptr; }
  bool is_reading() const { return is_reading_; }
  void stop_input();
  // Handles no more PDUs, and closes once the output is sent.
  void close_after_output();

  size_t on_receive(Bytes input) override;
  void on_close(const Status& /*cause*/) override { close(); }
  void on_drain() override;

  WorkerContext& context_;
  const Digests digests_;
  std::unique_ptr<Stream> stream_;

 private:
  const uint32_t max_data_bytes_;
  bool is_reading_ = true;
  std::unique_ptr<Timer> linger_timer_;
};

}  // namespace dyad::iscsi
