// Random snapshots, clones, restores and deletions beside a Workload, and the checks of their
// contents (rule S11).
//
// Commands start at any time, and may have unknown outcomes. Those are resolved once the array has
// settled. Until then a new clone, or a volume that may be restored, gets no I/O. Its first read
// shows a snapshot's contents, which must equal what any earlier read of that snapshot has shown.
#pragma once

#include "lab/history/snapshot_history.h"
#include "sim/array/administrator.h"

namespace dyad::sim {

class SnapshotWorkload {
 public:
  // With undo snapshots and clones, at most this many versions of a volume exist.
  static constexpr uint32_t max_version_count = 9;

  // The simulation must not run after this object is destroyed.
  SnapshotWorkload(SimulatedArray& array, Workload& workload);

  // Commands then start at random intervals, while the workload runs.
  void start_background_commands(Duration max_interval);
  void start_random_command();
  // Returns the snapshot's name.
  std::string start_snapshot(const std::vector<VolumeId>& volume_ids);
  // The array must be healed. It reads the new clones and the restored volumes, returns them to the
  // workload, and reads each member of each snapshot with a probability of `inspected_percent`.
  Status resolve_commands(uint32_t inspected_percent);
  // As SimulatedArray::check_history, with what the snapshots and clones were seen to contain.
  Status check_history();

 private:
  struct Member {
    VolumeOptions volume;
    VolumeKeys source;
    std::optional<std::vector<history::SectorRun>> contents;
  };
  struct Snapshot {
    std::string name;  // Empty for the origin of a live volume's clone.
    CommandResult result;
    Duration request_time{};
    std::optional<Duration> reply_time;  // Once it is known to exist, or to have existed.
    CommandResult deletion;
    bool is_absent = false;
    std::map<VolumeId, Member> members;

    bool is_usable() const { return reply_time && !name.empty() && !deletion && !is_absent; }
  };
  // A clone or a restore.
  struct Branch {
    Snapshot* snapshot = nullptr;
    std::map<VolumeId, VolumeOptions> volumes;  // The source, or the restored ones.
    CommandResult result;
    Duration request_time{};
  };

  Snapshot& add_snapshot(std::string name, const std::vector<VolumeId>& volume_ids);
  Snapshot* draw_snapshot();
  size_t count_snapshots() const;
  void start_clone(Snapshot* snapshot);
  void start_restore(Snapshot& snapshot);

  Status wait_for_commands();
  void resolve_snapshot(Snapshot& snapshot);
  Status resolve_clone();
  Status resolve_restore();
  Status inspect_member(Snapshot& snapshot, VolumeId volume_id);
  // Reads a volume that has just been cloned or restored from `member`, and returns its options.
  StatusOr<VolumeOptions> read_branch(VolumeId volume_id, Member& member);
  // Repeats the command until it succeeds, or `has_effect` returns true.
  Status repeat_command(absl::FunctionRef<CommandResult()> submit,
                        absl::FunctionRef<bool()> has_effect);
  // Returns a clone that no earlier call has returned.
  std::optional<VolumeId> take_new_clone();
  Status erase_clone(VolumeId volume_id);

  SimulatedArray& array_;
  Workload& workload_;
  Simulation& simulation_;
  Random& random_;
  Administrator administrator_{array_, workload_};
  std::list<Snapshot> snapshots_;
  std::optional<Branch> clone_;
  std::optional<Branch> restore_;
  std::set<VolumeId> clone_ids_;
  std::map<VolumeId, uint32_t> restore_counts_;
  std::vector<history::VolumeImage> initial_images_;
  bool is_resolving_ = false;
};

}  // namespace dyad::sim
