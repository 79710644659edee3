#include "common/protocol/drive_faults.h"

#include "common/base/file_tree.h"

namespace dyad {
namespace {

// A line with one character for each drive follows it.
constexpr std::string_view drive_faults_header = "dyad-drive-faults version=1\n";

}  // namespace

StatusOr<DriveFaults> load_drive_faults(const std::string& directory) {
  const std::string path = directory + "/" + drive_faults_file_name;
  DriveFaults faults{};
  faults.fill(DriveFault::none);
  if (!path_exists(path)) {
    return faults;
  }
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kib));
  const size_t end_index = drive_faults_header.size() + drive_count;
  if (!text.starts_with(drive_faults_header) || text.size() != end_index + 1 ||
      text.find_first_not_of(".FHS", drive_faults_header.size()) != end_index) {
    return make_input_error("{} is not a list of drive faults of version 1: remove it", path);
  }
  std::memcpy(faults.data(), &text[drive_faults_header.size()], drive_count);
  return faults;
}

Status save_drive_faults(const std::string& directory, const DriveFaults& faults) {
  return write_file_atomically(
      directory + "/" + drive_faults_file_name,
      fmt::format("{}{}\n", drive_faults_header, view_text(view_struct(faults))));
}

}  // namespace dyad
