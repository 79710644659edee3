#include "controller/management/api/request_context.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "common/config/access_edits.h"
#include "common/config/array_config.h"
#include "common/config/audit_log.h"
#include "common/config/credentials.h"
#include "common/config/host_group_edits.h"
#include "common/config/luns.h"
#include "common/config/record_fields.h"
#include "controller/management/api/access_control.h"
#include "controller/management/api/health.h"
#include "controller/management/api/host_guard.h"
#include "controller/management/api/roles.h"

namespace dyad::api {
namespace {

constexpr size_t max_json_body_bytes = 128 * kib;
// For a last attempt and its transaction, so that the outcome of a timeout is known.
constexpr Duration version_reply_allowance = 1s;

// A repeated request still commits, with no edit: its reply too must wait until the partner has
// applied the change (safety rule 10).
ArrayMutation guard_mutation(ArrayMutation mutation, std::optional<uint64_t> request_id,
                             TimePoint deadline, std::string token_hash,
                             wire::AuditEntry audit_entry) {
  return [mutation = std::move(mutation), request_id, deadline, token_hash = std::move(token_hash),
          audit_entry = std::move(audit_entry)](const ArrayView& view, wire::ArrayConfig& config,
                                                RecordEditor& records) mutable -> Status {
    if (request_id && is_request_applied(config, *view.records, *request_id)) {
      return {};
    }
    // The client may have completed this change on the partner, and made later ones.
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(StatusCode::kUnavailable, "the request timed out before it was applied");
    }
    // The compare-and-swap orders this change with the token's revocation.
    ASSIGN_OR_RETURN(const wire::TokenConfig token, find_token(config.access(), token_hash));
    RETURN_IF_ERROR(mutation(view, config, records));
    RETURN_IF_ERROR(reconcile_host_groups(config));
    RETURN_IF_ERROR(check_side_effects(token, *view.config, config));
    append_audit_entry(config, audit_entry);
    if (request_id) {
      record_request(config, *request_id);
    }
    return {};
  };
}

// It includes the diagnosis, which is all that a client can learn from an isolated controller.
Status make_unconfirmed_error(const ArrayView& view) {
  const auto [cause, remedy] = diagnose_array(view);
  return make_error(StatusCode::kUnavailable,
                    "neither the enclosure nor the partner confirms that the token is valid. {} {}",
                    cause, remedy);
}

}  // namespace

StatusOr<RequestFields> RequestContext::read_fields(FieldNames known_names) {
  ASSIGN_OR_RETURN(body_, request_.read_body(max_json_body_bytes));
  ASSIGN_OR_RETURN(RequestFields fields,
                   RequestFields::parse(request_.parameters, body_, known_names));
  field_text_ = fields.format_public_fields();
  // One overrides the checks that protect data and hosts, and not even an administrator can undo
  // the other.
  for (const std::string name : {"force", "locked"}) {
    if (fields.get_value<bool>(name, false).value_or(false)) {
      RETURN_IF_ERROR(check_role(token_, Role::admin, "--" + name));
      is_routine_ = false;
    }
  }
  return fields;
}

void RequestContext::set_upload_id(std::string upload_id) {
  body_ = std::move(upload_id);
  field_text_ = " upload=" + body_;
  for (const auto& [name, value] : request_.parameters) {
    field_text_ += fmt::format(" {}={}", name, value);
  }
}

std::string RequestContext::describe_request() const {
  return absl::CHexEscape(fmt::format("{} {}{}", request_.method, request_.path, field_text_));
}

StatusOr<std::shared_ptr<const wire::ArrayConfig>> RequestContext::get_confirmed_config() {
  using Result = StatusOr<std::shared_ptr<const wire::ArrayConfig>>;
  const Result config = services_.bridge.run_operation<Result>(
      request_.get_deadline(),
      [control_plane = services_.control_plane](Callback<void(Result)> on_done) {
        control_plane->confirm_config(
            [control_plane, on_done = std::move(on_done)](const Status& status) mutable {
              const ArrayView view = control_plane->get_view();
              on_done(status.ok() ? Result(view.config) : make_unconfirmed_error(view));
            });
      });
  // Nothing has been changed yet, so the outcome of a timeout is known too.
  if (!config.ok()) {
    return absl::UnavailableError(config.status().message());
  }
  return *config;
}

Status RequestContext::confirm_token() {
  ASSIGN_OR_RETURN(const auto config, get_confirmed_config());
  ASSIGN_OR_RETURN(token_, find_token(config->access(), token_.sha256()));
  return {};
}

StatusOr<ArrayView> RequestContext::get_view() {
  using Result = StatusOr<ArrayView>;
  Result view = services_.bridge.run_operation<Result>(
      request_.get_deadline(),
      [control_plane = services_.control_plane](Callback<void(Result)> on_done) {
        on_done(control_plane->get_view());
      });
  const bool is_current = view.ok() && view->enclosure_reachable &&
                          view->controllers[to_index(view->local_slot)].report.serving();
  current_generation_ = is_current ? std::optional(view->generation) : std::nullopt;
  return view;
}

StatusOr<RecordPage> RequestContext::read_records(RecordTable table, RecordRange range) {
  using Result = StatusOr<RecordPage>;
  return call_control_plane<Result>(
      [table, range = std::move(range)](ControlPlane& control_plane,
                                        Callback<void(Result)> on_done) {
        control_plane.read_records(table, range, std::move(on_done));
      });
}

Status RequestContext::update_array(ArrayMutation mutation) {
  return update_versions({.mutation = std::move(mutation)});
}

Status RequestContext::update_versions(VersionUpdate update) {
  wire::AuditEntry audit_entry;
  audit_entry.set_unix_time_ms(get_unix_time_ms());
  audit_entry.set_token_name(token_.name());
  audit_entry.set_client_address(request_.peer.host);
  audit_entry.set_request(describe_request());
  audit_entry.set_is_routine(is_routine_);
  const TimePoint deadline = request_.get_deadline();
  update.mutation = guard_mutation(std::move(update.mutation), compute_request_id(), deadline,
                                   token_.sha256(), std::move(audit_entry));
  Status status = services_.bridge.run_operation<Status>(
      deadline, [control_plane = services_.control_plane, update = std::move(update),
                 deadline](Callback<void(Status)> on_done) mutable {
        if (update.versions == nullptr) {
          control_plane->update_array(std::move(update.mutation), std::move(on_done));
        } else {
          control_plane->update_versions(std::move(update), deadline - version_reply_allowance,
                                         std::move(on_done));
        }
      });
  is_change_applied_ = status.ok();
  return status;
}

Status RequestContext::update_access(Callback<Status(wire::AccessConfig&)> edit_access) {
  return update_config([edit_access = std::move(edit_access)](const ArrayView& /*view*/,
                                                              wire::ArrayConfig& config) mutable {
    return edit_access(*config.mutable_access());
  });
}

Status RequestContext::update_host_access(const RequestFields& fields, ConfigMutation mutation) {
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  if (force) {
    return update_config(std::move(mutation));
  }
  return update_config(
      [mutation = std::move(mutation)](const ArrayView& view, wire::ArrayConfig& config) mutable {
        RETURN_IF_ERROR(mutation(view, config));
        RETURN_IF_ERROR(check_no_address_reuse(*view.config, config));
        return check_connected_hosts_keep_access(view, config);
      });
}

StatusOr<Json> RequestContext::describe_missing_object(const std::string& name,
                                                       const Status& error) const {
  if (!is_change_applied_) {
    return error;
  }
  return Json{{"name", name}, {"deleted", true}};
}

// The hash covers the contents, so a different change that reuses an ID is not taken for a retry.
std::optional<uint64_t> RequestContext::compute_request_id() const {
  if (request_.request_id.empty()) {
    return std::nullopt;
  }
  std::string identity =
      fmt::format("{}\n{} {}\n{}", request_.request_id, request_.method, request_.path, body_);
  for (const auto& [name, value] : request_.parameters) {
    identity += fmt::format("\n{}={}", name, value);
  }
  const std::string digest = hash_token(identity);
  Bytes digest_bytes = view_bytes(digest);
  return take_struct<uint64_t>(digest_bytes);
}

}  // namespace dyad::api
