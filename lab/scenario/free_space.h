#pragma once

#include <cstdint>
#include <string>

namespace dyad::scenario {

// Returns whether `directory`, or its nearest ancestor that exists, is on a tmpfs.
bool is_in_memory(const std::string& directory);
// On a tmpfs, the machine's available memory limits it too. Returns 0 if `directory` is absent.
uint64_t get_free_bytes(const std::string& directory);

// Returns the value of a line such as "RssAnon: 12 kB" in a file of /proc, or 0.
uint64_t read_memory_bytes(const std::string& path, std::string_view key);

}  // namespace dyad::scenario
