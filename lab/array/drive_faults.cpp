#include "lab/array/drive_faults.h"

#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "common/base/fast_random.h"
#include "common/base/file.h"
#include "lab/array/enclosure_admin.h"

namespace dyad::lab {
namespace {

std::string get_drive_file_path(const ArrayLayout& layout, uint32_t drive_index) {
  return fmt::format("{}/drive-{:02}.img", layout.get_path(layout.drive_directory), drive_index);
}

// The pool may have grown since the array was created.
uint64_t measure_largest_drive_file(const ArrayLayout& layout) {
  off_t size = 0;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (const auto file = open_file(get_drive_file_path(layout, index), O_RDONLY); file.ok()) {
      size = std::max(size, ::lseek(file->get(), 0, SEEK_END));
    }
  }
  return std::max<uint64_t>(size, layout.options.drive_bytes);
}

}  // namespace

Status set_drive_fault(const LabArray& array, uint32_t drive_index, DriveFault fault) {
  const std::string directory = array.get_layout().get_path(array.get_layout().drive_directory);
  ASSIGN_OR_RETURN(DriveFaults faults, load_drive_faults(directory));
  faults.at(drive_index) = fault;
  RETURN_IF_ERROR(save_drive_faults(directory, faults));
  return array.is_running(Node::enclosure) ? reload_drive_faults(array) : Status();
}

Status remove_drive(const LabArray& array, uint32_t drive_index) {
  const std::string path = get_drive_file_path(array.get_layout(), drive_index);
  if (::unlink(path.c_str()) != 0) {
    return make_errno_error("cannot remove " + path);
  }
  return set_drive_fault(array, drive_index, DriveFault::none);
}

Status insert_blank_drive(const LabArray& array, uint32_t drive_index) {
  const std::string path = get_drive_file_path(array.get_layout(), drive_index);
  const std::string temporary_path = path + ".blank";
  const auto size = static_cast<off_t>(measure_largest_drive_file(array.get_layout()));
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  if (::ftruncate(file.get(), size) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("cannot create " + path);
  }
  return set_drive_fault(array, drive_index, DriveFault::none);
}

Status corrupt_drive(const ArrayLayout& layout, uint32_t drive_index) {
  const std::string path = get_drive_file_path(layout, drive_index);
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY));
  const auto label_offset = static_cast<off_t>(layout.options.drive_bytes);
  FastRandom random(std::random_device{}());
  std::vector<uint64_t> words(mib / sizeof(uint64_t));
  for (off_t offset = 0; (offset = ::lseek(file.get(), offset, SEEK_DATA)) >= 0;) {
    const off_t end_offset = ::lseek(file.get(), offset, SEEK_HOLE);
    while (offset < end_offset) {
      offset += offset == label_offset ? page_bytes : 0;
      const off_t limit = offset < label_offset ? std::min(end_offset, label_offset) : end_offset;
      const off_t byte_count = std::clamp<off_t>(limit - offset, 0, mib);
      std::generate_n(words.begin(), byte_count / sizeof(uint64_t),
                      [&] { return random.draw_bits(); });
      if (::pwrite(file.get(), words.data(), byte_count, offset) != byte_count) {
        return make_errno_error("cannot write " + path);
      }
      offset += byte_count;
    }
  }
  if (errno != ENXIO) {
    return make_errno_error("cannot seek in " + path);
  }
  return ::fdatasync(file.get()) == 0 ? Status() : make_errno_error("cannot sync " + path);
}

}  // namespace dyad::lab
