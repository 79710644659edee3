#pragma once

#include "controller/datapath/home/home_store.h"

namespace dyad {

// Up to max_page_count pages that a background task reads from the home area and verifies. It
// detects no race, so the verdicts hold only for pages that nothing else is writing.
class HomePages {
 public:
  static constexpr size_t max_page_count = pages_per_stripe_unit;

  struct Page {
    uint64_t index = 0;
    MutableBytes data;
    PageState state = PageState::unknown;
    PageVerdict verdict;
    // A drive failed the read, so there is no verdict.
    bool is_data_unreadable = false;
    bool is_entry_unreadable = false;

    bool is_unreadable() const { return is_data_unreadable || is_entry_unreadable; }
  };

  // `page_indices` are ascending.
  HomePages(HomeStore& home, std::span<const uint64_t> page_indices);

  Task<DriveStatus> read_pages();
  std::span<const Page> get_pages() const { return pages_; }

 private:
  Task<DriveStatus> load_states();
  Task<DriveStatus> read_data();

  HomeStore& home_;
  std::unique_ptr<std::byte[]> buffer_;
  std::vector<Page> pages_;
};

// Returns false if the unreadable `page` may be so only because its drive has an outage.
bool confirm_bad_page(HomeStore& home, const HomePages::Page& page);

}  // namespace dyad
