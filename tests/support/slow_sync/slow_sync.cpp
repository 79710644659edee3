// For LD_PRELOAD: delays each fsync by a second while the file $DYAD_SLOW_SYNC_FILE exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's name is reserved.
extern "C" int fsync(int descriptor) {
  const char* trigger_path = std::getenv("DYAD_SLOW_SYNC_FILE");
  if (trigger_path != nullptr && ::access(trigger_path, F_OK) == 0) {
    ::sleep(1);
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}
