#include "enclosure/server/drive_bays.h"

#include <unistd.h>

#include <algorithm>

#include "common/base/cpu_affinity.h"
#include "common/base/log.h"
#include "enclosure/server/block_devices.h"
#include "enclosure/server/drive_labels.h"

namespace dyad::enclosure {
namespace {

// A medium from another bay keeps its lock until that bay's next poll.
constexpr Duration reopening_lock_timeout = 3 * DriveBays::poll_interval;

bool has_only_holes(const Medium& file) {
  return ::lseek(file.file.get(), 0, SEEK_DATA) < 0 && errno == ENXIO;
}

}  // namespace

DriveBays::DriveBays(MediaSpec spec, std::span<const std::unique_ptr<DriveFile>> files,
                     WriteCountFile& write_counts, const FaultInjector& faults)
    : spec_(std::move(spec)),
      identity_(files.front()->get_identity()),
      geometry_(get_media_geometry(spec_, identity_)),
      write_counts_(write_counts),
      faults_(faults),
      bays_(spec_.count_media()) {
  for (const std::unique_ptr<DriveFile>& file : files) {
    files_.push_back(file.get());
  }
  for (uint32_t index = 0; index < bays_.size(); ++index) {
    bays_[index].medium = files_[index]->share_medium();
    bays_[index].drive_indexes = spec_.list_drives(index);
  }
}

Status DriveBays::prepare_drive(uint32_t drive_index, const DriveChange& change) {
  Bay& bay = bays_[drive_index % bays_.size()];
  const std::lock_guard lock(bay.mutex);
  if (change.removes_use) {
    return files_[drive_index]->remove_use();
  }
  RETURN_IF_ERROR(check_injected_fault(drive_index));
  if (change.replacement_counters) {
    return replace_drive(bay, drive_index, change);
  }
  RETURN_IF_ERROR(files_[drive_index]->probe_medium());
  if (get_use()) {
    RETURN_IF_ERROR(check_medium_size(*bay.medium, change.use, /*is_blank=*/false));
    return files_[drive_index]->sync();  // For a file's new size.
  }
  if (change.use.drive_sizes.back() > geometry_.get_initial_capacity()) {
    return make_input_error("drive_bytes={} exceeds the {} that {} has beside a copy of the store",
                            change.use.drive_sizes.back(), geometry_.get_initial_capacity(),
                            files_[drive_index]->get_name());
  }
  return bay.medium->is_device ? record_device_identity(*bay.medium, identity_) : Status();
}

void DriveBays::set_use(const std::optional<DriveUse>& use) {
  const std::lock_guard lock(use_mutex_);
  for (uint32_t index = 0; use && index < drive_count; ++index) {
    if (!use_ || use_->drive_sizes != use->drive_sizes) {
      files_[index]->set_layout(geometry_.compute_layout(index, use->drive_sizes));
    }
    if (uint32_t incarnation = use->incarnations[index];
        incarnation != 0 && prepared_incarnations_[index].compare_exchange_strong(incarnation, 0)) {
      files_[index]->set_present();
    }
  }
  use_ = use;
  if (!poll_thread_.joinable()) {
    poll_thread_ = std::jthread([this](const std::stop_token& token) { run_polls(token); });
  }
}

std::optional<DriveUse> DriveBays::get_use() {
  const std::lock_guard lock(use_mutex_);
  return use_;
}

void DriveBays::run_polls(const std::stop_token& stop_token) {
  unbind_thread();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_signal;
  while (!stop_token.stop_requested()) {
    const std::optional<DriveUse> use = get_use();
    for (Bay& bay : bays_) {
      const uint64_t medium_bytes = bay.medium->get_size();
      bool has_absent_drive = false;
      for (const uint32_t index : bay.drive_indexes) {
        DriveFile& file = *files_[index];
        has_absent_drive |= file.is_absent();
        const DriveLayout* layout = file.is_absent() ? nullptr : file.get_layout();
        file.set_max_size(
            layout != nullptr ? geometry_.compute_max_drive_bytes(*layout, medium_bytes) : 0);
      }
      if (use && (has_absent_drive || (use->is_all_data_redundant && bay.medium->has_left_bay())) &&
          !bay.has_pending_poll.exchange(true)) {
        workers_.submit_work([this, &bay] { poll_bay(bay); });
      }
    }
    stop_signal.wait_for(lock, stop_token, poll_interval, [] { return false; });
  }
}

void DriveBays::poll_bay(Bay& bay) {
  const std::lock_guard lock(bay.mutex);
  const std::optional<DriveUse> use = get_use();
  if (!use) {
    bay.has_pending_poll = false;
    return;
  }
  const Status medium_status = reopen_medium(bay, *use);
  for (const uint32_t index : bay.drive_indexes) {
    if (!medium_status.ok()) {
      files_[index]->set_absent(medium_status);
    } else if (files_[index]->is_absent() && prepared_incarnations_[index] == 0) {
      if (const Status status = readmit_drive(bay, index, *use); !status.ok()) {
        files_[index]->set_absent(status);
      }
    }
  }
  bay.has_pending_poll = false;
}

Status DriveBays::reopen_medium(Bay& bay, const DriveUse& use) {
  Medium& medium = *bay.medium;
  if (!medium.is_closed && !medium.has_left_bay()) {
    return {};
  }
  if (!medium.is_closed) {
    for (const uint32_t index : bay.drive_indexes) {
      prepared_incarnations_[index] = 0;
      files_[index]->set_absent(
          make_error(StatusCode::kNotFound, "{} was removed or replaced", medium.path));
    }
    RETURN_IF_ERROR(medium.close());
  }
  ASSIGN_OR_RETURN(
      const auto candidate,
      Medium::open(medium.path, medium.is_device,
                   {.lock_timeout = reopening_lock_timeout,
                    .label_offset = geometry_.get_start_offset(0) + identity_.drive_bytes}));
  RETURN_IF_ERROR(inspect_medium(bay, candidate, use).status());
  return medium.adopt(*candidate);
}

StatusOr<bool> DriveBays::inspect_medium(const Bay& bay, const std::shared_ptr<Medium>& medium,
                                         const DriveUse& use) const {
  ASSIGN_OR_RETURN(const bool is_blank, medium->is_device
                                            ? is_blank_replacement(*medium, identity_.enclosure_id)
                                            : StatusOr<bool>(has_only_holes(*medium)));
  for (const uint32_t index : is_blank ? std::vector<uint32_t>() : bay.drive_indexes) {
    // A device's drives are replaced one by one.
    RETURN_IF_ERROR(DriveFile::check_label(medium, geometry_.get_start_offset(index), identity_,
                                           index, /*may_be_blank=*/medium->is_device));
  }
  RETURN_IF_ERROR(check_medium_size(*medium, use, is_blank));
  return is_blank;
}

// A file needs no room for the copy of the store if the enclosure has yet to add that.
Status DriveBays::check_medium_size(const Medium& medium, const DriveUse& use,
                                    bool is_blank) const {
  const DriveLayout layout = geometry_.compute_layout(0, use.drive_sizes);
  const uint64_t size = medium.get_size();
  const bool lacks_copy_area =
      !medium.is_device && (is_blank || size == geometry_.get_formatted_bytes());
  const uint64_t required_bytes =
      layout.medium_bytes -
      (lacks_copy_area ? get_store_copy_area_bytes(identity_.drive_bytes) : 0);
  return size >= required_bytes
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "{} is too small: it has {} bytes, expected at least {}", medium.path,
                          size, required_bytes);
}

Status DriveBays::readmit_drive(Bay& bay, uint32_t drive_index, const DriveUse& use) {
  DriveFile& file = *files_[drive_index];
  RETURN_IF_ERROR(check_injected_fault(drive_index));
  ASSIGN_OR_RETURN(const bool is_blank, inspect_medium(bay, bay.medium, use));
  if (is_blank || !DriveFile::check_label(bay.medium, geometry_.get_start_offset(drive_index),
                                          identity_, drive_index, /*may_be_blank=*/false)
                       .ok()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is blank, and awaits 'dyad drive replace'", file.get_name());
  }
  ASSIGN_OR_RETURN(const auto opened, open_drive(bay.medium, drive_index));
  RETURN_IF_ERROR(check_incarnation(file.get_name(), opened->get_initial_state().incarnation,
                                    use.incarnations[drive_index]));
  RETURN_IF_ERROR(file.check_not_older(*opened));
  RETURN_IF_ERROR(write_counts_.verify_drive(*opened));
  file.adopt_label(*opened);
  file.set_present();
  return {};
}

Status DriveBays::replace_drive(Bay& bay, uint32_t drive_index, const DriveChange& change) {
  RETURN_IF_ERROR(reopen_medium(bay, change.use));
  ASSIGN_OR_RETURN(const bool is_blank, inspect_medium(bay, bay.medium, change.use));
  DriveFile& file = *files_[drive_index];
  file.set_absent(make_error(StatusCode::kFailedPrecondition, "{} awaits 'dyad drive replace'",
                             file.get_name()));
  RETURN_IF_ERROR(is_blank ? format_blank_medium(bay, change.use) : Status());
  RETURN_IF_ERROR(zero_blocks(*bay.medium, file.get_layout()->copy_offset, max_copy_log_bytes));
  const uint32_t incarnation = change.use.incarnations[drive_index];
  RETURN_IF_ERROR(DriveFile::relabel(bay.medium, geometry_.get_start_offset(drive_index), identity_,
                                     drive_index, incarnation, *change.replacement_counters));
  ASSIGN_OR_RETURN(const auto opened, open_drive(bay.medium, drive_index));
  write_counts_.store_count(*opened, opened->get_initial_write_count());
  file.adopt_label(*opened);
  prepared_incarnations_[drive_index] = incarnation;
  return {};
}

// A device's sectors are not zeroed, which can take hours. Partitions verify all that they read.
Status DriveBays::format_blank_medium(const Bay& bay, const DriveUse& use) {
  const Medium& medium = *bay.medium;
  if (!medium.is_device) {
    const uint64_t size =
        std::max(medium.get_size(), geometry_.compute_layout(0, use.drive_sizes).medium_bytes);
    return ::ftruncate(medium.file.get(), static_cast<off_t>(size)) == 0
               ? Status()
               : make_errno_error("cannot extend " + medium.path);
  }
  for (const uint32_t index : bay.drive_indexes) {
    RETURN_IF_ERROR(
        zero_blocks(medium, geometry_.get_start_offset(index) + identity_.drive_bytes, page_bytes));
  }
  return record_device_identity(medium, identity_);
}

StatusOr<std::unique_ptr<DriveFile>> DriveBays::open_drive(const std::shared_ptr<Medium>& medium,
                                                           uint32_t drive_index) const {
  return DriveFile::open(medium, geometry_.get_start_offset(drive_index), identity_, drive_index);
}

Status DriveBays::check_injected_fault(uint32_t drive_index) const {
  return faults_.check_accessible(drive_index, files_[drive_index]->get_name());
}

}  // namespace dyad::enclosure
