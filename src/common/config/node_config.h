// The files that a controller or the enclosure needs on its own machine. A relative path is saved
// as it is, and loaded as an absolute path, resolved against the file's directory.
#pragma once

#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/timeouts.h"
#include "common/io/event_loop.h"

namespace dyad {

constexpr uint32_t max_core_count = 64;

constexpr uint64_t min_map_cache_bytes = mib;

struct ControllerConfig {
  Slot slot = Slot::a;
  Endpoint enclosure;
  std::string secret_file;
  std::string cache_file;
  // Unsynced stores to the cache file survive a power loss (safety rule 11).
  bool cache_battery_backed = false;
  // The number of I/O reactors. A file that omits it gets half the process's CPUs, from 1 to 8.
  uint32_t cores = 1;
  IoBackend io_backend = IoBackend::automatic;
  Duration failure_timeout = default_failure_timeout;
  // Empty for a controller that runs without a supervisor.
  std::string firmware_directory;
  std::vector<std::string> trusted_key_files;

  // In solo mode, a write may go straight to its home extents instead of the journal.
  bool solo_write_through = true;
  // A resync copies the newest records first, and so meets destage in the middle.
  bool resync_newest_first = true;
  // The share of the cache that may be dirty before destage starts.
  uint32_t destage_threshold_percent = 50;
  // See Tuning.
  uint32_t balance_threshold_percent = 70;
  // The memory for the block maps of format level 4, which the partitions share.
  uint64_t map_cache_size = gib;
  // How long an idle reactor polls before it sleeps: see create_event_loop.
  Duration poll_duration = 0us;
  // If set, the I/O reactors are bound to consecutive CPUs from this one on.
  std::optional<uint32_t> first_cpu;

  bool operator==(const ControllerConfig&) const = default;
};

struct EnclosureConfig {
  Endpoint listen;
  std::string secret_file;
  std::string drive_directory;
  uint64_t drive_size = 15 * tib;  // Bytes per drive.
  uint64_t write_rate = 0;         // Bytes per second for all drives together. 0 is unlimited.
  uint32_t cores = 1;              // As in ControllerConfig.
  IoBackend io_backend = IoBackend::automatic;
  std::string write_audit_file;  // Empty disables the audit.
  Duration poll_duration = 0us;  // These two are as in ControllerConfig.
  std::optional<uint32_t> first_cpu;
  // Block devices that hold the drives, in place of files of `drive_size` in `drive_directory`.
  std::vector<std::string> drive_devices;
  // Empty for an enclosure that runs only the package's program, and so is left out of upgrades.
  std::string firmware_directory;
  std::vector<std::string> trusted_key_files;

  bool operator==(const EnclosureConfig&) const = default;
};

// Parses "a" or "b", in either letter case.
StatusOr<Slot> parse_slot(std::string_view text);

StatusOr<ControllerConfig> load_controller_config(const std::string& path);
Status save_controller_config(const std::string& path, const ControllerConfig& config);

StatusOr<EnclosureConfig> load_enclosure_config(const std::string& path);
Status save_enclosure_config(const std::string& path, const EnclosureConfig& config);

// Returns a secret or a token, without surrounding whitespace. Refuses a file that all users can
// access, and contents other than one word of at least `min_length` printable ASCII characters.
StatusOr<std::string> read_secret_file(const std::string& path, size_t min_length = 16);

// As read_file, but it refuses a file that all users can access.
StatusOr<std::string> read_private_file(const std::string& path, size_t max_bytes);

}  // namespace dyad
