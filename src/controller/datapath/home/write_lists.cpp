#include "controller/datapath/home/write_lists.h"

#include "common/base/checksum.h"

namespace dyad {

// Only the sectors of its first page_count pages are written.
struct WriteLists::StoredList {
  struct Page {
    uint32_t index_low;
    uint32_t index_high;
    uint32_t crc;
  };

  Bytes view_used_bytes() const {
    return view_struct(*this).first(offsetof(StoredList, pages) + page_count * sizeof(Page));
  }
  uint32_t compute_checksum(uint32_t seed) const {
    return compute_crc32c(view_used_bytes().subspan(sizeof(checksum)), seed);
  }

  uint32_t checksum;
  uint32_t page_count;
  Lsn last_lsn;
  std::array<Page, 254> pages;
  uint64_t reserved;
};

Lsn WriteLists::get_writable_lsn(Lsn submitted_lsn) const {
  const Lsn listed_lsn = std::max(listed_lsn_, submitted_lsn);
  return needs_replay_ || listed_lsn < home_.get_format().unjournaled_lsn
             ? listed_lsn
             : home_.get_log().get_commit_lsn();
}

void WriteLists::start_listing(const LogCursor& cursor, Lsn durable_lsn,
                               Callback<void(DriveStatus)> on_done) {
  if (is_idle() && !needs_replay_ && last_lsns_[next_drive_index_] <= durable_lsn) {
    runner_.start_task(home_.get_context(),
                       store_lists(std::make_unique<LogCursor>(cursor), durable_lsn),
                       std::move(on_done));
  }
}

Task<DriveStatus> WriteLists::store_lists(std::unique_ptr<LogCursor> cursor, Lsn durable_lsn) {
  static_assert(sizeof(StoredList) == write_list_bytes);
  HomeContext& context = home_.get_context();
  const DriveTarget& target = home_.get_metadata().get_io().get_target();
  CommandGroup commands(context, context.foreground_drives, target);
  const auto previous_last_lsns = last_lsns_;
  StoredList list{};
  // The other half of the lists is for the batch that commits meanwhile.
  for (uint32_t count = 0; count < drive_count / 2 && last_lsns_[next_drive_index_] <= durable_lsn;
       ++count) {
    fill_list(*cursor, list);
    if (list.page_count > 0) {
      commands.write(get_write_list_address(target.layout, next_drive_index_),
                     view_struct(list).first(round_up(list.view_used_bytes().size(), sector_bytes)),
                     Durability::force_unit_access);
      last_lsns_[next_drive_index_] = list.last_lsn;
      next_drive_index_ = (next_drive_index_ + 1) % drive_count;
    }
    if (list.last_lsn == home_.get_log().get_commit_lsn()) {
      break;
    }
    co_await context.sleep_for({});
  }
  // A drive that rejects its list must not stall records that it does not store.
  if (const DriveStatus status = co_await commands.wait_for_commands();
      status != DriveStatus::ok && status != DriveStatus::media_error) {
    last_lsns_ = previous_last_lsns;
    co_return status;
  }
  listed_lsn_ = list.last_lsn;
  co_return DriveStatus::ok;
}

void WriteLists::fill_list(LogCursor& cursor, StoredList& list) const {
  const VolumeLog& log = home_.get_log();
  list = {.last_lsn = log.get_commit_lsn()};
  for (size_t count = 0; cursor.get_next() != nullptr; ++count, cursor.advance()) {
    const RecordDescriptor& descriptor = cursor.get_next()->descriptor;
    if (count == list.pages.size() || descriptor.lsn > list.last_lsn) {
      list.last_lsn = std::min<Lsn>(list.last_lsn, descriptor.lsn - 1);
      break;
    }
    if (!descriptor.has_sectors() || descriptor.sector_count != sectors_per_page) {
      continue;  // A partial page gets an intent entry instead.
    }
    uint32_t crc = descriptor.argument;
    if (descriptor.kind == RecordKind::pattern) {
      charge_work(page_copy_cost);
      PageBuffer page;
      log.copy_sectors(*cursor.get_next(), 0, page);
      crc = compute_crc32c(page);
    }
    const uint64_t index = descriptor.page_index;
    list.pages[list.page_count++] = {static_cast<uint32_t>(index),
                                     static_cast<uint32_t>(index >> 32), crc};
  }
  list.checksum = list.compute_checksum(home_.get_format().checksum_seed);
}

Task<DriveStatus> WriteLists::replay_lists() {
  const DriveStatus status = co_await home_.run_locked(home_.get_pages(), replay_locked_lists());
  needs_replay_ = has_replay_failed_ = status != DriveStatus::ok;
  co_return status;
}

// The lists move when the metadata grows, which always appends an extent.
Task<DriveStatus> WriteLists::replay_locked_lists() {
  const std::vector<Extent> extents = home_.get_format().metadata_extents;
  VolumeLayout layout;
  DriveStatus status = DriveStatus::ok;
  for (const Extent& extent : extents) {
    layout.extents.push_back(extent);
    status = combine_statuses(status, co_await replay_lists_in(layout));
  }
  co_return status;
}

Task<DriveStatus> WriteLists::replay_lists_in(const VolumeLayout& layout) {
  HomeContext& context = home_.get_context();
  const DriveTarget& target = home_.get_metadata().get_io().get_target();
  std::vector<StoredList> lists(drive_count);
  CommandGroup commands(context, context.foreground_drives, target);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    commands.read(get_write_list_address(layout, drive_index),
                  std::as_writable_bytes(std::span(&lists[drive_index], 1)));
  }
  DriveStatus status = co_await commands.wait_for_commands();
  for (const StoredList& list : lists) {
    if (list.page_count > list.pages.size() ||
        list.checksum != list.compute_checksum(home_.get_format().checksum_seed) ||
        list.last_lsn <= home_.get_log().get_checkpoint_lsn()) {
      continue;
    }
    std::map<uint64_t, uint32_t> crcs_by_page_index;
    for (uint32_t count = 1; count <= list.page_count; ++count) {
      const StoredList::Page& page = list.pages[count - 1];
      crcs_by_page_index[uint64_t{page.index_high} << 32 | page.index_low] = page.crc;
      if (count % HomePages::max_page_count == 0 || count == list.page_count) {
        status = combine_statuses(status, co_await adopt_pages(crcs_by_page_index));
        crcs_by_page_index.clear();
      }
    }
  }
  co_return status;
}

Task<DriveStatus> WriteLists::adopt_pages(const std::map<uint64_t, uint32_t>& crcs_by_page_index) {
  std::vector<uint64_t> page_indices;
  page_indices.reserve(crcs_by_page_index.size());
  for (const auto& [page_index, crc] : crcs_by_page_index) {
    page_indices.push_back(page_index);
  }
  HomePages home_pages(home_, page_indices);
  AWAIT_OR_RETURN(home_pages.read_pages());

  PageMetadata& metadata = home_.get_metadata();
  HomeContext& context = home_.get_context();
  CommandGroup commands(context, context.background_drives, home_.get_target());
  std::vector<EntryUpdate> entries;
  DriveStatus status = DriveStatus::ok;
  for (const HomePages::Page& page : home_pages.get_pages()) {
    const uint32_t crc = crcs_by_page_index.at(page.index);
    if (page.is_unreadable()) {
      status = DriveStatus::media_error;
    } else if (has_entry(page.state) && compute_crc32c(page.data) == crc) {
      // The interrupted batch may not have flushed it, or stored its entry in only one copy.
      commands.write(page.index * page_bytes, page.data, Durability::force_unit_access);
      entries.push_back(
          {page.index, metadata.get_checksums().make_entry(page.index, page.data, crc)});
    }
  }
  AWAIT_OR_RETURN(commands.wait_for_commands());
  AWAIT_OR_RETURN(metadata.store_checksums(entries));
  co_return status;
}

}  // namespace dyad
