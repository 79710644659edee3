#include "enclosure/server/file_drives.h"

#include <fcntl.h>

#include <algorithm>
#include <deque>

#include "common/base/check.h"
#include "common/base/log.h"
#include "enclosure/server/drive_bays.h"
#include "enclosure/server/drive_monitor.h"
#include "enclosure/server/drive_syncer.h"
#include "enclosure/server/space_reserve.h"
#include "enclosure/server/transfer_ring.h"
#include "enclosure/server/worker_pool.h"
#include "enclosure/server/write_count_file.h"

namespace dyad::enclosure {
namespace {

// On tmpfs, a deallocation up to this length runs on the calling reactor. That includes a journal's
// trims: a worker that is preempted in one holds up the drive's writes and the next fence.
constexpr uint64_t max_inline_bytes = 256 * kib;
constexpr Duration space_measurement_interval = 20ms;

bool is_transfer(const DriveOperation& operation) {
  return operation.opcode != Opcode::deallocate && operation.opcode != Opcode::find_data;
}

bool needs_sync(const DriveOperation& operation) {
  return operation.opcode == Opcode::write_fua && operation.status == DriveStatus::ok;
}

class FileDrives final : public Drives {
 public:
  FileDrives(const MediaSpec& spec, FileDescriptor directory,
             std::vector<std::unique_ptr<DriveFile>> files, std::span<EventLoop* const> ring_loops)
      : directory_path_(spec.directory),
        write_counts_(directory),
        reserve_(std::move(directory)),
        monitor_(files, faults_),
        bays_(spec, files, write_counts_, faults_),
        syncer_(std::make_unique<DriveSyncer>(files, write_counts_)) {
    CHECK_EQ(files.size(), drive_count);
    std::map<uint64_t, uint32_t> device_indexes;
    for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
      Drive& drive = drives_[drive_index];
      drive.file = std::move(files[drive_index]);
      const Medium& medium = drive.file->get_medium();
      is_sync_required_ |= !medium.is_in_memory;
      block_bytes_ = std::max(block_bytes_, medium.block_bytes);
      devices_.device_indexes[drive_index] =
          device_indexes.try_emplace(medium.device_number, device_indexes.size()).first->second;
    }
    devices_.device_count = static_cast<uint32_t>(device_indexes.size());
    while (workers_->transfers.size() < devices_.device_count) {
      workers_->transfers.emplace_back(devices_.device_count);
    }
    for (EventLoop* loop : is_sync_required_ ? ring_loops : std::span<EventLoop* const>()) {
      add_ring(*loop);
    }
  }

  ~FileDrives() override { faults_.stop(); }

  Status verify_drives(bool may_be_absent) {
    for (const Drive& drive : drives_) {
      DriveFile& file = *drive.file;
      Status status = file.is_absent() ? Status() : write_counts_.verify_drive(file);
      if (!may_be_absent || (!status.ok() && !absl::IsFailedPrecondition(status))) {
        RETURN_IF_ERROR(status);
        continue;
      }
      status.Update(faults_.check_accessible(file.get_index(), file.get_name()));
      if (!status.ok()) {
        file.reject_initial_state(status);
      }
    }
    return {};
  }

  bool try_execute(DriveOperation& operation) override {
    DriveFile& file = *drives_[operation.range.drive_index].file;
    if (!file.get_medium().is_in_memory || operation.range.length_bytes > max_inline_bytes ||
        faults_.is_delayed(operation.range.drive_index)) {
      return false;
    }
    operation.initial_failure_count = file.get_medium().sync_failure_count;
    file.execute(operation);
    if (needs_sync(operation)) {
      syncer_->finish_write(operation);
    }
    return true;
  }

  void submit(DriveOperation& operation) override {
    const uint32_t drive_index = operation.range.drive_index;
    operation.initial_failure_count = get_sync_failure_count(drive_index);
    if (faults_.is_delayed(drive_index)) {
      faults_.delay_work(drive_index, [this, &operation] { submit_to_worker(operation); });
    } else if (!is_transfer(operation) || !try_submit_to_ring(operation)) {
      submit_to_worker(operation);
    }
  }

  void stop() override {
    is_stopping_ = true;
    faults_.stop();
    rings_.clear();
    workers_.reset();
    syncer_.reset();
  }

  void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) override {
    run_after_fault(drive_index,
                    [this, drive_index, &reactor, on_done = std::move(on_done)]() mutable {
                      syncer_->sync_drive(drive_index, reactor, std::move(on_done));
                    });
  }

  uint64_t get_sync_failure_count(uint32_t drive_index) const override {
    return drives_[drive_index].file->get_medium().sync_failure_count;
  }

  LabelCounters get_initial_counters(uint32_t drive_index) const override {
    return drives_[drive_index].file->get_initial_counters();
  }

  void write_label(uint32_t drive_index, const LabelCounters& counters, Reactor& reactor,
                   Callback<void(Status)> on_done) override {
    run_label_work(drive_index, [this, drive_index, counters, &reactor,
                                 on_done = std::move(on_done)]() mutable {
      post_result(reactor, std::move(on_done), update_label(drives_[drive_index], counters));
    });
  }

  std::string get_initial_deletions(uint32_t drive_index) const override {
    return drives_[drive_index].file->get_initial_deletions();
  }

  void write_deletions(uint32_t drive_index, const std::string& record, Reactor& reactor,
                       Callback<void(Status)> on_done) override {
    run_label_work(drive_index, [this, drive_index, record, &reactor,
                                 on_done = std::move(on_done)]() mutable {
      post_result(reactor, std::move(on_done), drives_[drive_index].file->write_deletions(record));
    });
  }

  MediaIdentity get_identity() const override { return drives_[0].file->get_identity(); }

  const InitialDriveState& get_initial_state(uint32_t drive_index) const override {
    return drives_[drive_index].file->get_initial_state();
  }

  void exclude_drive(uint32_t drive_index, const Status& cause,
                     uint64_t min_change_count) override {
    log_warning("starting without drive {}: {}", drive_index, get_message(cause));
    drives_[drive_index].file->reject_initial_state(cause);
    drives_[drive_index].file->raise_min_change_count(min_change_count);
  }

  void prepare_drive(uint32_t drive_index, const DriveChange& change, Reactor& reactor,
                     Callback<void(Status)> on_done) override {
    // It can wait for a lock, even on tmpfs.
    workers_->metadata.submit_work([=, this, &reactor, on_done = std::move(on_done)]() mutable {
      post_result(reactor, std::move(on_done), bays_.prepare_drive(drive_index, change));
    });
  }

  void set_use(const std::optional<DriveUse>& use) override { bays_.set_use(use); }

  Status read_copy(uint32_t drive_index, uint64_t offset_bytes,
                   MutableBytes output) const override {
    return drives_[drive_index].file->read_copy(offset_bytes, output);
  }

  void write_copy(uint32_t drive_index, uint64_t offset_bytes,
                  std::shared_ptr<const AlignedBuffer> pages, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    run_label_work(drive_index, [this, drive_index, offset_bytes, pages = std::move(pages),
                                 &reactor, on_done = std::move(on_done)]() mutable {
      post_result(
          reactor, std::move(on_done),
          drives_[drive_index].file->write_copy(offset_bytes, std::as_bytes(std::span(*pages))));
    });
  }

  void erase_copy(uint32_t drive_index, uint64_t length_bytes, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    run_label_work(drive_index, [=, this, &reactor, on_done = std::move(on_done)]() mutable {
      post_result(reactor, std::move(on_done), drives_[drive_index].file->erase_copy(length_bytes));
    });
  }

  FileSystemSpace get_space() override {
    if (!are_on_devices() && std::chrono::steady_clock::now() >= next_measurement_time_.load()) {
      next_measurement_time_ = TimePoint::max();
      run_blocking_work([this] { poll_file_system(); });
    }
    const std::lock_guard lock(space_mutex_);
    return space_;
  }

  void set_reserve_bytes(uint64_t reserve_bytes) override { reserve_bytes_ = reserve_bytes; }

  std::shared_ptr<const wire::DriveInventory> poll_inventory(
      const ReservationTable& table) override {
    return monitor_.poll_inventory(table, std::chrono::steady_clock::now());
  }

  Status reload_faults() override {
    ASSIGN_OR_RETURN(const DriveFaults faults, load_drive_faults(directory_path_));
    for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
      drives_[drive_index].file->set_injected_failure(faults[drive_index] == DriveFault::failed);
      if (faults[drive_index] != DriveFault::none) {
        log_warning("{} has the injected fault {}", get_name(drive_index),
                    static_cast<char>(faults[drive_index]));
      }
    }
    faults_.set_faults(faults);
    return {};
  }

  std::string get_name(uint32_t drive_index) const override {
    return drives_[drive_index].file->get_name();
  }
  bool is_sync_required() const override { return is_sync_required_; }
  uint32_t get_block_bytes() const override { return block_bytes_; }
  bool supports_version_1() const override { return !are_on_devices(); }

 private:
  struct alignas(64) Drive {
    std::unique_ptr<DriveFile> file;
    std::atomic<bool> may_use_ring = false;  // Its label durably has version 2.
    std::atomic<uint32_t> ring_transfer_count = 0;
  };

  // The devices divide 32 and 12 threads, down to a minimum.
  struct TransferPools {
    explicit TransferPools(size_t device_count)
        : foreground(std::max<size_t>(32 / device_count, 8)),
          background(std::max<size_t>(12 / device_count, 4)) {}

    WorkerPool foreground;
    WorkerPool background;
  };

  // Separate pools, so that no kind of work waits for a thread behind another.
  struct Workers {
    // For each file system or block device, so that one that hangs occupies only its own threads.
    std::deque<TransferPools> transfers;
    WorkerPool deallocation{4};
    // With a DriveUse, so that hung drives delay no other's. Each drive runs one step at a time.
    WorkerPool redundant_deallocation{drive_count};
    // Labels, deletion records, copies of the store, preparations, and the space poll.
    WorkerPool metadata{4 * drive_count + 1};
  };

  // On tmpfs, `work` does not wait for a device.
  void run_blocking_work(Callback<void()> work) {
    if (is_sync_required_) {
      workers_->metadata.submit_work(std::move(work));
    } else {
      work();
    }
  }

  // `work` does not block.
  void run_after_fault(uint32_t drive_index, Callback<void()> work) {
    if (faults_.is_delayed(drive_index)) {
      faults_.delay_work(drive_index, std::move(work));
    } else {
      work();
    }
  }

  void run_label_work(uint32_t drive_index, Callback<void()> work) {
    run_after_fault(drive_index, [this, work = std::move(work)]() mutable {
      run_blocking_work(std::move(work));
    });
  }

  void add_ring(EventLoop& loop) {
    auto ring = TransferRing::create(loop, devices_, [this](DriveOperation& operation, int result) {
      finish_ring_transfer(operation, result);
    });
    if (ring.ok()) {
      rings_.push_back(*std::move(ring));
    } else {
      log_warning("using worker threads: {}", get_message(ring.status()));
    }
  }

  bool try_submit_to_ring(DriveOperation& operation) {
    Drive& drive = drives_[operation.range.drive_index];
    const auto ring = std::ranges::find_if(
        rings_, [&](const auto& other) { return &other->get_reactor() == operation.reactor; });
    if (ring == rings_.end()) {
      return false;
    }
    // The count rises before the flag is read, so update_label sees one or the other.
    ++drive.ring_transfer_count;
    const auto offset =
        drive.may_use_ring ? drive.file->find_transfer_offset(operation) : std::nullopt;
    if (!offset) {
      --drive.ring_transfer_count;
      return false;
    }
    (*ring)->submit_transfer(operation, drive.file->get_medium().file.get(), *offset);
    return true;
  }

  void finish_ring_transfer(DriveOperation& operation, int result) {
    Drive& drive = drives_[operation.range.drive_index];
    --drive.ring_transfer_count;
    if (std::cmp_equal(result, operation.range.length_bytes)) {
      drive.file->finish_operation(operation, {});
    } else if (result >= 0 || result == -EAGAIN || result == -EINTR || result == -ECANCELED) {
      submit_to_worker(operation);  // The transfer was short or interrupted, so it is repeated.
      return;
    } else {
      errno = -result;
      drive.file->finish_operation(operation,
                                   make_errno_error("cannot access " + drive.file->get_name()));
    }
    finish_execution(operation);
  }

  void finish_execution(DriveOperation& operation) {
    if (needs_sync(operation)) {
      syncer_->submit_write(operation);
    } else {
      operation.reactor->post(operation);
    }
  }

  void submit_to_worker(DriveOperation& operation) {
    TransferPools& pools =
        workers_->transfers[devices_.device_indexes[operation.range.drive_index]];
    WorkerPool& transfer_pool = operation.is_background ? pools.background : pools.foreground;
    WorkerPool& deallocation_pool =
        drives_[operation.range.drive_index].file->get_layout() != nullptr
            ? workers_->redundant_deallocation
            : workers_->deallocation;
    WorkerPool& pool = is_transfer(operation) ? transfer_pool : deallocation_pool;
    pool.submit_work([this, &operation] {
      drives_[operation.range.drive_index].file->execute(operation);
      finish_execution(operation);
    });
  }

  Status update_label(Drive& drive, const LabelCounters& counters) {
    const bool has_version_2 = counters != LabelCounters();
    if (!has_version_2) {
      drive.may_use_ring = false;
      while (drive.ring_transfer_count > 0) {
        if (is_stopping_) {
          return absl::CancelledError("the enclosure is stopping");
        }
        std::this_thread::sleep_for(1ms);
      }
    }
    RETURN_IF_ERROR(drive.file->write_label(counters));
    drive.may_use_ring = has_version_2;
    return {};
  }

  bool are_on_devices() const { return drives_[0].file->get_medium().is_device; }

  void poll_file_system() {
    for (Drive& drive : drives_) {
      drive.file->check_file().IgnoreError();
    }
    const TimePoint now = std::chrono::steady_clock::now();
    const FileSystemSpace space = is_sync_required_ ? reserve_.update_reserve(reserve_bytes_, now)
                                                    : reserve_.update_without_file(reserve_bytes_);
    const std::lock_guard lock(space_mutex_);
    space_ = space;
    next_measurement_time_ = now + space_measurement_interval;
  }

  const std::string directory_path_;
  std::array<Drive, drive_count> drives_;
  FaultInjector faults_;
  bool is_sync_required_ = false;
  uint32_t block_bytes_ = sector_bytes;
  std::atomic<bool> is_stopping_ = false;

  WriteCountFile write_counts_;
  SpaceReserve reserve_;
  std::atomic<uint64_t> reserve_bytes_ = 0;
  std::atomic<TimePoint> next_measurement_time_ = TimePoint::min();  // The maximum during one.
  std::mutex space_mutex_;
  FileSystemSpace space_;
  DriveMonitor monitor_;
  DriveBays bays_;

  DeviceQueues devices_;
  std::vector<std::unique_ptr<TransferRing>> rings_;
  std::unique_ptr<DriveSyncer> syncer_;
  std::unique_ptr<Workers> workers_ = std::make_unique<Workers>();
};

}  // namespace

StatusOr<std::unique_ptr<Drives>> make_file_drives(const MediaSpec& spec,
                                                   std::vector<std::unique_ptr<DriveFile>> files,
                                                   bool may_be_absent,
                                                   std::span<EventLoop* const> ring_loops) {
  ASSIGN_OR_RETURN(FileDescriptor directory, open_file(spec.directory, O_RDONLY | O_DIRECTORY));
  auto drives =
      std::make_unique<FileDrives>(spec, std::move(directory), std::move(files), ring_loops);
  RETURN_IF_ERROR(drives->reload_faults());
  RETURN_IF_ERROR(drives->verify_drives(may_be_absent));
  return drives;
}

}  // namespace dyad::enclosure
