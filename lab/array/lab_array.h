#pragma once

#include <span>

#include "lab/array/array_layout.h"
#include "lab/array/process.h"

namespace dyad::lab {

enum class ProcessLifetime : uint8_t { detached, tied_to_caller };

// Controls the processes of one array. All its state is in the lab directory.
class LabArray {
 public:
  explicit LabArray(ArrayLayout layout, ProcessLifetime lifetime = ProcessLifetime::detached)
      : layout_(std::move(layout)), lifetime_(lifetime) {}

  const ArrayLayout& get_layout() const { return layout_; }

  // A paused node counts as running.
  bool is_running(Node node) const;
  // Returns the process group leaders of those nodes that run.
  std::vector<ProcessId> list_leaders(std::span<const Node> nodes) const;
  // The error quotes the end of the node's log.
  Status check_running(Node node) const;

  // Does nothing if the node runs. It waits for the proxy and the enclosure to be ready.
  Status start_node(Node node) const { return start_node(node, layout_.get_config_path(node)); }
  Status start_node(Node node, const std::string& config_path) const;
  // Returns the leaders of the groups that it signalled.
  std::vector<ProcessId> signal_nodes(std::span<const Node> nodes, int signal_number) const;
  // Returns once every process of the nodes is stopped by SIGSTOP.
  Status pause_nodes(std::span<const Node> nodes) const;
  // Returns once every process of the nodes is dead. Exit guards are not signalled.
  Status kill_nodes(std::span<const Node> nodes) const;
  // Sends SIGTERM, and SIGKILL to a node that still runs after `timeout`.
  Status stop_nodes(std::span<const Node> nodes, Duration timeout) const;

  // Returns once the proxy has applied `request` (lab/link_proxy/proxy_config.h).
  Status send_proxy_request(std::string_view request) const;

 private:
  Status start_node_process(Node node, const std::string& config_path) const;
  Status wait_for_proxy() const;

  ArrayLayout layout_;
  ProcessLifetime lifetime_;
};

}  // namespace dyad::lab
