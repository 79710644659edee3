#include <nlohmann/json.hpp>

#include "common/image/image.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/routes.h"
#include "controller/management/upgrade/agent.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/secret_copy.h"

namespace dyad::api {
namespace {

using upgrade::Agent;
using upgrade::State;

struct CommandArguments {
  upgrade::RollOptions roll_options;
  upgrade::ClientOptions client_options;
  wire::FirmwareImage image;
  const upgrade::FormatConverter* converter = nullptr;
  Status secret_copy_status;
};

using Command = Status (*)(const ArrayView&, const CommandArguments&, State&);

StatusOr<CommandArguments> get_arguments(const RequestFields& fields) {
  CommandArguments arguments;
  ASSIGN_OR_RETURN(arguments.roll_options.slot, fields.get_optional_slot("controller"));
  ASSIGN_OR_RETURN(const std::string step_name, fields.get_value<std::string>("pause_at", ""));
  if (!step_name.empty()) {
    ASSIGN_OR_RETURN(arguments.roll_options.pause_step, upgrade::parse_step(step_name));
  }
  ASSIGN_OR_RETURN(arguments.client_options.expected_revision,
                   fields.get_value<std::string>("if_revision", ""));
  ASSIGN_OR_RETURN(arguments.client_options.note, fields.get_value<std::string>("note", ""));
  return arguments;
}

// The body is the image, so the options are query parameters.
StatusOr<CommandArguments> stage_upgrade(RequestContext& context) {
  const Request& request = context.get_request();
  ASSIGN_OR_RETURN(const RequestFields fields,
                   RequestFields::parse(request.parameters, "",
                                        {"controller", "pause_at", "if_revision", "note"}));
  ASSIGN_OR_RETURN(CommandArguments staged, get_arguments(fields));

  const std::unique_lock upload_lock = context.try_lock_upload();
  if (!upload_lock) {
    return make_error(StatusCode::kUnavailable, "another image is being uploaded");
  }
  ASSIGN_OR_RETURN(std::string contents, request.read_body(image::max_image_bytes));
  // The token may have been revoked during the upload. Other changes check it when they commit.
  RETURN_IF_ERROR(context.confirm_token());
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
  ASSIGN_OR_RETURN(const CommandArguments staged, stage_upgrade(context));
  using Result = StatusOr<upgrade::Obstacles>;
  const auto check_upgrade = [staged](Agent& agent, Callback<void(Result)> on_done) {
    on_done(agent.check_upgrade(staged.image.id(), staged.roll_options.slot));
  };
  ASSIGN_OR_RETURN(const upgrade::Obstacles obstacles, context.call_agent<Result>(check_upgrade));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const upgrade::Obstacles activation_obstacles = upgrade::check_level_rise(
      view, &upgrade::get_firmware_converter(), staged.image.max_format_level());
  return Json{{"ready", obstacles.empty()},
              {"image", describe_image(staged.image)},
              {"obstacles", describe_obstacles(obstacles)},
              {"activation_obstacles", describe_obstacles(activation_obstacles)}};
}

StatusOr<Json> run_command(RequestContext& context, CommandArguments arguments, Command command) {
  using Result = StatusOr<const upgrade::FormatConverter*>;
  const auto get_converter = [](Agent& agent, Callback<void(Result)> on_done) {
    on_done(agent.get_format_converter());
  };
  ASSIGN_OR_RETURN(arguments.converter, context.call_agent<Result>(get_converter));
  auto mutation = [arguments = std::move(arguments), command](const ArrayView& view,
                                                              wire::ArrayConfig& config) {
    State& state = *config.mutable_upgrade();
    RETURN_IF_ERROR(upgrade::apply_client_options(arguments.client_options, state));
    return command(view, arguments, state);
  };
  RETURN_IF_ERROR(context.update_config(std::move(mutation)));
  return handle_get_upgrade(context, "");
}

StatusOr<Json> handle_start(RequestContext& context, const std::string&) {
  const auto command = [](const ArrayView& view, const CommandArguments& arguments, State& state) {
    return start_upgrade(view, arguments.converter, arguments.image, arguments.roll_options, state);
  };
  ASSIGN_OR_RETURN(const CommandArguments staged, stage_upgrade(context));
  context.set_upload_id(staged.image.id());
  ASSIGN_OR_RETURN(Json document, run_command(context, staged, command));
  document["image"] = describe_image(staged.image);
  return document;
}

StatusOr<Json> handle_rollback(RequestContext& context, const std::string&) {
  const auto command = [](const ArrayView& view, const CommandArguments& arguments, State& state) {
    return start_rollback(view, arguments.converter, arguments.roll_options, state);
  };
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"controller", "pause_at", "if_revision", "note"}));
  ASSIGN_OR_RETURN(CommandArguments arguments, get_arguments(fields));
  return run_command(context, std::move(arguments), command);
}

StatusOr<Json> handle_activate(RequestContext& context, const std::string&) {
  const auto command = [](const ArrayView& view, const CommandArguments& arguments, State& state) {
    RETURN_IF_ERROR(upgrade::start_activation(view, arguments.converter, state));
    if (upgrade::needs_secret_copy(
            view.config->format_level(),
            upgrade::get_assigned_image(state, Slot::a).max_format_level())) {
      RETURN_IF_ERROR(arguments.secret_copy_status);
    }
    // An activation that does not raise the format level has no steps.
    if (state.step() != State::IDLE) {
      state.set_pause_step(arguments.roll_options.pause_step);
    }
    return Status();
  };
  ASSIGN_OR_RETURN(
      const RequestFields fields,
      context.read_fields({"pause_at", "if_revision", "note", upgrade::secret_check_field}));
  ASSIGN_OR_RETURN(CommandArguments arguments, get_arguments(fields));
  ASSIGN_OR_RETURN(const std::string check_value,
                   fields.get_value<std::string>(upgrade::secret_check_field, ""));
  ASSIGN_OR_RETURN(const ArraySecret secret,
                   context.call_agent<StatusOr<ArraySecret>>(
                       [](Agent& agent, auto on_done) { on_done(agent.get_secret()); }));
  arguments.secret_copy_status = upgrade::verify_secret_copy(secret, check_value);
  return run_command(context, std::move(arguments), command);
}

Status pause_operation(const ArrayView&, const CommandArguments&, State& state) {
  return upgrade::pause_operation(state);
}

Status resume_operation(const ArrayView&, const CommandArguments&, State& state) {
  return upgrade::resume_operation(state);
}

Status keep_state(const ArrayView&, const CommandArguments&, State&) { return {}; }

template <Command command>
StatusOr<Json> handle_command(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"if_revision", "note"}));
  ASSIGN_OR_RETURN(CommandArguments arguments, get_arguments(fields));
  return run_command(context, std::move(arguments), command);
}

constexpr auto upgrade_routes = std::to_array<Route>({
    {"GET", "/v1/upgrade", handle_get_upgrade},
    {"POST", "/v1/upgrade/check", handle_check},
    {"POST", "/v1/upgrade/start", handle_start},
    {"POST", "/v1/upgrade/rollback", handle_rollback},
    {"POST", "/v1/upgrade/activate", handle_activate},
    {"POST", "/v1/upgrade/pause", handle_command<pause_operation>},
    {"POST", "/v1/upgrade/resume", handle_command<resume_operation>},
    {"POST", "/v1/upgrade/note", handle_command<keep_state>},
});

}  // namespace

std::span<const Route> get_upgrade_routes() { return upgrade_routes; }

}  // namespace dyad::api
