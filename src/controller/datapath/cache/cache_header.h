// The first page of a mapped cache file, and this boot's private copy of it.
//
// Another program can overwrite the file while it is mapped. Reads stay right, because each record
// is verified against its descriptor in private memory. But the file is then a mixture of two
// caches, which no later boot may trust (safety rule 11). A copy replaces the header first, so the
// header holds the sequence twice: damage changes one of the two words, and a copy changes both.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/status.h"
#include "common/protocol/store_summary.h"

namespace dyad {

struct CacheIdentity {
  std::array<uint8_t, 16> array_uuid;
  CacheId cache_id;
  uint64_t frame_count;
};

// Every heartbeat carries a new sequence, so the enclosure's `max_sequence` can have reached it
// only through another copy of the file. The copy that gets this error sends no higher sequence, so
// the other copy never gets it.
Status check_sequence_is_newest(uint64_t sent_sequence, uint64_t max_sequence);

// Any thread may use it, except where a function names the control reactor.
class alignas(64) CacheHeader {
 public:
  static std::string encode_header(const CacheIdentity& identity);
  // Fails with kInvalidArgument if the format is unknown, and with kDataLoss if the header is
  // missing, corrupt or invalidated.
  static StatusOr<std::shared_ptr<CacheHeader>> open(MutableBytes memory);

  const CacheIdentity& get_identity() const { return expected_.identity; }

  // The sequence rises with time, so that an old copy of the file is recognized.
  uint64_t get_sequence() const { return sequence_.load(std::memory_order_acquire); }
  // On the control reactor. It also repairs a damaged header, and invalidates an overwritten one.
  void advance_sequence();

  // On the control reactor. See CacheMedium::get_retention_id.
  uint64_t get_retention_id() const { return expected_.retention_id; }
  void set_retention_id(uint64_t retention_id);

  // Returns false once the file is overwritten or invalidated. The boot must then end.
  bool is_valid() {
    const uint64_t sequence = get_sequence();
    const uint64_t stored_sequence = load_word(stored_->sequence_xor_cache_id) ^ get_cache_id();
    if (stored_sequence - sequence > max_concurrent_advance_count) [[unlikely]] {
      invalidate_if_overwritten(sequence);
    }
    return !is_invalidated_.load(std::memory_order_relaxed);
  }
  // Makes every later boot quarantine the file, and logs `cause`.
  void invalidate(std::string_view cause);

  // Writes wait while the enclosure could not tell this file from a copy that lacks them.
  bool accepts_writes() const { return accepts_writes_.load(std::memory_order_relaxed); }
  void set_accepts_writes(bool accepts) { accepts_writes_.store(accepts); }

  // The count is not 0 while frames may hold data of a deleted volume.
  uint64_t get_erase_request_count() const { return load_word(stored_->erase_request_count); }
  void request_erasure();
  // Does nothing if a request has arrived since `request_count` was read.
  void finish_erasure(uint64_t request_count);

  // On the control reactor. The latest position of the enclosure's store that the cache's
  // controller has seen. It is all zeros if none is intact.
  StorePosition load_store_position() const;
  void save_store_position(const StorePosition& position);

  // On the control reactor.
  void check_invariants() const;

 private:
  struct CheckedPosition {
    StorePosition position;
    uint64_t checksum;
  };

  struct Fields {
    std::array<char, 8> magic;
    uint32_t version;
    uint32_t identity_checksum;
    CacheIdentity identity;
    uint64_t sequence;
    uint64_t retention_id;  // 0 if every store is on stable storage.
    // Releases up to 1.2.0 neither read nor update the remaining fields.
    uint64_t sequence_xor_cache_id;
    uint64_t erase_request_count;
    std::array<CheckedPosition, 2> store_positions;  // A kill can tear only one.
  };

  // How far the control reactor may advance the sequence between two loads of another thread.
  static constexpr uint64_t max_concurrent_advance_count = 1 << 20;

  explicit CacheHeader(Fields& stored)
      : stored_(&stored), expected_(stored), sequence_(expected_.sequence) {}

  static uint64_t load_word(uint64_t& word) {
    return std::atomic_ref(word).load(std::memory_order_acquire);
  }
  CacheId get_cache_id() const { return expected_.identity.cache_id; }
  void invalidate_if_overwritten(uint64_t sequence);
  void repair_constant_fields();

  Fields* const stored_;
  Fields expected_;
  std::atomic<uint64_t> sequence_;  // Published after both stored words.
  std::atomic<bool> is_invalidated_ = false;
  std::atomic<bool> accepts_writes_ = true;
  uint32_t sequence_mismatch_count_ = 0;
};

}  // namespace dyad
