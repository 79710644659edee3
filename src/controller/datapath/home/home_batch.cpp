#include "controller/datapath/home/home_batch.h"

#include "common/base/work_meter.h"
#include "controller/datapath/home/home_maintenance.h"

namespace dyad {
namespace {

// Larger batches share more table writes, and hold their cache frames for longer.
constexpr size_t max_batch_page_count = 4096;
constexpr size_t max_batch_discard_count = 256;
// The checkpoint waits for the entries of discarded pages, so larger discards get none.
constexpr uint64_t max_discard_entry_count = 64 * mib / page_bytes;
constexpr size_t slice_discard_entry_count = 256;
// A batch may always take the minimum, whatever the shard's other batches hold.
constexpr size_t min_partial_page_count = 8;
constexpr size_t max_shard_partial_page_count = 1024;

void append_discard_entries(std::span<const StateRun> runs, const PageChecksums& checksums,
                            std::vector<EntryUpdate>& entries) {
  for (const StateRun& run : runs) {
    for (uint64_t index = run.pages.first;
         run.state == PageState::discarded && index < run.pages.end; ++index) {
      charge_work(page_copy_cost);
      entries.push_back({index, checksums.make_zero_entry(index)});
    }
  }
}

}  // namespace

HomeBatch::HomeBatch(HomeStore& home)
    : home_(home),
      context_(home.get_context()),
      discard_state_(home.has_metadata() ? PageState::discarded : PageState::unverified) {
  home_.batches_.push_back(this);
}

HomeBatch::~HomeBatch() {
  context_.partial_page_count -= partial_pages_.size();
  std::erase(home_.batches_, this);
  home_.note_ended_write();
}

bool HomeBatch::is_full() const {
  return entries_.size() >= max_batch_page_count || discards_.size() >= max_batch_discard_count ||
         (partial_pages_.size() >= min_partial_page_count &&
          context_.partial_page_count >= max_shard_partial_page_count);
}

bool HomeBatch::overlaps(PageRange pages) const {
  return partial_pages_.lower_bound(pages.first) != partial_pages_.lower_bound(pages.end) ||
         std::ranges::any_of(discards_, [&](PageRange other) { return pages.overlaps(other); }) ||
         std::ranges::any_of(entries_, [&](const EntryUpdate& update) {
           return pages.contains(update.page_index);
         });
}

void HomeBatch::add_whole_page(uint64_t page_index, Bytes page, uint32_t page_crc) {
  DCHECK(!home_.is_locked({page_index, page_index + 1}));
  home_.note_change({page_index, page_index + 1});
  entries_.push_back(
      {page_index, home_.get_metadata().get_checksums().make_entry(page_index, page, page_crc)});
}

PartialPage& HomeBatch::add_partial_page(uint64_t page_index) {
  DCHECK(!has_partial_page(page_index) && !home_.is_locked({page_index, page_index + 1}));
  ++context_.partial_page_count;
  PartialPage& page = partial_pages_[page_index];
  // No host can write the sectors past the volume's end, so they must never be lost.
  const uint64_t used_bytes = home_.get_target().size_bytes - page_index * page_bytes;
  page.is_short = used_bytes < page_bytes;
  if (page.is_short) {
    page.covered_sectors = all_sectors & ~make_sector_mask(0, used_bytes / sector_bytes);
  }
  return page;
}

void HomeBatch::add_discard(PageRange pages) {
  DCHECK(!home_.is_locked(pages));
  discards_.push_back(pages);
}

Task<DriveStatus> HomeBatch::commit(uint64_t write_loss_count) {
  if (!discards_.empty()) {
    AWAIT_OR_RETURN(store_discards());
  }
  if (has_partial_pages()) {
    AWAIT_OR_RETURN(store_covered_page_intents());
    AWAIT_OR_RETURN(write_partial_pages());
  }
  CommandGroup commands(context_, context_.background_drives, home_.get_target());
  AWAIT_OR_RETURN(commands.flush(write_loss_count));
  if (!entries_.empty()) {
    AWAIT_OR_RETURN(store_final_entries());
  }
  co_return DriveStatus::ok;
}

Task<DriveStatus> HomeBatch::store_discards() {
  std::ranges::sort(discards_, {}, &PageRange::first);
  std::vector<StateRun> changes;
  for (const PageRange pages : discards_) {
    append_run(changes, {pages, discard_state_});
  }
  changes = split_root_slot_changes(changes);
  const DriveStatus status = co_await home_.get_metadata().store_states(changes);
  // After a failure, some of the states may have been stored.
  for (const StateRun& change : changes) {
    home_.get_lost_pages().remove_pages(change.pages);
    if (!needs_deallocation()) {
      home_.get_maintenance().reclaim_pages(change.pages);
    }
  }
  if (status != DriveStatus::ok || needs_deallocation()) {
    co_return status;
  }
  // The map alone completes a discard, which may be what ends a stall on a failed drive.
  const DriveStatus entry_status = co_await store_discard_entries(changes);
  co_return entry_status == DriveStatus::media_error ? DriveStatus::ok : entry_status;
}

// Gives discarded pages the entries of zeros. If only one copy of their node can be read later, the
// entries show whether it has missed this discard, or a write after it.
Task<DriveStatus> HomeBatch::store_discard_entries(std::span<const StateRun> changes) {
  PageMetadata& metadata = home_.get_metadata();
  std::vector<EntryUpdate> entries;
  uint64_t remaining_count = max_discard_entry_count;
  for (const StateRun& change : changes) {
    PageRange pages = change.pages.size() <= remaining_count ? change.pages : PageRange();
    remaining_count -= pages.size();
    for (std::vector<StateRun> runs; !pages.empty(); pages.first = runs.back().pages.end) {
      AWAIT_OR_RETURN(metadata.load_runs(
          pages.intersect({pages.first, pages.first + slice_discard_entry_count}), runs));
      const size_t slice_index = entries.size() / slice_discard_entry_count;
      append_discard_entries(runs, metadata.get_checksums(), entries);
      if (entries.size() / slice_discard_entry_count > slice_index) {
        co_await context_.sleep_for({});
      }
    }
  }
  co_return co_await metadata.store_entries(entries);
}

// A page that several records cover needs an intent entry only if a recovery can drop them, or if a
// resize can add sectors to it.
Task<DriveStatus> HomeBatch::store_covered_page_intents() {
  const bool can_drop_records =
      home_.get_format().unjournaled_lsn > home_.get_log().get_checkpoint_lsn();
  PageMetadata& metadata = home_.get_metadata();
  std::vector<EntryUpdate> intents;
  for (const auto& [index, page] : partial_pages_) {
    if ((can_drop_records || page.is_short) && page.covered_sectors == all_sectors &&
        !home_.get_lost_pages().overlaps({index, index + 1})) {
      intents.push_back(
          {index, metadata.get_checksums().make_entry(index, {}, all_sectors & ~page.lost_sectors,
                                                      page.lost_sectors)});
    }
  }
  co_return co_await metadata.store_entries(intents);
}

Task<DriveStatus> HomeBatch::write_partial_pages() {
  const PageChecksums& checksums = home_.get_metadata().get_checksums();
  CommandGroup commands(context_, context_.background_drives, home_.get_target());
  for (auto next = partial_pages_.begin(); next != partial_pages_.end();) {
    auto slice_end = next;
    std::vector<uint64_t> incomplete_indices;
    for (size_t count = 0; count < HomePages::max_page_count && slice_end != partial_pages_.end();
         ++count, ++slice_end) {
      if (slice_end->second.covered_sectors != all_sectors) {
        incomplete_indices.push_back(slice_end->first);
      }
    }
    AWAIT_OR_RETURN(merge_home_sectors(incomplete_indices));

    for (; next != slice_end; ++next) {
      const uint64_t page_index = next->first;
      const PartialPage& page = next->second;
      write_covered_sectors(commands, page_index);
      entries_.push_back(
          {page_index, checksums.make_entry(page_index, page.data, 0, page.lost_sectors)});
    }
    AWAIT_OR_RETURN(commands.wait_for_commands());
  }
  co_return DriveStatus::ok;
}

// Completes partial pages from the home area, and stores their intent entries.
Task<DriveStatus> HomeBatch::merge_home_sectors(std::span<const uint64_t> page_indices) {
  PageMetadata& metadata = home_.get_metadata();
  HomePages home_pages(home_, page_indices);
  AWAIT_OR_RETURN(home_pages.read_pages());

  if (std::ranges::any_of(home_pages.get_pages(), &HomePages::Page::is_unreadable)) {
    for (const HomePages::Page& stored : home_pages.get_pages()) {
      AWAIT_OR_RETURN(clear_bad_sectors(stored));
    }
    co_return DriveStatus::media_error;
  }

  std::vector<EntryUpdate> intents;
  for (const HomePages::Page& stored : home_pages.get_pages()) {
    PartialPage& page = partial_pages_.at(stored.index);
    const PageVerdict& verdict = stored.verdict;
    if (has_entry(stored.state)) {
      const SectorMask unverified_sectors =
          (verdict.unverified_sectors | page.covered_sectors) & ~verdict.lost_sectors;
      intents.push_back(
          {stored.index, metadata.get_checksums().make_entry(
                             stored.index, stored.data, unverified_sectors, verdict.lost_sectors)});
    }
    const SectorMask merged_sectors = all_sectors & ~page.covered_sectors & ~verdict.lost_sectors;
    visit_sector_runs(merged_sectors, [&](size_t offset, size_t length_bytes) {
      std::memcpy(&page.data[offset], &stored.data[offset], length_bytes);
    });
    page.lost_sectors |= verdict.lost_sectors & ~page.covered_sectors;
    page.covered_sectors |= merged_sectors;
  }
  co_return co_await metadata.store_entries(intents);
}

// Lets the next attempt read the page, if its table sector is bad or its records cover its bad
// sectors. Any other unreadable sector may still return, so the records wait for it.
Task<DriveStatus> HomeBatch::clear_bad_sectors(const HomePages::Page& stored) {
  PageMetadata& metadata = home_.get_metadata();
  if (stored.is_entry_unreadable) {
    co_await metadata.get_io().clear_bad_table_sector(metadata.get_entry_address(stored.index));
  }
  if (!stored.is_data_unreadable) {
    co_return DriveStatus::ok;
  }
  const PartialPage& page = partial_pages_.at(stored.index);
  const StoredBlock block{StoredBlock::data, stored.index * page_bytes};
  CommandGroup commands(context_, context_.background_drives, home_.get_target());
  visit_sector_runs(all_sectors & ~page.covered_sectors, [&](size_t offset, size_t length_bytes) {
    commands.read(block.offset_bytes + offset, stored.data.subspan(offset, length_bytes));
  });
  const DriveStatus status = co_await commands.wait_for_commands();
  if (status == DriveStatus::media_error) {
    unreadable_page_index_ = stored.index;
  }
  BadSectorDetector& bad_sectors = metadata.get_io().get_bad_sectors();
  if (status != DriveStatus::ok || !bad_sectors.confirm_bad_block(block)) {
    co_return status;
  }
  bad_sectors.forget_block(block);
  write_covered_sectors(commands, stored.index);
  co_return co_await commands.wait_for_commands();
}

void HomeBatch::write_covered_sectors(CommandGroup& commands, uint64_t page_index) {
  const PartialPage& page = partial_pages_.at(page_index);
  home_.note_change({page_index, page_index + 1});
  visit_sector_runs(page.covered_sectors, [&](size_t offset, size_t length_bytes) {
    commands.write(page_index * page_bytes + offset, {&page.data[offset], length_bytes},
                   Durability::volatile_cache);
  });
}

Task<DriveStatus> HomeBatch::write_through(Bytes data) {
  const PageRange pages{entries_.front().page_index, entries_.back().page_index + 1};
  AWAIT_OR_RETURN(store_write_through_intents(pages));
  CommandGroup commands(context_, context_.foreground_drives, home_.get_target());
  commands.write(pages.first * page_bytes, data, Durability::force_unit_access);
  AWAIT_OR_RETURN(commands.wait_for_commands());
  co_return co_await store_final_entries();
}

Task<DriveStatus> HomeBatch::store_write_through_intents(PageRange pages) {
  PageMetadata& metadata = home_.get_metadata();
  std::vector<EntryUpdate> intents;
  for (std::vector<StateRun> runs; !pages.empty(); pages.first = runs.back().pages.end) {
    AWAIT_OR_RETURN(metadata.load_runs(pages, runs));
    for (const StateRun& run : runs) {
      // An intent entry would make lost sectors readable, so such a write needs a record.
      if (run.state == PageState::damaged || home_.get_lost_pages().overlaps(run.pages)) {
        co_return DriveStatus::media_error;
      }
      for (uint64_t index = run.pages.first; has_entry(run.state) && index < run.pages.end;
           ++index) {
        intents.push_back({index, metadata.get_checksums().make_entry(index, {}, all_sectors, 0)});
      }
    }
  }
  // Without the first copy, the second can only cause a media error in an interrupted write.
  // Writing it too would exceed the drives' rate under the reference load.
  co_return co_await metadata.store_entries(intents, CopySelection::first_table_copy);
}

Task<DriveStatus> HomeBatch::store_final_entries() {
  AWAIT_OR_RETURN(home_.get_metadata().store_checksums(entries_));
  for (const EntryUpdate& update : entries_) {
    home_.get_lost_pages().update_page(update.page_index, update.entry.lost_sectors != 0);
  }
  co_return DriveStatus::ok;
}

}  // namespace dyad
