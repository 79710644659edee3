#include "controller/datapath/mirror/mirror_link.h"

namespace dyad {
namespace {

// The record and forwarding windows of a correct partner allow a third of this.
constexpr size_t max_unsent_bytes = 16 * size_t{max_transfer_bytes};
// It makes a probe larger than a jumbo frame. Every release ignores it.
constexpr std::array<std::byte, 9000> probe_padding{};

void assign_flag(uint64_t& flags, uint64_t flag, bool is_set) {
  flags = is_set ? flags | flag : flags & ~flag;
}

}  // namespace

MirrorLink::MirrorLink(Reactor& reactor, DetachedChannel channel, SessionId session_id,
                       FrameAllocator& frames, LinkGauge& gauge, DeferredCall& on_activity,
                       MirrorLinkHandler& handler)
    : reactor_(reactor),
      channel_(Channel::adopt(reactor, std::move(channel), *this)),
      session_id_(session_id),
      frames_(frames),
      gauge_(gauge),
      on_activity_(on_activity),
      handler_(handler) {
  watch_partner();
}

// An owner does not slow down for a joiner whose link may yet be found too slow. Nor do records
// yield to the queue of large forwarded requests, which cannot be split and which wait for them.
bool MirrorLink::request_live_send() {
  const bool can_send = windows_.can_send_live(is_proven_ && is_congested() &&
                                               reactor_.get_time() >= large_message_expiry_time_);
  is_holding_live_record_ |= !can_send;
  return can_send && get_credit_count() > 0;
}

void MirrorLink::send_live_record(const RecordDescriptor& descriptor, Bytes data) {
  windows_.record_send(/*is_backlog=*/false, reactor_.get_time());
  send_record(MirrorMessage::live_record, descriptor, data);
}

void MirrorLink::send_backlog_record(const RecordDescriptor& descriptor, Bytes data) {
  ++sent_backlog_count_;
  windows_.record_send(/*is_backlog=*/true, reactor_.get_time());
  send_record(MirrorMessage::backlog_record, descriptor, data);
}

// The frame's checksum follows from the record's, so the partner also detects a corrupt cache page.
void MirrorLink::send_record(MirrorMessage type, const RecordDescriptor& descriptor, Bytes data) {
  if (data.empty()) {
    send(type, descriptor);
    return;
  }
  channel_->send_sectors(static_cast<uint16_t>(type), view_struct(descriptor), data,
                         descriptor.argument);
  note_sent_payload(data);
}

uint64_t MirrorLink::request_probe() {
  has_unwatched_traffic_ = true;
  return local_.probe_sequence = sent_.probe_sequence + 1;
}

bool MirrorLink::does_partner_need_space() const {
  return (remote_.needs_space & cache_space_flag) != 0;
}

bool MirrorLink::does_partner_need_journal_space() const {
  return (remote_.needs_space & journal_space_flag) != 0;
}

void MirrorLink::set_needs_journal_space(bool needs_journal_space) {
  assign_flag(local_.needs_space, journal_space_flag, needs_journal_space);
}

void MirrorLink::send_progress() {
  if (has_held_live_record_ && !is_holding_live_record_) {
    on_activity_.schedule();  // Writes may start again.
  }
  has_held_live_record_ = std::exchange(is_holding_live_record_, false);
  local_.granted_record_count = local_.received_record_count + frames_.get_mirror_reserve();
  assign_flag(local_.needs_space, cache_space_flag, frames_.is_exhausted());
  const bool is_due = std::exchange(is_progress_due_, false);
  if (is_due || local_ != sent_) {
    const bool is_padded = is_due && !is_proven_ && local_.probe_sequence != sent_.probe_sequence;
    channel_->send_message(static_cast<uint16_t>(MirrorMessage::link_progress), view_struct(local_),
                           is_padded ? Bytes(probe_padding) : Bytes());
    sent_ = local_;
  }
  DEBUG_ONLY(check_invariants());
}

void MirrorLink::check_invariants() const {
  windows_.check_invariants();
  DCHECK_LE(remote_.received_record_count, windows_.get_sent_count());
  DCHECK_LE(windows_.get_sent_count(), remote_.granted_record_count);
  DCHECK_LE(local_.received_record_count, sent_.granted_record_count);
  DCHECK_LE(remote_.answered_probe_sequence, sent_.probe_sequence);
}

void MirrorLink::watch_partner() {
  if (!gauge_.probe.is_pending()) {
    if (is_proven_ && !has_unwatched_traffic_) {
      gauge_.probe.reset();
      return;
    }
    watched_probe_sequence_ = request_probe();
    has_unwatched_traffic_ = false;
    gauge_.probe.start_probe(reactor_.get_time());
  }
  // An unanswered probe is repeated: a later segment lets TCP detect a loss without its timeout.
  is_progress_due_ = true;
  on_activity_.schedule();
}

void MirrorLink::mark_proven() {
  is_proven_ = true;
  on_activity_.schedule();
}

Status MirrorLink::on_message(uint16_t type, Bytes body) {
  if (channel_->get_unsent_bytes() > max_unsent_bytes) {
    return make_input_error("the partner does not read its replies: unsent_bytes={}",
                            channel_->get_unsent_bytes());
  }
  on_activity_.schedule();
  note_message_size(body.size());
  const auto message = static_cast<MirrorMessage>(type);
  if (message == MirrorMessage::link_progress) {
    return receive_progress(body);
  }
  if (message == MirrorMessage::live_record || message == MirrorMessage::backlog_record) {
    if (++local_.received_record_count > sent_.granted_record_count) {
      return make_input_error("the partner exceeded granted_record_count={}",
                              sent_.granted_record_count);
    }
    frames_.draw_from_mirror_reserve();
  }
  return handler_.on_mirror_message(message, body);
}

Status MirrorLink::receive_progress(Bytes body) {
  const auto progress = take_struct<LinkProgress>(body);
  if (!progress || progress->received_record_count > windows_.get_sent_count() ||
      progress->granted_record_count < remote_.granted_record_count ||
      progress->answered_probe_sequence > sent_.probe_sequence) {
    return make_input_error("link_progress is truncated or counts messages that were not sent");
  }
  remote_ = *progress;
  windows_.record_receipt(remote_.received_record_count, reactor_.get_time());
  local_.answered_probe_sequence = remote_.probe_sequence;
  if (gauge_.probe.is_pending() && is_probe_answered(watched_probe_sequence_)) {
    gauge_.probe.finish_probe(reactor_.get_time());
    gauge_.probed_session_id = session_id_;
  }
  return {};
}

}  // namespace dyad
