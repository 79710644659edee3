#pragma once

#include <array>
#include <optional>
#include <string>

#include "common/base/time.h"

namespace dyad::fleet {

// The wall clock at the start of the process, advanced by the monotonic clock.
using Time = std::chrono::sys_time<Duration>;

enum class Operation : uint8_t { upgrade, rollback, activation };
constexpr std::array<std::string_view, 3> operation_names{"upgrade", "rollback", "activation"};

constexpr std::string_view get_operation_name(Operation operation) {
  return operation_names[static_cast<size_t>(operation)];
}

// How far a rollout goes. `plan` and `check` stage the image and start nothing. Only `check` fails
// for an obstacle.
enum class Scope : uint8_t { plan, check, full };

struct RolloutOptions {
  Operation operation = Operation::upgrade;
  Scope scope = Scope::full;
  // The image that an upgrade installs or a rollback removes. Empty for an activation.
  std::string image_id;
  std::string image_version;
  uint32_t image_format_level = 0;  // The highest one of the image that an upgrade installs.

  uint32_t concurrency = 32;
  uint32_t domain_concurrency = 2;
  std::optional<Time> deadline;
  Duration array_timeout = 15min;

  // For an upgrade.
  Duration soak_duration = 10min;
  // By default, these two depend on each array's baseline.
  std::optional<Duration> max_pause;
  std::optional<Duration> max_latency;
  bool ignores_load = false;
  bool ignores_earlier_regression = false;
  bool allows_downgrade = false;
  std::string package_path;  // If not empty, an array that needs the package step gets it first.

  // For the report.
  std::string operator_name;
  std::string ticket;

  // For the rollback that follows a halt: its cause, which the arrays store.
  std::string regression;

  Duration get_soak_duration() const {
    return operation == Operation::upgrade ? soak_duration : Duration{};
  }
};

}  // namespace dyad::fleet
