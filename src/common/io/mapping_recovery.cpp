#include "common/io/mapping_recovery.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <vector>

#include "common/base/limits.h"

namespace dyad {
namespace {

// A fault reads a whole folio, so any unreadable page of the folio can be its cause.
constexpr uint64_t max_folio_bytes = 2 * mib;
// A fault that keeps recurring has another cause, such as a full file system.
constexpr int max_repeated_fault_count = 16;

// A lock that a signal handler may take. Its holder never accesses a mapping.
class SignalSafeLock {
 public:
  void lock() {
    while (is_locked_.test_and_set(std::memory_order_acquire)) {
      ::poll(nullptr, 0, /*timeout=*/1);
    }
  }
  void unlock() { is_locked_.clear(std::memory_order_release); }

 private:
  std::atomic_flag is_locked_;
};

SignalSafeLock recovery_lock;  // Protects the next three variables.
std::vector<const MappingRecovery*> recoveries;
struct sigaction previous_action;
alignas(page_bytes) std::array<char, page_bytes> page_buffer;

void handle_bus_error(int signal_number, siginfo_t* info, void* /*context*/) {
  thread_local const void* last_address = nullptr;
  thread_local int repeated_count = 0;
  const int saved_errno = errno;
  const std::scoped_lock lock(recovery_lock);
  const void* address = info->si_addr;
  repeated_count = std::exchange(last_address, address) == address ? repeated_count + 1 : 0;
  const auto recover_page = [&](const MappingRecovery* recovery) {
    return recovery->recover_page(address);
  };
  if (info->si_code != BUS_ADRERR || repeated_count == max_repeated_fault_count ||
      std::ranges::none_of(recoveries, recover_page)) {
    ::sigaction(signal_number, &previous_action, nullptr);
    ::raise(signal_number);
  }
  errno = saved_errno;
}

}  // namespace

MappingRecovery::MappingRecovery(const FileDescriptor& file, MutableBytes bytes)
    : descriptor_(file.get()),
      direct_file_(::open(fmt::format("/proc/self/fd/{}", file.get()).c_str(),
                          O_RDONLY | O_DIRECT | O_CLOEXEC)),
      bytes_(bytes) {
  const std::scoped_lock lock(recovery_lock);
  if (recoveries.empty()) {
    struct sigaction action{};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(SIGBUS, &action, &previous_action);
  }
  recoveries.push_back(this);
}

MappingRecovery::~MappingRecovery() {
  const std::scoped_lock lock(recovery_lock);
  std::erase(recoveries, this);
  if (recoveries.empty()) {
    ::sigaction(SIGBUS, &previous_action, nullptr);
  }
}

void MappingRecovery::restore_file_size() const {
  if (struct stat metadata{};
      ::fstat(descriptor_, &metadata) == 0 && metadata.st_size < std::ssize(bytes_)) {
    std::ignore = ::ftruncate(descriptor_, std::ssize(bytes_));
  }
}

bool MappingRecovery::recover_page(const void* address) const {
  const uint64_t fault_offset =
      reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(bytes_.data());
  if (fault_offset >= bytes_.size()) {
    return false;
  }
  restore_file_size();
  const auto folio_offset = static_cast<off_t>(round_down(fault_offset, max_folio_bytes));
  const off_t end_offset =
      std::min(folio_offset + static_cast<off_t>(max_folio_bytes), std::ssize(bytes_));
  for (off_t offset = folio_offset; offset < end_offset; offset += page_bytes) {
    if (!is_page_readable(offset)) {
      // A write of a whole page reads nothing, and lets the disk remap its sectors.
      page_buffer.fill('\xff');
      if (::pwrite(descriptor_, page_buffer.data(), page_bytes, offset) != page_bytes) {
        return false;
      }
    }
  }
  return true;
}

// A buffered read finds a page that is only in memory. A direct read does not fail because of
// another page of the folio.
bool MappingRecovery::is_page_readable(off_t offset) const {
  return ::pread(descriptor_, page_buffer.data(), 1, offset) >= 0 ||
         ::pread(direct_file_.get(), page_buffer.data(), page_bytes, offset) >= 0;
}

}  // namespace dyad
