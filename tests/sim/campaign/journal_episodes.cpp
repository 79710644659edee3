#include "sim/campaign/journal_episodes.h"

#include "sim/array/journal_media.h"

namespace dyad::sim {
namespace {

// A volume's newest record has the least evidence, so half of the damage is to such a record.
void damage_random_sector(SimulatedArray& array, Random& random) {
  std::vector<JournalSector> sectors = list_journal_sectors(array);
  if (sectors.empty()) {
    return;
  }
  if (random.draw_percent(50)) {
    std::map<VolumeId, Lsn> last_lsns;
    for (const JournalSector& sector : sectors) {
      last_lsns[sector.volume_id] = std::max(last_lsns[sector.volume_id], sector.lsn);
    }
    std::erase_if(sectors, [&](const JournalSector& sector) {
      return sector.lsn < last_lsns[sector.volume_id];
    });
  }
  using enum SectorDamage;
  const SectorDamage damage = random.choose_value({bit_flip, zeros, random_bytes});
  damage_sector(array, random.choose_element(sectors), damage);
}

bool are_drives_reported_complete(SimulatedArray& array) {
  const ControlPlane* control_plane = array.get_controller(Slot::a).get_control_plane();
  return control_plane != nullptr &&
         std::ranges::all_of(control_plane->get_view().volumes, [](const auto& entry) {
           return entry.second.required_record_count == 0U;
         });
}

// `slot` is empty for the enclosure.
void cut_machine_power(SimulatedArray& array, std::optional<Slot> slot) {
  if (!slot) {
    array.get_enclosure().cut_power();
    return;
  }
  array.get_controller(*slot).cut_power();
  // No cache is needed, so the pause limits apply as soon as the controller runs again.
  array.get_controller(*slot).mark_cache_intact();
}

}  // namespace

Status run_journal_damage_episode(SimulatedArray& array, Workload& workload,
                                  FaultInjector& injector) {
  Random& random = array.get_simulation().get_random();
  const Slot owner_slot = random.choose_element(all_slots);
  ControllerNode& owner = array.get_controller(owner_slot);
  ControllerNode& partner = array.get_controller(get_partner(owner_slot));
  partner.kill();
  workload.start();
  workload.start_burst(60);
  RETURN_IF_ERROR(array.run_for(random.draw_duration(50ms, 400ms)));
  workload.stop();
  RETURN_IF_ERROR(workload.read_all_volumes());
  RETURN_IF_ERROR(array.run_for(300ms));  // The slowest drives take this long for a commit mark.

  owner.kill();
  damage_random_sector(array, random);
  partner.start();
  array.get_simulation().schedule_event(random.draw_duration(200ms, 500ms),
                                        [&owner] { owner.start(); });
  RETURN_IF_ERROR(workload.read_all_volumes());
  return injector.heal();
}

bool is_protected_by_journal(SimulatedArray& array) {
  const ArrayOptions& options = array.get_options();
  return array.get_stored_config().format_level() >= 3 &&
         !std::ranges::all_of(options.controllers, &ControllerNodeOptions::battery_backed);
}

Status run_power_loss_episode(SimulatedArray& array, Workload& workload, FaultInjector& injector,
                              absl::FunctionRef<Status()> wait_for_next_fault) {
  Random& random = array.get_simulation().get_random();
  injector.keep_firmware();
  // After an activation, the records that precede the journal must be destaged first.
  RETURN_IF_ERROR(array.poll_until([&] { return are_drives_reported_complete(array); }, 10s));
  workload.start();
  for (uint32_t count = random.draw_between(1, 3); count > 0; --count) {
    if (random.draw_percent(50)) {
      injector.inject_fault();
    }
    RETURN_IF_ERROR(wait_for_next_fault());
    injector.cancel_repairs();
    std::array<std::optional<Slot>, 3> machines{Slot::a, Slot::b, std::nullopt};
    random.shuffle_elements(machines);
    for (const std::optional<Slot> machine : machines) {
      RETURN_IF_ERROR(random.draw_percent(50) ? wait_for_next_fault() : Status());
      cut_machine_power(array, machine);
    }
    array.get_simulation().trace_event("all machines have lost power");
    array.heal();
    if (random.draw_percent(50)) {
      array.get_controller(random.choose_element(all_slots)).kill();
    }
  }
  // New writes would hide lost ones before they are read.
  workload.stop();
  RETURN_IF_ERROR(array.run_for(40ms));
  RETURN_IF_ERROR(array.is_service_expected() ? workload.read_all_volumes() : Status());
  return injector.heal();
}

}  // namespace dyad::sim
