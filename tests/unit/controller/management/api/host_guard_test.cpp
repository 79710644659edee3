#include "controller/management/api/host_guard.h"

#include "common/config/host_edits.h"
#include "common/config/volume_edits.h"
#include "controller/frontend/common/front_end.h"
#include "controller/management/api/health.h"
#include "support/status_assertions.h"
#include "unit/controller/management/api/fake_array.h"

namespace dyad::api {
namespace {

// Host "db" maps all volumes. Each controller has two iSCSI portals.
class HostGuard : public testing::Test {
 protected:
  using Edit = std::function<Status(wire::ArrayConfig&)>;

  void SetUp() override {
    wire::ArrayConfig config = build_test_config();
    ASSERT_OK(create_volume(config, tib, {.name = "vol1", .size_bytes = mib}, fill_secure_random));
    ASSERT_OK(add_host(config,
                       {.name = "db", .iqn = "iqn.2024-01.example:db", .volumes = {.all = true}}));
    ASSERT_OK(make_portal_edit(Slot::a, {1, 2})(config));
    ASSERT_OK(make_portal_edit(Slot::b, {3, 4})(config));
    view_ = build_healthy_view(config, /*generation=*/1);
    for (ControllerView& controller : view_.controllers) {
      controller.report.clear_host_paths();
    }
  }

  static Edit make_portal_edit(Slot slot, const std::vector<uint16_t>& tcp_ports) {
    std::vector<PortSpec> ports;
    ports.reserve(tcp_ports.size());
    for (const uint16_t tcp_port : tcp_ports) {
      ports.push_back({.listen = {"127.0.0.1", tcp_port}});
    }
    return [=](wire::ArrayConfig& config) { return set_iscsi_ports(config, slot, ports); };
  }

  static Edit make_iqn_edit(const std::string& iqn) {
    return [=](wire::ArrayConfig& config) { return set_host_iqn(config, "db", iqn); };
  }

  void add_iscsi_path(Slot slot, uint32_t port_index) {
    wire::ControllerReport& report = view_.controllers[to_index(slot)].report;
    wire::HostPath& path = *report.add_host_paths();
    path.set_host_id(1);
    path.set_is_iscsi(true);
    path.set_port_index(port_index);
    report.set_host_path_count(report.host_paths_size());
  }

  Status check_edit(const Edit& edit) const {
    wire::ArrayConfig config = *view_.config;
    EXPECT_OK(edit(config));
    return check_connected_hosts_keep_access(view_, config);
  }

  ArrayView view_;
  const std::vector<Edit> revoking_edits_{
      [](wire::ArrayConfig& config) { return delete_volume(config, "vol1", /*force=*/false); },
      [](wire::ArrayConfig& config) { return unmap_volumes(config, "db", {.all = true}); },
      [](wire::ArrayConfig& config) { return remove_host(config, "db"); },
      make_iqn_edit("iqn.2024-01.example:other"),
      make_portal_edit(Slot::b, {}),
  };
};

TEST_F(HostGuard, RefusesEachRevocationOnlyWhileTheHostIsConnected) {
  for (const Edit& edit : revoking_edits_) {
    EXPECT_OK(check_edit(edit));
  }
  add_iscsi_path(Slot::b, 0);
  for (const Edit& edit : revoking_edits_) {
    EXPECT_ERROR(check_edit(edit), "use --force");
  }
  EXPECT_OK(check_edit(make_iqn_edit("iqn.2024-01.example:DB")));
}

TEST_F(HostGuard, RefusesEachRevocationWhileThePartnersPathsAreUnknown) {
  view_.mirror_connected = false;
  view_.controllers[1].report.set_host_path_count(1);
  for (const Edit& edit : revoking_edits_) {
    view_.controllers[1].online = true;
    EXPECT_ERROR(check_edit(edit), "controller b has connected hosts");
    view_.controllers[1].online = false;
    view_.state = RedundancyState::offline;
    EXPECT_ERROR(check_edit(edit), "controller b has connected hosts");
    view_.state = RedundancyState::solo;
    EXPECT_OK(check_edit(edit));
  }
}

TEST_F(HostGuard, AllowsAPortalChangeThatLeavesAPath) {
  add_iscsi_path(Slot::a, 1);
  EXPECT_OK(check_edit(make_portal_edit(Slot::a, {2})));
  EXPECT_ERROR(check_edit(make_portal_edit(Slot::a, {1, 5})), "last iSCSI path of host 'db'");
  add_iscsi_path(Slot::b, first_adopted_port_index);
  EXPECT_ERROR(check_edit(make_portal_edit(Slot::a, {})), "last iSCSI path of host 'db'");
  add_iscsi_path(Slot::b, 0);
  EXPECT_OK(check_edit(make_portal_edit(Slot::a, {})));
}

TEST_F(HostGuard, DoesNotRelyOnASilentSession) {
  add_iscsi_path(Slot::a, 0);
  add_iscsi_path(Slot::b, 0);
  view_.controllers[1].report.mutable_host_paths(0)->set_is_silent(true);
  EXPECT_ERROR(check_edit(make_portal_edit(Slot::a, {})), "last iSCSI path of host 'db'");
  EXPECT_ERROR(check_no_dependent_hosts(view_, Slot::a), "last path of 1 host(s)");
  EXPECT_OK(check_edit(make_portal_edit(Slot::b, {})));
  EXPECT_OK(check_no_dependent_hosts(view_, Slot::b));

  view_.controllers[0].report.mutable_host_paths(0)->set_is_silent(true);
  EXPECT_OK(check_edit(make_portal_edit(Slot::a, {})));
  EXPECT_OK(check_no_dependent_hosts(view_, Slot::a));
}

}  // namespace
}  // namespace dyad::api
