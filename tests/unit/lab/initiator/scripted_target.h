// A minimal NVMe/TCP target on loopback, whose replies a test decides. It has one namespace.
#pragma once

#include <functional>
#include <list>

#include "common/io/reactor.h"
#include "common/nvme_wire/nvme_data.h"
#include "common/nvme_wire/nvme_tcp.h"

namespace dyad::host {

struct ScriptedReply {
  nvme::CommandStatus status = nvme::CommandStatus::success;
  bool do_not_retry = false;
  bool is_withheld = false;
  bool omits_data = false;  // A write is acknowledged but not stored. A read returns no data.
  bool corrupts_data = false;
};

// One port. Ports that share `storage` are paths to one namespace with 512-byte blocks.
class ScriptedPort {
 public:
  static constexpr uint32_t transfer_limit_bytes = 16 * kib;

  ScriptedPort(Reactor& reactor, std::vector<std::byte>& storage) : storage_(storage) {
    const auto on_accept = [this, &reactor](std::unique_ptr<Socket> socket) {
      Connection& connection = connections_.emplace_back(*this);
      connection.stream = reactor.adopt(std::move(socket), connection);
    };
    listener_ = reactor.listen({.host = "127.0.0.1"}, on_accept).value();
  }

  Endpoint get_portal() const { return listener_->get_endpoint(); }
  void close_connections() { connections_.clear(); }

  // Returns false if no Asynchronous Event Request is outstanding.
  bool send_event(uint32_t result) {
    for (Connection& connection : connections_) {
      if (const auto cid = std::exchange(connection.event_cid, std::nullopt)) {
        connection.send_response({.result = result, .cid = *cid});
        return true;
      }
    }
    return false;
  }

  std::function<ScriptedReply(const nvme::Command&)> choose_reply = [](const nvme::Command&) {
    return ScriptedReply();
  };
  nvme::AnaState ana_state = nvme::AnaState::optimized;
  uint8_t namespace_identifier = 1;
  std::vector<Endpoint> discovered_portals;
  bool is_ready = true;  // CSTS.RDY.
  bool is_hung = false;
  bool fails_next_namespace_identify = false;
  size_t io_command_count = 0;
  size_t log_read_count = 0;

 private:
  struct Connection : StreamHandler {
    explicit Connection(ScriptedPort& owner) : port(owner) {}

    size_t on_receive(Bytes input) override {
      const size_t input_bytes = input.size();
      for (nvme::PduLayout layout;
           !port.is_hung && !nvme::parse_pdu_header(input, format, layout) &&
           layout.is_complete(input);
           input = input.subspan(layout.common.plen)) {
        if (layout.common.type == nvme::PduType::ic_request) {
          auto pdu = layout.get_header<nvme::InitializePdu>(input);
          pdu.common.type = nvme::PduType::ic_response;
          nvme::write_pdu(*stream, std::exchange(format, nvme::get_pdu_format(pdu)), pdu);
        } else if (is_io_queue) {
          port.execute_io(*this, layout.get_header<nvme::CommandPdu>(input).command,
                          layout.get_data(input));
        } else {
          port.execute_admin(*this, layout.get_header<nvme::CommandPdu>(input).command);
        }
      }
      return input_bytes - input.size();
    }

    void on_close(const Status&) override {
      stream.reset();
      event_cid.reset();
    }

    void send_response(const nvme::Completion& completion) {
      nvme::write_pdu(*stream, format, nvme::ResponsePdu{.completion = completion});
    }

    void send_data(uint16_t cid, Bytes data, bool corrupts_data = false) {
      const nvme::TransferPdu header{.common = {.type = nvme::PduType::c2h_data},
                                     .cid = cid,
                                     .length_bytes = static_cast<uint32_t>(data.size())};
      const MutableBytes pdu =
          stream->append_output(nvme::compute_pdu_bytes(sizeof(header), data.size(), format));
      nvme::encode_pdu(view_struct(header), data, format, pdu);
      pdu[pdu.size() / 2] ^= static_cast<std::byte>(corrupts_data);
    }

    ScriptedPort& port;
    std::unique_ptr<Stream> stream;
    nvme::PduFormat format;
    bool is_io_queue = false;
    std::optional<uint16_t> event_cid;
  };

  void execute_io(Connection& connection, const nvme::Command& command, Bytes data) {
    ++io_command_count;
    const ScriptedReply reply = choose_reply(command);
    if (reply.is_withheld) {
      return;
    }
    const auto opcode = static_cast<nvme::IoOpcode>(command.opcode);
    if (reply.status == nvme::CommandStatus::success && !reply.omits_data &&
        opcode != nvme::IoOpcode::flush) {
      const nvme::DatasetRange range =
          opcode == nvme::IoOpcode::dataset_management
              ? *take_struct<nvme::DatasetRange>(data)
              : nvme::DatasetRange{0, command.get_block_count(), command.get_first_block()};
      const MutableBytes blocks =
          std::span(storage_).subspan(range.first_block * 512, range.block_count * 512);
      if (opcode == nvme::IoOpcode::read) {
        connection.send_data(command.cid, blocks, reply.corrupts_data);
      } else {
        std::fill(std::ranges::copy(data, blocks.begin()).out, blocks.end(), std::byte{0});
      }
    }
    nvme::Completion completion{.cid = command.cid};
    completion.set_status(reply.status, reply.do_not_retry);
    connection.send_response(completion);
  }

  void execute_admin(Connection& connection, const nvme::Command& command) {
    const auto opcode = static_cast<nvme::AdminOpcode>(command.opcode);
    if (opcode == nvme::AdminOpcode::async_event_request) {
      connection.event_cid = command.cid;
      return;
    }
    if (opcode == nvme::AdminOpcode::identify &&
        static_cast<nvme::IdentifyCns>(command.cdw10) == nvme::IdentifyCns::namespace_data &&
        std::exchange(fails_next_namespace_identify, false)) {
      nvme::Completion completion{.cid = command.cid};
      completion.set_status(nvme::CommandStatus::internal_error, false);
      connection.send_response(completion);
      return;
    }
    if (opcode == nvme::AdminOpcode::identify || opcode == nvme::AdminOpcode::get_log_page) {
      std::string data =
          opcode == nvme::AdminOpcode::identify ? build_identify(command) : build_log(command);
      data.resize(command.sgl.length);
      connection.send_data(command.cid, view_bytes(data));
    }
    connection.is_io_queue = command.opcode == nvme::fabrics_opcode &&
                             command.get_fabrics_type() == nvme::FabricsType::connect &&
                             std::bit_cast<nvme::ConnectCommand>(command).qid != 0;
    // This result is valid as the CNTLID, CAP.MQES, CSTS.RDY and the queue count.
    connection.send_response({.result = is_ready ? 7U : 4U, .cid = command.cid});
  }

  template <typename... Structs>
  static std::string join_structs(const Structs&... values) {
    return (std::string(view_text(view_struct(values))) + ...);
  }

  std::string build_identify(const nvme::Command& command) const {
    switch (static_cast<nvme::IdentifyCns>(command.cdw10)) {
      case nvme::IdentifyCns::controller:
        return join_structs(nvme::IdentifyController{.cmic = 0x0B,
                                                     .mdts = 2,
                                                     .nanagrpid = 1,
                                                     .mnan = 1,
                                                     .ioccsz = transfer_limit_bytes / 16 + 4});
      case nvme::IdentifyCns::namespace_data:
        return join_structs(nvme::IdentifyNamespace{.nsze = storage_.size() / 512,
                                                    .nguid = {namespace_identifier},
                                                    .lbaf = {nvme::LbaFormat{.lbads = 9}}});
      default:
        return join_structs(uint32_t{1});
    }
  }

  std::string build_log(const nvme::Command& command) {
    ++log_read_count;
    if (static_cast<nvme::LogId>(command.cdw10) != nvme::LogId::discovery) {
      return join_structs(nvme::AnaLogHeader{.ngrps = 1},
                          nvme::AnaGroupDescriptor{.grpid = 1, .nnsids = 1, .state = ana_state},
                          uint32_t{1});
    }
    std::string log = join_structs(nvme::DiscoveryLogHeader{.numrec = discovered_portals.size()});
    for (const Endpoint& portal : discovered_portals) {
      nvme::DiscoveryLogEntry entry;
      nvme::set_text_field(entry.subnqn, "nqn.subsystem", '\0');
      nvme::set_text_field(entry.traddr, portal.host, ' ');
      nvme::set_text_field(entry.trsvcid, std::to_string(portal.port), ' ');
      log += join_structs(entry);
    }
    return log.substr(command.cdw12);
  }

  std::vector<std::byte>& storage_;
  std::unique_ptr<Listener> listener_;
  std::list<Connection> connections_;
};

}  // namespace dyad::host
