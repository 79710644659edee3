#include "enclosure/server/drive_syncer.h"

#include <algorithm>
#include <thread>

namespace dyad::enclosure {
namespace {

bool are_redundant(std::span<DriveOperation* const> writes, bool has_callees) {
  return !has_callees && std::ranges::all_of(writes, &DriveOperation::is_redundant);
}

}  // namespace

DriveSyncer::DriveSyncer(std::span<const std::unique_ptr<DriveFile>> files,
                         WriteCountFile& write_counts)
    : write_counts_(write_counts) {
  for (const std::unique_ptr<DriveFile>& file : files) {
    const Medium& medium = file->get_medium();
    drives_.push_back({file.get(), &queues_[&medium], &devices_[medium.device_number]});
  }
}

void DriveSyncer::sync_drive(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) {
  const Drive& drive = drives_[drive_index];
  const std::lock_guard lock(drive.queue->mutex);
  if (drive.file->get_medium().is_in_memory) {
    sync_medium(*drive.file, {}, /*has_callees=*/true);
    reactor.post(std::move(on_done));
    return;
  }
  drive.queue->requests.callees.push_back({&reactor, std::move(on_done)});
  start_worker(drive);
}

void DriveSyncer::submit_write(DriveOperation& write) {
  const Drive& drive = drives_[write.range.drive_index];
  if (drive.file->get_medium().is_in_memory) {
    finish_write(write);
    write.reactor->post(write);
    return;
  }
  const std::lock_guard lock(drive.queue->mutex);
  drive.queue->requests.writes.push_back(&write);
  start_worker(drive);
}

void DriveSyncer::finish_write(DriveOperation& write) {
  const Drive& drive = drives_[write.range.drive_index];
  const std::lock_guard lock(drive.queue->mutex);
  sync_medium(*drive.file, std::array{&write}, /*has_callees=*/false);
}

void DriveSyncer::start_worker(const Drive& drive) {
  if (!std::exchange(drive.queue->has_worker, true)) {
    const std::lock_guard lock(drive.device->mutex);
    drive.device->pacer.add_busy_file();
    workers_.submit_work([this, &drive] { run_syncs(drive); });
  }
}

void DriveSyncer::run_syncs(const Drive& drive) {
  Queue& queue = *drive.queue;
  std::unique_lock lock(queue.mutex);
  while (!queue.requests.empty()) {
    Requests requests = take_requests(drive, lock);
    lock.unlock();
    const TimePoint start_time = std::chrono::steady_clock::now();
    sync_medium(*drive.file, requests.writes, !requests.callees.empty());
    for (DriveOperation* write : requests.writes) {
      write->reactor->post(*write);
    }
    for (Callee& callee : requests.callees) {
      callee.reactor->post(std::move(callee.on_done));
    }
    lock.lock();
    const std::lock_guard device_lock(drive.device->mutex);
    drive.device->pacer.record_sync(std::chrono::steady_clock::now() - start_time);
  }
  queue.has_worker = false;
  const std::lock_guard device_lock(drive.device->mutex);
  drive.device->pacer.remove_busy_file();
}

DriveSyncer::Requests DriveSyncer::take_requests(const Drive& drive,
                                                 std::unique_lock<std::mutex>& queue_lock) {
  Requests& requests = drive.queue->requests;
  if (are_redundant(requests.writes, !requests.callees.empty())) {
    queue_lock.unlock();
    std::unique_lock device_lock(drive.device->mutex);
    const TimePoint start_time =
        drive.device->pacer.schedule_sync(std::chrono::steady_clock::now());
    device_lock.unlock();
    std::this_thread::sleep_until(start_time);
    queue_lock.lock();
  }
  return std::exchange(requests, {});
}

// The medium counts a failure. A device is copied as a whole, so one drive's count covers it.
void DriveSyncer::sync_medium(DriveFile& file, std::span<DriveOperation* const> writes,
                              bool has_callees) {
  const Status file_status = file.check_file();
  if (const std::optional<WriteCount> count = file.sync_with_count()) {
    write_counts_.store_count(file, *count, /*is_durable=*/!are_redundant(writes, has_callees));
  }
  for (DriveOperation* write : writes) {
    drives_[write->range.drive_index].file->set_result(*write, file_status);
    if (write->initial_failure_count != file.get_medium().sync_failure_count) {
      write->status = DriveStatus::media_error;
    }
  }
}

}  // namespace dyad::enclosure
