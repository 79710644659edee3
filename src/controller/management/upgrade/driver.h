#pragma once

#include "controller/management/upgrade/agent_options.h"
#include "controller/management/upgrade/boot_control.h"
#include "controller/management/upgrade/conversion_driver.h"
#include "controller/management/upgrade/enclosure_updater.h"
#include "controller/management/upgrade/image_fetcher.h"
#include "controller/management/upgrade/image_server.h"
#include "controller/management/upgrade/transitions.h"

namespace dyad::upgrade {

// Evaluates the view whenever it may have changed, commits the transitions that are due, and does
// this controller's local part of them. It holds nothing that has to survive a restart.
class Driver {
 public:
  Driver(Reactor& reactor, FirmwarePlatform& platform, ControlPlane& control_plane,
         const AgentOptions& options, const ChannelOptions& channel_options);

  void schedule_poll() { poll_timer_->start({}); }

  Status get_error() const;
  uint64_t get_format_ready_attempt() const { return format_ready_attempt_; }
  uint32_t get_load_percent() const;

  void check_invariants() const;

 private:
  void poll_view();
  void track_load();
  void track_time(const ArrayView& view);
  Duration get_poll_interval(const State& state) const;
  ExpiredTimeouts get_expired_timeouts(const State& state) const;
  void prepare_format_level(const ArrayView& view);
  void commit_transition();
  Status apply_transition(const ArrayView& view, wire::ArrayConfig& config) const;

  Reactor& reactor_;
  FirmwarePlatform& platform_;
  ControlPlane& control_plane_;
  const AgentOptions& options_;
  std::unique_ptr<Timer> poll_timer_;
  ImageServer image_server_;
  ImageFetcher image_fetcher_;
  BootControl boot_control_;
  EnclosureUpdater enclosure_updater_;
  ConversionDriver conversion_driver_{reactor_, control_plane_};

  bool committing_ = false;
  Status listen_error_;
  Status conversion_error_;
  Status space_error_;
  uint64_t format_ready_attempt_ = 0;

  State polled_state_;
  TimePoint poll_time_;
  // These three restart from 0 when the state changes.
  Duration state_age_{};
  Duration join_stall_time_{};
  Duration lowering_stall_time_{};
  // From the withdrawal of a lower level to its next announcement.
  Duration announcement_delay_{};

  Duration busy_time_{};    // At poll_time_.
  double utilization_ = 0;  // An exponential moving average, from 0 to 1.
};

}  // namespace dyad::upgrade
