#pragma once

#include <deque>

#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/mirror/mirror_link.h"

namespace dyad {

// Keeps a solo owner's record of a forwarded compare-and-write out of the journal until the partner
// has received its ForwardStart, or the link has closed. So if the owner fails, a partner that has
// not received the message inherits no such record (safety rule 16).
class AnnouncementGate {
 public:
  explicit AnnouncementGate(VolumeLog& log) : log_(log) {}
  AnnouncementGate(const AnnouncementGate&) = delete;
  AnnouncementGate& operator=(const AnnouncementGate&) = delete;
  ~AnnouncementGate() { log_.set_withheld_lsn(std::nullopt); }

  // Call it for the log's last record, after its ForwardStart has been sent on `link`.
  void withhold_last_record(MirrorLink& link) {
    records_.push_back({log_.get_last_lsn(), link.get_session_id(), link.request_probe()});
    log_.set_withheld_lsn(records_.front().lsn);
  }

  // Returns whether a record is still withheld. `link` is null between sessions.
  bool release_records(const MirrorLink* link) {
    while (!records_.empty() && !records_.front().is_unconfirmed(link)) {
      records_.pop_front();
      log_.set_withheld_lsn(records_.empty() ? std::nullopt : std::optional(records_.front().lsn));
    }
    return !records_.empty();
  }

 private:
  struct WithheldRecord {
    Lsn lsn = 0;
    SessionId session_id = 0;
    uint64_t probe_sequence = 0;

    bool is_unconfirmed(const MirrorLink* link) const {
      return link != nullptr && link->get_session_id() == session_id &&
             !link->is_probe_answered(probe_sequence);
    }
  };

  VolumeLog& log_;
  std::deque<WithheldRecord> records_;  // At most max_forwarded_request_count.
};

}  // namespace dyad
