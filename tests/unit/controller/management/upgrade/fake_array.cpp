#include "unit/controller/management/upgrade/fake_array.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/image/image.h"
#include "controller/management/upgrade/assignment.h"

namespace dyad::upgrade {
namespace {

using supervisor::ExitKind;

constexpr Duration tick_interval = 10ms;
constexpr Duration boot_delay = 30ms;
constexpr Duration host_reconnect_delay = 300ms;
constexpr uint32_t resync_tick_count = 8;
constexpr uint32_t report_tick_count = 10;
// Longer than the transfer window, and not a multiple of the chunk size.
constexpr size_t image_padding_bytes = 300'000;

}  // namespace

class FakeArray::FakeControlPlane : public ControlPlane {
 public:
  FakeControlPlane(FakeArray& array, Slot slot, Reactor& reactor)
      : array_(array), slot_(slot), reactor_(reactor) {}

  ArrayView get_view() const override {
    ++array_.counters_.view_count;
    return array_.make_view(slot_);
  }

  void update_array(ArrayMutation mutation, Callback<void(Status)> on_done) override {
    const ArrayView view = get_view();
    auto config = std::make_shared<wire::ArrayConfig>(*view.config);
    RecordEditor records(*view.records);
    const Status status = array_.is_serving(slot_)
                              ? mutation(view, *config, records)
                              : make_error(StatusCode::kUnavailable, "unknown format level");
    reactor_.post([this, generation = view.generation, config, status,
                   mutation = std::move(mutation), on_done = std::move(on_done)]() mutable {
      if (status.ok() && generation != array_.generation_) {
        update_array(std::move(mutation), std::move(on_done));
        return;
      }
      if (status.ok()) {
        array_.config_ = config;
        array_.notify_observers();
      }
      on_done(status);
    });
  }

  void confirm_config(Callback<void(Status)> on_done) override { on_done({}); }

  void add_observer(Callback<void()> on_change) override { on_change_ = std::move(on_change); }
  void notify_observer() {
    reactor_.post([this] { on_change_(); });
  }

 private:
  FakeArray& array_;
  Slot slot_;
  Reactor& reactor_;
  Callback<void()> on_change_;
};

FakeArray::FakeArray(const wire::FirmwareImage& factory_image, uint64_t seed)
    : simulation_(seed, sim::TraceLevel::none), network_(simulation_, {.short_read_percent = 10}) {
  auto config = std::make_shared<wire::ArrayConfig>();
  config->set_format_level(1);
  for (HostId host_id = 1; host_id <= host_count; ++host_id) {
    wire::HostConfig& host = *config->add_hosts();
    host.set_id(host_id);
    host.set_name(fmt::format("db{}", host_id));
  }
  config_ = config;
  for (const Slot slot : all_slots) {
    Node& node = get_node(slot);
    node.machine = &network_.add_machine(std::string(to_string(slot)), {});
    node.firmware = std::make_unique<MemoryFirmware>(factory_image);
    wire::PortConfig& port = *config->add_slots()->mutable_image_port();
    port.set_listen_address(node.machine->address + ":7000");
    port.set_advertised_address(port.listen_address());
    start_machine(slot);
  }
  run_tick();
  run_for(1s);
}

FakeArray::~FakeArray() {
  kill_machine(Slot::a);
  kill_machine(Slot::b);
  run_for(tick_interval);
}

Agent& FakeArray::get_agent() {
  CHECK(is_running(Slot::a) || is_running(Slot::b));
  return *get_node(is_running(Slot::a) ? Slot::a : Slot::b).agent;
}

std::string FakeArray::get_versions() const {
  return get_image(Slot::a).version() + " " + get_image(Slot::b).version();
}

void FakeArray::kill_machine(Slot slot) {
  Node& node = get_node(slot);
  node.supervised = false;
  node.firmware->policy = supervisor::BootPolicy(node.firmware->policy.get_state());
  sim::Process::kill(std::move(node.process));
  mirrored_tick_count_ = 0;
  notify_observers();
}

void FakeArray::start_machine(Slot slot) {
  if (!std::exchange(get_node(slot).supervised, true)) {
    get_node(slot).boot_time = simulation_.get_time() + boot_delay;
  }
}

void FakeArray::replace_machine(Slot slot, const wire::FirmwareImage& factory_image) {
  kill_machine(slot);
  get_firmware(slot) = MemoryFirmware(factory_image);
  start_machine(slot);
}

void FakeArray::exit_controller(Slot slot, ExitKind kind) {
  Node& node = get_node(slot);
  const Duration now = simulation_.get_time();
  const Duration backoff =
      node.firmware->policy.record_exit({kind, "crashed", now - node.boot_time});
  node.boot_time = now + backoff + boot_delay;
  sim::Process::kill(std::move(node.process));
  mirrored_tick_count_ = 0;
  notify_observers();
}

bool FakeArray::run_until(Callback<bool()> predicate, Duration timeout) {
  const Duration deadline = simulation_.get_time() + timeout;
  while (!predicate()) {
    if (!simulation_.run_next_event(deadline)) {
      return false;
    }
  }
  return true;
}

void FakeArray::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool FakeArray::run_until_idle() {
  return run_until([this] {
    return config_->upgrade().step() == State::IDLE && !config_->upgrade().has_evacuated_slot() &&
           is_redundant() && is_balanced() && !get_status().in_progress;
  });
}

StatusOr<wire::FirmwareImage> FakeArray::stage_image(std::string contents) {
  wire::FirmwareImage image;
  RETURN_IF_ERROR(wait_for_reply([&](OnDone on_done) {
    get_agent().stage_image(std::move(contents),
                            [&image, on_done = std::move(on_done)](
                                const StatusOr<wire::FirmwareImage>& result) mutable {
                              image = result.value_or(image);
                              on_done(result.status());
                            });
  }));
  return image;
}

Status FakeArray::start_upgrade(const wire::FirmwareImage& image, const RollOptions& options) {
  RETURN_IF_ERROR(stage_image(encode_memory_image(image, image_padding_bytes)).status());
  return run_command([this, image, options](const ArrayView& view, State& state) {
    return upgrade::start_upgrade(view, this, image, options, state);
  });
}

Status FakeArray::start_rollback(const RollOptions& options) {
  return run_command([this, options](const ArrayView& view, State& state) {
    return upgrade::start_rollback(view, this, options, state);
  });
}

Status FakeArray::start_activation() {
  return run_command([this](const ArrayView& view, State& state) {
    return upgrade::start_activation(view, this, state);
  });
}

Status FakeArray::pause_operation() {
  return run_command(
      [](const ArrayView&, State& state) { return upgrade::pause_operation(state); });
}

Status FakeArray::resume_operation() {
  return run_command(
      [](const ArrayView&, State& state) { return upgrade::resume_operation(state); });
}

Status FakeArray::run_command(Callback<Status(const ArrayView&, State&)> command) {
  return wait_for_reply([&](OnDone on_done) {
    const Node& node = get_node(is_running(Slot::a) ? Slot::a : Slot::b);
    node.control_plane->update_config(
        [command = std::move(command)](const ArrayView& view, wire::ArrayConfig& config) mutable {
          return command(view, *config.mutable_upgrade());
        },
        std::move(on_done));
  });
}

Status FakeArray::wait_for_reply(Callback<void(OnDone)> send_command) {
  std::optional<Status> reply;
  if (is_running(Slot::a) || is_running(Slot::b)) {
    send_command([&reply](const Status& status) { reply = status; });
    run_until([&] { return reply.has_value(); }, 100ms);
  }
  return reply.value_or(make_error(StatusCode::kUnknown, "the controller exited"));
}

bool FakeArray::is_ready_for_level(const ArrayView& /*view*/, uint32_t level) const {
  return level >= 2 || !faults_.holds_level_2_data;
}

Status FakeArray::convert_config(const ArrayView& /*view*/, wire::ArrayConfig& /*config*/,
                                 uint32_t level) const {
  return level < 2 && faults_.uses_level_2_feature ? make_input_error("snapshots are in use")
                                                   : Status();
}

const wire::FirmwareImage& FakeArray::get_image(Slot slot) const {
  return get_node(slot).firmware->policy.get_state().primary();
}

bool FakeArray::has_defect(Slot slot, Defect defect) const {
  const auto entry = faults_.defects.find({slot, get_image(slot).version()});
  return entry != faults_.defects.end() && entry->second == defect;
}

bool FakeArray::is_serving(Slot slot) const {
  return is_running(slot) && image::can_read_level(get_image(slot), config_->format_level());
}

bool FakeArray::has_host_path(Slot slot, HostId host_id) const {
  return is_serving(slot) && !faults_.cut_host_paths.contains({slot, host_id}) &&
         simulation_.get_time() >= get_node(slot).boot_time + host_id * host_reconnect_delay;
}

bool FakeArray::owns_volume(Slot slot) const {
  return std::count(owners_.begin(), owners_.end(), slot) > 0;
}

bool FakeArray::is_redundant() const { return mirrored_tick_count_ >= resync_tick_count; }

bool FakeArray::is_balanced() const {
  for (size_t index = 0; index < volume_count; ++index) {
    if (owners_[index] != get_desired_owner(index)) {
      return false;
    }
  }
  return true;
}

Slot FakeArray::get_desired_owner(size_t volume_index) const {
  const State& state = config_->upgrade();
  return state.has_evacuated_slot() ? get_partner(to_slot(state.evacuated_slot()))
                                    : to_slot(volume_index % 2);
}

wire::ControllerReport FakeArray::make_report(Slot slot) const {
  wire::ControllerReport report;
  report.set_boot_id(get_node(slot).boot_id);
  *report.mutable_firmware() = get_node(slot).agent->get_firmware_report();
  report.set_serving(is_serving(slot));
  for (HostId host_id = 1; host_id <= host_count; ++host_id) {
    if (has_host_path(slot, host_id)) {
      report.add_host_paths()->set_host_id(host_id);
    }
  }
  report.set_host_path_count(report.host_paths_size());
  return report;
}

ArrayView FakeArray::make_view(Slot slot) const {
  ArrayView view{.local_slot = slot,
                 .config = config_,
                 .generation = generation_,
                 .state = RedundancyState::solo,
                 .balanced = is_balanced() && !faults_.has_unapplied_generation,
                 .enclosure_reachable = true,
                 .mirror_connected = mirrored_tick_count_ > 0};
  view.controllers[to_index(slot)] = {true, make_report(slot)};
  ControllerView& partner = view.controllers[to_index(get_partner(slot))];
  partner = {is_running(get_partner(slot)), get_node(get_partner(slot)).published_report};
  if (view.mirror_connected) {
    view.state = is_redundant() ? RedundancyState::redundant : RedundancyState::resyncing;
  } else {
    partner.report.clear_host_paths();
  }
  for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
    const std::optional<Slot> owner = owners_[volume_id - 1];
    const bool served = owner && is_serving(*owner);
    view.volumes[volume_id].owner = served ? owner : std::nullopt;
    view.state = served ? view.state : RedundancyState::offline;
  }
  return view;
}

void FakeArray::boot_controller(Slot slot) {
  Node& node = get_node(slot);
  node.process = std::make_unique<sim::Process>(network_, *node.machine,
                                                sim::ProcessOptions{.preemption_permille = 20});
  Reactor& reactor = node.process->get_reactor(0);
  auto& platform = node.process->create_object<MemoryPlatform>(
      reactor, *node.firmware, [this, slot] { restart_controller(slot); });
  node.control_plane = &node.process->create_object<FakeControlPlane>(*this, slot, reactor);
  node.agent = &node.process->create_object<Agent>(
      reactor, platform,
      AgentOptions{.secret = "0123456789abcdef", .format_converter = this, .get_busy_time = [this] {
                     return faults_.busy_time;
                   }});
  node.boot_id = ++last_boot_id_;
  node.published_report = make_report(slot);
  node.agent->attach_control_plane(*node.control_plane);
  notify_observers();
}

void FakeArray::restart_controller(Slot slot) {
  bool disruptive = owns_volume(slot);
  for (HostId host_id = 1; host_id <= host_count; ++host_id) {
    disruptive = disruptive || (mirrored_tick_count_ > 0 && has_host_path(slot, host_id) &&
                                !has_host_path(get_partner(slot), host_id));
  }
  ++counters_.restart_count;
  counters_.disruptive_restart_count += disruptive ? 1 : 0;
  exit_controller(slot, ExitKind::restart);
}

void FakeArray::run_tick() {
  ++tick_count_;
  update_node(Slot::a);
  update_node(Slot::b);
  update_mirror();
  update_owners();
  for (const Slot slot : all_slots) {
    if (is_running(slot) && (tick_count_ % report_tick_count == 0 || mirrored_tick_count_ == 1)) {
      get_node(slot).published_report = make_report(slot);
    }
  }
  simulation_.schedule_event(tick_interval, [this] { run_tick(); });
}

void FakeArray::update_node(Slot slot) {
  const Node& node = get_node(slot);
  const bool boot_due =
      !is_running(slot) && node.supervised && simulation_.get_time() >= node.boot_time;
  if ((boot_due && has_defect(slot, Defect::crashes_at_boot)) ||
      (is_running(slot) && owns_volume(slot) && has_defect(slot, Defect::crashes_under_load))) {
    exit_controller(slot, ExitKind::failure);
  } else if (boot_due) {
    boot_controller(slot);
  }
}

void FakeArray::update_mirror() {
  const auto can_mirror = [this](Slot slot) {
    return is_serving(slot) && !has_defect(slot, Defect::never_rejoins);
  };
  if (!is_redundant() && std::ranges::all_of(all_slots, can_mirror) &&
      share_mirror_protocol(get_image(Slot::a), get_image(Slot::b))) {
    ++mirrored_tick_count_;
    notify_observers();
  }
}

// Hands over one volume per tick, so that an operation can meet a partial handover.
void FakeArray::update_owners() {
  for (size_t index = 0; index < volume_count; ++index) {
    const Slot desired = get_desired_owner(index);
    std::optional<Slot>& owner = owners_[index];
    if (owner && !is_serving(*owner)) {
      owner.reset();
    }
    if (!owner && (is_serving(desired) || is_serving(get_partner(desired)))) {
      owner = is_serving(desired) ? desired : get_partner(desired);
      notify_observers();
    } else if (owner != desired && is_redundant()) {
      owner = desired;
      ++counters_.handover_count;
      notify_observers();
      return;
    }
  }
}

void FakeArray::notify_observers() {
  ++generation_;
  for (const Node& node : nodes_) {
    if (node.process) {
      node.control_plane->notify_observer();
    }
  }
}

}  // namespace dyad::upgrade
