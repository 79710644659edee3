#include "enclosure/server/access_table.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad::enclosure {

DriveStatus AccessTable::check_command(const CommandHeader& command,
                                       const LinkIdentity& client) const {
  const auto entry = entries_.find(command.volume_id);
  if (entry == entries_.end()) {
    return DriveStatus::fenced;
  }
  const Access& access = entry->second.access;
  const bool is_holder = access.epoch == command.epoch && access.holder_slot == client.slot &&
                         access.holder_boot_id == client.boot_id &&
                         entry->second.epoch_generation <= published_generation_.load();
  const bool is_shared_read =
      (command.opcode == Opcode::read || command.opcode == Opcode::find_data) &&
      command.volume_id >= first_shared_read_id && client.boot_id != 0;
  if (!is_holder && !is_shared_read) {
    return DriveStatus::fenced;
  }
  if (command.has_range() &&
      (command.drive_index >= drive_count ||
       !access.extents.contains({command.offset_bytes, command.length_bytes}))) {
    return DriveStatus::out_of_range;
  }
  return DriveStatus::ok;
}

AccessTable::Pin AccessTable::pin_volume(VolumeId volume_id) {
  Entry& entry = entries_.at(volume_id);
  ++entry.pin_count;
  return {volume_id, entry.generation};
}

void AccessTable::unpin_volume(const Pin& pin) {
  if (is_current(pin)) {
    --entries_.at(pin.volume_id).pin_count;
  } else if (!is_abandoned(pin) && --draining_pin_counts_.at(pin) == 0) {
    draining_pin_counts_.erase(pin);
    notify_if_drained();
  }
}

bool AccessTable::is_current(const Pin& pin) const {
  const auto entry = entries_.find(pin.volume_id);
  return entry != entries_.end() && entry->second.generation == pin.generation;
}

bool AccessTable::is_abandoned(const Pin& pin) const {
  return !is_current(pin) && !draining_pin_counts_.contains(pin);
}

void AccessTable::apply_update(const AccessUpdate& update, Callback<void()> on_drained) {
  CHECK(!on_drained_);
  for (const auto& [volume_id, access] : update.changes) {
    const auto [position, is_new] = entries_.try_emplace(volume_id);
    Entry& entry = position->second;
    if (entry.pin_count > 0 && !is_redundant_reservation(volume_id)) {
      draining_pin_counts_[{volume_id, entry.generation}] = entry.pin_count;
    }
    if (!access) {
      entries_.erase(position);
      continue;
    }
    const bool has_new_epoch = is_new || access->epoch != entry.access.epoch;
    entry = {.access = *access,
             .epoch_generation = has_new_epoch ? update.generation : entry.epoch_generation,
             .generation = update.generation};
  }
  on_drained_ = std::move(on_drained);
  notify_if_drained();
}

void AccessTable::abandon_drain() {
  if (on_drained_) {
    log_warning("a transaction no longer waits for the unfinished drive writes of {} volume(s)",
                draining_pin_counts_.size());
    draining_pin_counts_.clear();
    notify_if_drained();
  }
}

void AccessTable::notify_if_drained() {
  if (draining_pin_counts_.empty()) {
    std::exchange(on_drained_, nullptr)();
  }
  DEBUG_ONLY(check_invariants());
}

void AccessTable::check_invariants() const {
  DCHECK_EQ(draining_pin_counts_.empty(), on_drained_ == nullptr);
}

}  // namespace dyad::enclosure
