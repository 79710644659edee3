#include "common/config/volume_deletion.h"
#include "sim/array/administrator.h"

namespace dyad::sim {
namespace {

// As the API's.
constexpr Duration version_command_timeout = 4s;

std::vector<std::string> list_volume_names(const std::vector<VolumeId>& volume_ids) {
  std::vector<std::string> names;
  std::ranges::transform(volume_ids, std::back_inserter(names), get_volume_name);
  return names;
}

}  // namespace

CommandResult Administrator::create_snapshot(const SnapshotSpec& spec,
                                             const std::vector<VolumeId>& volume_ids,
                                             Callback<void()> on_success) {
  return submit_version_command("create snapshot " + spec.name,
                                make_snapshot_command(spec, list_volume_names(volume_ids)),
                                std::move(on_success));
}

CommandResult Administrator::delete_snapshot(const std::string& name) {
  return submit_version_command(
      "delete snapshot " + name,
      [name](const ArrayView&, wire::ArrayConfig& config, RecordEditor& records, VersionSource&) {
        return dyad::delete_snapshot(config, records, name);
      });
}

CommandResult Administrator::clone_volume(VolumeId source_id, const std::string& snapshot_name,
                                          Callback<void(VolumeId)> on_success) {
  const CloneSpec spec{
      .name = "clone", .source_name = get_volume_name(source_id), .snapshot_name = snapshot_name};
  const auto fill_random = [this](MutableBytes output) {
    array_.get_simulation().get_random().fill_bytes(output);
  };
  const auto clone_id = std::make_shared<VolumeId>();
  return submit_version_command(
      fmt::format("clone volume {} at '{}'", source_id, snapshot_name),
      [clone_id, clone = make_clone_command(spec, fill_random)](
          const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records,
          VersionSource& versions) mutable -> Status {
        RETURN_IF_ERROR(clone(view, config, records, versions));
        // The simulator derives the name and the NSID from the ID.
        wire::VolumeConfig& created = *config.mutable_volumes()->rbegin();
        *clone_id = created.id();
        created.set_name(get_volume_name(created.id()));
        created.set_nsid(created.id());
        return {};
      },
      [clone_id, on_success = std::move(on_success)]() mutable {
        if (on_success) {
          on_success(*clone_id);
        }
      });
}

CommandResult Administrator::restore_snapshot(const std::string& name,
                                              const std::vector<VolumeId>& volume_ids) {
  return submit_version_command("restore snapshot " + name,
                                make_restore_command(name, list_volume_names(volume_ids)));
}

CommandResult Administrator::retain_volume(VolumeId volume_id) {
  return submit_edit(fmt::format("retain volume {}", volume_id), [=](wire::ArrayConfig& config) {
    return dyad::retain_volume(config, get_volume_name(volume_id), /*force=*/true, 0);
  });
}

CommandResult Administrator::undelete_volume(VolumeId volume_id) {
  return submit_edit(fmt::format("undelete volume {}", volume_id), [=](wire::ArrayConfig& config) {
    return dyad::undelete_volume(config, get_volume_name(volume_id), "");
  });
}

CommandResult Administrator::submit_version_command(const std::string& description,
                                                    VersionMutation mutation,
                                                    Callback<void()> on_success) {
  return submit_command(
      description, [mutation = std::move(mutation), on_success = std::move(on_success)](
                       ControllerNode& controller, OnDone on_done) mutable {
        controller.get_control_plane()->update_versions(
            make_version_update(std::move(mutation)),
            controller.get_process()->get_reactor(0).get_time() + version_command_timeout,
            chain_callbacks(std::move(on_success), std::move(on_done)));
      });
}

}  // namespace dyad::sim
