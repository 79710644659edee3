// A whole array and its hosts in one thread. Functions that wait run the simulation meanwhile, and
// fail as soon as any promise is broken: a host error, a second writer, an unexpected exit, or a
// request that exceeds its pause limit. check_history() checks the data.
#pragma once

#include <absl/functional/function_ref.h>

#include "sim/array/controller_node.h"
#include "sim/array/enclosure_node.h"
#include "sim/array/host_node.h"

namespace dyad::sim {

// A block is one page here, whatever the volume's block size.
struct BlockAddress {
  VolumeId volume_id = 1;
  uint64_t block_index = 0;
};

enum class Link : uint8_t { mirror, enclosure_a, enclosure_b, hosts_a, hosts_b };

// The links that share a part of the network. A controller's port carries all of its links.
enum class NetworkPart : uint8_t { mirror, enclosure_a, enclosure, hosts, port_a, port_b, all };
constexpr auto network_part_names = std::to_array<std::string_view>(
    {"mirror", "enclosure_a", "enclosure", "hosts", "port_a", "port_b", "all"});

class SimulatedArray {
 public:
  using Predicate = absl::FunctionRef<bool()>;

  // Boots the array, and waits until it has settled.
  explicit SimulatedArray(ArrayOptions options);
  ~SimulatedArray();

  const ArrayOptions& get_options() const { return options_; }
  Simulation& get_simulation() { return simulation_; }
  Network& get_network() { return network_; }
  EnclosureNode& get_enclosure() { return enclosure_; }
  ControllerNode& get_controller(Slot slot) { return controllers_[to_index(slot)]; }
  std::deque<HostNode>& get_hosts() { return hosts_; }

  Status run_for(Duration duration);
  // Tests `predicate` after every event. Fails with kDeadlineExceeded after `timeout`.
  Status wait_until(Predicate predicate, Duration timeout = 2s);
  // Tests `predicate` every 10 ms, for predicates that are too slow for wait_until.
  Status poll_until(Predicate predicate, Duration timeout);
  // Waits for a trace message, from now on, that contains `text`.
  Status wait_for_message(std::string_view text, Duration timeout = 10s);
  // Waits until the array is redundant and balanced, has no upgrade or conversion in progress, and
  // every host has all its paths.
  Status wait_until_settled();

  // These three fail with kDeadlineExceeded after 2 s, and leave the request outstanding.
  StatusOr<history::WriteId> run_io(const HostIo& io, size_t host_index = 0);
  StatusOr<history::WriteId> write_block(BlockAddress address);
  StatusOr<history::WriteId> read_block(BlockAddress address);
  // Checks that every sector has been linearizable. No request may be outstanding.
  Status check_history(const history::HistorySource* added_history = nullptr);
  std::vector<const history::HistorySource*> list_histories() const;

  // These read the enclosure's durable state.
  wire::ArrayConfig get_stored_config() const;
  const Reservation& get_reservation(VolumeId volume_id) const;
  Slot get_owner(VolumeId volume_id) const { return get_reservation(volume_id).holder_slot; }

  // Returns whether both controllers report that the array is redundant.
  bool is_redundant();
  // Returns whether the partner of `slot` has kept its cache since the array was last redundant.
  bool may_destroy_cache(Slot slot);
  // Returns whether the pause limits apply: the enclosure is healthy, and so is a controller that
  // has kept its cache since the array was last redundant, and reaches the enclosure and all hosts.
  bool is_service_expected();
  // Returns the longest time by which queueing has kept a command beyond its pause limit.
  Duration get_max_queueing_excess() const { return max_queueing_excess_; }
  // Returns whether only a tolerated fault's delay explains such a time.
  bool has_degraded_queueing() const { return has_degraded_queueing_; }
  DrainTimes get_drain_times() const { return backlog_.get_drain_times(); }
  // Returns whether a command has waited for over two thirds of its pause limit.
  bool has_approached_pause_limit() const { return has_approached_pause_limit_; }

  // Meanwhile writes may fail for lack of space, and no pause limit applies.
  void set_pool_may_fill(bool may_fill);
  uint64_t count_refused_writes() const;

  void pause_controller(Slot slot);
  // Silently drops the link's packets in both directions.
  void cut_link(Link link);
  // Impairs the direction from the controller, which is a for the mirror link, and the opposite
  // one.
  void impair_link(Link link, const LinkImpairment& outbound, const LinkImpairment& inbound);
  void repair_link(Link link);
  // Gives the part's links one queue in each direction, until heal.
  void limit_network(NetworkPart part, const LinkLimits& limits);
  // Ends every fault, and starts every machine.
  void heal();

 private:
  // Calls `visit` with the controller and each machine at the other end.
  void visit_link(Link link, absl::FunctionRef<void(const Machine&, const Machine&)> visit);
  wire::ArrayConfig build_config();
  void add_hosts(const wire::ArrayConfig& config);
  std::string find_unsettled_cause();
  // Traces what the running controllers' stores have done, for the coverage of rare states.
  void mark_store_activity();
  void update_intact_caches();
  ServiceConditions get_service_conditions(VolumeId volume_id);
  // Returns what a fault adds to each of the controller's messages, or 0 if it must be taken over.
  Duration get_tolerated_delay(Slot slot);
  void update_transfer_delay();
  void check_pauses();
  void check_pause(HostNode& host, const HostIo& io, const CommandTimes& times);
  Duration get_keep_alive_allowance(HostNode& host);

  ArrayOptions options_;
  Simulation simulation_;
  Network network_;
  EnclosureNode enclosure_;
  std::array<ControllerNode, 2> controllers_;
  WriteBacklog backlog_{options_, std::bind_front(&SimulatedArray::get_service_conditions, this)};
  std::deque<HostNode> hosts_;
  uint32_t format_level_ = options_.format_level;
  uint64_t format_level_generation_ = 0;
  Duration last_outage_time_{};  // When is_service_expected() was last false.
  Duration last_settled_time_{};
  // When a command from before the end of the latest failure was last outstanding.
  Duration last_failure_backlog_time_ = Duration::min();
  uint64_t polled_transferred_bytes_ = 0;
  Duration
      transfer_delay_{};  // What tolerated faults have added to transfers since the last failure.
  Duration max_queueing_excess_{};
  bool may_pool_fill_ = false;
  bool has_degraded_queueing_ = false;
  bool has_approached_pause_limit_ = false;
};

}  // namespace dyad::sim
