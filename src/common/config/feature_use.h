// Which of the features in common/format/features.h a configuration uses.
#pragma once

#include "common/config/array_config.h"

namespace dyad {

// Returns the level for new records and new uses of features. It falls as soon as a rollback
// announces a lower level, and rises only once a higher one is stored.
uint32_t get_usable_format_level(const wire::ArrayConfig& config);

// Refuses the change from `before` to `after` if it begins a use of a feature that is not usable.
Status check_new_feature_use(const wire::ArrayConfig& before, const wire::ArrayConfig& after);

// Names each feature in use that `level` lacks.
Status check_features_unused(const wire::ArrayConfig& config, uint32_t level);

}  // namespace dyad
