#pragma once

#include <optional>

#include "common/base/index_table.h"
#include "enclosure/client/drive_client.h"

namespace dyad {

class DrivePort;

class DriveQueueObserver {
 public:
  virtual ~DriveQueueObserver() = default;
  // It is called for every command, also if its port no longer exists.
  virtual void on_command_end(uint32_t command_index, DriveStatus status) = 0;
};

// One connection to the drives, shared by the ports of a shard's volumes. It routes completions, so
// that a port can be destroyed while its commands are in flight.
class DriveQueue : private DriveCompletionHandler {
 public:
  // `on_activity` is scheduled after each completion and each change of the connection.
  DriveQueue(Reactor& reactor, EnclosureAccess access, uint32_t shard_index, DrivePriority priority,
             DeferredCall& on_activity);

  // Abandons the connection for a new one. Commands in flight complete as `disconnected`.
  void reconnect();
  bool can_submit() const { return client_->get_free_command_count() > 0; }
  // See DrivePort::can_start_request.
  void set_request_byte_limit(uint64_t byte_count) { request_byte_limit_ = byte_count; }
  // Returns whether even a port with less than its share of the queue must wait.
  bool is_saturated() const { return !is_below_limits(2); }
  // These commands in flight wait for a faulty drive, so they do not count against the limits.
  void set_stalled_load(size_t command_count, uint64_t transfer_bytes);
  // See DriveClient::set_window_bytes. UINT64_MAX means that the network is not congested. Urgent
  // commands ignore the window.
  void set_window(uint64_t byte_count, bool is_urgent);
  bool is_network_congested() const { return is_network_congested_; }
  uint64_t take_completed_bytes() { return std::exchange(completed_bytes_, 0); }
  void set_observer(DriveQueueObserver* observer) { observer_ = observer; }
  // Returns the observer's index for the command that was submitted last.
  uint32_t get_last_command_index() const { return last_command_index_; }

 private:
  friend class DrivePort;

  struct Route {
    DriveCompletionHandler* handler = nullptr;
    uint64_t cancel_count = 0;
    // These two include cancelled commands that are still in flight.
    size_t command_count = 0;
    uint64_t in_flight_bytes = 0;
  };
  struct Command {
    uint32_t route_index = 0;
    VolumeId volume_id = 0;
    uint64_t cancel_count = 0;
    uint64_t tag = 0;
    uint64_t transfer_bytes = 0;
    MutableBytes destination;
    bool is_flush = false;
  };

  void connect();
  bool is_below_limits(uint32_t limit_multiple) const;
  bool can_start_request(uint32_t route_index);
  uint32_t add_route(DriveCompletionHandler& handler);
  void remove_route(uint32_t route_index);
  DriveCommand register_command(VolumeId volume_id, Epoch epoch, Command command);
  void on_drive_completion(uint64_t command_index, DriveStatus status, Bytes data) override;

  void check_invariants() const;

  Reactor& reactor_;
  const EnclosureAccess access_;
  const uint32_t shard_index_;
  const DrivePriority priority_;
  DeferredCall& on_activity_;
  std::optional<DriveClient> client_;
  IndexTable<Route> routes_;
  IndexTable<std::optional<Command>> commands_;
  size_t busy_route_count_ = 0;  // Of routes with a command in flight.
  uint64_t write_loss_count_ = 0;
  uint64_t in_flight_bytes_ = 0;
  uint64_t completed_bytes_ = 0;
  size_t stalled_command_count_ = 0;
  uint64_t stalled_bytes_ = 0;
  DriveQueueObserver* observer_ = nullptr;
  uint32_t last_command_index_ = 0;
  uint64_t request_byte_limit_ = UINT64_MAX;
  bool is_network_congested_ = false;
};

}  // namespace dyad
