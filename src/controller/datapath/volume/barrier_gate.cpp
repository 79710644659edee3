#include "controller/datapath/volume/barrier_gate.h"

#include "common/base/log.h"
#include "controller/datapath/volume/record_builder.h"

namespace dyad {
namespace {

// A page can have a record between any two barriers, and each lookup visits all of them. So
// destage is urgent above the first count, and only a log that cannot destage reaches the second.
constexpr size_t max_relaxed_barrier_count = 8;
constexpr size_t max_barrier_count = 1024;
constexpr size_t max_version_wait_count = 256;

}  // namespace

BarrierGate::BarrierGate(Reactor& reactor, VersionStore& store, VolumeLog& log, Epoch epoch,
                         Callbacks callbacks)
    : store_(store),
      log_(log),
      epoch_(epoch),
      callbacks_(std::move(callbacks)),
      hold_timer_(reactor.create_timer([this] {
        end_hold(make_error(fmt::format("its barrier was not committed within {} ms",
                                        max_barrier_hold_duration / 1ms)));
      })) {}

Status BarrierGate::make_error(std::string_view cause) const {
  return absl::UnavailableError(fmt::format("volume {}: {}", log_.get_volume_id(), cause));
}

void BarrierGate::request_barrier(AttemptId attempt_id, Callback<void(Status)> on_committed) {
  if (hold_) {
    return on_committed(make_error("another snapshot is in progress"));
  }
  if (log_.get_barriers().size() >= max_barrier_count) {
    return on_committed(make_error("too many of its snapshots wait for destage"));
  }
  hold_ = {attempt_id, std::move(on_committed)};
  hold_timer_->start(max_barrier_hold_duration);
  callbacks_.on_progress();
}

StatusOr<FrozenVersion> BarrierGate::release_hold(AttemptId attempt_id) {
  if (!hold_ || hold_->attempt_id != attempt_id || hold_->on_committed) {
    abandon_hold(attempt_id);
    return make_error("it no longer held its writes for the snapshot");
  }
  const FrozenVersion frozen{log_.get_volume_id(), epoch_, std::exchange(hold_->frozen_id, 0)};
  end_hold({});
  return frozen;
}

void BarrierGate::abandon_hold(AttemptId attempt_id) {
  if (hold_ && hold_->attempt_id == attempt_id) {
    end_hold(make_error("the snapshot was abandoned"));
  }
}

void BarrierGate::end_hold(const Status& cause) {
  Hold hold = *std::exchange(hold_, std::nullopt);
  hold_timer_->cancel();
  if (hold.frozen_id != 0) {
    store_.drop_version(hold.frozen_id);
  }
  if (hold.on_committed) {
    hold.on_committed(cause);
  }
  callbacks_.on_progress();
}

void BarrierGate::wait_for_version(VersionWait wait) {
  if (waits_.size() >= max_version_wait_count) {
    return wait.on_done(make_error("too many requests wait for its destage"));
  }
  waits_.push_back(std::move(wait));
  callbacks_.on_progress();
}

void BarrierGate::abandon_requests() {
  const Status cause = make_error("its owner has changed");
  if (hold_) {
    end_hold(cause);
  }
  for (VersionWait& wait : std::exchange(waits_, {})) {
    wait.on_done(cause);
  }
}

void BarrierGate::follow_store() {
  is_restoring_ = store_.is_restoring();
  if (const bool lacks_barrier = store_.lacks_barrier();
      std::exchange(lacks_barrier_, lacks_barrier) != lacks_barrier) {
    callbacks_.on_progress();
  }
}

Lsn BarrierGate::get_urgent_lsn() const {
  const std::span<const RecordDescriptor> barriers = log_.get_barriers();
  return barriers.size() > max_relaxed_barrier_count
             ? barriers[barriers.size() - max_relaxed_barrier_count / 2].lsn
             : 0;
}

void BarrierGate::continue_requests() {
  follow_store();
  if (lacks_barrier_ && try_append_barrier().value_or(std::nullopt)) {
    log_warning("volume {}: a recovery has lost the barrier of a snapshot, which may lack writes",
                log_.get_volume_id());
    follow_store();
  }
  if (hold_ && !lacks_barrier_) {
    continue_hold();
  }
  std::erase_if(waits_, [this](VersionWait& wait) {
    const VersionState state = store_.prepare_version(wait.version_id);
    if (state == VersionState::stored) {
      wait.on_done({});
    } else if (state == VersionState::absent) {
      wait.on_done(make_error(fmt::format("it has no frozen version_id={}", wait.version_id)));
    }
    return state != VersionState::pending;
  });
}

void BarrierGate::continue_hold() {
  if (hold_->barrier_lsn == 0) {
    const StatusOr<std::optional<VersionId>> frozen_id = try_append_barrier();
    if (!frozen_id.ok()) {
      end_hold(frozen_id.status());
    } else if (frozen_id->has_value()) {
      hold_->barrier_lsn = log_.get_last_lsn();
      hold_->frozen_id = **frozen_id;
      store_.keep_version(hold_->attempt_id, hold_->frozen_id);
    }
  } else if (hold_->on_committed && hold_->barrier_lsn <= log_.get_commit_lsn()) {
    std::exchange(hold_->on_committed, nullptr)({});
  }
}

StatusOr<std::optional<VersionId>> BarrierGate::try_append_barrier() {
  ASSIGN_OR_RETURN(const std::optional<VersionId> next_id, store_.reserve_version());
  if (!next_id || !callbacks_.can_append()) {
    return std::nullopt;
  }
  const std::optional<VersionId> frozen_id = store_.get_head_version();
  append_barrier(log_, epoch_, frozen_id.value(), *next_id);
  callbacks_.on_append();
  return frozen_id;
}

}  // namespace dyad
