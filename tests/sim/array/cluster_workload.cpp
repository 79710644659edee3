#include "sim/array/cluster_workload.h"

#include "common/nvme_wire/nvme_reservations.h"
#include "common/reservations/state.h"

namespace dyad::sim {
namespace {

// Fewer hosts may never have two increments in progress at once.
constexpr size_t min_racing_member_count = 8;

using host::view_output;
using nvme::AcquireAction;
using nvme::CommandStatus;
using nvme::IoOpcode;

constexpr uint32_t counter_block_index = 0;

// Repeats the command until it has a definite status.
dyad::Task<CommandStatus> send_reservation_command(ClusterHost& host, IoOpcode opcode,
                                                   uint32_t cdw10, uint64_t key,
                                                   uint64_t argument_key) {
  const nvme::Command command{.opcode = static_cast<uint8_t>(opcode), .cdw10 = cdw10};
  nvme::ReservationKeys keys{key, argument_key};
  CommandStatus status = CommandStatus::internal_path_error;
  while (nvme::is_path_error(status)) {
    status = co_await host.execute_command(command, view_output(keys));
    co_await host.sleep(nvme::is_path_error(status) ? 200ms : 20us);
  }
  co_return status;
}

dyad::Task<CommandStatus> send_acquire(ClusterHost& host, AcquireAction action, uint64_t key,
                                       uint64_t victim_key) {
  constexpr auto type = static_cast<uint32_t>(ReservationType::write_exclusive_registrants_only);
  return send_reservation_command(host, IoOpcode::reservation_acquire,
                                  type << 8 | static_cast<uint32_t>(action), key, victim_key);
}

}  // namespace

ClusterWorkload::ClusterWorkload(SimulatedArray& array, Duration max_think_time)
    : array_(array),
      simulation_(array.get_simulation()),
      volume_id_(static_cast<VolumeId>(array.get_options().volumes.size())),
      max_think_time_(max_think_time) {
  const auto first_host_index = static_cast<uint32_t>(array.get_options().hosts.size());
  for (uint32_t index = 0; index < array.get_options().cluster_host_count; ++index) {
    Member& member = members_.emplace_back(array, first_host_index + index, volume_id_, 3 * index);
    tasks_.emplace_back(index == 0 ? run_arbiter(member) : run_member(member)).start();
  }
}

Status ClusterWorkload::wait_for_progress() {
  counts_ = {};
  const auto has_progressed = [this] {
    return std::min({counts_.increments, counts_.miscompares, counts_.conflicts}) > 0 &&
           counts_.fencing_rounds > 1 &&
           (counts_.races > 0 || members_.size() < min_racing_member_count);
  };
  if (absl::IsDeadlineExceeded(array_.wait_until(has_progressed, 60s))) {
    simulation_.report_violation(
        "the cluster is stuck: increments={} miscompares={} races={} conflicts={} "
        "fencing_rounds={}",
        counts_.increments, counts_.miscompares, counts_.races, counts_.conflicts,
        counts_.fencing_rounds);
  }
  return simulation_.get_verdict();
}

dyad::Task<> ClusterWorkload::run_arbiter(Member& arbiter) {
  co_await register_member(arbiter);
  const auto status = co_await send_acquire(arbiter.host, AcquireAction::acquire, arbiter.key, 0);
  if (status != CommandStatus::success) {
    simulation_.report_violation("Acquire failed with status {:#x}", static_cast<int>(status));
  }
  for (;;) {
    co_await arbiter.host.sleep(max_think_time_);
    Member& victim = members_[1 + simulation_.get_random().draw_index(members_.size() - 1)];
    if (victim.membership == Membership::registered) {
      co_await fence_member(arbiter, victim);
    }
  }
}

dyad::Task<> ClusterWorkload::fence_member(Member& arbiter, Member& victim) {
  victim.membership = Membership::being_fenced;
  for (Member& member : members_) {
    member.host.interrupt_sleep();  // Their commands race with the preempt, and with each other.
  }
  // A retry gets a conflict if an earlier attempt has removed the key.
  co_await send_acquire(arbiter.host, AcquireAction::preempt_and_abort, arbiter.key, victim.key);
  victim.membership = Membership::fenced;
  const uint64_t first_value = (co_await read_block(arbiter, victim.block_index)).value;
  co_await arbiter.host.sleep(20 * max_think_time_);
  const uint64_t last_value = (co_await read_block(arbiter, victim.block_index)).value;
  if (last_value != first_value || first_value < victim.acknowledged_value) {
    simulation_.report_violation(
        "the block of a fenced host had value {} and then {}, with {} acknowledged", first_value,
        last_value, victim.acknowledged_value);
  }
  victim.membership = Membership::joining;
  ++counts_.fencing_rounds;
}

dyad::Task<> ClusterWorkload::run_member(Member& member) {
  for (;;) {
    co_await member.host.sleep(max_think_time_);
    if (member.membership == Membership::joining) {
      co_await register_member(member);
    }
    const Membership initial_membership = member.membership;
    dyad::Task<CommandStatus> command = simulation_.get_random().draw_percent(50)
                                            ? write_own_block(member)
                                            : increment_counter(member);
    const CommandStatus status = co_await std::move(command);
    const auto has_stayed = [&](Membership membership) {
      return initial_membership == membership && member.membership == membership;
    };
    const bool is_conflict = status == CommandStatus::reservation_conflict;
    const bool is_executed =
        status == CommandStatus::success || status == CommandStatus::compare_failure;
    counts_.conflicts += is_conflict ? 1 : 0;
    if (!nvme::is_path_error(status) && !(is_conflict && !has_stayed(Membership::registered)) &&
        !(is_executed && !has_stayed(Membership::fenced))) {
      simulation_.report_violation("a write with key={} membership={} has status {:#x}", member.key,
                                   static_cast<int>(initial_membership), static_cast<int>(status));
    }
  }
}

dyad::Task<> ClusterWorkload::register_member(Member& member) {
  member.key += members_.size() * 3 + (member.key == 0 ? member.block_index : 0);
  const CommandStatus status = co_await send_reservation_command(
      member.host, IoOpcode::reservation_register, 0, 0, member.key);
  if (status != CommandStatus::success) {
    simulation_.report_violation("Register of key={} failed with status {:#x}", member.key,
                                 static_cast<int>(status));
  }
  member.membership = Membership::registered;
}

dyad::Task<CommandStatus> ClusterWorkload::write_own_block(Member& member) {
  Block block{.value = ++member.sent_value};
  const CommandStatus status =
      co_await member.host.transfer_block(IoOpcode::write, member.block_index, view_output(block));
  if (status == CommandStatus::success) {
    member.acknowledged_value = block.value;
  }
  co_return status;
}

dyad::Task<CommandStatus> ClusterWorkload::increment_counter(Member& member) {
  const uint64_t min_read_value = min_counter_value_;
  Block current = co_await read_block(member, counter_block_index);
  observe_counter(current, min_read_value);
  const bool uses_outdated_value = simulation_.get_random().draw_percent(10);
  if (uses_outdated_value) {
    current = {};  // An outdated value, which must miscompare even if no other host competes.
  }

  Block next{.value = current.value + 1, .attempt_id = values_by_attempt_.size()};
  values_by_attempt_.push_back(next.value);
  const uint64_t min_next_value = min_counter_value_ + 1;
  const CommandStatus status = co_await member.host.compare_and_write(
      counter_block_index, view_output(current), view_output(next));
  if (status == CommandStatus::success) {
    observe_counter(next, min_next_value);
    ++counts_.increments;
  } else if (!nvme::is_path_error(status)) {
    values_by_attempt_[next.attempt_id] = UINT64_MAX;
    if (const auto seen = attempts_by_value_.find(next.value);
        seen != attempts_by_value_.end() && seen->second == next.attempt_id) {
      simulation_.report_violation("a refused compare-and-write stored value {}", next.value);
    }
  }
  if (status == CommandStatus::compare_failure) {
    min_counter_value_ = std::max(min_counter_value_, next.value);
    ++counts_.miscompares;
    counts_.races += uses_outdated_value ? 0 : 1;
  }
  co_return status;
}

dyad::Task<ClusterWorkload::Block> ClusterWorkload::read_block(Member& member,
                                                               uint32_t block_index) {
  for (Block block;;) {
    const CommandStatus status =
        co_await member.host.transfer_block(IoOpcode::read, block_index, view_output(block));
    if (status == CommandStatus::success) {
      co_return block;
    }
    if (!nvme::is_path_error(status)) {
      simulation_.report_violation("a read failed with status {:#x}", static_cast<int>(status));
    }
    co_await member.host.sleep(200ms);
  }
}

// Each value has one writer, whose attempt was not refused, and values never go back in time.
void ClusterWorkload::observe_counter(const Block& block, uint64_t min_value) {
  const uint64_t first_attempt_id =
      attempts_by_value_.try_emplace(block.value, block.attempt_id).first->second;
  if (block.value < min_value || block.attempt_id != first_attempt_id ||
      block.attempt_id >= values_by_attempt_.size() ||
      values_by_attempt_[block.attempt_id] != block.value) {
    simulation_.report_violation(
        "the counter has value={} attempt_id={}, with min_value={} first_attempt_id={}",
        block.value, block.attempt_id, min_value, first_attempt_id);
  }
  min_counter_value_ = std::max(min_counter_value_, block.value);
}

}  // namespace dyad::sim
