// A host with a volume of its own, which checks safety rules 14 and 15 during a scenario's faults.
#pragma once

#include <deque>

#include "admin/api_client/client.h"
#include "common/io/event_loop.h"
#include "lab/initiator/raw_path.h"

namespace dyad::scenario {

// Call the three steps in order. Between them, the host is stalled.
class AccessProbe {
 public:
  AccessProbe(api::Client client, std::unique_ptr<EventLoop> loop, Duration timeout);
  static StatusOr<std::unique_ptr<AccessProbe>> create(const std::string& lab_directory,
                                                       Duration timeout);

  // Creates the host and the volume, and sends each controller a write without its data.
  Status hold_writes();
  // Unmaps, maps and grows the volume. Then it sends the data, and asks each controller for the
  // size.
  Status revoke_access();
  // Fails if a held write took effect, or a controller answered from the old configuration. Removes
  // the host and the volume.
  Status check_access();

 private:
  struct Exchange {
    Slot slot = Slot::a;
    std::vector<std::byte> data;
    bool is_complete = false;
    nvme::CommandStatus status = nvme::CommandStatus::internal_path_error;
  };

  Status change_mapping(std::string_view action);
  const Exchange& submit_command(Slot slot, size_t queue_id, nvme::Command command);
  const Exchange& submit_transfer(Slot slot, nvme::IoOpcode opcode, uint32_t block_index);
  StatusOr<const Exchange*> read_first_block(std::span<const Slot> slots);
  Status check_answers() const;
  Status run_until(std::string_view description, absl::FunctionRef<bool()> predicate);

  api::Client client_;
  std::unique_ptr<EventLoop> loop_;
  const Duration timeout_;
  const host::InitiatorOptions options_;
  uint32_t nsid_ = 0;
  std::deque<Exchange> exchanges_;
  std::vector<const Exchange*> held_writes_;
  std::vector<const Exchange*> size_queries_;
  std::vector<const Exchange*> new_block_reads_;
  std::deque<host::RawPath> paths_;  // By slot.
};

}  // namespace dyad::scenario
