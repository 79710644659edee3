#include "controller/failover/version_exchange.h"

#include <algorithm>

#include "common/config/store_config.h"

namespace dyad {
namespace {

using Step = wire::VersionRequest;

// Of each kind: sent to the partner, holding for the partner, and waiting for destage.
constexpr size_t max_open_request_count = 256;
// It exceeds every command's timeout.
constexpr Duration orphaned_attempt_age = 15s;

wire::VersionReply make_reply(const Status& status) {
  wire::VersionReply reply;
  reply.set_status_code(static_cast<uint32_t>(status.code()));
  reply.set_error(std::string(get_message(status)));
  return reply;
}

BarrierRequest make_barrier_request(const wire::VersionRequest& request) {
  return {.attempt_id = request.attempt_id(),
          .volume_ids = {request.volume_ids().begin(), request.volume_ids().end()}};
}

Status validate_version_request(const wire::VersionRequest& request) {
  const auto& ids = request.volume_ids();
  const bool is_wait = request.step() == Step::WAIT_UNTIL_STORED;
  if (!Step::Step_IsValid(request.step()) || ids.empty() ||
      std::cmp_greater(ids.size(), max_volume_count) ||
      std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end() ||
      (is_wait ? request.version_ids_size() != ids.size() : request.attempt_id() == 0)) {
    return make_input_error("invalid version request: step={} attempt_id={} volume_count={}",
                            static_cast<int>(request.step()), request.attempt_id(), ids.size());
  }
  return {};
}

}  // namespace

Status get_reply_status(const wire::VersionReply& reply) {
  return {static_cast<StatusCode>(reply.status_code()), reply.error()};
}

void VersionExchange::follow_session(MirrorSession* session) {
  session = session != nullptr && session->is_open() ? session : nullptr;
  if (std::exchange(session_, session) == session) {
    return;
  }
  if (session != nullptr) {
    session->set_version_handler(std::bind_front(&VersionExchange::receive_message, this));
  }
  for (const auto& [attempt_id, request] : std::exchange(partner_holds_, {})) {
    shards_.abandon_barriers(request);
  }
  for (auto& [request_id, on_reply] : std::exchange(sent_requests_, {})) {
    on_reply(make_reply(absl::UnavailableError("the mirror session has ended")));
  }
}

void VersionExchange::send_request(bool is_local, const wire::VersionRequest& request,
                                   VersionReplyHandler on_reply) {
  if (is_local) {
    serve_request(request, std::move(on_reply));
  } else if (session_ == nullptr || sent_requests_.size() >= max_open_request_count) {
    on_reply(make_reply(absl::UnavailableError("the partner owns a volume, and is unreachable")));
  } else {
    wire::VersionMessage message;
    message.set_request_id(++last_request_id_);
    *message.mutable_request() = request;
    sent_requests_[message.request_id()] = std::move(on_reply);
    session_->send_version_message(message);
  }
}

Status VersionExchange::receive_message(const wire::VersionMessage& message) {
  if (!message.has_request()) {
    auto sent = sent_requests_.extract(message.request_id());
    if (!sent || !message.has_reply()) {
      return make_input_error("unexpected version reply: request_id={}", message.request_id());
    }
    sent.mapped()(message.reply());
    return {};
  }
  const wire::VersionRequest& request = message.request();
  RETURN_IF_ERROR(validate_version_request(request));
  if (request.step() != Step::APPEND_BARRIERS) {
    partner_holds_.erase(request.attempt_id());
  } else if (partner_holds_.size() < max_open_request_count) {
    partner_holds_[request.attempt_id()] = make_barrier_request(request);
  }
  serve_request(request, [this, session_id = session_->get_peer().session_id,
                          request_id = message.request_id()](wire::VersionReply reply) {
    if (session_ != nullptr && session_->get_peer().session_id == session_id) {
      wire::VersionMessage answer;
      answer.set_request_id(request_id);
      *answer.mutable_reply() = std::move(reply);
      session_->send_version_message(answer);
    }
  });
  return {};
}

// A barrier must follow every restore that its requester has seen, and a wait the publication of
// its version.
Status VersionExchange::check_request(const wire::VersionRequest& request) const {
  if (request.generation() > assigned_generation_) {
    return make_error(StatusCode::kUnavailable, "a volume's owner has not reached generation {}",
                      request.generation());
  }
  if (request.step() == Step::WAIT_UNTIL_STORED &&
      waiting_request_count_ >= max_open_request_count) {
    return make_error(StatusCode::kUnavailable, "{}", destage_wait_message);
  }
  return {};
}

void VersionExchange::serve_request(const wire::VersionRequest& request,
                                    VersionReplyHandler on_reply) {
  if (const Status status = check_request(request); !status.ok()) {
    on_reply(make_reply(status));
  } else if (request.step() == Step::APPEND_BARRIERS) {
    shards_.append_barriers(
        make_barrier_request(request),
        [on_reply = std::move(on_reply)](const Status& end) mutable { on_reply(make_reply(end)); });
  } else if (request.step() == Step::RELEASE_BARRIERS) {
    release_barriers(make_barrier_request(request), std::move(on_reply));
  } else if (request.step() == Step::ABANDON_BARRIERS) {
    shards_.abandon_barriers(make_barrier_request(request));
    on_reply({});
  } else {
    wait_for_versions(request, std::move(on_reply));
  }
}

void VersionExchange::release_barriers(const BarrierRequest& request,
                                       VersionReplyHandler on_reply) {
  // A release that fails on one shard can still confirm on another.
  for (const VolumeId volume_id : request.volume_ids) {
    ConfirmedAttempt& attempt = confirmed_attempts_[volume_id];
    attempt = {.id = std::max(attempt.id, request.attempt_id),
               .time = attempt.id != 0 ? attempt.time : reactor_.get_time()};
  }
  shards_.release_barriers(
      request,
      [on_reply = std::move(on_reply)](const StatusOr<std::vector<FrozenVersion>>& frozen) mutable {
        wire::VersionReply reply = make_reply(frozen.status());
        for (const FrozenVersion& version : frozen.value_or(std::vector<FrozenVersion>())) {
          reply.add_epochs(version.epoch);
          reply.add_version_ids(version.version_id);
        }
        on_reply(std::move(reply));
      });
}

void VersionExchange::wait_for_versions(const wire::VersionRequest& request,
                                        VersionReplyHandler on_reply) {
  struct Progress {
    int remaining_count = 0;
    Status status;
    VersionReplyHandler on_reply;
  };
  const auto progress = std::make_shared<Progress>(
      Progress{.remaining_count = request.volume_ids_size(), .on_reply = std::move(on_reply)});
  ++waiting_request_count_;
  for (int index = 0; index < request.volume_ids_size(); ++index) {
    shards_.wait_for_version({.volume_id = request.volume_ids(index),
                              .version_id = request.version_ids(index),
                              .on_done = [this, progress](const Status& status) {
                                progress->status.Update(status);
                                if (--progress->remaining_count == 0) {
                                  --waiting_request_count_;
                                  progress->on_reply(make_reply(progress->status));
                                }
                              }});
  }
}

std::map<VolumeId, AttemptId> VersionExchange::list_orphaned_attempts(
    const wire::ArrayConfig& config) {
  std::map<VolumeId, AttemptId> attempt_ids;
  if (confirmed_attempts_.empty()) {
    return attempt_ids;
  }
  const auto attempts = std::exchange(confirmed_attempts_, {});
  for (const wire::VolumeConfig* volume : list_stored_volumes(config)) {
    const auto entry = attempts.find(volume->id());
    if (entry != attempts.end() && entry->second.id > volume->settled_attempt_id()) {
      confirmed_attempts_.insert(*entry);
      if (reactor_.get_time() - entry->second.time >= orphaned_attempt_age) {
        attempt_ids[volume->id()] = entry->second.id;
      }
    }
  }
  return attempt_ids;
}

}  // namespace dyad
