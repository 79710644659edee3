#include "controller/store/journal_stream/segment_scanner.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad::journal_stream {
namespace {

// Each read has this many bytes to search, and then the rest of a fragment that begins in them.
constexpr uint32_t search_window_bytes = 192 * kib;

}  // namespace

Task<std::optional<std::vector<ListedGroup>>> SegmentScanner::scan_groups() {
  std::vector<ListedGroup> groups;
  if (first_group_index_ == 0) {
    const bool is_readable = co_await read_rows(0, limits_.alignment_bytes);
    if (!is_readable) {
      co_return std::nullopt;
    }
    if (is_first_row_blank()) {
      co_return groups;
    }
  }
  // The next group begins within one fragment of end_offset_. The second is for a destroyed group.
  const uint32_t margin_bytes = limits_.max_fragment_bytes;
  for (uint32_t offset =
           round_down(subtract_saturating(end_offset_, margin_bytes), limits_.alignment_bytes);
       offset < std::min(limits_.unit_bytes, end_offset_ + 2 * margin_bytes);
       offset += search_window_bytes) {
    const bool is_readable = co_await read_rows(
        offset, std::min(search_window_bytes + margin_bytes, limits_.unit_bytes - offset));
    if (!is_readable) {
      co_return std::nullopt;
    }
    for (uint32_t column = 0; column < identity_.layout.get_column_count(); ++column) {
      search_column(column, offset, search_window_bytes);
      if (columns_[column].size() > search_window_bytes) {
        co_await context_.condition.sleep_for({});
      }
    }
    finish_groups(offset + search_window_bytes);
  }
  finish_groups(UINT32_MAX);
  for (auto& [group_index, group] : kept_groups_) {
    groups.push_back(std::move(group));
  }
  co_return groups;
}

Task<bool> SegmentScanner::read_rows(uint32_t offset_bytes, uint32_t length_bytes) {
  const SegmentLayout& layout = identity_.layout;
  ColumnReads reads(context_, layout, DriveCause::replay);
  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    columns_[column].resize(length_bytes);
    reads.read(column, offset_bytes, columns_[column]);
  }
  const ColumnSet failed_columns = co_await reads.wait_for_all();
  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    if (failed_columns[column]) {
      columns_[column].clear();
    }
  }
  unreadable_columns_ |= failed_columns;
  if (is_abandoned(context_, layout)) {
    context_.report_loss(Loss::journal);
    co_return true;
  }
  co_return unreadable_columns_.count() <= layout.parity_count;
}

// Every fragment of a segment's first group is in its first row.
bool SegmentScanner::is_first_row_blank() const {
  return std::ranges::none_of(columns_, [this](Bytes row) {
    const auto header = take_struct<FragmentHeader>(row);
    return header && header->nonce == identity_.nonce;
  });
}

void SegmentScanner::search_column(uint32_t column_index, uint32_t offset_bytes,
                                   uint32_t length_bytes) {
  const Bytes column = columns_[column_index];
  for (uint32_t position = 0; position < std::min<size_t>(length_bytes, column.size());) {
    const auto header = parse_fragment(column.subspan(position), identity_, limits_, column_index,
                                       offset_bytes + position);
    const uint32_t step_bytes =
        header ? header->location.get_fragment_bytes() : limits_.alignment_bytes;
    if (header) {
      add_fragment(*header, column.subspan(position, step_bytes));
    }
    position += step_bytes;
  }
}

void SegmentScanner::add_fragment(const FragmentHeader& header, Bytes fragment) {
  const GroupLocation& location = header.location;
  end_offset_ = std::max(end_offset_, location.get_end_offset_bytes());
  if (location.group_index < first_group_index_) {
    return;
  }
  const auto [entry, is_new] = partial_groups_.try_emplace(location.group_index);
  PartialGroup& group = entry->second;
  if (is_new) {
    group.image.reset(location);
    group.listing_bytes = header.listing_bytes;
  }
  if (group.image.get_location() == location) {
    std::ranges::copy(fragment, group.image.get_fragment(header.fragment_index).begin());
    group.valid_fragments.set(header.fragment_index);
  }
}

void SegmentScanner::finish_groups(uint32_t offset_bytes) {
  for (auto entry = partial_groups_.begin(); entry != partial_groups_.end();) {
    auto& [image, listing_bytes, valid_fragments] = entry->second;
    const GroupLocation& location = image.get_location();
    if (location.get_end_offset_bytes() - location.get_fragment_bytes() >= offset_bytes) {
      ++entry;
      continue;
    }
    if (image.reconstruct(valid_fragments)) {
      ListedGroup group{location, std::string(listing_bytes, 0)};
      image.read_payload(0, std::as_writable_bytes(std::span(group.listing)));
      if (is_well_formed_listing(group)) {
        kept_groups_.emplace(location.group_index, std::move(group));
      }
    }
    entry = partial_groups_.erase(entry);
  }
}

}  // namespace dyad::journal_stream
