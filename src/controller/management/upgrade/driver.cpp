#include "controller/management/upgrade/driver.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/protocol/enclosure_protocol.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/upgrade_status.h"

namespace dyad::upgrade {
namespace {

// Reports change without a notification, so the gates that depend on them are polled.
constexpr Duration active_poll_interval = 10ms;
constexpr Duration blocked_poll_interval = 100ms;
constexpr Duration idle_poll_interval = 1s;
constexpr Duration recent_change_age = 3s;
constexpr Duration load_window = 5s;
// A commit of a lower level that keeps failing is abandoned, and tried again at growing intervals.
constexpr Duration lowering_timeout = 2s;
constexpr Duration min_announcement_delay = 1s;
constexpr Duration max_announcement_delay = 5min;
// A flood can keep the cache full for any time.
constexpr Duration cache_drain_timeout = 2s;

bool is_same_state(const State& first, const State& second) {
  return first.SerializeAsString() == second.SerializeAsString();
}

ChannelOptions make_enclosure_channel_options(ChannelOptions options) {
  options.service = LinkService::enclosure;
  options.versions = enclosure_protocol_versions;
  options.identity.channel_index =
      enclosure::make_channel_index(enclosure::ConnectionKind::firmware);
  return options;
}

void log_state_change(const ArrayView& view, const State& previous) {
  const UpgradeStatus status = get_upgrade_status(view);
  if (status.step != previous.step() || status.paused != previous.paused()) {
    log_info("upgrade: phase={} step={} controller={} paused={}", to_string(status.phase),
             get_step_name(status.step),
             status.current_slot ? to_string(*status.current_slot) : "-", status.paused);
  }
  if (!status.failure.empty() && status.failure != previous.failure()) {
    log_warning("upgrade: {}", status.failure);
  }
}

}  // namespace

Driver::Driver(Reactor& reactor, FirmwarePlatform& platform, ControlPlane& control_plane,
               const AgentOptions& options, const ChannelOptions& channel_options)
    : reactor_(reactor),
      platform_(platform),
      control_plane_(control_plane),
      options_(options),
      poll_timer_(reactor.create_timer([this] { poll_view(); })),
      image_server_(reactor, platform, channel_options),
      image_fetcher_(reactor, platform, channel_options, [this] { schedule_poll(); }),
      boot_control_(reactor, platform, [this] { schedule_poll(); }),
      enclosure_updater_(reactor, platform, options.enclosure_endpoint,
                         make_enclosure_channel_options(channel_options)),
      poll_time_(reactor.get_time()) {
  control_plane_.add_observer([this] { schedule_poll(); });
  schedule_poll();
}

Status Driver::get_error() const {
  Status error = boot_control_.get_error();
  error.Update(conversion_error_);
  // In LOWER_FORMAT any error withdraws the announcement, and these two do not prevent the change.
  if (polled_state_.step() != State::LOWER_FORMAT) {
    error.Update(image_fetcher_.get_error());
    error.Update(space_error_);
  }
  return error;
}

uint32_t Driver::get_load_percent() const {
  return static_cast<uint32_t>(100 * std::clamp(utilization_, 0.0, 1.0));
}

void Driver::poll_view() {
  DEBUG_ONLY(check_invariants());
  if (boot_control_.is_restarting()) {
    return;
  }
  const ArrayView view = control_plane_.get_view();
  const State& state = view.config->upgrade();
  track_load();
  track_time(view);
  const bool is_converting = conversion_driver_.apply_view(view);
  const Duration max_interval = enclosure_updater_.apply_view(view) || is_converting
                                    ? blocked_poll_interval
                                    : idle_poll_interval;
  poll_timer_->start(std::min(get_poll_interval(state), max_interval));

  const Status listen_status = image_server_.start_listening(
      get_slot_config(view, view.local_slot).image_port().listen_address());
  if (std::exchange(listen_error_, listen_status) != listen_status && !listen_status.ok()) {
    log_warning("upgrade: cannot listen on the image port: {}", get_message(listen_status));
  }
  space_error_ = platform_.check_free_space();
  image_fetcher_.fetch_missing_image(view);
  prepare_format_level(view);
  // In RESTART, the commit in flight may be this boot's decision not to exit.
  if (!committing_ || state.step() != State::RESTART) {
    boot_control_.apply_view(view);
    control_plane_.set_restart_pending(boot_control_.is_restart_pending());
  }
  if (!committing_ && !boot_control_.is_restarting() &&
      find_transition(view, get_expired_timeouts(state))) {
    commit_transition();
  }
}

void Driver::track_load() {
  const Duration previous_busy_time = std::exchange(busy_time_, options_.get_busy_time());
  const double busy_ms = to_milliseconds(busy_time_ - previous_busy_time);
  const double elapsed_ms = to_milliseconds(reactor_.get_time() - poll_time_);
  utilization_ +=
      (busy_ms - utilization_ * elapsed_ms) / std::max(elapsed_ms, to_milliseconds(load_window));
}

void Driver::track_time(const ArrayView& view) {
  const TimePoint now = reactor_.get_time();
  // Time for which this machine was paused does not count.
  const Duration elapsed = std::min(now - std::exchange(poll_time_, now), 2 * idle_poll_interval);
  if (is_same_state(view.config->upgrade(), polled_state_)) {
    state_age_ += elapsed;
    join_stall_time_ += is_join_stalled(view) ? elapsed : Duration{};
    lowering_stall_time_ += is_lowering_due(view) ? elapsed : Duration{};
    return;
  }
  log_state_change(view, polled_state_);
  const bool was_announced = polled_state_.pending_format_level() != 0;
  polled_state_ = view.config->upgrade();
  if (polled_state_.step() != State::LOWER_FORMAT || polled_state_.paused()) {
    announcement_delay_ = {};
  } else if (was_announced && polled_state_.pending_format_level() == 0) {
    announcement_delay_ =
        std::clamp(4 * announcement_delay_, min_announcement_delay, max_announcement_delay);
    log_warning("upgrade: the format level cannot fall now, so its features stay in use");
  }
  lowering_stall_time_ = {};
  state_age_ = {};
  join_stall_time_ = {};
}

Duration Driver::get_poll_interval(const State& state) const {
  const bool active = state.step() != State::IDLE && !state.paused();
  const bool recent = state_age_ < recent_change_age;
  if (active && recent) {
    return active_poll_interval;
  }
  return active || recent ? blocked_poll_interval : idle_poll_interval;
}

ExpiredTimeouts Driver::get_expired_timeouts(const State& state) const {
  if (!is_same_state(state, polled_state_)) {
    return {.defers_announcement = true, .defers_evacuation = true};
  }
  return {.trial = state_age_ >= options_.trial_duration,
          .join = join_stall_time_ >= options_.join_timeout,
          .lowering = lowering_stall_time_ >= lowering_timeout,
          .defers_announcement = state_age_ < announcement_delay_,
          .defers_evacuation = state_age_ < cache_drain_timeout};
}

void Driver::prepare_format_level(const ArrayView& view) {
  const State& state = view.config->upgrade();
  const uint32_t level = state.pending_format_level();
  conversion_error_ = changes_format_level(state.step())
                          ? check_conversion(view, options_.format_converter,
                                             get_required_format_level(view, state))
                          : Status();
  bool ready = level != 0 && boot_control_.get_stored_format_level() >= level;
  if (ready && options_.format_converter != nullptr) {
    ready = conversion_error_.ok() && options_.format_converter->is_ready_for_level(view, level);
  }
  format_ready_attempt_ = ready ? state.attempt() : 0;
}

void Driver::commit_transition() {
  committing_ = true;
  control_plane_.update_config(
      [this](const ArrayView& view, wire::ArrayConfig& config) {
        return apply_transition(view, config);
      },
      [this](const Status& status) {
        committing_ = false;
        const bool failed = !status.ok() && status.code() != StatusCode::kAlreadyExists;
        poll_timer_->start(failed ? blocked_poll_interval : Duration{});
      });
}

Status Driver::apply_transition(const ArrayView& view, wire::ArrayConfig& config) const {
  auto transition = find_transition(view, get_expired_timeouts(config.upgrade()));
  if (!transition) {
    return make_error(StatusCode::kAlreadyExists, "no upgrade transition is due");
  }
  if (const uint32_t level = transition->state.pending_format_level(); level != 0) {
    RETURN_IF_ERROR(check_conversion(view, options_.format_converter, level));
  }
  if (transition->format_level != config.format_level() && options_.format_converter != nullptr) {
    // The controllers reported their readiness for an earlier generation than that of `view`.
    if (!options_.format_converter->is_ready_for_level(view, transition->format_level)) {
      return make_error(StatusCode::kUnavailable, "generation {} is not ready for format level {}",
                        view.generation, transition->format_level);
    }
    RETURN_IF_ERROR(
        options_.format_converter->convert_config(view, config, transition->format_level));
  }
  config.set_format_level(transition->format_level);
  *config.mutable_upgrade() = std::move(transition->state);
  return {};
}

void Driver::check_invariants() const {
  DCHECK_LE(join_stall_time_, state_age_);
  DCHECK_LE(format_ready_attempt_, polled_state_.attempt());
}

}  // namespace dyad::upgrade
