#pragma once

#include <string>
#include <vector>

#include "common/base/callback.h"
#include "common/base/status.h"
#include "common/protocol/boot_state.pb.h"

namespace dyad::upgrade {

// One boot's access to its machine's images and supervisor. All functions and callbacks run on the
// control reactor. No function blocks or runs its callback before it returns.
class FirmwarePlatform {
 public:
  virtual ~FirmwarePlatform() = default;

  // The ID is empty if no supervisor started the controller.
  virtual const wire::FirmwareImage& get_running_image() const = 0;
  // BootState.failure at the time of this boot.
  virtual const wire::BootFailure& get_boot_failure() const = 0;
  // Includes the running image.
  virtual std::vector<wire::FirmwareImage> get_stored_images() const = 0;

  // Fails if another image may not fit. It returns the latest measurement, and starts the next.
  virtual Status check_free_space() { return {}; }

  // Verifies and durably stores an image. It may remove older images that are neither in a
  // firmware slot nor in `retained_ids`.
  virtual void store_image(std::string contents, std::vector<std::string> retained_ids,
                           Callback<void(StatusOr<wire::FirmwareImage>)> on_done) = 0;
  virtual void read_image(const std::string& image_id,
                          Callback<void(StatusOr<std::string>)> on_done) = 0;

  // Applies supervisor::BootPolicy::set_directive durably. Fails if directive.next_image is not
  // stored intact.
  virtual void set_boot_directive(const wire::BootDirective& directive,
                                  Callback<void(Status)> on_done) = 0;
  // Ends this boot at once, with restart_exit_code.
  virtual void restart_controller() = 0;
};

}  // namespace dyad::upgrade
