// Two controllers that run the real planner on the real enclosure's rules. The shards are a model:
// every log ends at one LSN, and each milestone that an assignment permits is reached.
#pragma once

#include <gtest/gtest.h>

#include "common/config/secret_sealer.h"
#include "controller/failover/partition_planner.h"
#include "controller/failover/projections.h"
#include "controller/failover/region_transition.h"
#include "enclosure/server/transaction_plan.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {

class ArrayModel {
 public:
  static constexpr Lsn last_lsn = 10;

  struct Node {
    BootId boot_id = 0;  // 0 while it is down.
    CacheId cache_id = 0;
    bool is_paused = false;
    std::set<VolumeId> damaged_ids;   // The cache lacks their records.
    std::set<VolumeId> failing_ids;   // Their recovery fails here.
    std::set<VolumeId> failed_ids;    // It has failed, and is not retried yet.
    std::set<VolumeId> slow_ids;      // They reach no milestone.
    std::set<VolumeId> ids_to_fence;  // See Observations.
    std::vector<PartitionId> requested_ids;

    bool is_running() const { return boot_id != 0 && !is_paused; }
  };

  explicit ArrayModel(const wire::ArrayConfig& config) {
    commit_transaction(build_initial_transaction(config));
    for (const Slot slot : all_slots) {
      replace_cache(slot);
      boot_controller(slot);
    }
    change_config(Slot::a, [](wire::ArrayConfig&) { return Status(); });
  }

  const ArrayState& get_state() const { return state_; }
  Node& get_node(Slot slot) { return nodes_[to_index(slot)]; }
  bool has_session() const { return session_id_ != 0; }
  const PartitionState& get_partition(VolumeId volume_id) const {
    return state_.partitions.at(
        get_partition_id(*state_.config, *state_.volumes.at(volume_id).config));
  }
  std::optional<Slot> find_owner(VolumeId volume_id) const {
    const VolumeState& volume = state_.volumes.at(volume_id);
    const Slot slot = volume.reservation.holder_slot;
    const Node& node = nodes_[to_index(slot)];
    return node.boot_id != 0 && volume.is_held_by(node.boot_id) && volume.is_established()
               ? std::optional(slot)
               : std::nullopt;
  }

  void boot_controller(Slot slot) {
    stop_controller(slot);
    get_node(slot).boot_id = ++last_id_;
  }
  void stop_controller(Slot slot) {
    Node& node = get_node(slot);
    node = {.cache_id = node.cache_id,
            .damaged_ids = node.damaged_ids,
            .failing_ids = node.failing_ids};
    close_session();
  }
  void replace_cache(Slot slot) {
    stop_controller(slot);
    get_node(slot) = {.cache_id = ++last_id_};
  }
  void open_session() {
    if (!has_session() && std::ranges::all_of(nodes_, &Node::is_running)) {
      session_id_ = ++last_id_;
    }
  }
  void close_session() { session_id_ = 0; }
  void advance_checkpoint(VolumeId volume_id) {
    table_.reservations.at(volume_id).marker = last_lsn;
    decode_table();
  }

  // Runs one pass of the coordinator's loop. Returns the transaction's description, if it has one.
  std::string run_pass(Slot slot) {
    Node& node = get_node(slot);
    if (!node.is_running()) {
      return "";
    }
    const Observations self = observe(slot);
    node.requested_ids = list_partitions_to_request(state_, self);
    return commit_transition(slot, plan_failover(state_, self));
  }

  // Fails the test if the planners keep making transactions.
  void run_until_idle() {
    constexpr int max_round_count = 40;
    // A request takes a round without a transaction to reach the partner.
    for (int round = 0, idle_count = 0; idle_count < 2; ++round) {
      ASSERT_LT(round, max_round_count);
      const bool is_a_idle = run_pass(Slot::a).empty();
      const bool is_b_idle = run_pass(Slot::b).empty();
      idle_count = is_a_idle && is_b_idle ? idle_count + 1 : 0;
    }
  }

  // A change that `edit_config` refuses has no effect.
  std::string change_config(Slot slot, absl::FunctionRef<Status(wire::ArrayConfig&)> edit_config) {
    wire::ArrayConfig config = *state_.config;
    return get_node(slot).is_running() && edit_config(config).ok()
               ? commit_transition(slot, plan_config_change(state_, observe(slot), config, 0))
               : "";
  }

  std::string commit_transition(Slot slot, const Transition& transition) {
    if (transition.is_empty()) {
      return "";
    }
    EXPECT_OK(check_transaction_result(state_, transition.transaction, sealer_));
    const ArrayState before = state_;
    commit_transaction(transition.transaction);
    SCOPED_TRACE(describe_transition(transition));
    for (const auto& [volume_id, volume] : state_.volumes) {
      check_holder_change(before, volume, get_node(slot).boot_id);
    }
    EXPECT_EQ(find_volume_without_partition(state_, get_node(slot).boot_id), std::nullopt);
    if (is_fenced(before, get_node(get_partner(slot)).boot_id)) {
      EXPECT_FALSE(has_session()) << "safety rule 5";
      stop_controller(get_partner(slot));
    }
    return describe_transition(transition);
  }

  bool is_mirror_link_down = false;

 private:
  // Rule S1: only the partition's holder gets a volume, and a fence covers the partition.
  void check_holder_change(const ArrayState& before, const VolumeState& volume,
                           BootId planner_boot_id) const {
    const VolumeId id = volume.config->id();
    const auto entry = before.volumes.find(id);
    const Reservation previous =
        entry != before.volumes.end() ? entry->second.reservation : Reservation();
    if (!is_in_store(*volume.config) || previous.epoch == volume.reservation.epoch) {
      return;
    }
    const PartitionState& partition = get_partition(id);
    EXPECT_TRUE(volume.is_held_by(0) || partition.is_held_by(volume.reservation.holder_boot_id))
        << id;
    EXPECT_TRUE(previous.holder_boot_id == planner_boot_id ||
                !partition.is_held_by(previous.holder_boot_id))
        << id;
  }

  // See StateStore::adopt_table.
  bool is_fenced(const ArrayState& before, BootId boot_id) const {
    const auto is_lost = [&](const auto& entry) {
      const auto volume = state_.volumes.find(entry.first);
      return entry.second.is_held_by(boot_id) && volume != state_.volumes.end() &&
             !volume->second.is_held_by(boot_id);
    };
    return boot_id != 0 && (std::ranges::any_of(before.volumes, is_lost) ||
                            find_volume_without_partition(state_, boot_id));
  }

  void commit_transaction(const ReservationTransaction& transaction) {
    EXPECT_OK(enclosure::plan_transaction(table_, transaction).status());
    ++table_.generation;
    table_.records.apply_changes(transaction.record_changes);
    for (const auto& [id, reservation] : transaction.updates) {
      table_.reservations[id] = reservation;
    }
    for (const VolumeId id : transaction.removals) {
      table_.reservations.erase(id);
    }
    decode_table();
  }

  void decode_table() {
    state_ = decode_array_state(table_, format_levels, state_, sealer_).value();
  }

  Observations observe(Slot slot) {
    Node& node = get_node(slot);
    const Node& partner = get_node(get_partner(slot));
    Observations self{
        .slot = slot,
        .boot_id = node.boot_id,
        .cache_id = node.cache_id,
        .is_partner_drained = get_slot_config(*state_.config, get_partner(slot)).drained(),
        .protected_boot_id = has_session() || partner.is_running() ? partner.boot_id : 0,
        .do_both_have_batteries = true,
        .is_mirror_link_down = is_mirror_link_down};
    if (has_session()) {
      self.session = {
          .session_id = session_id_, .boot_id = partner.boot_id, .cache_id = partner.cache_id};
      self.partition_ids_requested_by_peer = {partner.requested_ids.begin(),
                                              partner.requested_ids.end()};
    }
    const auto partitions = make_partition_assignments(state_, node.boot_id);
    for (const VolumeAssignment& assignment :
         make_assignments(state_, self, RevocationTracker(node.boot_id), true)) {
      const VolumeId id = assignment.target.volume_id;
      const bool is_owner = assignment.role == VolumeRole::owner;
      // Rule S1: a shard serves a volume only with its partition.
      EXPECT_TRUE(!is_owner || !assignment.store ||
                  std::ranges::count(partitions, assignment.store->partition_id,
                                     &PartitionAssignment::id) == 1);
      if (state_.volumes.at(id).is_mirrored_in(session_id_)) {
        node.damaged_ids.erase(id);
      }
      if (node.ids_to_fence.contains(id) && !has_session() && !is_owner &&
          !state_.volumes.at(id).is_held_by(0) && !partner.is_running()) {
        self.volume_ids_to_fence.insert(id);
      }
      self.progress[id] = {
          .volume_id = id,
          .milestone = is_owner ? reach_milestone(node, assignment) : Milestone::none,
          .commit_lsn = last_lsn,
          .last_lsn = last_lsn,
          .is_cache_damaged = node.damaged_ids.contains(id)};
    }
    self.unrecoverable_volume_ids = self.recently_failed_volume_ids = node.failed_ids;
    return self;
  }

  Milestone reach_milestone(Node& node, const VolumeAssignment& assignment) const {
    const VolumeId id = assignment.target.volume_id;
    if (node.slow_ids.contains(id)) {
      return Milestone::none;
    }
    if (!assignment.is_established()) {
      if (!node.failing_ids.contains(id)) {
        return Milestone::recovered;
      }
      node.failed_ids.insert(id);
      return Milestone::recovery_failed;
    }
    if (!has_session() || !assignment.can_attach()) {
      return Milestone::none;
    }
    if (!assignment.record.has_partner()) {
      return Milestone::in_sync;
    }
    return assignment.should_hand_over ? Milestone::drained : Milestone::none;
  }

  ReservationTable table_{.drive_bytes = test_store_drive_bytes};
  ArrayState state_;
  SecretSealer sealer_{"the secret of the array"};
  std::array<Node, 2> nodes_;
  SessionId session_id_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace dyad
