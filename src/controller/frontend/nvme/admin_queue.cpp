#include "controller/frontend/nvme/admin_queue.h"

#include "common/nvme_wire/nvme_data.h"
#include "controller/frontend/nvme/features.h"
#include "controller/frontend/nvme/identify.h"
#include "controller/frontend/nvme/reservation_commands.h"
#include "controller/frontend/nvme/supported_commands.h"

namespace dyad::nvme {
namespace {

// The property CAP: MQES, contiguous queues, a timeout of 15 * 500 ms and the NVM command set.
constexpr uint64_t capabilities = (max_queue_depth - 1) | 1ULL << 16 | 15ULL << 24 | 1ULL << 37;

constexpr uint64_t abort_not_performed = 1;

// The ANA log is exempt: an isolated controller must be able to send its hosts to other paths.
bool needs_current_catalog(const Command& command) {
  switch (static_cast<AdminOpcode>(command.opcode)) {
    case AdminOpcode::identify:
      return true;
    case AdminOpcode::get_log_page:
      return static_cast<LogId>(command.cdw10 & 0xFF) == LogId::discovery;
    case AdminOpcode::get_features:
    case AdminOpcode::set_features:
      return command.nsid != 0 && command.nsid != broadcast_nsid;
    default:
      return false;
  }
}

}  // namespace

AdminQueue::AdminQueue(WorkerContext& context, std::unique_ptr<Socket> socket,
                       QueueIdentity identity, std::shared_ptr<const CatalogIndex> catalog)
    : Queue(context, std::move(socket), std::move(identity)),
      notices_(get_supported_notices(association_->is_discovery)),
      log_pages_(HostView(std::move(catalog), association_->host_id), notices_,
                 association_->is_discovery, context.options.firmware_version,
                 get_initiator_id(*association_)),
      prover_(association_->initial_proof),
      confirmer_(context.options, context.reactor, admin_confirmation_timeout),
      keep_alive_timer_(context.reactor.create_timer([this] { check_keep_alive(); })),
      long_poll_timer_(context.reactor.create_timer([this] { complete_long_poll(); })) {
  keep_alive_timer_->start({});
}

void AdminQueue::update_catalog(std::shared_ptr<const CatalogIndex> catalog) {
  log_pages_.update_view(HostView(std::move(catalog), association_->host_id));
  send_pending_event();
}

void AdminQueue::add_challenges(const ChallengeSet& challenges) {
  if (prover_.add_challenges(challenges)) {
    send_pending_event();
  } else {
    context_.router.publish_proof(*association_, prover_.get_proof());
  }
}

CommandStatus AdminQueue::check_transfer(const Command& command) const {
  if (std::ranges::find(admin_opcodes, static_cast<AdminOpcode>(command.opcode)) ==
      admin_opcodes.end()) {
    return CommandStatus::invalid_opcode;
  }
  return command.sgl.length > max_admin_transfer_bytes ? CommandStatus::invalid_field
                                                       : CommandStatus::success;
}

void AdminQueue::execute_request(Request& request) {
  // An event request is no traffic: probes and their answers would keep each other going.
  if (const auto opcode = static_cast<AdminOpcode>(request.command.opcode);
      opcode != AdminOpcode::keep_alive && opcode != AdminOpcode::async_event_request) {
    association_->note_traffic(request.start_time);
  }
  if (!needs_current_catalog(request.command)) {
    answer_request(request);
    return;
  }
  confirmer_.confirm_catalog([this, &request](bool is_confirmed) {
    if (is_confirmed) {
      answer_request(request);
      return;
    }
    release_request(request);
    // Linux does not repeat a scan that has failed, but it scans again when it reconnects.
    if (is_open()) {
      fail(fmt::format("the configuration is unconfirmed after {} ms",
                       to_milliseconds(admin_confirmation_timeout)));
    }
  });
}

void AdminQueue::on_stop() {
  Queue::on_stop();
  confirmer_.fail_waiters();
}

void AdminQueue::answer_request(Request& request) {
  std::optional<Reply> reply;
  if (request.command.opcode == fabrics_opcode) {
    reply = execute_fabrics_command(request.command);
  } else if (association_->deadline.has_ended()) {
    close();
  } else if (!association_->is_enabled) {
    reply = Reply{.status = CommandStatus::command_sequence_error};
  } else {
    reply = execute_admin_command(request.command, request.buffer.get_bytes());
  }
  if (reply) {
    complete_request(request, *reply);
  } else {
    release_request(request);
  }
  send_pending_event();
}

std::optional<Reply> AdminQueue::execute_admin_command(const Command& command,
                                                       MutableBytes buffer) {
  const auto opcode = static_cast<AdminOpcode>(command.opcode);
  if (opcode == AdminOpcode::get_features || opcode == AdminOpcode::set_features) {
    ReservationLog& log = log_pages_.get_reservation_log();
    if (const auto reply = log.execute_feature_command(command, log_pages_.get_view())) {
      return reply;
    }
  }
  switch (opcode) {
    case AdminOpcode::keep_alive:
      if (!association_->extend_deadline(context_.reactor.get_time())) {
        close_on_deadline();
      }
      ++association_->keep_alive_count;
      return Reply{};
    case AdminOpcode::async_event_request:
      return accept_event_request(command.cid);
    case AdminOpcode::get_log_page:
      return log_pages_.execute_get_log_page(command, association_->io_counters, buffer);
    case AdminOpcode::identify:
      return execute_identify(command, context_.options, *association_, log_pages_.get_view(),
                              buffer);
    case AdminOpcode::get_features:
      return execute_get_features(command, *association_, notices_, buffer);
    case AdminOpcode::set_features:
      keep_alive_timer_->start({});  // The command may shorten the timeout.
      return execute_set_features(command, *association_, notices_, context_.reactor.get_time());
    case AdminOpcode::long_poll:
      return start_long_poll(command);
    case AdminOpcode::abort:
      return Reply{.result = abort_not_performed};
  }
  return Reply{.status = CommandStatus::invalid_opcode};
}

Reply AdminQueue::execute_fabrics_command(const Command& command) {
  const auto property = std::bit_cast<PropertyCommand>(command);
  switch (command.get_fabrics_type()) {
    case FabricsType::property_get:
      return get_property(property.offset);
    case FabricsType::property_set:
      if (property.offset != Property::cc) {
        return {.status = CommandStatus::invalid_field};
      }
      set_configuration(static_cast<uint32_t>(property.value));
      return {};
    case FabricsType::connect:
      return {.status = CommandStatus::command_sequence_error};
  }
  return {.status = CommandStatus::invalid_opcode};
}

Reply AdminQueue::get_property(Property property) const {
  // A reset is complete only when no command can take effect any more, a forwarded one included.
  const bool is_ready = (configuration_ & cc_enable) != 0 || association_->io_queue_count > 0;
  switch (property) {
    case Property::cap:
      return {.result = capabilities};
    case Property::vs:
      return {.result = specification_version};
    case Property::cc:
      return {.result = configuration_};
    case Property::csts:
      return {.result = (is_ready ? csts_ready : 0) |
                        ((configuration_ & cc_shutdown_mask) != 0 ? csts_shutdown_complete : 0)};
  }
  return {.status = CommandStatus::invalid_field};
}

// A reset or a shutdown ends the association. The host continues with a new one.
void AdminQueue::set_configuration(uint32_t value) {
  configuration_ = value;
  const bool is_enabled = (value & (cc_enable | cc_shutdown_mask)) == cc_enable;
  const bool was_enabled = association_->is_enabled.exchange(is_enabled);
  if (is_enabled && !was_enabled) {
    association_->renew_deadline_for_setup(context_.reactor.get_time());
  } else if (was_enabled && !is_enabled) {
    context_.router.end_association(*association_, EndMode::orderly);
  }
}

// AERL is 0, so the host sent this request after it received the previous event.
std::optional<Reply> AdminQueue::accept_event_request(uint16_t cid) {
  if (event_request_cid_) {
    return Reply{.status = CommandStatus::async_event_limit_exceeded};
  }
  event_request_cid_ = cid;
  association_->can_prove_liveness = true;
  if (prover_.finish_round_trip()) {
    association_->has_answered_probe = true;
    association_->deadline.extend_writes(event_time_, association_->keep_alive_timeout);
    context_.router.publish_proof(*association_, prover_.get_proof());
  }
  return std::nullopt;
}

void AdminQueue::send_pending_event() {
  // A host that has turned out not to use events is no longer challenged, so its writes continue.
  if (prover_.needs_round_trip() && !association_->accepts_challenges()) {
    prover_.begin_round_trip();
    prover_.finish_round_trip();
    context_.router.publish_proof(*association_, prover_.get_proof());
  }
  if (!event_request_cid_ || association_->deadline.has_ended()) {
    return;
  }
  const std::optional<uint32_t> event = notices_.take_event();
  if (event || prover_.needs_round_trip()) {
    prover_.begin_round_trip();
    event_time_ = context_.reactor.get_time();
    send_completion(*event_request_cid_, {.result = event.value_or(event_liveness_probe)});
    event_request_cid_.reset();
  }
}

// Linux times a queue's commands out on time only while one is always outstanding (docs/hosts.md).
std::optional<Reply> AdminQueue::start_long_poll(const Command& command) {
  if (long_poll_cid_) {
    return Reply{.status = CommandStatus::command_sequence_error};
  }
  long_poll_cid_ = command.cid;
  long_poll_timer_->start(1ms * command.cdw10);
  return std::nullopt;
}

void AdminQueue::complete_long_poll() {
  const uint16_t cid = *std::exchange(long_poll_cid_, std::nullopt);
  if (!association_->deadline.has_ended()) {
    send_completion(cid, {});
  }
}

void AdminQueue::check_keep_alive() {
  const TimePoint now = context_.reactor.get_time();
  const TimePoint deadline = association_->deadline.get_time();
  if (deadline == TimePoint::min() || deadline == TimePoint::max()) {
    return;
  }
  if (now >= deadline) {
    close_on_deadline();
  } else {
    // The end of the setup can move the deadline earlier, but never to less than one timeout away.
    keep_alive_timer_->start(
        std::min(deadline - now, association_->has_traffic_based_keep_alive
                                     ? probe_for_write_deadline(now)
                                     : association_->keep_alive_timeout.load()));
  }
}

// A host that sends its Keep Alives, twice per timeout, is never probed for this.
Duration AdminQueue::probe_for_write_deadline(TimePoint now) {
  const Duration timeout = association_->keep_alive_timeout;
  const TimePoint write_deadline = association_->deadline.get_write_time();
  if (now + timeout / 3 < write_deadline) {
    return std::min(write_deadline - now, timeout) - timeout / 3;
  }
  if (write_deadline < association_->deadline.get_time()) {
    ChallengeSet challenges{};
    challenges[to_index(context_.options.slot)] = {.boot_id = context_.options.boot_id,
                                                   .time = now};
    add_challenges(challenges);
  }
  return timeout / 3;
}

}  // namespace dyad::nvme
