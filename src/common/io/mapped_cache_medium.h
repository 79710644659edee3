#pragma once

#include <memory>
#include <string>

#include "common/io/cache_encryption.h"
#include "common/io/cache_medium.h"
#include "common/io/cache_storage.h"
#include "common/io/reactor.h"

namespace dyad {

// The medium of a real process: a mapping of the cache in a CacheStorage.
class MappedCacheMedium : public CacheMedium {
 public:
  virtual const CacheStorage& get_storage() const = 0;

  // Makes create and start_use keep the cache in shared memory, unless its directory is in memory
  // already. If there is no room, they map the file on the disk, and trust no battery for it.
  // Returns whether the setting has changed.
  virtual bool set_live_cache_enabled(bool is_enabled) = 0;
  // Sets the key that decrypts a saved cache, and whether later saves are encrypted, also by
  // another process. Until the first call, a cache keeps the setting that it has.
  virtual void set_encryption(const std::string& private_key, bool is_enabled) = 0;
  // Returns whether the cache in use is a live one.
  virtual bool is_live() const = 0;

  // Leaves the mapped cache as a regular file at its path, if it is live or displaced. A file that
  // has displaced it is quarantined. It blocks, and no access to the mapping may follow.
  virtual Status save_cache() = 0;

  // Runs on the control reactor once another program has removed or replaced the mapped file. Its
  // contents would not survive this process, which must therefore stop and call save_cache.
  Callback<void()> on_displaced = [] {};
};

// Returns the medium for the cache at `path`, which holds the lock of CacheStorage::acquire_lock.
// `is_battery_backed` declares that unsynced stores to a mapped file survive a reboot. Destroy the
// medium before `control_reactor`.
StatusOr<std::unique_ptr<MappedCacheMedium>> create_mapped_cache_medium(Reactor& control_reactor,
                                                                        const std::string& path,
                                                                        bool is_battery_backed);

}  // namespace dyad
