#include "enclosure/server/server.h"

#include "common/base/log.h"
#include "common/link/channel_acceptor.h"
#include "enclosure/server/control_connection.h"

namespace dyad::enclosure {
namespace {

class ReactorServer final : public Server {
 public:
  ReactorServer(const ServerOptions& options, StoredState state)
      : committer_(*options.control_reactor, *options.store, std::move(state)),
        drive_service_(options, committer_),
        reservation_service_(*options.control_reactor, *options.drives, committer_, drive_service_),
        control_core_{.committer = committer_,
                      .drive_service = drive_service_,
                      .reservation_service = reservation_service_,
                      .connections = ConnectionSet(*options.control_reactor)} {}

  Status listen(const ServerOptions& options) {
    const ChannelOptions channel_options{.service = LinkService::enclosure,
                                         .secret = options.secret,
                                         .versions = enclosure_protocol_versions,
                                         .max_body_bytes = max_control_message_bytes};
    const auto on_channel = [this](DetachedChannel channel) {
      dispatch_channel(std::move(channel));
    };
    ASSIGN_OR_RETURN(acceptor_,
                     ChannelAcceptor::listen(*options.control_reactor, options.listen_endpoint,
                                             channel_options, on_channel));
    return {};
  }

  Endpoint get_endpoint() const override { return acceptor_->get_endpoint(); }

 private:
  void dispatch_channel(DetachedChannel channel) {
    const uint32_t index = channel.peer.channel_index;
    const ConnectionKind kind = get_connection_kind(index);
    const bool is_control =
        kind == ConnectionKind::reservation || kind == ConnectionKind::heartbeat;
    const bool is_drive = kind == ConnectionKind::foreground || kind == ConnectionKind::background;
    if (is_control && get_shard_index(index) == 0) {
      control_core_.connections.add_connection(
          std::make_unique<ControlConnection>(control_core_, std::move(channel)));
    } else if (is_drive && get_shard_index(index) < max_shard_count) {
      drive_service_.add_connection(std::move(channel));
    } else {
      log_warning("closing a connection with the invalid channel_index={:#x}", index);
    }
  }

  StateCommitter committer_;
  DriveService drive_service_;
  ReservationService reservation_service_;
  ControlCore control_core_;
  std::unique_ptr<ChannelAcceptor> acceptor_;
};

}  // namespace

StatusOr<std::unique_ptr<Server>> start_server(const ServerOptions& options) {
  ASSIGN_OR_RETURN(StoredState state, options.store->load_state());
  auto server = std::make_unique<ReactorServer>(options, std::move(state));
  RETURN_IF_ERROR(server->listen(options));
  return server;
}

}  // namespace dyad::enclosure
