#include "portals/request_server.h"

#include "common/portal_service/service_socket.h"

namespace dyad::portals {

RequestServer::RequestServer(EventLoop& loop, std::vector<FileDescriptor> listeners,
                             AddressManager& manager, upgrade::ServiceAgent& agent)
    : loop_(loop), manager_(manager), agent_(agent), listeners_(std::move(listeners)) {
  for (const FileDescriptor& listener : listeners_) {
    listener_watches_.push_back(
        loop.watch_readable(listener.get(), [this, &listener] { accept_connection(listener); }));
  }
}

void RequestServer::accept_connection(const FileDescriptor& listener) {
  StatusOr<FileDescriptor> connection = accept_controller(listener);
  if (!connection.ok() || connection_.is_open()) {
    return;
  }
  connection_ = *std::move(connection);
  connection_watch_ = loop_.watch_readable(connection_.get(), [this] {
    if (!answer_request().ok()) {
      manager_.record_disconnection();
      const FileDescriptor closed_connection = std::move(connection_);
      connection_watch_.reset();
    }
  });
}

Status RequestServer::answer_request() {
  wire::PortalRequest request;
  ASSIGN_OR_RETURN(const bool has_request, receive_service_message(connection_, request));
  if (!has_request) {
    return {};
  }
  if (request.has_directive()) {
    agent_.apply_directive(request.directive());
  }
  wire::PortalReply reply = manager_.apply_request(request);
  *reply.mutable_service() = agent_.get_report();
  return send_service_message(connection_, reply);
}

}  // namespace dyad::portals
