// Gives each command of a connection an access generation from no later than its arrival (safety
// rule 14), although it is parsed later: its PDU was incomplete, or input was paused.
#pragma once

#include <optional>
#include <vector>

#include "common/io/reactor.h"
#include "controller/frontend/common/catalog_source.h"

namespace dyad {

class ArrivalTracker {
 public:
  // The host has at most `queue_depth` commands outstanding.
  ArrivalTracker(Reactor& reactor, const CatalogSource& source, uint32_t queue_depth);

  // Returns the generation of the first PDU that has not been consumed.
  uint64_t get_access_generation() const;
  void note_consumed_pdu(bool is_command);
  // Call it after the stream has offered input. `is_paused` says that the connection stops reading.
  void finish_input(bool has_unconsumed_bytes, bool is_paused);
  // Call it first on a connection that has come from another reactor, with that one's generation.
  void resume_after_move(uint64_t access_generation);

 private:
  // The commands up to `last_command_index` may have been sent during `generation`.
  struct BacklogEntry {
    uint64_t generation = 0;
    uint64_t last_command_index = 0;
  };

  void extend_backlog();
  void check_backlog();

  const CatalogSource& source_;
  const uint32_t queue_depth_;
  std::optional<uint64_t> unconsumed_generation_;
  // Oldest first. It is not empty from a pause until the input that waited has been read.
  std::vector<BacklogEntry> backlog_;
  uint64_t command_count_ = 0;
  bool is_paused_ = false;
  bool has_new_input_ = false;
  std::unique_ptr<Timer> backlog_timer_;
};

}  // namespace dyad
