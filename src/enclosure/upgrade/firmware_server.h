#pragma once

#include <array>
#include <memory>

#include "common/firmware/service_agent.h"
#include "enclosure/server/firmware_service.h"

namespace dyad::enclosure {

// Receives images and directives (common/firmware/service_protocol.h). A controller's new
// connection replaces its previous one.
class FirmwareServer final : public FirmwareService {
 public:
  FirmwareServer(Reactor& reactor, upgrade::FirmwarePlatform& platform);
  ~FirmwareServer() override;

  std::string encode_report() override { return agent_.get_report().SerializeAsString(); }
  void add_connection(DetachedChannel channel) override;

 private:
  class Session;

  Reactor& reactor_;
  upgrade::ServiceAgent agent_;
  std::array<std::shared_ptr<Session>, all_slots.size()> sessions_;
};

}  // namespace dyad::enclosure
