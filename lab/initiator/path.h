#pragma once

#include "lab/initiator/association.h"
#include "lab/initiator/initiator.h"

namespace dyad::host {

// One path to a subsystem: its namespaces, their ANA states, and I/O through it.
class Path : public Association {
 public:
  // `on_change` runs when liveness, namespaces or ANA states change. `on_retry` gets a request that
  // needs another command. `on_timeout` runs before the requests of a silent path are retried.
  // `on_promotion` runs when this live path has become optimized for more namespaces.
  Path(Reactor& reactor, const InitiatorOptions& options, const Endpoint& portal,
       Callback<void()> on_change, Callback<void(Request&)> on_retry, Callback<void()> on_timeout,
       Callback<void()> on_promotion)
      : Association(reactor, options, portal, options.subsystem_nqn),
        on_change_(std::move(on_change)),
        on_retry_(std::move(on_retry)),
        on_timeout_(std::move(on_timeout)),
        on_promotion_(std::move(on_promotion)) {}

  bool is_live() const { return is_live_; }
  PathStatus get_status() const;
  // Returns the result of the latest scan, which outlasts a failure.
  const std::vector<Namespace>& get_namespaces() const { return namespaces_; }
  uint64_t get_size_bytes(uint32_t nsid) const {
    return nsid < sizes_bytes_.size() ? sizes_bytes_[nsid] : 0;
  }
  nvme::AnaState get_ana_state(uint32_t nsid) const {
    return is_live_ && !is_probing_ && nsid < ana_states_.size() ? ana_states_[nsid]
                                                                 : nvme::AnaState::inaccessible;
  }

  void submit_request(Request& request);
  // Makes the path unusable until it has answered a new Keep Alive.
  void probe_controller();

 private:
  struct ScannedNamespace {
    uint32_t nsid = 0;
    nvme::Completion completion;
    nvme::IdentifyNamespace data;
  };

  Task<> use_controller() override;
  Task<> connect_io_queues();
  Task<> scan_namespaces();
  Task<> identify_namespaces(std::span<ScannedNamespace> results,
                             std::vector<Namespace>& namespaces);
  Task<> read_ana_log();
  void request_async_event();
  void wake_event_loop();
  void handle_failure() override;
  void retry_unsent_requests() override;

  size_t get_queue_id(const Request& request) const {
    return 1 + request.queue_index % backlogs_.size();
  }
  void send_command(Request& request);
  void handle_completion(Request& request, const nvme::Completion& completion);

  Callback<void()> on_change_;
  Callback<void(Request&)> on_retry_;
  Callback<void()> on_timeout_;
  Callback<void()> on_promotion_;
  nvme::IdentifyController controller_;
  uint32_t queue_depth_ = 0;
  std::vector<Namespace> namespaces_;
  std::vector<nvme::AnaState> ana_states_;  // Indexed by nsid.
  std::vector<uint64_t> sizes_bytes_;       // Indexed by nsid.
  std::vector<RequestQueue> backlogs_;      // For each I/O queue, what exceeds its depth.
  bool is_live_ = false;
  bool is_probing_ = false;
  bool needs_scan_ = false;
  bool needs_ana_log_ = false;
  Callback<void()> resume_event_loop_;
  uint64_t command_count_ = 0;
  uint64_t reset_count_ = 0;
};

}  // namespace dyad::host
