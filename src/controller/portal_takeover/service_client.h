#pragma once

#include "common/base/file.h"
#include "common/io/event_loop.h"
#include "common/protocol/portal_service.pb.h"

namespace dyad {

// The controller's connection to dyad-portals, with at most one request outstanding.
class PortalServiceClient {
 public:
  // `on_result` gets each reply and each failure. It may be called from send_request.
  PortalServiceClient(EventLoop& loop, Callback<void(StatusOr<wire::PortalReply>)> on_result);

  bool is_connected() const { return socket_.is_open(); }
  bool is_waiting() const { return is_waiting_; }
  // Connects if necessary. No request may be outstanding.
  void send_request(const wire::PortalRequest& request);

 private:
  Status try_send(const wire::PortalRequest& request);
  void receive_reply();
  void close_connection(const Status& cause);

  EventLoop& loop_;
  Callback<void(StatusOr<wire::PortalReply>)> on_result_;
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> reply_timer_;
  bool is_waiting_ = false;
};

}  // namespace dyad
