#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/lost_pages.h"
#include "controller/datapath/cache/volume_log.h"
#include "controller/store/block_map/block_map.h"
#include "controller/store/cipher/family_cipher.h"

namespace dyad {

// The parts of a partition through which host data is found and read.
struct BlockServices {
  StoreContext& context;
  SegmentPool& pool;
  PageReader& reader;
  BlockMap& map;
};

// What the reads, the destage and the journal of one epoch of one volume share.
struct StoredVolume {
  StoredVolume(VolumeLog& volume_log, const VolumeAssignment& volume_assignment)
      : log(volume_log),
        assignment(volume_assignment),
        placement(volume_assignment.store.value()),
        cipher(placement.key),
        lost_pages(volume_log.get_volume_id()) {}

  MapKey get_key(uint64_t page_index) const {
    return {page_index, placement.family_id, version_id};
  }
  // Returns the version of a record that destage has yet to reach.
  VersionId find_version(Lsn lsn) const {
    return std::max(version_id, log.find_previous_barrier(lsn).get_next_version());
  }

  VolumeLog& log;
  const VolumeAssignment& assignment;
  const StorePlacement placement;
  FamilyCipher cipher;
  LostPages lost_pages;
  // Where destage writes, and where hosts read what the log lacks. It is valid once the partition
  // is open.
  VersionId version_id = first_version_id;
  // The root has no room yet for a clone or a restore. `version_id` is then its frozen origin.
  bool awaits_branch = false;
  Lsn branch_lsn = 0;  // The journal may have listed the records up to it under another version.
  // This epoch has put no effect of a later record into the map.
  Lsn visible_lsn = 0;
};

inline bool has_stored_page(const BlockLookup& lookup) {
  return lookup.state == BlockState::mapped && !lookup.value.pointer.is_null();
}

// Turns what was read for `lookup` into the page's plaintext, and returns its lost sectors. `read`
// is null unless has_stored_page.
SectorMask decode_stored_page(StoredVolume& volume, uint64_t page_index, const BlockLookup& lookup,
                              const PageRead* read, MutableBytes page);

}  // namespace dyad
