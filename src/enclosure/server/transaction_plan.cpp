#include "enclosure/server/transaction_plan.h"

#include <algorithm>
#include <set>

#include "common/protocol/enclosure_protocol.h"
#include "enclosure/server/stored_state.h"

namespace dyad::enclosure {
namespace {

// Returns an upper bound of the reservation's size in a message.
uint64_t get_accounted_bytes(const Reservation& reservation) {
  return 64 + 32 * reservation.extents.size() + reservation.value.size();
}

Status check_table_size(const ReservationTable& table, const ReservationTransaction& transaction,
                        const std::set<VolumeId>& removals) {
  uint64_t table_bytes = 0;
  for (const auto& [volume_id, reservation] : table.reservations) {
    if (!transaction.updates.contains(volume_id) && !removals.contains(volume_id)) {
      table_bytes += get_accounted_bytes(reservation);
    }
  }
  for (const auto& [volume_id, reservation] : transaction.updates) {
    table_bytes += get_accounted_bytes(reservation);
  }
  if (table_bytes > max_table_bytes) {
    return make_input_error("table_bytes={} exceeds max_table_bytes={}", table_bytes,
                            max_table_bytes);
  }
  return {};
}

// A transaction that adds no bytes always passes, so a full table can still be updated and trimmed.
Status check_records(const ReservationTable& table, const ReservationTransaction& transaction) {
  const RecordChanges& changes = transaction.record_changes;
  if (changes.empty()) {
    return {};
  }
  if (changes.rbegin()->first.starts_with(static_cast<char>(enclosure_record_table))) {
    return make_input_error("table={} is reserved", static_cast<int>(enclosure_record_table));
  }
  if (!permits_records_after(table, transaction.updates) &&
      std::ranges::any_of(changes, [](const auto& change) { return change.second.has_value(); })) {
    return make_input_error("keyed records need format level 4");
  }
  for (const bool is_mirrored : {true, false}) {
    const uint64_t record_bytes = table.records.count_bytes(is_mirrored, changes);
    const uint64_t max_bytes = is_mirrored ? max_mirrored_record_bytes : max_on_demand_record_bytes;
    if (record_bytes > std::max(max_bytes, table.records.count_bytes(is_mirrored))) {
      return make_input_error("the {} tables would have record_bytes={}, expected at most {}",
                              is_mirrored ? "mirrored" : "on-demand", record_bytes, max_bytes);
    }
  }
  return {};
}

Status check_epoch(VolumeId volume_id, const Reservation& current, const Reservation& next) {
  if (next.epoch < current.epoch) {
    return make_input_error("volume {}: epoch={} is below the current epoch {}", volume_id,
                            next.epoch, current.epoch);
  }
  if (next.epoch == current.epoch &&
      (next.holder_slot != current.holder_slot || next.holder_boot_id != current.holder_boot_id)) {
    return make_input_error("volume {}: a change of holder must raise epoch={}", volume_id,
                            current.epoch);
  }
  return {};
}

StatusOr<ExtentSet> validate_extents(VolumeId volume_id, const std::vector<Extent>& extents,
                                     uint64_t drive_bytes) {
  ExtentSet result;
  for (const auto& [offset_bytes, length_bytes] : extents) {
    if (offset_bytes % sector_bytes != 0 || length_bytes % sector_bytes != 0 ||
        offset_bytes > drive_bytes || length_bytes > drive_bytes - offset_bytes) {
      return make_input_error(
          "volume {}: the extent with offset_bytes={} and length_bytes={} is unaligned or exceeds "
          "drive_bytes={}",
          volume_id, offset_bytes, length_bytes, drive_bytes);
    }
    if (result.overlaps({offset_bytes, length_bytes})) {
      return make_input_error("volume {}: the extent with offset_bytes={} overlaps an earlier one",
                              volume_id, offset_bytes);
    }
    result.add_extent({offset_bytes, length_bytes});
  }
  return result;
}

Status plan_extent_change(const ExtentSet& current, const ExtentSet& next, TransactionPlan& plan) {
  ExtentSet granted = next;
  granted.remove_all(current);
  for (const Extent& extent : granted.get_extents()) {
    if (plan.granted_extents.overlaps(extent)) {
      return make_input_error("the extent with offset_bytes={} is granted to two volumes",
                              extent.offset_bytes);
    }
    plan.granted_extents.add_extent(extent);
  }
  ExtentSet released = current;
  released.remove_all(next);
  plan.released_extents.add_all(released);
  return {};
}

Status plan_update(const ReservationTable& table, VolumeId volume_id, const Reservation& next,
                   TransactionPlan& plan) {
  const auto entry = table.reservations.find(volume_id);
  const Reservation* current = entry == table.reservations.end() ? nullptr : &entry->second;
  if (current != nullptr) {
    RETURN_IF_ERROR(check_epoch(volume_id, *current, next));
  }
  const bool has_same_extents = current != nullptr && current->extents == next.extents;
  if (!has_same_extents || current->epoch != next.epoch) {
    plan.access_changes.push_back(volume_id);
  }
  if (has_same_extents) {
    return {};
  }
  plan.is_redundant &= next.extents.empty() || is_redundant_reservation(volume_id);
  ASSIGN_OR_RETURN(const ExtentSet next_extents,
                   validate_extents(volume_id, next.extents, table.drive_bytes));
  return plan_extent_change(current != nullptr ? ExtentSet(current->extents) : ExtentSet(),
                            next_extents, plan);
}

// A range that the same transaction releases is refused too: it would have to be zeroed before the
// commit, and a crash in between would destroy data of a reservation that still exists.
Status check_unreserved(const ReservationTable& table, const ExtentSet& granted_extents) {
  if (granted_extents.empty()) {
    return {};
  }
  const ExtentSet overlap = granted_extents.get_intersection(get_reserved_extents(table));
  if (!overlap.empty()) {
    return make_input_error("offset_bytes={} belongs to another reservation",
                            overlap.get_extents().front().offset_bytes);
  }
  return {};
}

}  // namespace

StatusOr<TransactionPlan> plan_transaction(const ReservationTable& table,
                                           const ReservationTransaction& transaction) {
  if (transaction.expected_generation != table.generation) {
    return make_error(StatusCode::kAborted, "expected_generation={} differs from generation={}",
                      transaction.expected_generation, table.generation);
  }
  const std::set<VolumeId> removals(transaction.removals.begin(), transaction.removals.end());
  RETURN_IF_ERROR(check_table_size(table, transaction, removals));
  RETURN_IF_ERROR(check_records(table, transaction));
  TransactionPlan plan;
  for (const auto& [volume_id, reservation] : transaction.updates) {
    RETURN_IF_ERROR(plan_update(table, volume_id, reservation, plan));
  }
  for (const VolumeId volume_id : removals) {
    if (transaction.updates.contains(volume_id)) {
      return make_input_error("volume {} is both updated and removed", volume_id);
    }
    if (const auto entry = table.reservations.find(volume_id); entry != table.reservations.end()) {
      plan.access_changes.push_back(volume_id);
      plan.released_extents.add_all(ExtentSet(entry->second.extents));
    }
  }
  RETURN_IF_ERROR(check_unreserved(table, plan.granted_extents));
  return plan;
}

ExtentSet get_reserved_extents(const ReservationTable& table) {
  ExtentSet extents;
  for (const auto& [volume_id, reservation] : table.reservations) {
    extents.add_all(ExtentSet(reservation.extents));
  }
  return extents;
}

}  // namespace dyad::enclosure
