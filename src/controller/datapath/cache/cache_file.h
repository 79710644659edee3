// The cache file's format:
//
//   | header | one entry per volume | one descriptor per frame | one page per frame |
//
// A frame holds a record exactly when its descriptor's LSN is not 0. The LSN is stored last and
// cleared first, so a kill between any two stores leaves only whole records.
#pragma once

#include <array>

#include "common/format/record.h"
#include "common/io/cache_medium.h"

namespace dyad {

using FrameIndex = uint32_t;

struct CacheIdentity {
  std::array<uint8_t, 16> array_uuid;
  CacheId cache_id;
  uint64_t frame_count;
};

// What the file says about one volume. It is stored atomically.
struct VolumeEntry {
  VolumeId volume_id = 0;
  // Every live record up to this LSN is committed and is in this file.
  Lsn complete_lsn = 0;
  // How many of the volume's records the file holds, which reveals a destroyed descriptor.
  uint32_t record_count = 0;
  // A record is being added or removed, so the file may hold one more than record_count.
  bool is_changing = false;
  // The file has lost a record of the volume, and has not been brought in sync since.
  bool is_damaged = false;
};

// A view of a mapped cache file. Threads may use distinct frames and volume entries concurrently.
class CacheFile {
 public:
  static uint64_t get_file_bytes(uint64_t frame_count);
  // Returns the start of an empty file, whose remainder is zeros.
  static std::string make_prefix(const CacheIdentity& identity);
  // Fails with kDataLoss if the file is ours but unusable, and otherwise if its format is unknown.
  static StatusOr<CacheFile> open(CacheMedium& medium, MutableBytes memory);

  const CacheIdentity& get_identity() const;

  // The sequence rises with every heartbeat, so that an old copy of the file is recognized.
  uint64_t get_sequence() const;
  uint64_t advance_sequence();

  // Returns whether the machine has rebooted since the last store that was not synced.
  bool may_have_lost_pages() const;
  // Must precede any other store of this process.
  Status mark_unsynced();
  // Makes the file survive a reboot. No store may follow.
  Status sync();

  // A corrupt entry yields an arbitrary volume_id.
  VolumeEntry load_volume_entry(uint32_t volume_index) const;
  void store_volume_entry(uint32_t volume_index, const VolumeEntry& entry);

  const RecordDescriptor& get_descriptor(FrameIndex frame) const { return descriptors_[frame]; }
  MutableBytes get_data(FrameIndex frame, const RecordDescriptor& descriptor) const {
    return {pages_ + uint64_t{frame} * page_bytes + descriptor.get_data_offset(),
            descriptor.get_payload_bytes()};
  }
  // The frame's data must already be in place.
  void store_descriptor(FrameIndex frame, const RecordDescriptor& descriptor);
  void clear_descriptor(FrameIndex frame);

 private:
  struct Header;

  CacheFile(CacheMedium& medium, std::byte* memory, uint64_t frame_count);
  void store_atomically(void* destination, const void* source);

  CacheMedium* medium_;
  Header* header_;
  std::byte* volume_entries_;
  RecordDescriptor* descriptors_;
  std::byte* pages_;
};

}  // namespace dyad
