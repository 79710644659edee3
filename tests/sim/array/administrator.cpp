#include "sim/array/administrator.h"

#include "config/volume_edits.h"

namespace dyad::sim {

CommandResult Administrator::create_volume(const VolumeOptions& volume) {
  const auto volume_id = std::make_shared<VolumeId>();
  return submit_edit(
      "create a volume",
      [this, volume, volume_id](wire::ArrayConfig& config) {
        *volume_id = config.last_volume_id() + 1;
        return dyad::create_volume(
            config, simulated_drive_bytes,
            {.name = get_volume_name(*volume_id),
             .size_bytes = volume.size_bytes,
             .block_bytes = volume.block_bytes,
             .journal_record_capacity = array_.get_options().journal_record_capacity},
            [this](MutableBytes output) {
              array_.get_simulation().get_random().fill_bytes(output);
            });
      },
      [this, volume, volume_id] { workload_.set_volume(*volume_id, volume); });
}

CommandResult Administrator::resize_volume(VolumeId volume_id, uint64_t size_bytes) {
  return submit_edit(
      fmt::format("resize volume {} to {} bytes", volume_id, size_bytes),
      [=](wire::ArrayConfig& config) {
        return dyad::resize_volume(config, simulated_drive_bytes, get_volume_name(volume_id),
                                   size_bytes);
      },
      [this, volume_id, size_bytes] {
        const auto volume = workload_.get_volumes().find(volume_id);
        if (volume != workload_.get_volumes().end()) {
          workload_.set_volume(volume_id, {size_bytes, volume->second.block_bytes});
        }
      });
}

CommandResult Administrator::move_volume(VolumeId volume_id, Slot slot) {
  return submit_edit(fmt::format("move volume {} to {}", volume_id, to_string(slot)),
                     [=](wire::ArrayConfig& config) {
                       return dyad::move_volume(config, get_volume_name(volume_id), slot);
                     });
}

CommandResult Administrator::delete_volume(VolumeId volume_id) {
  return submit_edit(fmt::format("delete volume {}", volume_id), [=](wire::ArrayConfig& config) {
    return dyad::delete_volume(config, get_volume_name(volume_id), /*force=*/true);
  });
}

CommandResult Administrator::drain_controller(Slot slot) {
  return submit_edit(fmt::format("drain {}", to_string(slot)), [=](wire::ArrayConfig& config) {
    return dyad::drain_controller(config, slot);
  });
}

CommandResult Administrator::rejoin_controllers() {
  return submit_edit("rejoin", [](wire::ArrayConfig& config) {
    for (const Slot slot : all_slots) {
      rejoin_controller(config, slot);
    }
    return Status();
  });
}

CommandResult Administrator::start_upgrade(const std::string& version,
                                           const upgrade::RollOptions& options) {
  return submit_command("upgrade to " + version, [=](ControllerNode& controller, OnDone on_done) {
    upgrade::Agent& agent = *controller.get_agent();
    agent.stage_image(upgrade::encode_memory_image(make_image(version)),
                      [&agent, options, on_done = std::move(on_done)](
                          const StatusOr<wire::FirmwareImage>& image) mutable {
                        if (image.ok()) {
                          agent.start_upgrade(image->id(), options, std::move(on_done));
                        } else {
                          on_done(image.status());
                        }
                      });
  });
}

CommandResult Administrator::start_rollback() {
  return submit_command("roll back", [](ControllerNode& controller, OnDone on_done) {
    controller.get_agent()->start_rollback({}, std::move(on_done));
  });
}

CommandResult Administrator::start_activation() {
  return submit_agent_command("activate", &upgrade::Agent::start_activation);
}

CommandResult Administrator::pause_upgrade() {
  return submit_agent_command("pause the upgrade", &upgrade::Agent::pause_operation);
}

CommandResult Administrator::resume_upgrade() {
  return submit_agent_command("resume the upgrade", &upgrade::Agent::resume_operation);
}

Status Administrator::wait_for_result(const CommandResult& result) {
  RETURN_IF_ERROR(array_.wait_until([&] { return result->has_value(); }));
  return **result;
}

CommandResult Administrator::submit_command(const std::string& description, Command command) {
  Simulation& simulation = array_.get_simulation();
  Slot slot = simulation.get_random().choose_element(all_slots);
  if (array_.get_controller(slot).get_control_plane() == nullptr) {
    slot = get_partner(slot);
  }
  ControllerNode& controller = array_.get_controller(selected_slot_.value_or(slot));
  auto result = std::make_shared<std::optional<Status>>();
  if (controller.get_control_plane() == nullptr) {
    result->emplace(StatusCode::kUnavailable, "the controller is not running");
    return result;
  }
  controller.get_process()->get_reactor(0).post(
      [&simulation, &controller, description, result, command = std::move(command)]() mutable {
        simulation.trace_event("command: {}", description);
        command(controller, [&simulation, description, result](const Status& status) {
          simulation.trace_event("result of '{}': {}", description, status.ToString());
          *result = status;
        });
      });
  return result;
}

CommandResult Administrator::submit_edit(const std::string& description,
                                         Callback<Status(wire::ArrayConfig&)> edit,
                                         Callback<void()> on_success) {
  return submit_command(description, [edit = std::move(edit), on_success = std::move(on_success)](
                                         ControllerNode& controller, OnDone on_done) mutable {
    controller.get_control_plane()->update_config(
        [edit = std::move(edit)](const ArrayView& /*view*/, wire::ArrayConfig& config) mutable {
          return edit(config);
        },
        [on_success = std::move(on_success),
         on_done = std::move(on_done)](const Status& status) mutable {
          if (status.ok() && on_success) {
            on_success();
          }
          on_done(status);
        });
  });
}

CommandResult Administrator::submit_agent_command(const std::string& description,
                                                  void (upgrade::Agent::*function)(OnDone)) {
  return submit_command(description, [function](ControllerNode& controller, OnDone on_done) {
    (controller.get_agent()->*function)(std::move(on_done));
  });
}

}  // namespace dyad::sim
