#pragma once

#include <string>
#include <vector>

#include "common/base/callback.h"
#include "common/base/status.h"
#include "common/protocol/boot_state.pb.h"

namespace dyad::upgrade {

// Stands for the version of a supervisor that does not tell its program.
constexpr const char* unreported_supervisor_version = "1.3.0 or older";

// One boot's access to its machine's images and supervisor. All functions and callbacks run on the
// control reactor. No function blocks or runs its callback before it returns.
class FirmwarePlatform {
 public:
  virtual ~FirmwarePlatform() = default;

  // The ID is empty if the program cannot boot images.
  virtual const wire::FirmwareImage& get_running_image() const = 0;
  // BootState.failure at the time of this boot.
  virtual const wire::BootFailure& get_boot_failure() const = 0;
  // Includes the running image.
  virtual std::vector<wire::FirmwareImage> get_stored_images() const = 0;
  // Empty if unknown.
  virtual std::vector<uint64_t> get_trusted_key_ids() const { return {}; }
  // Empty if no supervisor started the program.
  virtual std::string get_supervisor_version() const { return ""; }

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
  // Ends this boot, with restart_exit_code.
  virtual void restart_program() = 0;
};

// Shortens `message` for a report, which has to fit the heartbeat mailbox, and whose strings have
// to be valid UTF-8.
std::string make_report_text(std::string_view message);

// Fills the fields that wire::FirmwareReport and wire::ServiceReport have in common.
template <typename Report>
Report make_platform_report(const FirmwarePlatform& platform) {
  Report report;
  report.set_version(platform.get_running_image().version());
  report.set_image_id(platform.get_running_image().id());
  for (const wire::FirmwareImage& image : platform.get_stored_images()) {
    report.add_stored_image_ids(image.id());
  }
  for (const uint64_t key_id : platform.get_trusted_key_ids()) {
    report.add_trusted_key_ids(key_id);
  }
  if (const wire::BootFailure& failure = platform.get_boot_failure(); failure.failure_count() > 0) {
    *report.mutable_boot_failure() = failure;
    report.mutable_boot_failure()->set_reason(make_report_text(failure.reason()));
  }
  return report;
}

}  // namespace dyad::upgrade
