#pragma once

#include <map>
#include <vector>

#include "common/base/ids.h"
#include "common/protocol/telemetry.pb.h"

namespace dyad::telemetry {

uint64_t get_unix_time_us();

// The latest events of both controllers. Two logs that exchange their changes converge.
//
// Its text is printable ASCII of bounded length, whether an event comes from this controller, its
// partner or a file.
class EventLog {
 public:
  static constexpr size_t max_event_count = 1024;
  static constexpr int max_exchange_event_count = 64;
  static constexpr size_t max_message_length = 400;

  // Local events get consecutive IDs from `first_id`, which must be random.
  EventLog(Slot slot, uint64_t first_id) : slot_(slot), next_id_(first_id) {}

  // Returns an event of this controller that begins now, with a new ID. It is not yet in the log.
  wire::Event make_event(std::string_view kind, std::string message = {}, bool is_warning = false);
  // Adds an event of this controller, or amends the one with the same ID.
  void record_event(wire::Event event);
  // Of two events with one ID, it keeps the higher revision, and then the earlier time.
  void merge_event(wire::Event event);

  // Returns the events in order of time.
  std::vector<wire::Event> list_events() const;
  // Returns the longest pause that ended between the two Unix times.
  uint64_t find_longest_pause_us(uint64_t start_time_us, uint64_t end_time_us) const;
  // Rises with each change.
  uint64_t get_sequence() const { return sequence_; }

  wire::EventExchange make_exchange() const;
  void receive_exchange(const wire::EventExchange& exchange);
  // Call it when the mirror session ends.
  void reset_exchange() { partner_ = {}; }

 private:
  struct PartnerProgress {
    bool has_event_log = false;
    uint64_t acknowledged_sequence = 0;
    uint64_t received_sequence = 0;
  };

  const wire::Event* find_event(uint64_t id) const;
  void remove_event(uint64_t id);

  const Slot slot_;
  uint64_t next_id_;
  uint64_t sequence_ = 0;
  std::map<uint64_t, wire::Event> events_;  // By the sequence of their last change.
  std::map<uint64_t, uint64_t> sequences_;  // By ID.
  PartnerProgress partner_;
};

}  // namespace dyad::telemetry
