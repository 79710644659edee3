#include "controller/datapath/home/home_pages.h"

namespace dyad {
namespace {

bool has_stored_data(const HomePages::Page& page) {
  return page.state == PageState::unverified || has_entry(page.state);
}

}  // namespace

HomePages::HomePages(HomeStore& home, std::span<const uint64_t> page_indices)
    : home_(home),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(page_indices.size() * page_bytes)) {
  for (const uint64_t index : page_indices) {
    pages_.push_back({.index = index, .data = {&buffer_[pages_.size() * page_bytes], page_bytes}});
  }
}

Task<DriveStatus> HomePages::read_pages() {
  PageMetadata& metadata = home_.get_metadata();
  co_await home_.get_context().wait_until([&] { return metadata.can_start_slice(); });
  AWAIT_OR_RETURN(load_states());
  std::vector<SectorPin> tables;
  for (const Page& page : pages_) {
    if (has_entry(page.state)) {
      tables.push_back(metadata.get_io().load_table_sector(metadata.get_entry_address(page.index)));
    }
  }
  AWAIT_OR_RETURN(read_data());
  co_await metadata.get_io().wait_for_loads(tables);

  auto next_table = tables.begin();
  for (Page& page : pages_) {
    const SectorPin table = has_entry(page.state) ? std::move(*next_table++) : SectorPin();
    page.is_entry_unreadable = table && table->is_unreadable();
    if (page.is_unreadable()) {
      continue;
    }
    if (table && table->state != SectorState::ready) {
      co_return table->status;
    }
    page.verdict = metadata.verify_page(page.index, page.state, table, page.data);
  }
  co_return DriveStatus::ok;
}

Task<DriveStatus> HomePages::load_states() {
  MetadataIo& io = home_.get_metadata().get_io();
  std::vector<MapPath> paths(pages_.size());
  for (size_t index = 0; index < pages_.size(); ++index) {
    paths[index].walk_to_page(io, pages_[index].index);  // The missing nodes load in parallel.
  }
  for (size_t index = 0; index < pages_.size(); ++index) {
    MapPath& path = paths[index];
    Page& page = pages_[index];
    co_await home_.get_context().wait_until(
        [&] { return path.walk_to_page(io, page.index) != SectorState::loading; });
    if (path.get_status() != DriveStatus::ok) {
      co_return path.get_status();
    }
    page.state = path.get_state(page.index);
  }
  co_return DriveStatus::ok;
}

Task<DriveStatus> HomePages::read_data() {
  HomeContext& context = home_.get_context();
  CommandGroup commands(context, context.background_drives, home_.get_target());
  for (size_t first = 0, end = 0; first < pages_.size(); first = std::max(end, first + 1)) {
    end = first;
    while (end < pages_.size() && has_stored_data(pages_[end]) &&
           pages_[end].index - pages_[first].index == end - first) {
      ++end;
    }
    commands.read(pages_[first].index * page_bytes,
                  {pages_[first].data.data(), (end - first) * page_bytes});
  }
  if (const DriveStatus status = co_await commands.wait_for_commands();
      status != DriveStatus::media_error) {
    co_return status;
  }
  for (Page& page : pages_) {
    commands.read(page.index * page_bytes, has_stored_data(page) ? page.data : MutableBytes());
    const DriveStatus status = co_await commands.wait_for_commands();
    page.is_data_unreadable = status == DriveStatus::media_error;
    if (status != DriveStatus::ok && !page.is_data_unreadable) {
      co_return status;
    }
  }
  co_return DriveStatus::ok;
}

bool confirm_bad_page(HomeStore& home, const HomePages::Page& page) {
  PageMetadata& metadata = home.get_metadata();
  const uint64_t table_address = round_down(metadata.get_entry_address(page.index), sector_bytes);
  return metadata.get_io().get_bad_sectors().confirm_bad_block(
      page.is_data_unreadable ? StoredBlock{StoredBlock::data, page.index * page_bytes}
                              : StoredBlock{StoredBlock::metadata, table_address});
}

}  // namespace dyad
