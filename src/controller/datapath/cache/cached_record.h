#pragma once

#include "common/format/record.h"

namespace dyad {

enum class DataState : uint8_t {
  present,
  missing,     // Journal-only or corrupt: it must be loaded from its other copy.
  unreadable,  // Missing, and no other copy could be read.
};

// The in-memory state of one cache frame. A free frame uses only `next`.
struct alignas(64) CachedRecord {
  RecordDescriptor descriptor;
  CachedRecord* previous;  // The volume's records, in LSN order.
  CachedRecord* next;
  CachedRecord* next_in_bucket;
  DataState data_state;
  bool is_stored;  // The descriptor is in the cache file.
  // A drive failed the last read of the journal's copy, which may therefore be intact.
  bool has_journal_read_error;
};

}  // namespace dyad
