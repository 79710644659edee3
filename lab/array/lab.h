// Starts and stops a lab: one array in a directory, or a fleet with one subdirectory per array.
#pragma once

#include <optional>

#include "lab/array/lab_array.h"

namespace dyad::lab {

constexpr uint32_t max_array_count = 500;
constexpr std::string_view inventory_file_name = "fleet.toml";

struct LabSpec {
  std::string directory;
  ArrayOptions options;
  std::optional<uint32_t> fleet_size;
  ProcessLifetime lifetime = ProcessLifetime::detached;
};

// Returns no array if `directory` holds no lab.
StatusOr<std::vector<LabArray>> find_arrays(const std::string& directory,
                                            ProcessLifetime lifetime = ProcessLifetime::detached);

// Creates the lab, or starts whatever does not run in an existing one that has the same options.
// Returns once every array is redundant and balanced. On failure it stops all processes, and
// removes the arrays that it created, except their logs.
StatusOr<std::vector<LabArray>> start_lab(const LabSpec& spec);

// Both return once no process of the arrays runs. stop_arrays sends SIGTERM before SIGKILL, and
// also waits briefly for the init process to reap them.
Status stop_arrays(std::span<const LabArray> arrays);
Status kill_arrays(std::span<const LabArray> arrays);

// Deletes the files of a stopped lab, and `directory` if that leaves it empty.
Status remove_lab(const std::string& directory, std::span<const LabArray> arrays);

}  // namespace dyad::lab
