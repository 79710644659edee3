// Drives one controller towards the state that the drives, its partner's health and the
// configuration call for. Crash, swap, upgrade and rollback all pass through the same loop:
//
//   read the state -> collect the shards' progress -> plan one transaction -> commit it -> assign
//
// The loop is level-triggered and keeps no memory of steps, so it continues correctly after any
// lost reply or race. Each pass covers all volumes at once.
#pragma once

#include "controller/failover/announcements.h"
#include "controller/failover/cache_comparison.h"
#include "controller/failover/cache_monitor.h"
#include "controller/failover/config_confirmations.h"
#include "controller/failover/config_updates.h"
#include "controller/failover/conversion_meter.h"
#include "controller/failover/heartbeat_monitor.h"
#include "controller/failover/host_reservation_store.h"
#include "controller/failover/host_space.h"
#include "controller/failover/notification_delay.h"
#include "controller/failover/observer_feed.h"
#include "controller/failover/outcome_relay.h"
#include "controller/failover/partner_paths.h"
#include "controller/failover/partnership.h"
#include "controller/failover/recovery_failures.h"
#include "controller/failover/refusal_exchange.h"
#include "controller/failover/retention_clock.h"
#include "controller/failover/setup_backoff.h"
#include "controller/failover/snapshot_worker.h"
#include "controller/failover/space_exchange.h"
#include "controller/failover/state_store.h"
#include "controller/failover/transition.h"
#include "controller/failover/transition_precedence.h"
#include "controller/frontend/common/front_end.h"

namespace dyad {

struct CoordinatorOptions {
  ShardOptions shard_options;
  Lsn initial_lsn = 0;
  std::function<bool()> has_battery;
  Callback<wire::FirmwareReport() const> get_firmware_report;
  std::function<bool()> is_machine_congested;
  std::function<std::optional<std::chrono::seconds>()> get_unix_time;
  Callback<void()> on_progress;
  std::function<void(Status)> on_exit;
  FailoverObserver* failover_observer = nullptr;
};

class Coordinator : public ControlPlane, public CatalogSource {
 public:
  Coordinator(Reactor& reactor, CoordinatorOptions options);

  // Returns once the configuration has been read. The view stays current from then on.
  Task<> load_state();
  const StateStore& get_store() const { return store_; }
  HeartbeatClient& get_heartbeat_client() { return heartbeats_.get_client(); }
  // Fails if the enclosure has not reached the `position` in the cache file, and tells the partner.
  Task<Status> verify_cache_position(StorePosition position);
  std::vector<VolumeAssignment> get_boot_assignments() const;
  ShardSetEvents make_shard_events();
  // Starts to own volumes and to mirror. Returns once the front end has its first catalog.
  Task<Status> start_serving(CacheFile cache_file, ShardSet& shards, FrontEnd& front_end);
  // Tells the partner that hosts can connect.
  void mark_listening();

  ArrayView get_view() const override;
  void update_array(ArrayMutation mutation, Callback<void(Status)> on_done) override;
  void update_records(RecordMutation mutation, Callback<void(Status)> on_done) override;
  void read_records(RecordTable table, const RecordRange& range,
                    Callback<void(StatusOr<RecordPage>)> on_done) override {
    store_.read_records(table, range, std::move(on_done));
  }
  void update_versions(VersionUpdate update, TimePoint deadline,
                       Callback<void(Status)> on_done) override;
  void confirm_config(Callback<void(Status)> on_done) override;
  void find_lost_ranges(LostRangeQuery query) override {
    shards_ != nullptr ? shards_->find_lost_ranges(std::move(query))
                       : ControlPlane::find_lost_ranges(std::move(query));
  }
  VolumePort get_volume_port(VolumeId volume_id) override {
    return shards_ != nullptr ? VolumePort{shards_, &shards_->get_volume_reactor(volume_id)}
                              : VolumePort();
  }
  void release_unit(VolumeId volume_id, const UnitReservation& reservation,
                    Callback<void()> on_done) override;
  void report_host_paths() override { exchange_reports(); }
  void set_restart_pending(bool is_pending) override;
  void add_observer(Callback<void()> on_change) override {
    observers_.push_back(std::move(on_change));
  }

  void check_invariants() const;

 private:
  // The loop, in coordinator.cpp.
  Task<> run_loop();
  void wake_loop();
  Task<bool> reconcile();
  Task<std::optional<Status>> commit_due_transition();
  Task<Observations> collect_observations();
  Transition plan_conversions(const Observations& observations);
  Transition plan_setup() const;
  Task<> commit_setup();
  Task<bool> commit_store_change();
  Task<Status> commit_transition(const Transition& transition);
  // The same for one that no change of the configuration has asked for.
  Task<Status> commit_own_transition(const Transition& transition);
  void set_needs_precedence(bool needs_precedence);
  std::optional<ConfigUpdates::Update> take_due_update();
  Task<> apply_config_update(ConfigUpdates::Update update);
  Task<StatusOr<Transition>> plan_update(ArrayMutation& mutation);
  StatusOr<Transition> plan_update(RecordMutation& mutation) const;
  void adopt_new_state();
  bool assign_volumes();
  Lsn sum_unannounced_checkpoints() const;
  Task<> announce_state();
  void publish_overdue_handover();
  void publish_catalog(Callback<void()> on_applied);

  // Completion and confirmation of the configuration, in coordinator_config.cpp.
  void start_snapshot_services();
  void record_round_trip(uint64_t sequence, uint64_t generation);
  void expire_confirmations();
  void advance_access_generation();
  void complete_config_updates();
  std::set<VolumeId> list_volumes_to_fence() const;
  bool is_outside_session(BootId boot_id) const;
  bool is_restart_pending() const;
  RedirectedHosts update_redirected_hosts();

  // The failure detector's inputs and the reports, in coordinator_liveness.cpp.
  void tick();
  HealthSample sample_health();
  bool can_recover_partner_volumes() const;
  bool has_more_host_paths() const;
  void check_partner();
  void check_isolation();
  bool is_last_controller() const;
  void check_shards();
  void report_space_to_hosts();
  void refresh_checkpoints_if_awaited();
  bool do_both_have_batteries() const;
  std::set<PartitionId> list_partitions_requested_by_peer() const;
  Observations observe() const;
  wire::ControllerReport make_report() const;
  void exchange_reports();
  Heartbeat make_heartbeat();
  void check_partner_refusal(const HeartbeatReply& reply);
  Task<> resolve_partner_refusal(StorePosition cache_position);
  // Suspends a task for the rest of this boot.
  static std::suspend_always wait_for_exit() { return {}; }
  bool may_partner_refuse_enclosure() const;
  MirrorSession* get_session() const {
    return partnership_ ? partnership_->get_session() : nullptr;
  }
  uint64_t get_common_generation() const;

  Reactor& reactor_;
  CoordinatorOptions options_;
  StateStore store_;
  FailureDetector detector_{FailureTimeouts{options_.shard_options.failure_timeout}};
  HeartbeatMonitor heartbeats_;
  RefusalExchange refusals_{reactor_, options_.shard_options.access};
  OutcomeRelay outcome_relay_;
  Status partner_refusal_;                  // The boot waits until this enclosure process ends.
  wire::ControllerReport refusing_report_;  // The one that caused partner_refusal_.
  bool has_accepted_enclosure_ = false;
  Callback<void()> resume_boot_;
  CacheComparison cache_comparison_;
  ConfigUpdates config_updates_;
  ConfigConfirmations confirmations_;
  uint64_t heartbeat_confirmation_sequence_ = 0;  // At the start of the last heartbeat.
  RevocationTracker revocations_{options_.shard_options.access.boot_id};
  HostReservationStore host_reservations_{reactor_, *this, revocations_};
  RetentionClock retention_clock_;
  std::vector<Callback<void()>> observers_;
  ObserverFeed feed_{options_.failover_observer};
  NotificationDelay notification_delay_{reactor_, [this] { wake_loop(); }};
  TransitionPrecedence precedence_{reactor_, [this] { wake_loop(); }};
  SetupBackoff setup_backoff_{reactor_, [this] { store_.reconnect(); }};
  SetupBackoff grant_backoff_{reactor_, [this] { store_.reconnect(); }};

  // Set by start_serving.
  std::optional<CacheMonitor> cache_monitor_;
  ShardSet* shards_ = nullptr;
  FrontEnd* front_end_ = nullptr;
  std::optional<Partnership> partnership_;
  std::optional<VersionExchange> version_exchange_;
  std::optional<VersionUpdates> version_updates_;
  std::optional<SnapshotWorker> snapshot_worker_;
  TimePoint partner_boot_deadline_ = TimePoint::max();
  bool is_listening_ = false;

  Announcements announcements_;
  uint64_t assigned_generation_ = 0;
  uint64_t applied_generation_ = 0;

  CacheStatistics statistics_;
  WaitTimes wait_times_;
  std::vector<PartitionProgress> partition_progress_;
  ConversionMeter conversion_meter_;
  TimePoint cursor_time_;  // When conversions last stored their cursors.
  TimePoint region_change_time_ = reactor_.get_time();
  wire::StoreReport store_report_;
  SpaceExchange space_exchange_;
  HostSpace host_space_;
  uint32_t record_format_level_ = format_levels.max;  // The highest until the shards report it.
  RecoveryFailures recovery_failures_;
  DataPathSample data_path_sample_;  // Of the last tick.
  TimePoint next_report_time_ = TimePoint::min();
  TimePoint next_checkpoint_refresh_time_ = TimePoint::min();
  BootId fenced_boot_id_ = 0;  // See wire::ControllerReport.
  bool is_checking_shards_ = false;
  bool is_isolated_ = false;
  bool is_mirror_link_down_ = false;  // As last published.
  bool is_restart_pending_ = false;
  PartnerPaths partner_paths_;
  RedirectedHosts redirected_hosts_;  // As last published.

  std::unique_ptr<Timer> tick_timer_;
  bool is_loop_woken_ = false;
  Callback<void()> resume_loop_;
  Task<> loop_ = run_loop();
};

}  // namespace dyad
