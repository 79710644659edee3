#include "sim/array/simulated_array.h"

#include "common/base/check.h"
#include "common/base/timeouts.h"
#include "common/config/conversion_edits.h"
#include "common/config/host_edits.h"
#include "common/config/record_fields.h"
#include "common/config/stored_config.h"
#include "common/config/volume_edits.h"
#include "common/format/recovery_record.h"
#include "controller/store/runtime/store_drives.h"
#include "lab/history/checker.h"

namespace dyad::sim {
namespace {

constexpr Duration failure_pause_limit = 2s;
constexpr Duration planned_pause_limit = 1s;
constexpr Duration poll_interval = 10ms;
// So long after a failure, the drain of a queue no longer includes the detection and the takeover.
constexpr Duration takeover_time = 500ms;
constexpr Duration max_transfer_delay = 3s;
constexpr Duration settle_timeout = 60s;

// CTest runs the directed tests a second time with this variable, which puts all volumes in the
// store.
ArrayOptions apply_format_level_override(ArrayOptions options) {
  if (is_store_forced()) {
    options.format_level = store_format_level;
  }
  return options;
}

}  // namespace

SimulatedArray::SimulatedArray(ArrayOptions options)
    : options_(apply_format_level_override(std::move(options))),
      simulation_(options_.seed, options_.trace_level),
      network_(simulation_, options_.network),
      enclosure_(network_, options_.enclosure),
      controllers_{ControllerNode(network_, options_, Slot::a, enclosure_.get_endpoint()),
                   ControllerNode(network_, options_, Slot::b, enclosure_.get_endpoint())} {
  const wire::ArrayConfig config = build_config();
  enclosure_.format_drives(build_initial_transaction(config), options_.initial_generation);
  add_hosts(config);
  heal();
  check_pauses();
  wait_until_settled().IgnoreError();  // The verdict keeps the error for the next wait.
}

SimulatedArray::~SimulatedArray() {
  // An event may own a killed process, which must be destroyed before its network.
  simulation_.discard_events();
}

wire::ArrayConfig SimulatedArray::build_config() {
  const auto fill_random = [this](MutableBytes output) {
    simulation_.get_random().fill_bytes(output);
  };
  ArraySpec spec{.cache_bytes = options_.cache_bytes, .shard_count = options_.shard_count};
  for (const Slot slot : all_slots) {
    const std::string& address = get_controller(slot).get_machine().address;
    spec.slots[to_index(slot)] = {
        .nvme_ports = {{.listen = {address, nvme_ports[0]}}, {.listen = {address, nvme_ports[1]}}},
        .mirror_port = {.listen = {address, mirror_port}},
        .image_port = {.listen = {address, image_port}},
        .management_port = {.listen = {address, management_port}}};
  }
  wire::ArrayConfig config = build_initial_config(spec, fill_random).value();
  config.set_format_level(options_.format_level);
  CHECK(!options_.has_store() || create_store(config, options_.store).ok());
  for (const VolumeOptions& volume : options_.volumes) {
    const VolumeSpec volume_spec{.name = get_volume_name(config.last_volume_id() + 1),
                                 .size_bytes = volume.size_bytes,
                                 .block_bytes = volume.block_bytes,
                                 .journal_record_capacity = options_.journal_record_capacity};
    CHECK(create_volume(config, simulated_drive_bytes, volume_spec, fill_random).ok());
  }
  for (size_t index = 0; index < options_.hosts.size() + options_.cluster_host_count; ++index) {
    const HostSpec host_spec{
        .name = fmt::format("host{}", index), .nqn = get_host_nqn(index), .volumes = {.all = true}};
    CHECK(add_host(config, host_spec).ok());
  }
  return config;
}

void SimulatedArray::add_hosts(const wire::ArrayConfig& config) {
  for (host::InitiatorOptions host_options : options_.hosts) {
    host_options.host_index = static_cast<uint32_t>(hosts_.size());
    host_options.host_nqn = get_host_nqn(hosts_.size());
    host_options.subsystem_nqn = config.nqn();
    for (ControllerNode& controller : controllers_) {
      for (const uint16_t port : nvme_ports) {
        host_options.portals.push_back({controller.get_machine().address, port});
      }
    }
    hosts_.emplace_back(network_, backlog_, host_options);
  }
}

Status SimulatedArray::run_for(Duration duration) {
  wait_until([] { return false; }, duration).IgnoreError();
  return simulation_.get_verdict();
}

Status SimulatedArray::wait_until(Predicate predicate, Duration timeout) {
  const Duration deadline = simulation_.get_time() + timeout;
  while (simulation_.get_verdict().ok() && !predicate()) {
    if (!simulation_.run_next_event(deadline)) {
      return make_error(StatusCode::kDeadlineExceeded, "timeout after {} ms", timeout / 1ms);
    }
  }
  return simulation_.get_verdict();
}

Status SimulatedArray::poll_until(Predicate predicate, Duration timeout) {
  Duration next_poll_time{};
  return wait_until(
      [&] {
        if (simulation_.get_time() < next_poll_time) {
          return false;
        }
        next_poll_time = simulation_.get_time() + poll_interval;
        return predicate();
      },
      timeout);
}

Status SimulatedArray::wait_for_message(std::string_view text, Duration timeout) {
  const std::vector<TraceEvent>& trace = simulation_.get_trace();
  size_t index = trace.size();
  return wait_until(
      [&] {
        while (index < trace.size() && trace[index].message.find(text) == std::string::npos) {
          ++index;
        }
        return index < trace.size();
      },
      timeout);
}

Status SimulatedArray::wait_until_settled() {
  const Status status =
      poll_until([this] { return find_unsettled_cause().empty(); }, settle_timeout);
  if (absl::IsDeadlineExceeded(status)) {
    simulation_.report_violation("the array has not settled after {} s: {}", settle_timeout / 1s,
                                 find_unsettled_cause());
  } else if (status.ok()) {
    simulation_.trace_event("the array has settled");
    update_intact_caches();
    mark_store_activity();
    last_settled_time_ = simulation_.get_time();
  }
  return simulation_.get_verdict();
}

void SimulatedArray::mark_store_activity() {
  for (const Slot slot : all_slots) {
    const wire::StoreReport report = get_controller(slot)
                                         .get_control_plane()
                                         ->get_view()
                                         .controllers[to_index(slot)]
                                         .report.store();
    if (report.merge_step_count() > 0) {
      simulation_.mark_state("the store has merged runs");
    }
    if (report.adopted_page_count() > 0) {
      simulation_.mark_state("the store has adopted a page");
    }
    if (report.collected_segment_count() > 0) {
      simulation_.mark_state("the store has freed a segment");
    }
    for (int index = 0; index < report.traffic_size(); ++index) {
      const std::string_view cause = to_string(static_cast<DriveCause>(index));
      if (report.traffic(index).read_count() > 0) {
        simulation_.mark_state(fmt::format("the store has read for {}", cause));
      }
      if (report.traffic(index).write_count() > 0) {
        simulation_.mark_state(fmt::format("the store has written for {}", cause));
      }
    }
  }
}

std::string SimulatedArray::find_unsettled_cause() {
  if (enclosure_.get_firmware().has_defective_image()) {
    return "the enclosure runs a defective image";
  }
  for (ControllerNode& controller : controllers_) {
    const std::string& name = controller.get_machine().name;
    if (!controller.is_healthy() || controller.get_control_plane() == nullptr) {
      return name + " is not running";
    }
    const ArrayView view = controller.get_control_plane()->get_view();
    if (view.state != RedundancyState::redundant || !view.balanced || !view.enclosure_reachable ||
        view.generation != enclosure_.get_stored_state().table.generation) {
      return fmt::format("{} reports state={} balanced={} generation={}", name,
                         to_string(view.state), view.balanced, view.generation);
    }
    if (has_unfinished_conversion(*view.config) &&
        !controller.get_agent()->get_status().in_progress) {
      return "the conversion is unfinished";
    }
    if (const auto status = controller.get_agent()->get_status(); status.in_progress) {
      return fmt::format("the upgrade is in step {}: {}", upgrade::State::Step_Name(status.step),
                         status.obstacles.empty() ? "no obstacle" : status.obstacles[0].cause);
    }
  }
  for (HostNode& host : hosts_) {
    if (!std::ranges::all_of(host.get_initiator().list_paths(), &host::PathStatus::is_live)) {
      return host.get_machine().name + " lacks a path: " + host.get_initiator().describe_errors();
    }
  }
  return {};
}

StatusOr<history::WriteId> SimulatedArray::run_io(const HostIo& io, size_t host_index) {
  const auto result = std::make_shared<std::optional<history::WriteId>>();
  hosts_.at(host_index).submit_io(io, [result](history::WriteId write_id) { *result = write_id; });
  RETURN_IF_ERROR(wait_until([&] { return result->has_value(); }, failure_pause_limit));
  return **result;
}

StatusOr<history::WriteId> SimulatedArray::write_block(BlockAddress address) {
  return run_io({OperationType::write, address.volume_id, address.block_index * page_bytes});
}

StatusOr<history::WriteId> SimulatedArray::read_block(BlockAddress address) {
  return run_io({OperationType::read, address.volume_id, address.block_index * page_bytes});
}

std::vector<const history::HistorySource*> SimulatedArray::list_histories() const {
  std::vector<const history::HistorySource*> histories;
  for (const HostNode& host : hosts_) {
    CHECK(host.is_idle());
    histories.push_back(&host.get_history());
  }
  return histories;
}

Status SimulatedArray::check_history(const history::HistorySource* added_history) {
  std::vector<const history::HistorySource*> histories = list_histories();
  if (added_history != nullptr) {
    histories.push_back(added_history);
  }
  // A host fails the run at once for every error but an accepted refusal.
  ASSIGN_OR_RETURN(
      history::CheckResult result,
      history::check_histories(histories, {.max_reported_violations = count_refused_writes() + 1}));
  std::erase_if(result.violations, [](const history::Violation& violation) {
    return violation.kind == history::ViolationKind::host_error;
  });
  if (!result.violations.empty()) {
    simulation_.report_violation(
        "{} (at {:.3f} ms)", to_string(result.violations.front()),
        to_milliseconds(result.violations.front().time.time_since_epoch()));
  }
  return simulation_.get_verdict();
}

wire::ArrayConfig SimulatedArray::get_stored_config() const {
  const RecordSet& records = enclosure_.get_stored_state().table.records;
  wire::ArrayConfig config = decode_stored_config(get_reservation(system_volume_id).value).value();
  config.set_takeover_count(get_takeover_count(config, records));
  CHECK(load_host_reservations({}, records, config).ok());
  return config;
}

const Reservation& SimulatedArray::get_reservation(VolumeId volume_id) const {
  return enclosure_.get_stored_state().table.reservations.at(volume_id);
}

bool SimulatedArray::is_redundant() {
  return std::ranges::all_of(controllers_, [](ControllerNode& controller) {
    return controller.get_control_plane() != nullptr &&
           controller.get_control_plane()->get_view().state == RedundancyState::redundant;
  });
}

void SimulatedArray::update_intact_caches() {
  for (ControllerNode& controller : controllers_) {
    if (!controller.has_intact_cache() && is_redundant()) {
      controller.mark_cache_intact();
    }
  }
}

bool SimulatedArray::may_destroy_cache(Slot slot) {
  update_intact_caches();
  return get_controller(get_partner(slot)).has_intact_cache();
}

bool SimulatedArray::is_service_expected() {
  const auto can_serve = [this](ControllerNode& controller) {
    const auto is_reachable = [&](auto& node) {
      return network_.are_connected(controller.get_machine(), node.get_machine());
    };
    return controller.is_healthy() && controller.has_intact_cache() && is_reachable(enclosure_) &&
           std::ranges::all_of(hosts_, is_reachable);
  };
  // A busy controller keeps its volumes behind a bottleneck, even if its partner has none.
  return enclosure_.is_healthy() && !network_.has_severe_bottleneck() &&
         std::ranges::any_of(controllers_, can_serve);
}

// Without a mirror link, a controller learns of cut hosts only from their keep-alive timeouts,
// which the pause limits take as 1 s. An idle host also returns to a controller that lost power
// only after its next Keep Alive.
Duration SimulatedArray::get_keep_alive_allowance(HostNode& host) {
  const auto is_cut = [this](auto& node) {
    return std::ranges::any_of(controllers_, [&](ControllerNode& controller) {
      return !network_.are_connected(controller.get_machine(), node.get_machine());
    });
  };
  Duration allowance{};
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const Duration timeout = options_.hosts[index].keep_alive_timeout;
    const bool may_have_stale_path =
        std::ranges::any_of(controllers_, [&](const ControllerNode& controller) {
          return controller.has_lost_power_since(simulation_.get_time() - timeout);
        });
    if (is_cut(controllers_[0]) && is_cut(host) && (is_cut(hosts_[index]) || may_have_stale_path)) {
      allowance = std::max<Duration>(allowance, timeout - 1s);
    }
  }
  return allowance;
}

ServiceConditions SimulatedArray::get_service_conditions(VolumeId volume_id) {
  const ReservationTable& table = enclosure_.get_stored_state().table;
  if (!enclosure_.is_healthy() || !table.reservations.contains(volume_id)) {
    return {.format_level = format_level_};
  }
  if (std::exchange(format_level_generation_, table.generation) != table.generation) {
    format_level_ = get_stored_config().format_level();
  }
  const Reservation& reservation = get_reservation(volume_id);
  const auto record = decode_recovery_record(reservation.value);
  return {.format_level = format_level_,
          .is_journaled = !record.ok() || record->mode != VolumeMode::mirrored,
          .fault_delay = get_tolerated_delay(reservation.holder_slot)};
}

Duration SimulatedArray::get_tolerated_delay(Slot slot) {
  ControllerNode& controller = get_controller(slot);
  const Process* process = controller.get_process();
  const Duration delay =
      (process != nullptr ? process->get_slowdown() : Duration()) +
      network_.get_impairment_delay(controller.get_machine(), enclosure_.get_machine());
  return delay < FailureTimeouts().tolerated_thread_delay ? delay : Duration();
}

// A takeover reads up to a few MiB of journal, and a connection carries one window for each delay.
void SimulatedArray::update_transfer_delay() {
  const uint64_t total_bytes = enclosure_.get_transferred_bytes();
  const uint64_t byte_count = total_bytes - std::exchange(polled_transferred_bytes_, total_bytes);
  Duration delay{};
  for (const auto& [volume_id, reservation] : enclosure_.get_stored_state().table.reservations) {
    if (byte_count > 0 && is_volume(volume_id)) {
      delay = std::max(delay, get_tolerated_delay(reservation.holder_slot));
    }
  }
  transfer_delay_ = std::min<Duration>(
      transfer_delay_ + Duration(delay.count() * byte_count / options_.network.window_bytes),
      max_transfer_delay);
}

void SimulatedArray::check_pauses() {
  simulation_.schedule_event(poll_interval, [this] { check_pauses(); });
  const Duration now = simulation_.get_time();
  const bool is_expected = is_service_expected() && !may_pool_fill_;
  const Duration failure_time = std::max(last_outage_time_, simulation_.get_last_fault_time());
  backlog_.end_interval(poll_interval, is_expected && now - failure_time > takeover_time);
  update_transfer_delay();
  transfer_delay_ = std::min(transfer_delay_, now - failure_time);
  if (!is_expected) {
    last_outage_time_ = now;
    return;
  }
  for (HostNode& host : hosts_) {
    host.update_waits(failure_time);
    host.visit_outstanding_io(
        [&](const HostIo& io, const CommandTimes& times) { check_pause(host, io, times); });
  }
}

void SimulatedArray::check_pause(HostNode& host, const HostIo& io, const CommandTimes& times) {
  const auto [issue_time, send_time] = times;
  const Duration now = simulation_.get_time();
  const Duration failure_time = std::max(last_outage_time_, simulation_.get_last_fault_time());
  const bool follows_failure =
      last_settled_time_ <= failure_time || issue_time < last_settled_time_;
  const Duration start_time = std::max(issue_time, failure_time);
  if (issue_time <= failure_time) {
    last_failure_backlog_time_ = now;
  }
  // An array can be settled while commands that a failure delayed are still outstanding. A command
  // that queues behind them is not due before they are.
  const Duration backlog_limit = issue_time <= last_failure_backlog_time_
                                     ? failure_time + failure_pause_limit - start_time
                                     : Duration();
  const Duration limit =
      follows_failure ? failure_pause_limit : std::max(planned_pause_limit, backlog_limit);
  const Duration excess = now - start_time - limit - get_keep_alive_allowance(host);
  has_approached_pause_limit_ |= excess > -limit / 3;
  if (excess <= Duration() || !simulation_.get_verdict().ok()) {
    return;
  }
  // No backlog lets a host's I/O on a volume pause for longer than the limit.
  if (options_.allows_overload) {
    const WriteBacklog::Allowance allowance = backlog_.get_queueing_allowance(start_time);
    const auto is_explained = [&](Duration transfer_delay, Duration queueing_time) {
      return excess <= transfer_delay ||
             (host.has_been_served_since(io, send_time, now - limit - transfer_delay) &&
              excess <= transfer_delay + queueing_time);
    };
    if (is_explained(follows_failure ? transfer_delay_ : Duration(), allowance.degraded)) {
      max_queueing_excess_ = std::max(max_queueing_excess_, excess);
      has_degraded_queueing_ |= !is_explained({}, allowance.nominal);
      return;
    }
  }
  simulation_.report_violation("pause limit of {:.3g} s: {} issued {} at {:.3f} ms",
                               to_milliseconds(limit) / 1000, host.get_machine().name,
                               describe_io(io), to_milliseconds(issue_time));
}

void SimulatedArray::set_pool_may_fill(bool may_fill) {
  for (HostNode& host : hosts_) {
    host.accepts_full_pool = may_fill;
  }
  may_pool_fill_ = may_fill;
}

uint64_t SimulatedArray::count_refused_writes() const {
  uint64_t count = 0;
  for (const HostNode& host : hosts_) {
    count += host.refused_write_count;
  }
  return count;
}

void SimulatedArray::pause_controller(Slot slot) {
  simulation_.record_fault("pause {}", to_string(slot));
  get_controller(slot).get_process()->pause();
}

void SimulatedArray::cut_link(Link link) {
  visit_link(link, [&](const Machine& controller, const Machine& peer) {
    simulation_.record_fault("cut {} <-> {}", controller.name, peer.name);
    network_.cut_link(controller, peer);
    network_.cut_link(peer, controller);
  });
}

void SimulatedArray::impair_link(Link link, const LinkImpairment& outbound,
                                 const LinkImpairment& inbound) {
  const auto impair_direction = [&](const Machine& source, const Machine& destination,
                                    const LinkImpairment& impairment) {
    simulation_.record_fault(
        "impair {} -> {}: delay={} ms bytes_per_second={} loss_permille={} "
        "drops_full_size_packets={}",
        source.name, destination.name, impairment.delay / 1ms, impairment.bytes_per_second,
        impairment.loss_permille, impairment.drops_full_size_packets);
    network_.impair_link(source, destination, impairment);
  };
  visit_link(link, [&](const Machine& controller, const Machine& peer) {
    impair_direction(controller, peer, outbound);
    impair_direction(peer, controller, inbound);
  });
}

void SimulatedArray::repair_link(Link link) {
  visit_link(link, [&](const Machine& controller, const Machine& peer) {
    simulation_.trace_event("repair {} <-> {}", controller.name, peer.name);
    network_.repair_link(controller, peer);
    network_.repair_link(peer, controller);
  });
}

void SimulatedArray::limit_network(NetworkPart part, const LinkLimits& limits) {
  using enum Link;
  const std::array<std::vector<Link>, network_part_names.size()> links_by_part{
      {{mirror},
       {enclosure_a},
       {enclosure_a, enclosure_b},
       {hosts_a, hosts_b},
       {mirror, enclosure_a, hosts_a},
       {mirror, enclosure_b, hosts_b},
       {mirror, enclosure_a, enclosure_b, hosts_a, hosts_b}}};
  simulation_.record_fault("limit {}: bytes_per_second={} delay={} us queue_time={} ms",
                           network_part_names[static_cast<size_t>(part)], limits.bytes_per_second,
                           limits.delay / 1us, limits.queue_time / 1ms);
  std::vector<Network::Link> links;
  for (const Link link : links_by_part[static_cast<size_t>(part)]) {
    visit_link(link, [&](const Machine& controller, const Machine& peer) {
      const bool is_reversed = link == mirror && part == NetworkPart::port_b;
      links.emplace_back(is_reversed ? &peer : &controller, is_reversed ? &controller : &peer);
    });
  }
  network_.add_bottleneck(links, limits);
}

void SimulatedArray::visit_link(Link link,
                                absl::FunctionRef<void(const Machine&, const Machine&)> visit) {
  const bool is_on_b = link == Link::enclosure_b || link == Link::hosts_b;
  const Machine& controller = get_controller(is_on_b ? Slot::b : Slot::a).get_machine();
  if (link == Link::mirror) {
    visit(controller, get_controller(Slot::b).get_machine());
  } else if (link == Link::enclosure_a || link == Link::enclosure_b) {
    visit(controller, enclosure_.get_machine());
  } else {
    for (HostNode& host : hosts_) {
      visit(controller, host.get_machine());
    }
  }
}

void SimulatedArray::heal() {
  simulation_.trace_event("heal");
  network_.restore_all_links();
  enclosure_.get_storage_faults() = {};
  enclosure_.get_drive_faults() = {};
  for (DriveBay& bay : enclosure_.get_media().bays) {
    bay.is_empty = false;
  }
  enclosure_.start();
  enclosure_.get_process()->resume();
  for (ControllerNode& controller : controllers_) {
    controller.start();
    controller.resume();
  }
}

}  // namespace dyad::sim
