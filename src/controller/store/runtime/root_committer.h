// How the parts of a partition get their state into its root (rule S6).
//
// Each part **publishes** an encoded state once every page that it refers to is durable. A root has
// the states that were published when it began, and the segment table of that instant. So a root
// never waits for a destage or a merge. A part releases a segment only after it has published a
// state that does not refer to it.
#pragma once

#include <string>

#include "common/io/task.h"

namespace dyad {

// The values are stored.
enum class RootSection : uint8_t {
  segment_table = 1,
  block_map = 2,
  volumes = 3,  // The applied LSNs, in the same callback as the map, and the versions.
  journal = 4,
  maintenance = 5,  // See MaintenanceState.
};

class RootCommitter {
 public:
  virtual ~RootCommitter() = default;

  // The state of the chosen root at first. It is empty in a new partition.
  virtual const std::string& get_section(RootSection section) const = 0;
  // The most that the section may hold, so that every root fits its slot.
  virtual size_t get_max_section_bytes(RootSection section) const = 0;
  virtual void publish_section(RootSection section, std::string state) = 0;
  // Ends when a root that began after the call is durable, and no new holder can choose an earlier
  // one. Concurrent callers share roots.
  virtual Task<> commit_root() = 0;
  // Ends as soon as that root is durable. It suffices for raising a volume's marker, since that
  // excludes the earlier roots by itself.
  virtual Task<> write_root() { return commit_root(); }
};

}  // namespace dyad
