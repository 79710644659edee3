#include "admin/install/node_erasure.h"

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <filesystem>

#include "admin/install/node_setup.h"
#include "admin/install/subprocess.h"
#include "common/base/file_tree.h"
#include "common/config/node_config.h"
#include "common/io/cache_storage.h"

namespace dyad::install {
namespace {

namespace fs = std::filesystem;

struct ErasurePlan {
  std::vector<FileDescriptor> locks;  // They keep the node from starting during the erasure.
  std::vector<std::string> unit_names;
  std::vector<std::string> overwritten_paths;
  // The configuration goes last, because a repetition needs it to find the other files.
  std::vector<std::string> removed_paths;
};

// Appends `path` and its variants, such as "<path>.next" and "<path>.quarantined-<id>".
void add_file_variants(const fs::path& path, std::vector<std::string>& paths) {
  for (const std::string& name : list_directory(path.parent_path())) {
    std::error_code error;
    if ((name == path.filename() || name.starts_with(path.filename().string() + ".")) &&
        fs::is_regular_file(path.parent_path() / name, error)) {
      paths.push_back(path.parent_path() / name);
    }
  }
}

// `lock_path` is a file that a process of the node holds while it runs.
Status lock_stopped_node(const std::string& lock_path, ErasurePlan& plan) {
  if (!path_exists(lock_path)) {
    return {};
  }
  StatusOr<FileDescriptor> lock = lock_file(lock_path);
  if (absl::IsUnavailable(lock.status())) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the node is running: run 'systemctl stop {}' first", plan.unit_names.back());
  }
  ASSIGN_OR_RETURN(plan.locks.emplace_back(), std::move(lock));
  return {};
}

void add_installed_keys(const std::vector<std::string>& key_paths, ErasurePlan& plan) {
  for (const std::string& path : key_paths) {
    if (fs::path(path).parent_path() == fs::path(controller_config_path).parent_path()) {
      plan.removed_paths.push_back(path);
    }
  }
}

Status add_controller(ErasurePlan& plan) {
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(controller_config_path));
  plan.unit_names.emplace_back("dyad-controller.service");
  RETURN_IF_ERROR(lock_stopped_node(config.firmware_directory + "/lock", plan));
  RETURN_IF_ERROR(lock_stopped_node(config.cache_file + ".lock", plan));
  add_file_variants(config.cache_file, plan.overwritten_paths);
  // A live cache is overwritten through its link, which leaves its name in shared memory.
  plan.removed_paths = CacheStorage(config.cache_file).list_data_files();
  plan.removed_paths.emplace_back(installed_firmware_directory);
  plan.removed_paths.emplace_back("/etc/systemd/system/dyad-portals.service.d/firmware.conf");
  add_installed_keys(config.trusted_key_files, plan);
  plan.removed_paths.emplace_back(controller_config_path);
  return {};
}

Status add_enclosure(ErasurePlan& plan) {
  ASSIGN_OR_RETURN(const EnclosureConfig config, load_enclosure_config(enclosure_config_path));
  plan.unit_names.emplace_back("dyad-enclosure.service");
  RETURN_IF_ERROR(lock_stopped_node(config.drive_directory + "/lock", plan));
  plan.removed_paths.emplace_back(installed_enclosure_firmware_directory);
  add_installed_keys(config.trusted_key_files, plan);
  plan.removed_paths.emplace_back(enclosure_config_path);
  fmt::print(stderr, "The drives of {} hold all volumes, and are not erased.\n",
             config.drive_directory);
  return {};
}

Status execute_plan(const ErasurePlan& plan) {
  for (const std::string& unit_name : plan.unit_names) {
    RETURN_IF_ERROR(run_program({"systemctl", "disable", unit_name}));
    RETURN_IF_ERROR(remove_tree(fmt::format("/etc/systemd/system/{}.d/mounts.conf", unit_name)));
  }
  for (const std::string& path : plan.overwritten_paths) {
    RETURN_IF_ERROR(run_program({"shred", "--iterations=0", "--zero", "--remove=unlink", path}));
    RETURN_IF_ERROR(sync_parent_directory(path));
  }
  for (const std::string& path : plan.removed_paths) {
    RETURN_IF_ERROR(remove_tree(path));
  }
  return sync_parent_directory(controller_config_path);
}

}  // namespace

Status erase_node(bool force) {
  if (::geteuid() != 0) {
    return make_error(StatusCode::kPermissionDenied, "erasing a node needs root");
  }
  ErasurePlan plan;
  RETURN_IF_ERROR(path_exists(controller_config_path) ? add_controller(plan) : Status());
  RETURN_IF_ERROR(path_exists(enclosure_config_path) ? add_enclosure(plan) : Status());
  add_file_variants(installed_secret_path, plan.overwritten_paths);
  if (!force) {
    return make_error(StatusCode::kFailedPrecondition,
                      "with --force, this destroys the node's configuration and [{}]. A cache may "
                      "hold the only copy of acknowledged writes: check 'dyad status' first",
                      absl::StrJoin(plan.overwritten_paths, ", "));
  }
  return execute_plan(plan);
}

}  // namespace dyad::install
