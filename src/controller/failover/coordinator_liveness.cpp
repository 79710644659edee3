// The coordinator's tick, which feeds the failure detector and acts on its verdicts, and the
// reports that it exchanges.
#include <ranges>
#include <set>

#include "common/base/log.h"
#include "controller/control_plane/shutdown.h"
#include "controller/failover/coordinator.h"
#include "controller/failover/projections.h"
#include "enclosure/client/enclosure_witness.h"

namespace dyad {
namespace {

constexpr Duration checkpoint_refresh_interval = 400ms;
// The last controller has no partner to send its hosts to, so it outlasts two of TCP's
// retransmissions (200 and 400 ms) before it reports its paths as inaccessible.
constexpr Duration last_controller_isolation_delay = 4 * tcp_retransmission_timeout;

// Returns whether the controller is about to be removed or restarted.
bool is_slot_leaving(const wire::ArrayConfig& config, Slot slot) {
  return get_slot_config(config, slot).drained() ||
         (config.upgrade().has_evacuated_slot() &&
          to_slot(config.upgrade().evacuated_slot()) == slot);
}

// Returns the count that decides a takeover. A leaving controller takes over only for a host that
// has no path to the owner, so each host then counts once. That holds in both directions, or the
// controllers could fence each other in turn.
size_t count_compared_paths(const FrontEnd& front_end, const wire::ArrayConfig& config) {
  size_t path_count = front_end.count_reachable_paths();
  if (is_slot_leaving(config, Slot::a) || is_slot_leaving(config, Slot::b)) {
    std::set<HostId> host_ids;
    for (const HostPath& path : front_end.list_host_paths()) {
      if (!path.is_iscsi && !host_ids.insert(path.host_id).second && path_count > 0) {
        --path_count;
      }
    }
  }
  return path_count;
}

}  // namespace

void Coordinator::tick() {
  const Duration elapsed = detector_.get_timeouts().tick_interval;
  tick_timer_->start(elapsed);
  if (cache_monitor_) {
    cache_monitor_->tick(elapsed);
  }
  const bool was_reachable = detector_.is_enclosure_reachable();
  if (const Status verdict = detector_.tick(sample_health()); !verdict.ok()) {
    get_session()->close(verdict);
  }
  if (was_reachable && !detector_.is_enclosure_reachable()) {
    log_warning("the enclosure is unreachable");
    wake_loop();
  }
  if (!partner_refusal_.ok() && !detector_.is_enclosure_reachable()) {
    options_.on_exit(absl::AbortedError("the enclosure that the partner refused has stopped"));
    return;
  }
  // Until the cache file has confirmed it, the store that the witness knows may be the old copy. A
  // boot without shards has served nothing, so the next one can judge by the cache file alone.
  if (shards_ == nullptr && options_.shard_options.access.witness->find_old_store_boot_id()) {
    options_.on_exit(absl::AbortedError("the enclosure's store changed during the boot"));
    return;
  }
  heartbeats_.tick();
  refusals_.post_refusal();
  expire_confirmations();

  if (shards_ == nullptr) {
    config_updates_.refuse_queued_updates(
        make_error(StatusCode::kUnavailable, "the controller has not finished booting"));
  } else {
    shards_->set_congestion(detector_.is_mirror_link_congested(),
                            detector_.get_background_window_bytes());
    check_partner();
    check_isolation();
  }
  if (const TimePoint now = reactor_.get_time(); now >= next_report_time_) {
    next_report_time_ = now + controller_report_interval;
    check_shards();
  }
}

HealthSample Coordinator::sample_health() {
  if (shards_ == nullptr) {
    return {};
  }
  data_path_sample_ = shards_->sample_health(partnership_->get_session_id());
  const wire::ControllerReport& partner = heartbeats_.get_partner_report();
  // The costlier measurements only explain delays, so a healthy array skips them.
  const bool has_delay =
      std::max<Duration>(data_path_sample_.link_delay, 1us * partner.io_thread_delay_us()) >=
      detector_.get_timeouts().tolerated_link_delay;
  const bool is_machine_congested = has_delay && options_.is_machine_congested();
  const bool can_recover = has_delay && can_recover_partner_volumes();
  MirrorSession* session = get_session();
  if (session == nullptr || !session->is_open()) {
    return {.data_path = data_path_sample_,
            .is_machine_congested = is_machine_congested,
            .can_recover_partner_volumes = can_recover,
            .are_both_serving = is_listening_ && partner.serving(),
            .has_more_host_paths = partner.serving() && has_more_host_paths()};
  }
  const auto needs_partner = [&peer = session->get_peer()](const auto& entry) {
    return entry.second.is_held_by(peer.boot_id) && !entry.second.is_mirrored_in(peer.session_id);
  };
  return {
      .has_session = true,
      .has_control_message = session->take_activity(),
      .control_delay = session->measure_delay(has_delay || detector_.is_mirror_link_congested()),
      .data_path = data_path_sample_,
      .is_machine_congested = is_machine_congested,
      .can_replace_partner =
          has_delay && std::ranges::none_of(store_.get_state().volumes, needs_partner),
      .can_recover_partner_volumes = can_recover};
}

bool Coordinator::can_recover_partner_volumes() const {
  bool has_volume = false;
  for (const auto& [volume_id, volume] : store_.get_state().volumes) {
    if (!volume.is_held_by(heartbeats_.get_partner_report().boot_id())) {
      continue;
    }
    if (std::ranges::count(volume.record.cache_ids, cache_monitor_->get_cache_id()) == 0 &&
        !volume.record.is_complete_on_drives(volume.get_checkpoint_lsn())) {
      return false;
    }
    has_volume = true;
  }
  return has_volume;
}

bool Coordinator::has_more_host_paths() const {
  const wire::ControllerReport& partner = heartbeats_.get_partner_report();
  const wire::ArrayConfig& config = *store_.get_state().config;
  const Slot slot = options_.shard_options.access.slot;
  if (partner.has_reachable_path_count()) {
    return partner.reachable_path_count() < count_compared_paths(*front_end_, config);
  }
  return partner.host_path_count() < front_end_->list_host_paths().size() &&
         (!is_slot_leaving(config, slot) || partner.host_path_count() == 0);
}

void Coordinator::check_partner() {
  const ArrayState& state = store_.get_state();
  const wire::ControllerReport& partner = heartbeats_.get_partner_report();
  partnership_->tick(*state.config, detector_.get_live_partner_boot_id() != 0 &&
                                        partner.serving() && !partner.is_delaying_rejoin());

  MirrorSession* session = get_session();
  if (session == nullptr) {
    if (detector_.is_mirror_link_down() != is_mirror_link_down_) {
      publish_catalog([] {});
    }
    // An update may wait for the report in the partner's mailbox.
    if (config_updates_.get_oldest_stored_generation() || detector_.get_starved_boot_id() != 0) {
      wake_loop();
    }
    return;
  }
  // Until its handover is complete, a drained partner forwards the requests of hosts.
  if (observe().is_partner_drained && get_common_generation() >= state.generation) {
    const SessionPeer& peer = session->get_peer();
    const auto volumes = state.volumes | std::views::values;
    if (std::ranges::none_of(
            volumes, [&](const VolumeState& volume) { return volume.is_held_by(peer.boot_id); }) &&
        std::ranges::any_of(volumes, [&](const VolumeState& volume) {
          return volume.is_mirrored_in(peer.session_id);
        })) {
      session->close(make_error(StatusCode::kCancelled, "the partner is drained"));
    }
  }
}

void Coordinator::check_isolation() {
  const bool is_reachable = detector_.is_enclosure_reachable();
  if (!is_reachable) {
    config_updates_.refuse_queued_updates(
        make_error(StatusCode::kUnavailable, "the controller cannot reach the enclosure"));
  }
  // After the enclosure's power loss, each idle connection would cost a timeout at its next use.
  if (heartbeats_.take_reconnection()) {
    shards_->reconnect_drives();
    // It may resume the loop.
    reactor_.post([this] { store_.reconnect(heartbeats_.get_restarted_enclosure_boot_id()); });
  }
  // Isolation ends only once this controller knows that it was not fenced meanwhile.
  const bool has_session = get_session() != nullptr && get_session()->is_open();
  const bool is_cut_off =
      !is_reachable && (is_isolated_ || !is_last_controller() ||
                        detector_.get_enclosure_silence() >= last_controller_isolation_delay);
  const bool is_isolated =
      (!has_session &&
       (is_cut_off || (is_isolated_ && (store_.is_stale() || refusals_.is_awaiting_partner())))) ||
      is_shutting_down(*store_.get_state().config, options_.shard_options.access.boot_id);
  if (std::exchange(is_isolated_, is_isolated) != is_isolated) {
    log_warning("isolation {}", is_isolated ? "began: refusing I/O" : "ended");
    shards_->set_isolated(is_isolated);
    publish_catalog([] {});
  }
}

// Returns whether the partner was down when the enclosure last answered.
bool Coordinator::is_last_controller() const { return detector_.get_live_partner_boot_id() == 0; }

// Reports progress to the watchdog only if every shard answers.
void Coordinator::check_shards() {
  if (shards_ == nullptr) {
    options_.on_progress();
    return;
  }
  if (std::exchange(is_checking_shards_, true)) {
    return;
  }
  // Some steps become due only through the passage of time.
  snapshot_worker_->wake();
  wake_loop();
  shards_->collect_report([this](const ShardReport& report) {
    is_checking_shards_ = false;
    statistics_ = report.statistics;
    wait_times_ = report.wait_times;
    space_exchange_.update_table(
        store_.get_state().config->store(), report.partitions,
        get_session() != nullptr ? get_session()->get_partner_report() : nullptr,
        reactor_.get_time());
    report_space_to_hosts();
    refresh_checkpoints_if_awaited();
    options_.on_progress();
    exchange_reports();
  });
}

// Checkpoints advance without a new generation, so whatever waits for one must read the table
// again: a full journal pool whose records the partner destages, and whatever needs a volume to be
// complete on the drives: a blank cache's takeover, a shutdown and the report of power loss
// protection.
void Coordinator::refresh_checkpoints_if_awaited() {
  const auto is_incomplete = [](const auto& entry) {
    const VolumeState& volume = entry.second;
    return volume.record.has_journal() &&
           !volume.record.is_complete_on_drives(volume.get_checkpoint_lsn());
  };
  const TimePoint now = reactor_.get_time();
  if (now >= next_checkpoint_refresh_time_ && detector_.is_enclosure_reachable() &&
      (statistics_.full_journal_pool_count > 0 ||
       std::ranges::any_of(store_.get_state().volumes, is_incomplete))) {
    next_checkpoint_refresh_time_ = now + checkpoint_refresh_interval;
    store_.mark_stale();
  }
}

// A partner whose report has not arrived counts as having no battery.
bool Coordinator::do_both_have_batteries() const {
  const MirrorSession* session = get_session();
  if (!options_.has_battery() || session == nullptr) {
    return false;
  }
  const wire::ControllerReport& report = session->get_partner_report() != nullptr
                                             ? *session->get_partner_report()
                                             : heartbeats_.get_partner_report();
  return report.boot_id() == session->get_peer().boot_id && !report.lacks_battery();
}

std::set<PartitionId> Coordinator::list_partitions_requested_by_peer() const {
  const wire::ControllerReport* report =
      get_session() != nullptr ? get_session()->get_partner_report() : nullptr;
  if (report == nullptr) {
    return {};
  }
  const auto& partition_ids = report->store().requested_partition_ids();
  return {partition_ids.begin(), partition_ids.end()};
}

Observations Coordinator::observe() const {
  const EnclosureAccess& access = options_.shard_options.access;
  const ArrayState& state = store_.get_state();
  Observations observations{.slot = access.slot,
                            .boot_id = access.boot_id,
                            .cache_id = cache_monitor_ ? cache_monitor_->get_cache_id() : 0};
  if (const MirrorSession* session = get_session()) {
    observations.session = session->get_peer();
    observations.protected_boot_id = session->get_peer().boot_id;
  } else if (heartbeats_.get_generation() >= state.generation) {
    observations.protected_boot_id = detector_.get_protected_boot_id();
  }
  observations.unrecoverable_volume_ids =
      recovery_failures_.list_deferred_volumes(reactor_.get_time());
  observations.recently_failed_volume_ids =
      recovery_failures_.list_recently_failed_volumes(reactor_.get_time());
  observations.partition_ids_requested_by_peer = list_partitions_requested_by_peer();
  // It can get a partition only by a handover, and so only once the volumes are mirrored (rule S1).
  observations.is_partner_drained =
      get_slot_config(*state.config, get_partner(access.slot)).drained() &&
      observations.partition_ids_requested_by_peer.empty();
  observations.do_both_have_batteries = do_both_have_batteries();
  observations.is_mirror_link_down = detector_.is_mirror_link_down();
  return observations;
}

wire::ControllerReport Coordinator::make_report() const {
  wire::ControllerReport report;
  report.set_boot_id(options_.shard_options.access.boot_id);
  *report.mutable_firmware() = options_.get_firmware_report();
  report.set_serving(is_listening_);
  report.set_lacks_battery(!options_.has_battery());
  report.set_awaits_store_commit(cache_monitor_ && !cache_monitor_->accepts_writes());
  report.set_assigned_generation(assigned_generation_);
  report.set_applied_generation(applied_generation_);
  for (const HostPath& path :
       is_listening_ ? front_end_->list_host_paths() : std::vector<HostPath>()) {
    wire::HostPath& added = *report.add_host_paths();
    added.set_host_id(path.host_id);
    added.set_port_index(path.port_index);
    added.set_is_iscsi(path.is_iscsi);
    added.set_is_unconfirmed(path.is_unconfirmed);
    added.set_has_recent_io(path.has_recent_io);
    added.set_is_silent(path.is_silent);
    added.set_lacks_multipath(path.lacks_multipath);
  }
  report.set_host_path_count(report.host_paths_size());
  report.set_reachable_path_count(is_listening_ ? static_cast<uint32_t>(count_compared_paths(
                                                      *front_end_, *store_.get_state().config))
                                                : 0);
  report.set_dirty_bytes(statistics_.dirty_bytes);
  report.set_single_copy_bytes(statistics_.single_copy_bytes);
  report.set_unjournaled_bytes(statistics_.unjournaled_bytes);
  report.set_stalled_volume_count(statistics_.stalled_volume_count);
  report.set_preallocating_shard_count(statistics_.preallocating_shard_count);
  report.set_lost_block_count(statistics_.lost_blocks.count);
  report.set_lost_block_volume_id(statistics_.lost_blocks.volume_id);
  report.set_lost_block_offset_bytes(statistics_.lost_blocks.offset_bytes);
  report.set_read_count(statistics_.read_count);
  report.set_write_count(statistics_.write_count);
  report.set_resync_sent_bytes(statistics_.resync_sent_bytes);
  report.set_cache_id(cache_monitor_ ? cache_monitor_->get_cache_id() : 0);
  report.set_io_thread_delay_us(
      static_cast<uint32_t>(std::clamp<Duration>(data_path_sample_.thread_delay, 1us, 1h) / 1us));
  report.set_lacks_drive_connection(data_path_sample_.lacks_drive_connection);
  const NetworkReport network = detector_.get_network_report();
  report.set_enclosure_delay_us(static_cast<uint32_t>(network.enclosure_delay / 1us));
  report.set_is_enclosure_link_busy(network.is_enclosure_link_busy);
  report.set_are_links_busy(network.are_links_busy);
  if (partnership_) {
    report.set_is_delaying_rejoin(partnership_->is_delaying_rejoin());
    report.set_failed_part(partnership_->get_failed_part());
  }
  report.set_fenced_boot_id(fenced_boot_id_);
  report.set_needs_precedence(precedence_.needs_precedence());
  if (store_.get_state().config != nullptr && store_.get_state().config->has_store()) {
    *report.mutable_store() = store_report_;
  }
  conversion_meter_.add_figures(report);
  feed_.add_figures(report);
  return report;
}

void Coordinator::exchange_reports() {
  if (MirrorSession* session = get_session()) {
    feed_.note_session(session);
    wire::ControllerReport report = make_report();
    feed_.add_events(report);
    space_exchange_.add_next_families(report);
    cache_comparison_.add_evidence(report);
    session->send_report(report);
  }
}

Heartbeat Coordinator::make_heartbeat() {
  heartbeat_confirmation_sequence_ = confirmations_.get_last_sequence();
  wire::ControllerReport report = make_report();
  cache_comparison_.add_evidence(report);
  refusals_.add_boot_refusal(report);
  outcome_relay_.add_messages(report);
  Heartbeat heartbeat{.payload = encode_mailbox_report(std::move(report))};
  if (cache_monitor_) {
    if (const StorePosition& position = refusals_.update_confirmed_position();
        position != StorePosition()) {
      cache_monitor_->save_store_position(position);
    }
    cache_monitor_->fill_heartbeat(heartbeat);
  }
  return heartbeat;
}

// The witness has accepted the old copy, so only a new boot can accept the right files.
void Coordinator::check_partner_refusal(const HeartbeatReply& reply) {
  if (!partner_refusal_.ok()) {
    return;
  }
  partner_refusal_ = refusals_.check_partner_report(heartbeats_.get_partner_report());
  if (!partner_refusal_.ok()) {
    log_error("refusing the enclosure, as the partner does: {}", get_message(partner_refusal_));
    if (has_accepted_enclosure_) {
      options_.on_exit(absl::AbortedError("the partner refuses the enclosure"));
      return;
    }
    // This boot's own cache file may refuse the enclosure too, or supersede the partner's.
    refusing_report_ = heartbeats_.get_partner_report();
    if (!RefusalExchange::is_boot_refusal(refusing_report_)) {
      return;
    }
  } else {
    refusals_.note_unrefused_reply(reply);
    if (!may_partner_refuse_enclosure()) {
      refusals_.confirm_enclosure();
    }
  }
  has_accepted_enclosure_ = true;
  if (resume_boot_) {
    reactor_.post(std::exchange(resume_boot_, nullptr));
  }
}

// Returns whether the partner may be reconnecting, or has yet to check its cache file's position.
// The detector's verdict that the partner has stalled can be older than the enclosure's process.
bool Coordinator::may_partner_refuse_enclosure() const {
  return refusals_.is_awaiting_partner() || !detector_.get_protected_boot_id() ||
         (detector_.get_live_partner_boot_id() != 0 &&
          heartbeats_.get_partner_report().cache_id() == 0 &&
          reactor_.get_time() < partner_boot_deadline_);
}

// A partner that already serves is not stopped: the cache file may be the wrong one.
Task<Status> Coordinator::verify_cache_position(StorePosition position) {
  const Status status = options_.shard_options.access.witness->verify_stored_position(position);
  const BootId partner_boot_id = heartbeats_.get_partner_report().boot_id();
  const auto is_served = [&](const auto& entry) {
    return entry.second.is_held_by(partner_boot_id);
  };
  if (!status.ok() &&
      (partner_boot_id == 0 || std::ranges::none_of(store_.get_state().volumes, is_served))) {
    refusals_.require_position(position);
    const auto reply = co_await await_callback<StatusOr<HeartbeatReply>>([&](auto on_reply) {
      get_heartbeat_client().exchange_heartbeat(make_heartbeat(), on_reply);
    });
    reply.IgnoreError();
  }
  if (status.ok()) {
    co_await resolve_partner_refusal(position);
  }
  co_return status;
}

// Returns only if the partner's refusal, if any, is superseded. The boot exits once another ends.
Task<> Coordinator::resolve_partner_refusal(StorePosition cache_position) {
  const auto was_held_in_own_slot = [&](const auto& entry) {
    const Reservation& reservation = entry.second.reservation;
    return reservation.holder_boot_id != 0 &&
           reservation.holder_slot == options_.shard_options.access.slot;
  };
  if (std::ranges::any_of(store_.get_state().volumes, was_held_in_own_slot)) {
    refusals_.set_served_position(cache_position);
  }
  if (RefusalExchange::is_boot_refusal(refusing_report_) &&
      refusals_.check_partner_report(refusing_report_).ok()) {
    log_warning("ignoring the partner's refusal: this cache has served a later commit_count");
    partner_refusal_ = {};
  }
  if (!partner_refusal_.ok()) {
    co_await wait_for_exit();
  }
}

// Returns the latest generation that this controller and its partner, if in session, have applied.
uint64_t Coordinator::get_common_generation() const {
  const MirrorSession* session = get_session();
  if (session == nullptr) {
    return applied_generation_;
  }
  const wire::ControllerReport* report = session->get_partner_report();
  return std::min(applied_generation_, report != nullptr ? report->applied_generation() : 0);
}

ArrayView Coordinator::get_view() const {
  const ArrayState& state = store_.get_state();
  const MirrorSession* session =
      get_session() != nullptr && get_session()->is_open() ? get_session() : nullptr;
  Observations observations = observe();
  if (session == nullptr) {
    observations.session.reset();
  }
  ArrayView view{
      .local_slot = observations.slot,
      .config = state.config,
      .records = state.records,
      .generation = state.generation,
      .drive_bytes = state.drive_bytes,
      .enclosure_reachable = detector_.is_enclosure_reachable(),
      .enclosure = options_.shard_options.access.witness->get_status(),
      .mirror_connected = session != nullptr,
      .mirror_protocol = session != nullptr ? session->get_peer().protocol_version : uint16_t{0}};
  view.controllers[to_index(view.local_slot)] = {.online = true, .report = make_report()};
  const bool has_session_report = session != nullptr && session->get_partner_report() != nullptr;
  view.controllers[to_index(get_partner(view.local_slot))] = {
      .online = session != nullptr || detector_.get_live_partner_boot_id() != 0,
      .report =
          has_session_report ? *session->get_partner_report() : heartbeats_.get_partner_report()};
  view.record_format_level = record_format_level_;
  view.wait_times = wait_times_;
  view.retention_time_us = retention_clock_.read_time_us(reactor_.get_time());
  space_exchange_.add_to_view(view);
  describe_volumes(state, observations, view);
  for (auto& [volume_id, volume] : view.volumes) {
    volume.damaged_journal_lsn =
        volume.owner ? 0 : recovery_failures_.get_damaged_journal_lsn(volume_id);
  }
  view.balanced &= get_common_generation() >= state.generation;
  return view;
}

}  // namespace dyad
