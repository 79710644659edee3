#include "enclosure/server/directory_entry.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

namespace dyad::enclosure {
namespace {

// Returns 0 with errno set if it fails. It requests no timestamp, which would make the file's next
// write update the inode.
uint64_t read_inode_number(const FileDescriptor& directory, const std::string& name) {
  struct statx attributes{};
  return ::statx(directory.get(), name.c_str(), 0, STATX_INO, &attributes) == 0 ? attributes.stx_ino
                                                                                : 0;
}

}  // namespace

StatusOr<DirectoryEntry> DirectoryEntry::open_name(const std::string& path) {
  const size_t name_index = path.rfind('/') + 1;
  DirectoryEntry entry;
  entry.name_ = path.substr(name_index);
  ASSIGN_OR_RETURN(entry.directory_, open_file(path.substr(0, name_index) + ".", O_PATH));
  return entry;
}

StatusOr<DirectoryEntry> DirectoryEntry::open(const std::string& path) {
  ASSIGN_OR_RETURN(DirectoryEntry entry, open_name(path));
  entry.inode_number_ = read_inode_number(entry.directory_, entry.name_);
  if (entry.inode_number_ == 0) {
    return make_errno_error("cannot stat " + path);
  }
  return entry;
}

void DirectoryEntry::adopt_inode(const DirectoryEntry& other) {
  std::atomic_ref(inode_number_).store(other.inode_number_);
}

bool DirectoryEntry::is_replaced() const {
  const uint64_t inode_number = read_inode_number(directory_, name_);
  return inode_number == 0 ? errno == ENOENT
                           : inode_number != std::atomic_ref(inode_number_).load();
}

}  // namespace dyad::enclosure
