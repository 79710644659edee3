#pragma once

#include "controller/datapath/home/home_store.h"

namespace dyad {

// Deallocates the drive space of discarded pages, in steps, and marks them `zero`.
class HomeReclaimer {
 public:
  explicit HomeReclaimer(HomeStore& home) : home_(home), context_(home.get_context()) {}

  void enqueue_pages(PageRange pages);
  bool is_idle() const { return queue_.empty(); }
  Task<DriveStatus> run_step();

 private:
  PageRange plan_step(std::span<const StateRun> runs);
  Task<DriveStatus> deallocate_pages(PageRange& pages);
  void adapt_step_size(Duration step_duration);

  static constexpr uint64_t min_step_page_count = 16 * mib / page_bytes;

  HomeStore& home_;
  HomeContext& context_;
  std::deque<PageRange> queue_;
  uint64_t step_page_count_ = min_step_page_count;
  bool is_step_full_ = false;
};

}  // namespace dyad
