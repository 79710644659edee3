#pragma once

#include "common/firmware/firmware_platform.h"

namespace dyad::upgrade {

// A controller's copy of a report may be from an earlier boot. This makes `directive` valid only
// for a service that still has the image and the boot failure of `report`.
void bind_directive(const wire::ServiceReport& report, wire::BootDirective& directive);

// The part of the enclosure or of dyad-portals in an upgrade. It decides nothing: it reports its
// firmware, and applies what a controller sends. Either controller may repeat any request.
class ServiceAgent {
 public:
  explicit ServiceAgent(FirmwarePlatform& platform) : platform_(platform) {}

  wire::ServiceReport get_report() const;

  // Stores the directive, and then restarts the program if it has next_image. It drops a directive
  // that arrives meanwhile, or is not bound to this boot's report. The report then lacks it.
  void apply_directive(wire::BootDirective directive);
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
