#include "common/firmware/service_agent.h"

#include "common/base/log.h"

namespace dyad::upgrade {

void bind_directive(const wire::ServiceReport& report, wire::BootDirective& directive) {
  directive.set_expected_image_id(report.image_id());
  if (report.has_boot_failure()) {
    *directive.mutable_expected_boot_failure() = report.boot_failure();
  }
}

wire::ServiceReport ServiceAgent::get_report() const {
  auto report = make_platform_report<wire::ServiceReport>(platform_);
  const Status space_error = platform_.check_free_space();
  report.set_error(make_report_text(get_message(error_.ok() ? space_error : error_)));
  *report.mutable_directive() = directive_;
  return report;
}

void ServiceAgent::apply_directive(wire::BootDirective directive) {
  const auto report = make_platform_report<wire::ServiceReport>(platform_);
  const bool is_stale = directive.expected_image_id() != report.image_id() ||
                        directive.expected_boot_failure().SerializeAsString() !=
                            report.boot_failure().SerializeAsString();
  if (is_stale || std::exchange(is_busy_, true)) {
    return;
  }
  directive.clear_expected_image_id();
  directive.clear_expected_boot_failure();
  platform_.set_boot_directive(directive, [this, directive](const Status& status) {
    record_result(status);
    is_busy_ = status.ok() && directive.has_next_image();
    if (status.ok()) {
      directive_ = directive;
    }
    if (is_busy_) {
      log_info("upgrade: restarting into firmware {}", directive.next_image().version());
      platform_.restart_program();
    }
  });
}

void ServiceAgent::store_image(std::string contents, Callback<void()> on_done) {
  platform_.store_image(
      std::move(contents), {},
      [this, on_done = std::move(on_done)](const StatusOr<wire::FirmwareImage>& image) mutable {
        record_result(image.status());
        on_done();
      });
}

void ServiceAgent::record_result(const Status& status) {
  if (std::exchange(error_, status) != status && !status.ok()) {
    log_error("upgrade: {}", get_message(status));
  }
}

}  // namespace dyad::upgrade
