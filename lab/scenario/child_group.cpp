#include "lab/scenario/child_group.h"

#include <csignal>

#include "lab/array/log_reader.h"

namespace dyad::scenario {

ChildGroup::~ChildGroup() {
  signal_children(SIGKILL);
  for (const Child& child : running_children_) {
    lab::wait_for_exit(child.id, 10s).IgnoreError();
  }
}

Status ChildGroup::start_child(lab::ProcessSpec spec) {
  spec.dies_with_parent = true;
  ASSIGN_OR_RETURN(const lab::ProcessId id, lab::start_process(spec));
  running_children_.push_back({id, spec.log_path});
  return {};
}

void ChildGroup::signal_children(int signal_number) const {
  for (const Child& child : running_children_) {
    lab::signal_group(child.id, signal_number);
  }
}

StatusOr<size_t> ChildGroup::poll_children() {
  Status status;
  std::erase_if(running_children_, [&](const Child& child) {
    const std::optional<int> exit_code = lab::poll_exit_code(child.id);
    if (exit_code.value_or(0) != 0) {
      status.Update(make_error(StatusCode::kInternal, "process {} exited with code {}; {}",
                               child.id.pid, *exit_code, lab::describe_log_tail(child.log_path)));
    }
    return exit_code.has_value();
  });
  RETURN_IF_ERROR(status);
  return running_children_.size();
}

StatusOr<bool> ChildGroup::have_all_exited() {
  ASSIGN_OR_RETURN(const size_t running_count, poll_children());
  return running_count == 0;
}

}  // namespace dyad::scenario
