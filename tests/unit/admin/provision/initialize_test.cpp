#include "admin/provision/initialize.h"

#include "common/io/event_loop.h"
#include "enclosure/server/drive_directory.h"
#include "enclosure/server/server.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "unit/controller/management/api/fake_array.h"

namespace dyad {
namespace {

constexpr auto keep_config = [](uint64_t, wire::ArrayConfig&) { return Status(); };

constexpr const char* secret = "0123456789abcdef";

class Initialization : public testing::Test {
 protected:
  void SetUp() override {
    const enclosure::MediaSpec spec{directory_.get_path(), gib};
    ASSERT_OK(enclosure::format_drive_directory(spec));
    ASSERT_OK_AND_ASSIGN(media_, enclosure::open_drive_directory(spec));
    ASSERT_OK_AND_ASSIGN(server_, enclosure::start_server({.listen_endpoint = {"127.0.0.1", 0},
                                                           .secret = secret,
                                                           .control_reactor = &loops_->get_loop(0),
                                                           .drive_reactors = loops_->get_reactors(),
                                                           .drives = media_.drives.get(),
                                                           .store = media_.store.get()}));
    loops_->start();
  }

  void TearDown() override { loops_->stop(); }

  TemporaryDirectory directory_;
  std::unique_ptr<EventLoopGroup> loops_ =
      EventLoopGroup::create("enclosure", 1, IoBackend::epoll).value();
  enclosure::DriveDirectory media_;
  std::unique_ptr<enclosure::Server> server_;
};

TEST_F(Initialization, NeverOverwritesAnotherArray) {
  const wire::ArrayConfig config = api::build_test_config();
  ASSERT_OK(initialize_array(server_->get_endpoint(), secret, config, keep_config));
  EXPECT_ERROR(
      initialize_array(server_->get_endpoint(), secret, api::build_test_config(), keep_config),
      "already holds an array");
  EXPECT_OK(initialize_array(server_->get_endpoint(), secret, config, keep_config));
}

TEST_F(Initialization, DoesNotRetryWithAWrongSecret) {
  EXPECT_ERROR(initialize_array(server_->get_endpoint(), "another secret", api::build_test_config(),
                                keep_config, 24h),
               "different array secret");
}

}  // namespace
}  // namespace dyad
