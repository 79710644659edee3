// A family in a partition as the source and as the target of a conversion.
#pragma once

#include "controller/datapath/backing_store/volume_copy.h"
#include "controller/store/collector/space_manager.h"
#include "controller/store/rebuild/maintenance_state.h"

namespace dyad {

// They outlive the source and the target.
struct CopyServices {
  BlockServices blocks;
  const bool& is_open;
  PartitionCatalog& catalog;
  MaintenanceState& maintenance;
  PageWriter& writer;
  PartitionDestager& destager;
  SpaceManager& space;
};

std::unique_ptr<CopySource> create_store_copy_source(const CopyServices& services,
                                                     StoredVolume& volume);

std::unique_ptr<CopyTarget> create_store_copy_target(const CopyServices& services,
                                                     const VolumeLog& log,
                                                     const VolumeAssignment& assignment);

}  // namespace dyad
