// Lets a controller that has missed commits refuse an old copy of the enclosure's files, because
// its partner does (safety rule 11).
//
// The partner posts the position that it requires in its mailbox on the refused enclosure. That is
// where a controller looks before it takes its partner for dead.
#pragma once

#include "common/protocol/controller_report.pb.h"
#include "common/protocol/store_summary.h"
#include "enclosure/client/heartbeat_client.h"

namespace dyad {

class RefusalExchange {
 public:
  RefusalExchange(Reactor& reactor, EnclosureAccess access)
      : reactor_(reactor), access_(std::move(access)) {}

  // Posts a refusal, once to each enclosure process whose store the witness has found old.
  void post_refusal();
  // Returns whether a refusal comes from a cache file, and not from a running controller's witness.
  static bool is_boot_refusal(const wire::ControllerReport& report);
  // Fails if the report in the partner's mailbox refuses the enclosure. It ignores a boot's refusal
  // of a history that this controller has already served, in this boot or an earlier one.
  Status check_partner_report(const wire::ControllerReport& report) const;
  void set_holds_volume(bool holds_volume) { holds_volume_ = holds_volume; }
  // `position` is one of the current store, at which an earlier boot held a volume.
  void set_served_position(const StorePosition& position) { served_position_ = position; }

  // Takes a reply in which the partner does not refuse the enclosure. A restarted enclosure is used
  // once the partner has posted to it, or has had the time to.
  void note_unrefused_reply(const HeartbeatReply& reply);
  bool is_awaiting_partner() const;

  // Makes add_boot_refusal post `position`, which the cache file has and the enclosure lacks.
  void require_position(const StorePosition& position) { required_position_ = position; }
  void add_boot_refusal(wire::ControllerReport& report) const;

  // The partner has accepted the current enclosure process, or has had the time to refuse it.
  void confirm_enclosure();
  // Returns the latest position of a confirmed enclosure. One of an old copy would make this
  // controller refuse the right files.
  const StorePosition& update_confirmed_position();

 private:
  Reactor& reactor_;
  const EnclosureAccess access_;
  std::optional<BootId> enclosure_boot_id_;  // Of the last reply.
  TimePoint refusal_deadline_ = TimePoint::min();
  std::optional<StorePosition> required_position_;
  bool holds_volume_ = false;
  StorePosition served_position_;
  uint64_t confirmed_run_id_ = 0;
  StorePosition confirmed_position_;
  StorePosition usable_position_;  // The last confirmed one while its process was usable.
  std::optional<BootId> notified_boot_id_;
  std::optional<HeartbeatClient> client_;  // It has no witness, and lasts for one heartbeat.
};

}  // namespace dyad
