#pragma once

#include "lab/load/load_run.h"

namespace dyad::load {

std::string format_summary(const LoadResult& result, uint64_t seed, bool as_json);

}  // namespace dyad::load
