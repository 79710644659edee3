#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace dyad {

// Durably writes sectors that have no record. The caller keeps overlapping I/O away.
class StoreWriter {
 public:
  virtual ~StoreWriter() = default;

  virtual bool can_write(uint64_t offset_bytes, uint64_t length_bytes) const = 0;
  // Returns whether a write is cheaper this way even if the log has room for it. `has_other_path`
  // is whether its host could retry it at the other controller.
  virtual bool is_preferred(uint64_t length_bytes, bool has_other_path) const = 0;
  // Returns how often the handler will be called. `data` must stay valid until then.
  virtual uint32_t write(uint64_t offset_bytes, Bytes data, uint64_t tag) = 0;
  // Call it only once the epoch or the foreground connection has ended.
  virtual void cancel_writes() = 0;
};

}  // namespace dyad
