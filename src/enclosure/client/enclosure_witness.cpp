#include "enclosure/client/enclosure_witness.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {

StoreSummary EnclosureWitness::get_known_summary() const {
  const std::lock_guard lock(mutex_);
  return known_;
}

StorePosition EnclosureWitness::get_known_position() const {
  const std::lock_guard lock(mutex_);
  return known_.position;
}

std::optional<StorePosition> EnclosureWitness::find_process_position(BootId boot_id) const {
  const std::lock_guard lock(mutex_);
  return boot_id == accepted_boot_id_ ? std::optional(known_.position) : std::nullopt;
}

Status EnclosureWitness::verify_enclosure(const StoreSummary& expected, StoreSummary present,
                                          uint16_t protocol_version, BootId boot_id) {
  Status counter_status = check_position_reached(expected.position, present);
  const bool has_position = counter_status.ok();
  counter_status.Update(check_markers_reached(expected, present));

  std::unique_lock lock(mutex_);
  if (boot_id != 0 && boot_id == refused_boot_id_) {
    return absl::FailedPreconditionError(status_.refusal);
  }
  Status status = check_same_store(known_, present);
  is_store_old_ = status.ok() && !counter_status.ok();
  lacks_only_checkpoint_ = is_store_old_ && has_position;
  status.Update(counter_status);
  refused_boot_id_ = status.ok() ? 0 : boot_id;
  const bool is_new_verdict = status_.refusal != get_message(status);
  status_.refusal = get_message(status);
  if (status.ok() && !present.array_uuid.empty()) {
    accepted_boot_id_ = boot_id;
    known_.array_uuid = present.array_uuid;
    known_.enclosure_id = std::max(known_.enclosure_id, present.enclosure_id);
    advance_position(present.position);
    status_.protocol_version = protocol_version;
    std::swap(runs_, present.runs);
    DEBUG_ONLY(check_invariants());
  }
  lock.unlock();

  if (is_new_verdict && !status.ok()) {
    log_error("refusing the enclosure: {}", get_message(status));
  }
  return status;
}

Status EnclosureWitness::verify_stored_position(const StorePosition& position) const {
  const std::lock_guard lock(mutex_);
  return check_position_reached(
      position, {.enclosure_id = known_.enclosure_id, .position = known_.position, .runs = runs_});
}

std::optional<BootId> EnclosureWitness::find_old_store_boot_id() const {
  const std::lock_guard lock(mutex_);
  return is_store_old_ ? std::optional(refused_boot_id_) : std::nullopt;
}

bool EnclosureWitness::lacks_only_checkpoint() const {
  const std::lock_guard lock(mutex_);
  return lacks_only_checkpoint_;
}

void EnclosureWitness::confirm_process(BootId boot_id) {
  const std::lock_guard lock(mutex_);
  confirmed_boot_id_ = boot_id;
}

bool EnclosureWitness::is_process_usable(BootId boot_id) const {
  const std::lock_guard lock(mutex_);
  return confirmed_boot_id_.value_or(boot_id) == boot_id;
}

void EnclosureWitness::record_position(const StorePosition& position) {
  const std::lock_guard lock(mutex_);
  advance_position(position);
}

void EnclosureWitness::record_marker(VolumeId volume_id, uint64_t marker) {
  const std::lock_guard lock(mutex_);
  uint64_t& known_marker = known_.markers[volume_id];
  known_marker = std::max(known_marker, marker);
}

void EnclosureWitness::record_space(const FileSystemSpace& space) {
  const std::lock_guard lock(mutex_);
  if (space.is_exhausted != status_.space.is_exhausted) {
    is_space_exhausted_ = space.is_exhausted;
  }
  status_.space = space;
}

void EnclosureWitness::record_inventory(std::shared_ptr<const wire::DriveInventory> inventory) {
  const std::lock_guard lock(mutex_);
  status_.inventory.swap(inventory);
}

void EnclosureWitness::record_firmware_report(std::string report) {
  const std::lock_guard lock(mutex_);
  status_.firmware_report.swap(report);
}

EnclosureStatus EnclosureWitness::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void EnclosureWitness::advance_position(const StorePosition& position) {
  if (position.generation > known_.position.generation) {
    known_.position = position;
    known_.markers.clear();
  } else if (position.generation == known_.position.generation &&
             position.commit_count > known_.position.commit_count) {
    known_.position = position;
  }
}

void EnclosureWitness::check_invariants() const {
  DCHECK(!known_.array_uuid.empty() && known_.runs.empty());
  DCHECK(status_.space.is_exhausted == is_space_exhausted_);
}

}  // namespace dyad
