// Issues management commands, as the API server would, to a controller that has its configuration.
#pragma once

#include "common/format/drive_mask.h"
#include "controller/control_plane/snapshot_commands.h"
#include "sim/array/workload.h"

namespace dyad::sim {

// It stays empty if the controller ends before it answers.
using CommandResult = std::shared_ptr<std::optional<Status>>;

class Administrator {
 public:
  // `workload` follows the volumes that are created, resized and deleted.
  Administrator(SimulatedArray& array, Workload& workload) : array_(array), workload_(workload) {}

  CommandResult create_volume(const VolumeOptions& volume);
  CommandResult resize_volume(VolumeId volume_id, uint64_t size_bytes);
  CommandResult move_volume(VolumeId volume_id, Slot slot);
  // The workload must not use the volume.
  CommandResult delete_volume(VolumeId volume_id);
  CommandResult drain_controller(Slot slot);
  CommandResult rejoin_controllers();
  CommandResult fail_drive(uint32_t drive_index);
  CommandResult replace_drive(uint32_t drive_index);
  CommandResult abandon_drives(DriveMask drives);
  CommandResult grow_pool(uint64_t drive_bytes);
  CommandResult start_scrub();
  CommandResult submit_edit(const std::string& description,
                            Callback<Status(wire::ArrayConfig&)> edit,
                            Callback<void()> on_success = nullptr);

  // These are in administrator_snapshots.cpp. The workload follows none of them.
  CommandResult create_snapshot(const SnapshotSpec& spec, const std::vector<VolumeId>& volume_ids,
                                Callback<void()> on_success = nullptr);
  CommandResult delete_snapshot(const std::string& name);
  // An empty `snapshot_name` clones the live volume. `on_success` gets the clone's ID.
  CommandResult clone_volume(VolumeId source_id, const std::string& snapshot_name,
                             Callback<void(VolumeId)> on_success = nullptr);
  // It ends when the restore has begun. is_restoring() shows in the configuration when that ends.
  CommandResult restore_snapshot(const std::string& name,
                                 const std::vector<VolumeId>& volume_ids = {});
  CommandResult retain_volume(VolumeId volume_id);
  CommandResult undelete_volume(VolumeId volume_id);
  CommandResult submit_version_command(const std::string& description, VersionMutation mutation,
                                       Callback<void()> on_success = nullptr);

  CommandResult start_upgrade(const std::string& version, const upgrade::RollOptions& options = {});
  CommandResult start_rollback();
  CommandResult start_activation();
  CommandResult pause_upgrade();
  CommandResult resume_upgrade();

  // Sends later commands to `slot`. By default a random running controller gets each.
  void select_controller(std::optional<Slot> slot) { selected_slot_ = slot; }
  Status wait_for_result(const CommandResult& result);
  // Returns whether a controller still holds a command that it has not answered.
  bool has_pending_command() const;

 private:
  using OnDone = Callback<void(Status)>;
  using Command = Callback<void(ControllerNode&, OnDone)>;

  // `on_success` may be empty.
  static OnDone chain_callbacks(Callback<void()> on_success, OnDone on_done);
  CommandResult submit_command(const std::string& description, Command command);

  SimulatedArray& array_;
  Workload& workload_;
  std::optional<Slot> selected_slot_;
  std::vector<CommandResult::weak_type> submitted_results_;
};

}  // namespace dyad::sim
