// EXTENDED COPY and RECEIVE COPY RESULTS.
//
// A copy is a sequence of its host's own reads and writes. So the owner of each volume applies that
// volume's reservations, revocations and limits, and admits them as it does other large requests.
#pragma once

#include <deque>

#include "controller/frontend/scsi/task.h"

namespace dyad::scsi {

Outcome plan_extended_copy(Task& task, uint32_t transfer_limit_bytes);
// Both return the command's outcome, or nullopt after setting up its next volume request.
std::optional<Outcome> start_extended_copy(Task& task, const LogicalUnits& units);
std::optional<Outcome> continue_extended_copy(Task& task);
// Returns the outcome of a copy for which a volume has refused a request.
Outcome translate_copy_refusal(const Task& task, const Outcome& refusal);

// The held results of one nexus's latest copies.
class CopyResults {
 public:
  // `outcome` is nullopt while the copy is in progress.
  void record_copy(const Task& task, const std::optional<Outcome>& outcome);
  Outcome report_results(const Task& task, ParameterData& data) const;

 private:
  struct Result {
    uint32_t lun = 0;
    uint8_t list_id = 0;
    std::optional<Outcome> outcome;
    uint32_t segment_count = 0;
    uint64_t copied_bytes = 0;
  };

  std::deque<Result> results_;  // Oldest first.
};

}  // namespace dyad::scsi
