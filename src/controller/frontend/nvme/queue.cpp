#include "controller/frontend/nvme/queue.h"

#include "common/base/check.h"

namespace dyad::nvme {
namespace {

// Output beyond the data that is charged. A host that respects the queue depth stays far below it.
constexpr size_t max_uncharged_output_bytes = 32 * kib;
// A smaller reply is cheaper to copy than to send from its own buffer.
constexpr size_t min_shared_reply_bytes = 16 * kib;

// The low two bits of an opcode, or of a Fabrics command type.
enum class Direction : uint8_t { none = 0, to_controller = 1, to_host = 2, both = 3 };

Direction get_direction(const Command& command) {
  return static_cast<Direction>(
      (is_authentication_command(command) ? command.nsid : command.opcode) & 3);
}

uint32_t get_data_bytes(const Command& command) {
  const Direction direction = get_direction(command);
  return direction == Direction::to_controller || direction == Direction::to_host
             ? command.sgl.length
             : 0;
}

size_t compute_charge_bytes(size_t data_bytes) {
  return BufferPool::get_capacity_bytes(data_bytes) + request_overhead_bytes;
}

CommandStatus check_capsule(const Command& command, size_t capsule_data_bytes,
                            uint32_t transfer_limit_bytes, bool allows_fused) {
  const uint32_t data_bytes = get_data_bytes(command);
  const int max_fused_flags =
      allows_fused && command.opcode != fabrics_opcode ? command_flag_fused_second : 0;
  if ((command.flags & command_flags_fused) > max_fused_flags ||
      data_bytes >
          (is_authentication_command(command) ? admin_capsule_data_bytes : transfer_limit_bytes)) {
    return CommandStatus::invalid_field;
  }
  if (data_bytes == 0 || command.sgl.type == SglType::transport) {
    return CommandStatus::success;
  }
  if (command.sgl.type != SglType::in_capsule || get_direction(command) == Direction::to_host) {
    return CommandStatus::invalid_sgl_type;
  }
  if (command.sgl.address > capsule_data_bytes) {
    return CommandStatus::invalid_sgl_offset;
  }
  return data_bytes > capsule_data_bytes - command.sgl.address ? CommandStatus::invalid_sgl_length
                                                               : CommandStatus::success;
}

// Only a command that is itself invalid gets DNR.
bool forbids_retry(CommandStatus status) {
  return status != CommandStatus::success && !is_path_error(status) &&
         status != CommandStatus::transient_transport_error &&
         status != CommandStatus::write_fault && status != CommandStatus::unrecovered_read_error;
}

}  // namespace

Queue::Queue(WorkerContext& context, std::unique_ptr<Socket> socket, QueueIdentity identity)
    : Connection(context, std::move(socket), identity.format),
      identity_(std::move(identity)),
      qid_(identity_.connect_command.qid),
      last_sqhd_(identity_.connect_command.sqsize),
      has_flow_control_((identity_.connect_command.cattr & connect_disable_flow_control) == 0),
      on_memory_granted_(context.reactor.create_deferred_call([this] {
        start_waiting_transfers(/*is_limited=*/false);
        start_waiting_transfers(/*is_limited=*/true);
        update_backpressure();
      })),
      capsule_account_(context.capsule_budget, context.limited_capsule_budget,
                       association_->host_id, *on_memory_granted_),
      transfer_account_(qid_ == 0 ? context.admin_transfer_budget : context.io_transfer_budget,
                        context.limited_transfer_budget, association_->host_id,
                        *on_memory_granted_),
      backlog_account_(context.backlog_budget, association_->host_id, *on_memory_granted_),
      wait_timer_(context.reactor.create_timer([this] { expire_waiting_commands(); })),
      progress_timer_(context.reactor.create_timer([this] { check_transfer_progress(); })) {}

void Queue::answer_connect(const ConnectCommand& command) {
  // An association that ended while this queue moved between reactors has not closed it.
  if (association_->deadline.has_ended()) {
    close();
    return;
  }
  begin_authentication();
  send_completion(command.cid,
                  {.result = association_->cntlid |
                             (awaits_authentication_ ? connect_requires_authentication : 0)});
}

void Queue::end_association(EndMode mode) {
  if (is_admin_queue() || (!awaits_authentication_ && !has_left_association_)) {
    context_.router.end_association(*association_, mode);
  }
}

void Queue::dispatch_request(Request& request) {
  if (is_authentication_command(request.command)) {
    complete_request(request, execute_authentication(request.command, request.buffer.get_bytes()));
  } else {
    execute_request(request);
  }
}

void Queue::complete_request(Request& request, const Reply& reply) {
  const Bytes data = reply.has_data ? request.buffer.get_bytes() : Bytes();
  if (!reply.has_data || !is_open() || departure_) {
    send_reply(request.command.cid, reply, data);
    release_request(request);
    return;
  }
  send_reply(request.command.cid, reply, data,
             data.size() >= min_shared_reply_bytes
                 ? std::make_shared<Buffer>(std::move(request.buffer))
                 : nullptr);
  // The request's charge now covers the data in the output.
  transfer_account_.move_charge_to_output(request.transfer_charge.is_limited,
                                          compute_charge_bytes(data.size()));
  destroy_request(request);
}

void Queue::destroy_request(Request& request) {
  if (request.transfer_charge.byte_count > 0 && !is_admin_queue()) {
    transfer_shares_.remove_command(*request.account, request.command.nsid,
                                    request.transfer_charge);
  }
  context_.release_request(requests_.erase(request));
}

void Queue::release_request(Request& request) {
  MemoryAccount& account = *request.account;
  const size_t charge_bytes = compute_charge_bytes(request.buffer.size());
  destroy_request(request);
  account.release(charge_bytes);
  destroy_if_finished();
}

void Queue::move_to_limited_budget(Request& request) {
  TransferCharge& charge = request.transfer_charge;
  SplitMemoryAccount& account = charge.byte_count > 0 ? transfer_account_ : capsule_account_;
  if (request.account == &account.get_account(/*is_limited=*/false) &&
      account.can_move_to_limited()) {
    request.account = &account.get_account(/*is_limited=*/true);
    charge.is_limited = charge.byte_count > 0;
    account.move_to_limited(compute_charge_bytes(request.buffer.size()),
                            std::exchange(charge.reserve_level_mask, 0));
  }
}

void Queue::apply_new_limits() {
  for (Request* request = requests_.front(); request != nullptr; request = request->links.next) {
    if (is_command_limited(request->command)) {
      move_to_limited_budget(*request);
    }
  }
  for (WaitingCommand waiting : waiting_commands_.take_all()) {
    waiting.charge.is_limited = is_command_limited(waiting.command);
    get_waiting_commands(waiting.charge.is_limited).add_command(waiting);
    on_memory_granted_->schedule();
  }
}

void Queue::send_reply(uint16_t cid, const Reply& reply, Bytes data,
                       const std::shared_ptr<const void>& data_owner) {
  if (!is_open()) {
    return;
  }
  if (departure_) {
    relay_reply(cid, reply, data);
    return;
  }
  if (reply.has_data) {
    identity_.placement->count_output(data.size());
    const auto flags =
        static_cast<uint8_t>(pdu_flag_last | (has_flow_control_ ? 0 : pdu_flag_success));
    const TransferPdu header{.common = {.type = PduType::c2h_data, .flags = flags},
                             .cid = cid,
                             .length_bytes = static_cast<uint32_t>(data.size())};
    if (data_owner) {
      write_shared_pdu(*stream_, format_, header, data, data_owner);
    } else {
      send_pdu(header, data);
    }
    if (!has_flow_control_) {
      return;
    }
  }
  constexpr uint16_t sqhd_without_flow_control = 0xFFFF;
  ResponsePdu response{.completion = {.result = reply.result,
                                      .sqhd = has_flow_control_ ? sqhd_ : sqhd_without_flow_control,
                                      .sqid = qid_,
                                      .cid = cid}};
  response.completion.set_status(reply.status, forbids_retry(reply.status));
  send_pdu(response);
  if (fused_commands_ != nullptr) {
    fused_commands_->note_completion(cid, reply.status);
  }
}

void Queue::on_stop() {
  end_association(EndMode::immediate);
  waiting_commands_.clear();
  limited_waiting_commands_.clear();
  capsule_account_.cancel_wait();
  transfer_account_.cancel_wait();
  progress_timer_->cancel();
  if (fused_commands_ != nullptr) {
    fused_commands_->abort_requests();
  }
  for (Request* request : receiver_.take_requests()) {
    release_request(*request);
  }
}

void Queue::close_on_deadline() {
  if (association_->deadline.has_ended()) {
    close();
  } else {
    if (!association_->can_prove_liveness && association_->io_queue_mask != 0) {
      association_->has_failed_probing = true;
    }
    fail(fmt::format("no Keep Alive command within {} ms",
                     to_milliseconds(association_->keep_alive_timeout)));
  }
}

size_t Queue::on_receive(Bytes input) {
  receive_time_ = context_.reactor.get_time();
  const AssociationDeadline& deadline = association_->deadline;
  // The admin queue of an association that has ended still serves an orderly shutdown.
  if (deadline.has_passed(receive_time_) && !(is_admin_queue() && deadline.has_ended())) {
    close_on_deadline();
    return 0;
  }
  if (!is_admin_queue() && !awaits_authentication_) {
    association_->note_traffic(receive_time_);
  }
  size_t consumed_bytes = 0;
  while (is_open() && consumed_bytes < input.size()) {
    const Bytes rest = input.subspan(consumed_bytes);
    const size_t step_bytes =
        receiver_.is_inside_pdu() ? receive_host_data(rest) : receive_pdu(rest);
    if (step_bytes == 0) {
      break;
    }
    consumed_bytes += step_bytes;
  }
  arrivals_.finish_input(consumed_bytes < input.size() || receiver_.is_inside_pdu(),
                         capsule_account_.is_waiting());
  update_backpressure();
  identity_.placement->count_input(consumed_bytes);
  move_if_requested();
  return consumed_bytes;
}

void Queue::on_close(const Status& cause) {
  if (is_open() && !is_admin_queue() && !awaits_authentication_ && count_commands() == 0 &&
      association_->can_prove_liveness) {
    has_left_association_ = true;
    association_->release_io_queue(qid_);
  }
  end_association(EndMode::orderly);
  Connection::on_close(cause);
}

void Queue::on_drain() {
  update_backpressure();
  identity_.placement->count_send();
  move_if_requested();
  Connection::on_drain();
}

size_t Queue::handle_pdu(const PduLayout& layout, Bytes input) {
  if (layout.common.type == PduType::command) {
    if (!receive_command(layout, input)) {
      return 0;
    }
    arrivals_.note_consumed_pdu(/*is_command=*/true);
    identity_.placement->count_command();
    return layout.common.plen;
  }
  arrivals_.note_consumed_pdu(/*is_command=*/false);
  if (layout.common.type != PduType::h2c_data) {
    terminate_on_unexpected_pdu(layout, input);
  } else if (const auto error = receiver_.begin_pdu(layout, input)) {
    terminate(*error, input);
  }
  return layout.data_offset;
}

void Queue::on_stream_destroyed() {
  leave_unauthenticated_queues();
  transfer_account_.release_sent_output(/*unsent_bytes=*/0);
  backlog_account_.release(std::exchange(backlog_charge_bytes_, 0));
  destroy_if_finished();
}

std::string Queue::describe_peer() const {
  return fmt::format("host {} port {} cntlid={} qid={}", association_->host_nqn,
                     association_->port_index, association_->cntlid, qid_);
}

bool Queue::receive_command(const PduLayout& layout, Bytes input) {
  if (count_commands() >= max_queue_depth) {
    terminate(
        {.status = FatalStatus::sequence_error,
         .message = fmt::format("outstanding commands exceed max_queue_depth={}", max_queue_depth)},
        input);
    return false;
  }
  const Command command = layout.get_header<CommandPdu>(input).command;
  CommandStatus status =
      layout.is_data_digest_valid(input)
          ? check_capsule(command, layout.data_bytes, context_.options.transfer_limit_bytes,
                          !is_admin_queue())
          : report_digest_error(command);
  if (awaits_authentication_ && !is_authentication_command(command)) {
    status = authentication_required;
  }
  const uint32_t data_bytes = get_data_bytes(command);
  const bool needs_transfer = data_bytes > 0 && command.sgl.type == SglType::transport;
  const bool is_limited = is_command_limited(command);
  MemoryAccount& account = capsule_account_.get_account(is_limited);
  capsule_account_.get_account(!is_limited).cancel_wait();  // The limit can change during a pause.
  if (status == CommandStatus::success && !needs_transfer &&
      !account.try_charge(compute_charge_bytes(data_bytes))) {
    if (try_charge_backlog(input.size())) {
      return false;
    }
    account.cancel_wait();
    status = CommandStatus::internal_path_error;
  }

  sqhd_ = sqhd_ == last_sqhd_ ? uint16_t{0} : static_cast<uint16_t>(sqhd_ + 1);
  if (fused_commands_ != nullptr || (command.flags & command_flags_fused) != 0) {
    note_fused_arrival(command);
  }
  if (status != CommandStatus::success) {
    send_completion(command.cid, {.status = status});
  } else if (needs_transfer) {
    enqueue_transfer(command);
  } else {
    Request& request =
        create_request(command, arrivals_.get_access_generation(), data_bytes, account);
    if (data_bytes > 0) {
      std::memcpy(request.buffer.data(), &layout.get_data(input)[command.sgl.address], data_bytes);
    }
    dispatch_request(request);
  }
  return true;
}

void Queue::note_fused_arrival(const Command& command) {
  if (fused_commands_ == nullptr) {
    fused_commands_ = std::make_unique<FusedCommands>(
        context_.reactor, [this](Request& request, CommandStatus status) {
          complete_request(request, {.status = status});
        });
  }
  fused_commands_->note_arrival(command);
}

bool Queue::try_charge_backlog(size_t byte_count) {
  if (!backlog_account_.try_charge(byte_count)) {
    backlog_account_.cancel_wait();
    return false;
  }
  backlog_charge_bytes_ += byte_count;
  return true;
}

size_t Queue::receive_host_data(Bytes input) {
  is_stalled_ = false;
  arrivals_.note_consumed_pdu(/*is_command=*/false);
  const auto [consumed_bytes, request] = receiver_.receive_data(input);
  if (request != nullptr && request->has_digest_error) {
    complete_request(*request, {.status = report_digest_error(request->command)});
  } else if (request != nullptr) {
    request->transfer_wait += receive_time_ - request->start_time;
    request->start_time = receive_time_;
    dispatch_request(*request);
  }
  return consumed_bytes;
}

CommandStatus Queue::report_digest_error(const Command& command) {
  context_.log_host_error(describe_peer(),
                          fmt::format("data digest mismatch in command with cid={}", command.cid));
  return CommandStatus::transient_transport_error;
}

Request& Queue::create_request(const Command& command, uint64_t access_generation,
                               uint32_t data_bytes, MemoryAccount& account) {
  Request& request = context_.acquire_request();
  request.queue = this;
  request.command = command;
  request.access_generation = access_generation;
  request.account = &account;
  request.transfer_charge = {};
  request.start_time = receive_time_;
  request.transfer_wait = {};
  request.effect = {};
  request.allows_long_hold = association_->allows_long_hold();
  if (data_bytes > 0) {
    request.buffer = context_.buffers.acquire(data_bytes);
  }
  requests_.push_back(request);
  return request;
}

void Queue::enqueue_transfer(const Command& command) {
  const uint64_t access_generation = arrivals_.get_access_generation();
  if (const CommandStatus status =
          is_authentication_command(command) ? CommandStatus::success : check_transfer(command);
      status != CommandStatus::success) {
    reject_command(command, status);
    return;
  }
  const bool is_limited = is_command_limited(command);
  const auto charge_bytes = static_cast<uint32_t>(compute_charge_bytes(command.sgl.length));
  WaitingCommand waiting{command, receive_time_, access_generation, {charge_bytes, is_limited}};
  MemoryAccount& account = transfer_account_.get_account(is_limited);
  WaitingCommands& commands = get_waiting_commands(is_limited);
  if ((!is_admin_queue() && transfer_shares_.add_command(account, command.nsid, waiting.charge)) ||
      (commands.empty() && account.try_charge(charge_bytes))) {
    start_transfer(waiting, receive_time_);
    return;
  }
  commands.add_command(waiting);
  // Admin commands wait without a timeout: Linux does not repeat a failed read of the ANA log.
  if (!wait_timer_->is_pending() && !is_admin_queue()) {
    wait_timer_->start(get_memory_wait_timeout());
  }
}

void Queue::start_transfer(const WaitingCommand& waiting, TimePoint now) {
  const Command& command = waiting.command;
  start_progress_timer();
  Request& request = create_request(command, waiting.access_generation, command.sgl.length,
                                    transfer_account_.get_account(waiting.charge.is_limited));
  request.transfer_charge = waiting.charge;
  request.start_time = now;
  request.transfer_wait = now - waiting.arrival_time;
  if (get_direction(command) == Direction::to_controller) {
    send_pdu(receiver_.start_transfer(request));
  } else {
    dispatch_request(request);
  }
}

void Queue::start_waiting_transfers(bool is_limited) {
  MemoryAccount& account = transfer_account_.get_account(is_limited);
  WaitingCommands& commands = get_waiting_commands(is_limited);
  while (!commands.empty()) {
    if (!account.try_charge(commands.get_first().charge.byte_count)) {
      return;
    }
    start_transfer(commands.take_first(), context_.reactor.get_time());
  }
  account.cancel_wait();
}

Duration Queue::get_memory_wait_timeout() const {
  return association_->allows_long_hold() ? long_command_wait_timeout : command_wait_timeout;
}

void Queue::expire_waiting_commands() {
  const TimePoint expired_arrival_time = context_.reactor.get_time() - get_memory_wait_timeout();
  TimePoint earliest_arrival_time = TimePoint::max();
  for (const bool is_limited : {false, true}) {
    WaitingCommands& commands = get_waiting_commands(is_limited);
    for (const WaitingCommand& expired : commands.take_expired_commands(expired_arrival_time)) {
      transfer_shares_.remove_command(transfer_account_.get_account(is_limited),
                                      expired.command.nsid, expired.charge);
      send_completion(expired.command.cid, {.status = CommandStatus::internal_path_error});
    }
    start_waiting_transfers(is_limited);
    if (!commands.empty()) {
      earliest_arrival_time =
          std::min(earliest_arrival_time, commands.find_earliest_arrival_time());
    }
  }
  if (earliest_arrival_time != TimePoint::max()) {
    wait_timer_->start(earliest_arrival_time - expired_arrival_time);
  }
}

void Queue::release_sent_output() {
  const size_t unsent_bytes = stream_->get_unsent_bytes();
  if (transfer_account_.release_sent_output(unsent_bytes) || unsent_bytes < relayed_output_bytes_) {
    is_stalled_ = false;
  }
  relayed_output_bytes_ = std::min(relayed_output_bytes_, unsent_bytes);
}

void Queue::update_backpressure() {
  if (!is_open() || departure_) {
    return;
  }
  release_sent_output();
  if (stream_->get_unsent_bytes() - transfer_account_.get_output_bytes() >
      max_uncharged_output_bytes + relayed_output_bytes_) {
    fail(fmt::format("unread completions exceed max_queue_depth={}", max_queue_depth));
  } else if (capsule_account_.is_waiting()) {
    stream_->set_input_paused(true);
  } else if (backlog_charge_bytes_ > 0) {
    backlog_account_.release(std::exchange(backlog_charge_bytes_, 0));
    stream_->set_input_paused(false);
  }
  DEBUG_ONLY(check_invariants());
}

void Queue::check_invariants() const {
  DCHECK_LE(count_commands(), max_queue_depth);
  DCHECK_LE(sqhd_, last_sqhd_);
  DCHECK(!receiver_.is_inside_pdu() || !requests_.empty());
}

void Queue::start_progress_timer() {
  if (!progress_timer_->is_pending()) {
    progress_timer_->start(transfer_timeout);
  }
}

void Queue::check_transfer_progress() {
  release_sent_output();
  if (is_stalled_) {
    fail(fmt::format("the host neither sent requested data nor read its output for {} ms",
                     to_milliseconds(transfer_timeout)));
    return;
  }
  is_stalled_ = transfer_account_.get_output_bytes() + relayed_output_bytes_ > 0 ||
                (receiver_.has_transfers() && !capsule_account_.is_waiting());
  if (is_stalled_ || !requests_.empty()) {
    progress_timer_->start(transfer_timeout);
  }
}

void Queue::destroy_if_finished() {
  if (!stream_ && requests_.empty()) {
    context_.router.destroy_queue(context_.worker_index, *this);
  }
}

}  // namespace dyad::nvme
