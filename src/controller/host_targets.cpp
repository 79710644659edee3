#include "controller/host_targets.h"

#include "controller/frontend/iscsi/target.h"
#include "controller/frontend/nvme/target.h"

namespace dyad {
namespace {

class HostTargets final : public FrontEnd {
 public:
  explicit HostTargets(const FrontEndOptions& options)
      : nvme_(nvme::create_target(options)), iscsi_(iscsi::create_target(options)) {}

  // Both targets post to the same reactors, so the first has applied the catalog when the second
  // has.
  void update_catalog(std::shared_ptr<const Catalog> catalog,
                      Callback<void()> on_applied) override {
    nvme_->update_catalog(catalog, nullptr);
    iscsi_->update_catalog(std::move(catalog), std::move(on_applied));
  }

  Status listen(const std::vector<Endpoint>& nvme_endpoints) override {
    RETURN_IF_ERROR(nvme_->listen(nvme_endpoints));
    return iscsi_->listen({});
  }

  void set_adopted_addresses(const std::set<std::string>& addresses) override {
    nvme_->set_adopted_addresses(addresses);
    iscsi_->set_adopted_addresses(addresses);
  }

  std::vector<HostPath> list_host_paths() const override {
    std::vector<HostPath> paths = nvme_->list_host_paths();
    const std::vector<HostPath> iscsi_paths = iscsi_->list_host_paths();
    paths.insert(paths.end(), iscsi_paths.begin(), iscsi_paths.end());
    return paths;
  }

  size_t count_reachable_paths() const override {
    return nvme_->count_reachable_paths() + iscsi_->count_reachable_paths();
  }

 private:
  std::unique_ptr<FrontEnd> nvme_;
  std::unique_ptr<FrontEnd> iscsi_;
};

}  // namespace

std::unique_ptr<FrontEnd> create_host_targets(const FrontEndOptions& options) {
  return std::make_unique<HostTargets>(options);
}

}  // namespace dyad
