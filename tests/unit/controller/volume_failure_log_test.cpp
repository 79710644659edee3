#include "controller/volume_failure_log.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>

#include "common/base/time.h"
#include "support/temporary_directory.h"

namespace dyad {
namespace {

void crash_on_volume(const std::string& path, VolumeId volume_id, std::string_view image_id = {}) {
  const VolumeFailureLog log(path, image_id);
  const VolumeScope scope(volume_id);
  std::abort();
}

// The first entry of a new file is what gives it a size.
void hang_on_volume(const std::string& new_path, VolumeId volume_id) {
  VolumeFailureLog log(new_path);
  log.watch_current_thread();
  const VolumeScope scope(volume_id);
  while (std::filesystem::is_empty(new_path)) {
    std::this_thread::sleep_for(10ms);
  }
  ::raise(SIGKILL);
}

TEST(VolumeFailureLogDeathTest, NamesAVolumeAfterItsThirdCrashOrHang) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/failures";
  EXPECT_EXIT(hang_on_volume(path, 7), testing::KilledBySignal(SIGKILL), "");
  for (const VolumeId volume_id : {0, 7, 0, 8, 0, 7}) {
    EXPECT_THAT(VolumeFailureLog(path).get_failing_volume_ids(), testing::IsEmpty());
    EXPECT_EXIT(crash_on_volume(path, volume_id), testing::KilledBySignal(SIGABRT), "");
  }
  EXPECT_THAT(VolumeFailureLog(path).get_failing_volume_ids(), testing::ElementsAre(7));
}

TEST(VolumeFailureLogDeathTest, IgnoresFailuresOfOtherImages) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/failures";
  for (int crash_count = 0; crash_count < 3; ++crash_count) {
    EXPECT_EXIT(crash_on_volume(path, 7, "new"), testing::KilledBySignal(SIGABRT), "");
  }
  EXPECT_THAT(VolumeFailureLog(path, "old").get_failing_volume_ids(), testing::IsEmpty());
  EXPECT_THAT(VolumeFailureLog(path, "new").get_failing_volume_ids(), testing::ElementsAre(7));
}

}  // namespace
}  // namespace dyad
