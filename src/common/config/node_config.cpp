#include "common/config/node_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/base/cpu_affinity.h"
#include "common/base/file.h"
#include "common/config/toml_table.h"

namespace dyad {
namespace {

constexpr mode_t config_file_mode = 0644;

uint32_t get_core_count(const TomlTable& file) {
  const uint32_t default_count = std::clamp(count_allowed_cpus() / 2, 1U, 8U);
  return static_cast<uint32_t>(file.get_integer("cores", 1, max_core_count, default_count));
}

Duration get_poll_duration(const TomlTable& file) {
  const Duration duration = file.get_duration("poll_duration", 0us);
  if (duration > 1s) {
    file.reject_value("poll_duration", "expected a duration of at most 1s");
  }
  return duration;
}

std::optional<uint32_t> get_first_cpu(const TomlTable& file) {
  if (!file.contains("first_cpu")) {
    return std::nullopt;
  }
  return file.get_integer("first_cpu", 0, CPU_SETSIZE - 1);
}

std::string format_first_cpu_line(std::optional<uint32_t> first_cpu) {
  return first_cpu ? fmt::format("first_cpu = {}\n", *first_cpu) : "";
}

// Returns the line that sets `key`, or no line if `value` is empty.
std::string format_string_line(std::string_view key, std::string_view value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, format_toml_string(value));
}

std::string format_duration_line(std::string_view key, Duration duration) {
  return format_string_line(key, absl::FormatDuration(absl::FromChrono(duration)));
}

}  // namespace

StatusOr<Slot> parse_slot(std::string_view text) {
  for (const Slot slot : all_slots) {
    if (absl::AsciiStrToLower({text.data(), text.size()}) == to_string(slot)) {
      return slot;
    }
  }
  return make_input_error("invalid controller slot '{}': expected a or b", text);
}

StatusOr<ControllerConfig> load_controller_config(const std::string& path) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
  const ControllerConfig defaults;
  ControllerConfig config{
      .slot = file.get_parsed("slot", parse_slot),
      .enclosure = file.get_endpoint("enclosure"),
      .secret_file = file.get_path("secret_file"),
      .cache_file = file.get_path("cache_file"),
      .cache_battery_backed = file.get_bool("cache_battery_backed", defaults.cache_battery_backed),
      .cores = get_core_count(file),
      .io_backend = file.get_parsed("io_backend", parse_io_backend, defaults.io_backend),
      .failure_timeout = file.get_duration("failure_timeout", defaults.failure_timeout),
      .firmware_directory = file.get_path("firmware_directory", ""),
      .trusted_key_files = file.get_paths("trusted_key_files"),
      .solo_write_through = file.get_bool("solo_write_through", defaults.solo_write_through),
      .resync_newest_first = file.get_bool("resync_newest_first", defaults.resync_newest_first),
      .destage_threshold_percent = static_cast<uint32_t>(file.get_integer(
          "destage_threshold_percent", 0, 100, defaults.destage_threshold_percent)),
      .balance_threshold_percent = static_cast<uint32_t>(file.get_integer(
          "balance_threshold_percent", 0, 100, defaults.balance_threshold_percent)),
      .map_cache_size = file.get_size("map_cache_size", defaults.map_cache_size),
      .poll_duration = get_poll_duration(file),
      .first_cpu = get_first_cpu(file)};
  if (config.failure_timeout < 10ms || config.failure_timeout > 60s) {
    file.reject_value("failure_timeout", "expected a duration from 10ms to 60s");
  }
  if (config.map_cache_size < min_map_cache_bytes) {
    file.reject_value("map_cache_size", "expected at least 1MiB");
  }
  RETURN_IF_ERROR(file.validate());
  return config;
}

Status save_controller_config(const std::string& path, const ControllerConfig& config) {
  // Release 1.3.0 refuses a file that has one of these keys.
  const auto format_changed_line = [&](std::string_view key, auto ControllerConfig::* member) {
    return config.*member != ControllerConfig().*member
               ? fmt::format("{} = {}\n", key, config.*member)
               : "";
  };
  const std::string text =
      format_string_line("slot", to_string(config.slot)) +
      format_string_line("enclosure", to_string(config.enclosure)) +
      format_string_line("secret_file", config.secret_file) +
      format_string_line("cache_file", config.cache_file) +
      fmt::format("cache_battery_backed = {}\n", config.cache_battery_backed) +
      fmt::format("cores = {}\n", config.cores) +
      format_string_line("io_backend", to_string(config.io_backend)) +
      format_duration_line("failure_timeout", config.failure_timeout) +
      format_string_line("firmware_directory", config.firmware_directory) +
      fmt::format("trusted_key_files = {}\n", format_toml_strings(config.trusted_key_files)) +
      fmt::format("solo_write_through = {}\n", config.solo_write_through) +
      fmt::format("resync_newest_first = {}\n", config.resync_newest_first) +
      fmt::format("destage_threshold_percent = {}\n", config.destage_threshold_percent) +
      format_changed_line("balance_threshold_percent",
                          &ControllerConfig::balance_threshold_percent) +
      format_changed_line("map_cache_size", &ControllerConfig::map_cache_size) +
      format_duration_line("poll_duration", config.poll_duration) +
      format_first_cpu_line(config.first_cpu);
  return write_file_atomically(path, text, config_file_mode);
}

StatusOr<EnclosureConfig> load_enclosure_config(const std::string& path) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
  const EnclosureConfig defaults;
  EnclosureConfig config{
      .listen = file.get_endpoint("listen"),
      .secret_file = file.get_path("secret_file"),
      .drive_directory = file.get_path("drive_directory"),
      .drive_size = file.get_size("drive_size", defaults.drive_size),
      .write_rate = file.get_size("write_rate", defaults.write_rate),
      .cores = get_core_count(file),
      .io_backend = file.get_parsed("io_backend", parse_io_backend, defaults.io_backend),
      .write_audit_file = file.get_path("write_audit_file", ""),
      .poll_duration = get_poll_duration(file),
      .first_cpu = get_first_cpu(file),
      .drive_devices = file.get_paths("drive_devices"),
      .firmware_directory = file.get_path("firmware_directory", ""),
      .trusted_key_files = file.get_paths("trusted_key_files")};
  if (!config.firmware_directory.empty() && config.trusted_key_files.empty()) {
    file.reject_value("firmware_directory", "it needs trusted_key_files");
  }
  if (!config.drive_devices.empty() && file.contains("drive_size")) {
    file.reject_value("drive_size",
                      "the size of drive_devices sets it: remove one of the two keys");
  }
  if (config.drive_size < mib) {
    file.reject_value("drive_size", "expected at least 1MiB");
  }
  RETURN_IF_ERROR(file.validate());
  return config;
}

Status save_enclosure_config(const std::string& path, const EnclosureConfig& config) {
  const std::string drives_line =
      config.drive_devices.empty()
          ? fmt::format("drive_size = {}\n", config.drive_size)
          : fmt::format("drive_devices = {}\n", format_toml_strings(config.drive_devices));
  // Release 1.3.0 refuses a file that has these keys.
  const std::string firmware_lines =
      config.firmware_directory.empty()
          ? ""
          : format_string_line("firmware_directory", config.firmware_directory) +
                fmt::format("trusted_key_files = {}\n",
                            format_toml_strings(config.trusted_key_files));
  const std::string text = format_string_line("listen", to_string(config.listen)) +
                           format_string_line("secret_file", config.secret_file) +
                           format_string_line("drive_directory", config.drive_directory) +
                           drives_line + fmt::format("write_rate = {}\n", config.write_rate) +
                           fmt::format("cores = {}\n", config.cores) +
                           format_string_line("io_backend", to_string(config.io_backend)) +
                           format_string_line("write_audit_file", config.write_audit_file) +
                           format_duration_line("poll_duration", config.poll_duration) +
                           format_first_cpu_line(config.first_cpu) + firmware_lines;
  return write_file_atomically(path, text, config_file_mode);
}

StatusOr<std::string> read_private_file(const std::string& path, size_t max_bytes) {
  ASSIGN_OR_RETURN(std::string contents, read_file(path, max_bytes));
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0) {
    return make_errno_error("cannot stat " + path);
  }
  if ((attributes.st_mode & S_IRWXO) != 0) {
    return make_input_error("{0} holds a secret but all users can access it: run chmod 600 {0}",
                            path);
  }
  return contents;
}

StatusOr<std::string> read_secret_file(const std::string& path, size_t min_length) {
  constexpr size_t max_file_bytes = 4096;
  ASSIGN_OR_RETURN(const std::string contents, read_private_file(path, max_file_bytes));
  std::string secret(absl::StripAsciiWhitespace(absl::StripPrefix(contents, "\uFEFF")));
  if (secret.size() < min_length || !std::ranges::all_of(secret, absl::ascii_isgraph)) {
    return make_input_error("{}: expected one word of at least {} printable ASCII characters", path,
                            min_length);
  }
  return secret;
}

}  // namespace dyad
