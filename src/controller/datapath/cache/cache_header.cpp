#include "controller/datapath/cache/cache_header.h"

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/base/log.h"

namespace dyad {
namespace {

constexpr std::array cache_magic{'D', 'Y', 'A', 'D', 'C', 'A', 'C', 'H'};
constexpr uint32_t cache_version = 1;

// No medium has this retention ID, so older releases quarantine such a file too.
constexpr uint64_t invalidated_retention_id = ~uint64_t{1};

constexpr std::string_view overwritten_cause = "another program has overwritten or truncated it";

}  // namespace

Status check_sequence_is_newest(uint64_t sent_sequence, uint64_t max_sequence) {
  if (max_sequence < sent_sequence) {
    return {};
  }
  return make_error(StatusCode::kDataLoss,
                    "another copy of it is in use: sequence={}, but the enclosure has seen {}",
                    sent_sequence, max_sequence);
}

std::string CacheHeader::encode_header(const CacheIdentity& identity) {
  const Fields fields{.magic = cache_magic,
                      .version = cache_version,
                      .identity_checksum = compute_crc32c(view_struct(identity)),
                      .identity = identity,
                      .sequence_xor_cache_id = identity.cache_id};
  return std::string(view_text(view_struct(fields)));
}

StatusOr<std::shared_ptr<CacheHeader>> CacheHeader::open(MutableBytes memory) {
  if (memory.size() < sizeof(Fields)) {
    return make_error(StatusCode::kDataLoss, "it is truncated to {} bytes", memory.size());
  }
  std::shared_ptr<CacheHeader> header(new CacheHeader(*reinterpret_cast<Fields*>(memory.data())));
  const Fields& fields = header->expected_;
  if (fields.retention_id == invalidated_retention_id) {
    return make_error(StatusCode::kDataLoss, "the controller that last used it invalidated it");
  }
  if (fields.magic != cache_magic) {
    return make_input_error("the cache file has an unknown format");
  }
  if (fields.version != cache_version) {
    return make_input_error("the cache file has format version {}, but this firmware reads {}",
                            fields.version, cache_version);
  }
  if (fields.identity_checksum != compute_crc32c(view_struct(fields.identity))) {
    return make_error(StatusCode::kDataLoss, "its header is corrupt");
  }
  return header;
}

void CacheHeader::advance_sequence() {
  if (!is_valid()) {
    return;
  }
  // An exchange also detects a copy that lands after is_valid. The count is cumulative, because
  // that copy may reach the two words before different calls.
  const auto replace_word = [this](uint64_t& stored, uint64_t& expected, uint64_t value) {
    if (std::atomic_ref(stored).exchange(value) != std::exchange(expected, value)) {
      ++sequence_mismatch_count_;
    }
  };
  const uint64_t sequence = expected_.sequence + 1;
  replace_word(stored_->sequence, expected_.sequence, sequence);
  replace_word(stored_->sequence_xor_cache_id, expected_.sequence_xor_cache_id,
               sequence ^ get_cache_id());
  sequence_.store(sequence, std::memory_order_release);
  if (sequence_mismatch_count_ > 1) {
    invalidate(overwritten_cause);
  } else {
    repair_constant_fields();
  }
}

void CacheHeader::repair_constant_fields() {
  constexpr size_t identity_bytes = offsetof(Fields, sequence);
  if (std::memcmp(stored_, &expected_, identity_bytes) != 0 ||
      load_word(stored_->retention_id) != expected_.retention_id) {
    if (is_valid()) {
      log_warning("repairing the header of the cache file");
      std::memcpy(stored_, &expected_, identity_bytes);
      set_retention_id(expected_.retention_id);
    }
  }
}

void CacheHeader::set_retention_id(uint64_t retention_id) {
  expected_.retention_id = retention_id;
  // It must not undo a concurrent invalidation.
  if (uint64_t stored_id = load_word(stored_->retention_id); is_valid()) {
    std::atomic_ref(stored_->retention_id).compare_exchange_strong(stored_id, retention_id);
  }
}

void CacheHeader::invalidate_if_overwritten(uint64_t sequence) {
  if (load_word(stored_->identity.cache_id) != get_cache_id() ||
      load_word(stored_->sequence) < sequence) {
    invalidate(overwritten_cause);
  }
}

void CacheHeader::invalidate(std::string_view cause) {
  if (!is_invalidated_.exchange(true)) {
    std::atomic_ref(stored_->retention_id).store(invalidated_retention_id);
    log_error("the cache file can no longer be trusted: {}", cause);
  }
}

void CacheHeader::request_erasure() { std::atomic_ref(stored_->erase_request_count).fetch_add(1); }

void CacheHeader::finish_erasure(uint64_t request_count) {
  std::atomic_ref(stored_->erase_request_count).compare_exchange_strong(request_count, 0);
}

StorePosition CacheHeader::load_store_position() const {
  for (const auto& [position, checksum] : stored_->store_positions) {
    if (checksum == compute_crc32c(view_struct(position))) {
      return position;
    }
  }
  return {};
}

void CacheHeader::save_store_position(const StorePosition& position) {
  for (CheckedPosition& stored : stored_->store_positions) {
    if (stored.position != position && is_valid()) {
      stored = {position, compute_crc32c(view_struct(position))};
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }
  }
}

void CacheHeader::check_invariants() const {
  DCHECK_EQ(get_sequence(), expected_.sequence);
  DCHECK(sequence_mismatch_count_ <= 1 || is_invalidated_);
}

}  // namespace dyad
