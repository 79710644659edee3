#include "sim/campaign/media_swap.h"

namespace dyad::sim {
namespace {

constexpr Duration late_reaction_time = 200ms;

// Enclosure protocol 1 reveals neither its commits nor its restarts.
bool reveals_commits(const SimulatedArray& array) {
  return array.get_options().enclosure.max_protocol_version > 1;
}

// Returns a copy of the media that lacks a commit which the running controllers have seen. Half of
// the copies also lack a checkpoint, if a volume has data to destage. If no controller can detect
// the copy, it returns blank media.
StatusOr<EnclosureMedia> take_old_copy(SimulatedArray& array, Workload& workload) {
  const EnclosureMedia& current = array.get_enclosure().get_media();
  EnclosureMedia copy = current;
  workload.start_burst(60);
  RETURN_IF_ERROR(array.run_for(50ms));
  workload.stop();  // Idle volumes destage.
  const auto lacks_checkpoint = [&] {
    return copy.state.table.reservations != current.state.table.reservations;
  };
  // At level 4, the drives of the copy may have one commit more than its store.
  const uint64_t drive_lead = copy.state.drive_use ? 1 : 0;
  const auto lacks_commit = [&] {
    return get_position(copy.state).commit_count + drive_lead <
           get_position(current.state).commit_count;
  };
  const bool needs_checkpoint = !reveals_commits(array);
  if (needs_checkpoint || array.get_simulation().get_random().draw_percent(50)) {
    array.poll_until(lacks_checkpoint, 3s).IgnoreError();
  }
  RETURN_IF_ERROR(array.poll_until(lacks_commit, 3s));
  const bool is_detectable = !needs_checkpoint || lacks_checkpoint();
  RETURN_IF_ERROR(array.run_for(200ms));
  workload.start();
  return is_detectable ? std::move(copy) : EnclosureMedia();
}

// Keeps only the store or one changed drive of `copy`, or all of it.
EnclosureMedia mix_media(EnclosureMedia current, EnclosureMedia copy, Random& random) {
  // The enclosure would rebuild the store, or do without the drive: see run_failed_drive_episode.
  if (current.state.drive_use) {
    return copy;
  }
  if (random.draw_percent(30)) {
    current.state = std::move(copy.state);
    return current;
  }
  if (current.state.history && random.draw_percent(50)) {
    for (uint32_t index = 0; index < drive_count; ++index) {
      if (copy.labels[index].change_count < current.state.history->counters.change_counts[index]) {
        current.labels[index] = copy.labels[index];
        current.drives.copy_drive(index, copy.drives);
        return current;
      }
    }
  }
  return copy;
}

}  // namespace

Status run_enclosure_on_wrong_media(SimulatedArray& array, Workload& workload,
                                    std::optional<Slot> paused_slot) {
  Simulation& simulation = array.get_simulation();
  Random& random = simulation.get_random();
  EnclosureNode& node = array.get_enclosure();
  workload.start();
  if (!reveals_commits(array)) {
    paused_slot.reset();
  }
  // The preceding episode can still cause a fence or a rollback, and so a boot on the wrong files.
  RETURN_IF_ERROR(array.run_for(late_reaction_time));
  RETURN_IF_ERROR(array.wait_until_settled());
  if (paused_slot) {
    array.pause_controller(*paused_slot);
    RETURN_IF_ERROR(array.run_for(random.draw_duration(1ms, 800ms)));
  }

  EnclosureMedia media;
  const bool is_old_copy = random.draw_percent(60);
  if (is_old_copy) {
    ASSIGN_OR_RETURN(media, take_old_copy(array, workload));
  } else if (random.draw_percent(60)) {
    media = make_foreign_media(node.get_stored_state());
  }
  workload.start_burst(60);
  RETURN_IF_ERROR(array.run_for(random.draw_duration(1ms, 50ms)));

  node.kill();
  if (is_old_copy) {
    media = mix_media(node.get_media(), std::move(media), random);
  }
  simulation.record_fault("swap the enclosure's files");
  node.start_on_wrong_media(std::move(media));
  if (paused_slot) {
    array.get_controller(*paused_slot).resume();
  }
  workload.start_burst(40);
  const Status status = array.run_for(random.draw_duration(100ms, 1500ms));
  node.restore_own_media();
  return status;
}

}  // namespace dyad::sim
