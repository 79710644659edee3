#include "controller/store/segments/segment_catalog.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

constexpr int64_t max_live_count = int64_t{max_unit_bytes} / page_bytes * max_data_width;

bool is_table_segment(const SegmentEntry& entry) {
  return entry.stream == StreamKind::segment_table;
}

// Stored totals and counts may be wrong, so no sum goes below 0.
template <typename T>
void add_saturating(T& total, int64_t amount) {
  total = static_cast<T>(amount < 0 ? subtract_saturating(total, -amount) : total + amount);
}

}  // namespace

SegmentCatalog::SegmentCatalog(StoreContext& context, SegmentPool& pool, PageReader& reader,
                               const TableSection& section)
    : context_(context),
      pages_(context, pool, reader, section.directory_pointers),
      totals_(section.totals) {
  for (const ChangedEntry& change : section.entries) {
    changed_entries_[change.id] = change.entry;
  }
  table_segment_count_ = list_table_segments().size();
  for (const CountChange& change : section.count_changes) {
    if (change.page_count != 0) {
      count_changes_.emplace_hint(count_changes_.end(), change.id, change.page_count);
    }
  }
  charge_work(record_visit_cost * (section.entries.size() + section.count_changes.size()));
}

bool SegmentCatalog::has_entry(SegmentId id) const {
  return id == 0 || id >= totals_.id_limit || pages_.is_loaded(get_entry_page_index(id)) ||
         changed_entries_.contains(id);
}

SegmentEntry SegmentCatalog::get_entry(SegmentId id) const {
  if (const auto change = changed_entries_.find(id); change != changed_entries_.end()) {
    return change->second;
  }
  if (id == 0 || id >= totals_.id_limit) {
    return {};
  }
  return get_element<SegmentEntry>(pages_.get_page(get_entry_page_index(id)),
                                   id % page_entry_count);
}

uint32_t SegmentCatalog::get_live_count(SegmentId id) const {
  const auto change = count_changes_.find(id);
  const int64_t change_count = change != count_changes_.end() ? change->second : 0;
  return static_cast<uint32_t>(
      std::clamp<int64_t>(get_stored_count(id) + change_count, 0, max_live_count));
}

bool SegmentCatalog::is_entry_lost(SegmentId id) const {
  return get_entry(id).is_lost != 0 || (id < totals_.id_limit && !changed_entries_.contains(id) &&
                                        pages_.is_lost(get_entry_page_index(id)));
}

bool SegmentCatalog::record_lost_entries() {
  if (!pages_.has_lost_pages()) {
    return false;
  }
  totals_.used_unit_counts = {};
  totals_.data_unit_counts = {};
  totals_.live_page_count = 0;
  for (SegmentId id = 1; id < totals_.id_limit; ++id) {
    if (is_entry_lost(id)) {
      changed_entries_[id] = {.is_lost = 1};
    }
    add_to_totals(get_entry(id), 1);
    totals_.live_page_count += get_live_count(id);
  }
  pages_.forget_lost_pages();
  return true;
}

std::vector<SegmentId> SegmentCatalog::list_table_segments() const {
  std::vector<SegmentId> ids;
  for (const auto& [id, entry] : changed_entries_) {
    if (is_table_segment(entry)) {
      ids.push_back(id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

void SegmentCatalog::set_entry(SegmentId id, const SegmentEntry& entry) {
  CHECK(id != 0 && id <= totals_.id_limit);
  const SegmentEntry old_entry = get_entry(id);
  add_to_totals(old_entry, -1);
  add_to_totals(entry, 1);
  totals_.allocation_count += old_entry.is_free() ? 1 : 0;
  totals_.id_limit = std::max(totals_.id_limit, id + 1);
  const auto old_change = changed_entries_.find(id);
  table_segment_count_ -= old_change != changed_entries_.end() && is_table_segment(old_entry);
  table_segment_count_ += is_table_segment(entry) ? 1 : 0;
  changed_entries_[id] = entry;
}

void SegmentCatalog::add_live_pages(SegmentId id, int32_t page_count) {
  add_count_change(id, page_count);
  add_saturating(totals_.live_page_count, page_count);
}

void SegmentCatalog::clear_live_count(SegmentId id) {
  add_saturating(totals_.live_page_count, -int64_t{get_live_count(id)});
  count_changes_.erase(id);
  add_count_change(id, -int64_t{get_stored_count(id)});
}

size_t SegmentCatalog::get_change_bytes() const {
  return (changed_entries_.size() - table_segment_count_) * sizeof(ChangedEntry) +
         count_changes_.size() * sizeof(CountChange);
}

size_t SegmentCatalog::get_section_bytes() const {
  return table_section_overhead_bytes + pages_.get_directory_count() * sizeof(BlockPointer) +
         table_segment_count_ * sizeof(ChangedEntry) + get_change_bytes();
}

TableSection SegmentCatalog::capture_section() const {
  TableSection section{.totals = totals_, .directory_pointers = pages_.list_directory_pointers()};
  for (const auto& [id, entry] : changed_entries_) {
    section.entries.push_back({.id = id, .entry = entry});
  }
  std::ranges::sort(section.entries, {}, &ChangedEntry::id);
  for (const auto& [id, page_count] : count_changes_) {
    section.count_changes.push_back({id, page_count});
  }
  charge_work(record_visit_cost * (changed_entries_.size() + count_changes_.size() / 8));
  return section;
}

std::vector<uint32_t> SegmentCatalog::list_changed_pages() const {
  std::vector<uint32_t> page_indexes;
  for (const auto& [id, entry] : changed_entries_) {
    if (!is_table_segment(entry)) {
      page_indexes.push_back(get_entry_page_index(id));
    }
  }
  for (auto change = count_changes_.begin(); change != count_changes_.end();) {
    page_indexes.push_back(get_count_page_index(change->first));
    change =
        count_changes_.lower_bound(get_first_segment_id(page_indexes.back()) + group_segment_count);
  }
  std::ranges::sort(page_indexes);
  page_indexes.erase(std::unique(page_indexes.begin(), page_indexes.end()), page_indexes.end());
  return page_indexes;
}

Task<> SegmentCatalog::write_pages(PageWriter& writer, std::span<const uint32_t> page_indexes) {
  std::vector<PageUpdate> updates;
  std::vector<CountChange> applied_changes;
  for (const uint32_t page_index : page_indexes) {
    updates.push_back(build_page(page_index, applied_changes));
  }
  co_await pages_.replace_pages(writer, updates);
  for (const CountChange& change : applied_changes) {
    add_count_change(change.id, -int64_t{change.page_count});
  }
  absl::erase_if(changed_entries_, [&](const auto& change) {
    const auto& [id, entry] = change;
    const TablePage& page = pages_.get_page(get_entry_page_index(id));
    return !is_table_segment(entry) &&
           get_element<SegmentEntry>(page, id % page_entry_count) == entry;
  });
  charge_work(record_visit_cost * (applied_changes.size() + changed_entries_.size()));
  context_.condition.notify();
}

uint32_t SegmentCatalog::get_stored_count(SegmentId id) const {
  const TablePage& page = pages_.get_page(get_count_page_index(id));
  return std::min<uint32_t>(get_element<uint32_t>(page, id % group_segment_count), max_live_count);
}

void SegmentCatalog::add_count_change(SegmentId id, int64_t page_count) {
  const auto change = count_changes_.try_emplace(id, 0).first;
  change->second =
      static_cast<int32_t>(std::clamp<int64_t>(change->second + page_count, INT32_MIN, INT32_MAX));
  if (change->second == 0) {
    count_changes_.erase(change);
  }
}

void SegmentCatalog::add_to_totals(const SegmentEntry& entry, int32_t sign) {
  if (entry.is_free()) {
    return;
  }
  add_saturating(totals_.data_unit_counts[static_cast<size_t>(entry.stream)],
                 sign * entry.data_width);
  for (const PackedUnit unit : entry.get_units()) {
    add_saturating(totals_.used_unit_counts[unit.drive_index], sign);
  }
}

PageUpdate SegmentCatalog::build_page(uint32_t page_index,
                                      std::vector<CountChange>& applied_changes) const {
  PageUpdate update{page_index, pages_.get_page(page_index)};
  const SegmentId first_id = get_first_segment_id(page_index);
  if (!is_count_page(page_index)) {
    for (uint32_t index = 0; index < page_entry_count; ++index) {
      set_element(update.contents, index, get_entry(first_id + index));
    }
    charge_work(record_visit_cost * page_entry_count);
    return update;
  }
  const auto end = count_changes_.lower_bound(first_id + group_segment_count);
  for (auto change = count_changes_.lower_bound(first_id); change != end; ++change) {
    const auto [id, page_count] = *change;
    const int64_t count =
        std::clamp<int64_t>(get_stored_count(id) + int64_t{page_count}, 0, max_live_count);
    set_element(update.contents, id - first_id, static_cast<uint32_t>(count));
    applied_changes.push_back({id, page_count});
  }
  return update;
}

}  // namespace dyad
