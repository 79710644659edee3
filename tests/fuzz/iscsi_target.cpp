// Host 1 mutates its logins, PDUs and CDBs. Host 2 follows the protocol. Host N sees only LUN N.
#include "controller/frontend/common/range_report.h"
#include "controller/frontend/iscsi/target.h"

#include "common/reservations/commands.h"
#include "controller/datapath/queue/request_list.h"
#include "controller/frontend/iscsi/pdu.h"
#include "controller/frontend/iscsi/text.h"
#include "fuzz/environment.h"
#include "fuzz/targets.h"
#include "support/current_catalog_source.h"

namespace dyad::fuzz {
namespace {

constexpr uint32_t volume_block_count = 1024;
constexpr const char* array_iqn = "iqn.2026-01.test:array";
// No mutation turns one of these into another.
constexpr std::array host_iqns{"", "iqn.2026-01.test:mutating", "eui.0123456789abcdef"};

// An iSCSI target. In place of the volume layer, it checks that every request is one that its host
// may make.
class IscsiFixture final : private VolumeService {
 public:
  explicit IscsiFixture(bool requires_chap)
      : target_(iscsi::create_target({.boot_id = 1,
                                      .control_reactor = &environment.get_reactor(),
                                      .io_reactors = {&environment.get_reactor()},
                                      .volumes = this,
                                      .catalog_source = CurrentCatalogSource::get_instance()})) {
    for (const uint32_t id : {1, 2}) {
      catalog_.hosts.push_back({.id = id, .nsids = {id + 1}, .iqn = host_iqns[id]});
      catalog_.volumes.push_back(
          {id, id + 1, {}, volume_block_count * sector_bytes, sector_bytes, PathState::optimized});
    }
    catalog_.hosts[0].chap = {"user", requires_chap ? "a secret for CHAP" : ""};
    set_path_state(PathState::optimized);
    CHECK(target_->listen({}).ok());
  }

  void set_path_state(PathState state) {
    catalog_.volumes[0].path_state = state;
    target_->update_catalog(std::make_shared<Catalog>(catalog_), nullptr);
  }

  Environment environment;
  const Endpoint portal = environment.allocate_endpoint();
  const std::map<uint32_t, Endpoint> portals{{0, portal}};
  IoStatus first_host_status = IoStatus::ok;

 private:
  void submit(IoRequest& request) override {
    CHECK(request.volume_id == request.host_id && request.length_bytes > 0);
    // Under AddressSanitizer, the copy and the fill check the size of the buffer.
    const std::vector<std::byte> input(
        request.data, request.data + get_input_bytes(request.operation, request.length_bytes));
    std::fill_n(request.data, get_output_bytes(request.operation, request.length_bytes),
                std::byte{0});
    HostReservations& reservations = catalog_.volumes[request.volume_id - 1].reservations;
    if (request.operation == IoOperation::change_reservations) {
      Bytes command = input;
      apply_reservation_command(reservations, {request.host_id, request.initiator_port_id},
                                take_struct<ReservationCommand>(command).value());
    } else if (request.operation == IoOperation::report_reservations) {
      std::ranges::copy(view_bytes(encode_host_reservations(reservations)), request.data);
    } else if (request.operation == IoOperation::report_ranges) {
      CHECK(request.offset_bytes < request.query.end_offset_bytes);
      RangeReport::create_in(request.data).end_page_index = request.offset_bytes / page_bytes + 1;
    } else {
      CHECK((request.offset_bytes | request.length_bytes) % sector_bytes == 0);
      CHECK(request.offset_bytes / sector_bytes + request.length_bytes / sector_bytes <=
            volume_block_count);
    }
    const IoStatus status = request.host_id == 1 ? first_host_status : IoStatus::ok;
    request.challenge = {};
    if (status == IoStatus::proof_required) {
      request.challenge.stamp = {1, environment.get_reactor().get_time()};
    }
    complete_request(request, status);
  }

  Catalog catalog_{
      .iqn = array_iqn, .iscsi_portals = {portals, portals}, .iscsi_listen_endpoints = portals};
  std::unique_ptr<FrontEnd> target_;
};

// A host's connection. It mutates what it sends, and checks that what it receives is well formed.
class IscsiHost {
 public:
  IscsiHost(IscsiFixture& fixture, Input& input, HostId id)
      : fixture_(fixture), input_(input), id_(id) {}

  bool is_connected() const { return peer_.stream != nullptr; }

  void log_in(bool uses_chap) {
    peer_.stream = fixture_.environment.get_reactor().connect(fixture_.portal, peer_);
    peer_.received.clear();
    digests_ = {};
    negotiated_digests_ = {};
    exchange_login(0x81, {{"InitiatorName", host_iqns[id_]},
                          {"TargetName", array_iqn},
                          {"SessionType", input_.take_index(16) == 1 ? "Discovery" : "Normal"},
                          {"AuthMethod", "CHAP,None"}});
    if (uses_chap) {
      exchange_login(0, {{"CHAP_A", input_.choose_value({"5", "6,5", "7", "9,8"})}});
      exchange_login(0x81, {{"CHAP_N", "user"},
                            {"CHAP_R", input_.choose_value({"0x123456789abcdef0123456789abcdef",
                                                            "0bAAECAwQFBgcICQoLDA0ODw=="})}});
    }
    exchange_login(0x87, {{"HeaderDigest", input_.choose_value({"None", "CRC32C,None"})},
                          {"DataDigest", input_.choose_value({"None", "CRC32C"})},
                          {"MaxBurstLength", input_.choose_value({"262144", "0x1000"})},
                          {"MaxRecvDataSegmentLength", input_.choose_value({"8192", "513"})},
                          {"DefaultTime2Wait", "2"}});
  }

  void send_command(const scsi::Cdb& cdb, uint8_t direction, uint32_t byte_count,
                    std::string_view data = {}) {
    send_request(iscsi::Opcode::scsi_command,
                 {.flags = static_cast<uint8_t>(iscsi::flag_final | direction),
                  .argument = input_.mutate_number(byte_count),
                  .tail = input_.mutate_struct(cdb)},
                 data);
  }

  void send_request(iscsi::Opcode opcode, iscsi::RequestHeader header, std::string_view data = {}) {
    const bool is_immediate = opcode == iscsi::Opcode::login_request || input_.take_index(8) == 1;
    header.opcode_byte =
        static_cast<uint8_t>(opcode) | (is_immediate ? iscsi::opcode_immediate : 0);
    header.lun = scsi::encode_lun(input_.mutate_number(id_));
    header.task_tag = input_.take_index(4);
    header.cmd_sn = input_.mutate_number(is_immediate ? cmd_sn_ : cmd_sn_++);
    send_pdu(header, data);
  }

  // Runs the target, and answers its R2Ts and pings.
  void exchange_pdus(Duration duration = 2 * round_trip_duration) {
    fixture_.environment.run_for(duration);
    for (iscsi::Pdu pdu;; peer_.received.erase(0, pdu.total_bytes)) {
      CHECK(iscsi::parse_pdu(view_bytes(peer_.received), digests_, max_transfer_bytes, pdu).ok());
      if (pdu.total_bytes == 0) {
        return;
      }
      handle_response(std::bit_cast<iscsi::ResponseHeader>(pdu.header), view_text(pdu.data));
    }
  }

  size_t login_count = 0;
  size_t data_in_bytes = 0;

 private:
  void exchange_login(uint8_t flags, const iscsi::TextKeys& keys) {
    std::string text;
    for (const auto& [key, value] : keys) {
      iscsi::append_key(text, key, input_.mutate_message(value));
    }
    send_request(iscsi::Opcode::login_request, {.flags = flags}, text);
    exchange_pdus();
  }

  void send_pdu(const iscsi::RequestHeader& header, std::string_view data) {
    const iscsi::RequestHeader mutated_header = input_.mutate_struct(header);
    const std::string mutated_data = input_.mutate_message(std::string(data));
    if (is_connected()) {
      iscsi::write_pdu(*peer_.stream, digests_, view_struct(mutated_header),
                       view_bytes(mutated_data));
    }
  }

  void handle_response(const iscsi::ResponseHeader& header, std::string_view data) {
    if (header.opcode == iscsi::Opcode::login_response) {
      iscsi::TextKeys keys = iscsi::parse_text(data).value_or(iscsi::TextKeys());
      for (const auto& [key, has_digest] : {std::pair("HeaderDigest", &negotiated_digests_.header),
                                            std::pair("DataDigest", &negotiated_digests_.data)}) {
        *has_digest = keys[key] == "CRC32C" || (*has_digest && keys[key] != "None");
      }
      if ((header.flags & 0x83) == 0x83) {
        digests_ = negotiated_digests_;
        ++login_count;
      }
    } else if (header.opcode == iscsi::Opcode::data_in) {
      data_in_bytes += data.size();
    } else if (header.opcode == iscsi::Opcode::nop_in &&
               header.transfer_tag != iscsi::reserved_tag) {
      send_pdu({.opcode_byte = iscsi::opcode_immediate,
                .task_tag = iscsi::reserved_tag,
                .argument = header.transfer_tag},
               {});
    } else if (header.opcode == iscsi::Opcode::r2t) {
      send_data_out(header);
    }
  }

  void send_data_out(const iscsi::ResponseHeader& r2t) {
    constexpr uint32_t segment_bytes = 3000;
    for (uint32_t offset = 0; offset < r2t.byte_count; offset += segment_bytes) {
      const uint32_t remaining_bytes = r2t.byte_count - offset;
      const std::array<scsi::BigEndian<4>, 4> tail{
          0, offset / segment_bytes, input_.mutate_number(r2t.buffer_offset + offset), 0};
      send_pdu({.opcode_byte = static_cast<uint8_t>(iscsi::Opcode::data_out),
                .flags = remaining_bytes <= segment_bytes ? iscsi::flag_final : uint8_t{0},
                .task_tag = r2t.task_tag,
                .argument = r2t.transfer_tag,
                .tail = std::bit_cast<scsi::Cdb>(tail)},
               std::string(std::min(remaining_bytes, segment_bytes), 'd'));
    }
  }

  IscsiFixture& fixture_;
  Input& input_;
  const HostId id_;
  StreamPeer peer_;
  iscsi::Digests digests_;
  iscsi::Digests negotiated_digests_;
  uint32_t cmd_sn_ = 0;
};

// Copies within the volume, whose UUID is all zeros.
void send_copy_command(Input& input, IscsiHost& host) {
  const uint32_t block_count = input.choose_value({1U, 9U, 255U});
  const std::array<scsi::BigEndian<4>, 19> list{
      // The header, with the sizes of both lists.
      0x01'00'0020, 0, 28, 0,
      // One device.
      0xE400'0000, 0x01'03'00'10, 0x6'024459'0, 0, 0, 0, 0, sector_bytes,
      // One segment.
      0x02'00'0018, 0, block_count, 0, 0, 0, input.mutate_number(volume_block_count - block_count)};
  scsi::Cdb cdb{0x83};
  cdb[13] = sizeof(list);
  host.send_command(cdb, iscsi::flag_write, sizeof(list),
                    input.mutate_message(encode_message(list)));
}

// Sends any supported command, with a range that ends at the end of the volume.
void send_any_command(Input& input, IscsiHost& host) {
  using enum scsi::CommandType;
  const auto formats = scsi::list_command_formats();
  const scsi::CommandFormat& format = formats[input.take_index(formats.size())];
  const bool has_list = format.type == unmap || format.type == reserve_out;
  const bool has_range = addresses_blocks(format.type) && !has_list;
  const uint32_t length = has_list ? 24 : input.choose_value({1U, 1U, 9U, 255U});
  const uint64_t first_block = input.mutate_number<uint64_t>(volume_block_count - length);

  // For each CDB size, the offsets at which the LBA and the length end.
  const size_t cdb_bytes = scsi::get_cdb_bytes(format.get_opcode());
  const auto [lba_end, length_end] = std::map<size_t, std::pair<size_t, size_t>>{
      {6, {4, 5}},
      {10, {6, 9}},
      {12, {6, 10}},
      {16, {10, 14}}}.at(cdb_bytes);
  scsi::Cdb cdb{format.get_opcode(), format.usage[1]};
  cdb[1] &= format.has_service_action ? UINT8_MAX : input.take_value<uint8_t>();
  cdb[2] = input.choose_value<uint8_t>({0, 0, 1, 2, 5, 8, 0x3F, 0x80, 0x83, 0xB0});
  if (has_range) {
    const scsi::BigEndian<8> lba = first_block;
    std::memcpy(&cdb[2], view_struct(lba).last(lba_end - 2).data(), lba_end - 2);
  }
  cdb[length_end - 1] = static_cast<uint8_t>(length);

  if (format.type == extended_copy) {
    send_copy_command(input, host);
  } else if (has_list) {
    using List = std::array<scsi::BigEndian<4>, 6>;
    const List list =
        format.type == unmap
            ? List{0x0016'0010, 0, first_block >> 32, first_block, input.mutate_number(length), 0}
            : List{0, input.take_index(2), 0, input.take_index(3), 0, 0};
    host.send_command(cdb, iscsi::flag_write, length, encode_message(list));
  } else if (format.type >= write) {
    const uint32_t block_count = format.type == compare_and_write ? 2 * length : length;
    const uint32_t byte_count =
        format.type == write_same ? sector_bytes : block_count * sector_bytes;
    const uint32_t immediate_bytes = std::min(byte_count, input.choose_value({0U, 100U, 8192U}));
    host.send_command(cdb, iscsi::flag_write, byte_count, std::string(immediate_bytes, '\0'));
  } else {
    host.send_command(cdb, iscsi::flag_read, length * sector_bytes);
  }
}

void send_other_request(Input& input, IscsiHost& host) {
  const iscsi::Opcode opcode = input.choose_value(
      {iscsi::Opcode::nop_out, iscsi::Opcode::text_request, iscsi::Opcode::task_management_request,
       iscsi::Opcode::task_management_request, iscsi::Opcode::logout_request});
  std::string text;
  iscsi::append_key(text, "SendTargets", "All");
  host.send_request(opcode,
                    {.flags = static_cast<uint8_t>(iscsi::flag_final | input.take_index(9)),
                     .argument = input.choose_value({iscsi::reserved_tag, 0U, 1U})},
                    text);
}

}  // namespace

bool fuzz_iscsi(Input& input) {
  const bool requires_chap = input.take_index(8) == 1;
  IscsiFixture fixture(requires_chap);
  Input empty_input{Bytes()};
  IscsiHost host(fixture, input, 1);
  size_t connection_count = 0;
  while (!input.is_exhausted()) {
    const uint32_t action = input.take_index(32);
    if (!host.is_connected()) {
      host.log_in(requires_chap);
      ++connection_count;
    } else if (action < 20) {
      send_any_command(input, host);
    } else if (action < 23) {
      send_other_request(input, host);
    } else if (action < 30) {
      host.exchange_pdus(input.choose_value<Duration>({50us, 1ms, 1ms, 1ms, 1ms, 200ms, 6s}));
    } else if (action == 30) {
      fixture.set_path_state(static_cast<PathState>(input.take_index(3)));
    } else {
      fixture.first_host_status =
          static_cast<IoStatus>(input.take_index(static_cast<size_t>(IoStatus::max) + 1));
      host.exchange_pdus(10ms);
      fixture.first_host_status = IoStatus::ok;
    }
  }
  CHECK(!requires_chap || host.login_count == 0);

  IscsiHost healthy_host(fixture, empty_input, 2);
  healthy_host.log_in(false);
  healthy_host.send_command({}, 0, 0);  // It takes the unit attention.
  healthy_host.send_command({0x08, 0, 0, 0, 128}, iscsi::flag_read, 128 * sector_bytes);
  healthy_host.exchange_pdus(10ms);
  CHECK(healthy_host.data_in_bytes == 128 * sector_bytes);
  return connection_count == 1 && host.data_in_bytes > 0;
}

}  // namespace dyad::fuzz
