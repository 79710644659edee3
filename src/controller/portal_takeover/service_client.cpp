#include "controller/portal_takeover/service_client.h"

#include "common/portal_service/service_socket.h"

namespace dyad {
namespace {

// About when the kernel removes the addresses that a hung dyad-portals has added.
constexpr Duration reply_timeout = 2s;

}  // namespace

PortalServiceClient::PortalServiceClient(EventLoop& loop,
                                         Callback<void(StatusOr<wire::PortalReply>)> on_result)
    : loop_(loop), on_result_(std::move(on_result)), reply_timer_(loop.create_timer([this] {
        on_result_(absl::DeadlineExceededError("dyad-portals does not answer"));
      })) {}

void PortalServiceClient::send_request(const wire::PortalRequest& request) {
  if (const Status status = try_send(request); !status.ok()) {
    close_connection(status);
    return;
  }
  is_waiting_ = true;
  reply_timer_->start(reply_timeout);
}

Status PortalServiceClient::try_send(const wire::PortalRequest& request) {
  if (!socket_.is_open()) {
    ASSIGN_OR_RETURN(socket_, connect_to_portal_service());
    watch_ = loop_.watch_readable(socket_.get(), [this] { receive_reply(); });
  }
  return send_service_message(socket_, request);
}

void PortalServiceClient::receive_reply() {
  wire::PortalReply reply;
  const StatusOr<bool> has_reply = receive_service_message(socket_, reply);
  if (!has_reply.ok()) {
    close_connection(has_reply.status());
  } else if (*has_reply) {
    is_waiting_ = false;
    reply_timer_->cancel();
    on_result_(std::move(reply));
  }
}

void PortalServiceClient::close_connection(const Status& cause) {
  is_waiting_ = false;
  reply_timer_->cancel();
  watch_.reset();
  socket_.reset();
  on_result_(cause);
}

}  // namespace dyad
