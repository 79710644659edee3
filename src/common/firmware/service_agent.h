#pragma once

#include "common/firmware/firmware_platform.h"

namespace dyad::upgrade {

// The part of the enclosure or of dyad-portals in an upgrade. It decides nothing: it reports its
// firmware, and applies what a controller sends. Either controller may repeat any request.
class ServiceAgent {
 public:
  explicit ServiceAgent(FirmwarePlatform& platform) : platform_(platform) {}

  wire::ServiceReport get_report() const;

  // Stores the directive, and then restarts the program if it has next_image. It drops a directive
  // that arrives meanwhile, which the report then lacks.
  void apply_directive(const wire::BootDirective& directive);
  // The report has the result.
  void store_image(std::string contents, Callback<void()> on_done);

 private:
  void record_result(const Status& status);

  FirmwarePlatform& platform_;
  bool is_busy_ = false;  // It stores a directive, or restarts.
  wire::BootDirective directive_;
  Status error_;
};

}  // namespace dyad::upgrade
