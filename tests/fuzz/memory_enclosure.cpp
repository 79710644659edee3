#include "fuzz/memory_enclosure.h"

#include "common/base/limits.h"

namespace dyad::fuzz {

uint64_t MemoryEnclosure::get_checked_address(const DriveRange& range) const {
  CHECK(range.drive_index < drive_count && range.offset_bytes <= capacity_bytes_ &&
        range.length_bytes <= capacity_bytes_ - range.offset_bytes);
  CHECK((range.offset_bytes | range.length_bytes) % sector_bytes == 0);
  return range.drive_index * capacity_bytes_ + range.offset_bytes;
}

MemoryEnclosure::MemoryEnclosure(Environment& environment, uint64_t capacity_bytes)
    : environment_(environment),
      capacity_bytes_(capacity_bytes),
      endpoint_(environment.allocate_endpoint()),
      client_(environment.get_reactor(), get_access(0)) {
  const enclosure::ServerOptions options{.listen_endpoint = endpoint_,
                                         .secret = array_secret,
                                         .control_reactor = &environment.get_reactor(),
                                         .drive_reactors = {&environment.get_reactor()},
                                         .drives = this,
                                         .store = this};
  server_ = enclosure::start_server(options).value();
}

EnclosureAccess MemoryEnclosure::get_access(BootId boot_id) const {
  return {.endpoint = endpoint_, .secret = array_secret, .boot_id = boot_id};
}

ReservationTable MemoryEnclosure::read_table() {
  StatusOr<ReservationTable> table;
  client_.read_table([&](auto reply) { table = std::move(reply); });
  CHECK(environment_.run_until([&] { return table.ok(); }));
  return *table;
}

void MemoryEnclosure::store_reservation(VolumeId volume_id, const Reservation& reservation) {
  bool is_stored = false;
  client_.compare_and_swap({read_table().generation, {{volume_id, reservation}}},
                           [&](const auto& reply) { is_stored = reply.ok(); });
  CHECK(environment_.run_until([&] { return is_stored; }));
}

Status MemoryEnclosure::write(const DriveRange& range, Bytes data) {
  const uint64_t address = get_checked_address(range);
  for (size_t offset = 0; offset < data.size(); offset += sector_bytes) {
    sectors_by_address_[address + offset] = view_text(data.subspan(offset, sector_bytes));
  }
  return {};
}

void MemoryEnclosure::read(const DriveRange& range, MutableBytes output) {
  const uint64_t address = get_checked_address(range);
  std::ranges::fill(output, std::byte{0});
  const auto end = sectors_by_address_.lower_bound(address + output.size());
  for (auto sector = sectors_by_address_.lower_bound(address); sector != end; ++sector) {
    std::memcpy(&output[sector->first - address], sector->second.data(), sector_bytes);
  }
}

void MemoryEnclosure::execute(enclosure::DriveOperation& operation) {
  const DriveRange& range = operation.range;
  const uint64_t address = get_checked_address(range);
  operation.status = DriveStatus::ok;
  operation.zero_bytes = 0;
  if (operation.opcode == enclosure::Opcode::read) {
    read(range, operation.output);
    read_byte_count += range.length_bytes;
  } else if (operation.opcode == enclosure::Opcode::deallocate) {
    sectors_by_address_.erase(sectors_by_address_.lower_bound(address),
                              sectors_by_address_.lower_bound(address + range.length_bytes));
    operation.zero_bytes = range.length_bytes;
  } else if (operation.opcode == enclosure::Opcode::find_data) {
    const auto sector = sectors_by_address_.lower_bound(address);
    const uint64_t data_address = sector == sectors_by_address_.end() ? UINT64_MAX : sector->first;
    operation.zero_bytes = reports_holes ? std::min(data_address - address, range.length_bytes) : 0;
  } else {
    CHECK(write(range, operation.input).ok());
  }
}

bool MemoryEnclosure::try_execute(enclosure::DriveOperation& operation) {
  if (operation.range.drive_index % 2 != 0) {
    return false;  // Odd drives exercise the asynchronous path.
  }
  execute(operation);
  return true;
}

void MemoryEnclosure::submit(enclosure::DriveOperation& operation) {
  execute(operation);
  operation.reactor->post(operation);
}

void MemoryEnclosure::commit_update(std::shared_ptr<const enclosure::StateUpdate> /*update*/,
                                    Reactor& reactor, Callback<void(Status)> on_done) {
  reactor.post(std::bind_front(std::move(on_done), Status()));
}

}  // namespace dyad::fuzz
