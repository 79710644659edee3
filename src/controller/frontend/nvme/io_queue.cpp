#include "controller/frontend/nvme/io_queue.h"

#include "controller/frontend/common/discard_batch.h"
#include "controller/frontend/nvme/reservation_commands.h"
#include "controller/frontend/nvme/supported_commands.h"

namespace dyad::nvme {
namespace {

IoOpcode get_opcode(const Command& command) { return static_cast<IoOpcode>(command.opcode); }

uint32_t get_range_count(const Command& command) { return (command.cdw10 & 0xFF) + 1; }

DatasetRange get_range(const Request& request, uint32_t index) {
  Bytes bytes = request.buffer.get_bytes().subspan(index * sizeof(DatasetRange));
  return *take_struct<DatasetRange>(bytes);
}

bool has_discard_batch(const Request& request) {
  return get_opcode(request.command) == IoOpcode::dataset_management && request.scratch.size() > 0;
}

void fill_discard_batch(Request& request, uint32_t range_index) {
  DiscardBatch& batch = DiscardBatch::create_in(request.scratch);
  for (; !batch.is_full() && range_index < get_range_count(request.command); ++range_index) {
    if (const DatasetRange range = get_range(request, range_index); range.block_count > 0) {
      batch.add_range(range.first_block * request.block_bytes,
                      uint64_t{range.block_count} * request.block_bytes);
    }
  }
  request.next_range_index = range_index;
}

CommandStatus check_block_range(const CatalogVolume& volume, uint64_t first_block,
                                uint64_t block_count) {
  return volume.contains_blocks(first_block, block_count) ? CommandStatus::success
                                                          : CommandStatus::lba_out_of_range;
}

bool changes_blocks(const Command& command) {
  const IoOpcode opcode = get_opcode(command);
  return opcode == IoOpcode::write || opcode == IoOpcode::write_zeroes ||
         (opcode == IoOpcode::dataset_management && (command.cdw11 & dataset_deallocate) != 0);
}

// `volume` is nullptr if the host sees none with the command's NSID.
CommandStatus check_command(const Command& command, const HostView& view,
                            const CatalogVolume* volume) {
  const IoOpcode opcode = get_opcode(command);
  if (!is_opcode_supported(opcode, view.get_catalog())) {
    return CommandStatus::invalid_opcode;
  }
  if (opcode == IoOpcode::flush && (volume != nullptr || command.nsid == broadcast_nsid)) {
    return CommandStatus::success;
  }
  if (volume == nullptr) {
    return CommandStatus::invalid_namespace;
  }
  if (changes_blocks(command) && view.is_write_protected(*volume)) {
    return CommandStatus::namespace_write_protected;
  }
  if (is_reservation_opcode(opcode)) {
    return check_reservation_command(command);
  }
  if (opcode == IoOpcode::dataset_management) {
    return command.sgl.length < get_range_count(command) * sizeof(DatasetRange)
               ? CommandStatus::invalid_sgl_length
               : CommandStatus::success;
  }
  const uint64_t block_count = command.get_block_count();
  if (opcode != IoOpcode::write_zeroes && command.sgl.length != block_count * volume->block_bytes) {
    return CommandStatus::invalid_sgl_length;
  }
  return check_block_range(*volume, command.get_first_block(), block_count);
}

// A host's first unproven write gets a status, and only a later one ends its association.
constexpr Duration max_proof_hold_duration = ProofTracker::proof_timeout - 1s;

// Two clocks drift apart by at most this fraction: NTP slews each by up to 500 ppm.
constexpr int clock_drift_divisor = 1000;

TimePoint get_long_hold_end_time(const Request& request) {
  return request.start_time - request.transfer_wait + long_command_wait_timeout;
}

}  // namespace

IoQueue::IoQueue(WorkerContext& context, std::unique_ptr<Socket> socket, QueueIdentity identity,
                 const LivenessProof& proof, std::shared_ptr<const CatalogIndex> catalog)
    : Queue(context, std::move(socket), std::move(identity)),
      initiator_(get_initiator_id(*association_)),
      view_(std::move(catalog), association_->host_id),
      proof_tracker_(context.reactor, *this, proof),
      confirmer_(context.options, context.reactor, command_wait_timeout),
      delayed_requests_(context.reactor, [this](IoRequest& delayed) {
        resubmit_request(static_cast<Request&>(delayed));
      }) {
  ++association_->io_queue_count;
}

void IoQueue::update_catalog(std::shared_ptr<const CatalogIndex> catalog) {
  view_ = HostView(std::move(catalog), association_->host_id);
  apply_new_limits();
}

CommandStatus IoQueue::check_transfer(const Command& command) const {
  return check_command(command, view_, view_.find_volume(command.nsid));
}

bool IoQueue::is_command_limited(const Command& command) const {
  const IoOpcode opcode = get_opcode(command);
  const CatalogVolume* volume = view_.find_volume(command.nsid);
  return volume != nullptr && volume->is_limited && (command.flags & command_flags_fused) == 0 &&
         (opcode == IoOpcode::read || opcode == IoOpcode::write || opcode == IoOpcode::compare);
}

// Hosts do not retry `status`, and another path may have announced a new namespace, size or opcode.
void IoQueue::reject_command(const Command& command, CommandStatus status) {
  confirmer_.confirm_catalog([this, cid = command.cid, nsid = command.nsid, status,
                              geometry = view_.get_geometry(command.nsid)](bool is_confirmed) {
    const bool is_final = is_confirmed && view_.get_geometry(nsid) == geometry;
    send_completion(cid, {.status = is_final ? status : CommandStatus::internal_path_error});
  });
}

// A write is durable when it completes, so FUA has nothing to do.
void IoQueue::execute_request(Request& request) {
  retry_prover_.note_command(request, proof_tracker_);
  const Command& command = request.command;
  const IoOpcode opcode = get_opcode(command);
  const CatalogVolume* volume = view_.find_volume(command.nsid);
  const CommandStatus status = check_command(command, view_, volume);
  const bool is_fused = (command.flags & command_flags_fused) != 0;
  if (status != CommandStatus::success) {
    reject_command(command, status);
    release_request(request);
    return;
  }
  if (volume == nullptr) {  // A Flush of all namespaces.
    complete_request(request, {.status = is_fused ? CommandStatus::invalid_field : status});
    return;
  }
  request.volume_id = volume->id;
  request.block_bytes = volume->block_bytes;
  if (is_fused) {
    execute_fused_command(request);
  } else if (opcode == IoOpcode::read || opcode == IoOpcode::write) {
    submit_blocks(request, opcode == IoOpcode::read ? IoOperation::read : IoOperation::write,
                  command.get_first_block(), command.get_block_count());
  } else if (opcode == IoOpcode::write_zeroes) {
    submit_blocks(request, IoOperation::zero, command.get_first_block(), command.get_block_count());
  } else if (opcode == IoOpcode::dataset_management) {
    start_deallocate(request, *volume);
  } else if (opcode == IoOpcode::flush) {
    start_flush(request, *volume);
  } else if (opcode == IoOpcode::compare) {
    start_compare(request);
  } else {
    start_reservation_command(request);
  }
}

void IoQueue::on_stop() {
  Queue::on_stop();
  proof_tracker_.reject_held_writes();
  confirmer_.fail_waiters();
  delayed_requests_.resubmit_requests();
}

void IoQueue::send_challenges(const ChallengeSet& challenges) {
  context_.router.send_challenges(*association_, challenges);
}

void IoQueue::reject_write(IoRequest& request) {
  complete_request(static_cast<Request&>(request), {.status = CommandStatus::internal_path_error});
}

void IoQueue::on_proof_timeout() {
  association_->has_failed_probing = true;
  fail(
      fmt::format("a write needs a liveness proof, and the host has posted no Asynchronous Event "
                  "Request for {} ms",
                  to_milliseconds(ProofTracker::proof_timeout)));
}

void IoQueue::start_deallocate(Request& request, const CatalogVolume& volume) {
  if ((request.command.cdw11 & dataset_deallocate) == 0) {
    complete_request(request, {});  // The other attributes are hints.
    return;
  }
  for (uint32_t index = 0; index < get_range_count(request.command); ++index) {
    const DatasetRange range = get_range(request, index);
    const CommandStatus status = check_block_range(volume, range.first_block, range.block_count);
    if (status != CommandStatus::success) {
      reject_command(request.command, status);
      release_request(request);
      return;
    }
  }
  request.next_range_index = 0;
  // Without scratch, the ranges run in sequence.
  if (get_range_count(request.command) > 1) {
    context_.try_acquire_scratch(request, sizeof(DiscardBatch));
  }
  deallocate_next_range(request);
}

void IoQueue::deallocate_next_range(Request& request) {
  while (is_open() && request.next_range_index < get_range_count(request.command)) {
    const DatasetRange range = get_range(request, request.next_range_index++);
    if (range.block_count > 0) {
      if (has_discard_batch(request)) {
        fill_discard_batch(request, request.next_range_index - 1);
      }
      submit_blocks(request, IoOperation::zero, range.first_block, range.block_count);
      return;
    }
  }
  complete_request(request, {});
}

void IoQueue::submit_blocks(Request& request, IoOperation operation, uint64_t first_block,
                            uint64_t block_count) {
  submit_range(request, operation, first_block * request.block_bytes,
               block_count * request.block_bytes, request.buffer);
}

void IoQueue::submit_range(Request& request, IoOperation operation, uint64_t offset_bytes,
                           uint64_t length_bytes, const Buffer& buffer) {
  request.operation = operation;
  request.offset_bytes = offset_bytes;
  request.length_bytes = length_bytes;
  request.data = buffer.data();
  request.host_id = initiator_.host_id;
  request.initiator_port_id = initiator_.port_id;
  request.association_id = association_->id;
  request.deadline = operation == IoOperation::read ? association_->deadline.get_atomic()
                                                    : association_->deadline.get_write_atomic();
  request.awaits_outcome = request.allows_long_hold && is_conditional(request);
  request.origin = &context_.reactor;
  request.on_complete = [](IoRequest& completed) {
    auto& own_request = static_cast<Request&>(completed);
    static_cast<IoQueue*>(own_request.queue)->handle_volume_completion(own_request);
  };
  submit_to_volume(request);
}

void IoQueue::submit_to_volume(IoRequest& request) {
  request.can_prove_liveness = association_->accepts_challenges();
  request.proof = proof_tracker_.get_proof();
  request.status = IoStatus::ok;
  request.challenge = {};
  request.progress = {};
  if (auto& own_request = static_cast<Request&>(request); has_discard_batch(own_request)) {
    DiscardBatch::get_from(own_request.scratch)
        .submit_ranges(request, own_request.effect, *context_.options.volumes);
  } else {
    context_.options.volumes->submit(request);
  }
}

void IoQueue::handle_volume_completion(Request& request) {
  if (!is_open()) {
    release_request(request);
    return;
  }
  association_->note_traffic(context_.reactor.get_time());  // Linux counts completions as traffic.
  request.effect.record_completion(request);
  if (request.status != IoStatus::ok) {
    handle_failure(request);
    return;
  }
  if (request.challenge.stamp.boot_id != 0) {
    proof_tracker_.request_proof(request.challenge);
  }
  if (get_opcode(request.command) == IoOpcode::dataset_management) {
    deallocate_next_range(request);
  } else if (request.scratch.size() > 0) {
    complete_request(request, build_reply_from_scratch(request));
  } else {
    complete_request(request, {.has_data = request.operation == IoOperation::read});
  }
}

void IoQueue::handle_failure(Request& request) {
  const TimePoint now = context_.reactor.get_time();
  const AssociationDeadline& deadline = association_->deadline;
  if (request.status == IoStatus::proof_required) {
    answer_challenge(request);
  } else if (!should_resubmit(request, now)) {
    complete_request(request, {.status = translate_status(request)});
  } else if (request.operation != IoOperation::read && !deadline.allows_writes(now)) {
    request.challenge = {.slot = context_.options.slot,
                         .stamp = {.boot_id = context_.options.boot_id, .time = now}};
    hold_for_proof(request);
  } else {
    // A transfer's charge pauses no input, and moving it would only admit the next held command.
    if (request.transfer_charge.byte_count == 0) {
      move_to_limited_budget(request);
    }
    delayed_requests_.add_request(request, now);
  }
}

void IoQueue::answer_challenge(Request& request) {
  if (!association_->can_prove_liveness && try_adopt_connect_proof(request)) {
    submit_to_volume(request);
  } else if (request.can_prove_liveness) {
    hold_for_proof(request);
  } else {
    retry_prover_.add_refusal(request);
    reject_write(request);
  }
}

void IoQueue::hold_for_proof(Request& request) {
  if (association_->is_event_setup_pending()) {
    proof_tracker_.hold_write(request, get_long_hold_end_time(request));
    return;
  }
  const TimePoint expiry_time =
      request.allows_long_hold ? std::min(context_.reactor.get_time() + max_proof_hold_duration,
                                          get_long_hold_end_time(request))
                               : request.start_time + command_wait_timeout;
  proof_tracker_.hold_write(request, expiry_time);
}

bool IoQueue::try_adopt_connect_proof(const Request& request) {
  LivenessChallenge challenge = request.challenge;
  const Slot local_slot = context_.options.slot;
  const BootId boot_id = challenge.stamp.boot_id;
  if (challenge.slot == local_slot || boot_id == 0 ||
      request.proof[to_index(challenge.slot)].boot_id == boot_id) {
    return false;
  }
  // The Connect is a proof for the partner too. Its clock was then at least the challenge's stamp
  // minus the time that has passed since.
  const Duration age =
      context_.reactor.get_time() - association_->initial_proof[to_index(local_slot)].time;
  challenge.stamp.time =
      std::max(challenge.stamp.time, TimePoint()) - age - age / clock_drift_divisor;
  proof_tracker_.adopt_challenge(challenge);
  return true;
}

// Linux without native multipath fails an I/O after five path errors, and SPDK's library at the
// first. So their commands are held, unless the partner may offer a better path.
bool IoQueue::should_resubmit(const Request& request, TimePoint now) const {
  const bool is_repeatable =
      request.effect.allows_resubmission() &&
      (request.status == IoStatus::aborted || request.status == IoStatus::path_unavailable ||
       request.status == IoStatus::busy);
  return request.allows_long_hold && is_repeatable && now < get_long_hold_end_time(request) &&
         !association_->deadline.has_passed(now) &&
         (!is_inaccessible(request) || view_.get_catalog().is_last_controller);
}

void IoQueue::resubmit_request(Request& request) {
  const CatalogVolume* volume = view_.find_volume(request.command.nsid);
  if (is_open() && volume != nullptr && volume->id == request.volume_id) {
    submit_to_volume(request);
  } else {
    complete_request(request, {.status = CommandStatus::internal_path_error});
  }
}

bool IoQueue::is_inaccessible(const Request& request) const {
  const CatalogVolume* volume = view_.find_volume(request.command.nsid);
  return volume != nullptr && volume->path_state == PathState::inaccessible;
}

// Internal Path Error makes the host retry on any path without limit. It also answers a volume
// layer that disagrees with the catalog, since one of the two is about to change. In particular a
// host told "inaccessible" reads the ANA log, which must say the same.
CommandStatus IoQueue::translate_status(const Request& request) const {
  if (request.effect.may_have_changed_state() && !is_storage_error(request.status)) {
    return CommandStatus::internal_path_error;
  }
  switch (request.status) {
    case IoStatus::media_error:
      return request.operation == IoOperation::write || request.operation == IoOperation::zero
                 ? CommandStatus::write_fault
                 : CommandStatus::unrecovered_read_error;
    case IoStatus::no_space:
      return CommandStatus::capacity_exceeded;
    case IoStatus::miscompare:
      return CommandStatus::compare_failure;
    case IoStatus::reservation_conflict:
      return CommandStatus::reservation_conflict;
    case IoStatus::invalid_reservation_parameter:
    case IoStatus::wrong_release_type:
      return CommandStatus::invalid_field;
    case IoStatus::too_many_registrations:
      return CommandStatus::internal_error;
    case IoStatus::unsupported:
      return CommandStatus::invalid_opcode;
    default:
      break;
  }
  return request.status == IoStatus::path_unavailable && is_inaccessible(request)
             ? CommandStatus::ana_inaccessible
             : CommandStatus::internal_path_error;
}

}  // namespace dyad::nvme
