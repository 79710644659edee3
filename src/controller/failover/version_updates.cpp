#include "controller/failover/version_updates.h"

#include "common/base/log.h"

namespace dyad {
namespace {

constexpr size_t local_index = 1;
constexpr Duration min_attempt_interval = 2ms;
constexpr Duration max_attempt_interval = 250ms;
// They are random, so that two requesters do not choose the same ID.
constexpr int attempt_id_random_bits = 20;

// Merges the owners' confirmations in the order of the volumes' IDs.
StatusOr<VersionSource::Attempt> merge_confirmations(
    const std::array<wire::VersionRequest, 2>& requests,
    const std::array<wire::VersionReply, 2>& replies) {
  std::map<VolumeId, std::pair<Epoch, VersionId>> versions;
  for (size_t owner = 0; owner < requests.size(); ++owner) {
    const int volume_count = requests[owner].volume_ids_size();
    const wire::VersionReply& reply = replies[owner];
    if (reply.epochs_size() != volume_count || reply.version_ids_size() != volume_count) {
      return make_error(StatusCode::kUnavailable, "an owner confirmed {} of {} volumes",
                        reply.version_ids_size(), volume_count);
    }
    for (int index = 0; index < volume_count; ++index) {
      versions[requests[owner].volume_ids(index)] = {reply.epochs(index), reply.version_ids(index)};
    }
  }
  VersionSource::Attempt attempt{.id = requests[local_index].attempt_id()};
  for (const auto& [volume_id, version] : versions) {
    attempt.epochs.push_back(version.first);
    attempt.version_ids.push_back(version.second);
  }
  return attempt;
}

}  // namespace

VersionUpdates::VersionUpdates(Reactor& reactor, ControlPlane& control_plane,
                               const StateStore& store, VersionExchange& exchange,
                               const EnclosureAccess& access)
    : reactor_(reactor),
      control_plane_(control_plane),
      store_(store),
      exchange_(exchange),
      boot_id_(access.boot_id) {}

void VersionUpdates::start_update(VersionUpdate update, TimePoint deadline,
                                  Callback<void(Status)> on_done) {
  tasks_.spawn(report_update(std::move(update), deadline, std::move(on_done)));
}

Task<> VersionUpdates::report_update(VersionUpdate update, TimePoint deadline,
                                     Callback<void(Status)> on_done) {
  const Status status = co_await run_update(std::move(update), deadline);
  on_done(status);
}

Task<Status> VersionUpdates::run_update(VersionUpdate update, TimePoint deadline) {
  VersionSource& versions = *update.versions;
  const auto mutate = [&](const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records) {
    versions.clear_need();
    return update.mutation(view, config, records);
  };
  for (Duration interval = min_attempt_interval;;) {
    versions.clear_need();
    Status status = co_await await_callback<Status>(
        [&](auto on_done) { control_plane_.update_array(mutate, on_done); });
    const TimePoint start_time = reactor_.get_time();
    if (!versions.get_need() || start_time >= deadline) {
      co_return status;
    }
    status = co_await meet_need(versions, deadline);
    if (status.ok()) {
      continue;
    }
    // Hosts get at least as much time as the attempt has held their writes.
    const Duration delay = std::min(reactor_.get_time() - start_time, max_barrier_hold_duration) +
                           1ns * (reactor_.generate_id() % interval.count());
    if (!absl::IsUnavailable(status) || reactor_.get_time() + delay >= deadline) {
      co_return status;
    }
    co_await condition_.sleep_for(delay);
    interval = std::min(2 * interval, max_attempt_interval);
  }
}

Task<Status> VersionUpdates::meet_need(VersionSource& versions, TimePoint deadline) {
  const VersionSource::Need need = versions.get_need().value();
  StatusOr<Requests> requests = split_by_owner(need);
  if (!requests.ok()) {
    co_return requests.status();
  }
  if (need.version_ids.empty()) {
    auto attempt = co_await run_attempt(*std::move(requests), need.settled_attempt_id);
    if (!attempt.ok()) {
      co_return attempt.status();
    }
    versions.record_attempt(*std::move(attempt));
    co_return Status();
  }
  const auto replies =
      co_await run_step(*requests, wire::VersionRequest::WAIT_UNTIL_STORED, deadline);
  if (replies.ok()) {
    versions.record_stored_versions(need);
    co_return Status();
  }
  // The mutation finds out whether the version or its volume has been deleted meanwhile.
  co_return absl::UnavailableError(absl::IsDeadlineExceeded(replies.status())
                                       ? std::string(destage_wait_message)
                                       : std::string(get_message(replies.status())));
}

Task<StatusOr<VersionSource::Attempt>> VersionUpdates::run_attempt(Requests requests,
                                                                   AttemptId settled_id) {
  const AttemptId attempt_id = generate_attempt_id(settled_id);
  for (wire::VersionRequest& request : requests) {
    request.set_attempt_id(attempt_id);
  }
  const TimePoint deadline = reactor_.get_time() + max_barrier_hold_duration;
  StatusOr<Replies> replies =
      co_await run_step(requests, wire::VersionRequest::APPEND_BARRIERS, deadline);
  if (replies.ok()) {
    replies = co_await run_step(requests, wire::VersionRequest::RELEASE_BARRIERS,
                                reactor_.get_time() + max_barrier_hold_duration);
  } else {
    for (wire::VersionRequest& request : requests) {
      request.set_generation(0);
    }
    const auto abandoned =
        co_await run_step(requests, wire::VersionRequest::ABANDON_BARRIERS, TimePoint::min());
    abandoned.IgnoreError();
  }
  if (replies.ok()) {
    co_return merge_confirmations(requests, *replies);
  }
  log_info("snapshot attempt {:x} is abandoned: {}", attempt_id, get_message(replies.status()));
  co_return absl::IsDeadlineExceeded(replies.status())
      ? absl::UnavailableError("a volume did not commit its barrier in time")
      : replies.status();
}

StatusOr<VersionUpdates::Requests> VersionUpdates::split_by_owner(
    const VersionSource::Need& need) const {
  const ArrayState& state = store_.get_state();
  Requests requests;
  for (size_t index = 0; index < need.volume_ids.size(); ++index) {
    const VolumeState& volume = state.volumes.at(need.volume_ids[index]);
    if (!volume.is_established() || volume.is_held_by(0)) {
      return make_error(StatusCode::kUnavailable, "volume '{}' is offline", volume.config->name());
    }
    wire::VersionRequest& request = requests[volume.is_held_by(boot_id_) ? local_index : 0];
    request.set_generation(state.generation);
    request.add_volume_ids(need.volume_ids[index]);
    if (!need.version_ids.empty()) {
      request.add_version_ids(need.version_ids[index]);
    }
  }
  return requests;
}

Task<StatusOr<VersionUpdates::Replies>> VersionUpdates::run_step(Requests& requests,
                                                                 wire::VersionRequest::Step step,
                                                                 TimePoint deadline) {
  struct Progress {
    size_t remaining_count = 0;
    Status status;
    Replies replies;
  };
  // A reply can arrive after the step has ended.
  const auto progress = std::make_shared<Progress>();
  for (size_t owner = 0; owner < requests.size(); ++owner) {
    requests[owner].set_step(step);
    if (!requests[owner].volume_ids().empty()) {
      ++progress->remaining_count;
      exchange_.send_request(owner == local_index, requests[owner],
                             [this, progress, owner](wire::VersionReply reply) {
                               --progress->remaining_count;
                               progress->status.Update(get_reply_status(reply));
                               progress->replies[owner] = std::move(reply);
                               condition_.notify();
                             });
    }
  }
  const auto timer = reactor_.create_timer([this, progress] {
    progress->status.Update(absl::DeadlineExceededError("an owner has not answered"));
    condition_.notify();
  });
  timer->start(std::max(deadline, reactor_.get_time()) - reactor_.get_time());
  const auto has_ended = [&] { return progress->remaining_count == 0 || !progress->status.ok(); };
  co_await condition_.wait_until(has_ended);
  if (!progress->status.ok()) {
    co_return progress->status;
  }
  co_return progress->replies;
}

AttemptId VersionUpdates::generate_attempt_id(AttemptId settled_id) {
  const uint64_t sequence = (std::max(last_attempt_id_, settled_id) >> attempt_id_random_bits) + 1;
  last_attempt_id_ =
      sequence << attempt_id_random_bits | reactor_.generate_id() >> (64 - attempt_id_random_bits);
  return last_attempt_id_;
}

}  // namespace dyad
