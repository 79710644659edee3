// Every change of ownership and mode, as pure functions from a state to one transaction.
//
// The transaction applies only at the generation of the state that it was planned on. So each check
// made here still holds when it commits, and of two controllers that race, one wins
// (safety rule 4).
#pragma once

#include <optional>
#include <set>

#include "common/config/record_tables.h"
#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/mirror/session_connector.h"
#include "controller/failover/array_state.h"

namespace dyad {

struct Holder {
  Slot slot = Slot::a;
  BootId boot_id = 0;  // 0: nobody.
};

// What a controller knows beyond the reservation table.
struct Observations {
  Slot slot = Slot::a;
  BootId boot_id = 0;
  CacheId cache_id = 0;
  // Empty only once every shard has closed its link.
  std::optional<SessionPeer> session;
  bool is_partner_drained = false;  // False while it requests a partition.
  // The partner's boot whose reservations its heartbeat protects, 0 if there is none, and empty if
  // the mailbox has not been read at this generation.
  std::optional<BootId> protected_boot_id;
  std::map<VolumeId, VolumeProgress> progress;
  // Volumes whose recovery has just failed here, which the partner should try first.
  std::set<VolumeId> unrecoverable_volume_ids;
  // Those too, and volumes whose failure here is too recent to justify another handover.
  std::set<VolumeId> recently_failed_volume_ids;
  // Partitions in which the session's peer can take over an offline volume (rule S1).
  std::set<PartitionId> partition_ids_requested_by_peer;
  // Volumes that wait for the CacheComparison.
  std::set<VolumeId> unverified_volume_ids;
  // Volumes whose silent holder delays a configuration change. It loses them even if this
  // controller is not eligible to own them.
  std::set<VolumeId> volume_ids_to_fence;
  // This controller's cache and that of the session's peer survive a power loss.
  bool do_both_have_batteries = false;
  // Both controllers have served for a while without a session, so no handover is to be expected.
  bool is_mirror_link_down = false;

  SessionId get_session_id() const { return session ? session->session_id : 0; }
  Holder get_self() const { return {.slot = slot, .boot_id = boot_id}; }
  Holder get_peer() const { return {.slot = get_partner(slot), .boot_id = session->boot_id}; }
  // `reservation` is not held by this boot.
  bool is_holder_dead(const Reservation& reservation) const {
    return reservation.holder_boot_id == 0 || reservation.holder_slot == slot ||
           (protected_boot_id && reservation.holder_boot_id != *protected_boot_id);
  }
};

struct Transition {
  enum Step : uint8_t {
    created,
    deleted,
    fenced,
    recovered,
    salvaged,
    released,
    evicted,
    cut_over,
    handed_over,
    journaling_began,
    journaling_ended,
    home_map_enabled,
    pool_created,
    pool_half_claimed,
    partition_taken,
    partition_handed_over,
    region_granted,
    region_returned,
    drive_failed,
    rebuild_advanced,
    rebuild_ended,
    scrub_ended,
    cursor_advanced,
    layout_switched,
    conversion_cancelled,
    step_count
  };

  ReservationTransaction transaction;
  std::array<uint32_t, step_count> volume_counts{};

  bool is_empty() const {
    return transaction.updates.empty() && transaction.removals.empty() &&
           transaction.record_changes.empty();
  }
};

// Also raises the epoch.
void change_holder(Reservation& reservation, Holder holder);

// Makes `transition` store `config`. At format level 4, the transaction omits
// the system volume if only keyed records change.
void add_config(Transition& transition, const ArrayState& state, wire::ArrayConfig config);

void add_record_changes(Transition& transition, const RecordEditor& records);

// Returns null unless `boot_id` holds the partition in the epoch of `progress`.
const PartitionState* find_reporting_partition(const ArrayState& state, BootId boot_id,
                                               const PartitionProgress& progress);

// Returns text such as "fenced=48 evicted=48".
std::string describe_transition(const Transition& transition);

// Returns the mode for volumes whose two caches are in sync: `mirrored` or `journaled`.
VolumeMode choose_paired_mode(const ArrayState& state, const Observations& observations);

// Plans the next step of every takeover, eviction, cutover, handover and mode change that is due.
Transition plan_failover(const ArrayState& state, const Observations& observations);

// Plans storing `config`, together with the reservations of the volumes and partitions that it
// adds, resizes and deletes. A new volume's log starts above `initial_lsn`.
Transition plan_config_change(const ArrayState& state, const Observations& observations,
                              const wire::ArrayConfig& config, Lsn initial_lsn);

}  // namespace dyad
