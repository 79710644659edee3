#include "fuzz/nvme_fixture.h"

#include "controller/datapath/queue/request_list.h"
#include "controller/frontend/nvme/target.h"
#include "support/current_catalog_source.h"

namespace dyad::fuzz {
namespace {

constexpr std::string_view array_nqn = "nqn.2026-01.test:array";

std::string get_host_nqn(HostId host_id) { return fmt::format("nqn.2026-01.test:host{}", host_id); }

}  // namespace

NvmeFixture::NvmeFixture()
    : target_(nvme::create_target({.boot_id = 1,
                                   .control_reactor = &environment.get_reactor(),
                                   .io_reactors = {&environment.get_reactor()},
                                   .volumes = this,
                                   .catalog_source = CurrentCatalogSource::get_instance()})) {
  Catalog catalog{.nqn = std::string(array_nqn), .nvme_portals = {{{portal}, {portal}}}};
  for (const uint32_t id : {1, 2}) {
    catalog.hosts.push_back({id, get_host_nqn(id), {id}});
    catalog.volumes.push_back({id, id, {}, namespace_bytes, sector_bytes, PathState::optimized});
  }
  bool is_applied = false;
  target_->update_catalog(std::make_shared<Catalog>(catalog), [&] { is_applied = true; });
  CHECK(environment.run_until([&] { return is_applied; }) && target_->listen({portal}).ok());
}

void NvmeFixture::submit(IoRequest& request) {
  CHECK(request.volume_id == request.host_id && request.length_bytes > 0);
  CHECK((request.offset_bytes | request.length_bytes) % sector_bytes == 0 ||
        is_reservation_operation(request.operation));
  CHECK(request.operation != IoOperation::compare_and_write ||
        request.offset_bytes % page_bytes + request.length_bytes <= page_bytes);
  CHECK(request.offset_bytes <= namespace_bytes &&
        request.length_bytes <= namespace_bytes - request.offset_bytes);
  if (request.operation != IoOperation::zero) {
    CHECK(request.length_bytes <= max_transfer_bytes);
    std::memset(
        request.data, 'r',
        std::max(request.length_bytes, get_input_bytes(request.operation, request.length_bytes)));
  }
  request.challenge = {};
  IoStatus status = request.host_id == 1 ? first_host_status : IoStatus::ok;
  if (status == IoStatus::proof_required) {
    request.challenge.stamp = {1, environment.get_reactor().get_time()};
    status = request.operation == IoOperation::read ? IoStatus::ok : status;
  }
  complete_request(request, status);
}

uint16_t NvmeQueue::connect_queue(HostId host_id, uint16_t qid, uint16_t cntlid) {
  peer.stream = fixture_.environment.get_reactor().connect(fixture_.portal, peer);
  peer.received.clear();
  completions.clear();
  const nvme::InitializePdu request{.pda = input_.mutate_number<uint8_t>(0),
                                    .dgst = static_cast<uint8_t>(input_.take_index(4))};
  format_ = {};
  send_pdu(view_struct(request), {});
  format_ = nvme::get_pdu_format({.dgst = request.dgst});

  nvme::ConnectData data{.cntlid = input_.mutate_number(cntlid)};
  nvme::set_text_field(data.subnqn, input_.take_index(16) == 1 ? nvme::discovery_nqn : array_nqn,
                       0);
  nvme::set_text_field(data.hostnqn, get_host_nqn(host_id), 0);
  const nvme::ConnectCommand command{
      .qid = input_.mutate_number(qid),
      .sqsize = input_.mutate_number<uint16_t>(127),
      .cattr = input_.choose_value<uint8_t>({0, nvme::connect_disable_flow_control}),
      .kato_ms = input_.mutate_number(0U)};
  send_command(std::bit_cast<nvme::Command>(command), encode_message(input_.mutate_struct(data)));
  exchange_pdus();
  if (qid == 0) {
    send_command(std::bit_cast<nvme::Command>(
        nvme::PropertyCommand{.fctype = nvme::FabricsType::property_set,
                              .offset = nvme::Property::cc,
                              .value = nvme::cc_enable | nvme::cc_queue_entry_sizes}));
    exchange_pdus();
  }
  return completions.empty() ? 0 : static_cast<uint16_t>(completions.front().result);
}

void NvmeQueue::send_command(nvme::Command command, const std::string& capsule_data) {
  if (!capsule_data.empty()) {
    command.sgl = {.address = input_.mutate_number<uint64_t>(0),
                   .length = static_cast<uint32_t>(capsule_data.size()),
                   .type = nvme::SglType::in_capsule};
  }
  command.sgl.length = input_.mutate_number(command.sgl.length);
  send_pdu(view_struct(nvme::CommandPdu{.command = input_.mutate_struct(command)}), capsule_data);
}

void NvmeQueue::exchange_pdus(Duration duration) {
  fixture_.environment.run_for(duration);
  for (;;) {
    const Bytes bytes = view_bytes(peer.received);
    nvme::PduLayout layout;
    CHECK(!nvme::parse_pdu_header(bytes, received_format_, layout));
    if (!layout.is_complete(bytes)) {
      return;
    }
    CHECK(layout.is_data_digest_valid(bytes));
    if (layout.common.type == nvme::PduType::ic_response) {
      received_format_ = nvme::get_pdu_format(layout.get_header<nvme::InitializePdu>(bytes));
    } else if (layout.common.type == nvme::PduType::response) {
      completions.push_back(layout.get_header<nvme::ResponsePdu>(bytes).completion);
    } else if (layout.common.type == nvme::PduType::r2t) {
      send_host_data(layout.get_header<nvme::TransferPdu>(bytes));
    }
    peer.received.erase(0, layout.common.plen);
  }
}

void NvmeQueue::send_pdu(Bytes header, std::string_view data) {
  std::string pdu(nvme::compute_pdu_bytes(header.size(), data.size(), format_), '\0');
  const MutableBytes bytes = std::as_writable_bytes(std::span(pdu));
  nvme::encode_pdu(header, view_bytes(data), format_, bytes);
  input_.mutate_bytes(input_.take_bool() ? bytes : bytes.first(sizeof(nvme::CommonHeader)));
  peer.send_bytes(pdu);
}

void NvmeQueue::send_host_data(const nvme::TransferPdu& r2t) {
  for (uint32_t offset_bytes = 0; offset_bytes < r2t.length_bytes;) {
    const uint32_t remaining_bytes = r2t.length_bytes - offset_bytes;
    const uint32_t length_bytes =
        input_.take_bool() ? std::min(remaining_bytes, 260U) : remaining_bytes;
    const uint8_t flags = length_bytes == remaining_bytes ? nvme::pdu_flag_last : 0;
    const nvme::TransferPdu header{{nvme::PduType::h2c_data, flags},
                                   input_.mutate_number(r2t.cid),
                                   input_.mutate_number(r2t.ttag),
                                   input_.mutate_number(r2t.offset_bytes + offset_bytes),
                                   input_.mutate_number(length_bytes)};
    send_pdu(view_struct(header), std::string(length_bytes, 'd'));
    offset_bytes += length_bytes;
  }
}

HealthyHost::HealthyHost(NvmeFixture& fixture)
    : admin_(fixture, empty_input_), io_(fixture, empty_input_) {
  io_.connect_queue(2, 1, admin_.connect_queue(2, 0));
}

bool HealthyHost::can_read() {
  io_.completions.clear();
  io_.send_command(make_io_command(nvme::IoOpcode::read, 2, 128));
  io_.exchange_pdus(10ms);
  return io_.completions.size() == 1 &&
         io_.completions[0].get_status() == nvme::CommandStatus::success;
}

nvme::Command make_io_command(nvme::IoOpcode opcode, uint32_t nsid, uint32_t block_count) {
  nvme::Command command{.opcode = static_cast<uint8_t>(opcode), .nsid = nsid};
  command.set_block_range(0, block_count);
  const bool has_data = opcode == nvme::IoOpcode::read || opcode == nvme::IoOpcode::write;
  command.sgl.length = has_data ? block_count * sector_bytes : 0;
  return command;
}

}  // namespace dyad::fuzz
