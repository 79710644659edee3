#pragma once

#include <optional>

#include "common/firmware/firmware_platform.h"
#include "common/io/reactor.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// Keeps the supervisor's boot directive in line with the view, and restarts this controller.
// It restarts only on a view that is newer than the durable directive, so the gates still hold.
class BootControl {
 public:
  // `on_stored` must lead to another call of apply_view.
  BootControl(Reactor& reactor, FirmwarePlatform& platform, Callback<void()> on_stored);

  void apply_view(const ArrayView& view);

  // Every gate holds, and the controller waits only for its hosts to leave.
  bool is_restart_pending() const { return host_io_.has_value(); }
  bool is_restarting() const { return restarting_; }
  // The supervisor will not fall back to an image that cannot read this level. 0 if unknown.
  uint32_t get_stored_format_level() const { return stored_directive_.format_level(); }
  const Status& get_error() const { return error_; }

  void check_invariants() const;

 private:
  struct HostIoSample {
    TimePoint start_time;
    TimePoint change_time;
    uint64_t operation_count = 0;
  };

  wire::BootDirective make_directive(const ArrayView& view) const;
  void store_directive(const wire::BootDirective& directive);
  bool has_host_io_moved(const wire::ControllerReport& report);

  Reactor& reactor_;
  FirmwarePlatform& platform_;
  Callback<void()> on_stored_;

  bool joined_ = false;
  bool storing_ = false;
  bool restarting_ = false;
  wire::BootDirective stored_directive_;
  Status error_;
  TimePoint retry_time_;
  std::optional<HostIoSample> host_io_;
};

}  // namespace dyad::upgrade
