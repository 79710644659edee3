#include "controller/store/segments/unit_allocator.h"

#include "common/base/check.h"
#include "common/base/fast_random.h"
#include "common/base/work_meter.h"
#include "controller/store/root/drive_slots.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// Rewriting a backed unit costs the file system no allocation. So a drive keeps a few, and all that
// a period's allocations have needed.
constexpr uint64_t retained_backed_unit_count = 2;
// A unit cannot be allocated during its deallocation, so this many of each drive are left out.
constexpr uint64_t min_allocatable_unit_count = 2;
constexpr Duration deallocation_period = 2s;

}  // namespace

UnitAllocator::UnitAllocator(StoreContext& context, const TableTotals& totals)
    : context_(context), totals_(totals) {}

void UnitAllocator::add_region(const Extent& region) {
  const auto [begin, end] = get_unit_range(region);
  region_units_.insert(begin, end);
  for (Drive& drive : drives_) {
    if (!drive.known_units) {
      drive.unbacked_units.insert(begin, end);
    }
  }
  invalidate_capacity();
}

void UnitAllocator::remove_region(const Extent& region) {
  const auto [begin, end] = get_unit_range(region);
  region_units_.erase(begin, end);
  for (Drive& drive : drives_) {
    drive.backed_units.erase(begin, end);
    drive.unbacked_units.erase(begin, end);
  }
  invalidate_capacity();
}

uint64_t UnitAllocator::count_free_region_units(const Extent& region) const {
  const auto [begin, end] = get_unit_range(region);
  uint64_t unit_count = 0;
  for (const Drive& drive : drives_) {
    unit_count += drive.count_free_units(begin, end);
  }
  return unit_count;
}

bool UnitAllocator::is_region_free(const Extent& region) const {
  const std::pair<uint32_t, uint32_t> range = get_unit_range(region);
  return std::ranges::all_of(drives_, [&](const Drive& drive) {
    return drive.count_free_units(range.first, range.second) == range.second - range.first;
  });
}

void UnitAllocator::begin_drain(const Extent& region) {
  draining_range_ = get_unit_range(region);
  ++drain_count_;
  const auto [begin, end] = draining_range_;
  for (Drive& drive : drives_) {
    drive.backed_units.move_values(begin, end, drive.draining_units);
    drive.unbacked_units.move_values(begin, end, drive.draining_units);
  }
}

void UnitAllocator::end_drain() {
  const auto [begin, end] = std::exchange(draining_range_, {});
  for (Drive& drive : drives_) {
    drive.draining_units.move_values(begin, end, drive.unbacked_units);
    drive.first_unswept_index = std::min(drive.first_unswept_index, begin);
  }
}

void UnitAllocator::set_restriping(bool is_restriping) {
  is_restriping_ = is_restriping;
  drain_count_ += is_restriping ? 1 : 0;
}

bool UnitAllocator::must_evacuate(const SegmentEntry& entry) const {
  const auto is_draining = [this](PackedUnit unit) { return is_draining_unit(unit.unit_index); };
  return !entry.is_free() && (std::ranges::any_of(entry.get_units(), is_draining) ||
                              (is_restriping_ && is_too_wide(entry)) ||
                              entry.evacuation_cause != EvacuationCause::none);
}

void UnitAllocator::add_listed_units(std::span<const PackedUnit> units) {
  for (const PackedUnit unit : units) {
    if (region_units_.contains(unit.unit_index)) {  // Its region may have been returned since.
      mark_known(unit);
      drives_[unit.drive_index].unbacked_units.insert(unit.unit_index);
    }
  }
  charge_work(record_visit_cost * units.size());
}

void UnitAllocator::mark_known(PackedUnit unit) {
  if (std::optional<IntervalSet>& known_units = drives_[unit.drive_index].known_units) {
    known_units->insert(unit.unit_index);
  }
}

void UnitAllocator::end_scan(uint32_t drive_index) {
  Drive& drive = drives_[drive_index];
  IntervalSet free_units = region_units_;
  for (const auto [begin, end] : drive.known_units->get_intervals()) {
    free_units.erase(begin, end);
  }
  for (const auto [begin, end] : drive.unbacked_units.get_intervals()) {
    free_units.insert(begin, end);
  }
  charge_work(record_visit_cost * drive.known_units->get_intervals().size());
  drive.unbacked_units = std::move(free_units);
  drive.known_units.reset();
  ++scanned_drive_count_;
}

std::vector<PackedUnit> UnitAllocator::list_free_units(size_t max_drive_unit_count) const {
  std::vector<PackedUnit> units;
  for (uint32_t index = 0; index < drive_count; ++index) {
    const size_t max_size = units.size() + max_drive_unit_count;
    for (const IntervalSet* set : {&drives_[index].backed_units, &drives_[index].unbacked_units}) {
      for (auto interval = set->get_intervals().begin();
           interval != set->get_intervals().end() && units.size() < max_size; ++interval) {
        for (uint32_t unit = interval->first; unit < interval->second && units.size() < max_size;
             ++unit) {
          units.push_back({.drive_index = index, .unit_index = unit});
        }
      }
    }
  }
  return units;
}

std::optional<SegmentLayout> UnitAllocator::take_segment_units() {
  const uint32_t parity_count = context_.get_geometry().parity_count;
  for (const bool includes_suspects : {false, true}) {
    std::vector<DeviceCandidate> devices = list_devices(includes_suspects);
    const uint32_t column_count = choose_column_count(devices.size());
    std::erase_if(devices, [](const DeviceCandidate& device) { return !device.drive_index; });
    if (devices.size() < column_count && scanned_drive_count_ < drive_count) {
      return std::nullopt;  // The scan may find more.
    }
    devices.resize(std::min<size_t>(devices.size(), column_count));
    if (devices.size() <= parity_count) {
      continue;
    }
    // Hosts read no parity, so each drive gets its share of those columns.
    std::ranges::sort(devices, {},
                      [](const DeviceCandidate& device) { return mix_bits(device.tie_breaker); });
    SegmentLayout layout{.data_width = static_cast<uint8_t>(devices.size() - parity_count),
                         .parity_count = static_cast<uint8_t>(parity_count)};
    for (size_t column = 0; column < devices.size(); ++column) {
      layout.units[column] = take_unit(*devices[column].drive_index);
    }
    return layout;
  }
  return std::nullopt;
}

std::optional<AllocationUnit> UnitAllocator::take_spare_unit(const SegmentLayout& layout,
                                                             uint32_t column_index) {
  for (const DeviceCandidate& device : list_devices(false)) {
    if (device.drive_index && !has_other_column(layout, column_index, device.device_index)) {
      const AllocationUnit unit = take_unit(*device.drive_index);
      add_withheld_unit(unit, 1);
      return unit;
    }
  }
  return std::nullopt;
}

bool UnitAllocator::are_spare_devices_full(const SegmentLayout& layout,
                                           uint32_t column_index) const {
  bool has_spare_device = false;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (!context_.assignment.drives[index].is_failed &&
        !has_other_column(layout, column_index, get_device_index(index))) {
      if (count_free_units(index) > 0) {
        return false;
      }
      has_spare_device = true;
    }
  }
  return has_spare_device;
}

bool UnitAllocator::has_other_column(const SegmentLayout& layout, uint32_t column_index,
                                     uint32_t device_index) const {
  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    if (column != column_index &&
        get_device_index(layout.units[column].drive_index) == device_index) {
      return true;
    }
  }
  return false;
}

void UnitAllocator::add_withheld_unit(const AllocationUnit& unit, int32_t unit_count) {
  mark_known({.drive_index = unit.drive_index, .unit_index = unit.unit_index});
  drives_[unit.drive_index].withheld_count += unit_count;
  invalidate_capacity();
}

void UnitAllocator::free_withheld_unit(const AllocationUnit& unit) {
  add_withheld_unit(unit, -1);
  Drive& drive = drives_[unit.drive_index];
  if (region_units_.contains(unit.unit_index)) {
    (is_draining_unit(unit.unit_index) ? drive.draining_units : drive.backed_units)
        .insert(unit.unit_index);
  }
}

uint64_t UnitAllocator::count_assured_segments(uint64_t removed_unit_count) const {
  return count_best_segments(
      list_devices(true, removed_unit_count), [this](std::span<const DeviceCandidate> devices) {
        return std::min(count_segments(devices), count_segments(remove_largest_devices(devices)));
      });
}

Task<> UnitAllocator::run_deallocations() {
  for (;;) {
    for (Drive& drive : drives_) {
      drive.min_backed_count = drive.backed_units.size();
    }
    co_await context_.condition.sleep_for(deallocation_period);
    const bool is_space_scarce = !context_.drives.has_free_space(scarce_file_system_bytes);
    for (uint32_t index = 0; index < drive_count; ++index) {
      if (!context_.assignment.drives[index].is_failed && !drives_[index].is_deallocating) {
        deallocations_.spawn(deallocate_free_units(index, is_space_scarce));
      }
    }
  }
}

std::pair<uint32_t, uint32_t> UnitAllocator::get_unit_range(const Extent& region) const {
  const uint64_t unit_bytes = context_.get_geometry().unit_bytes;
  const uint64_t end = std::min<uint64_t>((region.offset_bytes + region.length_bytes) / unit_bytes,
                                          unit_index_limit);
  const uint64_t begin = std::min(divide_round_up(region.offset_bytes, unit_bytes), end);
  return {static_cast<uint32_t>(begin), static_cast<uint32_t>(end)};
}

// Without parity, no failure is survived, so a segment may span the drives of one device.
uint32_t UnitAllocator::get_device_index(uint32_t drive_index) const {
  return context_.get_geometry().parity_count == 0
             ? drive_index
             : context_.assignment.drives[drive_index].device_index;
}

uint64_t UnitAllocator::count_free_units(uint32_t drive_index) const {
  return subtract_saturating(region_units_.size(), totals_.used_unit_counts[drive_index] +
                                                       drives_[drive_index].withheld_count);
}

std::vector<UnitAllocator::DeviceCandidate> UnitAllocator::list_devices(
    bool includes_suspects, uint64_t removed_unit_count) const {
  std::vector<DeviceCandidate> devices;
  devices.reserve(drive_count);
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (context_.assignment.drives[index].is_failed ||
        (!includes_suspects && context_.drives.is_suspect(index))) {
      continue;
    }
    const uint32_t device_index = get_device_index(index);
    auto device = std::ranges::find(devices, device_index, &DeviceCandidate::device_index);
    if (device == devices.end()) {
      // Ties are broken differently each time, so that a rebuild reads from all other drives.
      const uint64_t seed = mix_bits(uint64_t{totals_.allocation_count} << 32 | device_index);
      device = devices.insert(device, {.device_index = device_index,
                                       .tie_breaker = mix_bits(seed + context_.assignment.id)});
    }
    device->free_count += subtract_saturating(count_free_units(index), removed_unit_count);
    const Drive& drive = drives_[index];
    if ((!drive.backed_units.empty() || !drive.unbacked_units.empty()) &&
        (!device->drive_index ||
         count_free_units(index) > count_free_units(*device->drive_index))) {
      device->drive_index = index;
    }
  }
  std::ranges::sort(devices, std::greater(), [](const DeviceCandidate& device) {
    return std::pair(device.free_count, device.tie_breaker);
  });
  return devices;
}

uint32_t UnitAllocator::choose_column_count(size_t device_count) const {
  const StoreGeometry& geometry = context_.get_geometry();
  const auto column_count = static_cast<uint32_t>(
      std::min<size_t>(device_count, geometry.data_width + geometry.parity_count));
  return column_count > geometry.parity_count ? column_count : 0;
}

std::span<const UnitAllocator::DeviceCandidate> UnitAllocator::remove_largest_devices(
    std::span<const DeviceCandidate> devices) const {
  const uint32_t parity_count = context_.get_geometry().parity_count;
  const size_t failed_count =
      subtract_saturating(count_devices(context_.assignment.drives), devices.size());
  return devices.subspan(std::min(subtract_saturating(parity_count, failed_count),
                                  subtract_saturating(devices.size(), parity_count + 1)));
}

// A segment takes at most one unit of a device. So for each k, the devices other than the k with
// the most free units must supply all but k columns of every segment.
uint64_t UnitAllocator::count_segments(std::span<const DeviceCandidate> devices) const {
  const uint32_t column_count = choose_column_count(devices.size());
  uint64_t unit_count = 0;
  for (const DeviceCandidate& device : devices) {
    unit_count += device.free_count;
  }
  uint64_t segment_count = column_count > 0 ? unit_count : 0;
  for (uint32_t index = 0; index < column_count; ++index) {
    segment_count = std::min(segment_count, unit_count / (column_count - index));
    unit_count -= devices[index].free_count;
  }
  return segment_count;
}

// A failed drive may have had nearly all free units of its device. Segments then become narrower,
// as if the whole device had failed, so such a device must not limit their number.
uint64_t UnitAllocator::count_best_segments(
    std::vector<DeviceCandidate> devices,
    absl::FunctionRef<uint64_t(std::span<const DeviceCandidate>)> count) const {
  uint64_t segment_count = count(devices);
  for (size_t index = devices.size(); index-- > 0;) {
    if (has_failed_drive(devices[index].device_index)) {
      devices.erase(devices.begin() + static_cast<ptrdiff_t>(index));
      segment_count = std::max(segment_count, count(devices));
    }
  }
  return segment_count;
}

bool UnitAllocator::has_failed_drive(uint32_t device_index) const {
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (context_.assignment.drives[index].is_failed && get_device_index(index) == device_index) {
      return true;
    }
  }
  return false;
}

const UnitAllocator::Capacity& UnitAllocator::get_capacity() const {
  if (!capacity_) {
    const auto choose_width = [this](std::span<const DeviceCandidate> devices) {
      return static_cast<uint32_t>(subtract_saturating(choose_column_count(devices.size()),
                                                       context_.get_geometry().parity_count));
    };
    const std::vector<DeviceCandidate> devices = list_devices(true);
    capacity_ = Capacity{
        choose_width(devices), choose_width(remove_largest_devices(devices)),
        count_best_segments(devices, std::bind_front(&UnitAllocator::count_segments, this)),
        count_assured_segments(0)};
  }
  return *capacity_;
}

// The lowest unit keeps the last regions empty, so that they can be returned.
AllocationUnit UnitAllocator::take_unit(uint32_t drive_index) {
  Drive& drive = drives_[drive_index];
  const uint32_t unit_index =
      (drive.backed_units.empty() ? drive.unbacked_units : drive.backed_units).take_lowest();
  drive.min_backed_count = std::min(drive.min_backed_count, drive.backed_units.size());
  invalidate_capacity();
  return {.unit_index = unit_index,
          .drive_incarnation = context_.assignment.drives[drive_index].incarnation,
          .drive_index = static_cast<uint8_t>(drive_index)};
}

Task<> UnitAllocator::deallocate_free_units(uint32_t drive_index, bool is_space_scarce) {
  Drive& drive = drives_[drive_index];
  drive.is_deallocating = true;
  const uint64_t retained_count = is_space_scarce ? 0 : retained_backed_unit_count;
  const auto count_spare_units = [&drive] {
    return subtract_saturating(drive.backed_units.size() + drive.unbacked_units.size(),
                               min_allocatable_unit_count);
  };
  for (uint64_t unit_count = subtract_saturating(drive.min_backed_count, retained_count);
       unit_count > 0 && drive.backed_units.size() > retained_count && count_spare_units() > 0;
       --unit_count) {
    const uint32_t unit_index = drive.backed_units.take_highest();
    co_await deallocate_range(drive_index, unit_index, unit_index + 1);
  }
  while (is_space_scarce && count_spare_units() > 0) {
    const auto [begin, interval_end] =
        drive.unbacked_units.find_interval(drive.first_unswept_index);
    if (begin == interval_end) {
      drive.first_unswept_index = unit_index_limit;
      break;
    }
    const auto end = static_cast<uint32_t>(
        std::min<uint64_t>(interval_end, begin + divide_round_up(count_spare_units(), 2)));
    drive.first_unswept_index = end;
    drive.unbacked_units.erase(begin, end);
    co_await deallocate_range(drive_index, begin, end);
  }
  drive.is_deallocating = false;
}

Task<> UnitAllocator::deallocate_range(uint32_t drive_index, uint32_t begin, uint32_t end) {
  const uint64_t unit_bytes = context_.get_geometry().unit_bytes;
  CommandBatch commands(context_, DriveCause::deallocation);
  commands.deallocate({drive_index, begin * unit_bytes, (end - begin) * unit_bytes});
  co_await commands.wait_for_all();
  // No region was returned meanwhile, since none with these units was free.
  Drive& drive = drives_[drive_index];
  drive.unbacked_units.insert(begin, end);
  drive.unbacked_units.move_values(draining_range_.first, draining_range_.second,
                                   drive.draining_units);
}

}  // namespace dyad
