#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad::load {

// The order of fio's comma-separated lists.
enum Direction : uint8_t { read_direction, write_direction, trim_direction, direction_count };
template <typename T>
using ByDirection = std::array<T, direction_count>;

// Multiples of min_bytes up to max_bytes.
struct SizeClass {
  uint32_t min_bytes = 4096;
  uint32_t max_bytes = 4096;
  double probability = 1;
};

// A byte count, or a percentage of a volume.
struct Amount {
  uint64_t value = 0;
  bool is_percentage = false;

  uint64_t resolve(uint64_t volume_bytes) const {
    return is_percentage ? volume_bytes * value / 100 : value;
  }
};

enum class VolumeOrder : uint8_t { round_robin, random, sequential, zipf };

// One section of a fio job file. docs/dyad-host.md lists the options.
struct JobSpec {
  std::string name;
  ByDirection<bool> directions{true, false, false};
  bool is_random = false;
  uint64_t read_percent = 50;
  bool writes_zeroes = false;
  bool has_zero_buffers = false;
  ByDirection<std::vector<SizeClass>> sizes{std::vector<SizeClass>(1), std::vector<SizeClass>(1),
                                            std::vector<SizeClass>(1)};
  ByDirection<uint64_t> alignment_bytes{};  // 0: the smallest size.
  uint64_t depth = 1;
  uint64_t clone_count = 1;

  std::vector<std::string> volume_names;
  VolumeOrder volume_order = VolumeOrder::round_robin;
  uint64_t operations_per_volume = 1;
  double volume_theta = 0;
  Duration hot_set_period{};  // 0: the first volume is always the busiest.
  std::optional<double> block_theta;
  bool uses_random_map = true;
  std::optional<Amount> size;
  Amount offset;
  Amount offset_increment;

  std::optional<uint64_t> io_bytes;
  uint64_t operation_limit = 0;
  uint64_t loop_count = 1;
  Duration runtime{};
  Duration ramp_time{};
  Duration start_delay{};
  bool is_time_based = false;
  ByDirection<uint64_t> rates{};
  bool is_poisson = false;
  // Arrivals come for burst_duration, and then pause for idle_duration.
  Duration burst_duration{};
  Duration idle_duration{};
  uint64_t writes_per_flush = 0;

  bool is_stonewall = false;
  bool continues_on_error = false;
  bool has_verify = false;
  bool does_verify = true;
  std::optional<uint64_t> seed;

  bool is_mixed() const { return directions[read_direction] && directions[write_direction]; }
  uint32_t get_min_bytes(Direction direction) const;
  uint32_t get_buffer_bytes() const;
  // Returns the time at which `interval` of bursts has passed since `time`. Bursts follow the
  // monotonic clock, so they coincide on all hosts of a machine.
  TimePoint add_burst_time(TimePoint time, Duration interval) const;
  // Multiplies the rates of an open loop, or the depth of a closed one.
  void scale_load(double factor);
};

// Included files are relative to `file_name`. ${NAME} is replaced from the environment.
StatusOr<std::vector<JobSpec>> parse_job_file(std::string_view text, std::string_view file_name);

// Applies one line of a job file. `value` is empty for a bare option.
Status set_job_option(JobSpec& job, const std::string& name, const std::string& value);

}  // namespace dyad::load
