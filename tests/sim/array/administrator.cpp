#include "sim/array/administrator.h"

#include "common/config/drive_edits.h"
#include "common/config/pool_growth.h"
#include "common/config/volume_edits.h"

namespace dyad::sim {
namespace {

using upgrade::State;
using Converter = const upgrade::FormatConverter*;

auto make_upgrade_command(std::function<Status(const ArrayView&, Converter, State&)> edit) {
  return [edit = std::move(edit)](ControllerNode& controller, Callback<void(Status)> on_done) {
    controller.get_control_plane()->update_config(
        [edit, converter = controller.get_agent()->get_format_converter()](
            const ArrayView& view, wire::ArrayConfig& config) {
          return edit(view, converter, *config.mutable_upgrade());
        },
        std::move(on_done));
  };
}

}  // namespace

CommandResult Administrator::create_volume(const VolumeOptions& volume) {
  const auto volume_id = std::make_shared<VolumeId>();
  return submit_edit(
      "create a volume",
      [this, volume, volume_id](wire::ArrayConfig& config) {
        const Status status = dyad::create_volume(
            config, simulated_drive_bytes,
            {.name = get_volume_name(config.last_volume_id() + 1),
             .size_bytes = volume.size_bytes,
             .block_bytes = volume.block_bytes,
             .journal_record_capacity = array_.get_options().journal_record_capacity},
            [this](MutableBytes output) {
              array_.get_simulation().get_random().fill_bytes(output);
            });
        // In the store, a volume may skip IDs to reach the shard of its partition. The simulator
        // takes the ID for the NSID too.
        *volume_id = config.last_volume_id();
        if (status.ok()) {
          wire::VolumeConfig& created = *config.mutable_volumes()->rbegin();
          created.set_name(get_volume_name(*volume_id));
          created.set_nsid(*volume_id);
        }
        return status;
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
          workload_.set_volume(
              volume_id, {size_bytes, volume->second.block_bytes, volume->second.unused_bytes});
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
  const wire::FirmwareImage manifest = make_image(version, array_.get_options());
  return submit_command("upgrade to " + version, [=](ControllerNode& controller, OnDone on_done) {
    controller.get_agent()->stage_image(
        upgrade::encode_memory_image(manifest),
        [&controller, options,
         on_done = std::move(on_done)](const StatusOr<wire::FirmwareImage>& image) mutable {
          if (!image.ok()) {
            on_done(image.status());
            return;
          }
          const auto edit = [image, options](const ArrayView& view, Converter converter,
                                             State& state) {
            return upgrade::start_upgrade(view, converter, *image, options, state);
          };
          make_upgrade_command(edit)(controller, std::move(on_done));
        });
  });
}

CommandResult Administrator::start_rollback() {
  const auto edit = [](const ArrayView& view, Converter converter, State& state) {
    return upgrade::start_rollback(view, converter, {}, state);
  };
  return submit_command("roll back", make_upgrade_command(edit));
}

CommandResult Administrator::start_activation() {
  const auto edit = [](const ArrayView& view, Converter converter, State& state) {
    return upgrade::start_activation(view, converter, state);
  };
  return submit_command("activate", make_upgrade_command(edit));
}

CommandResult Administrator::pause_upgrade() {
  const auto edit = [](const ArrayView&, Converter, State& state) {
    return upgrade::pause_operation(state);
  };
  return submit_command("pause the upgrade", make_upgrade_command(edit));
}

CommandResult Administrator::resume_upgrade() {
  const auto edit = [](const ArrayView&, Converter, State& state) {
    return upgrade::resume_operation(state);
  };
  return submit_command("resume the upgrade", make_upgrade_command(edit));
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
  // Only the controller holds this pointer, so it expires if that ends.
  const CommandResult held_result(result.get(),
                                  [result](const auto* /*value*/) mutable { result.reset(); });
  submitted_results_.push_back(held_result);
  controller.get_process()->get_reactor(0).post([&simulation, &controller, description,
                                                 result = held_result,
                                                 command = std::move(command)]() mutable {
    simulation.trace_event("command: {}", description);
    command(controller, [&simulation, description, result](const Status& status) {
      simulation.trace_event("result of '{}': {}", description, status.ToString());
      *result = status;
    });
  });
  return result;
}

bool Administrator::has_pending_command() const {
  return std::ranges::any_of(submitted_results_, [](const CommandResult::weak_type& submitted) {
    const CommandResult result = submitted.lock();
    return result != nullptr && !result->has_value();
  });
}

CommandResult Administrator::fail_drive(uint32_t drive_index) {
  return submit_edit(fmt::format("fail drive {}", drive_index), [=](wire::ArrayConfig& config) {
    return dyad::fail_drive(config, drive_index, {});
  });
}

CommandResult Administrator::replace_drive(uint32_t drive_index) {
  return submit_edit(fmt::format("replace drive {}", drive_index), [=](wire::ArrayConfig& config) {
    return dyad::replace_drive(config, drive_index, {});
  });
}

CommandResult Administrator::abandon_drives(DriveMask drives) {
  return submit_edit(
      fmt::format("abandon drives {}", drives.to_string()),
      [=](wire::ArrayConfig& config) { return dyad::abandon_drives(config, drives, drives); });
}

CommandResult Administrator::grow_pool(uint64_t drive_bytes) {
  return submit_edit(
      fmt::format("grow the drives to {} bytes", drive_bytes),
      [=](wire::ArrayConfig& config) { return dyad::grow_pool(config, drive_bytes); });
}

CommandResult Administrator::start_scrub() { return submit_edit("scrub", dyad::start_scrub); }

Administrator::OnDone Administrator::chain_callbacks(Callback<void()> on_success, OnDone on_done) {
  return [on_success = std::move(on_success),
          on_done = std::move(on_done)](const Status& status) mutable {
    if (status.ok() && on_success) {
      on_success();
    }
    on_done(status);
  };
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
        chain_callbacks(std::move(on_success), std::move(on_done)));
  });
}

}  // namespace dyad::sim
