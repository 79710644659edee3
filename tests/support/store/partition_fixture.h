// A partition's assignment, for tests that open its roots.
#pragma once

#include "support/store/store_fixture.h"

namespace dyad {

// Adds regions after the last one.
inline void grant_regions(PartitionAssignment& assignment, uint32_t region_count) {
  for (uint32_t index = 0; index < region_count; ++index) {
    const Extent last =
        assignment.regions.empty() ? assignment.root_extent : assignment.regions.back();
    assignment.regions.push_back(
        {last.offset_bytes + last.length_bytes, assignment.geometry.get_region_bytes()});
  }
}

// The drives take turns among `device_count` devices.
inline PartitionAssignment make_assignment(const StoreGeometry& geometry, uint32_t region_count,
                                           uint32_t device_count = drive_count) {
  PartitionAssignment assignment{.id = 5,
                                 .array_id = 77,
                                 .geometry = geometry,
                                 .root_extent = {0, geometry.get_root_extent_bytes()}};
  for (uint32_t index = 0; index < drive_count; ++index) {
    assignment.drives[index].device_index = static_cast<uint8_t>(index % device_count);
  }
  grant_regions(assignment, region_count);
  return assignment;
}

// Returns the assignment of the next holder.
inline PartitionAssignment begin_next_epoch(PartitionAssignment& assignment,
                                            const DriveMedia& media) {
  ++assignment.epoch;
  assignment.root_marker = media.marker;
  return assignment;
}

// Gives all drives of `faulty_count` random devices one of `faults`, and repairs the others.
inline void draw_device_faults(StoreFixture& fixture, const DriveSet& drives, uint32_t faulty_count,
                               std::initializer_list<DriveFault> faults) {
  fixture.media.faults = {};
  for (uint32_t count = 0; count < faulty_count; ++count) {
    const uint8_t device_index = fixture.get_random().choose_element(drives).device_index;
    const DriveFault fault = fixture.get_random().choose_value(faults);
    for (uint32_t index = 0; index < drive_count; ++index) {
      if (drives[index].device_index == device_index) {
        fixture.media.faults[index] = fault;
      }
    }
  }
}

}  // namespace dyad
