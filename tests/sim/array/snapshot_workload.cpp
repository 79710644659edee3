#include "sim/array/snapshot_workload.h"

#include "common/config/volume_edits.h"

namespace dyad::sim {
namespace {

constexpr size_t max_kept_snapshot_count = 4;
constexpr size_t max_used_clone_count = 2;
constexpr Duration resolution_timeout = 60s;

bool has_succeeded(const CommandResult& result) {
  return result != nullptr && result->has_value() && result->value().ok();
}

// A volume that has grown since an earlier read has more zeros at its end.
std::vector<history::SectorRun> trim_zeros(std::vector<history::SectorRun> contents) {
  if (!contents.empty() && contents.back().write_id == history::zero_contents) {
    contents.pop_back();
  }
  return contents;
}

}  // namespace

SnapshotWorkload::SnapshotWorkload(SimulatedArray& array, Workload& workload)
    : array_(array),
      workload_(workload),
      simulation_(array.get_simulation()),
      random_(simulation_.get_random()) {}

void SnapshotWorkload::start_background_commands(Duration max_interval) {
  simulation_.schedule_event(random_.draw_duration(1ms, max_interval), [this, max_interval] {
    if (workload_.is_running()) {
      start_random_command();
    }
    start_background_commands(max_interval);
  });
}

size_t SnapshotWorkload::count_snapshots() const {
  return std::ranges::count_if(snapshots_, [](const Snapshot& snapshot) {
    // Any other error may have followed the commit.
    const bool was_refused = !snapshot.reply_time && snapshot.result->has_value() &&
                             absl::IsUnavailable(snapshot.result->value());
    return !snapshot.name.empty() && !snapshot.is_absent && !was_refused &&
           !has_succeeded(snapshot.deletion);
  });
}

SnapshotWorkload::Snapshot* SnapshotWorkload::draw_snapshot() {
  std::vector<Snapshot*> usable;
  for (Snapshot& snapshot : snapshots_) {
    if (snapshot.is_usable()) {
      usable.push_back(&snapshot);
    }
  }
  return usable.empty() ? nullptr : random_.choose_element(usable);
}

void SnapshotWorkload::start_random_command() {
  if (is_resolving_) {
    return;
  }
  Snapshot* snapshot = draw_snapshot();
  const uint32_t draw = random_.draw_index(100);
  if (draw < 10) {
    start_clone(random_.draw_percent(50) ? snapshot : nullptr);
  } else if (draw < 20 && snapshot != nullptr) {
    start_restore(*snapshot);
  } else if (draw < 90 && count_snapshots() < max_kept_snapshot_count) {
    const uint32_t member_percent = random_.choose_value({30U, 100U, 100U});
    std::vector<VolumeId> volume_ids;
    for (const auto& [volume_id, volume] : workload_.get_volumes()) {
      if (volume_ids.empty() || random_.draw_percent(member_percent)) {
        volume_ids.push_back(volume_id);
      }
    }
    start_snapshot(volume_ids);
  } else if (snapshot != nullptr) {
    snapshot->deletion = administrator_.delete_snapshot(snapshot->name);
  }
}

SnapshotWorkload::Snapshot& SnapshotWorkload::add_snapshot(
    std::string name, const std::vector<VolumeId>& volume_ids) {
  Snapshot& snapshot = snapshots_.emplace_back(
      Snapshot{.name = std::move(name), .request_time = simulation_.get_time()});
  for (const VolumeId volume_id : volume_ids) {
    snapshot.members[volume_id] = {workload_.get_volumes().at(volume_id),
                                   array_.get_hosts().front().get_keys(volume_id)};
  }
  return snapshot;
}

std::string SnapshotWorkload::start_snapshot(const std::vector<VolumeId>& volume_ids) {
  Snapshot& snapshot = add_snapshot(fmt::format("snap{}", snapshots_.size()), volume_ids);
  snapshot.result = administrator_.create_snapshot(
      {.name = snapshot.name}, volume_ids, [&] { snapshot.reply_time = simulation_.get_time(); });
  return snapshot.name;
}

void SnapshotWorkload::start_clone(Snapshot* snapshot) {
  if (clone_) {
    return;
  }
  if (snapshot == nullptr) {
    snapshot = &add_snapshot("", {random_.choose_element(workload_.get_volumes()).first});
  }
  const auto& [source_id, member] = random_.choose_element(snapshot->members);
  clone_ = {.snapshot = snapshot, .volumes = {{source_id, member.volume}}};
  clone_->result =
      administrator_.clone_volume(source_id, snapshot->name, [this, snapshot](VolumeId) {
        snapshot->reply_time = snapshot->reply_time.value_or(simulation_.get_time());
      });
  snapshot->result = snapshot->result != nullptr ? snapshot->result : clone_->result;
}

void SnapshotWorkload::start_restore(Snapshot& snapshot) {
  if (restore_) {
    return;
  }
  Branch restore{.snapshot = &snapshot, .request_time = simulation_.get_time()};
  std::vector<VolumeId> volume_ids;
  for (const auto& [volume_id, member] : snapshot.members) {
    // An unresolved snapshot or clone might otherwise be taken after the restore.
    const bool has_pending_barrier = std::ranges::any_of(snapshots_, [&](const Snapshot& other) {
      return !other.reply_time && !other.is_absent && other.members.contains(volume_id);
    });
    if (!has_pending_barrier && workload_.get_volumes().contains(volume_id) &&
        random_.draw_percent(70) && workload_.remove_volume(volume_id)) {
      restore.volumes[volume_id] = member.volume;
      volume_ids.push_back(volume_id);
    }
  }
  if (!volume_ids.empty()) {
    restore.result = administrator_.restore_snapshot(snapshot.name, volume_ids);
    restore_ = std::move(restore);
  }
}

Status SnapshotWorkload::wait_for_commands() {
  const Status status = array_.poll_until(
      [this] {
        return !administrator_.has_pending_command() &&
               std::ranges::none_of(array_.get_stored_config().volumes(),
                                    [](const auto& volume) { return is_restoring(volume); });
      },
      resolution_timeout);
  if (absl::IsDeadlineExceeded(status)) {
    simulation_.report_violation("a healed array does not finish a snapshot command or a restore");
  }
  return array_.wait_until_settled();
}

Status SnapshotWorkload::resolve_commands(uint32_t inspected_percent) {
  is_resolving_ = true;
  RETURN_IF_ERROR(wait_for_commands());
  for (Snapshot& snapshot : snapshots_) {
    resolve_snapshot(snapshot);
  }
  RETURN_IF_ERROR(clone_ ? resolve_clone() : Status());
  RETURN_IF_ERROR(restore_ ? resolve_restore() : Status());
  for (Snapshot& snapshot : snapshots_) {
    const bool is_inspected = snapshot.is_usable() && random_.draw_percent(inspected_percent);
    for (const auto& [volume_id, member] : snapshot.members) {
      if (is_inspected && find_volume_by_id(array_.get_stored_config(), volume_id) != nullptr) {
        RETURN_IF_ERROR(inspect_member(snapshot, volume_id));
      }
    }
  }
  is_resolving_ = false;
  return simulation_.get_verdict();
}

void SnapshotWorkload::resolve_snapshot(Snapshot& snapshot) {
  if (snapshot.name.empty() || snapshot.is_absent) {
    return;
  }
  const ArrayView view = array_.get_controller(Slot::a).get_control_plane()->get_view();
  snapshot.is_absent = !is_snapshot_name_used(*view.records, snapshot.name);
  const bool has_volume = std::ranges::any_of(snapshot.members, [&](const auto& member) {
    return find_volume_by_id(*view.config, member.first) != nullptr;
  });
  if (snapshot.is_absent ? snapshot.reply_time && has_volume && snapshot.deletion == nullptr
                         : has_succeeded(snapshot.deletion)) {
    simulation_.report_violation("snapshot {} has {} after its acknowledgement", snapshot.name,
                                 snapshot.is_absent ? "vanished" : "returned");
  }
  if (!snapshot.is_absent) {
    snapshot.deletion = nullptr;
    snapshot.reply_time = snapshot.reply_time.value_or(simulation_.get_time());
  }
}

std::optional<VolumeId> SnapshotWorkload::take_new_clone() {
  const wire::ArrayConfig config = array_.get_stored_config();
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (!volume.clone_source().empty() && clone_ids_.insert(volume.id()).second) {
      return volume.id();
    }
  }
  return std::nullopt;
}

Status SnapshotWorkload::resolve_clone() {
  const Branch clone = *std::exchange(clone_, std::nullopt);
  Snapshot& snapshot = *clone.snapshot;
  const std::optional<VolumeId> clone_id = take_new_clone();
  if (!clone_id) {
    snapshot.is_absent |= snapshot.name.empty();
    return has_succeeded(clone.result) ? make_error(StatusCode::kDataLoss, "a clone has vanished")
                                       : Status();
  }
  snapshot.reply_time = snapshot.reply_time.value_or(simulation_.get_time());
  ASSIGN_OR_RETURN(const VolumeOptions volume,
                   read_branch(*clone_id, snapshot.members.at(clone.volumes.begin()->first)));
  const wire::ArrayConfig config = array_.get_stored_config();
  if (std::ranges::count_if(clone_ids_, [&](VolumeId volume_id) {
        return find_volume_by_id(config, volume_id) != nullptr;
      }) > ptrdiff_t{max_used_clone_count}) {
    return erase_clone(*clone_id);
  }
  simulation_.mark_state("a clone joins the workload");
  workload_.set_volume(*clone_id, volume);
  return {};
}

Status SnapshotWorkload::resolve_restore() {
  const Branch restore = *std::exchange(restore_, std::nullopt);
  const wire::ArrayConfig config = array_.get_stored_config();
  Snapshot undo{.result = restore.result,
                .request_time = restore.request_time,
                .reply_time = simulation_.get_time()};
  for (auto [volume_id, volume] : restore.volumes) {
    const wire::VolumeConfig& stored = *find_volume_by_id(config, volume_id);
    volume.size_bytes = stored.size_bytes();
    if (std::exchange(restore_counts_[volume_id], stored.restore_count()) !=
        stored.restore_count()) {
      simulation_.mark_state("a volume has been restored");
      undo.name = stored.last_restore().undo_name();
      undo.members[volume_id] = {volume, array_.get_hosts().front().get_keys(volume_id)};
      RETURN_IF_ERROR(read_branch(volume_id, restore.snapshot->members.at(volume_id)).status());
    } else if (has_succeeded(restore.result)) {
      return make_error(StatusCode::kDataLoss, "the restore of volume {} has vanished", volume_id);
    }
    workload_.set_volume(volume_id, volume);
  }
  if (!undo.members.empty()) {
    snapshots_.push_back(std::move(undo));
  }
  return {};
}

Status SnapshotWorkload::repeat_command(absl::FunctionRef<CommandResult()> submit,
                                        absl::FunctionRef<bool()> has_effect) {
  const Duration deadline = simulation_.get_time() + resolution_timeout;
  for (;;) {
    const CommandResult result = submit();
    RETURN_IF_ERROR(wait_for_commands());
    if (has_effect()) {
      return {};
    }
    if (simulation_.get_time() > deadline) {
      simulation_.report_violation("a healed array refuses a command: {}",
                                   get_message(result->value_or(Status())));
    }
    RETURN_IF_ERROR(array_.run_for(50ms));
  }
}

Status SnapshotWorkload::inspect_member(Snapshot& snapshot, VolumeId volume_id) {
  std::optional<VolumeId> clone_id;
  RETURN_IF_ERROR(
      repeat_command([&] { return administrator_.clone_volume(volume_id, snapshot.name); },
                     [&] { return (clone_id = take_new_clone()).has_value(); }));
  RETURN_IF_ERROR(read_branch(clone_id.value(), snapshot.members.at(volume_id)).status());
  return erase_clone(*clone_id);
}

Status SnapshotWorkload::erase_clone(VolumeId volume_id) {
  return repeat_command(
      [&] { return administrator_.delete_volume(volume_id); },
      [&] { return find_volume_by_id(array_.get_stored_config(), volume_id) == nullptr; });
}

StatusOr<VolumeOptions> SnapshotWorkload::read_branch(VolumeId volume_id, Member& member) {
  const wire::ArrayConfig config = array_.get_stored_config();
  const wire::VolumeConfig& stored = *find_volume_by_id(config, volume_id);
  VolumeOptions volume = member.volume;
  volume.size_bytes = stored.size_bytes();
  const VolumeKeys keys{
      .identity = {volume_id | uint64_t{stored.restore_count()} << 32,
                   fmt::format("{}.{}", get_volume_name(volume_id), stored.restore_count())},
      .sector_key = member.source.sector_key};
  for (HostNode& host : array_.get_hosts()) {
    host.set_keys(volume_id, keys);
  }
  HostNode& host = random_.choose_element(array_.get_hosts());
  RETURN_IF_ERROR(array_.wait_until(
      [&] {
        const host::Namespace* discovered = host.get_initiator().find_namespace(volume_id);
        return discovered != nullptr && discovered->size_bytes == volume.size_bytes;
      },
      resolution_timeout));
  const auto contents = std::make_shared<std::vector<history::SectorRun>>();
  host.submit_io({OperationType::read, volume_id, volume.unused_bytes,
                  static_cast<uint32_t>(volume.size_bytes - volume.unused_bytes)},
                 [contents, &host](history::WriteId) { *contents = host.get_last_contents(); });
  RETURN_IF_ERROR(array_.wait_until([&] { return !contents->empty(); }, resolution_timeout));

  simulation_.mark_state(member.contents ? "a snapshot is read again" : "a snapshot is read");
  if (trim_zeros(member.contents.value_or(*contents)) != trim_zeros(*contents)) {
    simulation_.report_violation("a snapshot of {} has changed, as volume {} shows",
                                 member.source.identity.name, volume_id);
  }
  member.contents = *contents;
  initial_images_.push_back({keys.identity, volume.unused_bytes / sector_bytes, *contents});
  return volume;
}

Status SnapshotWorkload::check_history() {
  std::vector<history::ObservedSnapshot> observed;
  for (const Snapshot& snapshot : snapshots_) {
    std::vector<history::VolumeImage> images;
    for (const auto& [volume_id, member] : snapshot.members) {
      if (member.contents) {
        images.push_back(
            {member.source.identity, member.volume.unused_bytes / sector_bytes, *member.contents});
      }
    }
    if (!images.empty()) {
      observed.push_back({TimePoint(snapshot.request_time), TimePoint(snapshot.reply_time.value()),
                          std::move(images)});
    }
  }
  ASSIGN_OR_RETURN(
      const history::MemoryHistory history,
      history::make_snapshot_history(array_.list_histories(), observed, initial_images_));
  return array_.check_history(&history);
}

}  // namespace dyad::sim
