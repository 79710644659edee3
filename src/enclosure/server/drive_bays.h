#pragma once

#include <condition_variable>
#include <thread>

#include "enclosure/server/fault_injector.h"
#include "enclosure/server/worker_pool.h"
#include "enclosure/server/write_count_file.h"

namespace dyad::enclosure {

// Follows what the bays contain, once the array has a DriveUse. A bay is the path of a medium.
//
// - While all data is redundant, a drive becomes absent when its medium leaves the bay. It returns
//   when the bay has it again, with the present incarnation and every synced write.
// - Only a blank medium or the bay's own is ever kept open, so no late command reaches another.
// - Only prepare_drive writes to an absent drive.
class DriveBays {
 public:
  static constexpr Duration poll_interval = 100ms;

  // The arguments outlive it.
  DriveBays(MediaSpec spec, std::span<const std::unique_ptr<DriveFile>> files,
            WriteCountFile& write_counts, const FaultInjector& faults);

  // As in Drives. The first blocks, and any thread may call it.
  Status prepare_drive(uint32_t drive_index, const DriveChange& change);
  void set_use(const std::optional<DriveUse>& use);

 private:
  struct Bay {
    std::shared_ptr<Medium> medium;
    std::vector<uint32_t> drive_indexes;
    std::mutex mutex;  // It is held while the medium is inspected or changed.
    std::atomic<bool> has_pending_poll = false;
  };

  std::optional<DriveUse> get_use();
  void run_polls(const std::stop_token& stop_token);
  void poll_bay(Bay& bay);

  // These require the bay's mutex.
  Status reopen_medium(Bay& bay, const DriveUse& use);
  // Returns whether `medium` is blank. Fails unless it is blank or the bay's own.
  StatusOr<bool> inspect_medium(const Bay& bay, const std::shared_ptr<Medium>& medium,
                                const DriveUse& use) const;
  Status check_medium_size(const Medium& medium, const DriveUse& use, bool is_blank) const;
  Status readmit_drive(Bay& bay, uint32_t drive_index, const DriveUse& use);
  Status replace_drive(Bay& bay, uint32_t drive_index, const DriveChange& change);
  Status format_blank_medium(const Bay& bay, const DriveUse& use);

  StatusOr<std::unique_ptr<DriveFile>> open_drive(const std::shared_ptr<Medium>& medium,
                                                  uint32_t drive_index) const;
  Status check_injected_fault(uint32_t drive_index) const;

  const MediaSpec spec_;
  const MediaIdentity identity_;
  const MediaGeometry geometry_;
  std::vector<DriveFile*> files_;
  WriteCountFile& write_counts_;
  const FaultInjector& faults_;
  std::vector<Bay> bays_;
  // For each drive, the incarnation that replace_drive has made ready, or 0.
  std::array<std::atomic<uint32_t>, drive_count> prepared_incarnations_{};

  std::mutex use_mutex_;
  std::optional<DriveUse> use_;
  WorkerPool workers_{drive_count};
  std::jthread poll_thread_;  // Last, so that it ends first.
};

}  // namespace dyad::enclosure
