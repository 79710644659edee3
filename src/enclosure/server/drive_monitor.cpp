#include "enclosure/server/drive_monitor.h"

namespace dyad::enclosure {
namespace {

constexpr Duration inventory_interval = 1s;
// A probe measures no further volume once it has made this many seeks.
constexpr size_t probe_seek_budget = 128;
constexpr size_t seeks_per_stride = 32;

// Counts the bytes of `extent` that are not holes, and adds its seeks to `seek_count`. The first
// pages are counted exactly. Then it samples at a stride that keeps doubling, so the cost is
// logarithmic in the length. SEEK_HOLE would be exact, but it scans with the file locked.
StatusOr<uint64_t> estimate_used_bytes(DriveFile& file, const Extent& extent, size_t& seek_count) {
  uint64_t used_bytes = 0;
  for (uint64_t offset = 0, index = 0; offset < extent.length_bytes; ++index, ++seek_count) {
    const uint64_t stride_bytes = uint64_t{page_bytes} << (index / seeks_per_stride);
    const uint64_t remaining_bytes = extent.length_bytes - offset;
    ASSIGN_OR_RETURN(const uint64_t hole_bytes,
                     file.measure_hole({extent.offset_bytes + offset, remaining_bytes}));
    used_bytes += hole_bytes == 0 ? std::min(stride_bytes, remaining_bytes) : 0;
    offset += std::max(stride_bytes, round_up(hole_bytes, stride_bytes));
  }
  return used_bytes;
}

}  // namespace

DriveMonitor::DriveMonitor(std::span<const std::unique_ptr<DriveFile>> files, FaultInjector& faults)
    : faults_(faults), drives_(files.size()) {
  for (size_t drive_index = 0; drive_index < files.size(); ++drive_index) {
    drives_[drive_index].file = files[drive_index].get();
  }
}

std::shared_ptr<const wire::DriveInventory> DriveMonitor::poll_inventory(
    const ReservationTable& table, TimePoint now) {
  if (now >= next_probe_time_) {
    next_probe_time_ = now + inventory_interval / std::ssize(drives_);
    update_extents(table);
    start_probe(drives_[next_drive_index_++ % drives_.size()], now);
  }
  const std::lock_guard lock(mutex_);
  bool has_health_changed = false;
  for (Drive& drive : drives_) {
    has_health_changed |= update_health(drive, now);
  }
  if (has_health_changed || now >= next_inventory_time_) {
    next_inventory_time_ = now + inventory_interval;
    inventory_ = std::make_shared<wire::DriveInventory>(build_inventory());
  }
  return inventory_;
}

// A takeover changes the generation but no extent, and must not restart the measurements.
void DriveMonitor::update_extents(const ReservationTable& table) {
  if (std::exchange(extents_generation_, table.generation) == table.generation) {
    return;
  }
  VolumeExtents extents;
  for (const auto& [volume_id, reservation] : table.reservations) {
    extents.emplace_hint(extents.end(), volume_id, reservation.extents);
  }
  if (extents != *extents_) {
    extents_ = std::make_shared<VolumeExtents>(std::move(extents));
  }
}

void DriveMonitor::start_probe(Drive& drive, TimePoint now) {
  {
    const std::lock_guard lock(mutex_);
    if (drive.probe_start_time) {
      return;
    }
    drive.probe_start_time = now;
  }
  if (faults_.is_delayed(drive.file->get_index())) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    faults_.delay_work(drive.file->get_index(), [this, &drive, extents = extents_, start_time] {
      const Duration delay = std::chrono::steady_clock::now() - start_time;
      workers_.submit_work([this, &drive, extents, delay] { run_probe(drive, extents, delay); });
    });
  } else if (drive.file->get_medium().is_in_memory) {
    // On tmpfs, a worker that is preempted in a seek would delay the drive's writes.
    run_probe(drive, extents_);
  } else {
    workers_.submit_work([this, &drive, extents = extents_] { run_probe(drive, extents); });
  }
}

void DriveMonitor::run_probe(Drive& drive, const std::shared_ptr<const VolumeExtents>& extents,
                             Duration injected_delay) {
  const TimePoint start_time = std::chrono::steady_clock::now() - injected_delay;
  Status status = drive.file->probe_medium();
  const Duration latency = std::chrono::steady_clock::now() - start_time;

  // A block device has no holes, so there every granted extent is in use.
  uint64_t granted_bytes = 0;
  for (const auto& [volume_id, volume_extents] : *extents) {
    for (const Extent& extent : volume_extents) {
      granted_bytes += extent.length_bytes;
    }
  }
  const uint64_t used_bytes = drive.file->find_allocated_bytes().value_or(granted_bytes);
  if (status.ok()) {
    measure_volumes(drive, extents, used_bytes);
  }

  const std::lock_guard lock(mutex_);
  drive.probe_start_time.reset();
  drive.probe_status = std::move(status);
  drive.latency = latency;
  drive.used_bytes = used_bytes;
}

// Continues the pass over the volumes. The next pass begins only if the drive's space has changed.
void DriveMonitor::measure_volumes(Drive& drive,
                                   const std::shared_ptr<const VolumeExtents>& extents,
                                   uint64_t used_bytes) {
  const bool has_pass_ended = !drive.pass_extents || drive.next_volume == drive.pass_extents->end();
  if (has_pass_ended && (extents != drive.pass_extents || used_bytes != drive.pass_used_bytes)) {
    drive.pass_extents = extents;
    drive.next_volume = extents->begin();
    drive.pass_used_bytes = used_bytes;
    const std::lock_guard lock(mutex_);
    std::erase_if(drive.volume_used_bytes,
                  [&](const auto& entry) { return !extents->contains(entry.first); });
  }
  for (size_t seek_count = 0;
       seek_count < probe_seek_budget && drive.next_volume != drive.pass_extents->end();
       ++drive.next_volume) {
    uint64_t volume_bytes = 0;
    for (const Extent& extent : drive.next_volume->second) {
      const StatusOr<uint64_t> extent_bytes = estimate_used_bytes(*drive.file, extent, seek_count);
      if (!extent_bytes.ok()) {
        return;
      }
      volume_bytes += *extent_bytes;
    }
    const std::lock_guard lock(mutex_);
    drive.volume_used_bytes[drive.next_volume->first] = volume_bytes;
  }
}

bool DriveMonitor::update_health(Drive& drive, TimePoint now) {
  if (const uint64_t error_count = drive.file->get_error_count();
      std::exchange(drive.error_count, error_count) != error_count) {
    drive.error_window_end_time = now + error_window;
  }
  // What has failed so far was the drive's absence, or its predecessor.
  if (const uint64_t return_count = drive.file->get_return_count();
      std::exchange(drive.return_count, return_count) != return_count) {
    drive.probe_status = {};
    drive.error_window_end_time = TimePoint::min();
  }
  // The drives of a device become absent together, so this does not wait for their probes.
  const Status presence = drive.file->check_present();
  drive.probe_status = presence.ok() ? drive.probe_status : presence;
  const uint64_t max_size_bytes = drive.file->get_max_size();
  const bool has_new_size = std::exchange(drive.max_size_bytes, max_size_bytes) != max_size_bytes;
  auto health = wire::DriveInventory::OK;
  if (!drive.probe_status.ok()) {
    health = absl::IsUnavailable(presence) ? wire::DriveInventory::UNRESPONSIVE
                                           : wire::DriveInventory::FAILED;
  } else if (now - drive.probe_start_time.value_or(now) >= probe_timeout) {
    health = wire::DriveInventory::UNRESPONSIVE;
  } else if (now < drive.error_window_end_time) {
    health = wire::DriveInventory::FAILING;
  }
  return std::exchange(drive.health, health) != health || has_new_size;
}

wire::DriveInventory DriveMonitor::build_inventory() const {
  struct VolumeTotal {
    uint64_t used_bytes = 0;
    size_t measured_drive_count = 0;
  };
  std::map<VolumeId, VolumeTotal> totals;
  wire::DriveInventory inventory;
  for (const Drive& drive : drives_) {
    wire::DriveInventory::Drive& entry = *inventory.add_drives();
    entry.set_path(drive.file->get_medium().path);
    entry.set_health(drive.health);
    entry.set_latency_us(drive.latency / 1us);
    entry.set_used_bytes(drive.used_bytes);
    entry.set_max_size_bytes(drive.max_size_bytes);
    entry.set_error_count(drive.error_count);
    entry.set_last_error(drive.probe_status.ok() ? drive.file->get_last_error()
                                                 : std::string(get_message(drive.probe_status)));
    for (const auto& [volume_id, used_bytes] : drive.volume_used_bytes) {
      VolumeTotal& total = totals[volume_id];
      total.used_bytes += used_bytes;
      ++total.measured_drive_count;
    }
  }
  for (const auto& [volume_id, total] : totals) {
    if (total.measured_drive_count == drives_.size()) {
      wire::DriveInventory::Volume& entry = *inventory.add_volumes();
      entry.set_id(volume_id);
      entry.set_used_bytes(total.used_bytes);
    }
  }
  return inventory;
}

}  // namespace dyad::enclosure
