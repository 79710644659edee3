#pragma once

#include "controller/datapath/mirror/mirror_link.h"
#include "controller/datapath/mirror/record_scrubber.h"

namespace dyad {

// The partner's side of one volume's mirroring, for one session and one epoch, which this
// controller has read from the enclosure (safety rule 5).
//
// A record frees its predecessors only once the owner has said that it is committed: until then an
// eviction and a takeover could still cut it off.
class MirrorReceiver {
 public:
  // The log must hold no record that is cut off.
  MirrorReceiver(MirrorLink& link, VolumeLog& log, Timer& scrub_timer, Epoch epoch,
                 VolumeMode mode);

  Epoch get_epoch() const { return epoch_; }
  // The owner had assigned this LSN when it sent a message that has arrived.
  Lsn get_received_lsn() const { return received_lsn_; }

  // Before a rejoin, verifies up to `budget` of the records that the cache kept, so that the resync
  // replaces corrupt ones, and attaches after the last.
  void scrub_records(size_t& budget);
  void send_ack();

  Status receive_record(MirrorMessage type, const RecordDescriptor& descriptor, Bytes data);
  Status receive_position(MirrorMessage type, const LogPosition& position);

  void check_invariants() const;

 private:
  enum class Phase : uint8_t { attaching, resyncing, in_sync };

  bool is_position_expected(MirrorMessage type, Lsn commit_lsn) const;
  void send_lsn(MirrorMessage type, Lsn lsn);

  MirrorLink& link_;
  VolumeLog& log_;
  const Epoch epoch_;
  const MirrorMessage first_message_type_;
  const Lsn max_lsn_;
  Phase phase_ = Phase::attaching;
  std::optional<RecordScrubber> scrubber_;
  Lsn intact_lsn_;
  Lsn received_lsn_ = 0;
  bool is_ack_due_ = false;
};

}  // namespace dyad
