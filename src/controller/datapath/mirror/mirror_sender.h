#pragma once

#include <deque>

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/mirror/mirror_link.h"
#include "controller/datapath/mirror/record_scrubber.h"

namespace dyad {

enum class ResyncOrder : uint8_t { newest_first, oldest_first };

// The owner's side of one volume's mirroring, for one session (safety rule 9).
//
// Records above the commit_lsn of the moment of attachment form the live stream. The older ones
// that the partner lacks form the backlog, which can only shrink, so a resync ends under any load.
// The backlog's barriers precede both, so the partner frees no record across one (rule S11).
// Before it ends, the owner verifies its suspect copies of the rest, and awaits the repair of
// every record that it has found corrupt.
class MirrorSender {
 public:
  // The partner holds the log up to `partner_lsn`. In `mirrored` that must be all of it.
  MirrorSender(MirrorLink& link, VolumeLog& log, Timer& scrub_timer, Epoch epoch, VolumeMode mode,
               Lsn partner_lsn, ResyncOrder order);

  SessionId get_session_id() const { return session_id_; }
  // Returns null once the link has closed.
  MirrorLink* get_link() const { return link_; }
  void detach_link() { link_ = nullptr; }

  // From the end of the backlog on, a commit must wait for get_acknowledged_lsn.
  bool is_required_for_commit() const { return phase_ != Phase::resyncing; }
  Lsn get_acknowledged_lsn() const { return acknowledged_lsn_; }
  // Returns whether both caches hold every live committed record.
  bool is_in_sync() const { return phase_ == Phase::in_sync && !log_.has_corrupt_records(); }
  // Returns how many of the log's first `record_count` records the partner has not been sent.
  size_t count_unsent_records(size_t record_count) const;

  // Sends what the link has room for. Returns whether more is left.
  bool poll();
  // Tells the partner which records it may free.
  // Sends neither the log's last record nor a later one until release_records reaches its LSN.
  void withhold_last_record() { withheld_lsns_.push_back(log_.get_last_lsn()); }
  void release_records(Lsn last_lsn);
  void send_position();

  Status receive_ack(Lsn lsn, bool ends_resync);

  void check_invariants() const;

 private:
  enum class Phase : uint8_t { resyncing, awaiting_resync_ack, in_sync };

  CachedRecord* find_next_backlog_record() const;
  // These two return whether they have sent all.
  bool send_barriers();
  bool send_backlog();
  bool scrub_records();
  LogPosition get_position() const;

  MirrorLink* link_;
  VolumeLog& log_;
  const SessionId session_id_;
  const Epoch epoch_;
  const ResyncOrder order_;
  const Lsn partner_lsn_;
  const Lsn attach_lsn_;
  LogCursor live_;
  LogCursor backlog_;
  RecordScrubber scrubber_;
  Phase phase_;
  Lsn sent_barrier_lsn_ = partner_lsn_;
  Lsn sent_lsn_;
  Lsn acknowledged_lsn_;
  std::deque<Lsn> withheld_lsns_;  // Ascending, and uncommitted.
  LogPosition sent_position_;
};

}  // namespace dyad
