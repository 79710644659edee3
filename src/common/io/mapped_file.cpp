#include "common/io/mapped_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <vector>

#include "common/base/cpu_affinity.h"
#include "common/base/log.h"
#include "common/base/units.h"

namespace dyad {
namespace {

// madvise and munmap hold the process's mmap lock, which delays other threads' mmap calls and page
// faults. So one call covers no more than this.
constexpr size_t chunk_bytes = 512 * kib;
constexpr size_t huge_page_bytes = 2 * mib;
constexpr unsigned max_populate_thread_count = 8;

// Smaller files gain too little to justify the memory compaction that huge pages may need.
constexpr uint64_t min_collapsed_file_bytes = 512 * mib;
constexpr size_t collapse_chunk_bytes = 8 * huge_page_bytes;
constexpr int madv_collapse = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks.

// A deleted file keeps its space until a dead process's mapping of it has been torn down.
constexpr int space_check_count = 100;
constexpr Duration space_check_interval = 50ms;

// Refuses a file that cannot fit, before it fills the file system for everything else on it.
Status wait_for_space(const FileDescriptor& file, uint64_t size_bytes, const std::string& path,
                      const std::stop_token& stop_token) {
  for (int check_index = 0;; ++check_index) {
    struct statfs file_system{};
    ::fstatfs(file.get(), &file_system);
    const uint64_t total_bytes = file_system.f_blocks * file_system.f_bsize;  // 0 if unlimited.
    const uint64_t free_bytes = file_system.f_bavail * file_system.f_bsize;
    if (total_bytes == 0 || size_bytes <= free_bytes) {
      return {};
    }
    if (size_bytes > total_bytes || check_index == space_check_count ||
        stop_token.stop_requested()) {
      return make_error(StatusCode::kResourceExhausted,
                        "no space for {}: it needs {}, and its file system has {} free", path,
                        format_size(size_bytes), format_size(free_bytes));
    }
    std::this_thread::sleep_for(space_check_interval);
  }
}

StatusOr<struct stat> stat_regular_file(const FileDescriptor& file, const std::string& path) {
  struct stat metadata{};
  if (::fstat(file.get(), &metadata) != 0) {
    return make_errno_error("cannot stat " + path);
  }
  if (!S_ISREG(metadata.st_mode)) {
    return make_input_error("{} is not a regular file", path);
  }
  return metadata;
}

// Returns the file's size.
StatusOr<uint64_t> allocate_holes(const FileDescriptor& file, const std::string& path) {
  ASSIGN_OR_RETURN(const struct stat metadata, stat_regular_file(file, path));
  if (metadata.st_blocks * S_BLKSIZE < metadata.st_size) {
    errno = ::posix_fallocate(file.get(), 0, metadata.st_size);
    if (errno != 0) {
      return make_errno_error("cannot allocate space for " + path);
    }
  }
  return static_cast<uint64_t>(metadata.st_size);
}

template <int Advice>
bool advise_chunk(MutableBytes chunk) {
  return ::madvise(chunk.data(), chunk.size(), Advice) == 0;
}

// Allocates huge pages, whatever the tmpfs mount's huge= option. Each must replace a small page.
bool collapse_chunk(MutableBytes chunk) {
  for (size_t offset = 0; offset < chunk.size(); offset += huge_page_bytes) {
    advise_chunk<MADV_POPULATE_WRITE>(chunk.subspan(offset, 1));
  }
  return advise_chunk<madv_collapse>(chunk) || errno == EAGAIN;
}

// Maps the file at a multiple of huge_page_bytes. Returns MAP_FAILED with errno set on failure.
void* map_aligned(const FileDescriptor& file, uint64_t size_bytes, int protection) {
  const size_t range_bytes = size_bytes + huge_page_bytes;
  void* range = ::mmap(nullptr, range_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  void* hint = nullptr;
  if (range != MAP_FAILED) {
    ::munmap(range, range_bytes);
    size_t space_bytes = range_bytes;
    hint = std::align(huge_page_bytes, size_bytes, range, space_bytes);
  }
  // On DAX, MAP_SYNC makes a page's file system metadata durable before the first store to it.
  // Other files refuse the flag.
  void* address =
      ::mmap(hint, size_bytes, protection, MAP_SHARED_VALIDATE | MAP_SYNC, file.get(), 0);
  return address != MAP_FAILED || (errno != EOPNOTSUPP && errno != EINVAL)
             ? address
             : ::mmap(hint, size_bytes, protection, MAP_SHARED, file.get(), 0);
}

// Locked pages cost more to map and unmap, so a machine without swap space gets no lock.
void prevent_swapping(void* address, uint64_t size_bytes, const std::string& path) {
  if (struct sysinfo system{}; ::sysinfo(&system) == 0 && system.totalswap > 0 &&
                               ::mlock2(address, size_bytes, MLOCK_ONFAULT) != 0) {
    log_warning("{}; raise RLIMIT_MEMLOCK, or the kernel may swap it out",
                get_message(make_errno_error("cannot lock " + path + " in memory")));
  }
}

// Unlike madvise, this cannot be descheduled while it holds the mmap lock, which would stall the
// heartbeats. The file must have no holes. The values read are unused, so races on them are benign.
[[clang::no_sanitize("thread")]] bool touch_chunk(MutableBytes chunk) {
  constexpr size_t fault_around_bytes = 64 * kib;
  for (size_t offset = 0; offset < chunk.size(); offset += fault_around_bytes) {
    [[maybe_unused]] const std::byte value = *static_cast<volatile std::byte*>(&chunk[offset]);
  }
  return true;
}

// A thread stops at its first error, which only leaves page faults for later.
void populate_in_parallel(MutableBytes bytes, bool (*populate_chunk)(MutableBytes),
                          const std::stop_token& stop_token, size_t step_bytes = chunk_bytes) {
  const auto populate_range = [&](MutableBytes range) {
    while (!range.empty() && !stop_token.stop_requested()) {
      const size_t byte_count = std::min(step_bytes, range.size());
      if (!populate_chunk(range.first(byte_count))) {
        return;
      }
      range = range.subspan(byte_count);
    }
  };
  const unsigned thread_count = std::min(count_allowed_cpus(), max_populate_thread_count);
  const size_t range_bytes = round_up(divide_round_up(bytes.size(), thread_count), huge_page_bytes);
  std::vector<std::jthread> threads;
  for (size_t offset = 0; offset < bytes.size(); offset += range_bytes) {
    threads.emplace_back(populate_range,
                         bytes.subspan(offset, std::min(range_bytes, bytes.size() - offset)));
  }
}

}  // namespace

bool is_on_tmpfs(const FileDescriptor& file) {
  struct statfs file_system{};
  return ::fstatfs(file.get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

StatusOr<std::unique_ptr<MappedFile>> MappedFile::open(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDWR));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, allocate_holes(file, path));
  return map_file(std::move(file), size_bytes, PROT_READ | PROT_WRITE, path);
}

StatusOr<std::unique_ptr<MappedFile>> MappedFile::open_read_only(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  ASSIGN_OR_RETURN(const struct stat metadata, stat_regular_file(file, path));
  return map_file(std::move(file), metadata.st_size, PROT_READ, path);
}

StatusOr<std::unique_ptr<MappedFile>> MappedFile::create(const std::string& path,
                                                         uint64_t size_bytes,
                                                         const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDWR | O_CREAT | O_EXCL));
  RETURN_IF_ERROR(wait_for_space(file, size_bytes, path, stop_token));
  if (::ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0) {
    return make_errno_error("cannot resize " + path);
  }
  ASSIGN_OR_RETURN(auto mapped_file,
                   map_file(std::move(file), size_bytes, PROT_READ | PROT_WRITE, path));
  if (is_on_tmpfs(mapped_file->file_) && size_bytes >= min_collapsed_file_bytes) {
    populate_in_parallel(mapped_file->bytes_, collapse_chunk, stop_token, collapse_chunk_bytes);
  }
  // On tmpfs, write faults allocate in parallel, which fallocate does not. On a disk they would
  // dirty every page.
  populate_in_parallel(mapped_file->bytes_,
                       is_on_tmpfs(mapped_file->file_) ? advise_chunk<MADV_POPULATE_WRITE>
                                                       : advise_chunk<MADV_POPULATE_READ>,
                       stop_token);
  if (stop_token.stop_requested()) {
    return make_error(StatusCode::kCancelled, "the creation of {} was cancelled", path);
  }
  RETURN_IF_ERROR(allocate_holes(mapped_file->file_, path).status());
  return mapped_file;
}

StatusOr<std::unique_ptr<MappedFile>> MappedFile::map_file(FileDescriptor file, uint64_t size_bytes,
                                                           int protection,
                                                           const std::string& path) {
  void* address = nullptr;
  if (size_bytes > 0) {
    address = map_aligned(file, size_bytes, protection);
    if (address == MAP_FAILED) {
      return make_errno_error("cannot map " + path);
    }
    ::madvise(address, size_bytes, MADV_DONTDUMP);
    // On a disk, one store to a huge page would make the kernel write all of it back.
    if (is_on_tmpfs(file)) {
      ::madvise(address, size_bytes, MADV_HUGEPAGE);
      // Unmapping then leaves the LRU lists, and their lock, alone.
      ::madvise(address, size_bytes, MADV_RANDOM);
      prevent_swapping(address, size_bytes, path);
    }
  }
  return std::unique_ptr<MappedFile>(
      new MappedFile(std::move(file), {static_cast<std::byte*>(address), size_bytes}));
}

MappedFile::~MappedFile() {
  for (size_t offset = 0; offset < bytes_.size(); offset += chunk_bytes) {
    ::munmap(&bytes_[offset], std::min(chunk_bytes, bytes_.size() - offset));
  }
}

// Read faults map 16 pages each, and on tmpfs they map them writable.
void MappedFile::populate(const std::stop_token& stop_token) const {
  populate_in_parallel(bytes_, touch_chunk, stop_token);
}

// On Linux, fsync also covers stores through a shared mapping.
Status MappedFile::sync() const {
  return ::fsync(file_.get()) == 0 ? Status() : make_errno_error("cannot sync the cache file");
}

bool MappedFile::is_displaced_from(const std::string& path) const {
  struct stat named{};
  if (::stat(path.c_str(), &named) != 0) {
    return errno == ENOENT;
  }
  struct stat mapped{};
  return ::fstat(file_.get(), &mapped) == 0 &&
         (named.st_dev != mapped.st_dev || named.st_ino != mapped.st_ino);
}

}  // namespace dyad
