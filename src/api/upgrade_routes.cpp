// The upgrade commands need no request ID: repeating one has no further effect.
#include <nlohmann/json.hpp>

#include "api/documents.h"
#include "api/routes.h"
#include "image/image.h"
#include "upgrade/agent.h"

namespace dyad::api {
namespace {

using upgrade::Agent;

StatusOr<upgrade::RollOptions> get_roll_options(const RequestFields& fields) {
  upgrade::RollOptions options;
  ASSIGN_OR_RETURN(options.slot, fields.get_optional_slot("controller"));
  ASSIGN_OR_RETURN(const std::string step_name, fields.get_value<std::string>("pause_at", ""));
  if (!step_name.empty()) {
    ASSIGN_OR_RETURN(options.pause_step, upgrade::parse_step(step_name));
  }
  return options;
}

struct StagedUpgrade {
  wire::FirmwareImage image;
  upgrade::RollOptions options;
};

// The body is the image, so the options are query parameters.
StatusOr<StagedUpgrade> stage_upgrade(RequestContext& context) {
  const Request& request = context.get_request();
  StagedUpgrade staged;
  ASSIGN_OR_RETURN(const RequestFields fields,
                   RequestFields::parse(request.parameters, "", {"controller", "pause_at"}));
  ASSIGN_OR_RETURN(staged.options, get_roll_options(fields));

  const std::unique_lock upload_lock = context.try_lock_upload();
  if (!upload_lock) {
    return make_error(StatusCode::kUnavailable, "another image is being uploaded");
  }
  ASSIGN_OR_RETURN(std::string contents, request.read_body(image::max_image_bytes));
  using Result = StatusOr<wire::FirmwareImage>;
  auto stage_image = [contents = std::move(contents)](Agent& agent,
                                                      Callback<void(Result)> on_done) mutable {
    agent.stage_image(std::move(contents), std::move(on_done));
  };
  ASSIGN_OR_RETURN(staged.image, context.call_agent<Result>(std::move(stage_image)));
  return staged;
}

StatusOr<Json> handle_get_upgrade(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_upgrade(view);
}

StatusOr<Json> handle_check(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const StagedUpgrade staged, stage_upgrade(context));
  using Result = StatusOr<upgrade::Obstacles>;
  const auto check_upgrade = [staged](Agent& agent, Callback<void(Result)> on_done) {
    on_done(agent.check_upgrade(staged.image.id(), staged.options.slot));
  };
  ASSIGN_OR_RETURN(const upgrade::Obstacles obstacles, context.call_agent<Result>(check_upgrade));
  return Json{{"ready", obstacles.empty()},
              {"image", describe_image(staged.image)},
              {"obstacles", describe_obstacles(obstacles)}};
}

StatusOr<Json> handle_start(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const StagedUpgrade staged, stage_upgrade(context));
  RETURN_IF_ERROR(context.call_agent<Status>([staged](Agent& agent, Agent::OnDone on_done) {
    agent.start_upgrade(staged.image.id(), staged.options, std::move(on_done));
  }));
  ASSIGN_OR_RETURN(Json document, handle_get_upgrade(context, name));
  document["image"] = describe_image(staged.image);
  return document;
}

StatusOr<Json> handle_rollback(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"controller", "pause_at"}));
  ASSIGN_OR_RETURN(const upgrade::RollOptions options, get_roll_options(fields));
  RETURN_IF_ERROR(context.call_agent<Status>([options](Agent& agent, Agent::OnDone on_done) {
    agent.start_rollback(options, std::move(on_done));
  }));
  return handle_get_upgrade(context, name);
}

template <void (Agent::*command)(Agent::OnDone)>
StatusOr<Json> handle_command(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.call_agent<Status>(command));
  return handle_get_upgrade(context, name);
}

constexpr auto routes = std::to_array<Route>({
    {"GET", "/v1/upgrade", handle_get_upgrade},
    {"POST", "/v1/upgrade/check", handle_check},
    {"POST", "/v1/upgrade/start", handle_start},
    {"POST", "/v1/upgrade/rollback", handle_rollback},
    {"POST", "/v1/upgrade/activate", handle_command<&Agent::start_activation>},
    {"POST", "/v1/upgrade/pause", handle_command<&Agent::pause_operation>},
    {"POST", "/v1/upgrade/resume", handle_command<&Agent::resume_operation>},
});

}  // namespace

std::span<const Route> get_upgrade_routes() { return routes; }

}  // namespace dyad::api
