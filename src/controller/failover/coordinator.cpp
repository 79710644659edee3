#include "controller/failover/coordinator.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/config/feature_use.h"
#include "common/config/volume_edits.h"
#include "controller/failover/audit_transfer.h"
#include "controller/failover/conversion_transition.h"
#include "controller/failover/drive_transition.h"
#include "controller/failover/partition_planner.h"
#include "controller/failover/pool_transition.h"
#include "controller/failover/projections.h"
#include "controller/failover/region_transition.h"

namespace dyad {
namespace {

// After a crash, the enclosure may see the partner's connection end a little later than this
// controller does.
constexpr uint32_t lost_session_probe_count = 20;
// The partner answers a relayed query within its next two heartbeats, unless it probes too.
constexpr uint32_t outcome_probe_count = 20;
// For a takeover's transactions, while a held login waits for them.
constexpr Duration takeover_allowance = 1s;
// For a partner that boots at the same time to open its cache file.
constexpr Duration partner_boot_timeout = 1s;

VersionRange get_readable_levels(const wire::FirmwareReport& firmware) {
  return {.min = static_cast<uint16_t>(firmware.min_format_level()),
          .max = static_cast<uint16_t>(firmware.max_format_level())};
}

}  // namespace

Coordinator::Coordinator(Reactor& reactor, CoordinatorOptions options)
    : reactor_(reactor),
      options_(std::move(options)),
      store_(reactor, options_.shard_options.access,
             get_readable_levels(options_.get_firmware_report()), options_.on_exit),
      heartbeats_(
          reactor, options_.shard_options.access, detector_, [this] { return make_heartbeat(); },
          [this] {
            store_.note_generation(heartbeats_.get_generation());
            wake_loop();
          },
          [this](const HeartbeatReply& reply) {
            // The enclosure can restart between two heartbeats.
            if (!partner_refusal_.ok() &&
                (reply.partner.boot_id == 0 || heartbeats_.get_partner_report().serving())) {
              options_.on_exit(absl::AbortedError("the partner no longer refuses the enclosure"));
              return;
            }
            check_partner_refusal(reply);
            if (cache_monitor_) {
              cache_monitor_->receive_reply(reply);
            }
            if (shards_ != nullptr) {
              outcome_relay_.exchange_messages(*shards_, heartbeats_.get_partner_report());
            }
            record_round_trip(heartbeat_confirmation_sequence_, reply.generation);
            // The loop would learn it only after several iterations of a slow thread.
            if (heartbeats_.get_partner_report().fenced_boot_id() ==
                options_.shard_options.access.boot_id) {
              options_.on_exit(absl::AbortedError("fenced: the partner reports its takeover"));
            }
          }),
      outcome_relay_([this] { heartbeats_.probe_mailbox(outcome_probe_count); }),
      tick_timer_(reactor.create_timer([this] { tick(); })) {
  tick_timer_->start({});
}

Task<> Coordinator::load_state() {
  for (Status last_failure; store_.get_state().config == nullptr;) {
    const Status status = co_await store_.refresh_state();
    if (!status.ok() && std::exchange(last_failure, status) != status) {
      log_warning("waiting for the enclosure: {}", get_message(status));
    }
  }
  if (!has_accepted_enclosure_) {
    co_await await_callback([&](auto resume) { resume_boot_ = resume; });
  }
  retention_clock_.observe_config(*store_.get_state().config, reactor_.get_time());
  cache_comparison_.begin_partner_wait(reactor_.get_time());
  advance_access_generation();
  loop_.start();
}

std::vector<VolumeAssignment> Coordinator::get_boot_assignments() const {
  return make_assignments(store_.get_state(), observe(), revocations_, false);
}

ShardSetEvents Coordinator::make_shard_events() {
  return {.on_milestone = [this] { wake_loop(); },
          .on_link_failure =
              [this](SessionId session_id, const Status& cause) {
                if (session_id == partnership_->get_session_id()) {
                  get_session()->close(cause);
                }
              },
          .store_reservations =
              [this](ReservationChange change) {
                host_reservations_.enqueue_change(std::move(change));
              }};
}

Task<Status> Coordinator::start_serving(CacheFile cache_file, ShardSet& shards,
                                        FrontEnd& front_end) {
  front_end_ = &front_end;
  co_await await_callback([&](auto on_applied) { publish_catalog(on_applied); });

  const wire::ArrayConfig& config = *store_.get_state().config;
  options_.shard_options.shard_count = config.shard_count();
  // An image may declare fewer protocols than its code has.
  options_.shard_options.mirror_protocols.max = static_cast<uint16_t>(std::min<uint32_t>(
      mirror_protocol_versions.max, options_.get_firmware_report().max_mirror_protocol()));
  cache_monitor_.emplace(cache_file, options_.on_exit);
  partner_boot_deadline_ = reactor_.get_time() + partner_boot_timeout;
  shards_ = &shards;
  start_snapshot_services();
  partnership_.emplace(reactor_, options_.shard_options, cache_file.get_identity().cache_id, shards,
                       detector_, [this] {
                         feed_.note_session(get_session());
                         version_exchange_->follow_session(get_session());
                         store_.note_generation(get_session() != nullptr
                                                    ? get_session()->get_partner_generation()
                                                    : 0);
                         publish_overdue_handover();
                         wake_loop();
                       });
  wake_loop();
  co_return partnership_->listen(config);
}

void Coordinator::mark_listening() {
  is_listening_ = true;
  heartbeats_.probe_mailbox();
}

Task<> Coordinator::run_loop() {
  for (;;) {
    is_loop_woken_ = false;
    DEBUG_ONLY(check_invariants());
    const bool has_changed = co_await reconcile();
    if (!has_changed && !is_loop_woken_) {
      co_await await_callback([&](auto resume) { resume_loop_ = resume; });
    }
  }
}

void Coordinator::wake_loop() {
  is_loop_woken_ = true;
  if (resume_loop_) {
    reactor_.post(std::exchange(resume_loop_, nullptr));
  }
}

// Takes the most urgent step that is due, and returns false if there is none.
Task<bool> Coordinator::reconcile() {
  if (partnership_ && partnership_->end_closed_session()) {
    heartbeats_.probe_mailbox(lost_session_probe_count);
  }
  if (store_.is_stale()) {
    if ((co_await store_.refresh_state()).ok()) {
      adopt_new_state();
      if (store_.is_stale()) {
        set_needs_precedence(true);
      }
    }
    co_return true;
  }
  if (shards_ != nullptr) {
    if (announcements_.assigned.generation != store_.get_state().generation) {
      co_return assign_volumes();
    }
    if (const std::optional<Status> status = co_await commit_due_transition()) {
      co_return !absl::IsInvalidArgument(*status);
    }
    if (assign_volumes()) {
      co_return true;
    }
    if (!detector_.has_partner_stalled() && partnership_->begin_connected_session()) {
      version_exchange_->follow_session(get_session());
      adopt_new_state();
      co_return true;
    }
  }
  co_await announce_state();
  if (!is_loop_woken_ && co_await commit_store_change()) {
    co_return true;
  }
  if (!is_loop_woken_) {
    set_needs_precedence(false);
  }
  auto update = take_due_update();
  if (update) {
    co_await apply_config_update(std::move(*update));
  } else if (setup_backoff_.is_retry_due() && !is_loop_woken_) {
    co_await commit_setup();
    co_return true;
  }
  co_return update.has_value();
}

// Returns nullopt if none is due.
Task<std::optional<Status>> Coordinator::commit_due_transition() {
  const Observations observations = co_await collect_observations();
  const auto& volumes = store_.get_state().volumes;
  const bool holds_volume = std::ranges::any_of(
      volumes, [&](const auto& entry) { return entry.second.is_held_by(observations.boot_id); });
  refusals_.set_holds_volume(holds_volume);
  // A boot changes nothing while its partner may still refuse the enclosure.
  if (!observations.session && may_partner_refuse_enclosure() && !volumes.empty() &&
      !holds_volume) {
    co_return std::nullopt;
  }
  // The claim also precedes a new array's volumes, whose journals would otherwise be rings.
  Transition transition = plan_pool_claim(store_.get_state(), observations);
  if (transition.is_empty() && !setup_backoff_.has_failed() && !plan_setup().is_empty()) {
    co_await commit_setup();
    co_return Status();
  }
  // Its transaction may still arrive, and would fence a partner that has a working enclosure link.
  if (transition.is_empty() && detector_.is_enclosure_reachable()) {
    transition = plan_failover(store_.get_state(), observations);
    transition = transition.is_empty() ? plan_conversions(observations) : transition;
  }
  if (transition.is_empty()) {
    co_return std::nullopt;
  }
  co_return co_await commit_own_transition(transition);
}

Transition Coordinator::plan_conversions(const Observations& observations) {
  const bool are_cursors_due =
      reactor_.get_time() >=
      cursor_time_ + options_.shard_options.tuning.conversion_cursor_interval;
  Transition transition = plan_conversion_steps(store_.get_state(), observations, are_cursors_due,
                                                options_.initial_lsn);
  cursor_time_ = are_cursors_due && !transition.is_empty() ? reactor_.get_time() : cursor_time_;
  return transition;
}

Task<Observations> Coordinator::collect_observations() {
  const auto report = co_await await_callback<ShardReport>(
      [&](auto on_collected) { shards_->collect_report(on_collected); });
  statistics_ = report.statistics;
  feed_.note_statistics(statistics_);
  if (report.has_interrupted_forwards) {
    outcome_relay_.note_queries();
  }
  Observations observations = observe();
  observations.volume_ids_to_fence = list_volumes_to_fence();
  record_format_level_ = 0;
  for (const VolumeProgress& progress : report.volumes) {
    record_format_level_ = std::max(record_format_level_, progress.record_format_level);
    observations.progress[progress.volume_id] = progress;
  }
  recovery_failures_.update(store_.get_state(), report, reactor_.get_time());
  const wire::ControllerReport* session_report =
      get_session() != nullptr ? get_session()->get_partner_report() : nullptr;
  const bool has_session_evidence =
      session_report != nullptr && session_report->has_cache_evidence();
  if (const Status status = cache_comparison_.compare_caches(
          store_.get_state(), observations,
          has_session_evidence ? *session_report : heartbeats_.get_partner_report(),
          detector_.get_live_partner_boot_id() != 0, reactor_.get_time());
      !status.ok()) {
    cache_monitor_->invalidate_cache(status);
    co_await std::suspend_always();
  }
  observations.unverified_volume_ids = cache_comparison_.list_unverified_volumes();
  partition_progress_ = report.partitions;
  conversion_meter_.note_report(*store_.get_state().config, report, reactor_.get_time());
  store_report_ =
      make_store_report(report, list_partitions_to_request(store_.get_state(), observations));
  co_return observations;
}

// See SetupBackoff.
Transition Coordinator::plan_setup() const {
  const ArrayState& state = store_.get_state();
  Transition transition = plan_pool_change(state);
  // The volumes and partitions of a newly initialized array have no reservations yet.
  if (transition.is_empty() &&
      (std::ssize(state.volumes) < count_stored_volumes(*state.config) ||
       std::ssize(state.partitions) < state.config->store().partitions_size())) {
    return plan_config_change(state, observe(), *state.config, options_.initial_lsn);
  }
  return transition;
}

Task<> Coordinator::commit_setup() {
  const Transition transition = plan_setup();
  if (transition.is_empty()) {
    setup_backoff_.clear_failure();
    co_return;
  }
  if (setup_backoff_.has_failed()) {
    setup_backoff_.start_timeout();
  }
  setup_backoff_.end_attempt(co_await commit_transition(transition));
}

// Returns whether a change was due.
Task<bool> Coordinator::commit_store_change() {
  if (grant_backoff_.has_failed() && !grant_backoff_.is_retry_due()) {
    co_return false;
  }
  const BootId boot_id = options_.shard_options.access.boot_id;
  Transition transition =
      plan_drive_change(store_.get_state(), boot_id, partition_progress_, options_.get_unix_time());
  if (transition.is_empty()) {
    transition = plan_region_change(store_.get_state(), boot_id, partition_progress_,
                                    reactor_.get_time() - region_change_time_);
  }
  if (transition.is_empty()) {
    co_return false;
  }
  region_change_time_ = reactor_.get_time();
  grant_backoff_.start_timeout();
  grant_backoff_.end_attempt(co_await commit_own_transition(transition));
  co_return true;
}

Task<Status> Coordinator::commit_transition(const Transition& transition) {
  const TimePoint start_time = reactor_.get_time();
  feed_.note_transaction_start();
  const BootId partner_boot_id = heartbeats_.get_partner_report().boot_id();
  const bool fences_partner =
      std::ranges::any_of(store_.get_state().volumes, [&](const auto& entry) {
        const auto update = transition.transaction.updates.find(entry.first);
        return entry.second.is_held_by(partner_boot_id) &&
               update != transition.transaction.updates.end() &&
               update->second.holder_boot_id != partner_boot_id;
      });
  const Status status = co_await store_.commit_transaction(transition.transaction);
  if (status.ok()) {
    if (transition.volume_counts[Transition::handed_over] > 0) {
      notification_delay_.note_handover(store_.get_state().generation);
    }
    if (fences_partner) {
      fenced_boot_id_ = partner_boot_id;
    }
    adopt_new_state();
    log_info("generation {}: {}, stored in {:.2f} ms", store_.get_state().generation,
             describe_transition(transition), to_milliseconds(reactor_.get_time() - start_time));
  } else {
    log_info("transaction failed ({}): {}", describe_transition(transition), get_message(status));
  }
  co_return status;
}

Task<Status> Coordinator::commit_own_transition(const Transition& transition) {
  const Status status = co_await commit_transition(transition);
  set_needs_precedence(absl::IsAborted(status));
  co_return status;
}

void Coordinator::set_needs_precedence(bool needs_precedence) {
  if (precedence_.set_needs_precedence(needs_precedence)) {
    exchange_reports();
  }
}

std::optional<ConfigUpdates::Update> Coordinator::take_due_update() {
  const MirrorSession* session = get_session();
  const bool is_deferred =
      precedence_.must_defer_changes(session != nullptr ? session->get_partner_report() : nullptr);
  return shards_ != nullptr && !is_deferred ? config_updates_.take_update() : std::nullopt;
}

Task<> Coordinator::apply_config_update(ConfigUpdates::Update update) {
  auto* array_mutation = std::get_if<ArrayMutation>(&update.mutation);
  const StatusOr<Transition> transition =
      array_mutation != nullptr ? co_await plan_update(*array_mutation)
                                : plan_update(std::get<RecordMutation>(update.mutation));
  if (!transition.ok()) {
    update.on_done(transition.status());
    co_return;
  }
  const Status status = co_await commit_transition(*transition);
  config_updates_.record_outcome(std::move(update), status, store_.get_state().generation);
}

Task<StatusOr<Transition>> Coordinator::plan_update(ArrayMutation& mutation) {
  const ArrayState& state = store_.get_state();
  wire::ArrayConfig config = *state.config;
  retention_clock_.stamp_config(config, reactor_.get_time());
  RecordEditor records(*state.records);
  Status status = mutation(get_view(), config, records);
  if (status.ok()) {
    remove_erased_members(*state.config, config, records);
    status = co_await transfer_audit_entries(store_, config, records);
  }
  status = status.ok() ? validate_array_config(config, state.drive_bytes) : status;
  status = status.ok() ? check_new_feature_use(*state.config, config) : status;
  status = status.ok() ? store_.seal_secrets(config) : status;
  if (!status.ok()) {
    co_return status;
  }
  Transition transition = plan_config_change(state, observe(), config, options_.initial_lsn);
  add_record_changes(transition, records);
  co_return transition;
}

StatusOr<Transition> Coordinator::plan_update(RecordMutation& mutation) const {
  RecordEditor records(*store_.get_state().records);
  RETURN_IF_ERROR(mutation(get_view(), records));
  return Transition{.transaction = {.expected_generation = store_.get_state().generation,
                                    .record_changes = records.get_changes()}};
}

void Coordinator::adopt_new_state() {
  retention_clock_.observe_config(*store_.get_state().config, reactor_.get_time());
  if (shards_ != nullptr) {
    assign_volumes();
    snapshot_worker_->wake();
  }
  advance_access_generation();
  if (MirrorSession* session = get_session()) {
    session->announce_generation(store_.get_state().generation);
  } else {
    heartbeats_.probe_mailbox();
  }
}

// Returns whether the assignments changed. No transaction's outcome may be open when it is called:
// a shard takes a new assignment as the answer to the milestone that it reported.
bool Coordinator::assign_volumes() {
  const bool may_hand_over = partnership_->is_stable();
  const Announcements::AssignmentInputs inputs{
      .generation = store_.get_state().generation,
      .session_id = partnership_->get_session_id(),
      .may_hand_over = may_hand_over,
      .do_both_have_batteries = do_both_have_batteries(),
      .unannounced_checkpoint_sum = sum_unannounced_checkpoints(),
      .requested_partition_ids = list_partitions_requested_by_peer()};
  if (std::exchange(announcements_.assigned, inputs) == inputs) {
    return false;
  }
  record_format_level_ = format_levels.max;
  revocations_.update_state(store_.get_state());
  auto assignments = make_assignments(store_.get_state(), observe(), revocations_, may_hand_over);
  feed_.note_assignments(store_.get_state(), observe(), assignments);
  shards_->apply_assignments(
      std::move(assignments),
      make_partition_assignments(store_.get_state(), options_.shard_options.access.boot_id,
                                 options_.initial_lsn));
  version_exchange_->set_assigned_generation(inputs.generation);
  shards_->assign_journal_pool(make_pool_assignment(store_.get_state(), observe()));
  return true;
}

// The shards learn the checkpoints of an owner outside the session only from their assignments.
Lsn Coordinator::sum_unannounced_checkpoints() const {
  Lsn sum = 0;
  for (const auto& [volume_id, volume] : store_.get_state().volumes) {
    sum += is_outside_session(volume.reservation.holder_boot_id) ? volume.get_checkpoint_lsn() : 0;
  }
  return sum;
}

// Tells hosts, the partner and observers about the state once no step is due, so that a burst of
// transitions makes one notification.
Task<> Coordinator::announce_state() {
  const ArrayState& state = store_.get_state();
  const uint64_t generation = state.generation;
  const SessionId session_id = partnership_ ? partnership_->get_session_id() : 0;
  if (shards_ != nullptr) {
    assigned_generation_ = generation;
    const wire::ControllerReport* partner_report =
        get_session() != nullptr ? get_session()->get_partner_report() : nullptr;
    if (notification_delay_.may_notify_hosts(state, session_id, partner_report)) {
      // A resync's transactions change no path.
      const Announcements::CatalogInputs inputs{
          .config = state.config,
          .path_change_count = state.volumes.size() + state.holder_change_count,
          .session_id = session_id};
      if (std::exchange(announcements_.cataloged, inputs) != inputs ||
          update_redirected_hosts() != redirected_hosts_) {
        co_await await_callback([&](auto on_applied) { publish_catalog(on_applied); });
      }
      advance_access_generation();
      applied_generation_ = generation;
    }
    const Announcements::ReportInputs inputs{.assigned_generation = assigned_generation_,
                                             .applied_generation = applied_generation_,
                                             .session_id = session_id};
    if (std::exchange(announcements_.reported, inputs) != inputs) {
      exchange_reports();
    }
  }
  complete_config_updates();

  const Announcements::ViewInputs observed{
      .generation = generation,
      .common_generation = get_common_generation(),
      .session_id = session_id,
      .live_partner_boot_id = detector_.get_live_partner_boot_id()};
  if (std::exchange(announcements_.observed, observed) != observed) {
    for (auto& on_change : observers_) {
      on_change();
    }
  }
}

// The loop announces nothing while it waits for a transaction, which can be slow.
void Coordinator::publish_overdue_handover() {
  if (!resume_loop_ && get_session() != nullptr &&
      notification_delay_.take_overdue_handover(get_session()->get_partner_report())) {
    publish_catalog([] {});
  }
}

void Coordinator::publish_catalog(Callback<void()> on_applied) {
  Catalog catalog = make_catalog(store_.get_state(), observe(), is_isolated_);
  catalog.redirected_hosts = redirected_hosts_ = update_redirected_hosts();
  catalog.needs_current_paths = detector_.is_mirror_link_down() || observe().is_partner_drained;
  catalog.is_isolated = is_isolated_;
  catalog.is_space_low = host_space_.is_low();
  catalog.is_last_controller = is_isolated_ && is_last_controller();
  catalog.is_mirror_link_down = is_mirror_link_down_ = detector_.is_mirror_link_down();
  catalog.login_hold_duration = detector_.get_timeouts().yield_delay + takeover_allowance;
  front_end_->update_catalog(std::make_shared<const Catalog>(std::move(catalog)),
                             std::move(on_applied));
}

void Coordinator::report_space_to_hosts() {
  if (store_.get_state().config->has_store() && host_space_.is_due(reactor_.get_time())) {
    const bool was_low = host_space_.is_low();
    set_space_report(host_space_.measure_space(get_view(), reactor_.get_time()));
    if (host_space_.is_low() != was_low) {
      publish_catalog([] {});
    }
  }
}

bool Coordinator::is_restart_pending() const {
  return is_restart_pending_ ||
         get_slot_config(*store_.get_state().config, options_.shard_options.access.slot).drained();
}

RedirectedHosts Coordinator::update_redirected_hosts() {
  const MirrorSession* session = get_session();
  return partner_paths_.update_hosts(
      {.state = store_.get_state(),
       .now = reactor_.get_time(),
       .live_boot_id =
           session != nullptr ? session->get_peer().boot_id : detector_.get_live_partner_boot_id(),
       .session_report = session != nullptr ? session->get_partner_report() : nullptr,
       .mailbox_report =
           detector_.is_mirror_link_down() ? &heartbeats_.get_partner_report() : nullptr,
       .has_session = session != nullptr,
       .is_isolated = is_isolated_,
       .is_restart_pending = is_restart_pending()});
}

void Coordinator::set_restart_pending(bool is_pending) {
  if (std::exchange(is_restart_pending_, is_pending) != is_pending && front_end_ != nullptr) {
    publish_catalog([] {});
  }
}

void Coordinator::check_invariants() const {
  DCHECK_LE(applied_generation_, assigned_generation_);
  DCHECK_LE(assigned_generation_, store_.get_state().generation);
  DCHECK_EQ(partnership_.has_value(), shards_ != nullptr);
  DCHECK(!is_listening_ || front_end_ != nullptr);
}

}  // namespace dyad
