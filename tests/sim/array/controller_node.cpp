#include "sim/array/controller_node.h"

#include "controller/controller.h"

namespace dyad::sim {
namespace {

// Returns a ControllerOptions::list_demand_times in which one reactor at a time is always busy.
std::function<std::vector<Duration>()> make_rotating_load(Process& process) {
  static constexpr Duration rotation_interval = 300ms;
  return [&reactor = process.get_reactor(0), last_time = process.get_reactor(0).get_time(),
          demand_times = std::vector<Duration>(process.get_worker_reactors().size())]() mutable {
    const TimePoint now = reactor.get_time();
    demand_times[now.time_since_epoch() / rotation_interval % demand_times.size()] +=
        now - std::exchange(last_time, now);
    return demand_times;
  };
}

}  // namespace

using supervisor::ExitKind;

ControllerNode::ControllerNode(Network& network, const ArrayOptions& options, Slot slot,
                               Endpoint enclosure_endpoint)
    : network_(network),
      simulation_(network.get_simulation()),
      array_options_(options),
      options_(options.controllers[to_index(slot)]),
      slot_(slot),
      enclosure_endpoint_(std::move(enclosure_endpoint)),
      machine_(network.add_machine(std::string(to_string(slot)), options_.clock_offset)),
      cache_(simulation_, options_.battery_backed),
      firmware_(make_image(factory_version, options)) {}

uint64_t ControllerNode::get_connection_move_count() const {
  return controller_ != nullptr ? controller_->get_connection_move_count() : 0;
}

void ControllerNode::start() {
  if (std::exchange(is_supervised_, true)) {
    return;
  }
  simulation_.trace_event("start {}", machine_.name);
  network_.set_powered(machine_, true);
  firmware_.policy = supervisor::BootPolicy(firmware_.policy.get_state());
  schedule_boot({});
}

void ControllerNode::kill(Duration socket_close_delay) {
  simulation_.record_fault("kill {}", machine_.name);
  is_supervised_ = false;
  end_process(socket_close_delay);
}

void ControllerNode::crash() {
  simulation_.record_fault("crash {}", machine_.name);
  handle_exit(ExitKind::killed, "SIGKILL");
}

void ControllerNode::cut_power() {
  power_loss_time_ = simulation_.get_time();
  simulation_.record_fault("cut power of {}", machine_.name);
  network_.set_powered(machine_, false);
  is_supervised_ = false;
  end_process({});
  cache_.lose_power();
  has_intact_cache_ &= cache_.is_battery_backed();
}

void ControllerNode::replace_with_spare(const std::string& version) {
  kill();
  simulation_.record_fault("replace {} with a spare: firmware={}", machine_.name, version);
  firmware_ = upgrade::MemoryFirmware(make_image(version, array_options_));
  cache_.remove_file();
  has_intact_cache_ = false;
}

void ControllerNode::restore_cache(const CacheImage& image) {
  kill();
  simulation_.record_fault("restore an old cache file on {}", machine_.name);
  cache_.restore_file(image);
  has_intact_cache_ = false;
}

void ControllerNode::corrupt_cache(uint32_t word_count) {
  kill();
  simulation_.record_fault("corrupt the cache file of {}: word_count={}", machine_.name,
                           word_count);
  cache_.corrupt_file(word_count);
  has_intact_cache_ = false;
}

void ControllerNode::overwrite_cache(const CacheImage& image) {
  simulation_.record_fault("overwrite the cache file of {}", machine_.name);
  cache_.overwrite_file(image);
  has_intact_cache_ = false;
  overwritten_boot_count_ = boot_count_;
}

void ControllerNode::resume() {
  if (process_ != nullptr) {
    const bool is_hung_by_defect = has_defective_image() && process_->get_reactor(0).is_hung();
    process_->resume();
    process_->get_reactor(0).set_hung(is_hung_by_defect);
  }
}

bool ControllerNode::is_healthy() const {
  return process_ != nullptr && process_->is_healthy() && !has_defective_image();
}

bool ControllerNode::has_defective_image() const {
  const std::string& version = get_image().version();
  return version.ends_with(unbootable_suffix) || version.ends_with(hanging_suffix) ||
         version.ends_with(crashing_suffix);
}

void ControllerNode::schedule_boot(Duration backoff) {
  schedule_supervisor_event(backoff + simulation_.get_random().draw_duration(100us, 30ms),
                            [this] { boot_firmware(); });
}

void ControllerNode::boot_firmware() {
  ++boot_count_;
  boot_time_ = simulation_.get_time();
  has_been_unhealthy_ = false;
  process_ = std::make_unique<Process>(network_, machine_, options_.process);
  if (get_image().version().ends_with(unbootable_suffix)) {
    handle_exit(ExitKind::failure, "the image does not boot");
    return;
  }
  watchdog_.emplace(supervisor::WatchdogOptions(), firmware_.policy.is_new_image());
  process_->get_reactor(0).post([this] { construct_firmware(); });
  if (has_defective_image()) {
    schedule_defect();
  }
  tick_watchdog();
}

void ControllerNode::construct_firmware() {
  Process& process = *process_;
  Reactor& reactor = process.get_reactor(0);
  CacheMedium& medium = process.adopt_object(cache_.create_medium(process));
  auto& platform = process.create_object<upgrade::MemoryPlatform>(
      reactor, firmware_, [this] { handle_exit(ExitKind::restart, "booting another image"); });
  auto& agent = process.create_object<upgrade::Agent>(
      reactor, platform,
      upgrade::AgentOptions{.secret = array_secret,
                            .enclosure_endpoint = enclosure_endpoint_,
                            .format_converter = &process.create_object<upgrade::FirmwareConverter>(
                                array_options_.store)});
  controller_ = &process.create_object<Controller>(ControllerOptions{
      .slot = slot_,
      .enclosure_endpoint = enclosure_endpoint_,
      .secret = array_secret,
      .transfer_limit_bytes = array_options_.transfer_limit_bytes,
      .initial_lsn = array_options_.initial_lsn,
      .tuning = options_.tuning,
      .quarantined_volume_ids = quarantined_volume_ids,
      .has_battery = options_.battery_backed,
      .control_reactor = &reactor,
      .io_reactors = process.get_worker_reactors(),
      .list_demand_times = options_.moves_connections ? make_rotating_load(process) : nullptr,
      .cache_medium = &medium,
      .get_unix_time =
          [time = options_.unix_time] {
            return time != nullptr ? std::optional(*time) : std::nullopt;
          },
      .get_firmware_report = [&agent] { return agent.get_firmware_report(); },
      .on_configured =
          [this, &process, &agent](ControlPlane& control_plane) {
            agent.attach_control_plane(control_plane);
            if (process.is_alive()) {
              control_plane_ = &control_plane;
              agent_ = &agent;
            }
          },
      .on_progress =
          [this] {
            watchdog_->record_progress(agent_ != nullptr ? supervisor::Progress::configured
                                                         : supervisor::Progress::starting);
          },
      .on_exit =
          [this, &process](const Status& cause) {
            const bool is_expected =
                absl::IsAborted(cause) ||
                (may_refuse_enclosure && get_message(cause).starts_with("refusing the enclosure"));
            if (process.is_alive() && !is_expected) {
              simulation_.report_violation("unexpected exit: {}", get_message(cause));
            }
            handle_exit(ExitKind::restart, get_message(cause));
          },
  });
}

void ControllerNode::schedule_defect() {
  schedule_supervisor_event(simulation_.get_random().draw_duration(1ms, 400ms), [this] {
    simulation_.record_fault("defective image {} fails on {}", get_image().version(),
                             machine_.name);
    if (get_image().version().ends_with(crashing_suffix)) {
      handle_exit(ExitKind::failure, "SIGSEGV");
    } else {
      process_->get_reactor(0).set_hung(true);
    }
  });
}

void ControllerNode::tick_watchdog() {
  schedule_supervisor_event(supervisor::WatchdogOptions().tick_interval, [this] {
    has_been_unhealthy_ |= !is_healthy();
    // A pause stops the whole machine, the supervisor included.
    const Status status = process_->is_runnable() ? watchdog_->record_tick() : Status();
    if (status.ok()) {
      tick_watchdog();
      return;
    }
    if (!has_been_unhealthy_) {
      simulation_.report_violation("the watchdog killed a healthy controller: {}",
                                   get_message(status));
    }
    handle_exit(ExitKind::failure, fmt::format("watchdog: {}", get_message(status)));
  });
}

void ControllerNode::handle_exit(ExitKind kind, std::string_view reason) {
  if (process_ == nullptr) {
    return;
  }
  simulation_.trace_event("controller {} exits: {}", machine_.name, reason);
  end_process({});
  schedule_boot(firmware_.policy.record_exit({.kind = kind,
                                              .reason = std::string(reason),
                                              .uptime = simulation_.get_time() - boot_time_}));
}

void ControllerNode::end_process(Duration socket_close_delay) {
  ++exit_count_;
  control_plane_ = nullptr;
  agent_ = nullptr;
  controller_ = nullptr;
  Process::kill(std::move(process_), socket_close_delay);
}

void ControllerNode::schedule_supervisor_event(Duration delay, Callback<void()> callback) {
  simulation_.schedule_event(
      delay, [this, exit_count = exit_count_, callback = std::move(callback)]() mutable {
        if (exit_count == exit_count_) {
          callback();
        }
      });
}

}  // namespace dyad::sim
