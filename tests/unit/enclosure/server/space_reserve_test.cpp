#include "enclosure/server/space_reserve.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "common/base/limits.h"
#include "support/temporary_directory.h"

namespace dyad::enclosure {
namespace {

TEST(SpaceReserve, GrowsToCoverThreeMetadataBlocksForEachDataBlock) {
  constexpr uint64_t cache_bytes = mib;
  const TemporaryDirectory directory;
  SpaceReserve reserve(open_file(directory.get_path(), O_RDONLY | O_DIRECTORY).value());
  for (const uint64_t expected_bytes : {cache_bytes, 4 * cache_bytes, 4 * cache_bytes}) {
    EXPECT_FALSE(reserve.update_reserve(cache_bytes, {}).is_exhausted);
    EXPECT_EQ(std::filesystem::file_size(directory.get_path("reserve")), expected_bytes);
  }
}

TEST(SpaceReserve, KeepsItsSizeAcrossARestartDuringAnExhaustion) {
  constexpr uint64_t cache_bytes = mib;
  const TemporaryDirectory directory;
  SpaceReserve first(open_file(directory.get_path(), O_RDONLY | O_DIRECTORY).value());
  first.update_reserve(cache_bytes, {});
  first.update_reserve(cache_bytes, {});
  std::filesystem::resize_file(directory.get_path("reserve"), 0);

  SpaceReserve second(open_file(directory.get_path(), O_RDONLY | O_DIRECTORY).value());
  EXPECT_FALSE(second.update_reserve(cache_bytes, {}).is_exhausted);
  EXPECT_EQ(std::filesystem::file_size(directory.get_path("reserve")), 4 * cache_bytes);
}

TEST(SpaceReserve, RecordsTheSizeOfAReserveFromAnEarlierRelease) {
  constexpr uint64_t cache_bytes = mib;
  const TemporaryDirectory directory;
  const FileDescriptor file = open_file(directory.get_path("reserve"), O_WRONLY | O_CREAT).value();
  std::filesystem::resize_file(directory.get_path("reserve"), 4 * cache_bytes);
  SpaceReserve reserve(open_file(directory.get_path(), O_RDONLY | O_DIRECTORY).value());
  reserve.update_reserve(cache_bytes, {});
  EXPECT_EQ(std::filesystem::file_size(directory.get_path("reserve-size")), 4 * cache_bytes);
}

}  // namespace
}  // namespace dyad::enclosure
