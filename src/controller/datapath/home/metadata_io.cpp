#include "controller/datapath/home/metadata_io.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {
namespace {

constexpr uint32_t all_copies = (1U << map_copy_count) - 1;
static_assert(table_copy_count == map_copy_count);

uint64_t make_sector_tag(MetadataSector& sector, uint32_t copy_index) {
  return std::bit_cast<uint64_t>(&sector) + copy_index;
}

DriveStatus combine_sector_statuses(std::span<const SectorPin> sectors) {
  DriveStatus status = DriveStatus::ok;
  for (const SectorPin& sector : sectors) {
    status = combine_statuses(status, sector->status);
  }
  return status;
}

bool needs_write(const MetadataSector& sector) {
  return sector.state == SectorState::ready && sector.command_count == 0 &&
         sector.sent_version < sector.version;
}

}  // namespace

MetadataIo::MetadataIo(HomeContext& context, const DriveTarget& target, uint32_t checksum_seed,
                       MetadataObserver& observer)
    : context_(context),
      data_target_(target),
      target_{.volume_id = target.volume_id, .epoch = target.epoch},
      port_(context.foreground_drives, target_, *this),
      checksum_seed_(checksum_seed),
      checksums_(checksum_seed),
      observer_(observer),
      owner_id_(context.cache.allocate_owner_id()),
      bad_sectors_(context, target, target_),
      markers_(context, target_, checksum_seed) {}

MetadataIo::~MetadataIo() {
  context_.busy_sector_count -= busy_sectors_.size();
  while (!busy_sectors_.empty()) {
    context_.cache.unpin_sector(busy_sectors_.pop_front());
  }
  context_.notify();
}

SectorPin MetadataIo::load_table_sector(uint64_t entry_address) {
  return load_sector(round_down(entry_address, sector_bytes), std::nullopt);
}

SectorPin MetadataIo::load_node(MapNodeId id) { return load_sector(get_node_address(id, 0), id); }

SectorPin MetadataIo::load_sector(uint64_t address, std::optional<MapNodeId> node_id) {
  if (MetadataSector* cached = context_.cache.find_sector({owner_id_, address})) {
    return {context_.cache, *cached};
  }
  SectorPin sector(context_.cache, context_.cache.insert_sector({owner_id_, address}));
  sector->node_id = node_id;
  const uint32_t copy_count = count_copies(*sector);
  if (begin_commands(*sector, copy_count)) {
    sector->is_reading = true;
    for (uint32_t copy_index = 0; copy_index < copy_count; ++copy_index) {
      port_.read(get_copy_address(*sector, copy_index), sector_bytes,
                 make_sector_tag(*sector, copy_index));
    }
  }
  return sector;
}

uint32_t MetadataIo::count_copies(const MetadataSector& sector) const {
  return sector.node_id || get_table_copy_address(target_.layout, data_target_.size_bytes,
                                                  sector.key.address, 1)
             ? map_copy_count
             : 1;
}

uint64_t MetadataIo::get_copy_address(const MetadataSector& sector, uint32_t copy_index) const {
  return sector.node_id ? get_node_address(*sector.node_id, copy_index)
                        : get_table_copy_address(target_.layout, data_target_.size_bytes,
                                                 sector.key.address, copy_index)
                              .value();
}

bool MetadataIo::confirm_bad_copies(const MetadataSector& sector) {
  bool are_bad = true;
  for (uint32_t copy_index = 0; copy_index < count_copies(sector); ++copy_index) {
    if ((sector.unreadable_copies >> copy_index & 1) != 0) {
      are_bad &= bad_sectors_.confirm_bad_block(
          {StoredBlock::metadata, get_copy_address(sector, copy_index)});
    }
  }
  return are_bad;
}

void MetadataIo::forget_bad_copies(const MetadataSector& sector) {
  for (uint32_t copy_index = 0; copy_index < count_copies(sector); ++copy_index) {
    bad_sectors_.forget_block({StoredBlock::metadata, get_copy_address(sector, copy_index)});
  }
}

TableSector MetadataIo::seal_table_sector(const MetadataSector& sector) const {
  return checksums_.seal_sector(sector.key.address, {sector.image.table, sector.table_sequence});
}

Task<> MetadataIo::clear_bad_table_sector(uint64_t entry_address) {
  const uint64_t address = round_down(entry_address, sector_bytes);
  if (!bad_sectors_.confirm_bad_block({StoredBlock::metadata, address})) {
    co_return;
  }
  const SectorPin unreadable = load_table_sector(address);
  co_await wait_for_loads({&unreadable, 1});
  if (!unreadable->is_unreadable() || !confirm_bad_copies(*unreadable)) {
    co_return;
  }
  if (MetadataSector* cached = context_.cache.find_sector({owner_id_, address})) {
    if (!cached->is_reading) {
      co_return;
    }
    context_.cache.drop_sector(*cached);
  }
  forget_bad_copies(*unreadable);
  const SectorPin sector = create_sector(address);
  co_await store_sectors({&sector, 1});
}

void MetadataIo::drop_node(MapNodeId id) {
  if (MetadataSector* obsolete = context_.cache.find_sector({owner_id_, get_node_address(id, 0)})) {
    context_.cache.drop_sector(*SectorPin(context_.cache, *obsolete));
  }
}

SectorPin MetadataIo::create_node(MapNodeId id, PageState state) {
  drop_node(id);
  SectorPin sector = create_sector(get_node_address(id, 0));
  sector->node_id = id;
  sector->image.node = {};
  sector->image.node.reset_states(state);
  return sector;
}

SectorPin MetadataIo::create_sector(uint64_t address) {
  SectorPin sector(context_.cache, context_.cache.insert_sector({owner_id_, address}));
  sector->state = SectorState::ready;
  return sector;
}

Task<DriveStatus> MetadataIo::wait_for_loads(std::span<const SectorPin> sectors) {
  for (const SectorPin& sector : sectors) {
    co_await context_.wait_until([&] { return sector->state != SectorState::loading; });
  }
  co_return combine_sector_statuses(sectors);
}

Task<DriveStatus> MetadataIo::store_sectors(std::span<const SectorPin> sectors,
                                            CopySelection selection) {
  std::vector<uint64_t> versions;
  for (const SectorPin& sector : sectors) {
    versions.push_back(++sector->version);
    sector->needs_second_copy |= selection == CopySelection::all;
  }
  write_sectors(sectors);
  for (size_t index = 0; index < sectors.size(); ++index) {
    co_await context_.wait_until([&] {
      return sectors[index]->state != SectorState::ready ||
             sectors[index]->stored_version >= versions[index];
    });
  }
  co_return combine_sector_statuses(sectors);
}

Task<DriveStatus> MetadataIo::scrub_sector(const SectorPin& sector) {
  CommandGroup commands(context_, context_.foreground_drives, target_);
  for (uint32_t copy_index = 0; copy_index < count_copies(*sector); ++copy_index) {
    const StoredBlock block{StoredBlock::metadata, get_copy_address(*sector, copy_index)};
    const uint64_t stored_version = sector->stored_version;
    std::array<std::byte, sector_bytes> copy{};
    commands.read(block.offset_bytes, copy);
    const DriveStatus status = co_await commands.wait_for_commands();
    if (!sector->is_indexed || sector->version != stored_version) {
      break;  // An update has written both copies meanwhile.
    }
    const auto expected = sector->node_id
                              ? std::bit_cast<decltype(copy)>(sector->image.node)
                              : std::bit_cast<decltype(copy)>(seal_table_sector(*sector));
    if (status == DriveStatus::ok && copy == expected) {
      continue;
    }
    if (status != DriveStatus::ok &&
        (status != DriveStatus::media_error || !bad_sectors_.confirm_bad_block(block))) {
      co_return status;
    }
    bad_sectors_.forget_block(block);
    co_return co_await store_sectors({&sector, 1});
  }
  co_return DriveStatus::ok;
}

void MetadataIo::check_invariants() const {
  DCHECK_LE(busy_sectors_.size(), context_.busy_sector_count);
  DCHECK(busy_sectors_.empty() || busy_sectors_.front()->command_count > 0);
}

void MetadataIo::write_sectors(std::span<const SectorPin> sectors) {
  for (size_t count = 0; !sectors.empty(); sectors = sectors.subspan(count)) {
    count = 1;
    MetadataSector& first = *sectors.front();
    if (!needs_write(first)) {
      continue;
    }
    if (first.node_id) {
      first.image.node.seal(checksum_seed_, *first.node_id,
                            {target_.epoch, ++context_.map_update_count});
      first.current_copies = 0;
      write_node_copies(first);
      continue;
    }
    const uint32_t last_copy_index = count_copies(first) - 1;
    while (count < sectors.size() && needs_write(*sectors[count]) &&
           sectors[count]->key.address == first.key.address + count * sector_bytes &&
           get_copy_address(*sectors[count], last_copy_index) ==
               get_copy_address(first, last_copy_index) + count * sector_bytes) {
      ++count;
    }
    write_table_sectors(sectors.first(count));
  }
}

void MetadataIo::write_table_sectors(std::span<const SectorPin> sectors,
                                     uint32_t first_copy_index) {
  MetadataSector& first = *sectors.front();
  bool needs_second_copy = false;
  for (const SectorPin& sector : sectors) {
    needs_second_copy |= std::exchange(sector->needs_second_copy, false);
  }
  const uint32_t end_copy_index =
      !needs_second_copy || port_.is_space_exhausted() ? first_copy_index + 1 : count_copies(first);
  bool can_submit = true;
  for (const SectorPin& sector : sectors) {
    can_submit = begin_commands(*sector, end_copy_index - first_copy_index);
  }
  if (!can_submit) {
    return;
  }
  for (size_t index = 0; index < sectors.size(); ++index) {
    sectors[index]->table_sequence = get_next_table_sequence(sectors[index]->table_sequence);
    sectors[index]->next_in_command = index + 1 < sectors.size() ? &*sectors[index + 1] : nullptr;
  }
  for (uint32_t copy_index = first_copy_index; copy_index < end_copy_index; ++copy_index) {
    const MutableBytes output =
        port_.begin_write(get_copy_address(first, copy_index), sectors.size() * sector_bytes,
                          Durability::force_unit_access, make_sector_tag(first, copy_index));
    for (size_t index = 0; index < sectors.size(); ++index) {
      const TableSector sealed = seal_table_sector(*sectors[index]);
      std::memcpy(&output[index * sector_bytes], &sealed, sector_bytes);
    }
  }
}

// Writes the copies that are not in current_copies.
void MetadataIo::write_node_copies(MetadataSector& sector) {
  if (!begin_commands(sector, map_copy_count - std::popcount(sector.current_copies))) {
    return;
  }
  for (uint32_t copy_index = 0; copy_index < map_copy_count; ++copy_index) {
    if ((sector.current_copies >> copy_index & 1) == 0) {
      port_.write(get_node_address(*sector.node_id, copy_index), view_struct(sector.image.node),
                  Durability::force_unit_access, make_sector_tag(sector, copy_index));
    }
  }
}

bool MetadataIo::begin_commands(MetadataSector& sector, uint32_t command_count) {
  if (!port_.can_submit(command_count)) {
    sector.status = DriveStatus::disconnected;
    fail_sector(sector, SectorState::failed);
    return false;
  }
  context_.cache.pin_sector(sector);
  busy_sectors_.push_back(sector);
  ++context_.busy_sector_count;
  sector.command_count = command_count;
  sector.sent_version = sector.version;
  return true;
}

void MetadataIo::fail_sector(MetadataSector& sector, SectorState state) {
  sector.state = state;
  context_.cache.drop_sector(sector);
}

void MetadataIo::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  const uint32_t copy_index = tag % map_copy_count;
  auto* next = std::bit_cast<MetadataSector*>(tag - copy_index);
  if (next->is_reading) {
    const bool is_ok = status == DriveStatus::ok;
    next->unreadable_copies |= is_ok ? 0 : 1U << copy_index;
    if (!next->node_id) {
      receive_table_copy(*next, copy_index, is_ok ? data : Bytes());
    } else if (is_ok) {
      receive_copy(*next, copy_index, data);
    }
  }
  while (next != nullptr) {
    MetadataSector& sector = *next;
    next = sector.next_in_command;
    sector.status = combine_statuses(sector.status, status);
    if (--sector.command_count == 0) {
      sector.next_in_command = nullptr;
      end_commands(sector);
    }
  }
}

// `data` is empty if the copy is unreadable. The image keeps one copy until the other arrives.
void MetadataIo::receive_table_copy(MetadataSector& sector, uint32_t copy_index, Bytes data) const {
  const TableSector copy = take_struct<TableSector>(data).value_or(TableSector());
  if (sector.command_count > 1) {
    sector.image.table = copy;
    return;
  }
  TableCopies copies{sector.image.table, sector.image.table};
  copies[copy_index] = copy;
  const TableVersion merged = checksums_.merge_copies(sector.key.address, copies);
  sector.image.table = merged.sector;
  sector.table_sequence = merged.sequence;
}

void MetadataIo::receive_copy(MetadataSector& sector, uint32_t copy_index, Bytes data) const {
  sector.has_blank_copy |=
      std::ranges::all_of(data, [](std::byte value) { return value == std::byte{0}; });
  const MapNode node = *take_struct<MapNode>(data);
  if (!node.is_valid(checksum_seed_, *sector.node_id)) {
    return;
  }
  if (sector.current_copies == 0 || node.get_sequence() > sector.image.node.get_sequence()) {
    sector.image.node = node;
    sector.current_copies = 1U << copy_index;
  } else if (node.get_sequence() == sector.image.node.get_sequence()) {
    sector.current_copies |= 1U << copy_index;
  }
}

void MetadataIo::end_commands(MetadataSector& sector) {
  const SectorPin pin(context_.cache, sector);
  context_.cache.unpin_sector(busy_sectors_.erase(sector));
  --context_.busy_sector_count;
  context_.notify();

  const bool was_loading = sector.state == SectorState::loading;
  const bool was_reading = std::exchange(sector.is_reading, false);
  const bool is_outcome_known =
      sector.status == DriveStatus::ok || sector.status == DriveStatus::media_error;
  if (was_reading && !sector.is_indexed) {
    sector.status = DriveStatus::disconnected;  // A new image has replaced it.
    fail_sector(sector, SectorState::failed);
  } else if (was_reading && sector.node_id && is_outcome_known) {
    finish_node_read(sector);
  } else if (was_reading && sector.status == DriveStatus::media_error) {
    finish_table_read(sector);
  } else if (sector.status == DriveStatus::ok) {
    sector.state = SectorState::ready;
    sector.stored_version = sector.sent_version;
    write_sectors({&pin, 1});
  } else {
    const bool was_repairing = was_loading && !was_reading;
    fail_sector(sector,
                was_repairing && is_outcome_known ? SectorState::unrepaired : SectorState::failed);
  }
  if (was_loading && sector.state != SectorState::loading) {
    observer_.on_sector_loaded();
  }
}

// A copy is unreadable, and may be the newer one.
void MetadataIo::finish_table_read(MetadataSector& sector) {
  const bool are_bad = confirm_bad_copies(sector);
  if ((sector.unreadable_copies & 1) != 0 && sector.table_sequence == 0) {
    fail_sector(sector, SectorState::failed);
  } else if (!are_bad) {
    sector.has_unreadable_copy = true;
    fail_sector(sector, SectorState::unrepaired);
  } else {
    forget_bad_copies(sector);
    sector.status = DriveStatus::ok;
    sector.needs_second_copy = true;
    const SectorPin pin(context_.cache, sector);
    // The sequence of a bad second copy is unknown. If the first were sealed before that copy has
    // been replaced, it could become readable again and pass for the newer one.
    write_table_sectors({&pin, 1},
                        (sector.unreadable_copies & 1) != 0 ? 0 : count_copies(sector) - 1);
  }
}

void MetadataIo::finish_node_read(MetadataSector& sector) {
  const MapNodeId id = *sector.node_id;
  if (sector.current_copies == all_copies) {
    sector.state = SectorState::ready;
  } else if (sector.current_copies != 0) {
    repair_node(sector);
  } else if (sector.status != DriveStatus::ok) {
    fail_sector(sector, SectorState::failed);  // The unreadable copy may still be good.
  } else if (id.is_root() && sector.has_blank_copy) {
    root_runner_.start_task(context_, rebuild_root({context_.cache, sector}),
                            [this](DriveStatus /*status*/) {
                              context_.notify();
                              observer_.on_sector_loaded();
                            });
  } else {
    if (!root_runner_.is_running() || !sector.has_blank_copy) {
      log_error("volume {}: both copies of map node level={} index={} are corrupt",
                target_.volume_id, id.level, id.index);
    }
    sector.image.node = {};
    sector.image.node.reset_states(PageState::unknown);
    sector.state = SectorState::ready;
  }
}

// A blank root has never been written, or has been destroyed. Its children have its contents: each
// is written before the root, and also when its states become uniform.
Task<DriveStatus> MetadataIo::rebuild_root(SectorPin root) {
  const uint32_t last_slot = map_root.get_slot((data_target_.size_bytes - 1) / page_bytes);
  std::vector<SectorPin> children;
  for (uint32_t slot = 0; slot <= last_slot; ++slot) {
    drop_node(map_root.get_child(slot));  // A failed update may have left an unwritten image.
    children.push_back(load_node(map_root.get_child(slot)));
  }
  root->status = co_await markers_.load_markers();
  co_await wait_for_loads(children);

  root->image.node = {};
  root->image.node.reset_states(observer_.get_initial_state());
  for (uint32_t slot = 0; slot <= last_slot; ++slot) {
    const MetadataSector& child = *children[slot];
    if (child.status != DriveStatus::ok && child.status != DriveStatus::media_error) {
      root->status = child.status;
    } else if (child.current_copies != 0 || !child.has_blank_copy) {
      root->image.node.set_state(slot, PageState::mixed);
      root->status = combine_statuses(
          root->status, child.state == SectorState::failed ? child.status : DriveStatus::ok);
    } else if (markers_.is_root_written()) {
      log_error("volume {}: both copies of the map's root and of its child {} are blank",
                target_.volume_id, slot);
      root->image.node.set_state(slot, PageState::unknown);
    }
  }
  if (root->status == DriveStatus::ok) {
    root->state = SectorState::ready;
  } else {
    fail_sector(*root, SectorState::failed);
  }
  co_return root->status;
}

// One copy is valid. If the other is unreadable, it may be the newer one.
void MetadataIo::repair_node(MetadataSector& sector) {
  if (!confirm_bad_copies(sector)) {
    sector.has_unreadable_copy = true;
    fail_sector(sector, SectorState::unrepaired);
    return;
  }
  forget_bad_copies(sector);
  sector.status = DriveStatus::ok;
  write_node_copies(sector);
}

}  // namespace dyad
