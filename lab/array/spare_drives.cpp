#include "lab/array/spare_drives.h"

#include "admin/install/subprocess.h"
#include "common/base/file_tree.h"
#include "common/config/node_config.h"

namespace dyad::lab {
namespace {

// It is inside the drive directory, so it is on the same file system and is removed with it.
std::string get_spare_directory(const ArrayLayout& layout) {
  return layout.get_path(layout.drive_directory) + "/spare";
}

}  // namespace

Status copy_drives_to_spare(const ArrayLayout& layout) {
  RETURN_IF_ERROR(create_directories(get_spare_directory(layout)).status());
  std::vector<std::string> command{"cp", "--target-directory", get_spare_directory(layout)};
  const std::string directory = layout.get_path(layout.drive_directory);
  for (const std::string& name : list_directory(directory)) {
    if (name.ends_with(".img") || name.ends_with(".mdb") || name == "write-counts") {
      command.push_back(fmt::format("{}/{}", directory, name));
    }
  }
  return install::run_program(command);
}

Status start_enclosure_on_spare(const LabArray& array) {
  const ArrayLayout& layout = array.get_layout();
  ASSIGN_OR_RETURN(EnclosureConfig config,
                   load_enclosure_config(layout.get_config_path(Node::enclosure)));
  ASSIGN_OR_RETURN(config.drive_directory, create_directories(get_spare_directory(layout)));
  const std::string config_path = config.drive_directory + "/enclosure.toml";
  RETURN_IF_ERROR(save_enclosure_config(config_path, config));
  if (!path_exists(config.drive_directory + "/reservations.mdb")) {
    RETURN_IF_ERROR(install::run_program(
        {get_program_path("dyad-enclosure"), "--config", config_path, "--format"}));
  }
  return array.start_node(Node::enclosure, config_path);
}

}  // namespace dyad::lab
