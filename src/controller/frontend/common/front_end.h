#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/base/limits.h"
#include "controller/frontend/common/catalog.h"
#include "controller/frontend/common/catalog_source.h"
#include "controller/frontend/common/connection_placement.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

struct FrontEndOptions {
  Slot slot = Slot::a;
  BootId boot_id = 0;
  std::string firmware_version;
  uint32_t transfer_limit_bytes = max_transfer_bytes;  // A power of two, at least 8 KiB.
  // It also runs the heartbeats, so host commands must not be processed on it.
  Reactor* control_reactor = nullptr;
  std::vector<Reactor*> io_reactors;
  VolumeService* volumes = nullptr;
  CatalogSource* catalog_source = nullptr;
  // While it returns false, new connections are closed at once.
  bool (*can_accept_connection)() = [] { return true; };
  // Gets each connection that can move between the I/O reactors. It runs on the control reactor.
  std::function<void(std::shared_ptr<ConnectionPlacement>)> on_connection = [](const auto&) {};
};

// A port of the partner that this controller serves has the partner's index plus this value.
constexpr uint32_t first_adopted_port_index = 100;

// An association through which its host can issue I/O now.
struct HostPath {
  HostId host_id = 0;
  uint32_t port_index = 0;
  // These five are as in wire::HostPath.
  bool is_iscsi = false;
  bool is_unconfirmed = false;
  bool has_recent_io = false;
  bool is_silent = false;
  bool lacks_multipath = false;
};

// A host protocol's target. Its functions and their callbacks run on the control reactor. It is
// destroyed only after all reactors have stopped, possibly with requests outstanding.
class FrontEnd {
 public:
  virtual ~FrontEnd() = default;

  // Notifies the affected hosts. `on_applied` runs once every core uses `catalog`.
  virtual void update_catalog(std::shared_ptr<const Catalog> catalog,
                              Callback<void()> on_applied) = 0;
  // Called once, after the first catalog is applied. An endpoint's index is its port index.
  virtual Status listen(const std::vector<Endpoint>& endpoints) = 0;
  // Also listens on the partner's ports that have one of these IP addresses, and on no others of
  // the partner. It closes no connection.
  virtual void set_adopted_addresses(const std::set<std::string>& /*addresses*/) {}
  virtual std::vector<HostPath> list_host_paths() const = 0;
  // See wire::ControllerReport::reachable_path_count.
  virtual size_t count_reachable_paths() const { return list_host_paths().size(); }
};

}  // namespace dyad
