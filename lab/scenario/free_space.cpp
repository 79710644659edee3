#include "lab/scenario/free_space.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <filesystem>

#include "common/base/bytes.h"
#include "common/base/file.h"

namespace dyad::scenario {

bool is_in_memory(const std::string& directory) {
  struct statfs usage{};
  std::filesystem::path path = directory;
  while (::statfs(path.c_str(), &usage) != 0 && path.has_relative_path()) {
    path = path.parent_path();
  }
  return usage.f_type == TMPFS_MAGIC;
}

uint64_t get_free_bytes(const std::string& directory) {
  struct statfs usage{};
  const uint64_t free_bytes =
      ::statfs(directory.c_str(), &usage) == 0 ? usage.f_bavail * usage.f_frsize : 0;
  return is_in_memory(directory)
             ? std::min(free_bytes, read_memory_bytes("/proc/meminfo", "MemAvailable"))
             : free_bytes;
}

uint64_t read_memory_bytes(const std::string& path, std::string_view key) {
  const std::string text = read_file(path, 16 * kib).value_or("");
  const std::string prefix = fmt::format("\n{}:", key);
  const size_t position = text.find(prefix);
  return position == std::string::npos
             ? 0
             : kib * std::strtoull(&text[position + prefix.size()], nullptr, 10);
}

}  // namespace dyad::scenario
