// The partition's side of one served volume's snapshots.
#pragma once

#include "controller/datapath/backing_store/version_store.h"
#include "controller/store/destage/partition_catalog.h"
#include "controller/store/reads/stored_volume.h"

namespace dyad {

class VolumeVersionStore final : public VersionStore {
 public:
  // `is_open` is whether the partition is open, and changes in place.
  VolumeVersionStore(PartitionCatalog& catalog, StoredVolume& volume, const bool& is_open)
      : catalog_(catalog), volume_(volume), is_open_(is_open) {}
  ~VolumeVersionStore() override { catalog_.end_volume_epoch(get_volume_id()); }

  bool is_restoring() const override;
  std::optional<VersionId> get_head_version() const override;
  bool lacks_barrier() const override;
  StatusOr<std::optional<VersionId>> reserve_version() override;
  void keep_version(AttemptId attempt_id, VersionId version_id) override {
    catalog_.keep_version(get_volume_id(), attempt_id, version_id);
  }
  void drop_version(VersionId version_id) override {
    catalog_.drop_kept_version(get_volume_id(), version_id);
  }
  VersionState prepare_version(VersionId version_id) override;

  // Returns the last barrier that prepare_version has asked for.
  Lsn get_urgent_lsn() const { return urgent_lsn_; }

 private:
  VolumeId get_volume_id() const { return volume_.log.get_volume_id(); }

  PartitionCatalog& catalog_;
  StoredVolume& volume_;
  const bool& is_open_;
  Lsn urgent_lsn_ = 0;
};

}  // namespace dyad
