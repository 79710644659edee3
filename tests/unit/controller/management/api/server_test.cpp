#include "controller/management/api/server.h"

#include <nlohmann/json.hpp>

#include "admin/api_client/client.h"
#include "common/config/volume_edits.h"
#include "common/io/event_loop.h"
#include "common/io/tcp_socket.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "unit/controller/management/api/fake_array.h"

namespace dyad::api {
namespace {

constexpr const char* create_body = R"({"name": "vol1", "size_bytes": 4096, "owner": "b"})";

// Two real servers and the real client, over a fake array.
class ManagementApi : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(const Credentials credentials, generate_credentials({{"127.0.0.1", 0}}));
    ASSERT_OK(
        write_file_atomically(profile_.certificate_file, credentials.access.certificate_pem()));
    ASSERT_OK(write_file_atomically(profile_.token_file, credentials.admin_token));
    array_.config = build_test_config(credentials.access);
    ASSERT_OK_AND_ASSIGN(loops_, EventLoopGroup::create("control", 1, IoBackend::epoll));
    for (size_t index = 0; index < servers_.size(); ++index) {
      ASSERT_OK_AND_ASSIGN(servers_[index],
                           Server::start(loops_->get_loop(0), control_planes_[index], nullptr));
      profile_.management_addresses[index] = servers_[index]->get_endpoint();
    }
    loops_->start();
  }

  void TearDown() override { loops_->stop(); }

  // The timeout is so long that no test can pass by waiting for it.
  Client create_client(const ClientOptions& options = {.timeout = 24h}) const {
    return Client::create(profile_, options).value();
  }

  Status post_change(const std::string& path, std::string_view body = {}) const {
    return create_client().send_change("POST", path, body).status();
  }

  Json get_status() const { return create_client().get_document("/v1/status").value(); }

  TemporaryDirectory directory_;
  Profile profile_{.certificate_file = directory_.get_path("array.pem"),
                   .token_file = directory_.get_path("token")};
  FakeArray array_;
  std::array<FakeControlPlane, 2> control_planes_{{{array_, Slot::a}, {array_, Slot::b}}};
  std::unique_ptr<EventLoopGroup> loops_;
  std::array<std::unique_ptr<Server>, 2> servers_;
};

TEST_F(ManagementApi, ShowsAChangeThroughTheOtherController) {
  ASSERT_OK(post_change("/v1/volumes", create_body));
  ASSERT_OK(post_change("/v1/hosts", R"({"name": "db1", "nqn": "nqn.2024-01.com.example:db1"})"));
  ASSERT_OK(post_change("/v1/hosts/db1/map", R"({"volumes": ["vol1"]})"));

  Client client = create_client({.slot = Slot::b});
  ASSERT_OK_AND_ASSIGN(Json status, client.get_document("/v1/status"));
  EXPECT_EQ(status["reported_by"], "b");
  EXPECT_EQ(status["state"], "redundant");
  EXPECT_EQ(status["dirty_bytes"], 2 * mib);
  EXPECT_EQ(status["controllers"][0]["nvme_portals"][0], "127.0.0.1:4420");
  EXPECT_EQ(status["volumes"][0]["owner"], "b");
  EXPECT_EQ(status["volumes"][0]["lun"], 0);
  EXPECT_EQ(status["hosts"][0]["paths"].size(), 2);
  EXPECT_EQ(client.get_document("/v1/hosts/db1").value()["volumes"][0], "vol1");
}

class LunReuse : public ManagementApi {
 protected:
  void create_volumes_and_host() {
    ASSERT_OK(post_change("/v1/volumes", create_body));
    ASSERT_OK(post_change("/v1/volumes", R"({"name": "vol2", "size_bytes": 4096})"));
    ASSERT_OK(post_change("/v1/hosts", R"({"name": "db", "iqn": "iqn.2024-01.example:db"})"));
  }
};

TEST_F(LunReuse, MapsAReleasedLunToAnotherVolumeOnlyWithForce) {
  create_volumes_and_host();
  ASSERT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol1"], "lun": 7})"));
  ASSERT_OK(post_change("/v1/hosts/db/unmap", R"({"volumes": ["vol1"], "force": true})"));
  ASSERT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol1"], "lun": 7})"));
  ASSERT_OK(post_change("/v1/hosts/db/unmap", R"({"volumes": ["vol1"], "force": true})"));
  EXPECT_ERROR(post_change("/v1/hosts/db/map", R"({"volumes": ["vol2"], "lun": 7})"),
               "host 'db' had another volume at LUN 7");
  EXPECT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol2"], "lun": 7, "force": true})"));
  EXPECT_OK(post_change("/v1/hosts/db/map", R"({"all_volumes": true})"));
}

TEST_F(LunReuse, RefusesAForcedChangeOfTheIqnThatReusesALun) {
  create_volumes_and_host();
  ASSERT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol1"], "lun": 1})"));
  ASSERT_OK(post_change("/v1/hosts/db/unmap", R"({"volumes": ["vol1"], "force": true})"));
  ASSERT_OK(post_change("/v1/hosts/db/iqn", R"({"iqn": "iqn.2024-01.example:other"})"));
  array_.config.set_format_level(2);
  ASSERT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol2"]})"));
  constexpr const char* body = R"({"iqn": "iqn.2024-01.example:db", "force": true})";
  EXPECT_ERROR(post_change("/v1/hosts/db/iqn", body), "at LUN 1");

  ASSERT_OK(post_change("/v1/hosts/db/unmap", R"({"volumes": ["vol2"], "force": true})"));
  EXPECT_OK(post_change("/v1/hosts/db/iqn", body));
  EXPECT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol2"], "force": true})"));
}

TEST_F(LunReuse, RefusesAReleasedDefaultLunAtFormatLevel2) {
  create_volumes_and_host();
  ASSERT_OK(post_change("/v1/hosts/db/map", R"({"volumes": ["vol1"], "lun": 1})"));
  ASSERT_OK(post_change("/v1/hosts/db/unmap", R"({"volumes": ["vol1"], "force": true})"));
  array_.config.set_format_level(2);
  EXPECT_ERROR(post_change("/v1/hosts/db/map", R"({"volumes": ["vol2"]})"), "at LUN 1");
  EXPECT_ERROR(post_change("/v1/hosts/db/map", R"({"all_volumes": true})"), "at LUN 1");
}

TEST_F(ManagementApi, ReusesARecentlyReleasedNsidOnlyWithForce) {
  for (uint32_t index = 0; index < max_volume_count; ++index) {
    const VolumeSpec spec{.name = fmt::format("old{}", index), .size_bytes = mib};
    ASSERT_OK(create_volume(array_.config, tib, spec, fill_secure_random));
  }
  ASSERT_OK(delete_volume(array_.config, "old4", /*force=*/false));
  ASSERT_OK(post_change("/v1/hosts", R"({"name": "db", "nqn": "nqn.2024-01.com.example:db"})"));
  EXPECT_ERROR(post_change("/v1/volumes", create_body), "a device for NSID 5");
  EXPECT_OK(post_change("/v1/volumes", R"({"name": "vol1", "size_bytes": 4096, "force": true})"));
}

TEST_F(ManagementApi, AppliesAChangeOnceWhenItIsRetriedOnThePartner) {
  array_.loses_next_outcome = true;
  ASSERT_OK(post_change("/v1/volumes", create_body));
  EXPECT_TRUE(array_.is_isolated[0]);
  EXPECT_EQ(get_status()["volumes"].size(), 1);
  EXPECT_EQ(post_change("/v1/volumes", create_body).code(), StatusCode::kAlreadyExists);
}

TEST_F(ManagementApi, CompletesAChangeWhoseServerIsDestroyed) {
  array_.holds_changes = true;
  std::thread client_thread([this] { EXPECT_OK(post_change("/v1/volumes", create_body)); });
  array_.held_change_count.wait(0);
  array_.holds_changes = false;
  servers_[0].reset();
  client_thread.join();
  EXPECT_EQ(get_status()["volumes"].size(), 1);
}

TEST_F(ManagementApi, DoesNotWaitForAPausedController) {
  ASSERT_OK_AND_ASSIGN(const auto silent_socket, open_listening_socket({"127.0.0.1", 0}));
  profile_.management_addresses[0] = silent_socket->endpoint;
  EXPECT_OK(post_change("/v1/volumes", create_body));
  EXPECT_EQ(get_status()["reported_by"], "b");
}

TEST_F(ManagementApi, UsesAnIsolatedControllerOnlyIfNoOtherAnswers) {
  array_.is_isolated[0] = true;
  EXPECT_EQ(get_status()["reported_by"], "b");
  servers_[1].reset();
  EXPECT_EQ(get_status()["state"], "offline");
  const auto accept_any = [](const Json&) { return true; };
  EXPECT_ERROR(create_client().wait_until("/v1/status", accept_any, 0s).status(),
               "cannot reach the enclosure");
}

TEST_F(ManagementApi, NamesBothControllersWhenNeitherAnswers) {
  servers_ = {};
  const Status status =
      create_client({.timeout = 200ms}).send_change("POST", "/v1/volumes", create_body).status();
  EXPECT_ERROR(status, "nothing was changed: cannot reach the array: controller a at 127.0.0.1");
  EXPECT_ERROR(status, "controller b at 127.0.0.1");
}

TEST_F(ManagementApi, RefusesAnotherToken) {
  ASSERT_OK(write_file_atomically(profile_.token_file, generate_credentials({})->admin_token));
  EXPECT_ERROR(create_client().get_document("/v1/status").status(), "token");
  EXPECT_EQ(post_change("/v1/volumes", create_body).code(), StatusCode::kUnauthenticated);
  EXPECT_EQ(array_.generation, 1);
}

TEST_F(ManagementApi, ClientRefusesAnotherCertificate) {
  ASSERT_OK(write_file_atomically(profile_.certificate_file,
                                  generate_credentials({})->access.certificate_pem()));
  EXPECT_ERROR(post_change("/v1/volumes", create_body), "its certificate is not the profile's");
  EXPECT_EQ(array_.generation, 1);
}

TEST_F(ManagementApi, NamesTheCauseOfABadRequestAndChangesNothing) {
  const std::vector<std::pair<std::string, std::string>> expected_errors_by_body{
      {"{", "not a valid JSON object"},
      {"", "missing required field 'name'"},
      {R"({"name": "v", "size": 1})", "unknown field 'size'"},
      {R"({"name": "v", "size_bytes": 1, "ownr": null})", "unknown field 'ownr'"},
      {R"({"name": "v", "size_bytes": "1"})", "'size_bytes' must be an unsigned integer"},
      {R"({"name": "v", "size_bytes": -1})", "'size_bytes' is not"},
      {R"({"name": "v", "size_bytes": 1, "block_bytes": 4294967808})", "invalid block size"},
      {R"({"name": "v", "size_bytes": 1, "owner": "c"})", "invalid controller slot 'c'"},
      {std::string(100'000, '['), "more than 512 brackets"},
      {std::string(4 * mib, ' '), "exceeds the limit of 131072 bytes"},
  };
  for (const auto& [body, expected_error] : expected_errors_by_body) {
    EXPECT_ERROR(post_change("/v1/volumes", body), expected_error);
  }
  EXPECT_ERROR(post_change("/v1/volumes/vol1/shrink"), "no route");
  EXPECT_ERROR(post_change("/v1/volumes/%FF/move?owner=a"), "does not exist");
  EXPECT_ERROR(post_change("/v1/upgrade/pause"), "no upgrade agent");
  EXPECT_EQ(array_.generation, 1);
}

TEST_F(ManagementApi, LimitsTheSizeOfTheHeaders) {
  EXPECT_OK(create_client().get_document("/v1/ping?" + std::string(3 * kib, 'x')));
  EXPECT_FALSE(create_client().get_document("/v1/ping?" + std::string(5 * kib, 'x')).ok());
}

}  // namespace
}  // namespace dyad::api
