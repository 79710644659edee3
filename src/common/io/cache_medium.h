#pragma once

#include "common/base/bytes.h"
#include "common/base/callback.h"
#include "common/base/status.h"

namespace dyad {

// The memory that holds a controller's cache file and outlives its process. All functions except
// order_stores run on the control reactor, as do their callbacks.
class CacheMedium {
 public:
  using MappingCallback = Callback<void(StatusOr<MutableBytes>)>;

  virtual ~CacheMedium() = default;

  // Maps the existing file, page-aligned. Fails with kNotFound if there is none. Until
  // start_use, all but its first page may be encrypted.
  virtual StatusOr<MutableBytes> open() = 0;

  // Creates and maps a file of `size_bytes` that holds `prefix` and then zeros, with all its space
  // allocated. A kill leaves either no new file or a whole one. An existing file is unmapped and
  // quarantined under another name, never overwritten.
  virtual void create(uint64_t size_bytes, std::string prefix, MappingCallback on_created) = 0;

  // Prepares the opened file for stores, once it is verified. The medium may move it, so the result
  // replaces that of open().
  virtual void start_use(MappingCallback on_mapped) = 0;

  // Deletes the files that create() quarantined, without blocking.
  virtual void remove_quarantined_files() = 0;

  // A kill keeps every store that precedes this call if it keeps any that follows. Thread-safe.
  virtual void order_stores() = 0;

  // Identifies the period in which unsynced stores are retained: a hash of the kernel's boot ID, or
  // 0 if the medium keeps them through a power loss.
  virtual uint64_t get_retention_id() const = 0;
  // Returns whether the period `retention_id`, which is not 0, has lasted until now.
  virtual bool has_retained_stores(uint64_t retention_id) const {
    return retention_id == get_retention_id();
  }

  // Returns false while a lack of space or of a directory makes a declared battery void.
  virtual bool can_use_battery() const { return true; }

  // Writes all stores to stable storage. It blocks, so it is only for shutdown.
  virtual Status sync() = 0;
};

}  // namespace dyad
