#include "controller/datapath/cache/cache_file.h"

#include "common/base/checksum.h"
#include "common/base/log.h"

namespace dyad {
namespace {

// One instruction stores it, so a kill cannot tear it.
using AtomicUnit = uint64_t __attribute__((vector_size(16), may_alias));

struct StoredVolumeEntry {
  Lsn complete_lsn;
  uint32_t record_count : 30;
  uint32_t is_changing : 1;
  uint32_t is_damaged : 1;
  uint32_t volume_id_xor_checksum;
};
static_assert(sizeof(StoredVolumeEntry) == sizeof(AtomicUnit));

constexpr uint64_t entries_offset = page_bytes;
constexpr uint64_t descriptors_offset =
    entries_offset + max_volume_count * sizeof(StoredVolumeEntry);

uint64_t get_pages_offset(uint64_t frame_count) {
  return round_up(descriptors_offset + frame_count * sizeof(RecordDescriptor), page_bytes);
}

// It takes a copy, so that the caller can assemble its entry in a register.
uint32_t compute_checksum(StoredVolumeEntry stored) {
  return compute_crc32c(
      view_struct(stored).first(offsetof(StoredVolumeEntry, volume_id_xor_checksum)));
}

// The compiler would widen the load, which would then wait for all earlier stores, a page of data
// included, instead of taking its value from the last one.
bool load_flag(const volatile bool& flag) { return flag; }

StoredVolumeEntry encode_entry(const VolumeEntry& entry) {
  StoredVolumeEntry stored{.complete_lsn = entry.complete_lsn,
                           .record_count = entry.record_count,
                           .is_changing = load_flag(entry.is_changing),
                           .is_damaged = load_flag(entry.is_damaged)};
  stored.volume_id_xor_checksum = entry.volume_id ^ compute_checksum(stored);
  return stored;
}

VolumeEntry decode_entry(const void* encoded) {
  StoredVolumeEntry stored;
  std::memcpy(&stored, encoded, sizeof(stored));
  return {.volume_id = stored.volume_id_xor_checksum ^ compute_checksum(stored),
          .complete_lsn = stored.complete_lsn,
          .record_count = stored.record_count,
          .is_changing = stored.is_changing != 0,
          .is_damaged = stored.is_damaged != 0};
}

}  // namespace

uint64_t CacheFile::get_file_bytes(uint64_t frame_count) {
  return get_pages_offset(frame_count) + frame_count * page_bytes;
}

std::string CacheFile::make_prefix(const CacheIdentity& identity) {
  std::string prefix = CacheHeader::encode_header(identity);
  prefix.resize(entries_offset);
  const StoredVolumeEntry unused_entry = encode_entry({});
  while (prefix.size() < descriptors_offset) {
    prefix.append(view_text(view_struct(unused_entry)));
  }
  return prefix;
}

StatusOr<CacheFile> CacheFile::open(CacheMedium& medium, MutableBytes memory) {
  ASSIGN_OR_RETURN(std::shared_ptr<CacheHeader> header, CacheHeader::open(memory));
  const uint64_t frame_count = header->get_identity().frame_count;
  if (frame_count > memory.size() / page_bytes || memory.size() < get_file_bytes(frame_count)) {
    return make_error(StatusCode::kDataLoss, "it is truncated to {} bytes", memory.size());
  }
  return CacheFile(medium, std::move(header), memory.data());
}

CacheFile::CacheFile(CacheMedium& medium, std::shared_ptr<CacheHeader> header, std::byte* memory)
    : medium_(&medium),
      header_(std::move(header)),
      volume_entries_(memory + entries_offset),
      descriptors_(reinterpret_cast<RecordDescriptor*>(memory + descriptors_offset)),
      pages_(memory + get_pages_offset(get_identity().frame_count)),
      expected_entries_(max_volume_count) {}

uint64_t CacheFile::advance_sequence() {
  header_->advance_sequence();
  medium_->order_stores();
  return get_sequence();
}

bool CacheFile::may_have_lost_pages() const {
  const uint64_t retention_id = header_->get_retention_id();
  return retention_id != 0 && !medium_->has_retained_stores(retention_id);
}

Status CacheFile::mark_unsynced() {
  const uint64_t previous_id = header_->get_retention_id();
  if (previous_id == medium_->get_retention_id()) {
    return {};
  }
  header_->set_retention_id(medium_->get_retention_id());
  Status status = medium_->sync();
  if (!status.ok()) {
    header_->set_retention_id(previous_id);  // The next boot must write the header again.
  }
  return status;
}

Status CacheFile::sync() {
  if (header_->get_retention_id() == 0) {
    return {};
  }
  if (Status status = medium_->sync(); !status.ok()) {
    // Linux has marked the failed pages clean, so a second sync would succeed without them.
    header_->invalidate(get_message(status));
    return status;
  }
  header_->set_retention_id(0);
  return medium_->sync();
}

VolumeEntry CacheFile::load_volume_entry(uint32_t volume_index) const {
  return decode_entry(volume_entries_ + volume_index * sizeof(StoredVolumeEntry));
}

void CacheFile::store_volume_entry(uint32_t volume_index, const VolumeEntry& entry) {
  const StoredVolumeEntry stored = encode_entry(entry);
  std::memcpy(&expected_entries_[volume_index], &stored, sizeof(stored));
  store_atomically(volume_entries_ + volume_index * sizeof(stored), &stored);
}

void CacheFile::verify_volume_entries() {
  std::byte* stored = volume_entries_;
  for (const auto& expected : expected_entries_) {
    if ((expected[0] | expected[1]) != 0 && std::memcmp(stored, &expected, sizeof(expected)) != 0) {
      const VolumeId volume_id = decode_entry(&expected).volume_id;
      if (decode_entry(stored).volume_id == volume_id) {
        header_->invalidate(fmt::format("it has an old entry for volume {}", volume_id));
      } else {
        log_warning("volume {}: repairing its entry in the cache file", volume_id);
        store_atomically(stored, &expected);
      }
    }
    stored += sizeof(expected);
  }
}

void CacheFile::forget_volume_entry(VolumeId volume_id) {
  for (auto& expected : expected_entries_) {
    if (decode_entry(&expected).volume_id == volume_id) {
      expected = {};
    }
  }
}

void CacheFile::store_descriptor(FrameIndex frame, const RecordDescriptor& descriptor) {
  auto* destination = reinterpret_cast<std::byte*>(&descriptors_[frame]);
  store_atomically(destination + sizeof(AtomicUnit), &view_struct(descriptor)[sizeof(AtomicUnit)]);
  store_atomically(destination, &descriptor);
}

void CacheFile::clear_descriptor(FrameIndex frame) {
  constexpr RecordDescriptor cleared{};
  store_atomically(&descriptors_[frame], &cleared);
}

void CacheFile::verify_descriptor(FrameIndex frame, const RecordDescriptor& expected) {
  const RecordDescriptor stored = descriptors_[frame];
  if (stored == expected) {
    return;
  }
  if (stored.is_well_formed()) {
    header_->invalidate(fmt::format("frame {} has lsn={} of volume {}, not lsn={} of volume {}",
                                    frame, stored.lsn, stored.volume_id, expected.lsn,
                                    expected.volume_id));
  } else {
    log_warning("volume {}: repairing the descriptor of lsn={}", expected.volume_id, expected.lsn);
    store_descriptor(frame, expected);
  }
}

[[gnu::always_inline]] inline void CacheFile::store_atomically(void* destination,
                                                               const void* source) {
  // A kill before the next heartbeat must not leave this boot's metadata under another's header.
  if (!header_->is_valid()) [[unlikely]] {
    return;
  }
  AtomicUnit unit;
  std::memcpy(&unit, source, sizeof(unit));
  *static_cast<volatile AtomicUnit*>(destination) = unit;
  medium_->order_stores();
}

}  // namespace dyad
