#include "common/boot/boot_policy.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/image/image.h"

namespace dyad::supervisor {
namespace {

// One kill is probably an operator's. Several during one trial suggest memory exhaustion.
constexpr uint32_t max_trial_kill_count = 3;

// This many consecutive restarts, each sooner than restart_loop_uptime, are a crash loop.
constexpr uint32_t restart_loop_count = 10;
constexpr Duration restart_loop_uptime = 1s;

// This many consecutive failures, each sooner than stable_uptime, remove even a confirmed image.
constexpr uint32_t crash_loop_count = 8;
constexpr Duration stable_uptime = 10s;
constexpr Duration min_backoff = 100ms;
constexpr uint32_t max_backoff_doubling_count = 5;

Duration compute_backoff(uint32_t failure_count) {
  if (failure_count < 2) {
    return {};
  }
  return min_backoff * (1U << std::min(failure_count - 2, max_backoff_doubling_count));
}

}  // namespace

wire::BootState BootPolicy::make_factory_state(const wire::FirmwareImage& image) {
  wire::BootState state;
  state.set_format_version(format_version);
  *state.mutable_primary() = image;
  return state;
}

BootPolicy::BootPolicy(wire::BootState state) : state_(std::move(state)) { clear_next_image(); }

void BootPolicy::set_directive(const wire::BootDirective& directive) {
  state_.set_on_trial(state_.on_trial() && !directive.confirmed());
  *state_.mutable_directive() = directive;
  state_.mutable_directive()->set_confirmed(!state_.on_trial());
}

Duration BootPolicy::record_exit(const ControllerExit& exit) {
  DEBUG_ONLY(check_invariants());
  const wire::BootDirective directive = state_.directive();
  clear_next_image();
  if (exit.kind != ExitKind::restart) {
    return record_failure(exit);
  }
  if (directive.has_next_image() && directive.next_image().id() != state_.primary().id()) {
    start_trial(directive.next_image());
    return {};
  }
  counts_.consecutive_restarts =
      exit.uptime < restart_loop_uptime ? counts_.consecutive_restarts + 1 : 0;
  if (counts_.consecutive_restarts >= restart_loop_count) {
    return record_failure({ExitKind::failure, "restarted in a loop", exit.uptime});
  }
  return {};
}

void BootPolicy::check_invariants() const {
  DCHECK(!state_.on_trial() || state_.has_fallback());
  DCHECK_LE(counts_.consecutive_crashes, counts_.consecutive_failures);
}

Duration BootPolicy::record_failure(const ControllerExit& exit) {
  counts_.kills += exit.kind == ExitKind::killed ? 1 : 0;
  counts_.consecutive_failures = exit.uptime < stable_uptime ? counts_.consecutive_failures + 1 : 1;
  const bool is_early_crash = exit.kind == ExitKind::failure && exit.uptime < stable_uptime;
  counts_.consecutive_crashes = is_early_crash ? counts_.consecutive_crashes + 1 : 0;
  if (should_fall_back(exit.kind)) {
    fall_back(exit.reason);
    return {};
  }
  return compute_backoff(counts_.consecutive_failures);
}

bool BootPolicy::should_fall_back(ExitKind kind) const {
  const uint32_t format_level = state_.directive().format_level();
  if (!state_.has_fallback() ||
      (format_level != 0 && !image::can_read_level(state_.fallback(), format_level))) {
    return false;
  }
  const bool fails_trial = kind == ExitKind::failure ||
                           (kind == ExitKind::killed && counts_.kills >= max_trial_kill_count);
  return kind == ExitKind::unloadable || (state_.on_trial() && fails_trial) ||
         counts_.consecutive_crashes >= crash_loop_count;
}

void BootPolicy::fall_back(const std::string& reason) {
  wire::BootFailure& failure = *state_.mutable_failure();
  const bool repeated = failure.image_id() == state_.primary().id() &&
                        failure.attempt() == state_.directive().attempt();
  failure.set_failure_count(repeated ? failure.failure_count() + 1 : 1);
  failure.set_image_id(state_.primary().id());
  failure.set_attempt(state_.directive().attempt());
  failure.set_reason(reason);

  *state_.mutable_primary() = state_.fallback();
  state_.clear_fallback();
  state_.set_on_trial(false);
  counts_ = {};
}

void BootPolicy::start_trial(const wire::FirmwareImage& image) {
  *state_.mutable_fallback() = state_.primary();
  *state_.mutable_primary() = image;
  state_.set_on_trial(true);
  state_.mutable_directive()->set_confirmed(false);
  state_.mutable_directive()->set_configured(false);
  counts_ = {};
}

void BootPolicy::clear_next_image() {
  if (state_.has_directive()) {
    state_.mutable_directive()->clear_next_image();
  }
}

}  // namespace dyad::supervisor
