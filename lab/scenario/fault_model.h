#pragma once

#include <set>

#include "lab/array/fault.h"

namespace dyad::scenario {

// Derives from the injected faults whether the array is obliged to serve. It does not ask the
// array, which could otherwise excuse any pause by reporting that it is offline.
class FaultModel {
 public:
  // Returns whether the fault takes away a node or link that was working.
  bool apply_fault(const lab::Fault& fault);
  // A blank replacement becomes eligible when the array is next redundant.
  void record_redundancy();

  // The node runs and is not paused.
  bool is_responsive(lab::Node node) const;
  bool reaches_enclosure(Slot slot) const;
  // The pause limits apply while the enclosure and an eligible, connected controller run.
  bool is_service_required() const;

 private:
  std::set<lab::Node> stopped_nodes_;  // Killed or paused.
  bool is_enclosure_killed_ = false;   // A copy of its drives then does not restart it.
  std::set<lab::Node> blank_nodes_;
  std::set<std::string> cut_links_;
};

}  // namespace dyad::scenario
