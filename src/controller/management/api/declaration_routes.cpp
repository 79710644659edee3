// `dyad export` and `dyad apply`.
//
// A large plan takes too long for the control thread. So a server thread computes it, and the
// transaction stores its result only if the configuration is still the one that it began with.
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "common/config/credentials.h"
#include "common/config/feature_use.h"
#include "common/declaration/declaration_json.h"
#include "common/declaration/plan.h"
#include "controller/control_plane/partition_loads.h"
#include "controller/management/api/host_guard.h"
#include "controller/management/api/roles.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

// The transaction repeats a plan that took less, so that other changes cannot starve it.
constexpr Duration max_inline_plan_duration = 10ms;
constexpr std::string_view outdated_plan_message = "the configuration changed during the plan";

struct ApplyRequest {
  Declaration declaration;
  wire::TokenConfig token;
  bool should_prune = false;
  bool force = false;
};

// The mutation shares it with the handler, which reads it only after the mutation's last run.
// The handler then frees the plan and the declaration, or the control thread might have to.
struct ApplyAttempt {
  std::shared_ptr<const wire::ArrayConfig> base_config;
  StatusOr<DeclarationPlan> plan;
  bool may_plan_inline = false;
  bool is_repeated = true;  // The mutation did not run, because its request had been applied.
};

StatusOr<DeclarationPlan> plan_request(const ApplyRequest& request, const ArrayView& view) {
  wire::ArrayConfig config = *view.config;
  if (config.has_store()) {
    config.mutable_store()->set_retention_time_us(view.retention_time_us);
  }
  ASSIGN_OR_RETURN(DeclarationPlan plan,
                   plan_declaration(config, request.declaration,
                                    {.should_prune = request.should_prune,
                                     .may_reuse_addresses = request.force,
                                     .drive_bytes = view.drive_bytes,
                                     .partition_loads = measure_partition_loads(view),
                                     .unix_time_ms = get_unix_time_ms()},
                                    fill_secure_random));
  for (const PlannedChange& change : plan.changes) {
    RETURN_IF_ERROR(change.needs_admin ? check_role(request.token, Role::admin,
                                                    fmt::format("'{} {} {}'", change.action,
                                                                change.kind, change.name))
                                       : Status());
  }
  return plan;
}

Status check_hosts(const ApplyRequest& request, const ArrayView& view,
                   const wire::ArrayConfig& config) {
  return request.force ? Status() : check_connected_hosts_keep_access(view, config);
}

// Makes the checks that the transaction would.
Status check_dry_run(const ApplyRequest& request, const ArrayView& view,
                     const wire::ArrayConfig& config) {
  RETURN_IF_ERROR(check_hosts(request, view, config));
  RETURN_IF_ERROR(check_side_effects(request.token, *view.config, config));
  RETURN_IF_ERROR(validate_array_config(config, view.drive_bytes));
  return check_new_feature_use(*view.config, config);
}

Status store_plan(const ApplyRequest& request, ApplyAttempt& attempt, const ArrayView& view,
                  wire::ArrayConfig& config) {
  attempt.is_repeated = false;
  if (view.config != attempt.base_config &&
      view.config->SerializeAsString() != attempt.base_config->SerializeAsString()) {
    if (!attempt.may_plan_inline) {
      return make_error(StatusCode::kUnavailable, "{}", outdated_plan_message);
    }
    attempt.base_config = view.config;
    attempt.plan = plan_request(request, view);
  }
  RETURN_IF_ERROR(attempt.plan.status());
  const uint64_t retention_time_us = config.store().retention_time_us();
  config = attempt.plan->config;
  if (config.has_store()) {
    config.mutable_store()->set_retention_time_us(retention_time_us);
  }
  return check_hosts(request, view, config);
}

Json describe_changes(const std::vector<PlannedChange>& changes) {
  Json documents = Json::array();
  for (const PlannedChange& change : changes) {
    documents.push_back({{"action", change.action},
                         {"kind", change.kind},
                         {"name", change.name},
                         {"detail", change.detail}});
  }
  return documents;
}

Json describe_plan(const DeclarationPlan& plan, std::string_view outcome) {
  return {{"outcome", outcome},
          {"changes", describe_changes(plan.changes)},
          {"prunable", describe_changes(plan.prunable_changes)}};
}

// A failed plan also goes to the transaction, which alone knows whether the request is a retry.
StatusOr<Json> attempt_apply(RequestContext& context,
                             const std::shared_ptr<const ApplyRequest>& request) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto attempt = std::make_shared<ApplyAttempt>();
  attempt->base_config = view.config;
  attempt->plan = plan_request(*request, view);
  attempt->may_plan_inline =
      std::chrono::steady_clock::now() - start_time < max_inline_plan_duration;
  context.set_routine(attempt->plan.ok() && !request->should_prune && !request->force &&
                      std::ranges::none_of(attempt->plan->changes, &PlannedChange::needs_admin));
  RETURN_IF_ERROR(
      context.update_config([request, attempt](const ArrayView& now, wire::ArrayConfig& config) {
        return store_plan(*request, *attempt, now, config);
      }));
  if (attempt->is_repeated || !attempt->plan.ok()) {
    return describe_plan({}, "repeated");
  }
  const DeclarationPlan plan = *std::move(attempt->plan);
  return describe_plan(plan, plan.changes.empty() ? "unchanged" : "applied");
}

StatusOr<Json> handle_apply_declaration(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const std::string body, context.get_request().read_body(max_declaration_bytes));
  context.set_upload_id(absl::BytesToHexString(hash_token(body)));
  ASSIGN_OR_RETURN(
      const RequestFields fields,
      RequestFields::parse(context.get_request().parameters, "", {"dry_run", "prune", "force"}));
  const auto request = std::make_shared<ApplyRequest>();
  request->token = context.get_token();
  ASSIGN_OR_RETURN(const bool is_dry_run, fields.get_value<bool>("dry_run", false));
  ASSIGN_OR_RETURN(request->should_prune, fields.get_value<bool>("prune", false));
  ASSIGN_OR_RETURN(request->force, fields.get_value<bool>("force", false));
  if (request->should_prune || request->force) {
    RETURN_IF_ERROR(
        check_role(request->token, Role::admin, request->force ? "--force" : "--prune"));
  }
  ASSIGN_OR_RETURN(request->declaration, decode_declaration(body));
  if (is_dry_run) {
    ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
    ASSIGN_OR_RETURN(const DeclarationPlan plan, plan_request(*request, view));
    RETURN_IF_ERROR(check_dry_run(*request, view, plan.config));
    return describe_plan(plan, plan.changes.empty() ? "unchanged" : "planned");
  }
  // The request's deadline ends the loop, with another error.
  while (true) {
    StatusOr<Json> result = attempt_apply(context, request);
    if (result.ok()) {
      request->declaration = {};
    }
    if (get_message(result.status()) != outdated_plan_message) {
      return result;
    }
  }
}

StatusOr<Response> handle_export_declaration(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return Response{.body = encode_declaration(export_declaration(*view.config))};
}

constexpr auto declaration_routes = std::to_array<Route>({
    {.method = "GET", .path_pattern = "/v1/configuration", .handle_raw = handle_export_declaration},
    {"POST", "/v1/configuration", handle_apply_declaration},
});

}  // namespace

std::span<const Route> get_declaration_routes() { return declaration_routes; }

}  // namespace dyad::api
