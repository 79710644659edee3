#include "portals/request_server.h"

#include "common/portal_service/service_socket.h"

namespace dyad::portals {

RequestServer::RequestServer(EventLoop& loop, std::vector<FileDescriptor> listeners,
                             AddressManager& manager)
    : loop_(loop), manager_(manager), listeners_(std::move(listeners)) {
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
  return has_request ? send_service_message(connection_, manager_.apply_request(request))
                     : Status();
}

}  // namespace dyad::portals
