// Passes the requests for snapshots to the shards.
#include "controller/datapath/shard/shard_set.h"

namespace dyad {

void ShardSet::append_barriers(BarrierRequest /*request*/, Callback<void(Status)> on_done) {
  on_done(absl::UnimplementedError("barriers"));
}

void ShardSet::release_barriers(BarrierRequest /*request*/,
                                Callback<void(StatusOr<std::vector<FrozenVersion>>)> on_done) {
  on_done(absl::UnimplementedError("barriers"));
}

void ShardSet::abandon_barriers(BarrierRequest /*request*/) {}

void ShardSet::wait_for_version(VersionWait wait) {
  wait.on_done(absl::UnimplementedError("barriers"));
}

void ShardSet::read_version(VersionRead read) {
  read.on_done(absl::UnimplementedError("barriers"));
}

}  // namespace dyad
