#pragma once

#include <queue>

#include "controller/datapath/volume/volume.h"

namespace dyad {

// Starts or forwards the waiting requests of a shard's volumes, in the order of their priorities,
// as far as the ResourceScheduler, the cache and the sinks allow.
class RequestScheduler {
 public:
  struct Outcome {
    bool needs_cache_space = false;
    bool has_journal_backlog = false;  // A small write waits for earlier ones on the drives.
    // If it is set, another round must follow after this long, even without an event.
    std::optional<Duration> retry_delay;
  };

  RequestScheduler(ShardContext& shard, Forwarder& forwarder)
      : shard_(shard), forwarder_(forwarder) {}

  // Starts requests of at most round_bytes, plus one request.
  Outcome run_round(std::span<Volume* const> volumes);

 private:
  static constexpr uint64_t round_bytes = mib;

  struct Candidate {
    Volume* volume = nullptr;
    RequestClassMask unblocked_classes = all_classes;
    RequestQueue::Selection selection;

    bool operator<(const Candidate& other) const {
      return selection.priority < other.selection.priority;
    }
  };

  struct Reader {
    TimePoint arrival_time;  // Of the volume's first queued read.
    Volume* volume = nullptr;

    bool operator<(const Reader& other) const { return arrival_time > other.arrival_time; }
  };

  struct Round {
    TimePoint time;
    uint64_t started_bytes = 0;
    // Once a write waits for one of these, later ones must not take what is being saved up for it.
    bool has_cache_space = true;
    bool has_forwarding_space = true;
    WaitReason wait_reason = WaitReason::none;  // Of the latest request that could not start.
    Outcome outcome;
  };

  void resume_queued_reads(std::span<Volume* const> volumes);
  void start_small_reads(Volume& volume);
  void push_candidate(Candidate candidate);
  // These three return the volume's classes that must wait for the next round.
  RequestClassMask forward_request(Volume& volume, RequestClass request_class);
  RequestClassMask admit_request(Volume& volume, const RequestQueue::Selection& selection);
  RequestClassMask start_write(Volume& volume, const Demand& demand);
  void start_read(Volume& volume, const Demand& demand);
  void record_start(Volume& volume, const Demand& demand, uint64_t deferred_bytes);
  void record_delay(Volume& volume, RequestClass request_class, const Decision& decision);

  ShardContext& shard_;
  Forwarder& forwarder_;
  std::vector<Candidate> heap_;
  std::priority_queue<Reader> readers_;
  std::vector<std::pair<RequestQueue*, IoRequest*>> passed_writes_;  // Until the round ends.
  Round round_;
};

}  // namespace dyad
