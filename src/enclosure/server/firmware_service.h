#pragma once

#include <string>

#include "common/link/channel.h"

namespace dyad::enclosure {

// Upgrades the program in which the server runs. It is called on the control reactor.
class FirmwareService {
 public:
  virtual ~FirmwareService() = default;

  // Returns EnclosureReply.firmware_report.
  virtual std::string encode_report() = 0;
  // Takes a connection of ConnectionKind::firmware.
  virtual void add_connection(DetachedChannel channel) = 0;
};

}  // namespace dyad::enclosure
