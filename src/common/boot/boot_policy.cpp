#include "common/boot/boot_policy.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/image/image.h"

namespace dyad::supervisor {
namespace {

// One kill is probably an operator's. Several during one trial suggest memory exhaustion.
constexpr uint32_t max_trial_kill_count = 3;

// The fallback of a spare or a rollback must not serve the array, so the image gets several boots.
constexpr uint32_t max_spare_failure_count = 3;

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

bool can_fallback_read_level(const wire::BootState& state) {
  const uint32_t format_level = state.directive().format_level();
  return format_level == 0 || image::can_read_level(state.fallback(), format_level);
}

bool fails_trial(const wire::BootState& state, ExitKind kind, uint32_t kill_count) {
  return state.on_trial() && (kind == ExitKind::failure || kind == ExitKind::unloadable ||
                              (kind == ExitKind::killed && kill_count >= max_trial_kill_count));
}

// The next boot of either image reports the failure to the array.
void record_boot_failure(wire::BootState& state, const std::string& reason) {
  wire::BootFailure& failure = *state.mutable_failure();
  const bool repeated = failure.image_id() == state.primary().id() &&
                        failure.attempt() == state.directive().attempt();
  failure.set_failure_count(repeated ? failure.failure_count() + 1 : 1);
  failure.set_image_id(state.primary().id());
  failure.set_attempt(state.directive().attempt());
  failure.set_reason(reason);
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

Duration BootPolicy::record_exit(const ProgramExit& exit) {
  DEBUG_ONLY(check_invariants());
  const wire::BootDirective directive = state_.directive();
  clear_next_image();
  if (exit.kind != ExitKind::restart) {
    return record_failure(exit);
  }
  if (directive.has_next_image() && directive.next_image().id() != state_.primary().id()) {
    state_.set_rolled_back_image_id(directive.is_rollback() ? state_.primary().id() : "");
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

Duration BootPolicy::record_failure(const ProgramExit& exit) {
  counts_.kills += exit.kind == ExitKind::killed ? 1 : 0;
  const bool was_stable = exit.uptime >= stable_uptime && !is_new_image();
  counts_.consecutive_failures = was_stable ? 1 : counts_.consecutive_failures + 1;
  const bool is_early_crash = exit.kind == ExitKind::failure && exit.uptime < stable_uptime;
  counts_.consecutive_crashes = is_early_crash ? counts_.consecutive_crashes + 1 : 0;
  if (should_fall_back(exit.kind)) {
    fall_back(exit.reason);
    return {};
  }
  // A trial fails here only if the fallback was rolled back, or cannot read the format level. That
  // image can still report the failure and fetch other firmware, if the primary does not get so
  // far.
  if (fails_trial(state_, exit.kind, counts_.kills)) {
    if ((is_new_image() && counts_.consecutive_failures >= max_spare_failure_count) ||
        counts_.consecutive_crashes >= crash_loop_count) {
      fall_back(exit.reason);
      return {};
    }
    record_boot_failure(state_, exit.reason);
  }
  return compute_backoff(counts_.consecutive_failures);
}

bool BootPolicy::should_fall_back(ExitKind kind) const {
  const bool is_rejected = state_.fallback().id() == state_.rolled_back_image_id() &&
                           !(state_.on_trial() && kind == ExitKind::unloadable);
  return state_.has_fallback() && !is_rejected && can_fallback_read_level(state_) &&
         (kind == ExitKind::unloadable || fails_trial(state_, kind, counts_.kills) ||
          counts_.consecutive_crashes >= crash_loop_count);
}

void BootPolicy::fall_back(const std::string& reason) {
  record_boot_failure(state_, reason);
  state_.mutable_primary()->Swap(state_.mutable_fallback());
  // An image that has passed its trial stays available: the cause of its failure may be external.
  if (state_.on_trial()) {
    state_.clear_fallback();
  }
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
    state_.mutable_directive()->clear_is_rollback();
  }
}

}  // namespace dyad::supervisor
