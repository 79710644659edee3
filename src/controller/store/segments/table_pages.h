// The segment table's pages: a copy-on-write array in the log, which stays resident once read.
//
// Invariants:
// - The pages in memory are exactly those that the directory pointers name, and all are durable.
// - Pages are replaced only once all are loaded, so no read refers to a replaced one.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include <set>
#include "controller/store/runtime/page_io.h"
#include "controller/store/runtime/store_context.h"
#include "controller/store/segments/table_format.h"

namespace dyad {

struct PageUpdate {
  uint32_t page_index = 0;
  TablePage contents{};
};

class TablePages {
 public:
  TablePages(StoreContext& context, SegmentPool& pool, PageReader& reader,
             std::span<const BlockPointer> directory_pointers);

  bool is_loaded(uint32_t page_index) const;
  // Both wait, with a NamedWait, while a page is lost. One on abandoned drives becomes zeros.
  Task<> load_page(uint32_t page_index);
  Task<> load_all_pages();
  // Returns whether the page, or its directory, was on abandoned drives.
  bool is_lost(uint32_t page_index) const {
    return lost_page_indexes_.contains(page_index) ||
           lost_directory_indexes_.contains(page_index / directory_pointer_count);
  }
  bool has_lost_pages() const {
    return !lost_page_indexes_.empty() || !lost_directory_indexes_.empty();
  }
  void forget_lost_pages() {
    lost_page_indexes_.clear();
    lost_directory_indexes_.clear();
  }
  // The page must be loaded.
  const TablePage& get_page(uint32_t page_index) const;

  // `updates` are ascending. Their contents take effect in the callback in which the task ends.
  Task<> replace_pages(PageWriter& writer, std::span<const PageUpdate> updates);

  size_t get_directory_count() const { return directories_.size(); }
  std::vector<BlockPointer> list_directory_pointers() const;
  // These three need all pages loaded. Replacing the listed pages empties the segment.
  std::vector<uint32_t> list_pages_in_segment(SegmentId id) const;
  const absl::btree_map<SegmentId, uint32_t>& get_segment_page_counts() const {
    return segment_page_counts_;
  }
  uint64_t get_stored_page_count() const { return stored_page_count_; }

 private:
  struct Page {
    BlockPointer pointer;
    std::unique_ptr<TablePage> contents;  // Null if the pointer is, or until it is read.
    std::optional<uint32_t> page_index;   // Empty for a directory.
    bool is_requested = false;

    bool is_loaded() const { return pointer.is_null() || contents != nullptr; }
  };
  struct Directory {
    Page page;
    std::vector<Page> children;  // Empty until they are needed, and `page` is loaded.
  };

  Directory& expand_directory(uint32_t directory_index);
  // The reads continue if the caller is cancelled.
  Task<> load_pages(std::span<Page> pages, DriveCause cause);
  Task<> read_until_intact(std::vector<Page*> pages, DriveCause cause);
  void give_up_if_abandoned(Page& page);
  void set_page(Page& page, const BlockPointer& pointer, Bytes contents);
  void count_page(const BlockPointer& pointer, int32_t page_count);

  StoreContext& context_;
  SegmentPool& pool_;
  PageReader& reader_;
  std::deque<Directory> directories_;
  absl::btree_map<SegmentId, uint32_t> segment_page_counts_;
  uint64_t stored_page_count_ = 0;
  std::set<uint32_t> lost_page_indexes_;
  std::set<uint32_t> lost_directory_indexes_;
  TaskGroup reads_{context_.condition};
};

}  // namespace dyad
