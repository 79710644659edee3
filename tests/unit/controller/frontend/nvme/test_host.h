// A blocking NVMe/TCP client. A receive that takes 30 s fails a CHECK.
#pragma once

#include <vector>

#include "common/base/file.h"
#include "common/nvme_wire/nvme_data.h"
#include "common/nvme_wire/nvme_tcp.h"
#include "unit/controller/frontend/nvme/test_target.h"

namespace dyad::nvme {

using ByteVector = std::vector<std::byte>;

ByteVector generate_data(size_t byte_count, uint32_t seed);

template <typename Opcode>
Command make_command(Opcode opcode, uint32_t nsid = 0, uint32_t cdw10 = 0, uint32_t cdw11 = 0) {
  return {.opcode = static_cast<uint8_t>(opcode), .nsid = nsid, .cdw10 = cdw10, .cdw11 = cdw11};
}
// For the volumes of make_catalog.
Command make_io_command(IoOpcode opcode, uint32_t nsid, uint64_t offset_bytes, size_t length_bytes);
Command make_identify(IdentifyCns cns, uint32_t nsid = 0);

template <WireStruct Header>
ByteVector encode_to_vector(const PduFormat& format, const Header& header, Bytes data = {}) {
  ByteVector bytes(compute_pdu_bytes(sizeof(header), data.size(), format));
  encode_pdu(view_struct(header), data, format, bytes);
  return bytes;
}

template <WireStruct T>
T load_struct(Bytes bytes, size_t offset = 0) {
  bytes = bytes.subspan(offset);
  return take_struct<T>(bytes).value();
}

struct ReceivedPdu {
  PduLayout layout;
  ByteVector bytes;
};

struct Response {
  Completion completion;
  ByteVector data;

  CommandStatus get_status() const { return completion.get_status(); }
};

struct HostOptions {
  std::string_view host_nqn = first_host_nqn;
  std::string_view subsystem_nqn = array_nqn;
  uint32_t kato_ms = 0;
  uint8_t dgst = 0;
  uint8_t hpda = 0;
  uint8_t cattr = 0;
  uint16_t sqsize = 255;
};

class TestQueue {
 public:
  // Opens a TCP connection and sends nothing.
  explicit TestQueue(uint16_t port);
  // Also exchanges ICReq and ICResp.
  TestQueue(uint16_t port, const HostOptions& options);

  Response connect_queue(uint16_t qid, uint16_t cntlid = dynamic_cntlid);

  // Ignores a closed connection.
  void send_bytes(Bytes bytes);
  void shut_down_output();
  ByteVector encode_command(Command command, Bytes capsule_data = {}) const;
  void send_command(const Command& command, Bytes capsule_data = {});
  ByteVector encode_host_data(const TransferPdu& r2t, size_t offset_bytes, Bytes data) const;

  // Returns nullopt once the target has closed the connection.
  std::optional<ReceivedPdu> receive_pdu();
  TransferPdu receive_r2t();
  Response receive_response();
  // Returns the status of the next PDU, which must be C2HTermReq and the last one.
  FatalStatus receive_termination();

  Response execute_command(const Command& command, Bytes capsule_data = {});
  Response set_configuration(uint32_t value);
  // Returns the responses that precede the response to a new command.
  std::vector<Response> collect_responses();

 private:
  bool receive_bytes(MutableBytes bytes);

  FileDescriptor socket_;
  HostOptions options_;
  PduFormat format_;
};

// An enabled association with one I/O queue.
struct TestHost {
  explicit TestHost(uint16_t target_port, const HostOptions& host_options = {});

  TestQueue connect_io_queue(uint16_t qid) const;
  // Sends up to 16 KiB in the capsule, and more in H2CData PDUs of 100,000 bytes.
  CommandStatus write_data(uint32_t nsid, uint64_t offset_bytes, Bytes data);
  ByteVector read_data(uint32_t nsid, uint64_t offset_bytes, size_t length_bytes);
  // Returns once the target has the request, with the events that it sent by then.
  std::vector<uint64_t> request_event();
  std::vector<uint64_t> collect_events();

  uint16_t port;
  HostOptions options;
  TestQueue admin;
  uint16_t cntlid;
  TestQueue io;
};

}  // namespace dyad::nvme
