#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/base/array_secret.h"
#include "common/format/versions.h"
#include "common/io/reactor.h"
#include "enclosure/server/firmware_service.h"
#include "enclosure/server/storage.h"
#include "enclosure/server/write_audit.h"

namespace dyad::enclosure {

// The objects pointed to outlive the server.
struct ServerOptions {
  Endpoint listen_endpoint;
  ArraySecret secret;
  uint64_t write_bytes_per_second = 0;  // 0 means no cap.

  // Accepts connections, and serves heartbeats and the reservation table.
  Reactor* control_reactor = nullptr;
  // Serve drive commands. There is at least one, and it may be the control reactor.
  std::vector<Reactor*> drive_reactors;

  Drives* drives = nullptr;
  ReservationStore* store = nullptr;
  WriteAudit* write_audit = nullptr;    // Optional.
  FirmwareService* firmware = nullptr;  // Optional.

  VersionRange protocol_versions = enclosure_protocol_versions;
  // How long a fence or a replacement connection waits for earlier drive commands. After that, only
  // the commands that overlap them wait.
  Duration drain_timeout = 500ms;
};

// One run of the enclosure. Destroy it only after all its reactors have stopped.
class Server {
 public:
  virtual ~Server() = default;
  virtual Endpoint get_endpoint() const = 0;
};

// Loads and verifies the stored state, and listens. Call it on the control reactor.
StatusOr<std::unique_ptr<Server>> start_server(const ServerOptions& options);

}  // namespace dyad::enclosure
