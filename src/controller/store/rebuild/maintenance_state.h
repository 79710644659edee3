// RootSection::maintenance: how far the scrub has come, and which volumes have lost something.
//
//   section: | MaintenanceHeader | VolumeLosses ... |     by ascending volume_id
#pragma once

#include <map>

#include "controller/store/runtime/root_committer.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

struct ScrubCursor {
  uint32_t number = 0;
  SegmentId next_id = 1;
  uint64_t verified_bytes = 0;
  uint64_t repaired_page_count = 0;
  uint64_t skipped_segment_count = 0;

  bool operator==(const ScrubCursor&) const = default;
};

struct VolumeLosses {
  VolumeId volume_id = 0;
  // The map decides which blocks are lost. This only makes a holder count them for the status.
  uint8_t may_have_lost_blocks = 0;
  // Until its volume is served again. See VolumeStorage::may_lack_journal_tail.
  uint8_t may_lack_journal_tail = 0;
  uint16_t reserved = 0;

  bool operator==(const VolumeLosses&) const = default;
};

struct MaintenanceSection {
  ScrubCursor scrub;
  std::map<VolumeId, VolumeLosses> losses;

  bool operator==(const MaintenanceSection&) const = default;
};

std::string encode_maintenance_section(const MaintenanceSection& section);
// An empty `input` is that of a new partition.
StatusOr<MaintenanceSection> decode_maintenance_section(Bytes input);

// Publishes each change at once.
class MaintenanceState {
 public:
  MaintenanceState(StoreContext& context, RootCommitter& root) : context_(context), root_(root) {}

  // Call it once the root is chosen, before any change.
  Status open();

  const ScrubCursor& get_scrub_cursor() const { return section_.scrub; }
  void set_scrub_cursor(const ScrubCursor& cursor);

  VolumeLosses get_losses(VolumeId volume_id) const;
  void set_losses(const VolumeLosses& losses);

 private:
  void publish_section();

  StoreContext& context_;
  RootCommitter& root_;
  MaintenanceSection section_;
};

}  // namespace dyad
