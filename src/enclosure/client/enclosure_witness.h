#pragma once

#include <atomic>
#include <mutex>

#include "common/protocol/enclosure_status.h"
#include "common/protocol/store_summary.h"

namespace dyad {

// Records what one controller boot has learned about its enclosure's durable state, and refuses an
// enclosure that contradicts it: one with another array's drives, blank drives or an old copy. To
// the clients, a refused enclosure is unreachable, so no record is released on its word.
//
// All of a controller's connections share it. It is thread-safe, and no read or write takes its
// lock.
class EnclosureWitness {
 public:
  StoreSummary get_known_summary() const;
  StorePosition get_known_position() const;
  // Returns nullopt if it has accepted another enclosure process since that one.
  std::optional<StorePosition> find_process_position(BootId boot_id) const;

  // `expected` is a result of get_known_summary from before the enclosure produced `present`. The
  // first enclosure that holds an array defines the identity. A process that was refused stays
  // refused, since a controller with a blank cache can advance its counters. Release 1.2.0 has no
  // `boot_id`.
  Status verify_enclosure(const StoreSummary& expected, StoreSummary present,
                          uint16_t protocol_version, BootId boot_id);
  // Checks the last accepted enclosure against a position that an earlier boot has stored.
  Status verify_stored_position(const StorePosition& position) const;
  // Returns the process that was last refused, if it has an old copy of the known store.
  std::optional<BootId> find_old_store_boot_id() const;
  // Returns whether that store has the known position, and lacks only a checkpoint.
  bool lacks_only_checkpoint() const;

  // After the first call, only heartbeats go to an enclosure process other than the last confirmed.
  void confirm_process(BootId boot_id);
  bool is_process_usable(BootId boot_id) const;

  // These take durable values of an accepted enclosure, in any order.
  void record_position(const StorePosition& position);
  void record_marker(VolumeId volume_id, uint64_t marker);
  void record_space(const FileSystemSpace& space);
  void record_inventory(std::shared_ptr<const wire::DriveInventory> inventory);

  void record_firmware_report(std::string report);
  EnclosureStatus get_status() const;
  // It takes no lock.
  bool is_space_exhausted() const { return is_space_exhausted_.load(std::memory_order_relaxed); }

 private:
  // These two require `mutex_`.
  void advance_position(const StorePosition& position);
  void check_invariants() const;

  mutable std::mutex mutex_;
  StoreSummary known_;  // Its markers are those learned during its generation. It has no runs.
  std::vector<StoreRun> runs_;  // Of the last accepted enclosure.
  EnclosureStatus status_;
  BootId accepted_boot_id_ = 0;
  BootId refused_boot_id_ = 0;
  bool is_store_old_ = false;
  bool lacks_only_checkpoint_ = false;
  std::optional<BootId> confirmed_boot_id_;
  alignas(64) std::atomic<bool> is_space_exhausted_ = false;
};

}  // namespace dyad
