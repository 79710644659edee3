// One iSCSI session of an initiator, on any Reactor, for the simulator and the benchmark.
#pragma once

#include <vector>

#include "common/io/reactor.h"
#include "controller/frontend/iscsi/pdu.h"

namespace dyad::iscsi {

// The caller keeps it and its buffers until it completes.
struct InitiatorCommand {
  uint32_t lun = 0;
  scsi::Cdb cdb{};
  Bytes data_out;
  MutableBytes data_in;
  // Gets nullopt if the session has closed. It never runs inside submit_command.
  Callback<void(std::optional<scsi::Outcome>)> on_complete;
  uint8_t management_function = 0;  // If it is not 0, it replaces the SCSI command.
  bool is_immediate = false;
};

// Returns a 16-byte CDB.
scsi::Cdb make_block_cdb(uint8_t opcode, uint64_t first_block, uint32_t block_count);

class InitiatorSession final : private StreamHandler {
 public:
  struct Options {
    Endpoint portal;
    std::string host_iqn;
    std::string target_iqn;
    uint64_t isid = 1;
    Digests digests;
  };

  InitiatorSession(Reactor& reactor, Options options)
      : reactor_(reactor), options_(std::move(options)) {}

  // Does nothing unless the session is closed.
  void start_login();
  void close();
  bool is_logged_in() const { return is_logged_in_; }
  // The session must be logged in.
  void submit_command(InitiatorCommand& command);
  // Sends a NOP-Out that has no answer. A target that has lost the session resets the connection.
  void send_nop_out(uint32_t transfer_tag = reserved_tag);
  // While paused, commands carry no immediate data, and R2Ts wait.
  void set_data_paused(bool is_paused);

 private:
  size_t on_receive(Bytes input) override;
  void on_close(const Status& /*cause*/) override { close(); }

  void handle_response(const ResponseHeader& header, Bytes data);
  void handle_login_response(const ResponseHeader& header);
  void send_request(RequestHeader header, Bytes data = {});
  void send_queued_commands();
  void send_data_out(const ResponseHeader& r2t);
  void complete_command(uint32_t task_tag, std::optional<scsi::Outcome> outcome);

  Reactor& reactor_;
  const Options options_;
  std::unique_ptr<Stream> stream_;
  bool is_logged_in_ = false;
  bool is_data_paused_ = false;
  std::vector<ResponseHeader> paused_r2ts_;
  uint32_t cmd_sn_ = 0;
  uint32_t max_cmd_sn_ = 0;
  uint32_t exp_stat_sn_ = 0;
  std::vector<InitiatorCommand*> commands_;  // By task tag.
  std::vector<uint32_t> free_tags_;
  std::vector<uint32_t> queued_tags_;  // They wait for the command window.
};

}  // namespace dyad::iscsi
