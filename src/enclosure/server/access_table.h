#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <optional>

#include "common/base/callback.h"
#include "common/link/channel.h"
#include "common/protocol/enclosure_protocol.h"
#include "enclosure/server/extent_set.h"

namespace dyad::enclosure {

// The part of a reservation that decides whether a drive command may execute.
struct Access {
  Epoch epoch = 0;
  Slot holder_slot = Slot::a;
  BootId holder_boot_id = 0;
  ExtentSet extents;
};

// The effect of the transaction that produced `generation`. nullopt removes a volume.
struct AccessUpdate {
  uint64_t generation = 0;
  std::vector<std::pair<VolumeId, std::optional<Access>>> changes;
};

// One drive reactor's copy of the access rights, so that checking a command takes no lock.
//
// An update revokes an old epoch at once. The new epoch becomes usable only when its generation is
// published, after every reactor has drained. So two epochs of a volume never execute concurrently,
// except for the operations that a drain has abandoned. DriveScheduler orders those. The
// operations of a redundant reservation are abandoned at once, so its updates wait for no drive.
class AccessTable {
 public:
  // Identifies an operation that the next update of its volume waits for.
  struct Pin {
    VolumeId volume_id = 0;
    uint64_t generation = 0;

    auto operator<=>(const Pin&) const = default;
  };

  explicit AccessTable(const std::atomic<uint64_t>& published_generation)
      : published_generation_(published_generation) {}

  DriveStatus check_command(const CommandHeader& command, const LinkIdentity& client) const;

  // Requires a command of this volume to have just passed check_command.
  Pin pin_volume(VolumeId volume_id);
  void unpin_volume(const Pin& pin);
  bool is_abandoned(const Pin& pin) const;

  // `on_drained` runs, possibly inside this call, when the earlier pins of the changed volumes
  // are gone. One update is in progress at a time.
  void apply_update(const AccessUpdate& update, Callback<void()> on_drained);
  // Ends the update in progress, if any, without waiting for its remaining pins.
  void abandon_drain();

 private:
  struct Entry {
    Access access;
    uint64_t epoch_generation = 0;  // When the epoch began.
    uint64_t generation = 0;        // When the entry last changed.
    size_t pin_count = 0;           // Taken since `generation`.
  };

  bool is_current(const Pin& pin) const;
  void notify_if_drained();
  void check_invariants() const;

  const std::atomic<uint64_t>& published_generation_;
  absl::flat_hash_map<VolumeId, Entry> entries_;
  std::map<Pin, size_t> draining_pin_counts_;
  Callback<void()> on_drained_;
};

}  // namespace dyad::enclosure
