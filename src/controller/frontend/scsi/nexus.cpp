#include "controller/frontend/scsi/nexus.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "controller/frontend/common/discard_batch.h"
#include "controller/frontend/common/range_report.h"
#include "controller/frontend/scsi/block_commands.h"
#include "controller/frontend/scsi/lba_status.h"
#include "controller/frontend/scsi/reports.h"
#include "controller/frontend/scsi/reservations.h"

namespace dyad::scsi {
namespace {

// Holds the longest parameter data: READ FULL STATUS with max_registration_count long names.
constexpr uint32_t max_parameter_data_bytes = 64 * kib;

// multipathd acts on a path check at its next tick, a second later. By default it checks a failed
// path every 5 s, so a host that takes twice as long does not check its paths.
constexpr Duration confirmation_delay_after_probe = 2s;
constexpr Duration confirmation_delay_without_probe = 10s;

constexpr Outcome aborted_command = outcomes::make_sense(0xB, 0x0000);

// Further ones wait in the nexus, since one that a failover interrupts must be aborted.
constexpr uint32_t max_non_idempotent_request_count = 8;

bool is_idempotent(CommandType type) {
  return type != CommandType::compare_and_write && !changes_reservations(type);
}

// Returns the access that a reservation must allow, for a command that reaches no block.
std::optional<ReservationAction> get_access_check(CommandType type) {
  if (type == CommandType::mode_sense || type == CommandType::prefetch) {
    return ReservationAction::check_read;
  }
  return type == CommandType::synchronize_cache ? std::optional(ReservationAction::check_write)
                                                : std::nullopt;
}

std::nullopt_t set_up_scratch_request(Task& task, IoOperation operation) {
  task.operation = operation;
  task.offset_bytes = 0;
  task.length_bytes = task.scratch.size();
  task.data = task.scratch.data();
  return std::nullopt;
}

std::nullopt_t set_up_reservation_request(Task& task, const ReservationCommand& command) {
  std::ranges::copy(view_struct(command), task.scratch.data());
  return set_up_scratch_request(task, IoOperation::change_reservations);
}

void skip_written_prefix(Task& task) {
  if (const uint32_t prefix_bytes = std::exchange(task.written_prefix_bytes, 0); prefix_bytes > 0) {
    task.offset_bytes += prefix_bytes;
    task.length_bytes -= prefix_bytes;
    task.data += prefix_bytes;
  }
}

Outcome plan_parameters(Task& task) {
  const Command& command = task.command;
  if (returns_parameter_data(command.type)) {
    task.plan.data_in_bytes = std::min(command.length, max_parameter_data_bytes);
  }
  if (command.type == CommandType::reserve_in) {
    task.plan.scratch_bytes = max_encoded_reservations_bytes;
  } else if (command.type == CommandType::get_lba_status) {
    task.plan.scratch_bytes = range_report_bytes;
  } else if (command.type == CommandType::reserve_out) {
    if (command.length != reserve_out_parameter_bytes || task.offered_bytes < command.length) {
      return outcomes::parameter_list_length_error;
    }
    task.plan.data_out_bytes = command.length;
  }
  return outcomes::good;
}

// Returns nullopt if the request may succeed later. That includes a volume layer that disagrees
// with the catalog, since one of the two is about to change.
std::optional<Outcome> translate_failure(const Task& task) {
  switch (task.status) {
    case IoStatus::miscompare:
      return outcomes::miscompare;
    case IoStatus::reservation_conflict:
      return outcomes::reservation_conflict;
    case IoStatus::invalid_reservation_parameter:
      return outcomes::invalid_field_in_parameter_list;
    case IoStatus::wrong_release_type:
      return outcomes::invalid_release;
    case IoStatus::too_many_registrations:
      return outcomes::insufficient_registration_resources;
    case IoStatus::unsupported:
      return outcomes::invalid_opcode;
    case IoStatus::revoked:
      return task.command.type == CommandType::reset ? std::nullopt : std::optional(outcomes::busy);
    default:
      return std::nullopt;
  }
}

}  // namespace

Nexus::Nexus(Reactor& reactor, const FrontEndOptions& options, Transport& transport,
             NexusState& state, LogicalUnits units, const LivenessProof& proof)
    : reactor_(reactor),
      options_(options),
      transport_(transport),
      state_(state),
      units_(std::move(units)),
      proof_tracker_(reactor, *this, proof),
      confirmer_(options, reactor, max_task_hold_duration),
      delayed_tasks_(reactor, [this](IoRequest& task) { submit_task(static_cast<Task&>(task)); }) {
  if (state_.confirmation_time.load() == TimePoint::max()) {
    state_.confirmation_time = reactor_.get_time() + confirmation_delay_without_probe;
  }
}

bool Nexus::update_catalog(std::shared_ptr<const CatalogIndex> catalog) {
  const LogicalUnits::Changes changes = units_.update_catalog(std::move(catalog));
  update_other_path();
  if (changes.has_activated_unit) {
    state_.confirmation_time = reactor_.get_time() + confirmation_delay_without_probe;
  }
  return changes.has_new_inventory;
}

void Nexus::stop() {
  state_.deadline.end();
  proof_tracker_.reject_held_writes();
  cancel_confirmations();
  delayed_tasks_.resubmit_requests();
}

Outcome Nexus::prepare_task(Task& task) {
  const Outcome outcome = plan_task(task);
  return outcome.is_good() || try_defer_rejection(task, outcome) ? outcomes::good : outcome;
}

void Nexus::complete_task(Task& task, const Outcome& outcome) {
  if (task.command.type == CommandType::extended_copy) {
    state_.copy_results.record_copy(task, outcome);
    task.copy.reset();
  }
  transport_.complete_task(task, outcome);
}

Outcome Nexus::plan_task(Task& task) {
  task.plan = {};
  const uint32_t format_level = units_.get_view().get_catalog().format_level;
  if (const Outcome outcome = decode_command(task.command, format_level); !outcome.is_good()) {
    return outcome;
  }
  const CommandType type = task.command.type;
  if (!needs_logical_unit(type)) {
    return plan_parameters(task);
  }
  const CatalogVolume* volume = units_.find_volume(task.lun);
  if (volume == nullptr) {
    return outcomes::lun_not_supported;
  }
  task.volume_id = volume->id;
  task.plan.is_limited = is_task_limited(task);
  if (const Outcome outcome = check_path(task, *volume); !outcome.is_good()) {
    return outcome;
  }
  if (changes_blocks(type) && units_.get_view().is_write_protected(*volume)) {
    return outcomes::write_protected;
  }
  if (type == CommandType::extended_copy) {
    return plan_extended_copy(task, options_.transfer_limit_bytes);
  }
  if (changes_reservations(type) || get_access_check(type)) {
    task.plan.scratch_bytes = sizeof(ReservationCommand);
  }
  return addresses_blocks(type) ? plan_block_command(task, *volume, options_.transfer_limit_bytes)
                                : plan_parameters(task);
}

bool Nexus::is_task_limited(const Task& task) const {
  const CatalogVolume* volume = find_task_volume(task);
  return volume != nullptr && volume->is_limited && is_subject_to_limits(task.command.type);
}

void Nexus::prepare_reset(Task& task, bool is_target_reset) {
  task.plan = {.scratch_bytes = sizeof(ReservationCommand), .is_target_reset = is_target_reset};
  task.command.type = CommandType::reset;
  task.volume_id = units_.get_geometry(task.lun).volume_id;
}

bool Nexus::select_reset_unit(Task& task, uint32_t lun) const {
  for (; lun < max_volume_count; ++lun) {
    if (const CatalogVolume* volume = units_.find_volume(lun)) {
      task.lun = lun;
      task.volume_id = volume->id;
      return true;
    }
  }
  return false;
}

void Nexus::execute_task(Task& task) {
  task.nexus = this;
  task.host_id = state_.initiator.host_id;
  task.initiator_port_id = state_.initiator.port_id;
  task.association_id = state_.id;
  task.deadline = state_.deadline.get_atomic();
  task.has_no_other_path = &state_.has_no_other_path;
  task.can_prove_liveness = true;
  task.origin = &reactor_;
  task.on_complete = [](IoRequest& request) {
    auto& completed = static_cast<Task&>(request);
    completed.nexus->handle_volume_completion(completed);
  };
  if (task.plan.is_rejected || task.plan.is_target_reset ||
      reports_configuration(task.command.type) || task.command.type == CommandType::extended_copy) {
    confirm_catalog(task);
  } else {
    complete_or_submit(task, start_task(task));
  }
}

const CatalogVolume* Nexus::find_task_volume(const Task& task) const {
  const CatalogVolume* volume =
      units_.find_volume(task.copy != nullptr ? task.copy->request_lun : task.lun);
  return volume != nullptr && volume->id == task.volume_id ? volume : nullptr;
}

Outcome Nexus::check_path(const Task& task, const CatalogVolume& volume) {
  if (addresses_blocks(task.command.type)) {
    state_.last_io_time.store(task.start_time, std::memory_order_relaxed);
  }
  const Outcome attention = units_.take_attention(task.lun);
  if (!attention.is_good() || !needs_active_path(task.command.type)) {
    return attention;
  }
  const Outcome outcome = check_access_state(volume);
  if (outcome.is_good() && units_.mark_probed(task.lun)) {
    state_.confirmation_time =
        std::min(state_.confirmation_time.load(), task.start_time + confirmation_delay_after_probe);
  }
  return outcome;
}

std::optional<Outcome> Nexus::start_task(Task& task) {
  if (task.plan.is_target_reset && !select_reset_unit(task, 0)) {
    return outcomes::good;
  }
  if (!needs_logical_unit(task.command.type)) {
    return start_permitted_task(task, units_.find_volume(task.lun));
  }
  const CatalogVolume* volume = find_task_volume(task);
  if (volume == nullptr) {
    return outcomes::lun_not_supported;
  }
  if (task.command.type == CommandType::reset) {
    return set_up_reservation_request(task, {.action = ReservationAction::reset});
  }
  // A unit attention may have been raised while the task waited for its data or a confirmation.
  if (const Outcome attention = units_.take_attention(task.lun); !attention.is_good()) {
    return attention;
  }
  const auto access_check = get_access_check(task.command.type);
  if (access_check && !volume->reservations.allows_write(state_.initiator)) {
    return set_up_reservation_request(task, {.action = *access_check});
  }
  return start_permitted_task(task, volume);
}

std::optional<Outcome> Nexus::start_permitted_task(Task& task, const CatalogVolume* volume) {
  const CommandType type = task.command.type;
  if (addresses_blocks(type)) {
    return start_block_command(task, *volume);
  }
  if (type == CommandType::reserve_in) {
    return set_up_scratch_request(task, IoOperation::report_reservations);
  }
  if (type == CommandType::reserve_out) {
    ReservationCommand command;
    const Outcome outcome = decode_reserve_out(task.command.cdb, task.buffer.get_bytes(), command);
    return outcome.is_good() ? set_up_reservation_request(task, command) : std::optional(outcome);
  }
  if (changes_reservations(type)) {
    const auto command = decode_unit_command(task.command, options_.boot_id, state_.id);
    return command ? set_up_reservation_request(task, *command)
                   : std::optional(outcomes::invalid_field_in_cdb);
  }
  if (type == CommandType::get_lba_status) {
    return start_lba_status(task, *volume);
  }
  if (type == CommandType::extended_copy) {
    const std::optional<Outcome> outcome = start_extended_copy(task, units_);
    state_.copy_results.record_copy(task, outcome);
    return outcome;
  }
  return fill_data_in(task, volume);
}

std::optional<Outcome> Nexus::continue_task(Task& task) {
  if (addresses_blocks(task.command.type)) {
    return continue_block_command(task);
  }
  if (task.command.type == CommandType::extended_copy) {
    return continue_extended_copy(task);
  }
  if (task.plan.is_target_reset) {
    return select_reset_unit(task, task.lun + 1) ? std::nullopt : std::optional(outcomes::good);
  }
  const CatalogVolume* volume = find_task_volume(task);
  return volume != nullptr ? fill_data_in(task, volume) : outcomes::lun_not_supported;
}

Outcome Nexus::fill_data_in(Task& task, const CatalogVolume* volume) {
  ParameterData data;
  const Outcome outcome = build_parameter_data(task, volume, data);
  task.plan.data_in_bytes = std::min(task.plan.data_in_bytes, static_cast<uint32_t>(data.size()));
  std::ranges::copy(data.get_bytes().first(task.plan.data_in_bytes), task.buffer.data());
  return outcome;
}

Outcome Nexus::build_parameter_data(const Task& task, const CatalogVolume* volume,
                                    ParameterData& data) {
  const ReportContext context{task.command.cdb, options_, units_, volume,
                              get_relative_port_id(state_.initiator)};
  switch (task.command.type) {
    case CommandType::inquiry:
      return report_inquiry_data(context, data);
    case CommandType::report_luns:
      units_.clear_inventory_attention();
      return execute_report_luns(context, data);
    case CommandType::request_sense:
      if (context.cdb[1] != 0) {
        return outcomes::invalid_field_in_cdb;  // It asks for the descriptor format.
      }
      data.add_bytes(view_struct(make_sense_data(volume != nullptr ? units_.take_attention(task.lun)
                                                                   : outcomes::lun_not_supported)));
      return outcomes::good;
    case CommandType::mode_sense:
      return report_mode_pages(context, data);
    case CommandType::read_capacity:
      return report_capacity(context, data);
    case CommandType::report_port_groups:
      state_.uses_alua = true;
      update_other_path();
      return execute_report_port_groups(context, data);
    case CommandType::report_opcodes:
      return execute_report_opcodes(context, data);
    case CommandType::log_sense:
      return report_log_page(context, data);
    case CommandType::receive_copy_results:
      return state_.copy_results.report_results(task, data);
    case CommandType::get_lba_status:
      report_lba_status(task, *volume, data);
      return outcomes::good;
    case CommandType::reserve_in:
      if (const auto state = decode_host_reservations(task.scratch.get_bytes()); state.ok()) {
        report_reservations(context.cdb, *state, context.get_catalog(), data);
        return state->unit_reservation ? outcomes::reservation_conflict : outcomes::good;
      }
      return outcomes::busy;
    default:
      return outcomes::good;
  }
}

void Nexus::complete_or_submit(Task& task, const std::optional<Outcome>& outcome) {
  if (outcome && (outcome->is_good() || !try_defer_rejection(task, *outcome))) {
    complete_task(task, *outcome);
  } else {
    task.first_submission_time = reactor_.get_time();
    submit_task(task);
  }
}

void Nexus::update_other_path() {
  const RedirectedHosts& redirected = units_.get_view().get_catalog().redirected_hosts;
  state_.has_no_other_path =
      !state_.uses_alua || !redirected.unavailable_host_ids.contains(state_.initiator.host_id);
}

bool Nexus::may_block_failover() const {
  const Catalog& catalog = units_.get_view().get_catalog();
  return catalog.is_isolated && !catalog.is_last_controller && state_.uses_alua &&
         state_.has_no_other_path;
}

void Nexus::submit_task(Task& task) {
  if (task.plan.is_aborted || state_.deadline.has_ended()) {
    complete_task(task, outcomes::busy);
  } else if (task.plan.is_rejected) {
    confirm_catalog(task);
  } else if (find_task_volume(task) == nullptr) {
    refuse_task(task, outcomes::lun_not_supported);
  } else if (!is_idempotent(task.command.type) &&
             non_idempotent_request_count_ == max_non_idempotent_request_count) {
    delay_task(task);
  } else {
    non_idempotent_request_count_ += is_idempotent(task.command.type) ? 0 : 1;
    task.proof = proof_tracker_.get_proof();
    task.prior_wait = reactor_.get_time() - task.first_submission_time;
    task.awaits_outcome = can_change_state(task);
    if (task.command.type == CommandType::reset) {  // Another reset does not abort it.
      task.access_generation = options_.catalog_source->get_access_generation();
    }
    if (task.command.type == CommandType::unmap && task.plan.scratch_bytes > 0) {
      DiscardBatch::get_from(task.scratch).submit_ranges(task, task.plan.effect, *options_.volumes);
    } else {
      options_.volumes->submit(task);
    }
  }
}

void Nexus::handle_volume_completion(Task& task) {
  non_idempotent_request_count_ -= is_idempotent(task.command.type) ? 0 : 1;
  task.plan.effect.record_completion(task);
  skip_written_prefix(task);
  if (task.plan.is_aborted || state_.deadline.has_ended()) {
    complete_task(task, outcomes::busy);
  } else if (task.status == IoStatus::ok) {
    if (task.challenge.stamp.boot_id != 0) {
      proof_tracker_.request_proof(task.challenge);
    }
    const std::optional<Outcome> outcome = continue_task(task);
    if (!outcome) {
      task.start_time = reactor_.get_time();  // Each step may be held for the whole duration.
    }
    complete_or_submit(task, outcome);
  } else if (task.status == IoStatus::proof_required) {
    proof_tracker_.hold_write(task, reactor_.get_time() + ProofTracker::proof_timeout);
  } else if (task.status == IoStatus::media_error) {
    complete_task(task, task.operation == IoOperation::read ? outcomes::unrecovered_read_error
                                                            : outcomes::write_error);
  } else if (task.status == IoStatus::no_space) {
    complete_task(task, outcomes::space_allocation_failed);
  } else if (const auto failure = translate_failure(task)) {
    refuse_task(task, *failure);
  } else {
    handle_transient_failure(task);
  }
}

// Unlike NVMe, SCSI has no status that moves a command to another path without failing this one.
void Nexus::handle_transient_failure(Task& task) {
  const CatalogVolume* volume = find_task_volume(task);
  const Outcome path_error = volume != nullptr && volume->path_state == PathState::inaccessible
                                 ? check_access_state(*volume)
                                 : outcomes::good;
  if (!task.plan.effect.allows_resubmission()) {
    complete_task(task, is_idempotent(task.command.type) ? outcomes::busy : aborted_command);
  } else if (!path_error.is_good()) {
    refuse_task(task, path_error);
  } else {
    delay_task(task);
  }
}

void Nexus::refuse_task(Task& task, const Outcome& refusal) {
  if (task.command.type == CommandType::extended_copy) {
    complete_task(task, translate_copy_refusal(task, refusal));
  } else if (task.plan.effect.may_have_changed_state()) {
    complete_task(task, outcomes::busy);
  } else if (try_defer_rejection(task, refusal)) {
    confirm_catalog(task);
  } else {
    complete_task(task, refusal);
  }
}

// NOT READY is an I/O error for a session without a multipath layer, such as QEMU's. Its commands
// are forwarded or held instead.
Outcome Nexus::check_access_state(const CatalogVolume& volume) const {
  const AccessState state = units_.get_access_state(volume);
  if (!state_.uses_alua || is_active(state)) {
    return outcomes::good;
  }
  return state == AccessState::standby ? outcomes::port_in_standby : outcomes::port_unavailable;
}

void Nexus::delay_task(Task& task) {
  const TimePoint now = reactor_.get_time();
  if (now - task.start_time < max_task_hold_duration) {
    delayed_tasks_.add_request(task, now);
  } else if (task.command.type != CommandType::reset) {
    extend_hold(task, now);
  } else {
    complete_task(task, outcomes::busy);
  }
}

// A write continues only after a new liveness proof, so that it cannot land long after its host
// has died.
void Nexus::extend_hold(Task& task, TimePoint now) {
  task.start_time = now;
  if (is_read_operation(task.operation)) {
    submit_task(task);
    return;
  }
  task.challenge = {.slot = options_.slot, .stamp = {.boot_id = options_.boot_id, .time = now}};
  proof_tracker_.hold_write(task, now + ProofTracker::proof_timeout);
}

void Nexus::check_invariants() const {
  DCHECK_LE(non_idempotent_request_count_, max_non_idempotent_request_count);
}

}  // namespace dyad::scsi
