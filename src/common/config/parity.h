// The operator's choice of the store's parity (rule S3). It is made before the store is created, by
// `dyad init` or by an activation, and no array gets parity 0 without it.
#pragma once

#include "common/config/array_config.h"
#include "common/config/toml_table.h"

namespace dyad {

StatusOr<uint32_t> parse_parity_count(std::string_view text);
// Reads the key "parity".
uint32_t read_parity_count(const TomlTable& table, uint32_t default_count);

// Returns that of the store, or of the store that an activation would create.
uint32_t get_parity_count(const wire::ArrayConfig& config);
// Fails if the store exists, and has another count.
Status set_parity_count(wire::ArrayConfig& config, uint64_t parity_count);

// The error names the remedy.
Status check_parity_possible(uint32_t parity_count, size_t device_count);

}  // namespace dyad
