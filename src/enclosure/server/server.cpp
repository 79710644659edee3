#include "enclosure/server/server.h"

#include "common/base/log.h"
#include "common/link/channel_acceptor.h"
#include "enclosure/server/control_connection.h"

namespace dyad::enclosure {
namespace {

// A controller that has sent no heartbeat for this long no longer keeps another out of its slot.
constexpr Duration slot_occupancy_timeout = 250ms;

class ReactorServer final : public Server {
 public:
  ReactorServer(const ServerOptions& options, RecoveredState state)
      : drives_(*options.drives),
        scheduler_(drives_.get_block_bytes()),
        committer_(*options.control_reactor, *options.store, drives_, scheduler_, std::move(state)),
        drive_service_(options, scheduler_, committer_),
        reservation_service_(*options.control_reactor, *options.drives, scheduler_, committer_,
                             drive_service_),
        control_core_{.reactor = *options.control_reactor,
                      .committer = committer_,
                      .drive_service = drive_service_,
                      .reservation_service = reservation_service_,
                      .drives = drives_,
                      .firmware = options.firmware,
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
    reservation_service_.revert_drives(
        [this] { committer_.start_run([this] { admit_clients(); }); });
    return {};
  }

  Endpoint get_endpoint() const override { return acceptor_->get_endpoint(); }

 private:
  void admit_clients() {
    has_started_ = true;
    for (DetachedChannel& channel : std::exchange(early_channels_, {})) {
      dispatch_channel(std::move(channel));
    }
  }

  // Two controllers in one slot would keep replacing each other's connections. The one that holds a
  // reservation is always admitted, since the other may have been first after a restart.
  bool is_slot_occupied(const LinkIdentity& client) const {
    const auto& mailbox = control_core_.mailboxes[to_index(client.slot)];
    const auto is_held_by_client = [&](const auto& entry) {
      return entry.second.holder_boot_id == client.boot_id;
    };
    return client.boot_id != 0 && mailbox.boot_id() != 0 && mailbox.boot_id() != client.boot_id &&
           !mailbox.disconnected() &&
           control_core_.reactor.get_time() - control_core_.heartbeat_times[to_index(client.slot)] <
               slot_occupancy_timeout &&
           std::ranges::none_of(committer_.get_durable_state().table.reservations,
                                is_held_by_client);
  }

  void dispatch_channel(DetachedChannel channel) {
    if (!has_started_) {
      early_channels_.push_back(std::move(channel));
      if (early_channels_.size() > ChannelAcceptor::max_pending_count) {
        early_channels_.pop_front();
      }
      return;
    }
    if (is_slot_occupied(channel.peer)) {
      if (std::exchange(refused_boot_id_, channel.peer.boot_id) != channel.peer.boot_id) {
        log_warning("refusing boot_id={:016x}: another controller is running in slot={}",
                    channel.peer.boot_id, to_string(channel.peer.slot));
      }
      return;
    }
    const uint32_t index = channel.peer.channel_index;
    if (get_connection_kind(index) == ConnectionKind::firmware &&
        control_core_.firmware != nullptr) {
      control_core_.firmware->add_connection(std::move(channel));
      return;
    }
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
  BootId refused_boot_id_ = 0;                 // The last one that was logged.
  std::list<DetachedChannel> early_channels_;  // They wait until the run has started.
  std::unique_ptr<ChannelAcceptor> acceptor_;
};

}  // namespace

StatusOr<std::unique_ptr<Server>> start_server(const ServerOptions& options) {
  ASSIGN_OR_RETURN(RecoveredState state,
                   recover_state(options.store->load_state(), *options.drives));
  auto server = std::make_unique<ReactorServer>(options, std::move(state));
  RETURN_IF_ERROR(server->listen(options));
  return server;
}

}  // namespace dyad::enclosure
