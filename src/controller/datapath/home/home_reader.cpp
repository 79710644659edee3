#include "controller/datapath/home/home_reader.h"

#include "common/base/check.h"

#include "controller/datapath/home/home_maintenance.h"
#include "controller/datapath/home/write_lists.h"

namespace dyad {
namespace {

ReadOutcome to_read_outcome(DriveStatus status) {
  if (status == DriveStatus::ok) {
    return ReadOutcome::ok;
  }
  return status == DriveStatus::media_error ? ReadOutcome::lost : ReadOutcome::unavailable;
}

// Unless the drives could not read the sector, the next attempt loads it again.
ReadOutcome get_failure_outcome(const MetadataSector& sector) {
  return sector.is_unreadable() ? ReadOutcome::lost : ReadOutcome::raced;
}

size_t count_pages(const MapPath& path, PageRange pages, bool (*is_counted)(PageState)) {
  size_t count = 0;
  for (uint64_t page_index = pages.first; page_index < pages.end; ++page_index) {
    count += is_counted(path.get_state(page_index)) ? 1 : 0;
  }
  return count;
}

// The unreadable copy of a node may list a later write, so the entry or the drive's data must
// confirm the zeros.
// A discarded page normally has data, so it is trusted if both copies of its own node agree.
bool needs_zero_confirmation(const MapPath& path, PageState state) {
  return state == PageState::discarded ? path.get_last_sector().has_unreadable_copy
                                       : state == PageState::zero && path.may_be_stale();
}

// The images of the nodes have the state `damaged` before the drives do.
PageState get_durable_state(const MapPath& path, PageState state) {
  return state == PageState::damaged && path.has_pending_write() ? PageState::checksummed : state;
}

uint64_t get_chunk_bytes(const VolumeLayout& layout, uint64_t offset_bytes, uint64_t length_bytes) {
  if (offset_bytes % page_bytes != 0 || length_bytes < page_bytes) {
    return std::min(length_bytes, page_bytes - offset_bytes % page_bytes);
  }
  constexpr uint64_t leaf_bytes = uint64_t{map_fanout} * page_bytes;
  return std::min({round_down(length_bytes, page_bytes), leaf_bytes - offset_bytes % leaf_bytes,
                   stripe_unit_bytes - layout.get_home_address(offset_bytes) % stripe_unit_bytes});
}

}  // namespace

HomeReader::HomeReader(HomeStore& home, StoreReadHandler& handler)
    : home_(home),
      handler_(handler),
      port_(home.get_context().foreground_drives, home.get_target(), *this) {
  home_.readers_.push_back(this);
}

HomeReader::~HomeReader() { std::erase(home_.readers_, this); }

uint32_t HomeReader::read(uint64_t offset_bytes, MutableBytes destination, uint64_t tag) {
  if (!home_.has_metadata()) {
    return port_.read_into(port_.get_layout().get_home_address(offset_bytes), destination, tag);
  }
  uint32_t chunk_count = 0;
  while (!destination.empty()) {
    const uint64_t chunk_bytes =
        get_chunk_bytes(port_.get_layout(), offset_bytes, destination.size());
    chunk_count += start_chunk(offset_bytes, destination.first(chunk_bytes), tag) ? 1 : 0;
    offset_bytes += chunk_bytes;
    destination = destination.subspan(chunk_bytes);
  }
  return chunk_count;
}

void HomeReader::cancel_reads() {
  port_.cancel_completions();
  for (ChunkList* chunks : {&awaiting_data_, &awaiting_metadata_}) {
    while (!chunks->empty()) {
      release_chunk(chunks->pop_front());
    }
  }
}

// Returns false if the chunk is complete without a drive command.
bool HomeReader::start_chunk(uint64_t offset_bytes, MutableBytes destination, uint64_t tag) {
  const uint32_t index = chunks_.allocate();
  Chunk& chunk = chunks_[index];
  chunk.pages = {offset_bytes / page_bytes,
                 divide_round_up(offset_bytes + destination.size(), page_bytes)};
  chunk.index = index;
  chunk.tag = tag;
  chunk.offset_bytes = offset_bytes;
  chunk.destination = destination;
  chunk.is_raced = false;

  PageMetadata& metadata = home_.get_metadata();
  const bool are_states_known =
      chunk.path.walk_to_page(metadata.get_io(), chunk.pages.first) == SectorState::ready;
  if (are_states_known &&
      count_pages(chunk.path, chunk.pages, reads_as_zeros) == chunk.pages.size()) {
    std::memset(destination.data(), 0, destination.size());
    release_chunk(chunk);
    return false;
  }
  if (!are_states_known || count_pages(chunk.path, chunk.pages, has_entry) > 0) {
    chunk.table =
        metadata.get_io().load_table_sector(metadata.get_entry_address(chunk.pages.first));
  }
  if (chunk.is_partial() && chunk.page_buffer == nullptr) {
    chunk.page_buffer = std::make_unique<PageBuffer>();
  }
  awaiting_data_.push_back(chunk);
  port_.read_into(port_.get_layout().get_home_address(chunk.pages.first * page_bytes),
                  chunk.get_buffer(), uint64_t{index} * 2 + 1);
  return true;
}

void HomeReader::release_chunk(Chunk& chunk) {
  chunk.path = {};
  chunk.table = {};
  chunks_.release(chunk.index);
}

void HomeReader::note_change(PageRange pages) {
  for (const ChunkList* chunks : {&awaiting_data_, &awaiting_metadata_}) {
    for (Chunk* chunk = chunks->front(); chunk != nullptr; chunk = chunk->next) {
      chunk->is_raced |= chunk->pages.overlaps(pages);
    }
  }
}

void HomeReader::resume_reads() {
  for (Chunk* next = awaiting_metadata_.front(); next != nullptr;) {
    resume_chunk(*std::exchange(next, next->next));
  }
}

void HomeReader::resume_chunk(Chunk& chunk) {
  if (const auto outcome = verify_chunk(chunk)) {
    release_chunk(awaiting_metadata_.erase(chunk));
    handler_.on_store_read(chunk.tag, *outcome);
  }
}

// Returns nullopt while a sector of metadata is being loaded.
std::optional<ReadOutcome> HomeReader::verify_chunk(Chunk& chunk) {
  if (!home_.has_metadata()) {
    return ReadOutcome::raced;
  }
  PageMetadata& metadata = home_.get_metadata();
  chunk.path.walk_to_page(metadata.get_io(), chunk.pages.first);
  const MetadataSector* sector = &chunk.path.get_last_sector();
  const bool needs_entries =
      sector->state < SectorState::loading && count_pages(chunk.path, chunk.pages, has_entry) > 0;
  if (needs_entries || sector->has_unreadable_copy) {
    if (!chunk.table) {
      chunk.table =
          metadata.get_io().load_table_sector(metadata.get_entry_address(chunk.pages.first));
    }
    sector = needs_entries || chunk.table->state == SectorState::loading ? &*chunk.table : sector;
  }
  if (sector->state == SectorState::loading) {
    return std::nullopt;
  }
  return sector->state == SectorState::failed ? get_failure_outcome(*sector) : verify_pages(chunk);
}

ReadOutcome HomeReader::verify_pages(const Chunk& chunk) {
  PageMetadata& metadata = home_.get_metadata();
  const size_t skipped_bytes = chunk.offset_bytes % page_bytes;
  const SectorMask requested_sectors =
      chunk.is_partial()
          ? make_sector_mask(skipped_bytes / sector_bytes, chunk.destination.size() / sector_bytes)
          : all_sectors;
  ReadOutcome outcome = ReadOutcome::ok;
  for (uint64_t page_index = chunk.pages.first; page_index < chunk.pages.end; ++page_index) {
    const MutableBytes page =
        chunk.get_buffer().subspan((page_index - chunk.pages.first) * page_bytes, page_bytes);
    const PageState state = chunk.path.get_state(page_index);
    if (needs_zero_confirmation(chunk.path, state) && !has_discard_entry(chunk, page_index) &&
        find_pattern(chunk.is_partial() ? page.subspan(skipped_bytes, chunk.destination.size())
                                        : page) != 0U) {
      return chunk.is_raced ? ReadOutcome::raced : ReadOutcome::lost;
    }
    const PageVerdict verdict = metadata.verify_page(page_index, state, chunk.table, page);
    if (chunk.is_raced &&
        ((verdict.lost_sectors | verdict.unverified_sectors) & requested_sectors) != 0) {
      return ReadOutcome::raced;
    }
    if ((verdict.lost_sectors & requested_sectors) != 0) {
      if (home_.get_write_lists().needs_replay()) {
        return ReadOutcome::unavailable;
      }
      const bool is_final = report_mismatch(chunk, page_index);
      outcome = is_final && outcome != ReadOutcome::raced ? ReadOutcome::lost : ReadOutcome::raced;
    }
  }
  if (chunk.is_partial()) {
    std::memcpy(chunk.destination.data(), &(*chunk.page_buffer)[skipped_bytes],
                chunk.destination.size());
  }
  return outcome;
}

// A write after the discard would have replaced that entry before it changed the map.
bool HomeReader::has_discard_entry(const Chunk& chunk, uint64_t page_index) const {
  PageMetadata& metadata = home_.get_metadata();
  return chunk.path.get_state(page_index) == PageState::discarded && !chunk.is_raced &&
         chunk.table && chunk.table->state == SectorState::ready &&
         chunk.table->image.table.get_entry(metadata.get_entry_address(page_index)) ==
             metadata.get_checksums().make_zero_entry(page_index);
}

// Returns whether the read may fail now.
bool HomeReader::report_mismatch(const Chunk& chunk, uint64_t page_index) {
  const PageState state = chunk.path.get_state(page_index);
  // The page may match an unreadable copy of its entry, and is then only a suspect.
  if (!has_entry(state) || !chunk.table->has_unreadable_copy) {
    home_.get_lost_pages().add_pages({page_index, page_index + 1});
  }
  return home_.get_maintenance().report_suspect_page(page_index,
                                                     get_durable_state(chunk.path, state));
}

void HomeReader::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  if (tag % 2 == 0) {
    handler_.on_store_read(tag, to_read_outcome(status));
    return;
  }
  Chunk& chunk = awaiting_data_.erase(chunks_[tag / 2]);
  if (status == DriveStatus::ok) {
    awaiting_metadata_.push_back(chunk);
    resume_chunk(chunk);
  } else {
    release_chunk(chunk);
    handler_.on_store_read(chunk.tag, to_read_outcome(status));
  }
}

void HomeReader::check_invariants() const {
  DCHECK_EQ(chunks_.get_used_count(), awaiting_data_.size() + awaiting_metadata_.size());
}

}  // namespace dyad
