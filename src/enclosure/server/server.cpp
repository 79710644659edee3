#include "enclosure/server/server.h"

#include "common/base/log.h"
#include "common/link/channel_acceptor.h"
#include "enclosure/server/control_connection.h"

namespace dyad::enclosure {
namespace {

class ReactorServer final : public Server {
 public:
  ReactorServer(const ServerOptions& options, StoredState state)
      : drives_(*options.drives),
        scheduler_(drives_.get_block_bytes()),
        committer_(*options.control_reactor, *options.store, drives_, scheduler_, std::move(state)),
        drive_service_(options, scheduler_, committer_),
        reservation_service_(*options.control_reactor, *options.drives, committer_, drive_service_),
        control_core_{.committer = committer_,
                      .drive_service = drive_service_,
                      .reservation_service = reservation_service_,
                      .drives = drives_,
                      .connections = ConnectionSet(*options.control_reactor)} {}

  // The connections own the operations in flight.
  ~ReactorServer() override { drives_.stop(); }

  Status listen(const ServerOptions& options) {
    const ChannelOptions channel_options{
        .service = LinkService::enclosure,
        .secret = options.secret,
        .versions = options.protocol_versions,
        .identity = {.boot_id = options.control_reactor->generate_id()},
        .max_body_bytes = max_control_message_bytes,
        .closes_after_rotation = true};
    const auto on_channel = [this](DetachedChannel channel) {
      dispatch_channel(std::move(channel));
    };
    ASSIGN_OR_RETURN(acceptor_,
                     ChannelAcceptor::listen(*options.control_reactor, options.listen_endpoint,
                                             channel_options, on_channel));
    committer_.start_run([this] {
      has_started_ = true;
      for (DetachedChannel& channel : std::exchange(early_channels_, {})) {
        dispatch_channel(std::move(channel));
      }
    });
    return {};
  }

  Endpoint get_endpoint() const override { return acceptor_->get_endpoint(); }

 private:
  void dispatch_channel(DetachedChannel channel) {
    if (!has_started_) {
      early_channels_.push_back(std::move(channel));
      if (early_channels_.size() > ChannelAcceptor::max_pending_count) {
        early_channels_.pop_front();
      }
      return;
    }
    const uint32_t index = channel.peer.channel_index;
    AcceptedChannel accepted{.channel = std::move(channel)};
    if (accepted.channel.version >= verified_enclosure_protocol) {
      accepted.ready_body = encode_store_summary(summarize_state(committer_.get_durable_state()));
    }
    const ConnectionKind kind = get_connection_kind(index);
    const bool is_control =
        kind == ConnectionKind::reservation || kind == ConnectionKind::heartbeat;
    const bool is_drive = kind == ConnectionKind::foreground || kind == ConnectionKind::background;
    if (is_control && get_shard_index(index) == 0) {
      control_core_.connections.add_connection(
          std::make_unique<ControlConnection>(control_core_, std::move(accepted)));
    } else if (is_drive && get_shard_index(index) < max_shard_count) {
      drive_service_.add_connection(std::move(accepted));
    } else {
      log_warning("closing a connection with the invalid channel_index={:#x}", index);
    }
  }

  Drives& drives_;
  DriveScheduler scheduler_;
  StateCommitter committer_;
  DriveService drive_service_;
  ReservationService reservation_service_;
  ControlCore control_core_;
  bool has_started_ = false;
  std::list<DetachedChannel> early_channels_;  // They wait until the run has started.
  std::unique_ptr<ChannelAcceptor> acceptor_;
};

}  // namespace

StatusOr<std::unique_ptr<Server>> start_server(const ServerOptions& options) {
  ASSIGN_OR_RETURN(StoredState state, options.store->load_state());
  RETURN_IF_ERROR(verify_counters(state, *options.drives));
  RETURN_IF_ERROR(verify_deletions(state.table, *options.drives));
  auto server = std::make_unique<ReactorServer>(options, std::move(state));
  RETURN_IF_ERROR(server->listen(options));
  return server;
}

}  // namespace dyad::enclosure
