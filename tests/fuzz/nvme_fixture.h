#pragma once

#include "common/nvme_wire/nvme_tcp.h"
#include "controller/frontend/common/front_end.h"
#include "fuzz/environment.h"

namespace dyad::fuzz {

constexpr uint64_t namespace_bytes = 8 * mib;

// An NVMe/TCP target with hosts 1 and 2. Host N sees only NSID N. In place of the volume layer, it
// checks that every request is one that its host may make.
class NvmeFixture final : private VolumeService {
 public:
  NvmeFixture();

  Environment environment;
  const Endpoint portal = environment.allocate_endpoint();
  // The result of host 1's requests.
  IoStatus first_host_status = IoStatus::ok;

 private:
  void submit(IoRequest& request) override;

  std::unique_ptr<FrontEnd> target_;
};

// A host's connection. It mutates what it sends, and checks that what it receives is well formed.
class NvmeQueue {
 public:
  NvmeQueue(NvmeFixture& fixture, Input& input) : fixture_(fixture), input_(input) {}

  // An admin queue is also enabled. Returns the CNTLID.
  uint16_t connect_queue(HostId host_id, uint16_t qid, uint16_t cntlid = nvme::dynamic_cntlid);
  void send_command(nvme::Command command, const std::string& capsule_data = {});
  // Runs the target, collects completions and answers R2Ts.
  void exchange_pdus(Duration duration = 2 * round_trip_duration);

  StreamPeer peer;
  std::vector<nvme::Completion> completions;

 private:
  void send_pdu(Bytes header, std::string_view data);
  void send_host_data(const nvme::TransferPdu& r2t);

  NvmeFixture& fixture_;
  Input& input_;
  nvme::PduFormat format_;
  nvme::PduFormat received_format_;  // It differs after a mutated ICReq.
};

// Host 2, which follows the protocol.
class HealthyHost {
 public:
  explicit HealthyHost(NvmeFixture& fixture);
  bool can_read();

 private:
  Input empty_input_{Bytes()};
  NvmeQueue admin_;
  NvmeQueue io_;
};

nvme::Command make_io_command(nvme::IoOpcode opcode, uint32_t nsid, uint32_t block_count);

}  // namespace dyad::fuzz
