#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "common/base/array_secret.h"
#include "common/config/node_config.h"
#include "common/io/cache_medium.h"
#include "common/io/reactor.h"
#include "common/io/task.h"
#include "controller/control_plane/control_plane.h"
#include "controller/datapath/assignment/tuning.h"
#include "controller/datapath/cache/cache_file.h"
#include "enclosure/client/enclosure_witness.h"

namespace dyad {

class ConnectionBalancer;
class Coordinator;
class FailoverObserver;
class FrontEnd;
class PartitionBalancer;
class ShardSet;
class VolumeService;
struct ShardOptions;

struct ControllerOptions {
  Slot slot = Slot::a;
  Endpoint enclosure_endpoint;
  ArraySecret secret;
  // A partner that is silent for this long is taken over.
  Duration failure_timeout = default_failure_timeout;
  // The largest read or write. Cache reserves and link windows scale with it.
  uint32_t transfer_limit_bytes = 4 * mib;
  // The checkpoint_lsn of a new volume.
  Lsn initial_lsn = 0;
  Tuning tuning;
  // Earlier boots kept failing on these, so this one leaves them to the partner at first. It may
  // include cache_index_scope_id.
  std::vector<VolumeId> quarantined_volume_ids;
  // The cache survives a power loss. At format level 3, commits otherwise wait for the drives.
  bool has_battery = false;

  Reactor* control_reactor = nullptr;
  std::vector<Reactor*> io_reactors;
  // See EventLoopGroup::list_demand_times. Without it, nothing moves because of load.
  std::function<std::vector<Duration>()> list_demand_times;
  CacheMedium* cache_medium = nullptr;

  // Optional, for telemetry. The front ends use the service that wrap_volumes returns.
  FailoverObserver* failover_observer = nullptr;
  Callback<VolumeService*(VolumeService*)> wrap_volumes = std::identity();

  // These run on the control reactor.
  bool (*can_accept_connection)() = [] { return true; };  // See FrontEndOptions.
  // Returns whether tasks have waited much for CPUs, memory or disks since the previous call.
  std::function<bool()> is_machine_congested = [] { return false; };
  // It only schedules the scrubs. Without a value, none starts by itself.
  std::function<std::optional<std::chrono::seconds>()> get_unix_time = [] { return std::nullopt; };
  Callback<wire::FirmwareReport()> get_firmware_report;
  // The configuration is loaded. If the firmware report excludes its format level, the controller
  // goes no further: it only keeps the view current, and refuses changes.
  Callback<void(ControlPlane&)> on_configured;
  // Every reactor has just made progress. It runs about ten times a second, from the start.
  Callback<void()> on_progress;
  // The process must end at once: to be booted again if `cause` is kAborted, else as a failure.
  Callback<void(Status cause)> on_exit;
};

// One boot of the firmware. Construct it on the control reactor, and destroy it only after all
// reactors have stopped.
class Controller {
 public:
  explicit Controller(ControllerOptions options);
  ~Controller();

  // Returns the cache file once it is open. It stays usable after the controller is destroyed.
  std::optional<CacheFile> get_cache_file() const { return cache_file_; }

  bool is_serving() const { return front_end_ != nullptr; }
  uint64_t get_connection_move_count() const;
  // See FrontEnd. The controller must be listening for hosts.
  void set_adopted_addresses(const std::set<std::string>& addresses);

 private:
  Task<> boot();
  Task<Status> start_data_path(wire::ArrayConfig config);
  ShardOptions get_shard_options() const;
  void remove_quarantined_files_if_redundant();

  ControllerOptions options_;
  const BootId boot_id_;
  const std::shared_ptr<EnclosureWitness> witness_ = std::make_shared<EnclosureWitness>();
  std::optional<CacheFile> cache_file_;
  std::unique_ptr<ShardSet> shards_;
  std::unique_ptr<ConnectionBalancer> connection_balancer_;
  std::unique_ptr<FrontEnd> front_end_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<PartitionBalancer> partition_balancer_;
  bool has_been_redundant_ = false;
  Task<> boot_ = boot();
};

}  // namespace dyad
