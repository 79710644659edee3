#include "unit/controller/frontend/nvme/test_host.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <random>

#include "common/base/check.h"

namespace dyad::nvme {
namespace {

constexpr uint16_t barrier_cid = 0xBA55;

// Repeats a send or receive call. Returns false if the peer closed the connection.
template <typename Span, typename Function>
bool transfer_all(Span bytes, const Function& transfer) {
  while (!bytes.empty()) {
    const ssize_t byte_count = transfer(bytes);
    if (byte_count > 0) {
      bytes = bytes.subspan(static_cast<size_t>(byte_count));
    } else if (byte_count == 0 || errno != EINTR) {
      CHECK(byte_count == 0 || errno == ECONNRESET || errno == EPIPE);
      return false;
    }
  }
  return true;
}

uint16_t connect_and_enable(TestQueue& admin) {
  const Response response = admin.connect_queue(0);
  CHECK(response.get_status() == CommandStatus::success);
  CHECK(admin.set_configuration(cc_enable | cc_queue_entry_sizes).get_status() ==
        CommandStatus::success);
  return static_cast<uint16_t>(response.completion.result);
}

}  // namespace

ByteVector generate_data(size_t byte_count, uint32_t seed) {
  std::minstd_rand generator(seed);
  ByteVector data(byte_count);
  std::ranges::generate(data, [&] { return static_cast<std::byte>(generator() >> 8); });
  return data;
}

Command make_io_command(IoOpcode opcode, uint32_t nsid, uint64_t offset_bytes,
                        size_t length_bytes) {
  const uint32_t block_bytes = nsid % 2 == 1 ? sector_bytes : page_bytes;
  Command command = make_command(opcode, nsid);
  command.set_block_range(offset_bytes / block_bytes,
                          static_cast<uint32_t>(length_bytes / block_bytes));
  command.sgl.length = opcode == IoOpcode::write_zeroes ? 0 : static_cast<uint32_t>(length_bytes);
  return command;
}

Command make_identify(IdentifyCns cns, uint32_t nsid) {
  Command command = make_command(AdminOpcode::identify, nsid, static_cast<uint32_t>(cns));
  command.sgl.length = identify_bytes;
  return command;
}

TestQueue::TestQueue(uint16_t port) : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  CHECK(::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
        0);
  // Set after connect, which with a timeout fails with EINTR when an io_uring is destroyed.
  const timeval timeout{.tv_sec = 30};
  const int is_enabled = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
}

TestQueue::TestQueue(uint16_t port, const HostOptions& options) : TestQueue(port) {
  options_ = options;
  send_bytes(encode_to_vector({}, InitializePdu{.pda = options.hpda, .dgst = options.dgst}));
  const auto response = load_struct<InitializePdu>(receive_pdu().value().bytes);
  CHECK(response.common.type == PduType::ic_response && response.dgst == options.dgst);
  format_ = get_pdu_format(response);
}

Response TestQueue::connect_queue(uint16_t qid, uint16_t cntlid) {
  ConnectData data{.cntlid = cntlid};
  set_text_field(data.subnqn, options_.subsystem_nqn, '\0');
  set_text_field(data.hostnqn, options_.host_nqn, '\0');
  const ConnectCommand command{
      .qid = qid, .sqsize = options_.sqsize, .cattr = options_.cattr, .kato_ms = options_.kato_ms};
  return execute_command(std::bit_cast<Command>(command), view_struct(data));
}

void TestQueue::send_bytes(Bytes bytes) {
  transfer_all(bytes, [this](Bytes rest) {
    return ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
  });
}

void TestQueue::shut_down_output() { ::shutdown(socket_.get(), SHUT_WR); }

ByteVector TestQueue::encode_command(Command command, Bytes capsule_data) const {
  if (!capsule_data.empty()) {
    command.sgl = {.length = static_cast<uint32_t>(capsule_data.size()),
                   .type = SglType::in_capsule};
  }
  return encode_to_vector(format_, CommandPdu{.command = command}, capsule_data);
}

void TestQueue::send_command(const Command& command, Bytes capsule_data) {
  send_bytes(encode_command(command, capsule_data));
}

ByteVector TestQueue::encode_host_data(const TransferPdu& r2t, size_t offset_bytes,
                                       Bytes data) const {
  TransferPdu header = r2t;
  const bool is_last = offset_bytes + data.size() == r2t.length_bytes;
  header.common = {.type = PduType::h2c_data, .flags = is_last ? pdu_flag_last : uint8_t{0}};
  header.offset_bytes = static_cast<uint32_t>(offset_bytes);
  header.length_bytes = static_cast<uint32_t>(data.size());
  return encode_to_vector(format_, header, data);
}

std::optional<ReceivedPdu> TestQueue::receive_pdu() {
  ReceivedPdu pdu{.bytes = ByteVector(sizeof(CommonHeader))};
  if (!receive_bytes(pdu.bytes)) {
    return std::nullopt;
  }
  pdu.bytes.resize(load_struct<CommonHeader>(pdu.bytes).plen);
  if (!receive_bytes(std::span(pdu.bytes).subspan(sizeof(CommonHeader)))) {
    return std::nullopt;
  }
  CHECK(!parse_pdu_header(pdu.bytes, format_, pdu.layout));
  CHECK(pdu.layout.is_data_digest_valid(pdu.bytes));
  return pdu;
}

TransferPdu TestQueue::receive_r2t() {
  const auto r2t = load_struct<TransferPdu>(receive_pdu().value().bytes);
  CHECK(r2t.common.type == PduType::r2t);
  return r2t;
}

Response TestQueue::receive_response() {
  Response response;
  ReceivedPdu pdu = receive_pdu().value();
  if (pdu.layout.common.type == PduType::c2h_data) {
    const Bytes data = pdu.layout.get_data(pdu.bytes);
    response.data.assign(data.begin(), data.end());
    response.completion.cid = load_struct<TransferPdu>(pdu.bytes).cid;
    const bool has_success_flag = (pdu.layout.common.flags & pdu_flag_success) != 0;
    CHECK(has_success_flag == (options_.cattr == connect_disable_flow_control));
    CHECK(pdu.layout.data_offset % (4 * (options_.hpda + 1U)) == 0);
    const size_t header_end =
        sizeof(TransferPdu) + ((options_.dgst & enable_header_digest) != 0 ? digest_bytes : 0);
    CHECK(std::ranges::all_of(Bytes(pdu.bytes).first(pdu.layout.data_offset).subspan(header_end),
                              [](std::byte padding) { return padding == std::byte{0}; }));
    if (has_success_flag) {
      return response;
    }
    pdu = receive_pdu().value();
  }
  CHECK(pdu.layout.common.type == PduType::response);
  response.completion = load_struct<ResponsePdu>(pdu.bytes).completion;
  return response;
}

FatalStatus TestQueue::receive_termination() {
  const auto pdu = load_struct<TerminationPdu>(receive_pdu().value().bytes);
  CHECK(pdu.common.type == PduType::c2h_termination && !receive_pdu());
  return pdu.fes;
}

Response TestQueue::execute_command(const Command& command, Bytes capsule_data) {
  send_command(command, capsule_data);
  Response response = receive_response();
  CHECK(response.completion.cid == command.cid);
  return response;
}

Response TestQueue::set_configuration(uint32_t value) {
  return execute_command(std::bit_cast<Command>(PropertyCommand{
      .fctype = FabricsType::property_set, .offset = Property::cc, .value = value}));
}

std::vector<Response> TestQueue::collect_responses() {
  send_command(std::bit_cast<Command>(PropertyCommand{.cid = barrier_cid}));
  std::vector<Response> responses;
  for (Response response = receive_response(); response.completion.cid != barrier_cid;
       response = receive_response()) {
    responses.push_back(response);
  }
  return responses;
}

bool TestQueue::receive_bytes(MutableBytes bytes) {
  return transfer_all(bytes, [this](MutableBytes rest) {
    return ::recv(socket_.get(), rest.data(), rest.size(), 0);
  });
}

TestHost::TestHost(uint16_t target_port, const HostOptions& host_options)
    : port(target_port),
      options(host_options),
      admin(port, options),
      cntlid(connect_and_enable(admin)),
      io(connect_io_queue(1)) {}

TestQueue TestHost::connect_io_queue(uint16_t qid) const {
  TestQueue queue(port, options);
  CHECK(queue.connect_queue(qid, cntlid).get_status() == CommandStatus::success);
  return queue;
}

CommandStatus TestHost::write_data(uint32_t nsid, uint64_t offset_bytes, Bytes data) {
  constexpr size_t pdu_data_bytes = 100'000;
  const Command command = make_io_command(IoOpcode::write, nsid, offset_bytes, data.size());
  if (data.size() <= 16 * kib) {
    return io.execute_command(command, data).get_status();
  }
  io.send_command(command);
  const TransferPdu r2t = io.receive_r2t();
  for (size_t offset = 0; offset < data.size(); offset += pdu_data_bytes) {
    const Bytes part = data.subspan(offset, std::min(pdu_data_bytes, data.size() - offset));
    io.send_bytes(io.encode_host_data(r2t, offset, part));
  }
  return io.receive_response().get_status();
}

ByteVector TestHost::read_data(uint32_t nsid, uint64_t offset_bytes, size_t length_bytes) {
  return io.execute_command(make_io_command(IoOpcode::read, nsid, offset_bytes, length_bytes)).data;
}

std::vector<uint64_t> TestHost::request_event() {
  Command command = make_command(AdminOpcode::async_event_request);
  command.cid = 31;
  admin.send_command(command);
  return collect_events();
}

std::vector<uint64_t> TestHost::collect_events() {
  std::vector<uint64_t> events;
  for (const Response& response : admin.collect_responses()) {
    CHECK(response.get_status() == CommandStatus::success);
    events.push_back(response.completion.result);
  }
  return events;
}

}  // namespace dyad::nvme
