// Simulated hosts of either protocol, whose every command and path a test chooses.
#pragma once

#include "conformance/iscsi/initiator.h"
#include "sim/array/cluster_host.h"

namespace dyad::sim {

constexpr uint16_t scripted_iscsi_port = 3260;

// One command, and what has become of it.
struct Exchange {
  enum class State : uint8_t { pending, disconnected, succeeded, retryable, failed };

  State state = State::pending;
  std::vector<std::byte> data;
  std::optional<scsi::Outcome> outcome;  // iSCSI only.
};

// It addresses one volume, which has 512-byte blocks. An Exchange lives as long as its host.
class ScriptedHost {
 public:
  virtual ~ScriptedHost() = default;

  virtual const Exchange& write_block(Slot slot, uint64_t block_index, std::byte value) = 0;
  virtual const Exchange& register_key(Slot slot, uint64_t key) = 0;
  // Its answer shows that the target has the headers of the path's earlier commands.
  virtual const Exchange& probe_path(Slot slot) = 0;
  virtual const Exchange& read_capacity(Slot slot) = 0;
  virtual uint64_t decode_block_count(const Exchange& capacity) const = 0;
  // While paused, writes on the path wait for their data.
  virtual void set_data_paused(Slot slot, bool is_paused) = 0;

 protected:
  Exchange& add_exchange(Bytes data) {
    return exchanges_.emplace_back(Exchange{.data = {data.begin(), data.end()}});
  }

 private:
  std::deque<Exchange> exchanges_;
};

class ScriptedNvmeHost final : public ScriptedHost {
 public:
  ScriptedNvmeHost(SimulatedArray& array, uint32_t host_index, uint32_t nsid)
      : nsid_(nsid), host_(array, host_index, nsid) {}

  const Exchange& write_block(Slot slot, uint64_t block_index, std::byte value) override;
  const Exchange& register_key(Slot slot, uint64_t key) override;
  const Exchange& probe_path(Slot slot) override;
  const Exchange& read_capacity(Slot slot) override;
  uint64_t decode_block_count(const Exchange& capacity) const override;
  void set_data_paused(Slot slot, bool is_paused) override;

 private:
  const Exchange& submit_command(Slot slot, size_t queue_id, nvme::Command command, Bytes data);

  const uint32_t nsid_;
  ClusterHost host_;
};

class ScriptedIscsiHost final : public ScriptedHost {
 public:
  ScriptedIscsiHost(SimulatedArray& array, const std::string& iqn, uint32_t lun)
      : ScriptedIscsiHost(array, array.get_network().add_machine(iqn, 1h), iqn, lun) {}
  // On the machine of one of the array's hosts, it shares the faults of that host's links.
  ScriptedIscsiHost(SimulatedArray& array, Machine& machine, const std::string& iqn, uint32_t lun);

  const Exchange& write_block(Slot slot, uint64_t block_index, std::byte value) override;
  const Exchange& register_key(Slot slot, uint64_t key) override;
  const Exchange& probe_path(Slot slot) override;
  const Exchange& read_capacity(Slot slot) override;
  uint64_t decode_block_count(const Exchange& capacity) const override;
  void set_data_paused(Slot slot, bool is_paused) override;

  const Exchange& read_block(Slot slot, uint64_t block_index);
  const Exchange& preempt_key(Slot slot, uint64_t key, uint64_t victim_key);
  const Exchange& send_management_function(Slot slot, uint8_t function);
  const Exchange& submit_command(Slot slot, iscsi::InitiatorCommand command,
                                 size_t data_in_bytes = 0);
  void close_session(Slot slot);
  // Closes the session, which then logs in again only for a command.
  void remove_path(Slot slot);
  Process& get_process() { return process_; }

 private:
  const Exchange& change_reservation(Slot slot, uint8_t action, uint64_t key,
                                     uint64_t argument_key);
  void maintain_sessions();

  const uint32_t lun_;
  std::deque<iscsi::InitiatorCommand> commands_;
  std::array<bool, 2> is_path_removed_{};  // By slot.
  Process process_;
  Reactor& reactor_ = process_.get_reactor(0);
  std::deque<iscsi::InitiatorSession> sessions_;  // By slot.
  std::unique_ptr<Timer> login_timer_ = reactor_.create_timer([this] { maintain_sessions(); });
};

}  // namespace dyad::sim
