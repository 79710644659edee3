#pragma once

#include "controller/datapath/home/home_pages.h"
#include "controller/datapath/home/home_reclaimer.h"

namespace dyad {

// Passes over a volume's pages at the shard's scrub rate. It reports lost sectors, stores checksums
// for unverified ones, and finds the discarded pages that an earlier owner did not deallocate.
class HomeScrubber {
 public:
  HomeScrubber(HomeStore& home, HomeReclaimer& reclaimer);

  TimePoint get_next_step_time() const { return next_step_time_; }
  Task<DriveStatus> run_step();
  // Verifies at most HomePages::max_page_count pages, and brings their metadata up to date. It
  // fails if one of them is unreadable.
  Task<DriveStatus> update_pages(PageRange pages) {
    return home_.run_locked(pages, update_locked_pages(pages));
  }

 private:
  bool reserve_bandwidth();
  void finish_pass();
  Task<DriveStatus> scrub_next_run();
  Task<DriveStatus> scrub_map(uint64_t page_index);
  Task<DriveStatus> verify_pages(PageRange pages);
  Task<DriveStatus> build_checksums(PageRange run);
  Task<DriveStatus> mark_hole_as_zero(PageRange& pages);
  Task<DriveStatus> update_locked_pages(PageRange pages);
  bool report_bad_page(const HomePages::Page& page);

  HomeStore& home_;
  HomeContext& context_;
  HomeReclaimer& reclaimer_;
  uint64_t next_page_index_;
  TimePoint next_step_time_;
  std::optional<uint64_t> scrubbed_leaf_index_;  // The last one of this pass.
  bool is_repeating_step_ = false;  // It has failed, and awaits the verdict on its sectors.
  bool is_first_pass_ = true;
  bool is_building_checksums_ = false;
  bool has_built_checksums_ = false;  // In this pass.
  bool has_failed_step_ = false;      // Likewise.
  bool has_reserved_bandwidth_ = false;
};

}  // namespace dyad
