// The enclosure on loop devices. These tests need root.
#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <random>

#include "admin/drive_repair/old_files.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

constexpr uint64_t loop_device_bytes = 1280 * mib;

struct DeviceGeometry {
  uint32_t device_count;
  uint32_t block_bytes;
};

class LoopDevices : public EnclosureTest, public testing::WithParamInterface<DeviceGeometry> {
 protected:
  void SetUp() override {
    const StatusOr<FileDescriptor> control = open_file("/dev/loop-control", O_RDWR);
    if (!control.ok()) {
      GTEST_SKIP() << get_message(control.status());
    }
    while (devices_.size() < GetParam().device_count) {
      ASSERT_NO_FATAL_FAILURE(attach_device(*control));
    }
    EnclosureTest::SetUp();
  }

  void TearDown() override { stop_enclosure(); }

  // Adds no device if another process takes the free one first. The last close detaches it.
  void attach_device(const FileDescriptor& control) {
    ASSERT_OK_AND_ASSIGN(const FileDescriptor file,
                         open_file(directory_.get_path(), O_RDWR | O_TMPFILE));
    ASSERT_EQ(::ftruncate(file.get(), loop_device_bytes), 0);
    const std::string path = fmt::format("/dev/loop{}", ::ioctl(control.get(), LOOP_CTL_GET_FREE));
    ASSERT_OK_AND_ASSIGN(FileDescriptor device, open_file(path, O_RDWR));
    const loop_config config{.fd = static_cast<uint32_t>(file.get()),
                             .block_size = GetParam().block_bytes,
                             .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
    if (::ioctl(device.get(), LOOP_CONFIGURE, &config) != 0) {
      ASSERT_EQ(errno, EBUSY);
      return;
    }
    devices_.push_back(std::move(device));
    media_spec_.devices.push_back(path);
  }

  std::vector<FileDescriptor> devices_;
};

INSTANTIATE_TEST_SUITE_P(Geometries, LoopDevices,
                         testing::Values(DeviceGeometry{1, page_bytes},
                                         DeviceGeometry{3, sector_bytes}));

TEST_P(LoopDevices, ApplyConcurrentUnalignedCommandsInOrder) {
  constexpr uint64_t sector_count = 64;
  std::mt19937 random(1);
  std::vector<std::string> expected(drive_count, std::string(sector_count * sector_bytes, 0));
  auto client = connect_drives(Slot::a, 1);
  std::vector<size_t> tags;
  for (int index = 0; index < 1000; ++index) {
    const DriveRange range{static_cast<uint32_t>(random() % drive_count),
                           extent_bytes + random() % (sector_count - 20) * sector_bytes,
                           (1 + random() % 20) * sector_bytes};
    const auto fill = static_cast<char>(index % 5 == 0 ? 0 : 1 + random() % 100);
    const auto durability =
        index % 16 == 1 ? Durability::force_unit_access : Durability::volatile_cache;
    tags.push_back(fill == 0 ? client.submit_deallocation(1, range)
                             : client.submit_write(1, range, fill, durability));
    expected[range.drive_index].replace(range.offset_bytes - extent_bytes, range.length_bytes,
                                        range.length_bytes, fill);
  }
  for (const size_t tag : tags) {
    ASSERT_EQ(client.wait_for_status(tag), DriveStatus::ok);
  }
  ASSERT_EQ(client.wait_for_status(client.submit_flush(1)), DriveStatus::ok);
  restart_enclosure();
  client.wait_for_connection(2);
  for (uint32_t index = 0; index < drive_count; ++index) {
    EXPECT_TRUE(client.read_data(1, {index, extent_bytes, expected[index].size()}) ==
                expected[index]);
  }

  ASSERT_OK(commit_transaction({}, {1}));
  ASSERT_OK(commit_transaction({{3, make_reservation(1, 1, Slot::a)}}));
  EXPECT_EQ(client.read_data(3, get_page_range(1, 1)), make_page(0));
}

TEST_P(LoopDevices, AreReplacedByABlankOneOnceTheLossIsAccepted) {
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(client.wait_for_status(client.submit_write(1, get_page_range(1), 'x')),
            DriveStatus::ok);
  stop_enclosure();
  media_spec_.devices.pop_back();
  while (media_spec_.devices.size() < GetParam().device_count) {
    ASSERT_NO_FATAL_FAILURE(attach_device(open_file("/dev/loop-control", O_RDWR).value()));
  }
  EXPECT_ERROR(try_start_enclosure(), "has no drive label");
  stop_enclosure();
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  restart_enclosure();
  client.wait_for_connection(2);
  EXPECT_EQ(client.read_data(1, get_page_range(1)),
            make_page(GetParam().device_count > 1 ? 'x' : '\0'));
}

TEST_P(LoopDevices, AreFormattedAgainAfterAnInterruptedReplacement) {
  stop_enclosure();
  media_spec_.devices.pop_back();
  while (media_spec_.devices.size() < GetParam().device_count) {
    ASSERT_NO_FATAL_FAILURE(attach_device(open_file("/dev/loop-control", O_RDWR).value()));
  }
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  // An interruption leaves the first signature, with is_formatting=1, and no label.
  const int device = devices_.back().get();
  ASSERT_EQ(::fallocate(device, FALLOC_FL_ZERO_RANGE, mib, loop_device_bytes - mib), 0);
  EXPECT_ERROR(drive_repair::accept_old_files(media_spec_),
               "has no drive label");  // It may hold data.
  ASSERT_EQ(::pwrite(device, "\1", 1, 16), 1);
  ASSERT_EQ(::fdatasync(device), 0);
  EXPECT_OK(drive_repair::accept_old_files(media_spec_));
  EXPECT_OK(try_start_enclosure());
}

TEST_P(LoopDevices, OfAnEarlierReleaseGetCopiesOfTheStoreInUnreservedSpace) {
  stop_enclosure();
  const uint64_t no_drive_bytes = 0;
  for (const FileDescriptor& device : devices_) {
    ASSERT_EQ(::pwrite(device.get(), &no_drive_bytes, sizeof(no_drive_bytes), 24), 8);
    ASSERT_EQ(::fdatasync(device.get()), 0);
  }
  restart_enclosure();
  const uint64_t drive_bytes = read_table().drive_bytes;
  const auto commit_use = [&](uint64_t used_bytes) {
    wire::DriveUse use = make_drive_use(used_bytes, GetParam().device_count);
    use.set_tolerated_device_count(0);
    return commit_transaction({{system_volume_id, make_system_volume(use)}}).status();
  };
  ASSERT_OK(commit_transaction({}, {2}));
  EXPECT_ERROR(commit_use(drive_bytes), "beside a copy of the store");
  EXPECT_ERROR(commit_use(extent_bytes), "volume 1 has an extent beyond");
  ASSERT_OK(commit_use(drive_bytes - get_store_copy_area_bytes(drive_bytes)));
  ASSERT_OK(commit_transaction({{1, make_reservation(1, 2, Slot::b)}}));

  stop_enclosure();
  ASSERT_EQ(::unlink(directory_.get_path("reservations.mdb").c_str()), 0);
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(1).epoch, 2);
}

TEST_P(LoopDevices, AreNotFormattedIfOneHoldsData) {
  stop_enclosure();
  EXPECT_ERROR(format_drive_directory(
                   {.directory = directory_.get_path("second"), .devices = media_spec_.devices}),
               "holds data of a Dyad array");
  EXPECT_OK(try_start_enclosure());

  media_spec_.devices.clear();
  while (media_spec_.devices.size() < 2) {
    ASSERT_NO_FATAL_FAILURE(attach_device(open_file("/dev/loop-control", O_RDWR).value()));
  }
  ASSERT_EQ(::pwrite(devices_.back().get(), "md", 2, loop_device_bytes - 8 * kib), 2);
  EXPECT_ERROR(format_drive_directory(
                   {.directory = directory_.get_path("third"), .devices = media_spec_.devices}),
               media_spec_.devices[1] + " holds data,");
  // The refused command has left the first device blank.
  EXPECT_OK(format_drive_directory(
      {.directory = directory_.get_path("fourth"), .devices = {media_spec_.devices[0]}}));
}

}  // namespace
}  // namespace dyad::enclosure
