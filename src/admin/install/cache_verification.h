#pragma once

#include "common/protocol/array_config.pb.h"
#include "controller/datapath/cache/cache_file.h"

namespace dyad::install {

// Reads all of `file`, and fails if a volume entry, a descriptor or a record's data is corrupt.
// With `config`, which may be null, it also fails if one of its volumes has lost a record.
Status verify_cache_contents(const CacheFile& file, const wire::ArrayConfig* config);

}  // namespace dyad::install
