// A volume's home extents as the source and as the target of a conversion. Both need metadata.
#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/volume_copy.h"
#include "controller/datapath/home/home_store.h"

namespace dyad {

std::unique_ptr<CopySource> create_home_copy_source(HomeStore& home);

std::unique_ptr<CopyTarget> create_home_copy_target(HomeContext& context, const VolumeLog& log,
                                                    const VolumeAssignment& assignment);

}  // namespace dyad
