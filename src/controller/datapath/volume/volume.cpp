#include "controller/datapath/volume/volume.h"

namespace dyad {
namespace {

// A request waits in at most one queue, since a retry keeps its turn only in the one that sent it
// back. So the partner forwards at once, and the many ranges of a deallocate are exempt.
bool is_limited(const IoRequest& request, VolumeRole role) {
  return role == VolumeRole::owner && request.operation != IoOperation::zero &&
         !is_reservation_operation(request.operation);
}

}  // namespace

Volume::Volume(ShardContext& shard, const VolumeAssignment& assignment,
               Callback<void(Volume&)> request_poll)
    : shard_(shard),
      request_poll_(std::move(request_poll)),
      log_(shard.cache, assignment.target.volume_id, assignment.volume_index) {}

void Volume::apply_assignment(VolumeAssignment assignment) {
  const bool is_new_epoch = assignment.target.epoch != get_epoch();
  const bool is_new_history = assignment.record.epoch_starts != assignment_.record.epoch_starts;
  if (is_new_epoch) {
    end_role();
  }
  assignment_ = std::move(assignment);

  if (owner_ == nullptr && takeover_ == nullptr) {
    if (is_new_history) {
      discard_void_records(log_, assignment_, shard_.cache.file.get_identity().cache_id);
    }
    log_.release_through(assignment_.checkpoint_lsn);
  }
  assume_role();
  apply_policy();
  request_poll_(*this);
}

void Volume::end_role() {
  if (owner_ != nullptr) {
    owner_->abandon_requests();
  }
  owner_.reset();
  takeover_.reset();
  receiver_.reset();
}

void Volume::begin_deletion() {
  abandon_requests(IoStatus::no_such_volume);
  end_role();
  log_.release_deleted_volume();
}

void Volume::assume_role() {
  is_role_pending_ = owner_ == nullptr && takeover_ == nullptr && !receiver_ && log_.is_releasing();
  if (is_role_pending_) {
    return;
  }
  const auto on_progress = [this] { request_poll_(*this); };
  if (owner_ != nullptr) {
    owner_->update_mode();
  } else if (assignment_.role == VolumeRole::owner && assignment_.is_established()) {
    auto journal = takeover_ != nullptr
                       ? takeover_->finish()
                       : std::make_unique<VolumeJournal>(shard_, log_, assignment_, on_progress);
    takeover_.reset();
    owner_ = std::make_unique<VolumeOwner>(shard_, log_, assignment_, queued_writes_,
                                           std::move(journal), on_progress);
  } else if (assignment_.role == VolumeRole::owner && takeover_ == nullptr) {
    takeover_ = std::make_unique<VolumeTakeover>(shard_, log_, assignment_, on_progress);
  } else if (assignment_.role == VolumeRole::partner && assignment_.can_attach() && !receiver_ &&
             shard_.link != nullptr) {
    receiver_.emplace(*shard_.link, log_, shard_.scrub_timer, get_epoch(), assignment_.record.mode);
  }
}

void Volume::apply_policy() {
  if (shard_.link != nullptr) {
    shard_.link->set_backlog_window(assignment_.policy.resync_window_record_count);
  }
  const bool has_limits = assignment_.policy.limits != RateLimits();
  if (has_limits && limiter_ == nullptr) {
    limiter_ = std::make_unique<RateLimiter>(shard_.reactor,
                                             [this](IoRequest& request) { add_to_queue(request); });
  }
  if (limiter_ != nullptr) {
    limiter_->set_limits(assignment_.policy.limits);
  }
  if (!has_limits) {
    limiter_.reset();
  }
}

void Volume::detach_link() {
  attach_.reset();
  receiver_.reset();
  if (owner_ != nullptr && owner_->get_sender() != nullptr) {
    owner_->get_sender()->detach_link();
    owner_->commit_writes();  // An eviction relies on commit_lsn standing still from here on.
  }
}

void Volume::abandon_requests(IoStatus status) {
  if (limiter_ != nullptr) {
    limiter_->abandon_requests(status);
  }
  complete_requests(queued_reads_, status);
  complete_requests(queued_writes_, status);
  complete_requests(queued_reservation_commands_, status);
  if (owner_ != nullptr) {
    owner_->abandon_requests();
  }
}

void Volume::enqueue_request(IoRequest& request) {
  const uint64_t size_bytes = assignment_.target.size_bytes;
  const bool has_range = !is_reservation_operation(request.operation);
  if ((request.offset_bytes > size_bytes ||
       request.length_bytes > size_bytes - request.offset_bytes) &&
      has_range) {
    complete_request(request, IoStatus::out_of_range);
  } else if (owner_ != nullptr && assignment_.policy.revocations.is_revoked(request)) {
    complete_request(request, IoStatus::revoked);
  } else if (limiter_ != nullptr && is_limited(request, assignment_.role)) {
    limiter_->submit_request(request);
  } else {
    add_to_queue(request);
  }
}

void Volume::add_to_queue(IoRequest& request) {
  shard_.cache.index.prefetch(request.volume_id, request.offset_bytes / page_bytes);
  if (request.operation == IoOperation::read ||
      request.operation == IoOperation::report_reservations) {
    queued_reads_.push_back(request);
  } else if (request.operation == IoOperation::change_reservations) {
    queued_reservation_commands_.push_back(request);
  } else {
    shard_.seniority.enqueue_write(queued_writes_, request);
  }
  request_poll_(*this);
}

void Volume::list_reads(Prefetcher& prefetcher) const {
  const IoRequest* read = owner_ != nullptr ? queued_reads_.front() : nullptr;
  while (read != nullptr &&
         prefetcher.add_read(read->volume_id, read->offset_bytes, read->length_bytes)) {
    read = read->progress.next;
  }
}

Status Volume::route_requests(Forwarder& forwarder) {
  if (is_role_pending_) {
    assume_role();
  }
  if (owner_ != nullptr) {
    RETURN_IF_ERROR(accept_attach());
    owner_->commit_writes();
    owner_->resume_queued_reads();
    while (!queued_reads_.empty() && owner_->is_accepting_requests()) {
      owner_->start_read(queued_reads_.pop_front());
    }
  } else if (assignment_.role != VolumeRole::owner && (!attach_ || attach_->epoch <= get_epoch())) {
    route_to_partner(queued_reservation_commands_, forwarder);
    route_to_partner(queued_reads_, forwarder);
    route_to_partner(queued_writes_, forwarder);
  }
  return {};
}

Status Volume::accept_attach() {
  if (!attach_ || attach_->epoch != get_epoch() || !assignment_.can_attach() ||
      assignment_.session_id != shard_.link->get_session_id()) {
    return {};
  }
  return owner_->attach_partner(std::exchange(attach_, std::nullopt)->lsn);
}

void Volume::route_to_partner(RequestList& requests, Forwarder& forwarder) {
  while (!requests.empty()) {
    if (assignment_.role == VolumeRole::none || requests.front()->progress.is_from_partner) {
      complete_request(requests.pop_front(), IoStatus::path_unavailable);
    } else if (forwarder.can_forward(*requests.front())) {
      forwarder.forward_request(requests.pop_front());
    } else {
      return;
    }
  }
}

const IoRequest* Volume::get_admissible_write() const {
  return owner_ != nullptr && owner_->is_accepting_requests() ? queued_writes_.front() : nullptr;
}

void Volume::expire_requests(TimePoint now) {
  for (RequestList* requests : {&queued_reads_, &queued_reservation_commands_}) {
    while (!requests->empty() && has_expired(*requests->front(), now)) {
      complete_request(requests->pop_front(), IoStatus::busy);
    }
  }
  // Retries leave the writes unordered. Scanning a long queue in every tick would slow its drain.
  if (now < next_expiry_scan_time_) {
    return;
  }
  next_expiry_scan_time_ = now + std::min<Duration>(queued_writes_.size() * 10us, 40ms);
  for (IoRequest* next = queued_writes_.front(); next != nullptr;) {
    IoRequest& request = *std::exchange(next, next->progress.next);
    if (has_expired(request, now)) {
      shard_.seniority.remember_write(request);
      complete_request(queued_writes_.erase(request), IoStatus::busy);
    }
  }
}

bool Volume::poll() {
  if (owner_ != nullptr) {
    owner_->execute_reservation_commands(queued_reservation_commands_);
  }
  bool has_work =
      !queued_reads_.empty() || !queued_writes_.empty() || !queued_reservation_commands_.empty();
  if (receiver_) {
    receiver_->send_ack();
  }
  has_work |= takeover_ != nullptr && takeover_->poll();
  has_work |= owner_ != nullptr && owner_->poll();
  return has_work || is_role_pending_;
}

Milestone Volume::get_milestone() const {
  if (takeover_ != nullptr) {
    return takeover_->get_milestone();
  }
  return owner_ != nullptr ? owner_->get_milestone() : Milestone::none;
}

VolumeProgress Volume::get_progress() const {
  const bool has_patterns = log_.get_last_pattern_lsn() > log_.get_checkpoint_lsn();
  return {.volume_id = log_.get_volume_id(),
          .milestone = get_milestone(),
          .commit_lsn = takeover_ != nullptr ? takeover_->get_commit_lsn() : log_.get_commit_lsn(),
          .last_lsn = log_.get_last_lsn(),
          .is_cache_damaged = log_.is_damaged(),
          .damaged_journal_lsn = takeover_ != nullptr ? takeover_->get_damaged_lsn() : 0,
          .record_format_level =
              std::max({assignment_.policy.format_level, assignment_.record.get_format_level(),
                        has_patterns ? get_feature_level(Feature::pattern_records) : 0})};
}

}  // namespace dyad
