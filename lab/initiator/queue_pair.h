#pragma once

#include <functional>
#include <utility>

#include "common/base/index_table.h"
#include "common/base/intrusive_list.h"
#include "common/io/reactor.h"
#include "common/nvme_wire/nvme_tcp.h"
#include "lab/initiator/initiator_options.h"

namespace dyad::host {

// The host's end of one NVMe/TCP connection.
class QueuePair : private StreamHandler {
 public:
  using OnCompletion = Callback<void(const nvme::Completion&)>;

  // `on_failure` and completions may close the queue, but not destroy it.
  QueuePair(Reactor& reactor, const Endpoint& portal, const InitiatorOptions& options,
            Callback<void()> on_initialized, Callback<void(const Status&)> on_failure);

  // Drops the connection. Outstanding commands stay until cancel_commands.
  void close() { stream_.reset(); }
  // Completes every outstanding command with a path status.
  void cancel_commands();

  void set_capsule_data_limit(uint32_t byte_count) { capsule_data_limit_bytes_ = byte_count; }
  // While paused, R2Ts wait.
  void set_data_paused(bool is_paused);
  size_t get_command_count() const { return commands_.get_used_count(); }

  // Sets the command's identifier and SGL. Commands that are `is_timed` count for advance_age.
  void submit_command(nvme::Command command, MutableBytes data, bool is_timed,
                      OnCompletion on_completion);

  // Ages the outstanding commands by `elapsed`, and returns the age of the oldest.
  Duration advance_age(Duration elapsed);
  // Returns whether a command has completed since the previous call.
  bool take_completion_flag() { return std::exchange(has_completion_, false); }
  // Returns how long commands have been outstanding without any input.
  Duration get_silence() const {
    return timed_commands_.empty()
               ? Duration()
               : age_ - std::max(timed_commands_.front()->submit_age, input_age_);
  }

 private:
  struct PendingCommand {
    OnCompletion on_completion;  // Null while the identifier is unused.
    MutableBytes data;
    bool is_to_controller = false;
    bool is_timed = false;
    bool has_digest_error = false;
    size_t transferred_bytes = 0;
    Duration submit_age{};
    PendingCommand* previous = nullptr;
    PendingCommand* next = nullptr;
  };

  size_t on_receive(Bytes input) override;
  void on_close(const Status& cause) override { on_failure_(cause); }
  Status handle_pdu(const nvme::PduLayout& layout, Bytes input);
  Status handle_transfer(const nvme::PduLayout& layout, Bytes input);
  void send_data(nvme::TransferPdu request, Bytes data);
  Status complete_command(nvme::Completion completion);
  PendingCommand* find_command(uint16_t cid);

  std::unique_ptr<Stream> stream_;
  Callback<void()> on_initialized_;
  Callback<void(const Status&)> on_failure_;
  nvme::PduFormat format_;
  uint8_t requested_digests_ = 0;
  uint32_t max_data_pdu_bytes_ = 0;
  uint32_t capsule_data_limit_bytes_ = nvme::admin_capsule_data_bytes;
  IndexTable<PendingCommand> commands_;
  IntrusiveList<PendingCommand, std::identity> timed_commands_;
  bool is_data_paused_ = false;
  bool has_completion_ = false;
  std::vector<std::pair<nvme::TransferPdu, Bytes>> paused_transfers_;
  Duration age_{};
  Duration input_age_{};
};

}  // namespace dyad::host
