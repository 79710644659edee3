#pragma once

#include <map>

#include "controller/datapath/home/home_scrubber.h"

namespace dyad {

// Runs a volume's background work, one step at a time: the scrub, deallocation, and the examination
// of suspect pages. No checkpoint waits for more than one step.
class HomeMaintenance {
 public:
  explicit HomeMaintenance(HomeStore& home);

  void reclaim_pages(PageRange pages);
  // Has a page that a read could not verify examined, and its loss recorded in the map. Returns
  // false while the read's error must wait for that, so that the next owner knows of the loss.
  bool report_suspect_page(uint64_t page_index, PageState state);

  void check_invariants() const;

 private:
  void schedule_step();
  void start_step();
  void start_task(Task<DriveStatus> task);
  MapMarkers& get_markers() { return home_.get_metadata().get_io().get_markers(); }
  Task<DriveStatus> update_suspect_group();

  HomeStore& home_;
  HomeReclaimer reclaimer_;
  HomeScrubber scrubber_;
  // The first indices of the aligned groups of pages whose loss the map may not have yet.
  std::set<uint64_t> suspect_groups_;
  // By page index, when a read's error stops waiting for the map.
  std::map<uint64_t, TimePoint> error_deadlines_;
  TimePoint last_error_deadline_ = TimePoint::min();
  uint64_t next_suspect_index_ = 0;  // The groups take turns, since one may keep failing.
  TimePoint suspect_retry_time_ = TimePoint::min();
  TimePoint step_end_time_ = TimePoint::min();
  bool is_reclaimer_turn_ = false;
  std::unique_ptr<Timer> timer_;
  TaskRunner runner_;
};

}  // namespace dyad
