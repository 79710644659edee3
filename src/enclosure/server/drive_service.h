#pragma once

#include "enclosure/server/drive_core.h"
#include "enclosure/server/server.h"

namespace dyad::enclosure {

// The control reactor's interface to the drive reactors. Calls and callbacks are on the former.
class DriveService {
 public:
  DriveService(const ServerOptions& options, DriveScheduler& scheduler, StateCommitter& committer);

  void add_connection(AcceptedChannel accepted);

  // Applies the durable table to drive commands. `on_published` runs, possibly inside this call,
  // when the new epochs of `changed_volumes` are usable. Their earlier commands have then ended, or
  // have outlasted drain_timeout and precede every later access to their ranges.
  void publish_table(const std::vector<VolumeId>& changed_volumes, Callback<void()> on_published);
  uint64_t get_published_generation() const { return published_generation_; }

  void set_write_rate(uint64_t bytes_per_second, Callback<void()> on_applied);

 private:
  template <typename Work>
  void run_on_all_cores(const Work& work, Callback<void()> on_done);

  void abandon_drain();

  Reactor& control_reactor_;
  const Duration drain_timeout_;
  std::unique_ptr<Timer> drain_timer_;
  const ReservationTable& table_;
  std::atomic<uint64_t> published_generation_;
  WriteRateLimiter rate_limiter_;
  std::vector<std::unique_ptr<DriveCore>> cores_;
};

}  // namespace dyad::enclosure
