// The part of the management API's status document that the lab acts on.
#pragma once

#include <map>

#include "admin/api_client/client.h"
#include "lab/array/array_layout.h"

namespace dyad::lab {

struct IoTotals {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t write_bytes = 0;

  IoTotals& operator+=(const IoTotals& other);
  // Returns the increase of each counter, which is 0 if `earlier` is higher.
  IoTotals subtract(const IoTotals& earlier) const;
};
using DriveTraffic = std::map<std::string, IoTotals>;  // By cause. It is empty below level 4.

// A takeover, an eviction or a handover, from a controller's event log.
struct Interruption {
  std::string id;
  std::string kind;
  std::chrono::system_clock::time_point start_time;
  Duration pause{};
  std::vector<std::pair<std::string, Duration>> phases;
};

struct ControllerStatus {
  bool is_online = false;
  bool is_drained = false;
  std::string boot_id;
  std::string image_id;
  uint32_t owned_volume_count = 0;
  uint32_t host_path_count = 0;
  // Totals since its boot.
  uint64_t operation_count = 0;
  uint64_t resync_sent_bytes = 0;
  DriveTraffic drive_traffic;
};

struct ArrayStatus {
  std::string state;
  bool is_ownership_balanced = false;
  bool has_power_loss_protection = false;
  uint64_t dirty_bytes = 0;
  uint64_t single_copy_bytes = 0;
  std::string listen_error;  // Empty if the controllers listen on all their addresses.
  uint64_t takeover_count = 0;
  uint32_t volume_count = 0;
  std::array<ControllerStatus, 2> controllers;

  bool is_balanced() const { return state == "redundant" && is_ownership_balanced; }
};

struct VolumeSize {
  std::string name;
  uint32_t nsid = 0;
  uint64_t size_bytes = 0;
};

// Returns one line, for an error message.
std::string describe_status(const ArrayStatus& status);

// Queries a chosen controller, with a short timeout.
class StatusReader {
 public:
  static StatusOr<StatusReader> create(const ArrayLayout& layout);

  StatusOr<ArrayStatus> read_status(Slot slot);
  StatusOr<std::vector<Interruption>> list_recent_interruptions(Slot slot);

 private:
  std::vector<api::Client> clients_;  // By slot.
};

StatusOr<std::vector<VolumeSize>> list_volumes(const ArrayLayout& layout);

}  // namespace dyad::lab
