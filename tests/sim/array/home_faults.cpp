#include "sim/array/home_faults.h"

#include "common/config/volume_edits.h"

namespace dyad::sim {
namespace {

struct VolumeLayouts {
  VolumeLayout data;
  VolumeLayout metadata;
  uint64_t size_bytes = 0;
};

VolumeLayouts get_volume_layouts(const SimulatedArray& array, VolumeId volume_id) {
  const wire::ArrayConfig config = array.get_stored_config();
  const wire::VolumeConfig& volume = *find_volume(config, get_volume_name(volume_id)).value();
  return {.data = {.journal_record_capacity = volume.journal_record_capacity(),
                   .extents = list_extents(volume.extents())},
          .metadata = {.extents = list_extents(volume.metadata_extents())},
          .size_bytes = volume.size_bytes()};
}

}  // namespace

HomeFaults::HomeFaults(SimulatedArray& array)
    : array_(array), random_(array.get_simulation().get_random()) {
  for (HostNode& host : array_.get_hosts()) {
    host.may_fail_read = [this](const HostIo& io) {
      const uint64_t end_index = divide_round_up(io.offset_bytes + io.length_bytes, page_bytes);
      return allows_all_losses_ ||
             allowed_losses_.lower_bound({io.volume_id, io.offset_bytes / page_bytes}) !=
                 allowed_losses_.lower_bound({io.volume_id, end_index});
    };
  }
}

HomeFaults::~HomeFaults() {
  stop_write_faults();
  for (HostNode& host : array_.get_hosts()) {
    host.may_fail_read = nullptr;
  }
}

DriveRange HomeFaults::locate_page(BlockAddress block) const {
  const VolumeLayout layout = get_volume_layouts(array_, block.volume_id).data;
  return layout.map_prefix(layout.get_home_address(block.block_index * page_bytes), page_bytes);
}

DriveRange HomeFaults::locate_table_sector(BlockAddress block, uint32_t copy_index) const {
  const VolumeLayouts layouts = get_volume_layouts(array_, block.volume_id);
  const uint64_t entry_address = get_entry_address(layouts.data, block.block_index);
  const auto address = get_table_copy_address(layouts.metadata, layouts.size_bytes,
                                              round_down(entry_address, sector_bytes), copy_index);
  return layouts.metadata.map_prefix(address.value(), sector_bytes);
}

DriveRange HomeFaults::locate_node(BlockAddress block, uint32_t level, uint32_t copy_index) const {
  const MapNodeId id{level, block.block_index >> (level + 1) * map_fanout_bits};
  return get_volume_layouts(array_, block.volume_id)
      .metadata.map_prefix(get_node_address(id, copy_index), sector_bytes);
}

std::vector<std::byte> HomeFaults::read_range(const DriveRange& range) const {
  std::vector<std::byte> data(range.length_bytes);
  array_.get_enclosure().get_media().drives.read_range(range, data);
  return data;
}

void HomeFaults::corrupt_range(const DriveRange& range) {
  array_.get_enclosure().get_media().drives.corrupt_range(range, random_);
}

void HomeFaults::overwrite_range(const DriveRange& range, Bytes data) {
  SimulatedDrives& drives = array_.get_enclosure().get_media().drives;
  drives.write_range(range, data);
  drives.sync_range(range);
}

void HomeFaults::start_write_faults(const Workload& workload, Target target) {
  target_ = target;
  locations_.clear();
  for (const auto& [volume_id, volume] : workload.get_volumes()) {
    for (uint64_t offset = volume.unused_bytes; offset < volume.size_bytes; offset += page_bytes) {
      add_locations({volume_id, offset / page_bytes});
    }
  }
  array_.get_enclosure().set_write_fault_selector(
      [this](const DriveRange& range) { return select_write_fault(range); });
}

void HomeFaults::add_locations(BlockAddress block) {
  if (target_ == Target::data) {
    locations_.push_back({block, locate_page(block)});
    return;
  }
  if (target_ == Target::table) {
    for (uint32_t copy_index = 0; copy_index < table_copy_count; ++copy_index) {
      locations_.push_back({block, locate_table_sector(block, copy_index)});
    }
    return;
  }
  // One copy of each node stays intact.
  for (uint32_t level = 0; level < map_level_count; ++level) {
    locations_.push_back(
        {block, locate_node(block, level, (block.volume_id + level) % map_copy_count)});
  }
}

WriteFault HomeFaults::select_write_fault(const DriveRange& range) {
  const auto is_written = [&](const Location& location) {
    return do_ranges_overlap(location.range, range);
  };
  if (std::ranges::none_of(locations_, is_written) || !random_.draw_percent(20)) {
    return {};
  }
  WriteFault fault{.kind = random_.choose_value({WriteFault::lost, WriteFault::corrupt})};
  const Location& victim = random_.choose_element(locations_);
  if (victim.range.drive_index == range.drive_index &&
      victim.range.length_bytes >= range.length_bytes && !is_written(victim)) {
    fault = {.kind = WriteFault::misdirected, .offset_bytes = victim.range.offset_bytes};
    allow_losses_in(victim.range);
  }
  allow_losses_in(range);
  array_.get_simulation().trace_event("drive {} {} a home write at offset_bytes={}",
                                      range.drive_index, fault.get_verb(), range.offset_bytes);
  return fault;
}

void HomeFaults::allow_losses_in(const DriveRange& range) {
  for (const Location& location : locations_) {
    if (target_ != Target::map && do_ranges_overlap(location.range, range)) {
      allow_loss(location.block);
    }
  }
}

}  // namespace dyad::sim
