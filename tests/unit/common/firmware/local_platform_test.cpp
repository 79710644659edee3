#include "common/firmware/local_platform.h"

#include <sys/socket.h>

#include <set>

#include "common/boot/watchdog.h"
#include "support/run_until.h"
#include "support/status_assertions.h"
#include "support/test_firmware.h"

namespace dyad::upgrade {
namespace {

class LocalPlatformTest : public ::testing::Test {
 protected:
  void open_platform() {
    platform_ = LocalPlatform::open(*loop_, {.firmware_directory = firmware_.path,
                                             .trusted_key_paths = {firmware_.public_key_path}})
                    .value();
  }

  void open_supervised_platform() {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0);
    supervisor_socket_.reset(descriptors[0]);
    const std::string message = firmware_.directory.load_state()->SerializeAsString();
    ASSERT_GT(::send(descriptors[0], message.data(), message.size(), 0), 0);
    ::setenv(progress_descriptor_variable, std::to_string(descriptors[1]).c_str(), 1);
    open_platform();
    ::unsetenv(progress_descriptor_variable);
  }

  StatusOr<wire::FirmwareImage> store_image(std::string contents,
                                            std::vector<std::string> retained_ids = {}) {
    std::optional<StatusOr<wire::FirmwareImage>> result;
    platform_->store_image(std::move(contents), std::move(retained_ids),
                           [&](const StatusOr<wire::FirmwareImage>& image) { result = image; });
    EXPECT_OK(run_until(*loop_, [&] { return result.has_value(); }));
    return result.value();
  }

  Status set_directive(const wire::BootDirective& directive) {
    std::optional<Status> result;
    platform_->set_boot_directive(directive, [&](const Status& status) { result = status; });
    EXPECT_OK(run_until(*loop_, [&] { return result.has_value(); }));
    return result.value();
  }

  std::set<std::string> get_stored_versions() const {
    std::set<std::string> versions;
    for (const wire::FirmwareImage& image : platform_->get_stored_images()) {
      versions.insert(image.version());
    }
    return versions;
  }

  supervisor::Progress exchange_progress() {
    platform_->report_progress(true);
    supervisor::Progress progress{};
    EXPECT_EQ(::recv(supervisor_socket_.get(), &progress, 1, MSG_DONTWAIT), 1);
    return progress;
  }

  TestFirmware firmware_{"program"};
  std::unique_ptr<EventLoop> loop_ = create_event_loop().value();
  FileDescriptor supervisor_socket_;
  std::unique_ptr<LocalPlatform> platform_;
};

TEST_F(LocalPlatformTest, ReportsBuildAndRefusesImagesWithoutSupervisor) {
  open_platform();
  platform_->report_progress(true);
  EXPECT_EQ(image::format_manifest(platform_->get_running_image()), image::describe_build());
  EXPECT_EQ(store_image(firmware_.pack_image("2", "program")).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(LocalPlatformTest, RefusesUntrustedImage) {
  open_supervised_platform();
  firmware_.key = image::generate_private_key();
  EXPECT_FALSE(store_image(firmware_.pack_image("2", "program")).ok());
  EXPECT_EQ(get_stored_versions(), std::set<std::string>{"1.0.0"});
}

TEST_F(LocalPlatformTest, KeepsRunningAndRetainedImagesAndTwoOthers) {
  open_supervised_platform();
  ASSERT_OK_AND_ASSIGN(const auto retained, store_image(firmware_.pack_image("2", "program")));
  for (const char* version : {"3", "4", "5", "6"}) {
    ASSERT_OK(store_image(firmware_.pack_image(version, "program"), {retained.id()}));
  }
  const std::set<std::string> versions = get_stored_versions();
  EXPECT_EQ(versions.size(), 4);
  EXPECT_TRUE(versions.contains("1.0.0") && versions.contains("2") && versions.contains("6"));
}

TEST_F(LocalPlatformTest, PassesDirectiveAndProgressToSupervisor) {
  open_supervised_platform();
  EXPECT_EQ(exchange_progress(), supervisor::Progress::starting);
  wire::BootDirective directive;
  *directive.mutable_next_image() = store_image(firmware_.pack_image("2", "program")).value();
  ASSERT_OK(set_directive(directive));
  EXPECT_EQ(firmware_.directory.load_state()->directive().next_image().version(), "2");
  EXPECT_EQ(exchange_progress(), supervisor::Progress::configured);
}

TEST_F(LocalPlatformTest, DiscardsDamagedImageInsteadOfBootingIt) {
  open_supervised_platform();
  wire::BootDirective directive;
  *directive.mutable_next_image() = store_image(firmware_.pack_image("2", "program")).value();
  firmware_.corrupt_program(directive.next_image().id());
  EXPECT_EQ(set_directive(directive).code(), StatusCode::kDataLoss);
  EXPECT_FALSE(firmware_.directory.load_state()->directive().has_next_image());
  EXPECT_FALSE(get_stored_versions().contains("2"));
}

}  // namespace
}  // namespace dyad::upgrade
