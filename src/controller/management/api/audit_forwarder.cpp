#include "controller/management/api/audit_forwarder.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "common/base/log.h"
#include "controller/management/api/syslog_client.h"
#include "controller/management/api/syslog_format.h"

namespace dyad::api {
namespace {

constexpr Duration forwarding_interval = 500ms;
constexpr Duration forwarding_timeout = 10s;
constexpr Duration max_forwarding_stall = 5s;

TimePoint get_forwarding_deadline() {
  return std::chrono::steady_clock::now() + forwarding_timeout;
}

bool is_same_server(const wire::AuditForwarding& first, const wire::AuditForwarding& second) {
  return first.host() == second.host() && first.port() == second.port();
}

bool is_primary_forwarder(const ArrayView& view) {
  return view.local_slot == Slot::a || !view.controllers[to_index(Slot::a)].online;
}

// The controllers poll in alternating half intervals of the system clock, so that their retries
// rarely send the same entries at once.
TimePoint get_next_poll_time(Slot slot) {
  const Duration phase = std::chrono::system_clock::now().time_since_epoch() +
                         static_cast<int>(slot) * forwarding_interval / 2;
  return std::chrono::steady_clock::now() + forwarding_interval - phase % forwarding_interval;
}

}  // namespace

AuditForwarder::AuditForwarder(Services& services)
    : services_(services),
      stop_event_(::eventfd(0, EFD_CLOEXEC)),
      thread_([this] { forward_until_stopped(); }) {}

AuditForwarder::~AuditForwarder() { ::eventfd_write(stop_event_.get(), 1); }

Status AuditForwarder::get_last_error() const {
  const std::lock_guard lock(error_mutex_);
  return last_error_;
}

void AuditForwarder::forward_until_stopped() {
  ::pthread_setname_np(::pthread_self(), "audit");
  Slot slot = Slot::a;
  while (!wait_for_events(stop_event_.get(), POLLIN, -1, get_next_poll_time(slot))) {
    const StatusOr<ArrayView> view = get_view();
    if (!view.ok()) {
      continue;
    }
    slot = view->local_slot;
    const wire::AuditForwarding& server = view->config->audit_forwarding();
    // One attempt tells the former server who has replaced it.
    if (known_server_ && !is_same_server(*known_server_, server) && is_primary_forwarder(*view)) {
      record_outcome(*known_server_, send_entries(*view, *known_server_).status());
    }
    if (is_own_turn(*view)) {
      record_outcome(server, forward_entries(*view));
    }
    known_server_ = view->config->has_audit_forwarding() ? std::optional(server) : std::nullopt;
  }
}

StatusOr<ArrayView> AuditForwarder::get_view() const {
  using Result = StatusOr<ArrayView>;
  return services_.bridge.run_operation<Result>(
      get_forwarding_deadline(),
      [control_plane = services_.control_plane](Callback<void(Result)> on_done) {
        on_done(control_plane->get_view());
      });
}

// Controller b steps in if a is offline, or makes no progress.
bool AuditForwarder::is_own_turn(const ArrayView& view) {
  const uint64_t sequence = view.config->audit_forwarding().forwarded_sequence();
  const bool has_backlog = view.config->has_audit_forwarding() &&
                           sequence < get_last_audit_sequence(*view.config, *view.records);
  const bool is_stalled =
      has_held_for(has_backlog && known_server_ && known_server_->forwarded_sequence() == sequence,
                   max_forwarding_stall, std::chrono::steady_clock::now(), stall_start_time_);
  return has_backlog && view.enclosure_reachable && (is_primary_forwarder(view) || is_stalled);
}

StatusOr<uint64_t> AuditForwarder::send_entries(const ArrayView& view,
                                                const wire::AuditForwarding& server) {
  SyslogConnection connection(get_forwarding_deadline(), stop_event_.get());
  RETURN_IF_ERROR(connection.connect_to_server(server, view.config->access()));
  ASSIGN_OR_RETURN(const AuditPage page,
                   read_audit_page(services_, view, {.after_sequence = server.forwarded_sequence()},
                                   get_forwarding_deadline()));
  std::string frames;
  for (const wire::AuditEntry& entry : page.entries) {
    frames += format_syslog_frame(*view.config, entry);
  }
  RETURN_IF_ERROR(connection.deliver_frames(frames));
  return page.entries.empty() ? server.forwarded_sequence() : page.entries.back().sequence();
}

Status AuditForwarder::forward_entries(const ArrayView& view) {
  const wire::AuditForwarding& server = view.config->audit_forwarding();
  ASSIGN_OR_RETURN(const uint64_t sequence, send_entries(view, server));
  ConfigMutation advance_sequence = [server, sequence, now_ms = get_unix_time_ms()](
                                        const ArrayView& latest, wire::ArrayConfig& config) {
    if (is_same_server(config.audit_forwarding(), server) &&
        config.audit_forwarding().forwarded_sequence() < sequence) {
      config.mutable_audit_forwarding()->set_forwarded_sequence(sequence);
      config.mutable_audit_forwarding()->set_backlog_unix_time_ms(
          sequence < get_last_audit_sequence(config, *latest.records) ? now_ms : 0);
    }
    return Status();
  };
  return services_.bridge.run_operation<Status>(
      get_forwarding_deadline(),
      [control_plane = services_.control_plane,
       mutation = std::move(advance_sequence)](Callback<void(Status)> on_done) mutable {
        control_plane->update_config(std::move(mutation), std::move(on_done));
      });
}

void AuditForwarder::record_outcome(const wire::AuditForwarding& server, const Status& outcome) {
  const std::lock_guard lock(error_mutex_);
  if (std::exchange(last_error_, outcome) != outcome && !outcome.ok()) {
    log_warning("cannot forward the audit log to {}: {}", format_syslog_url(server),
                get_message(outcome));
  }
}

}  // namespace dyad::api
