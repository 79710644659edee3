// Injects random faults and management commands. Each run enables a random subset of the kinds
// (swarm testing), so that rare combinations are not diluted by all the others.
#pragma once

#include "sim/array/administrator.h"
#include "sim/array/store_faults.h"

namespace dyad::sim {

class FaultInjector {
 public:
  FaultInjector(SimulatedArray& array, Workload& workload);

  // Starts one fault or command. A fault ends by itself after a random time.
  void inject_fault();
  // Adds the faults of the drives of `faults`, which must outlive the last inject_fault().
  void enable_drive_faults(const StoreFaults& faults);
  // Replaces upgrades, rollbacks and spares by power losses, so that the format level stays.
  void keep_firmware();
  // Kills both controllers, perhaps the enclosure too, and starts one that has kept its cache.
  void leave_one_survivor();
  // Makes the faults in effect last until heal(), and disarms those that have not begun.
  void cancel_repairs();
  // Ends every fault, drain and upgrade pause, and waits until the array has settled.
  Status heal();

 private:
  using Action = void (FaultInjector::*)();

  // Controllers.
  void kill_controller();
  void crash_controller();
  void kill_controller_at_store();
  void kill_controller_at_send();
  void kill_both_controllers();
  void swap_survivor();
  void cut_controller_power();
  void replace_controller();
  void restore_stale_cache();
  // Processes of controllers and of the enclosure.
  void pause_process();
  void slow_process();
  void hang_reactor();
  void starve_reactor();
  void jump_clock();
  // The network.
  void cut_link();
  void impair_link();
  void limit_network();
  void cut_connection();
  void reset_connection();
  // The enclosure.
  void restart_enclosure();
  void degrade_storage();
  void impair_drive();
  // Management.
  void move_volume();
  void change_volumes();
  void drain_controller();
  void change_firmware();

  // Faults tend to hit the controller that the previous fault left serving.
  Slot draw_slot();
  std::optional<Slot> draw_slot_with_expendable_cache();
  Duration draw_fault_duration();
  void schedule_repair(Callback<void()> repair);
  void schedule_restart(Slot slot);
  void kill_and_restart(Slot slot);
  // Returns a running process, or null, and schedules the end of its pause, slowdown or hang.
  Process* draw_process_to_resume();
  std::shared_ptr<Connection> draw_connection();
  Status repeat_on_both_controllers(CommandResult (Administrator::*command)());
  Status back_up_caches();

  SimulatedArray& array_;
  Workload& workload_;
  Simulation& simulation_;
  Random& random_;
  Administrator administrator_;
  std::vector<Action> enabled_actions_;  // Each appears as often as its weight.
  const StoreFaults* store_faults_ = nullptr;
  uint32_t repair_generation_ = 0;
  uint32_t upgrade_count_ = 0;
  bool has_drained_ = false;
  bool has_paused_upgrade_ = false;
  std::vector<CacheImage> stale_caches_;  // Empty, or one for each slot.
};

}  // namespace dyad::sim
