// What a rollout knows about one array, and what it asks of it.
#pragma once

#include <vector>

#include "admin/fleet/rollout_options.h"
#include "common/protocol/management.h"
#include "common/protocol/obstacle.h"

namespace dyad::fleet {

struct Health {
  uint64_t takeover_count = 0;
  uint64_t host_count = 0;  // Of hosts that have a path.
  uint64_t host_path_count = 0;
  uint64_t missing_path_count = 0;  // Over the hosts that have at least one path.
  // These cover the last 10 s. Firmware 1.0.0 reports neither.
  std::optional<double> latency_p99_ms;
  std::optional<double> longest_pause_ms;
};

enum class Milestone : uint8_t { started, finished, passed };

// One array's part in a rollout. The array stores it as its upgrade note.
struct RolloutRecord {
  Operation operation = Operation::upgrade;
  std::string image_id;
  uint32_t wave = 0;  // A rollback keeps that of the upgrade.
  Milestone milestone = Milestone::started;
  std::string initial_version;
  Time start_time;
  Time upgrade_time;                  // The start_time of the upgrade to image_id, or 0.
  std::optional<double> duration_ms;  // Empty unless a command saw the array finish.
  std::optional<double> longest_pause_ms;
  Health baseline;
  std::string regression;  // RolloutOptions::regression.
};

struct Snapshot {
  std::string nqn;
  bool is_redundant = false;
  bool has_drained_controller = false;
  std::string cause;  // Why the array is not redundant.
  Health health;
  upgrade::Obstacles client_obstacles;  // Those that the array's firmware does not report.
  // What refuses these two commands now. Firmware before release 2.0.0 reports neither.
  upgrade::Obstacles activation_obstacles;
  upgrade::Obstacles rollback_obstacles;
  // What would refuse the activation after the rollout's upgrade.
  upgrade::Obstacles later_obstacles;
  bool needs_package = false;  // Also if its firmware cannot tell.

  std::string phase;
  bool in_progress = false;
  std::string step;  // With what it waits for.
  std::string failure;
  std::string revision;
  std::string source_id;
  std::string target_id;
  std::string target_version;
  std::array<std::string, 2> assigned_ids;
  std::array<std::string, 2> running_ids;
  std::string running_version;  // Like "1.1.0/1.0.0" if the controllers differ.
  bool needs_activation = false;
  std::optional<RolloutRecord> record;
};

enum class RequestKind : uint8_t { query, check, start, store_record };

struct Request {
  RequestKind kind = RequestKind::query;
  // For start and store_record. The array refuses them unless it is still at `revision`.
  std::string revision;
  RolloutRecord record;
  bool needs_package = false;  // For check and start: the package step is part of the upgrade.
};

// Every request ends with a query.
struct Reply {
  Status change_status;
  upgrade::Obstacles obstacles;
  upgrade::Obstacles later_obstacles;  // From a check: see Snapshot.
  StatusOr<Snapshot> snapshot;
};

StatusOr<Snapshot> parse_snapshot(const api::Json& status);
std::string encode_record(const RolloutRecord& record);

}  // namespace dyad::fleet
