#include "lab/array/drive_faults.h"

#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "common/base/fast_random.h"
#include "lab/array/enclosure_admin.h"

namespace dyad::lab {

Status set_drive_fault(const LabArray& array, uint32_t drive_index, DriveFault fault) {
  const std::string directory = array.get_layout().get_path(array.get_layout().drive_directory);
  ASSIGN_OR_RETURN(DriveFaults faults, load_drive_faults(directory));
  faults.at(drive_index) = fault;
  RETURN_IF_ERROR(save_drive_faults(directory, faults));
  return array.is_running(Node::enclosure) ? reload_drive_faults(array) : Status();
}

Status corrupt_drive(const ArrayLayout& layout, uint32_t drive_index) {
  const std::string path =
      fmt::format("{}/drive-{:02}.img", layout.get_path(layout.drive_directory), drive_index);
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY));
  const auto label_offset =
      static_cast<off_t>(round_up(::lseek(file.get(), 0, SEEK_END), sector_bytes) - page_bytes);
  FastRandom random(std::random_device{}());
  std::vector<uint64_t> words(mib / sizeof(uint64_t));
  // The label is data, so each seek finds an offset.
  for (off_t offset = 0, end_offset = 0; offset < label_offset;) {
    if (offset >= end_offset) {
      offset = ::lseek(file.get(), offset, SEEK_DATA);
      end_offset = std::min(::lseek(file.get(), offset, SEEK_HOLE), label_offset);
      if (offset < 0 || end_offset < 0) {
        return make_errno_error("cannot seek in " + path);
      }
    }
    const off_t byte_count = std::clamp<off_t>(end_offset - offset, 0, mib);
    std::generate_n(words.begin(), byte_count / sizeof(uint64_t),
                    [&] { return random.draw_bits(); });
    if (::pwrite(file.get(), words.data(), byte_count, offset) != byte_count) {
      return make_errno_error("cannot write " + path);
    }
    offset += byte_count;
  }
  return ::fdatasync(file.get()) == 0 ? Status() : make_errno_error("cannot sync " + path);
}

}  // namespace dyad::lab
