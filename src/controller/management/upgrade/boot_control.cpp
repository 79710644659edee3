#include "controller/management/upgrade/boot_control.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/base/timeouts.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/gates.h"

namespace dyad::upgrade {
namespace {

constexpr Duration store_retry_delay = 1s;

// Longer than the age of a report, so that an unchanged operation count means no host I/O.
constexpr Duration host_io_idle_time = max_report_age + 5ms;
// A host that uses all its paths at once never leaves. It fails over on the TCP reset instead.
constexpr Duration host_io_timeout = 500ms;
// A command on a closed iSCSI connection waits 5 s on a host with default settings.
constexpr Duration iscsi_io_timeout = 3s;

}  // namespace

BootControl::BootControl(Reactor& reactor, FirmwarePlatform& platform, Callback<void()> on_stored)
    : reactor_(reactor),
      platform_(platform),
      on_stored_(std::move(on_stored)),
      retry_time_(reactor.get_time()) {}

void BootControl::apply_view(const ArrayView& view) {
  const wire::ControllerReport& report = get_controller(view, view.local_slot).report;
  joined_ = joined_ ||
            (report.serving() && view.mirror_connected && view.state == RedundancyState::redundant);
  const wire::BootDirective directive = make_directive(view);
  if (!directive.has_next_image()) {
    host_io_.reset();
  }
  const bool restart_due =
      directive.has_next_image() && has_host_io_moved(report) && is_ownership_settled(view);
  if (directive.SerializeAsString() != stored_directive_.SerializeAsString()) {
    store_directive(directive);
  } else if (restart_due) {
    log_info("upgrade: restarting into firmware {}", directive.next_image().version());
    restarting_ = true;
    platform_.restart_program();
  }
  DEBUG_ONLY(check_invariants());
}

wire::BootDirective BootControl::make_directive(const ArrayView& view) const {
  const State& state = view.config->upgrade();
  const bool on_trial = state.on_trial() && runs_image(view, view.local_slot, state.target());
  wire::BootDirective directive = make_base_directive(view);
  // An image that is being rolled back stays on trial, so that a crash also removes it.
  directive.set_confirmed(joined_ && !on_trial && !needs_restart(view, state, view.local_slot));
  if (should_restart_now(view, state)) {
    *directive.mutable_next_image() = get_required_image(view, state, view.local_slot);
    directive.set_is_rollback(runs_image(view, view.local_slot, state.target()) &&
                              !is_assigned(state, view.local_slot, state.target()));
  }
  return directive;
}

void BootControl::store_directive(const wire::BootDirective& directive) {
  if (storing_ || reactor_.get_time() < retry_time_) {
    return;
  }
  storing_ = true;
  stored_directive_.Clear();
  platform_.set_boot_directive(directive, [this, directive](const Status& status) {
    storing_ = false;
    if (!status.ok() && status != error_) {
      log_error("upgrade: cannot store the boot directive: {}", get_message(status));
    }
    error_ = status;
    if (status.ok()) {
      stored_directive_ = directive;
      on_stored_();
    } else {
      retry_time_ = reactor_.get_time() + store_retry_delay;
    }
  });
}

// After the handover, hosts read the new path states and move their I/O to the partner. A restart
// after that interrupts no command. Safety does not depend on it.
bool BootControl::has_host_io_moved(const wire::ControllerReport& report) {
  const TimePoint now = reactor_.get_time();
  const uint64_t operation_count = report.read_count() + report.write_count();
  if (!host_io_ || host_io_->operation_count != operation_count) {
    host_io_ = HostIoSample{host_io_ ? host_io_->start_time : now, now, operation_count};
  }
  if (std::ranges::any_of(report.host_paths(), &wire::HostPath::has_recent_io)) {
    return now - host_io_->start_time >= iscsi_io_timeout;
  }
  return report.host_path_count() == 0 || now - host_io_->change_time >= host_io_idle_time ||
         now - host_io_->start_time >= host_io_timeout;
}

void BootControl::check_invariants() const {
  DCHECK(!storing_ || !stored_directive_.configured());
  DCHECK(!restarting_ || stored_directive_.has_next_image());
}

}  // namespace dyad::upgrade
