#include "controller/datapath/cache/cache_file.h"

#include "common/base/checksum.h"

namespace dyad {

struct CacheFile::Header {
  std::array<char, 8> magic;
  uint32_t version;
  uint32_t identity_checksum;
  CacheIdentity identity;
  uint64_t sequence;
  uint64_t retention_id;  // 0 if every store is on stable storage.
};

namespace {

constexpr std::array cache_magic{'D', 'Y', 'A', 'D', 'C', 'A', 'C', 'H'};
constexpr uint32_t cache_version = 1;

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

}  // namespace

uint64_t CacheFile::get_file_bytes(uint64_t frame_count) {
  return get_pages_offset(frame_count) + frame_count * page_bytes;
}

std::string CacheFile::make_prefix(const CacheIdentity& identity) {
  const Header header{.magic = cache_magic,
                      .version = cache_version,
                      .identity_checksum = compute_crc32c(view_struct(identity)),
                      .identity = identity};
  std::string prefix(view_text(view_struct(header)));
  prefix.resize(entries_offset);
  const StoredVolumeEntry unused_entry = encode_entry({});
  while (prefix.size() < descriptors_offset) {
    prefix.append(view_text(view_struct(unused_entry)));
  }
  return prefix;
}

StatusOr<CacheFile> CacheFile::open(CacheMedium& medium, MutableBytes memory) {
  Bytes input = memory;
  const auto header = take_struct<Header>(input);
  if (!header || header->magic != cache_magic) {
    return make_input_error("the cache file has an unknown format");
  }
  if (header->version != cache_version) {
    return make_input_error("the cache file has format version {}, but this firmware reads {}",
                            header->version, cache_version);
  }
  const uint64_t frame_count = header->identity.frame_count;
  if (header->identity_checksum != compute_crc32c(view_struct(header->identity)) ||
      frame_count > memory.size() / page_bytes || memory.size() < get_file_bytes(frame_count)) {
    return make_error(StatusCode::kDataLoss, "it is truncated or its header is corrupt");
  }
  return CacheFile(medium, memory.data(), frame_count);
}

CacheFile::CacheFile(CacheMedium& medium, std::byte* memory, uint64_t frame_count)
    : medium_(&medium),
      header_(reinterpret_cast<Header*>(memory)),
      volume_entries_(memory + entries_offset),
      descriptors_(reinterpret_cast<RecordDescriptor*>(memory + descriptors_offset)),
      pages_(memory + get_pages_offset(frame_count)) {}

const CacheIdentity& CacheFile::get_identity() const { return header_->identity; }

uint64_t CacheFile::get_sequence() const { return header_->sequence; }

uint64_t CacheFile::advance_sequence() {
  const uint64_t sequence = ++header_->sequence;
  medium_->order_stores();
  return sequence;
}

bool CacheFile::may_have_lost_pages() const {
  return header_->retention_id != 0 && header_->retention_id != medium_->get_retention_id();
}

Status CacheFile::mark_unsynced() {
  const uint64_t retention_id = medium_->get_retention_id();
  return std::exchange(header_->retention_id, retention_id) == retention_id ? Status()
                                                                            : medium_->sync();
}

Status CacheFile::sync() {
  if (header_->retention_id == 0) {
    return {};
  }
  RETURN_IF_ERROR(medium_->sync());
  header_->retention_id = 0;
  return medium_->sync();
}

VolumeEntry CacheFile::load_volume_entry(uint32_t volume_index) const {
  StoredVolumeEntry stored;
  std::memcpy(&stored, volume_entries_ + volume_index * sizeof(stored), sizeof(stored));
  return {.volume_id = stored.volume_id_xor_checksum ^ compute_checksum(stored),
          .complete_lsn = stored.complete_lsn,
          .record_count = stored.record_count,
          .is_changing = stored.is_changing != 0,
          .is_damaged = stored.is_damaged != 0};
}

void CacheFile::store_volume_entry(uint32_t volume_index, const VolumeEntry& entry) {
  const StoredVolumeEntry stored = encode_entry(entry);
  store_atomically(volume_entries_ + volume_index * sizeof(stored), &stored);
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

void CacheFile::store_atomically(void* destination, const void* source) {
  AtomicUnit unit;
  std::memcpy(&unit, source, sizeof(unit));
  *static_cast<volatile AtomicUnit*>(destination) = unit;
  medium_->order_stores();
}

}  // namespace dyad
