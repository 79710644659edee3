// The cache file's format:
//
//   | header | one entry per volume | one descriptor per frame | one page per frame |
//
// A frame holds a record exactly when its descriptor's LSN is not 0. The LSN is stored last and
// cleared first, so a kill between any two stores leaves only whole records.
#pragma once

#include <vector>

#include "common/format/record.h"
#include "common/io/cache_medium.h"
#include "controller/datapath/cache/cache_header.h"

namespace dyad {

using FrameIndex = uint32_t;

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

// A view of a mapped cache file. Threads may use distinct frames and volume entries concurrently,
// each through its own copy of the view. Once the header is invalid, no metadata is stored.
class CacheFile {
 public:
  static uint64_t get_file_bytes(uint64_t frame_count);
  // Returns the start of an empty file, whose remainder is zeros.
  static std::string make_prefix(const CacheIdentity& identity);
  // Fails with kDataLoss if the file is ours but unusable, and otherwise if its format is unknown.
  static StatusOr<CacheFile> open(CacheMedium& medium, MutableBytes memory);

  CacheHeader& get_header() const { return *header_; }
  const CacheIdentity& get_identity() const { return header_->get_identity(); }
  uint64_t get_sequence() const { return header_->get_sequence(); }
  // Returns the new sequence, which a kill can no longer take back.
  uint64_t advance_sequence();

  // Returns whether the machine has rebooted since the last store that was not synced.
  bool may_have_lost_pages() const;
  // Must precede any other store of this process.
  Status mark_unsynced();
  // Makes the file survive a reboot, or invalidates it. No store may follow.
  Status sync();

  // A corrupt entry yields an arbitrary volume_id.
  VolumeEntry load_volume_entry(uint32_t volume_index) const;
  void store_volume_entry(uint32_t volume_index, const VolumeEntry& entry);
  // Compares the file with the last entry that this view stored at each index. It repairs a corrupt
  // entry, and invalidates the header if one is intact but old.
  void verify_volume_entries();
  // Ends the verification of a deleted volume's entry, whose index another view may reuse.
  void forget_volume_entry(VolumeId volume_id);

  const RecordDescriptor& get_descriptor(FrameIndex frame) const { return descriptors_[frame]; }
  MutableBytes get_data(FrameIndex frame, const RecordDescriptor& descriptor) const {
    return {pages_ + uint64_t{frame} * page_bytes + descriptor.get_data_offset(),
            descriptor.get_payload_bytes()};
  }
  MutableBytes get_page(FrameIndex frame) const {
    return {pages_ + uint64_t{frame} * page_bytes, page_bytes};
  }
  // The frame's data must already be in place.
  void store_descriptor(FrameIndex frame, const RecordDescriptor& descriptor);
  void clear_descriptor(FrameIndex frame);
  // As verify_volume_entries, for a frame that holds the record `expected`.
  void verify_descriptor(FrameIndex frame, const RecordDescriptor& expected);

 private:
  CacheFile(CacheMedium& medium, std::shared_ptr<CacheHeader> header, std::byte* memory);
  void store_atomically(void* destination, const void* source);

  CacheMedium* medium_;
  std::shared_ptr<CacheHeader> header_;
  std::byte* volume_entries_;
  RecordDescriptor* descriptors_;
  std::byte* pages_;
  // The encoded entries that this view has stored, by volume index. The others are zeros.
  std::vector<std::array<uint64_t, 2>> expected_entries_;
};

}  // namespace dyad
