// A multipath NVMe/TCP host that treats statuses, timeouts and ANA states as Linux does.
//
// Invariant: a request is sent again only after its command has completed, or after every
// connection of the association that carried it has been closed.
#pragma once

#include <memory>

#include "common/io/reactor.h"
#include "common/nvme_wire/nvme_data.h"
#include "lab/initiator/initiator_options.h"
#include "lab/initiator/request.h"

namespace dyad::host {

class Discovery;
class Path;

struct Namespace {
  uint32_t nsid = 0;
  uint64_t volume_key = 0;  // A hash of the namespace's globally unique identifier.
  uint64_t size_bytes = 0;
  uint32_t block_bytes = 0;
};

struct PathStatus {
  Endpoint portal;
  bool is_live = false;
  uint64_t command_count = 0;  // I/O commands sent.
  uint64_t reset_count = 0;    // Failures of a live path.
  uint64_t protocol_error_count = 0;
  Status last_error;
};

// Destroying it closes the connections, and completes no request.
class Initiator {
 public:
  // Starts to connect, and reconnects without limit.
  Initiator(Reactor& reactor, InitiatorOptions options);
  Initiator(const Initiator&) = delete;
  Initiator& operator=(const Initiator&) = delete;
  ~Initiator();

  // A request waits without a deadline while no path is usable. It fails with invalid_namespace if
  // a path has been live, and no path reported its namespace in its latest scan.
  void submit(Request& request);

  // Closes all connections for good, and forgets the outstanding requests.
  void close();

  // Returns true if a path is live, and every other path is live or has failed at least once.
  bool is_ready() const;
  // Describes why paths are not live.
  std::string describe_errors() const;

  std::vector<Namespace> list_namespaces() const;  // Ascending by nsid.
  const Namespace* find_namespace(uint32_t nsid) const;
  // In the order of InitiatorOptions::portals, or of the discovery log.
  std::vector<PathStatus> list_paths() const;
  // Returns `inaccessible` if the path is not live or lacks the namespace.
  nvme::AnaState get_ana_state(size_t path_index, uint32_t nsid) const;

 private:
  struct NamespaceRoute {
    Namespace identity;  // nsid is 0 if there is no such namespace.
    Path* sticky_path = nullptr;
    uint32_t rotation_count = 0;
  };

  void create_paths();
  void handle_path_change();
  void probe_paths();
  void dispatch(Request& request);
  Path* select_path(const Request& request);
  void complete_rejected_requests();

  Reactor& reactor_;
  InitiatorOptions options_;
  std::vector<std::unique_ptr<Discovery>> discoveries_;
  std::vector<std::unique_ptr<Path>> paths_;
  std::vector<NamespaceRoute> routes_;  // Indexed by nsid.
  bool has_been_live_ = false;
  uint64_t submitted_count_ = 0;
  RequestQueue waiting_requests_;
  RequestQueue rejected_requests_;
  std::unique_ptr<Timer> rejection_timer_;
  std::unique_ptr<Timer> probe_timer_;
};

}  // namespace dyad::host
