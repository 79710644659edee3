#pragma once

#include "lab/array/process.h"

namespace dyad::scenario {

// Child processes that are expected to exit with code 0. Destruction kills those that still run.
class ChildGroup {
 public:
  ChildGroup() = default;
  ChildGroup(const ChildGroup&) = delete;
  ChildGroup& operator=(const ChildGroup&) = delete;
  ~ChildGroup();

  Status start_child(lab::ProcessSpec spec);
  void signal_children(int signal_number) const;

  // Returns how many still run. Reports a child's failure once, with the end of its log.
  StatusOr<size_t> poll_children();
  StatusOr<bool> have_all_exited();

 private:
  struct Child {
    lab::ProcessId id;
    std::string log_path;
  };

  std::vector<Child> running_children_;
};

}  // namespace dyad::scenario
