#pragma once

#include <map>

#include "controller/datapath/home/home_pages.h"

namespace dyad {

// The committed sectors of a page that no single record covers.
struct PartialPage {
  SectorMask covered_sectors = 0;
  SectorMask lost_sectors = 0;  // Covered by a record that has no readable copy.
  bool is_short = false;        // It ended beyond the volume when it was added.
  PageBuffer data{};
};

// Changes of the home area that become durable together. Each page is in it at most once, with
// contents that are newer than its discards. Without metadata it has no pages, and only flushes.
class HomeBatch {
 public:
  explicit HomeBatch(HomeStore& home);
  HomeBatch(const HomeBatch&) = delete;
  HomeBatch& operator=(const HomeBatch&) = delete;
  ~HomeBatch();

  // Returns whether the caller must deallocate the batch's discards before the commit.
  bool needs_deallocation() const { return discard_state_ != PageState::discarded; }
  bool is_full() const;
  bool has_partial_pages() const { return !partial_pages_.empty(); }
  bool has_partial_page(uint64_t page_index) const { return partial_pages_.contains(page_index); }
  bool overlaps(PageRange pages) const;

  // The caller writes `page`, whose CRC32C is `page_crc`, on the background connection.
  void add_whole_page(uint64_t page_index, Bytes page, uint32_t page_crc);
  // The caller fills the result, and the commit writes it.
  PartialPage& add_partial_page(uint64_t page_index);
  void add_discard(PageRange pages);

  // Call it once the caller's commands have completed. It fails if the connection's write loss
  // count is no longer `write_loss_count`.
  Task<DriveStatus> commit(uint64_t write_loss_count);
  // Returns the partial page that has failed the commit because its other sectors are unreadable.
  std::optional<uint64_t> get_unreadable_page() const { return unreadable_page_index_; }
  // Instead of commit, for whole consecutive pages that have no record. It writes `data` to them.
  Task<DriveStatus> write_through(Bytes data);

 private:
  Task<DriveStatus> store_discards();
  Task<DriveStatus> store_discard_entries(std::span<const StateRun> changes);
  Task<DriveStatus> store_covered_page_intents();
  Task<DriveStatus> write_partial_pages();
  Task<DriveStatus> merge_home_sectors(std::span<const uint64_t> page_indices);
  Task<DriveStatus> clear_bad_sectors(const HomePages::Page& stored);
  void write_covered_sectors(CommandGroup& commands, uint64_t page_index);
  Task<DriveStatus> store_write_through_intents(PageRange pages);
  Task<DriveStatus> store_final_entries();

  HomeStore& home_;
  HomeContext& context_;
  const PageState discard_state_;
  std::optional<uint64_t> unreadable_page_index_;
  std::vector<EntryUpdate> entries_;
  std::map<uint64_t, PartialPage> partial_pages_;
  std::vector<PageRange> discards_;
};

}  // namespace dyad
