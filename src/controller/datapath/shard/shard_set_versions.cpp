// Passes the requests for snapshots to the shards.
#include "controller/datapath/shard/shard.h"
#include "controller/datapath/shard/shard_set.h"

namespace dyad {
namespace {

// Collects the answers of several volumes, on any reactors. It ends at the first error, so that the
// other volumes do not hold their writes in vain.
class GroupOutcome {
 public:
  GroupOutcome(size_t volume_count, Callback<void(Status)> on_done)
      : remaining_count_(volume_count), on_done_(std::move(on_done)) {
    if (volume_count == 0) {
      on_done_({});
    }
  }

  void add_answer(Status status) {
    if ((!status.ok() || --remaining_count_ == 0) && !has_ended_.exchange(true)) {
      on_done_(std::move(status));
    }
  }

 private:
  std::atomic<size_t> remaining_count_;
  std::atomic<bool> has_ended_ = false;
  Callback<void(Status)> on_done_;
};

}  // namespace

Callback<void(Status)> ShardSet::bind_to_control_reactor(Callback<void(Status)> callback) {
  return [this, callback = std::move(callback)](Status status) mutable {
    control_reactor_.post([callback = std::move(callback), status = std::move(status)]() mutable {
      callback(std::move(status));
    });
  };
}

void ShardSet::run_on_gates(std::span<const VolumeId> volume_ids, const GateWork& work) {
  std::map<uint32_t, std::vector<std::pair<size_t, VolumeId>>> parts;
  for (size_t index = 0; index < volume_ids.size(); ++index) {
    parts[get_shard_index(volume_ids[index])].emplace_back(index, volume_ids[index]);
  }
  for (auto& part : parts) {
    Reactor& reactor = get_reactor(part.first);
    reactor.post([this, work, shard_index = part.first, members = std::move(part.second)] {
      for (const auto& [index, volume_id] : members) {
        work(index, shards_[shard_index]->find_barrier_gate(volume_id));
      }
    });
  }
}

void ShardSet::append_barriers(const BarrierRequest& request, Callback<void(Status)> on_done) {
  const auto outcome = std::make_shared<GroupOutcome>(request.volume_ids.size(),
                                                      bind_to_control_reactor(std::move(on_done)));
  run_on_gates(request.volume_ids, [outcome, attempt_id = request.attempt_id](
                                       size_t, const StatusOr<BarrierGate*>& gate) {
    if (gate.ok()) {
      (*gate)->request_barrier(attempt_id, std::bind_front(&GroupOutcome::add_answer, outcome));
    } else {
      outcome->add_answer(gate.status());
    }
  });
}

void ShardSet::release_barriers(const BarrierRequest& request,
                                Callback<void(StatusOr<std::vector<FrozenVersion>>)> on_done) {
  // Each shard writes only the elements of its own volumes.
  const auto versions = std::make_shared<std::vector<FrozenVersion>>(request.volume_ids.size());
  const auto outcome = std::make_shared<GroupOutcome>(
      versions->size(),
      bind_to_control_reactor([versions, on_done = std::move(on_done)](Status status) mutable {
        status.ok() ? on_done(std::move(*versions)) : on_done(std::move(status));
      }));
  run_on_gates(request.volume_ids, [versions, outcome, attempt_id = request.attempt_id](
                                       size_t index, const StatusOr<BarrierGate*>& gate) {
    const StatusOr<FrozenVersion> version =
        gate.ok() ? (*gate)->release_hold(attempt_id) : gate.status();
    (*versions)[index] = version.value_or(FrozenVersion());
    outcome->add_answer(version.status());
  });
}

void ShardSet::abandon_barriers(const BarrierRequest& request) {
  run_on_gates(request.volume_ids,
               [attempt_id = request.attempt_id](size_t, const StatusOr<BarrierGate*>& gate) {
                 if (gate.ok()) {
                   (*gate)->abandon_hold(attempt_id);
                 }
               });
}

void ShardSet::wait_for_version(VersionWait wait) {
  wait.on_done = bind_to_control_reactor(std::move(wait.on_done));
  const auto shared = std::make_shared<VersionWait>(std::move(wait));
  run_on_gates({&shared->volume_id, 1}, [shared](size_t, const StatusOr<BarrierGate*>& gate) {
    gate.ok() ? (*gate)->wait_for_version(std::move(*shared)) : shared->on_done(gate.status());
  });
}

}  // namespace dyad
