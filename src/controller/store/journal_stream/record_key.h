#pragma once

#include <functional>

#include "common/format/record.h"
#include "controller/store/format/map_entry.h"

namespace dyad {

// Returns the key under which destage will map the record's page, if it adopts it.
using RecordKeyFunction = std::function<MapKey(const RecordDescriptor&)>;

}  // namespace dyad
