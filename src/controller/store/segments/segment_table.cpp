#include "controller/store/segments/segment_table.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

// On each drive. That is 32 segments of 10 + 2, which last longer than the table takes to load.
constexpr size_t max_listed_unit_count = 16;
// A release shares the next root that begins within this time, unless an allocation waits.
constexpr Duration release_commit_delay = 200ms;
// A drive may stop being suspect, or finish a deallocation, without any event.
constexpr Duration allocation_retry_delay = 100ms;
constexpr uint32_t scan_slice_segment_count = 128;
constexpr uint32_t list_slice_segment_count = 4096;

std::span<const AllocationUnit> get_units(const SegmentLayout& layout) {
  return std::span(layout.units).first(layout.get_column_count());
}

}  // namespace

SegmentTable::SegmentTable(StoreContext& context, RootLog& roots, PageReader& reader)
    : context_(context), roots_(roots), reader_(reader) {}

void SegmentTable::open(const TableSection& section) {
  catalog_.emplace(context_, *this, reader_, section);
  units_.emplace(context_, catalog_->get_totals());
  regions_.emplace(context_, *units_);
  victims_.emplace(context_, *catalog_, *units_);
  writer_.emplace(context_, *this, *catalog_, *units_,
                  roots_.get_max_section_bytes(RootSection::segment_table) -
                      get_listed_unit_count() * drive_count * sizeof(PackedUnit));
  regions_->apply_assignment();
  units_->add_listed_units(section.free_units);
  is_table_needed_ = section.directory_pointers.empty();  // It then loads without a read.
  tasks_.spawn(run_maintenance());
  tasks_.spawn(run_space_updates());
  tasks_.spawn(run_release_commits());
}

Task<SegmentLayout> SegmentTable::allocate_segment(StreamKind stream) {
  std::optional<NamedWait> wait;
  for (;;) {
    // Each allocation enlarges the section, so they pause while roots wait for the table's pages.
    co_await context_.condition.wait_until([&] {
      return stream == StreamKind::segment_table || does_section_fit() ||
             !roots_.has_committed_in_epoch();
    });
    if (const std::optional<SegmentLayout> layout = try_allocate_segment(stream)) {
      co_return *layout;
    }
    if (!is_table_loaded_ && get_available_bytes(stream) > 0) {
      co_await load_table();
      continue;
    }
    wait.emplace(context_,
                 units_->get_data_width() == 0 ? WaitCause::failed_drives : WaitCause::no_space);
    is_table_needed_ = true;
    const auto waiter = waiting_streams_.insert(stream);
    const absl::Cleanup end_wait = [&] { waiting_streams_.erase(waiter); };
    const auto timer = context_.reactor.create_timer([this] { signal_space_change(); });
    timer->start(allocation_retry_delay);
    const uint64_t change_count = space_change_count_;
    context_.condition.notify();
    co_await context_.condition.wait_until([&] { return space_change_count_ != change_count; });
  }
}

std::optional<SegmentLayout> SegmentTable::try_allocate_segment(StreamKind stream) {
  regions_->apply_assignment();
  regions_->end_unaffordable_drain(get_reserve_segment_count(StreamKind::journal));
  // The table may also take the last units, which form only a narrow segment.
  const uint64_t min_free_count =
      get_reserve_segment_count(stream) -
      (stream == StreamKind::moved ? reserves_.shared_map_segment_count : 0);
  if ((stream != StreamKind::segment_table &&
       units_->get_assured_segment_count() <= min_free_count) ||
      (free_ids_.empty() && get_id_limit() > max_segment_id)) {
    return std::nullopt;
  }
  const std::optional<SegmentLayout> layout = units_->take_segment_units();
  if (!layout) {
    return std::nullopt;
  }
  const SegmentId id = free_ids_.empty() ? get_id_limit() : free_ids_.take_lowest();
  SegmentEntry entry{.write_time = catalog_->get_totals().allocation_count,
                     .generation = static_cast<uint16_t>(catalog_->get_entry(id).generation + 1),
                     .stream = stream,
                     .data_width = layout->data_width,
                     .parity_count = layout->parity_count};
  for (uint32_t column = 0; column < layout->get_column_count(); ++column) {
    entry.set_unit(column, layout->units[column]);
  }
  DCHECK(catalog_->get_entry(id).is_free() && !released_ids_.contains(id));
  catalog_->set_entry(id, entry);
  open_ids_.insert(id);
  if (stream == StreamKind::journal) {
    journal_ids_.insert(id);
  } else if (stream == StreamKind::segment_table) {
    table_capture_numbers_[id] = roots_.get_next_capture_number();
  }
  context_.condition.notify();
  return entry.get_layout(id);
}

void SegmentTable::extend_segment(SegmentId id, const SegmentContents& contents) {
  CHECK(open_ids_.contains(id));
  SegmentEntry entry = catalog_->get_entry(id);
  entry.row_count = static_cast<uint16_t>(contents.row_count);
  entry.last_summary = contents.last_summary;
  entry.write_time = catalog_->get_totals().allocation_count;
  catalog_->set_entry(id, entry);
}

void SegmentTable::close_segment(SegmentId id) { open_ids_.erase(id); }

void SegmentTable::release_segment(SegmentId id) {
  DCHECK(!open_ids_.contains(id));
  if (!catalog_->has_entry(id)) {
    tasks_.spawn(load_and_release_segment(id));
    return;
  }
  const SegmentEntry entry = catalog_->get_entry(id);
  if (entry.is_free()) {
    return;
  }
  SegmentEntry free_entry = entry;
  free_entry.stream = {};
  catalog_->set_entry(id, free_entry);
  if (catalog_->has_live_count(id)) {
    catalog_->clear_live_count(id);
  }
  journal_ids_.erase(id);
  evacuated_ids_.erase(id);
  released_ids_.insert(id);
  released_data_unit_count_ += entry.data_width;
  const SegmentLayout layout = entry.get_layout(id);
  if (can_free_without_root(id, entry)) {
    withhold_units(layout);
    free_released_segment(layout);
    signal_space_change();
  } else {
    queue_release(layout);
  }
  table_capture_numbers_.erase(id);
}

void SegmentTable::convert_segment(SegmentId id) {
  CHECK(catalog_->has_entry(id) && !open_ids_.contains(id));
  SegmentEntry entry = catalog_->get_entry(id);
  if (entry.stream == StreamKind::journal) {
    entry.stream = StreamKind::destage;
    catalog_->set_entry(id, entry);
    journal_ids_.erase(id);
  }
}

void SegmentTable::add_live_pages(SegmentId id, int32_t page_count) {
  CHECK(catalog_->has_entry(id));
  if (!catalog_->get_entry(id).is_free()) {
    catalog_->add_live_pages(id, page_count);
    context_.condition.notify();
  }
}

Task<> SegmentTable::load_segment(SegmentId id) {
  if (!catalog_->has_entry(id)) {
    co_await catalog_->get_pages().load_page(get_entry_page_index(id));
  }
}

std::optional<SegmentLayout> SegmentTable::find_layout(SegmentId id) const {
  CHECK(catalog_->has_entry(id));
  const SegmentEntry entry = catalog_->get_entry(id);
  return !entry.is_free() || released_ids_.contains(id) ? std::optional(entry.get_layout(id))
                                                        : std::nullopt;
}

void SegmentTable::request_evacuation(const SegmentLayout& layout, EvacuationCause cause) {
  SegmentEntry entry = catalog_->get_entry(layout.id);
  if (entry.is_free() || entry.generation != layout.generation ||
      entry.stream == StreamKind::journal || entry.evacuation_cause >= cause) {
    return;
  }
  entry.evacuation_cause = cause;
  catalog_->set_entry(layout.id, entry);
  evacuated_ids_.insert(layout.id);
  units_->note_evacuation();
  if (cause == EvacuationCause::damaged) {
    context_.report_loss(Loss::pages);
  }
  context_.condition.notify();
}

Task<> SegmentTable::load_table() {
  if (!std::exchange(is_table_needed_, true)) {
    context_.condition.notify();
  }
  co_await context_.condition.wait_until(
      [this] { return is_table_loaded_ && unloaded_release_count_ == 0; });
}

Task<std::vector<SegmentId>> SegmentTable::list_segments(StreamKind stream) {
  co_await load_table();
  std::vector<SegmentId> ids;
  const auto is_in_stream = [&](SegmentId id) { return catalog_->get_entry(id).stream == stream; };
  for (SegmentId id = 1; id < get_id_limit(); ++id) {
    if (is_in_stream(id)) {
      ids.push_back(id);
    }
    charge_work(record_visit_cost);
    if (id % list_slice_segment_count == 0) {
      co_await context_.condition.sleep_for({});
    }
  }
  std::erase_if(ids, std::not_fn(is_in_stream));  // Some were released during the scan.
  co_return ids;
}

Task<std::optional<SegmentInfo>> SegmentTable::choose_victim(VictimPolicy policy) {
  co_await load_table();
  co_return co_await victims_->choose_victim(policy, [this](SegmentId id) { return is_busy(id); });
}

std::optional<SegmentInfo> SegmentTable::find_segment(SegmentId id) const {
  CHECK(is_table_loaded_);
  return catalog_->get_entry(id).is_free()
             ? std::nullopt
             : std::optional(describe_segment(context_, *catalog_, id));
}

std::optional<AllocationUnit> SegmentTable::take_spare_unit(const SegmentLayout& layout,
                                                            uint32_t column_index) {
  regions_->apply_assignment();
  return get_available_bytes(StreamKind::moved) > 0 ? units_->take_spare_unit(layout, column_index)
                                                    : std::nullopt;
}

bool SegmentTable::replace_unit(const SegmentLayout& layout, uint32_t column_index,
                                const AllocationUnit& unit) {
  SegmentEntry entry = catalog_->get_entry(layout.id);
  if (entry.is_free() || entry.get_layout(layout.id) != layout || open_ids_.contains(layout.id)) {
    return_spare_unit(unit);
    return false;
  }
  entry.set_unit(column_index, unit);
  catalog_->set_entry(layout.id, entry);
  units_->add_withheld_unit(unit, -1);
  queue_release({.data_width = 1, .units = {layout.units[column_index]}});
  return true;
}

bool SegmentTable::lacks_spare_units(const SegmentLayout& layout,
                                     std::bitset<max_column_count> columns) const {
  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    if (columns[column] && units_->are_spare_devices_full(layout, column)) {
      return true;
    }
  }
  return false;
}

uint64_t SegmentTable::count_missing_units() const {
  uint64_t unit_count = 0;
  for (uint32_t index = 0; index < drive_count; ++index) {
    unit_count += context_.assignment.drives[index].is_failed ? get_used_unit_count(index) : 0;
  }
  return context_.assignment.is_degraded ? unit_count : 0;
}

void SegmentTable::return_spare_unit(const AllocationUnit& unit) {
  units_->free_withheld_unit(unit);
  signal_space_change();
}

void SegmentTable::set_reserves(const SpaceReserves& reserves) {
  reserves_ = reserves;
  signal_space_change();
}

SpaceUsage SegmentTable::get_usage() const {
  const TableTotals& totals = catalog_->get_totals();
  const uint64_t unit_bytes = context_.get_geometry().unit_bytes;
  return {
      .segment_bytes = get_segment_bytes(),
      .free_bytes = units_->get_free_segment_count() * get_segment_bytes(),
      .releasing_bytes = released_data_unit_count_ * unit_bytes,
      .allocated_bytes = unit_bytes * std::accumulate(totals.data_unit_counts.begin(),
                                                      totals.data_unit_counts.end(), uint64_t{0}),
      .used_bytes = totals.live_page_count * page_bytes};
}

uint64_t SegmentTable::get_available_bytes(StreamKind stream) const {
  return subtract_saturating(units_->get_assured_segment_count(),
                             get_reserve_segment_count(stream)) *
         get_segment_bytes();
}

uint64_t SegmentTable::get_allocated_bytes(StreamKind stream) const {
  return uint64_t{catalog_->get_totals().data_unit_counts[static_cast<size_t>(stream)]} *
         context_.get_geometry().unit_bytes;
}

PartitionProgress SegmentTable::update_progress() {
  regions_->apply_assignment();
  const uint64_t required_count =
      get_reserve_segment_count(StreamKind::journal) +
      divide_round_up(reserves_.min_free_bytes, std::max<uint64_t>(get_segment_bytes(), 1));
  const bool may_return_regions =
      !roots_.has_committed_in_epoch() || !is_table_loaded_ ||
      regions_->return_spare_regions(required_count, [this] { return collect_journal_units(); });
  const RegionRequest request = regions_->choose_request(required_count);
  const SpaceUsage usage = get_usage();
  return {.id = context_.assignment.id,
          .epoch = context_.assignment.epoch,
          .is_open = roots_.has_committed_in_epoch(),
          .requested_region_count = request.requested_count,
          .optional_region_count = request.optional_count,
          .returned_regions = regions_->get_returned_regions(),
          .has_no_spare_region = !may_return_regions,
          .used_bytes = usage.used_bytes,
          .free_bytes = usage.free_bytes};
}

std::string SegmentTable::capture_section() const {
  TableSection section = catalog_->capture_section();
  section.free_units = units_->list_free_units(get_listed_unit_count());
  return encode_table_section(section);
}

void SegmentTable::add_holds(SegmentId id, int32_t hold_count) {
  hold_counts_[id] += hold_count;
  if (hold_counts_[id] == 0) {
    hold_counts_.erase(id);
  }
}

void SegmentTable::end_pin(uint64_t token) {
  if (releases_.end_pin(token)) {
    context_.condition.notify();
  }
}

uint64_t SegmentTable::get_reserve_segment_count(StreamKind stream) const {
  uint64_t segment_count = 0;
  switch (stream) {
    case StreamKind::journal:
      segment_count += reserves_.destage_segment_count;
      [[fallthrough]];
    case StreamKind::destage:
      segment_count += reserves_.moved_segment_count;
      [[fallthrough]];
    case StreamKind::moved:
      segment_count += reserves_.map_segment_count;
      [[fallthrough]];
    case StreamKind::map:
      segment_count += writer_->get_reserve_segment_count();
      [[fallthrough]];
    case StreamKind::segment_table:
      break;
  }
  return segment_count;
}

uint64_t SegmentTable::get_segment_bytes() const {
  return uint64_t{units_->get_data_width()} * context_.get_geometry().unit_bytes;
}

size_t SegmentTable::get_listed_unit_count() const {
  const size_t max_list_bytes = roots_.get_max_section_bytes(RootSection::segment_table) / 6;
  return std::min(max_listed_unit_count, max_list_bytes / (drive_count * sizeof(PackedUnit)));
}

IntervalSet SegmentTable::collect_journal_units() const {
  IntervalSet unit_indexes;
  for (const SegmentId id : journal_ids_) {
    const SegmentLayout layout = catalog_->get_entry(id).get_layout(id);
    for (const AllocationUnit& unit : get_units(layout)) {
      unit_indexes.insert(unit.unit_index);
    }
  }
  return unit_indexes;
}

// The next root may be waiting for the table's writes, so those must not run out of segments that
// wait for a root. A root refers to no page of a segment without rows, or of a later one.
bool SegmentTable::can_free_without_root(SegmentId id, const SegmentEntry& entry) const {
  const auto capture = table_capture_numbers_.find(id);
  return capture != table_capture_numbers_.end() && !is_busy(id) &&
         (entry.row_count == 0 || capture->second == roots_.get_next_capture_number());
}

void SegmentTable::withhold_units(const SegmentLayout& layout) {
  for (const AllocationUnit& unit : get_units(layout)) {
    units_->add_withheld_unit(unit, 1);
  }
}

void SegmentTable::queue_release(const SegmentLayout& layout) {
  withhold_units(layout);
  releases_.push_release(layout, roots_.get_next_capture_number());
  context_.condition.notify();
}

void SegmentTable::signal_space_change() {
  ++space_change_count_;
  context_.condition.notify();
}

Task<> SegmentTable::load_and_release_segment(SegmentId id) {
  ++unloaded_release_count_;
  co_await load_segment(id);
  release_segment(id);
  --unloaded_release_count_;
}

// Unless something needs it, the table loads only after the opening, which it would delay.
Task<> SegmentTable::run_maintenance() {
  co_await context_.condition.wait_until(
      [this] { return is_table_needed_ || roots_.has_committed_in_epoch(); });
  co_await catalog_->get_pages().load_all_pages();
  if (catalog_->record_lost_entries()) {
    units_->invalidate_capacity();
    context_.report_loss(Loss::pages);
  }
  co_await scan_table();
  is_table_loaded_ = true;
  signal_space_change();
  co_await context_.condition.wait_until([this] { return roots_.has_committed_in_epoch(); });
  tasks_.spawn(units_->run_deallocations());
  co_await writer_->run_writes();
}

// Finds the free IDs and units. Those that change their state meanwhile are already known.
Task<> SegmentTable::scan_table() {
  for (SegmentId id = 1; id < get_id_limit(); ++id) {
    const SegmentEntry entry = catalog_->get_entry(id);
    if (!entry.is_free()) {
      for (const PackedUnit unit : entry.get_units()) {
        units_->mark_known(unit);
      }
      if (entry.stream == StreamKind::journal) {
        journal_ids_.insert(id);
      }
      if (entry.evacuation_cause != EvacuationCause::none) {
        evacuated_ids_.insert(id);
        units_->note_evacuation();
      }
    } else if (!released_ids_.contains(id)) {
      free_id(id);
    }
    charge_work(record_visit_cost * max_column_count);
    if (id % scan_slice_segment_count == 0) {
      co_await context_.condition.sleep_for({});
    }
  }
  for (uint32_t index = 0; index < drive_count; ++index) {
    units_->end_scan(index);
    if (get_id_limit() > list_slice_segment_count) {
      co_await context_.condition.sleep_for({});
    }
  }
}

Task<> SegmentTable::run_release_commits() {
  bool has_expired = false;
  const auto timer = context_.reactor.create_timer([&] {
    has_expired = true;
    context_.condition.notify();
  });
  for (;;) {
    co_await context_.condition.wait_until([this] {
      return !releases_.empty() && !roots_.is_committed(releases_.get_newest().capture_number);
    });
    const uint64_t capture_number = releases_.get_newest().capture_number;
    has_expired = false;
    timer->start(release_commit_delay);
    co_await context_.condition.wait_until([&] {
      return has_expired || !waiting_streams_.empty() || roots_.is_committed(capture_number);
    });
    if (capture_number == roots_.get_next_capture_number()) {
      co_await roots_.commit_root();
    }
    co_await context_.condition.wait_until([&] { return roots_.is_committed(capture_number); });
  }
}

Task<> SegmentTable::run_space_updates() {
  for (;;) {
    co_await context_.condition.wait_until(
        [this] { return can_free_oldest_release() || regions_->has_assignment_changed(); });
    regions_->apply_assignment();
    for (uint32_t count = 0; count < scan_slice_segment_count && can_free_oldest_release();
         ++count) {
      free_released_segment(releases_.get_oldest().layout);
      releases_.pop_oldest();
    }
    signal_space_change();
    if (can_free_oldest_release()) {
      co_await context_.condition.sleep_for({});
    }
  }
}

bool SegmentTable::can_free_oldest_release() const {
  return !releases_.empty() && !releases_.is_oldest_pinned() &&
         roots_.is_committed(releases_.get_oldest().capture_number);
}

// An ID whose count is not loaded is left to the scan.
void SegmentTable::free_id(SegmentId id) {
  if (catalog_->has_live_count(id)) {
    catalog_->clear_live_count(id);
    if (!catalog_->is_entry_lost(id)) {
      free_ids_.insert(id);
    }
  }
}

void SegmentTable::free_released_segment(const SegmentLayout& layout) {
  for (const AllocationUnit& unit : get_units(layout)) {
    units_->free_withheld_unit(unit);
  }
  if (layout.id != 0) {
    released_ids_.erase(layout.id);
    free_id(layout.id);
    released_data_unit_count_ -= layout.data_width;
  }
  charge_work(record_visit_cost * max_column_count);
}

}  // namespace dyad
