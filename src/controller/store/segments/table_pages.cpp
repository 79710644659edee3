#include "controller/store/segments/table_pages.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {
namespace {

constexpr size_t load_batch_page_count = 32;
constexpr Duration lost_page_retry_delay = 1s;
constexpr TablePage zero_table_page{};

}  // namespace

TablePages::TablePages(StoreContext& context, SegmentPool& pool, PageReader& reader,
                       std::span<const BlockPointer> directory_pointers)
    : context_(context), pool_(pool), reader_(reader) {
  for (const BlockPointer& pointer : directory_pointers) {
    directories_.emplace_back().page.pointer = pointer;
    count_page(pointer, 1);
  }
}

bool TablePages::is_loaded(uint32_t page_index) const {
  if (page_index / directory_pointer_count >= directories_.size()) {
    return true;
  }
  const Directory& directory = directories_[page_index / directory_pointer_count];
  return directory.children.empty()
             ? directory.page.pointer.is_null()
             : directory.children[page_index % directory_pointer_count].is_loaded();
}

Task<> TablePages::load_page(uint32_t page_index) {
  if (is_loaded(page_index)) {
    co_return;
  }
  const uint32_t directory_index = page_index / directory_pointer_count;
  co_await load_pages({&directories_[directory_index].page, 1}, DriveCause::root);
  Page& page = expand_directory(directory_index).children[page_index % directory_pointer_count];
  co_await load_pages({&page, 1}, DriveCause::root);
}

// No host waits for these reads, so they have the collector's priority.
Task<> TablePages::load_all_pages() {
  for (uint32_t index = 0; index < directories_.size(); ++index) {
    co_await load_pages({&directories_[index].page, 1}, DriveCause::collection);
    const std::span<Page> children = expand_directory(index).children;
    for (size_t offset = 0; offset < children.size(); offset += load_batch_page_count) {
      co_await load_pages(children.subspan(offset, load_batch_page_count), DriveCause::collection);
    }
  }
}

const TablePage& TablePages::get_page(uint32_t page_index) const {
  DCHECK(is_loaded(page_index));
  if (page_index / directory_pointer_count >= directories_.size()) {
    return zero_table_page;
  }
  const std::vector<Page>& children = directories_[page_index / directory_pointer_count].children;
  const TablePage* contents =
      children.empty() ? nullptr : children[page_index % directory_pointer_count].contents.get();
  return contents != nullptr ? *contents : zero_table_page;
}

Task<> TablePages::replace_pages(PageWriter& writer, std::span<const PageUpdate> updates) {
  PageBatch pages(updates.size());
  for (const PageUpdate& update : updates) {
    std::ranges::copy(update.contents, pages.add_page({.block_index = update.page_index}).begin());
  }
  co_await writer.write_batch(pages);

  PageBatch directory_pages(updates.size());
  MutableBytes directory_page;
  for (size_t index = 0; index < updates.size(); ++index) {
    const uint32_t directory_index = updates[index].page_index / directory_pointer_count;
    const MapKey key{.block_index = directory_index, .version_id = 1};
    if (directory_pages.empty() || directory_pages.get_keys().back() != key) {
      const Page& old_page = expand_directory(directory_index).page;
      directory_page = directory_pages.add_page(key);
      std::ranges::copy(old_page.contents ? *old_page.contents : zero_table_page,
                        directory_page.begin());
    }
    std::ranges::copy(view_struct(pages.get_pointer(index)),
                      &directory_page[updates[index].page_index % directory_pointer_count *
                                      sizeof(BlockPointer)]);
  }
  co_await writer.write_batch(directory_pages);

  for (size_t index = 0; index < updates.size(); ++index) {
    const uint32_t page_index = updates[index].page_index;
    set_page(directories_[page_index / directory_pointer_count]
                 .children[page_index % directory_pointer_count],
             pages.get_pointer(index), updates[index].contents);
  }
  for (size_t index = 0; index < directory_pages.size(); ++index) {
    set_page(directories_[directory_pages.get_key(index).block_index].page,
             directory_pages.get_pointer(index), directory_pages.get_pages(index, 1));
  }
}

std::vector<BlockPointer> TablePages::list_directory_pointers() const {
  std::vector<BlockPointer> pointers;
  pointers.reserve(directories_.size());
  for (const Directory& directory : directories_) {
    pointers.push_back(directory.page.pointer);
  }
  return pointers;
}

std::vector<uint32_t> TablePages::list_pages_in_segment(SegmentId id) const {
  std::vector<uint32_t> page_indexes;
  for (const Directory& directory : directories_) {
    // A directory is rewritten with any of its children.
    bool must_move_directory = directory.page.pointer.address.segment_id == id;
    for (const Page& child : directory.children) {
      if (std::exchange(must_move_directory, false) || child.pointer.address.segment_id == id) {
        page_indexes.push_back(*child.page_index);
      }
    }
  }
  return page_indexes;
}

TablePages::Directory& TablePages::expand_directory(uint32_t directory_index) {
  directories_.resize(std::max<size_t>(directories_.size(), directory_index + 1));
  Directory& directory = directories_[directory_index];
  CHECK(directory.page.is_loaded());
  if (directory.children.empty()) {
    const TablePage& page = directory.page.contents ? *directory.page.contents : zero_table_page;
    directory.children.resize(directory_pointer_count);
    for (uint32_t index = 0; index < directory_pointer_count; ++index) {
      Page& child = directory.children[index];
      child.pointer = get_element<BlockPointer>(page, index);
      child.page_index = directory_index * directory_pointer_count + index;
      count_page(child.pointer, 1);
    }
  }
  return directory;
}

Task<> TablePages::load_pages(std::span<Page> pages, DriveCause cause) {
  std::vector<Page*> unread_pages;
  for (Page& page : pages) {
    if (!page.is_loaded() && !std::exchange(page.is_requested, true)) {
      unread_pages.push_back(&page);
    }
  }
  if (!unread_pages.empty()) {
    reads_.spawn(read_until_intact(std::move(unread_pages), cause));
  }
  co_await context_.condition.wait_until(
      [&] { return std::ranges::all_of(pages, &Page::is_loaded); });
}

Task<> TablePages::read_until_intact(std::vector<Page*> pages, DriveCause cause) {
  std::optional<NamedWait> wait;
  std::vector<TablePage> buffers(pages.size());
  for (;;) {
    std::vector<PageRead> reads;
    for (size_t index = 0; index < pages.size(); ++index) {
      // The root has every segment of the table. A pointer to another one would wait for itself.
      const BlockPointer& pointer = pages[index]->pointer;
      reads.push_back(
          {pool_.is_loaded(pointer.address.segment_id) ? pointer : BlockPointer{}, buffers[index]});
    }
    co_await reader_.read_pages(reads, cause);
    for (size_t index = 0; index < pages.size(); ++index) {
      Page& page = *pages[index];
      if (!reads[index].is_lost &&
          (!page.page_index || is_table_page_well_formed(*page.page_index, buffers[index]))) {
        page.contents = std::make_unique<TablePage>(buffers[index]);
        charge_work(page_copy_cost);
      } else if (reads[index].is_lost) {
        give_up_if_abandoned(page);
      }
    }
    context_.condition.notify();
    std::erase_if(pages, std::mem_fn(&Page::is_loaded));
    if (pages.empty()) {
      co_return;
    }
    wait.emplace(context_, WaitCause::damaged_metadata);
    co_await context_.condition.sleep_for(lost_page_retry_delay);
  }
}

void TablePages::give_up_if_abandoned(Page& page) {
  const SegmentId id = page.pointer.address.segment_id;
  const std::optional<SegmentLayout> layout =
      pool_.is_loaded(id) ? pool_.find_layout(id) : std::nullopt;
  if (!layout || !is_abandoned(context_, *layout)) {
    return;
  }
  log_error("partition {}: a page of the segment table is lost, with the segments that it lists",
            context_.assignment.id);
  page.contents = std::make_unique<TablePage>();
  if (page.page_index) {
    lost_page_indexes_.insert(*page.page_index);
  }
  for (uint32_t index = 0; index < directories_.size(); ++index) {
    if (&directories_[index].page == &page) {
      lost_directory_indexes_.insert(index);
    }
  }
}

void TablePages::set_page(Page& page, const BlockPointer& pointer, Bytes contents) {
  count_page(page.pointer, -1);
  count_page(pointer, 1);
  page.pointer = pointer;
  page.contents = std::make_unique_for_overwrite<TablePage>();
  std::ranges::copy(contents, page.contents->begin());
  charge_work(page_copy_cost);
}

void TablePages::count_page(const BlockPointer& pointer, int32_t page_count) {
  if (pointer.is_null()) {
    return;
  }
  const SegmentId id = pointer.address.segment_id;
  stored_page_count_ += page_count;
  segment_page_counts_[id] += page_count;
  if (segment_page_counts_[id] == 0) {
    segment_page_counts_.erase(id);
  }
}

}  // namespace dyad
