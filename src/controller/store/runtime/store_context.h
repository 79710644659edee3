// What the parts of one epoch of one partition share. They all run on the shard's reactor.
//
// The store is written as coroutines. Destroying a task cancels it at any point, which is all that
// a fence, a handover or an abandoned host read has to do. So a task keeps what it holds in objects
// with destructors, and an owner declares its TaskGroup last.
#pragma once

#include <algorithm>

#include "common/io/condition.h"
#include "controller/datapath/scheduler/background_job.h"
#include "controller/store/format/partition_assignment.h"
#include "controller/store/runtime/store_drives.h"

namespace dyad {

// How long to wait before commands that drives failed are tried again.
constexpr Duration store_retry_delay = 20ms;

enum class Loss : uint8_t {
  pages,    // Of data, the map or the segment table.
  journal,  // Groups of which nothing may remain, not even evidence.
};

struct StoreContext {
  Reactor& reactor;
  StoreDrives& drives;
  BackgroundJobs& jobs;  // The shard's. See PacedJob.
  PartitionAssignment assignment;
  // It is notified after every drive command, after each task that it has resumed, and after each
  // change of the assignment. Any other change that a task may be waiting for must notify it.
  Condition condition{reactor};
  std::array<uint32_t, wait_cause_count> wait_counts{};
  // Call it before a root can be without what shows the loss.
  std::function<void(Loss)> report_loss = [](Loss /*loss*/) {};

  const StoreGeometry& get_geometry() const { return assignment.geometry; }
  bool is_waiting_for(WaitCause cause) const { return wait_counts[static_cast<size_t>(cause)] > 0; }
};

// Names the cause of a task's wait in the status, for as long as it exists.
class NamedWait {
 public:
  NamedWait(StoreContext& context, WaitCause cause)
      : count_(++context.wait_counts[static_cast<size_t>(cause)]) {}
  NamedWait(const NamedWait&) = delete;
  NamedWait& operator=(const NamedWait&) = delete;
  ~NamedWait() { --count_; }

 private:
  uint32_t& count_;
};

}  // namespace dyad
