// Pure edits of the snapshot schedules. An edit that fails changes nothing.
//
// A schedule's due time and number advance in the transaction that publishes its snapshot, so each
// period has at most one, whichever controller takes it.
#pragma once

#include "common/base/time.h"
#include "common/config/array_config.h"
#include "common/config/names.h"

namespace dyad {

constexpr int max_schedule_count = 1024;
// Of all schedules together. It bounds the size of the configuration.
constexpr size_t max_scheduled_volume_count = 8192;
// It leaves room for the suffix of a snapshot's name.
constexpr size_t max_schedule_name_length = max_name_length - 11;

struct ScheduleSpec {
  std::string name;
  std::vector<std::string> volume_names;
  uint64_t interval_s = 0;
  uint64_t retention_s = 0;
  bool is_locked = false;
};

// Fails with kNotFound. The pointer is valid until `config` changes.
StatusOr<const wire::ScheduleConfig*> find_schedule(const wire::ArrayConfig& config,
                                                    std::string_view name);
// Returns those that are not deleted.
std::vector<const wire::VolumeConfig*> list_scheduled_volumes(const wire::ArrayConfig& config,
                                                              const wire::ScheduleConfig& schedule);

// Its first snapshot is due at once.
Status create_schedule(wire::ArrayConfig& config, const ScheduleSpec& spec);
// Its snapshots stay until they expire.
Status delete_schedule(wire::ArrayConfig& config, std::string_view name);
// Ends the due period and any others that have passed. `failure` is empty if the period has the
// snapshot `last_number`. The schedule must exist.
void advance_schedule(wire::ArrayConfig& config, std::string_view name, uint64_t last_number,
                      std::string_view failure);
// A schedule ends with its last volume.
void remove_scheduled_volume(wire::ArrayConfig& config, VolumeId volume_id);

Status validate_schedules(const wire::ArrayConfig& config);

}  // namespace dyad
