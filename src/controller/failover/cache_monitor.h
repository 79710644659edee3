// Keeps the enclosure's record of the cache file's sequence current, and ends the boot if the file
// is no longer the only, latest copy of its cache (safety rule 11).
#pragma once

#include <deque>
#include <functional>

#include "controller/datapath/cache/cache_file.h"
#include "enclosure/client/heartbeat_client.h"

namespace dyad {

class CacheMonitor {
 public:
  // `on_exit` ends the boot.
  CacheMonitor(CacheFile file, std::function<void(Status)> on_exit)
      : file_(std::move(file)), on_exit_(std::move(on_exit)) {}

  CacheId get_cache_id() const { return file_.get_identity().cache_id; }
  bool accepts_writes() const { return file_.get_header().accepts_writes(); }

  // Call it once in each `interval`.
  void tick(Duration interval);
  // Adds the cache's ID and sequence to a heartbeat. One heartbeat is outstanding at a time.
  void fill_heartbeat(Heartbeat& heartbeat);
  void receive_reply(const HeartbeatReply& reply);
  // Ends the boot, and makes the next one quarantine the file.
  void invalidate_cache(const Status& cause);
  // Lets the next boot refuse an enclosure whose store has not reached `position`.
  void save_store_position(const StorePosition& position) {
    file_.get_header().save_store_position(position);
  }

  void check_invariants() const;

 private:
  void update_write_permission();
  void exit_if_invalid();

  CacheFile file_;
  std::function<void(Status)> on_exit_;
  uint64_t sent_sequence_ = 0;  // 0 before the first heartbeat.
  uint64_t durable_sequence_ = file_.get_sequence();
  // Extra heartbeats advance the sequence too, so its age is counted in ticks. These are the
  // sequences of the latest ticks that the enclosure has not stored.
  std::deque<uint64_t> unstored_tick_sequences_;
  size_t max_unstored_tick_count_ = 0;
};

}  // namespace dyad
