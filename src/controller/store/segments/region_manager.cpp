#include "controller/store/segments/region_manager.h"

namespace dyad {
namespace {

// Twice what 1 GB/s writes during a grant that takes a second.
constexpr uint64_t headroom_bytes = 2 * gib;
// A partition's need follows its dirty records and its journal, so one that has just lacked a
// region would soon ask for what it returns. For this long, it keeps twice what it needs.
constexpr Duration region_retention = 1s;

std::vector<Extent> subtract_regions(std::vector<Extent> regions, std::vector<Extent> removed) {
  std::ranges::sort(removed, {}, &Extent::offset_bytes);
  std::erase_if(regions, [&](const Extent& region) {
    return std::ranges::binary_search(removed, region.offset_bytes, {}, &Extent::offset_bytes);
  });
  return regions;
}

}  // namespace

// Regions are in the order granted, so a grant changes the last one and a removal the number.
bool RegionManager::has_assignment_changed() const {
  const PartitionAssignment& assignment = context_.assignment;
  return assignment.regions.size() != regions_.size() || assignment.drives != drives_ ||
         (!regions_.empty() && assignment.regions.back() != regions_.back());
}

void RegionManager::apply_assignment() {
  const PartitionAssignment& assignment = context_.assignment;
  if (assignment.drives != drives_) {
    drives_ = assignment.drives;
    units_.invalidate_capacity();
  }
  if (assignment.regions == regions_) {
    return;
  }
  for (const Extent& region : subtract_regions(regions_, assignment.regions)) {
    end_drain();
    std::erase(returned_regions_, region);
    units_.remove_region(region);
  }
  for (const Extent& region : subtract_regions(assignment.regions, regions_)) {
    units_.add_region(region);
  }
  regions_ = assignment.regions;
  context_.condition.notify();
}

RegionRequest RegionManager::choose_request(uint64_t required_count) {
  const uint64_t free_count = units_.get_assured_segment_count();
  const uint64_t min_free_count = get_min_free_segment_count(required_count);
  if (free_count < min_free_count) {
    has_shrunk_ = false;
    retention_end_time_ = context_.reactor.get_time() + region_retention;
  }
  const uint64_t headroom_count =
      context_.assignment.may_grow && !has_shrunk_ ? get_headroom_segment_count() : 0;
  const auto region_count = static_cast<uint32_t>(regions_.size() - returned_regions_.size());
  if (free_count >= std::max(min_free_count, required_count + headroom_count) ||
      !returned_regions_.empty() || units_.get_data_width() == 0) {
    return {region_count};
  }
  // A grant is a transaction, so it asks for half more than the headroom.
  const uint32_t missing_count =
      count_missing_regions(std::max(min_free_count, required_count + headroom_count * 3 / 2));
  return {region_count + missing_count, missing_count - count_missing_regions(min_free_count)};
}

uint32_t RegionManager::count_missing_regions(uint64_t target_free_count) const {
  const StoreGeometry& geometry = context_.get_geometry();
  const uint64_t unit_count =
      subtract_saturating(target_free_count, units_.get_assured_segment_count()) *
      (units_.get_data_width() + geometry.parity_count);
  return static_cast<uint32_t>(
      divide_round_up(unit_count, uint64_t{geometry.region_unit_count} * drive_count));
}

bool RegionManager::return_spare_regions(uint64_t required_count,
                                         absl::FunctionRef<IntervalSet()> collect_fixed_units) {
  const auto has_shortage = [this] {
    return returned_regions_.size() < context_.assignment.pool_shortage_region_count;
  };
  if (draining_region_ && has_shortage() && !units_.is_region_free(*draining_region_)) {
    return true;
  }
  end_drain();
  const uint64_t kept_count = get_min_free_segment_count(required_count) *
                              (context_.reactor.get_time() < retention_end_time_ ? 2 : 1);
  for (auto region = regions_.rbegin(); region != regions_.rend() && has_shortage(); ++region) {
    if (!can_spare_region(*region, kept_count)) {
      return !returned_regions_.empty();
    }
    if (units_.is_region_free(*region)) {
      units_.remove_region(*region);
      returned_regions_.push_back(*region);
      has_shrunk_ = true;
    }
  }
  if (has_shortage() && !regions_.empty() && can_spare_region(regions_.back(), kept_count)) {
    begin_drain(collect_fixed_units());
  }
  return draining_region_ || !returned_regions_.empty();
}

void RegionManager::end_unaffordable_drain(uint64_t min_free_count) {
  if (draining_region_ && !can_spare_region(*draining_region_, min_free_count)) {
    end_drain();
  }
}

bool RegionManager::can_spare_region(const Extent& region, uint64_t min_free_count) const {
  return units_.count_assured_segments(region.length_bytes / context_.get_geometry().unit_bytes) >=
         min_free_count;
}

void RegionManager::begin_drain(const IntervalSet& fixed_units) {
  uint64_t max_free_count = 0;
  for (const Extent& region : subtract_regions(regions_, returned_regions_)) {
    const auto [begin, end] = units_.get_unit_range(region);
    const uint64_t free_count = units_.count_free_region_units(region);
    if (free_count >= max_free_count && fixed_units.count_values(begin, end) == 0) {
      max_free_count = free_count;
      draining_region_ = region;
    }
  }
  if (draining_region_) {
    units_.begin_drain(*draining_region_);
    context_.condition.notify();
  }
}

void RegionManager::end_drain() {
  if (std::exchange(draining_region_, std::nullopt)) {
    units_.end_drain();
  }
}

// Units are small only on small drives, whose pool has no room for the full headroom.
uint64_t RegionManager::get_headroom_segment_count() const {
  const StoreGeometry& geometry = context_.get_geometry();
  return std::clamp<uint64_t>(headroom_bytes / geometry.unit_bytes / geometry.data_width, 4,
                              std::min(2 * geometry.get_unit_row_count(), 64U));
}

uint64_t RegionManager::get_min_free_segment_count(uint64_t required_count) const {
  return required_count + get_headroom_segment_count() / 4;
}

}  // namespace dyad
