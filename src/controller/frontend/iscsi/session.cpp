#include "controller/frontend/iscsi/session.h"

#include "common/base/check.h"
#include "common/config/names.h"

namespace dyad::iscsi {
namespace {

// Output beyond the data that is charged. A host that reads its input stays far below it.
constexpr size_t max_uncharged_output_bytes = 4 * max_segment_bytes;

void append_target(const Catalog& catalog, std::string& reply) {
  append_key(reply, "TargetName", catalog.iqn);
  for (const Slot slot : all_slots) {
    for (const auto& [index, portal] : catalog.iscsi_portals[to_index(slot)]) {
      append_key(reply, "TargetAddress",
                 fmt::format("{},{}", to_string(portal), scsi::get_relative_port_id(slot, index)));
    }
  }
}

std::string answer_text_keys(const TextKeys& keys, const Catalog& catalog,
                             SessionParameters& parameters) {
  std::string reply;
  for (const auto& [key, value] : keys) {
    if (key == "MaxRecvDataSegmentLength") {
      negotiate_key(key, value, parameters, reply);
    } else if (key != "SendTargets") {
      append_key(reply, key, "NotUnderstood");
    } else if (value.empty() || value == "All" || is_same_iqn(value, catalog.iqn)) {
      append_target(catalog, reply);
    }
  }
  return reply;
}

}  // namespace

Session::Session(WorkerContext& context, SessionRequest& request,
                 const std::shared_ptr<SessionState>& state)
    : Session(context, std::move(request.socket), state,
              {.parameters = request.login.parameters,
               .stat_sn = request.response.header.stat_sn + 1,
               .exp_cmd_sn = request.response.header.exp_cmd_sn,
               .max_cmd_sn = request.response.header.max_cmd_sn,
               .prover = LivenessProver(state->initial_proof)},
              scsi::LogicalUnits(context.catalog, state->initiator)) {
  write_pdu(*stream_, {}, view_struct(request.response.header), view_bytes(request.response.text));
}

Session::Session(WorkerContext& context, MovedSession& moved)
    : Session(context, std::move(moved.socket), moved.state, moved.conversation,
              std::move(moved.units)) {
  arrivals_.resume_after_move(moved.access_generation);
  update_catalog();
}

Session::Session(WorkerContext& context, std::unique_ptr<Socket> socket,
                 std::shared_ptr<SessionState> state, const Conversation& conversation,
                 scsi::LogicalUnits units)
    : Connection(context, std::move(socket), conversation.parameters.digests, max_segment_bytes),
      state_(std::move(state)),
      conversation_(conversation),
      receive_time_(context.reactor.get_time()),
      nexus_(context.reactor, context.options, *this, *state_, std::move(units),
             conversation.prover.get_proof()),
      on_memory_granted_(context.reactor.create_deferred_call([this] {
        start_waiting_tasks(/*is_limited=*/false);
        start_waiting_tasks(/*is_limited=*/true);
      })),
      command_account_(context.command_budget, context.limited_command_budget,
                       state_->login.host_id, *on_memory_granted_),
      transfer_account_(context.transfer_budget, context.limited_transfer_budget,
                        state_->login.host_id, *on_memory_granted_),
      deferred_ping_timer_(context.reactor.create_timer([this] { send_ping(); })),
      liveness_timer_(context.reactor.create_timer([this] { check_liveness(); })),
      stall_timer_(context.reactor.create_timer([this] { check_stall(); })),
      isolation_timer_(context.reactor.create_timer([this] { check_isolation(); })) {
  liveness_timer_->start(get_ping_interval());
}

// On this message, open-iscsi scans for new LUNs. It also reaches a host that has none yet.
void Session::update_catalog() {
  const bool needs_current_paths = context_.catalog->catalog->needs_current_paths;
  if (!std::exchange(needs_current_paths_, needs_current_paths) && needs_current_paths &&
      is_open()) {
    liveness_timer_->start(get_ping_interval());
  }
  if (!context_.catalog->catalog->is_isolated) {
    isolation_timer_->cancel();
  } else if (!isolation_timer_->is_pending() && is_open()) {
    isolation_timer_->start(scsi::max_task_hold_duration);
  }
  if (nexus_.update_catalog(context_.catalog) && !state_->login.is_discovery) {
    const SenseSegment segment{.sense = scsi::make_sense_data(scsi::outcomes::luns_changed)};
    send_status({.opcode = Opcode::async_message}, view_struct(segment));
  }
  apply_new_limits();
}

size_t Session::on_receive(Bytes input) {
  receive_time_ = context_.reactor.get_time();
  stalled_check_count_ = 0;
  const size_t consumed_bytes = Connection::on_receive(input);
  arrivals_.finish_input(consumed_bytes < input.size(), /*is_paused=*/false);
  if (is_open()) {
    release_sent_output();
    if (stream_->get_unsent_bytes() - transfer_account_.get_output_bytes() >
        max_uncharged_output_bytes) {
      fail(fmt::format("unread responses exceed {} bytes", max_uncharged_output_bytes));
    }
  }
  DEBUG_ONLY(check_invariants());
  state_->placement->count_input(consumed_bytes);
  move_if_requested();
  return consumed_bytes;
}

void Session::check_invariants() const {
  size_t listed_count = 0;
  for (const TaskList& tasks : tasks_) {
    listed_count += tasks.size();
  }
  DCHECK_EQ(listed_count, task_count_);
  DCHECK_LE(aborted_task_count_, task_count_);
  DCHECK_LE(conversation_.max_cmd_sn + 1 - conversation_.exp_cmd_sn, max_queue_depth);
  nexus_.check_invariants();
}

void Session::on_drain() {
  release_sent_output();
  state_->placement->count_send();
  move_if_requested();
  Connection::on_drain();
}

void Session::handle_pdu(const Pdu& pdu) {
  const RequestHeader& header = pdu.header;
  const Opcode opcode = header.get_opcode();
  const uint64_t access_generation = arrivals_.get_access_generation();
  arrivals_.note_consumed_pdu(opcode == Opcode::scsi_command);
  if (opcode == Opcode::data_out) {
    handle_data_out(pdu);
    return;
  }
  if (opcode > Opcode::logout_request || opcode == Opcode::login_request) {
    send_reject(header, RejectReason::not_supported);
    return;
  }
  if (!accept_cmd_sn(header)) {
    return;
  }
  const bool is_normal = !state_->login.is_discovery;
  if (opcode == Opcode::scsi_command && is_normal) {
    state_->placement->count_command();
    handle_command(pdu, access_generation);
    return;
  }
  free_window_entry(header);
  if (opcode == Opcode::task_management_request && is_normal) {
    handle_task_management(header);
  } else if (opcode == Opcode::nop_out) {
    handle_nop_out(pdu);
  } else if (opcode == Opcode::text_request) {
    handle_text_request(pdu);
  } else if (opcode == Opcode::logout_request) {
    handle_logout(header);
  } else {
    send_reject(header, RejectReason::protocol_error);
  }
}

void Session::on_stop() {
  if (task_count_ == 0) {
    context_.router.destroy_session(*state_);
  }
  cancel_timers();
  nexus_.stop();
  abort_tasks([](const Task&) { return true; });
  transfer_account_.cancel_wait();
  transfer_account_.release_sent_output(/*unsent_bytes=*/0);
}

void Session::cancel_timers() {
  deferred_ping_timer_->cancel();
  liveness_timer_->cancel();
  stall_timer_->cancel();
  isolation_timer_->cancel();
  move_timer_->cancel();
}

std::string Session::describe_peer() const {
  return fmt::format("host {} port {} isid={:012x}", state_->login.host_iqn, state_->port_index,
                     state_->login.isid);
}

// Safety rule 12. The round trip is a NOP-In that the host must answer.
void Session::send_challenges(const ChallengeSet& challenges) {
  conversation_.prover.add_challenges(challenges);
  request_ping();
}

void Session::on_proof_timeout() {
  fail("a write needs a liveness proof, and the host has not answered the NOP-In");
}

bool Session::accept_cmd_sn(const RequestHeader& header) {
  if (header.is_immediate()) {
    return true;
  }
  const uint32_t cmd_sn = header.cmd_sn;
  if (cmd_sn - conversation_.exp_cmd_sn >=
      conversation_.max_cmd_sn + 1 - conversation_.exp_cmd_sn) {
    return false;
  }
  if (cmd_sn != conversation_.exp_cmd_sn) {
    // With one connection, no later PDU can fill the gap.
    fail(fmt::format("CmdSN={} is ahead of ExpCmdSN={}", cmd_sn, conversation_.exp_cmd_sn));
    return false;
  }
  ++conversation_.exp_cmd_sn;
  return true;
}

void Session::send_pdu(ResponseHeader header, Bytes data) {
  if (is_open()) {
    header.stat_sn = conversation_.stat_sn;
    header.exp_cmd_sn = conversation_.exp_cmd_sn;
    header.max_cmd_sn = conversation_.max_cmd_sn;
    state_->placement->count_output(data.size());
    write_pdu(*stream_, digests_, view_struct(header), data);
  }
}

void Session::send_status(const ResponseHeader& header, Bytes data) {
  send_pdu(header, data);
  ++conversation_.stat_sn;
}

void Session::send_reject(const RequestHeader& header, RejectReason reason) {
  context_.error_log.log_error(
      describe_peer(), fmt::format("rejecting a PDU with opcode={:#x}", header.opcode_byte));
  send_status({.opcode = Opcode::reject, .response = static_cast<uint8_t>(reason)},
              view_struct(header));
}

void Session::handle_nop_out(const Pdu& pdu) {
  const RequestHeader& header = pdu.header;
  if (header.task_tag != reserved_tag) {
    send_status({.opcode = Opcode::nop_in,
                 .lun = header.lun,
                 .task_tag = header.task_tag,
                 .transfer_tag = reserved_tag},
                pdu.data.first(std::min<size_t>(pdu.data.size(),
                                                conversation_.parameters.max_send_segment_bytes)));
  }
  if (!conversation_.ping || header.argument != conversation_.ping->transfer_tag) {
    return;
  }
  conversation_.ping.reset();
  state_->is_silent = false;
  if (conversation_.prover.finish_round_trip()) {
    nexus_.update_proof(conversation_.prover.get_proof());
  }
  if (conversation_.prover.needs_round_trip()) {
    request_ping();
  }
}

// Does nothing while a ping is outstanding. libiscsi 1.19 drops its session if a NOP-In arrives
// while it has Data-Out PDUs to send. So a ping waits for the outstanding R2Ts, and new R2Ts wait
// for the ping.
void Session::request_ping() {
  if (conversation_.ping || is_ping_deferred()) {
    return;
  }
  end_move_pause();
  conversation_.ping_request_time = context_.reactor.get_time();
  if (get_tasks(Phase::awaiting_data).empty()) {
    send_ping();
  } else {
    deferred_ping_timer_->start(max_ping_deferral);
  }
}

void Session::send_ping() {
  conversation_.ping = Conversation::Ping{allocate_transfer_tag(), context_.reactor.get_time()};
  conversation_.prover.begin_round_trip();
  send_pdu({.opcode = Opcode::nop_in, .transfer_tag = conversation_.ping->transfer_tag});
  while (Task* task = get_tasks(Phase::awaiting_ping).front()) {
    send_r2t(*task);
  }
}

Duration Session::get_ping_interval() const {
  return needs_current_paths_ && !state_->login.is_discovery ? prompt_ping_interval : ping_interval;
}

bool Session::is_silent(TimePoint now) const {
  return (conversation_.ping && now - conversation_.ping->send_time >= ping_interval) ||
         (needs_current_paths_ && (conversation_.ping || is_ping_deferred()) &&
          now - std::max(conversation_.ping_request_time, receive_time_) >= prompt_silence_timeout);
}

void Session::check_liveness() {
  const TimePoint now = context_.reactor.get_time();
  const Task* oldest_transfer = get_tasks(Phase::awaiting_data).front();
  if ((conversation_.ping && now - conversation_.ping->send_time >= response_timeout) ||
      (oldest_transfer != nullptr && now - oldest_transfer->start_time >= response_timeout)) {
    fail(fmt::format("a NOP-In or an R2T is unanswered after {} ms",
                     to_milliseconds(response_timeout)));
    return;
  }
  state_->is_silent = is_silent(now);
  const TimePoint ping_time = receive_time_ + get_ping_interval();
  if (now >= ping_time || stream_->get_unsent_bytes() > 0) {
    request_ping();
  }
  liveness_timer_->start(now < ping_time ? ping_time - now : get_ping_interval());
}

void Session::start_stall_timer() {
  if (!stall_timer_->is_pending()) {
    stall_timer_->start(stall_check_interval);
  }
}

void Session::check_stall() {
  release_sent_output();
  const bool is_data_due =
      transfer_account_.get_output_bytes() > 0 || !get_tasks(Phase::awaiting_data).empty();
  stalled_check_count_ = is_data_due ? stalled_check_count_ + 1 : 0;
  if (stalled_check_count_ >= max_stalled_check_count && transfer_account_.is_budget_contended()) {
    fail(fmt::format("other commands wait for buffers, and the host has moved no data for {} ms",
                     to_milliseconds(stalled_check_count_ * stall_check_interval)));
  } else if (is_data_due || task_count_ > 0) {
    start_stall_timer();
  }
}

// The host may have logged in at the partner since the isolation began. A closed connection makes a
// multipath host fail over, and any other host reconnect, where NOT READY would fail its I/O.
void Session::check_isolation() {
  if (task_count_ > 0 && nexus_.may_block_failover()) {
    fail(fmt::format("this controller has been isolated for over {} ms, and its partner may serve",
                     to_milliseconds(scsi::max_task_hold_duration)));
  } else {
    isolation_timer_->start(stall_check_interval);
  }
}

void Session::handle_text_request(const Pdu& pdu) {
  if (pdu.header.argument == reserved_tag) {
    const StatusOr<TextKeys> keys = parse_text(view_text(pdu.data));
    if (!keys.ok() || pdu.header.has_flag(flag_continue)) {
      send_reject(pdu.header, RejectReason::protocol_error);
      return;
    }
    unsent_text_ = answer_text_keys(*keys, *context_.catalog->catalog, conversation_.parameters);
  }
  const std::string part = unsent_text_.substr(0, conversation_.parameters.max_send_segment_bytes);
  unsent_text_.erase(0, part.size());
  const bool is_last = unsent_text_.empty();
  send_status({.opcode = Opcode::text_response,
               .flags = is_last ? flag_final : flag_continue,
               .task_tag = pdu.header.task_tag,
               .transfer_tag = is_last ? reserved_tag : allocate_transfer_tag()},
              view_bytes(part));
}

void Session::release_sent_output() {
  if (transfer_account_.release_sent_output(stream_->get_unsent_bytes())) {
    stalled_check_count_ = 0;
  }
}

}  // namespace dyad::iscsi
