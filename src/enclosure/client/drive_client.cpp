#include "enclosure/client/drive_client.h"

#include <deque>

#include "common/base/check.h"
#include "enclosure/client/client_connection.h"
#include "enclosure/client/enclosure_witness.h"

namespace dyad {

using enclosure::ConnectionKind;
using enclosure::Opcode;

namespace {

// A command that is larger than the window delays the next one by this much for each window.
constexpr Duration window_duration = 25ms;
constexpr Duration max_pacing_delay = 400ms;

Opcode get_write_opcode(Durability durability) {
  return durability == Durability::force_unit_access ? Opcode::write_fua : Opcode::write;
}

}  // namespace

// The pending commands of one connection. A command's ID is its index in `commands_`.
class DriveClient::CommandQueue final : private enclosure::ClientConnectionHandler {
 public:
  CommandQueue(Reactor& reactor, const EnclosureAccess& access, uint32_t channel_index,
               Callback<void()> on_connected, Callback<void()> on_disconnected)
      : on_connected_(std::move(on_connected)),
        on_disconnected_(std::move(on_disconnected)),
        send_call_(reactor.create_deferred_call([this] { send_staged_write(); })),
        pacing_timer_(reactor.create_timer([this] { send_held_commands(); })),
        connection_(reactor, access, channel_index, enclosure::max_drive_message_bytes, *this) {}

  size_t get_free_command_count() const {
    return connected_ ? max_command_count - get_pending_count() : 0;
  }

  // Returns the buffer for a write's data, unless `data` has it.
  MutableBytes submit_command(Opcode opcode, const DriveCommand& command,
                              const DriveRange& range = {}, uint64_t marker = 0, Bytes data = {}) {
    CHECK(get_free_command_count() > 0 && command.handler != nullptr);
    const enclosure::CommandHeader header{.command_id = allocate_id(),
                                          .opcode = opcode,
                                          .volume_id = command.volume_id,
                                          .epoch = command.epoch,
                                          .drive_index = range.drive_index,
                                          .offset_bytes = range.offset_bytes,
                                          .length_bytes = range.length_bytes,
                                          .marker = marker};
    CHECK(is_well_formed(header));
    commands_[header.command_id] = {.handler = command.handler,
                                    .tag = command.tag,
                                    .result_bytes = get_result_bytes(header),
                                    .volume_id = command.volume_id,
                                    .marker = marker};
    send_staged_write();
    if (!header.is_write() || !data.empty()) {
      send_or_hold_command(header, data);
      return {};
    }
    staged_write_ = header;
    staged_data_.resize(std::max<size_t>(staged_data_.size(), range.length_bytes));
    send_call_->schedule();
    return std::span(staged_data_).first(range.length_bytes);
  }

  void set_window_bytes(uint64_t byte_count) {
    window_bytes_ = byte_count;
    if (window_bytes_ >= enclosure::max_drive_message_bytes) {
      pacing_timer_->cancel();
    }
    send_held_commands();
  }

  bool supports_find_data() const {
    return connection_.get_protocol_version() >= enclosure::verified_enclosure_protocol;
  }

 private:
  struct PendingCommand {
    DriveCompletionHandler* handler = nullptr;  // Null if the ID is not in use.
    uint64_t tag = 0;
    uint64_t result_bytes = 0;
    VolumeId volume_id = 0;
    uint64_t marker = 0;
    uint64_t sent_bytes = 0;  // With its result. 0 until it is sent.
  };
  struct HeldCommand {
    enclosure::CommandHeader header;
    std::vector<std::byte> data;
  };

  static uint64_t get_result_bytes(const enclosure::CommandHeader& header) {
    if (header.opcode == Opcode::find_data) {
      return sizeof(uint64_t);
    }
    return header.opcode == Opcode::read ? header.length_bytes : 0;
  }

  void send_staged_write() {
    if (const auto header = std::exchange(staged_write_, std::nullopt)) {
      send_or_hold_command(*header, std::span(staged_data_).first(header->length_bytes));
    }
  }

  bool has_room() const { return sent_bytes_ < window_bytes_ && !pacing_timer_->is_pending(); }

  void send_or_hold_command(const enclosure::CommandHeader& header, Bytes data) {
    if (held_commands_.empty() && has_room()) {
      send_command(header, data);
    } else {
      held_commands_.push_back({header, {data.begin(), data.end()}});
    }
  }

  void send_held_commands() {
    for (; !held_commands_.empty() && has_room(); held_commands_.pop_front()) {
      send_command(held_commands_.front().header, held_commands_.front().data);
    }
  }

  void send_command(const enclosure::CommandHeader& header, Bytes data) {
    PendingCommand& command = commands_[header.command_id];
    command.sent_bytes = sizeof(header) + data.size() + command.result_bytes;
    sent_bytes_ += command.sent_bytes;
    if (command.sent_bytes > window_bytes_) {
      const auto window_count = static_cast<int64_t>(command.sent_bytes / window_bytes_);
      pacing_timer_->start(std::min(window_count * window_duration, max_pacing_delay));
    }
    connection_.send_drive_command(view_struct(header), data);
  }

  void on_ready() override {
    connected_ = true;
    if (on_connected_) {
      on_connected_();
    }
  }

  Status on_reply(uint16_t type, Bytes body) override {
    if (type == enclosure::sync_failure_message) {
      return make_error(StatusCode::kDataLoss, "a drive sync failed");
    }
    const auto header = take_struct<enclosure::CompletionHeader>(body);
    if (type != enclosure::drive_completion_message || !header ||
        !is_expected(*header, body.size())) {
      return make_input_error("unexpected or malformed completion with type={}", type);
    }
    complete_command(header->command_id, header->status, body);
    return {};
  }

  void on_failure(const Status& /*cause*/) override {
    staged_write_.reset();
    held_commands_.clear();
    if (!std::exchange(connected_, false)) {
      return;
    }
    const auto lifetime = connection_.watch_lifetime();
    if (on_disconnected_) {
      on_disconnected_();
    }
    for (size_t id = 0; !lifetime.expired() && id < commands_.size(); ++id) {
      if (commands_[id].handler != nullptr) {
        complete_command(id, DriveStatus::disconnected, {});
      }
    }
  }

  bool is_awaiting_reply() const override { return sent_bytes_ > 0; }

  size_t get_pending_count() const { return commands_.size() - free_ids_.size(); }

  uint16_t allocate_id() {
    if (free_ids_.empty()) {
      commands_.emplace_back();
      return static_cast<uint16_t>(commands_.size() - 1);
    }
    const uint16_t id = free_ids_.back();
    free_ids_.pop_back();
    return id;
  }

  bool is_expected(const enclosure::CompletionHeader& header, size_t data_bytes) const {
    if (header.command_id >= commands_.size() || header.status == DriveStatus::disconnected ||
        header.status > DriveStatus::no_space) {
      return false;
    }
    const PendingCommand& command = commands_[header.command_id];
    return command.sent_bytes > 0 &&
           data_bytes == (header.status == DriveStatus::ok ? command.result_bytes : 0);
  }

  void complete_command(size_t id, DriveStatus status, Bytes data) {
    const PendingCommand command = std::exchange(commands_[id], {});
    free_ids_.push_back(static_cast<uint16_t>(id));
    sent_bytes_ -= command.sent_bytes;
    send_held_commands();
    if (command.marker != 0 && status == DriveStatus::ok && connection_.get_witness() != nullptr) {
      connection_.get_witness()->record_marker(command.volume_id, command.marker);
    }
    command.handler->on_drive_completion(command.tag, status, data);
  }

  Callback<void()> on_connected_;
  Callback<void()> on_disconnected_;
  bool connected_ = false;
  std::vector<PendingCommand> commands_;  // Grows to the highest queue depth used.
  std::vector<uint16_t> free_ids_;
  uint64_t window_bytes_ = UINT64_MAX;
  uint64_t sent_bytes_ = 0;
  std::deque<HeldCommand> held_commands_;  // Pending ones beyond the window, oldest first.
  // The frame's checksum covers a write's data, so the latest write is sent only after its caller
  // has filled the buffer: before the next command, or at the end of the reactor's iteration.
  std::optional<enclosure::CommandHeader> staged_write_;
  std::vector<std::byte> staged_data_;
  std::unique_ptr<DeferredCall> send_call_;
  std::unique_ptr<Timer> pacing_timer_;
  enclosure::ClientConnection connection_;
};

DriveClient::DriveClient(Reactor& reactor, const EnclosureAccess& access, uint32_t shard_index,
                         DrivePriority priority, Callback<void()> on_connected,
                         Callback<void()> on_disconnected) {
  CHECK(shard_index < enclosure::max_shard_count);
  const ConnectionKind kind = priority == DrivePriority::foreground ? ConnectionKind::foreground
                                                                    : ConnectionKind::background;
  queue_ = std::make_unique<CommandQueue>(reactor, access, make_channel_index(kind, shard_index),
                                          std::move(on_connected), std::move(on_disconnected));
}

DriveClient::~DriveClient() = default;

size_t DriveClient::get_free_command_count() const { return queue_->get_free_command_count(); }

void DriveClient::set_window_bytes(uint64_t byte_count) { queue_->set_window_bytes(byte_count); }

void DriveClient::read(const DriveCommand& command, const DriveRange& range) {
  queue_->submit_command(Opcode::read, command, range);
}

MutableBytes DriveClient::write(const DriveCommand& command, const DriveRange& range,
                                Durability durability) {
  return queue_->submit_command(get_write_opcode(durability), command, range);
}

void DriveClient::write(const DriveCommand& command, const DriveRange& range, Durability durability,
                        Bytes data) {
  CHECK_EQ(data.size(), range.length_bytes);
  queue_->submit_command(get_write_opcode(durability), command, range, /*marker=*/0, data);
}

void DriveClient::deallocate(const DriveCommand& command, const DriveRange& range) {
  queue_->submit_command(Opcode::deallocate, command, range);
}

void DriveClient::flush(const DriveCommand& command) {
  queue_->submit_command(Opcode::flush, command);
}

void DriveClient::find_data(const DriveCommand& command, const DriveRange& range) {
  if (queue_->supports_find_data()) {
    queue_->submit_command(Opcode::find_data, command, range);
  } else {
    confirm_epoch(command);
  }
}

void DriveClient::confirm_epoch(const DriveCommand& command) {
  queue_->submit_command(Opcode::confirm_epoch, command);
}

void DriveClient::advance_marker(const DriveCommand& command, uint64_t marker,
                                 VolumeId partition_id) {
  queue_->submit_command(Opcode::advance_marker, command, {.drive_index = partition_id}, marker);
}

}  // namespace dyad
