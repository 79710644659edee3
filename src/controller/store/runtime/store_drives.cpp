#include "controller/store/runtime/store_drives.h"

namespace dyad {

std::string_view to_string(DriveCause cause) {
  constexpr std::array<std::string_view, drive_cause_count> names{
      "host_read", "map_read",   "journal", "replay", "root",    "destage",      "destage_read",
      "map",       "collection", "repair",  "scrub",  "rebuild", "deallocation", "conversion"};
  return names[static_cast<size_t>(cause)];
}

void count_command(const StoreCommand& command, DriveTrafficByCause& traffic) {
  DriveTraffic& counters = traffic[static_cast<size_t>(command.cause)];
  if (command.uses_drive()) {
    ++(command.kind == StoreCommand::Kind::read ? counters.read_count : counters.write_count);
    counters.read_bytes += command.destination.size();
    counters.write_bytes += command.source.size();
  }
}

}  // namespace dyad
