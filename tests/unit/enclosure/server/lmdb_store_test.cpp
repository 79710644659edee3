#include "enclosure/server/lmdb_store.h"

#include "common/protocol/array_config.pb.h"
#include "support/run_until.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace dyad::enclosure {
namespace {

// A store that has version 2 at every format level, as on block devices.
class SecretErasureTest : public ::testing::Test {
 protected:
  static constexpr const char* secret = "a clear-text secret";

  SecretErasureTest() {
    EXPECT_OK(LmdbStore::create(path_, {.enclosure_id = 1, .drive_bytes = gib}));
    reopen_store();
  }

  void reopen_store() {
    store_.reset();
    store_ = LmdbStore::open(path_).value();
  }

  void commit_update(StateUpdate update) {
    update.history = StoreHistory{.runs = {{.id = 1}}};
    std::optional<Status> result;
    store_->commit_update(std::make_shared<StateUpdate>(std::move(update)), *loop_,
                          [&](const Status& status) { result = status; });
    ASSERT_OK(run_until(*loop_, [&] { return result.has_value(); }));
    ASSERT_OK(*result);
  }

  void commit_config(uint32_t format_level, bool has_secret) {
    wire::ArrayConfig config;
    config.set_format_level(format_level);
    // Small later commits reuse none of the last pages of such a large value.
    config.mutable_access()->set_private_key_pem(has_secret ? std::string(mib, 'x') + secret : "");
    commit_update(
        {.reservations = {{system_volume_id, {.epoch = 1, .value = config.SerializeAsString()}}}});
  }

  bool is_secret_in_file() const {
    return read_file(path_, gib).value().find(secret) != std::string::npos;
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path("reservations.mdb");
  std::unique_ptr<EventLoop> loop_ = create_event_loop(IoBackend::epoll).value();
  std::unique_ptr<LmdbStore> store_;
};

TEST_F(SecretErasureTest, EachActivationErasesOldValues) {
  for (int cycle = 0; cycle < 2; ++cycle) {
    commit_config(/*format_level=*/2, /*has_secret=*/true);
    ASSERT_TRUE(is_secret_in_file());
    commit_config(/*format_level=*/3, /*has_secret=*/false);
    EXPECT_FALSE(is_secret_in_file());
  }
}

TEST_F(SecretErasureTest, FirstCommitAfterARestartErasesOldValues) {
  for (const bool has_secret : {false, true, false}) {
    commit_config(/*format_level=*/3, has_secret);
  }
  reopen_store();
  ASSERT_TRUE(is_secret_in_file());
  commit_update({});
  EXPECT_FALSE(is_secret_in_file());
}

TEST_F(SecretErasureTest, ADeletionAtLevel4ErasesOldValues) {
  for (const bool has_secret : {false, true, false}) {
    commit_config(/*format_level=*/4, has_secret);
  }
  ASSERT_TRUE(is_secret_in_file());
  commit_update({.removed_volumes = {1}});
  EXPECT_FALSE(is_secret_in_file());
}

}  // namespace
}  // namespace dyad::enclosure
