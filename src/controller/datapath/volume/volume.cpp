#include "controller/datapath/volume/volume.h"

#include "common/base/volume_scope.h"
#include "controller/datapath/volume/record_builder.h"

namespace dyad {
namespace {

constexpr Duration quarantine_duration = 10min;

bool is_within_volume(const IoRequest& request, uint64_t size_bytes) {
  if (request.operation == IoOperation::report_ranges) {
    return request.offset_bytes < request.query.end_offset_bytes &&
           request.query.end_offset_bytes <= size_bytes;
  }
  return is_reservation_operation(request.operation) ||
         (request.offset_bytes <= size_bytes &&
          request.length_bytes <= size_bytes - request.offset_bytes);
}

}  // namespace

Volume::Volume(ShardContext& shard, ShardStorage& shard_storage, const VolumeAssignment& assignment,
               Callback<void(Volume&)> request_poll)
    : shard_(shard),
      shard_storage_(shard_storage),
      request_poll_(std::move(request_poll)),
      log_(shard.cache, assignment.target.volume_id, assignment.volume_index) {
  log_.find_original_data = std::bind_front(&Volume::find_original_data, this);
  if (std::ranges::count(shard.options.quarantined_volume_ids, log_.get_volume_id()) == 0) {
    return;
  }
  log_error(
      "volume {}: this controller keeps crashing or hanging on it, and will neither own nor mirror "
      "it for {} minutes",
      log_.get_volume_id(), quarantine_duration / 1min);
  quarantine_timer_ = shard.reactor.create_timer([this] {
    is_role_pending_ = true;
    request_poll_(*this);
    quarantine_timer_.reset();
  });
  quarantine_timer_->start(quarantine_duration);
}

void Volume::apply_assignment(VolumeAssignment assignment) {
  const VolumeScope scope(log_.get_volume_id());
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
    // A handover has committed the inherited records. An eviction can read commit_lsn before the
    // role begins.
    if (assignment_.role == VolumeRole::owner && assignment_.is_established()) {
      log_.commit_through(assignment_.get_inherited_lsn());
    }
  }
  assume_role();
  if (owner_ != nullptr && owner_->is_restoring()) {
    interrupt_started_write();
  }
  apply_policy();
  request_poll_(*this);
}

void Volume::end_role() {
  if (owner_ != nullptr) {
    owner_->abandon_requests(AbandonScope::all);
  }
  interrupt_started_write();
  requeue_offered_writes();
  queue_.interrupt_partly_written_requests();
  owner_.reset();
  takeover_.reset();
  storage_.reset();
  receiver_.reset();
}

void Volume::interrupt_started_write() {
  if (queue_.has_started_write()) {
    complete_request(queue_.take_first(RequestClass::large_write), IoStatus::busy);
  }
}

void Volume::begin_deletion() {
  end_role();
  abandon_requests(IoStatus::no_such_volume);
  log_.release_deleted_volume();
}

void Volume::assume_role() {
  is_role_pending_ = owner_ == nullptr && takeover_ == nullptr && !receiver_ && log_.is_releasing();
  if (is_role_pending_ || is_quarantined()) {
    return;
  }
  const auto on_progress = [this] { request_poll_(*this); };
  if (assignment_.role == VolumeRole::owner && storage_ == nullptr) {
    storage_ = shard_storage_.open_volume(log_, assignment_, on_progress);
  }
  if (owner_ != nullptr) {
    owner_->update_mode();
  } else if (assignment_.role == VolumeRole::owner && assignment_.is_established()) {
    auto journal = takeover_ != nullptr
                       ? takeover_->finish()
                       : std::make_unique<VolumeJournal>(*storage_, log_, assignment_);
    takeover_.reset();
    owner_ = std::make_unique<VolumeOwner>(shard_, *storage_, log_, assignment_, offered_writes_,
                                           std::move(journal), on_progress);
  } else if (assignment_.role == VolumeRole::owner && takeover_ == nullptr) {
    takeover_ = std::make_unique<VolumeTakeover>(shard_, *storage_, log_, assignment_, on_progress);
  } else if (assignment_.role == VolumeRole::partner && assignment_.can_attach() && !receiver_ &&
             shard_.link != nullptr) {
    discard_unlisted_records(log_, assignment_.record, shard_.cache.file.get_identity().cache_id);
    is_role_pending_ = log_.is_releasing();
    if (!is_role_pending_) {
      receiver_.emplace(*shard_.link, log_, shard_.scrub_timer, get_epoch(),
                        assignment_.record.mode);
    }
  }
}

void Volume::apply_policy() {
  if (shard_.link != nullptr) {
    shard_.link->set_backlog_share(assignment_.policy.resync_window_record_count,
                                   assignment_.policy.may_resync_window_grow);
  }
  if (std::exchange(limits_, assignment_.policy.limits) == assignment_.policy.limits) {
    return;
  }
  limiter_.reset();
  if (limits_ != RateLimits()) {
    limiter_.emplace(limits_.operations_per_second, limits_.bytes_per_second);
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
  requeue_offered_writes();
  queue_.abandon_requests(status);
  complete_requests(queued_reservation_commands_, status);
  if (owner_ != nullptr) {
    owner_->abandon_requests(AbandonScope::retryable_elsewhere);
  }
}

void Volume::enqueue_request(IoRequest& request) {
  if (!is_within_volume(request, assignment_.target.size_bytes)) {
    complete_request(request, IoStatus::out_of_range);
  } else if (owner_ != nullptr && assignment_.policy.revocations.is_revoked(request)) {
    complete_request(request, IoStatus::revoked);
  } else if (request.operation == IoOperation::change_reservations) {
    queued_reservation_commands_.push_back(request);
    request_poll_(*this);
  } else {
    shard_.cache.index.prefetch(request.volume_id, request.offset_bytes / page_bytes);
    queue_.add_request(request);
    request_poll_(*this);
  }
}

void Volume::list_reads(Prefetcher& prefetcher) const {
  const RequestList& small_reads = queue_.get_requests(RequestClass::small_read);
  const RequestList& reads =
      small_reads.empty() ? queue_.get_requests(RequestClass::large_read) : small_reads;
  const IoRequest* read = owner_ != nullptr && !limiter_ ? reads.front() : nullptr;
  while (read != nullptr &&
         prefetcher.add_read(read->volume_id, read->offset_bytes, read->length_bytes)) {
    read = read->progress.next;
  }
}

Status Volume::route_requests(Forwarder& forwarder) {
  const VolumeScope scope(log_.get_volume_id());
  if (is_role_pending_) {
    assume_role();
  }
  requeue_offered_writes();
  if (owner_ != nullptr) {
    RETURN_IF_ERROR(accept_attach());
    owner_->commit_writes();
    if (BarrierGate* gate = owner_->get_barrier_gate()) {
      gate->poll();
    }
  } else if (is_forwarding()) {
    route_to_partner(queued_reservation_commands_, forwarder);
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
    if (!may_forward(*requests.front())) {
      complete_request(requests.pop_front(), IoStatus::path_unavailable);
    } else if (const TimePoint now = shard_.reactor.get_time();
               forwarder.can_forward(*requests.front(), now)) {
      forwarder.forward_request(requests.pop_front(), assignment_, now);
    } else {
      return;
    }
  }
}

// Requests wait if an attach has announced that this controller is the next owner.
bool Volume::is_forwarding() const {
  return assignment_.role != VolumeRole::owner && (!attach_ || attach_->epoch <= get_epoch());
}

RequestClassMask Volume::get_startable_classes() const {
  RequestClassMask classes = queue_.get_waiting_classes();
  if (owner_ != nullptr && !shard_.cache.file.get_header().accepts_writes()) {
    classes &= read_classes;  // Safety rule 11.
  }
  if (owner_ != nullptr && owner_->is_holding_writes()) {
    classes &= read_classes;  // Rule S11.
  }
  if (owner_ != nullptr && owner_->has_pending_reservation_change()) {
    classes &= ~make_class_mask(RequestClass::reservation_report);
  }
  if (classes == 0 || (owner_ != nullptr ? owner_->is_accepting_requests() : is_forwarding())) {
    return classes;
  }
  const bool can_finish_write = queue_.has_started_write() && owner_->can_add_records();
  return can_finish_write ? classes & make_class_mask(RequestClass::large_write) : 0;
}

Admission Volume::offer_write(IoRequest& request, const WriteGrant& grant) {
  offered_writes_.insert_after(nullptr, request);
  const Admission admission = owner_->admit_write(grant);
  if (admission == Admission::started || admission == Admission::started_slice) {
    queue_.interrupt_overtaken_writes(request);
  }
  requeue_offered_writes();
  return admission;
}

void Volume::requeue_offered_writes() {
  while (!offered_writes_.empty()) {
    IoRequest& request = offered_writes_.pop_front();
    leave_window(request, false);
    queue_.restore_first(request);
  }
}

// A write stays in the queue until its last slice has started.
Bytes Volume::find_original_data(const RecordDescriptor& descriptor) const {
  const Bytes data = owner_ != nullptr ? owner_->find_uncommitted_data(descriptor) : Bytes();
  return data.empty() && queue_.has_started_write()
             ? find_record_data(*queue_.get_requests(RequestClass::large_write).front(), descriptor)
             : data;
}

void Volume::expire_requests(TimePoint now) {
  RequestList& commands = queued_reservation_commands_;
  while (!commands.empty() && has_expired(*commands.front(), now)) {
    complete_request(commands.pop_front(), IoStatus::aborted);
  }
  queue_.expire_requests(now);
}

bool Volume::poll() {
  const VolumeScope scope(log_.get_volume_id());
  if (owner_ != nullptr) {
    owner_->execute_reservation_commands(queued_reservation_commands_);
  }
  bool has_work = queue_.get_waiting_classes() != 0 || !queued_reservation_commands_.empty();
  if (receiver_) {
    receiver_->send_ack();
  }
  has_work |= takeover_ != nullptr && takeover_->poll();
  has_work |= owner_ != nullptr && owner_->poll();
  DEBUG_ONLY(check_invariants());
  return has_work || is_role_pending_;
}

void Volume::check_invariants() const {
  DCHECK(owner_ == nullptr || takeover_ == nullptr);
  DCHECK_EQ(storage_ != nullptr, owner_ != nullptr || takeover_ != nullptr);
  DCHECK(!receiver_ || (owner_ == nullptr && takeover_ == nullptr));
  DCHECK(owner_ != nullptr || !queue_.has_started_write());
  log_.check_invariants();
  queue_.check_invariants();
  if (owner_ != nullptr) {
    owner_->check_invariants();
  }
}

Milestone Volume::get_milestone() const {
  if (is_quarantined() && assignment_.role == VolumeRole::owner) {
    return Milestone::recovery_failed;
  }
  if (takeover_ != nullptr) {
    return takeover_->get_milestone();
  }
  const Milestone milestone = owner_ != nullptr ? owner_->get_milestone() : Milestone::none;
  return (milestone == Milestone::drained || milestone == Milestone::copied) &&
                 queue_.has_started_write()
             ? Milestone::none
             : milestone;
}

VolumeProgress Volume::get_progress() const {
  const RecoveryRecord& record = assignment_.record;
  VolumeProgress progress{
      .volume_id = log_.get_volume_id(),
      .milestone = get_milestone(),
      .commit_lsn = takeover_ != nullptr ? takeover_->get_commit_lsn() : log_.get_commit_lsn(),
      .last_lsn = log_.get_last_lsn(),
      .is_cache_damaged = log_.is_damaged(),
      .damaged_journal_lsn = takeover_ != nullptr ? takeover_->get_damaged_lsn() : 0,
      .record_format_level = std::max(assignment_.policy.format_level, record.get_format_level()),
      .can_enable_home_map =
          owner_ != nullptr && assignment_.home_format.map_state == HomeMapState::allocated};
  if (takeover_ != nullptr || owner_ != nullptr) {
    progress.is_journaling_to_pool =
        (owner_ != nullptr ? owner_->get_journal() : takeover_->get_journal()).is_in_pool();
  }
  if (owner_ != nullptr) {
    progress.conversion = owner_->get_conversion_progress();
  }
  return progress;
}

bool Volume::may_replay(Epoch epoch, Lsn first_lsn, Lsn last_lsn) const {
  const RecoveryRecord& record = assignment_.record;
  // Within the established epoch, release 1.3.0 can lower journal_start_lsn.
  const Lsn start_lsn = epoch == record.get_established_epoch() ? 0 : record.journal_start_lsn;
  const Lsn first_live_lsn = std::max({first_lsn, log_.get_checkpoint_lsn() + 1, start_lsn});
  return first_live_lsn <= last_lsn && !record.is_cut_off(epoch, first_live_lsn);
}

}  // namespace dyad
