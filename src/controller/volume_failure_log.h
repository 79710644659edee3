// Keeps one volume from stopping a controller again and again. A file records on which volume each
// crash or hang occurred. After several on one volume, a boot serves only the other volumes at
// first.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "common/base/file.h"
#include "common/base/volume_scope.h"

namespace dyad {

// At most one exists in a process, because it handles the fatal signals.
class VolumeFailureLog {
 public:
  // A file that cannot be used only disables the log. Failures of other firmware than `image_id` do
  // not count.
  explicit VolumeFailureLog(const std::string& path, std::string_view image_id = {});
  ~VolumeFailureLog();

  // Returns the volumes that had three failures in the hour before this boot.
  const std::vector<VolumeId>& get_failing_volume_ids() const { return failing_volume_ids_; }
  // Records the calling thread's hangs until it ends. The log must outlive the thread.
  void watch_current_thread();

 private:
  struct WatchedThread {
    const ThreadActivity* activity = nullptr;
    uint32_t scope_count = 0;
    uint32_t stuck_sample_count = 0;
  };

  // Returns the volume on which a thread hangs, or 0.
  VolumeId sample_threads();
  void watch_threads(const std::stop_token& stop_token);

  FileDescriptor file_;
  std::vector<VolumeId> failing_volume_ids_;
  std::mutex mutex_;
  std::vector<WatchedThread> threads_;
  std::jthread watcher_;
};

}  // namespace dyad
