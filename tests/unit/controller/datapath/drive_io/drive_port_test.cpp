#include "controller/datapath/drive_io/drive_port.h"

#include <gtest/gtest.h>

#include "common/base/volume_scope.h"
#include "fuzz/shard_fixture.h"

namespace dyad {
namespace {

struct ActivityRecorder final : DriveCompletionHandler {
  void on_drive_completion(uint64_t /*tag*/, DriveStatus /*status*/, Bytes /*data*/) override {
    volume_ids.push_back(thread_activity.volume_id);
  }

  std::vector<VolumeId> volume_ids;
};

TEST(DrivePort, AttributesACompletionToItsVolume) {
  fuzz::ShardFixture fixture(VolumeMode::solo);
  Reactor& reactor = fixture.environment.get_reactor();
  const auto on_activity = reactor.create_deferred_call([] {});
  DriveQueue queue(reactor, fixture.enclosure.get_access(fuzz::shard_boot_id), 0,
                   DrivePriority::foreground, *on_activity);
  ActivityRecorder recorder;
  DrivePort port(queue, fixture.assignment.target, recorder);
  for (int step = 0; step < 500 && !queue.can_submit(); ++step) {
    fixture.environment.run_for(fuzz::round_trip_duration);
  }
  port.flush(/*tag=*/0);
  for (int step = 0; step < 500 && recorder.volume_ids.empty(); ++step) {
    fixture.environment.run_for(fuzz::round_trip_duration);
  }
  EXPECT_EQ(recorder.volume_ids, std::vector{fuzz::test_volume_id});
  EXPECT_EQ(thread_activity.volume_id.load(), 0U);
}

}  // namespace
}  // namespace dyad
