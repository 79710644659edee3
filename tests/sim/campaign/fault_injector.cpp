#include "sim/campaign/fault_injector.h"

#include "sim/campaign/store_episodes.h"

namespace dyad::sim {

FaultInjector::FaultInjector(SimulatedArray& array, Workload& workload)
    : array_(array),
      workload_(workload),
      simulation_(array.get_simulation()),
      random_(simulation_.get_random()),
      administrator_(array, workload) {
  using Self = FaultInjector;
  constexpr std::array actions{&Self::kill_controller,
                               &Self::crash_controller,
                               &Self::kill_controller_at_store,
                               &Self::kill_controller_at_send,
                               &Self::kill_both_controllers,
                               &Self::swap_survivor,
                               &Self::cut_controller_power,
                               &Self::replace_controller,
                               &Self::restore_stale_cache,
                               &Self::pause_process,
                               &Self::slow_process,
                               &Self::hang_reactor,
                               &Self::starve_reactor,
                               &Self::jump_clock,
                               &Self::cut_link,
                               &Self::impair_link,
                               &Self::limit_network,
                               &Self::cut_connection,
                               &Self::reset_connection,
                               &Self::restart_enclosure,
                               &Self::degrade_storage,
                               &Self::move_volume,
                               &Self::change_volumes,
                               &Self::drain_controller,
                               &Self::change_firmware};
  const uint32_t enabled_percent = random_.choose_value({15U, 30U, 50U, 100U});
  while (enabled_actions_.empty()) {
    for (const Action action : actions) {
      if (random_.draw_percent(enabled_percent)) {
        enabled_actions_.insert(enabled_actions_.end(), random_.draw_between(1, 4), action);
      }
    }
  }
}

void FaultInjector::inject_fault() { (this->*random_.choose_element(enabled_actions_))(); }

void FaultInjector::enable_drive_faults(const StoreFaults& faults) {
  store_faults_ = &faults;
  enabled_actions_.insert(enabled_actions_.end(), 1 + enabled_actions_.size() / 4,
                          &FaultInjector::impair_drive);
}

void FaultInjector::keep_firmware() {
  for (const Action action :
       {&FaultInjector::change_firmware, &FaultInjector::replace_controller}) {
    std::ranges::replace(enabled_actions_, action, &FaultInjector::cut_controller_power);
  }
}

void FaultInjector::leave_one_survivor() {
  cancel_repairs();
  const std::optional<Slot> lost_slot = draw_slot_with_expendable_cache();
  for (const Slot slot : all_slots) {
    array_.get_controller(slot).kill();
  }
  if (random_.draw_percent(50)) {
    array_.get_enclosure().cut_power();
  }
  array_.heal();
  array_.get_controller(lost_slot.value()).kill();
}

void FaultInjector::cancel_repairs() {
  ++repair_generation_;
  for (const Slot slot : all_slots) {
    ControllerNode& controller = array_.get_controller(slot);
    controller.get_cache().get_store_countdown().disarm();
    if (Process* process = controller.get_process()) {
      process->get_send_countdown().disarm();
    }
  }
  if (Process* process = array_.get_enclosure().get_process()) {
    process->get_send_countdown().disarm();
  }
}

Status FaultInjector::heal() {
  cancel_repairs();
  array_.heal();
  if (std::exchange(has_drained_, false)) {
    RETURN_IF_ERROR(repeat_on_both_controllers(&Administrator::rejoin_controllers));
  }
  if (std::exchange(has_paused_upgrade_, false)) {
    RETURN_IF_ERROR(repeat_on_both_controllers(&Administrator::resume_upgrade));
  }
  RETURN_IF_ERROR(array_.wait_until_settled());
  // A command that a hung controller has queued could lower the format level in the next episode.
  if (administrator_.has_pending_command()) {
    RETURN_IF_ERROR(
        array_.poll_until([this] { return !administrator_.has_pending_command(); }, 60s));
    RETURN_IF_ERROR(array_.wait_until_settled());
  }
  const bool needs_backup =
      std::ranges::count(enabled_actions_, &FaultInjector::restore_stale_cache) > 0;
  return needs_backup && stale_caches_.empty() ? back_up_caches() : Status();
}

// Either controller may still have an earlier command queued, so both get this one.
Status FaultInjector::repeat_on_both_controllers(CommandResult (Administrator::*command)()) {
  const Duration deadline = simulation_.get_time() + 60s;
  for (const Slot slot : all_slots) {
    administrator_.select_controller(slot);
    for (;;) {
      const Status status = administrator_.wait_for_result((administrator_.*command)());
      if (status.ok() || absl::IsFailedPrecondition(status)) {
        break;
      }
      if (simulation_.get_time() > deadline) {
        simulation_.report_violation("a healed array refuses a command: {}", get_message(status));
      }
      RETURN_IF_ERROR(array_.run_for(50ms));
    }
  }
  administrator_.select_controller(std::nullopt);
  return {};
}

// A copy is recognizably stale only once the enclosure has stored the sequence of a later
// heartbeat, which it does with each transaction.
Status FaultInjector::back_up_caches() {
  for (const Slot slot : all_slots) {
    stale_caches_.push_back(array_.get_controller(slot).get_cache().copy_file());
  }
  RETURN_IF_ERROR(array_.run_for(200ms));
  return repeat_on_both_controllers(&Administrator::rejoin_controllers);
}

void FaultInjector::kill_controller() { kill_and_restart(draw_slot()); }

void FaultInjector::crash_controller() { array_.get_controller(draw_slot()).crash(); }

void FaultInjector::kill_controller_at_store() {
  const Slot slot = draw_slot();
  const uint32_t store_count = random_.draw_between(1, random_.choose_value({10U, 100U}));
  array_.get_controller(slot).get_cache().get_store_countdown().arm(store_count, [this, slot] {
    simulation_.trace_event("the next kill is between two cache stores");
    kill_and_restart(slot);
  });
}

void FaultInjector::kill_controller_at_send() {
  const Slot slot = draw_slot();
  if (Process* process = array_.get_controller(slot).get_process()) {
    process->get_send_countdown().arm(random_.draw_between(1, 30), [this, slot] {
      simulation_.trace_event("the next kill is inside a send");
      kill_and_restart(slot);
    });
  }
}

void FaultInjector::kill_both_controllers() {
  for (const Slot slot : all_slots) {
    kill_and_restart(slot);
  }
}

void FaultInjector::swap_survivor() {
  const Slot slot = draw_slot();
  kill_and_restart(slot);
  array_.get_controller(get_partner(slot)).start();
}

void FaultInjector::cut_controller_power() {
  const Slot slot = draw_slot();
  ControllerNode& controller = array_.get_controller(slot);
  if (controller.get_cache().is_battery_backed() || array_.may_destroy_cache(slot)) {
    controller.cut_power();
    schedule_restart(slot);
  }
}

void FaultInjector::replace_controller() {
  if (const auto slot = draw_slot_with_expendable_cache()) {
    // An outdated image could serve an array below level 3, but with this build's behavior.
    const char* older_version = array_.get_options().format_level >= 3 && random_.draw_percent(50)
                                    ? outdated_version
                                    : "0.9.0";
    older_version = array_.get_options().offers_store ? home_version : older_version;
    const char* version =
        random_.choose_value({factory_version, factory_version, older_version, "9.0.0"});
    array_.get_controller(*slot).replace_with_spare(version);
    schedule_restart(*slot);
  }
}

void FaultInjector::restore_stale_cache() {
  const auto slot = draw_slot_with_expendable_cache();
  if (slot && !stale_caches_.empty()) {
    array_.get_controller(*slot).restore_cache(stale_caches_[to_index(*slot)]);
    stale_caches_.clear();
    schedule_restart(*slot);
  }
}

void FaultInjector::pause_process() {
  if (Process* process = draw_process_to_resume()) {
    const auto pause = [this, process] {
      simulation_.record_fault("pause {}", process->get_machine().name);
      process->pause();
    };
    if (random_.draw_percent(50)) {
      pause();
    } else {
      process->get_send_countdown().arm(random_.draw_between(1, 10), pause);
    }
  }
}

void FaultInjector::slow_process() {
  if (Process* process = draw_process_to_resume()) {
    const Duration max_delay = random_.draw_duration(1ms, 150ms);
    simulation_.record_fault("slow {} by up to {} ms an iteration", process->get_machine().name,
                             max_delay / 1ms);
    process->slow_down(max_delay);
  }
}

void FaultInjector::hang_reactor() {
  if (Process* process = draw_process_to_resume()) {
    const size_t index = random_.draw_index(process->get_reactor_count());
    simulation_.record_fault("hang reactor {} of {}", index, process->get_machine().name);
    process->get_reactor(index).set_hung(true);
  }
}

void FaultInjector::starve_reactor() {
  if (Process* process = draw_process_to_resume()) {
    const size_t index = random_.draw_index(process->get_reactor_count());
    const Duration slowdown = random_.draw_duration(5ms, 700ms);
    simulation_.record_fault("starve reactor {} of {} for {} ms an iteration", index,
                             process->get_machine().name, slowdown / 1ms);
    process->get_reactor(index).set_slowdown(slowdown);
  }
}

void FaultInjector::jump_clock() {
  if (Process* process = draw_process_to_resume()) {
    const Duration amount = random_.draw_duration(10ms, 1h);
    simulation_.record_fault("advance the clock of {} by {} ms", process->get_machine().name,
                             amount / 1ms);
    process->advance_clock(amount);
  }
}

void FaultInjector::cut_link() {
  const Slot slot = draw_slot();
  const Machine* controller = &array_.get_controller(slot).get_machine();
  std::vector<const Machine*> peers;
  if (random_.draw_percent(60)) {
    peers.push_back(&array_.get_controller(get_partner(slot)).get_machine());
  }
  if (random_.draw_percent(40)) {
    peers.push_back(&array_.get_enclosure().get_machine());
  }
  const uint32_t host_percent = peers.empty() ? 100 : random_.choose_value({0U, 0U, 0U, 50U, 100U});
  for (HostNode& host : array_.get_hosts()) {
    if (random_.draw_percent(host_percent)) {
      peers.push_back(&host.get_machine());
    }
  }
  std::vector<std::pair<const Machine*, const Machine*>> links;
  const bool is_one_way = random_.draw_percent(30);
  for (const Machine* peer : peers) {
    std::array directions{std::pair(controller, peer), std::pair(peer, controller)};
    random_.shuffle_elements(directions);
    links.insert(links.end(), directions.begin(), directions.end() - (is_one_way ? 1 : 0));
  }
  for (const auto& [source, destination] : links) {
    simulation_.record_fault("cut {} -> {}", source->name, destination->name);
    array_.get_network().cut_link(*source, *destination);
  }
  schedule_repair([this, links] {
    for (const auto& [source, destination] : links) {
      simulation_.trace_event("restore {} -> {}", source->name, destination->name);
      array_.get_network().restore_link(*source, *destination);
    }
  });
}

void FaultInjector::impair_link() {
  const auto link =
      random_.choose_value({Link::mirror, Link::mirror, Link::enclosure_a, Link::enclosure_b});
  const auto impairment = random_.choose_value<LinkImpairment>(
      {{.delay = random_.draw_duration(1ms, 400ms)},
       {.bytes_per_second = 128 * kib << random_.draw_index(9)},
       {.loss_permille = random_.choose_value({1U, 10U, 100U})},
       {.drops_full_size_packets = true}});
  std::array directions{impairment, random_.draw_percent(40) ? LinkImpairment() : impairment};
  random_.shuffle_elements(directions);
  array_.impair_link(link, directions[0], directions[1]);
  schedule_repair([this, link] { array_.repair_link(link); });
}

void FaultInjector::limit_network() {
  array_.limit_network(static_cast<NetworkPart>(random_.draw_index(network_part_names.size())),
                       {.bytes_per_second = mib << random_.draw_index(7),
                        .delay = random_.draw_duration(10us, 30ms),
                        .queue_time = random_.draw_duration(1ms, 300ms)});
  schedule_repair([this] {
    simulation_.trace_event("remove the bottlenecks");
    array_.get_network().remove_bottlenecks();
  });
}

void FaultInjector::cut_connection() {
  if (const auto connection = draw_connection()) {
    const auto sender = random_.choose_value({Connection::client, Connection::server});
    simulation_.record_fault("cut {} for bytes from {}", connection->get_name(),
                             connection->get_machine(sender).name);
    connection->set_cut(sender, true);
    schedule_repair([this, connection, sender] {
      simulation_.trace_event("restore {}", connection->get_name());
      connection->set_cut(sender, false);
    });
  }
}

void FaultInjector::reset_connection() {
  if (const auto connection = draw_connection()) {
    simulation_.record_fault("reset {}", connection->get_name());
    connection->inject_reset();
  }
}

void FaultInjector::restart_enclosure() {
  if (random_.draw_percent(70)) {
    array_.get_enclosure().cut_power();
  } else {
    array_.get_enclosure().kill();
  }
  schedule_repair([this] { array_.get_enclosure().start(); });
}

void FaultInjector::degrade_storage() {
  StorageFaults& faults = array_.get_enclosure().get_storage_faults();
  if (random_.draw_percent(30)) {
    faults.failing_extent = {.length_bytes = simulated_drive_bytes};
  } else if (random_.draw_percent(50)) {
    faults.failure_percent = random_.choose_value({5U, 30U, 100U});
  } else {
    faults.extra_sync_delay = random_.draw_duration(5ms, 500ms);
  }
  simulation_.record_fault(
      "degrade storage: failing_bytes={} failure_percent={} extra_sync_delay={} ms",
      faults.failing_extent.length_bytes, faults.failure_percent, faults.extra_sync_delay / 1ms);
  schedule_repair([this, &faults] {
    simulation_.trace_event("restore storage");
    faults = {};
  });
}

void FaultInjector::impair_drive() {
  const uint32_t drive_index = impair_faulty_drive(array_, *store_faults_);
  schedule_repair([this, drive_index] {
    simulation_.trace_event("repair drive {}", drive_index);
    array_.get_enclosure().get_drive_faults().at(drive_index) = {};
  });
}

void FaultInjector::move_volume() {
  const VolumeId volume_id = random_.choose_element(workload_.get_volumes()).first;
  administrator_.move_volume(volume_id, get_partner(array_.get_owner(volume_id)));
}

void FaultInjector::change_volumes() {
  const auto [volume_id, volume] = random_.choose_element(workload_.get_volumes());
  const uint64_t size_bytes = uint64_t{random_.draw_between(1, 16)} * page_bytes;
  if (random_.draw_percent(30)) {
    administrator_.resize_volume(volume_id, volume.size_bytes + size_bytes);
  } else if (random_.draw_percent(60) && workload_.remove_volume(volume_id)) {
    administrator_.delete_volume(volume_id);
  } else {
    administrator_.create_volume({size_bytes, random_.choose_value({sector_bytes, page_bytes})});
  }
}

void FaultInjector::drain_controller() {
  has_drained_ = true;
  administrator_.drain_controller(draw_slot());
  schedule_repair([this] { administrator_.rejoin_controllers(); });
}

void FaultInjector::change_firmware() {
  if (upgrade_count_ == 0 || random_.draw_percent(40)) {
    std::string_view suffix;
    if (random_.draw_percent(25)) {
      suffix = random_.choose_value({unbootable_suffix, hanging_suffix, crashing_suffix});
    } else if (random_.draw_percent(20)) {
      suffix = random_.choose_element(enclosure_defect_suffixes);
    }
    administrator_.start_upgrade(fmt::format("1.{}.0{}", ++upgrade_count_, suffix));
  } else if (random_.draw_percent(50)) {
    // A defective image whose trial a later upgrade has ended would stay (KI-28).
    if (array_.get_stored_config().upgrade().source().version().find('-') == std::string::npos) {
      administrator_.start_rollback();
    }
  } else if (random_.draw_percent(50)) {
    has_paused_upgrade_ = true;
    administrator_.pause_upgrade();
    schedule_repair([this] { administrator_.resume_upgrade(); });
  } else if (array_.get_stored_config().upgrade().target().version().ends_with(".0")) {
    // Activation ends the trial, after which a defective image would stay.
    administrator_.start_activation();
  }
}

Slot FaultInjector::draw_slot() {
  const Slot slot = random_.choose_element(all_slots);
  return !array_.get_controller(slot).is_healthy() && random_.draw_percent(80) ? get_partner(slot)
                                                                               : slot;
}

std::optional<Slot> FaultInjector::draw_slot_with_expendable_cache() {
  const Slot first_slot = random_.choose_element(all_slots);
  for (const Slot slot : {first_slot, get_partner(first_slot)}) {
    if (array_.may_destroy_cache(slot)) {
      return slot;
    }
  }
  return std::nullopt;
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_percent(50) ? random_.draw_duration(200us, 200ms)
                                  : random_.draw_duration(100ms, 1500ms);
}

void FaultInjector::schedule_repair(Callback<void()> repair) {
  simulation_.schedule_event(draw_fault_duration(), [this, generation = repair_generation_,
                                                     repair = std::move(repair)]() mutable {
    if (generation == repair_generation_) {
      repair();
    }
  });
}

void FaultInjector::schedule_restart(Slot slot) {
  schedule_repair([this, slot] { array_.get_controller(slot).start(); });
}

void FaultInjector::kill_and_restart(Slot slot) {
  // A process with a large mapping can take seconds to close its sockets.
  array_.get_controller(slot).kill(random_.draw_percent(15) ? random_.draw_duration(1ms, 3s)
                                                            : Duration());
  schedule_restart(slot);
}

Process* FaultInjector::draw_process_to_resume() {
  if (random_.draw_percent(25)) {
    schedule_repair([this] {
      if (Process* process = array_.get_enclosure().get_process()) {
        simulation_.trace_event("resume enclosure");
        process->resume();
      }
    });
    return array_.get_enclosure().get_process();
  }
  const Slot slot = draw_slot();
  schedule_repair([this, slot] {
    simulation_.trace_event("resume {}", to_string(slot));
    array_.get_controller(slot).resume();
  });
  return array_.get_controller(slot).get_process();
}

std::shared_ptr<Connection> FaultInjector::draw_connection() {
  const uint16_t port =
      random_.choose_value({enclosure_port, mirror_port, nvme_ports[0], nvme_ports[1]});
  auto connections = array_.get_network().get_open_connections();
  std::erase_if(connections,
                [port](const auto& connection) { return connection->get_port() != port; });
  return connections.empty() ? nullptr : random_.choose_element(connections);
}

}  // namespace dyad::sim
