#pragma once

#include <mutex>

#include "common/protocol/store_summary.h"

namespace dyad {

// Records what one controller boot has learned about its enclosure's durable state, and refuses an
// enclosure that contradicts it: one with another array's drives, blank drives or an old copy. To
// the clients, a refused enclosure is unreachable, so no record is released on its word.
//
// All of a controller's connections share it. It is thread-safe, and no read or write calls it.
class EnclosureWitness {
 public:
  StoreSummary get_known_summary() const;
  StorePosition get_known_position() const;

  // `expected` is a result of get_known_summary from before the enclosure produced `present`. The
  // first enclosure that holds an array defines the identity.
  Status verify_enclosure(const StoreSummary& expected, StoreSummary present,
                          uint16_t protocol_version);
  // Checks the last accepted enclosure against a position that an earlier boot has stored.
  Status verify_stored_position(const StorePosition& position) const;

  // These take durable values of an accepted enclosure, in any order.
  void record_position(const StorePosition& position);
  void record_marker(VolumeId volume_id, uint64_t marker);

  // Returns why the last enclosure was refused, or an empty string if it was accepted.
  std::string get_refusal() const;
  // Returns the version of the last accepted connection, or 0.
  uint16_t get_protocol_version() const;

 private:
  // These two require `mutex_`.
  void advance_position(const StorePosition& position);
  void check_invariants() const;

  mutable std::mutex mutex_;
  StoreSummary known_;  // Its markers are those learned during its generation. It has no runs.
  StoreSummary last_accepted_;
  std::string refusal_;
  uint16_t protocol_version_ = 0;
};

}  // namespace dyad
