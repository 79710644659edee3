// The interface between a controller's ownership logic and its management and upgrade code.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/base/callback.h"
#include "common/base/ids.h"
#include "common/base/status.h"
#include "common/config/record_tables.h"
#include "common/format/reservation.h"
#include "common/protocol/array_config.pb.h"
#include "common/protocol/controller_report.pb.h"
#include "common/protocol/enclosure_status.h"
#include "controller/control_plane/growth_estimator.h"
#include "controller/control_plane/lost_ranges.h"
#include "controller/control_plane/space_table.h"
#include "controller/control_plane/wait_times.h"

namespace dyad {

// In rising order of severity. The array's state is that of its worst volume.
enum class RedundancyState : uint8_t { redundant, resyncing, solo, offline };
std::string_view to_string(RedundancyState state);

struct VolumeView {
  std::optional<Slot> owner;  // Empty while no live controller serves the volume.
  Epoch epoch = 0;
  RedundancyState state = RedundancyState::offline;
  // For an offline volume that this controller may not own: the caches that can serve it.
  std::vector<CacheId> required_cache_ids;
  // An upper bound of the number of records that only those caches hold, if the drives give one.
  std::optional<uint64_t> required_record_count;
  // For an offline volume: a record that this controller found damaged in its journal, or 0.
  Lsn damaged_journal_lsn = 0;
  // See RecoveryRecord.
  bool has_home_map = false;
  uint64_t conversion_cursor = 0;
};

struct ControllerView {
  // It is this controller, it is in the mirror session, or its heartbeat mailbox advances.
  bool online = false;
  // The latest known report. An online partner's is at most about 100 ms old.
  wire::ControllerReport report;
};

// The array as one controller sees it.
struct ArrayView {
  Slot local_slot = Slot::a;
  std::shared_ptr<const wire::ArrayConfig> config;
  // The mirrored tables, at the same generation. They are empty below format level 4.
  std::shared_ptr<const RecordSet> records = std::make_shared<RecordSet>();
  uint64_t generation = 0;
  uint64_t drive_bytes = 0;
  RedundancyState state = RedundancyState::offline;
  // Every volume is on the controller that the configuration asks for, and both controllers know.
  bool balanced = false;
  bool enclosure_reachable = false;
  EnclosureStatus enclosure;
  bool mirror_connected = false;
  uint16_t mirror_protocol = 0;
  std::array<ControllerView, 2> controllers;
  std::map<VolumeId, VolumeView> volumes;
  // The level that the records in this controller's cache and journals need, or may come to need.
  uint32_t record_format_level = 0;
  WaitTimes wait_times;            // Of this controller, since its boot.
  uint64_t retention_time_us = 0;  // See controller/failover/retention_clock.h.
  std::shared_ptr<const SpaceTable> space = std::make_shared<const SpaceTable>();
  std::optional<PoolGrowth> growth;  // Of the stored data, since this controller's boot.
};

// Edits `config`, a copy of *view.config, or returns an error to refuse the change. The result is
// stored only if no ownership, mode or configuration changed since `view`; otherwise the mutation
// runs again on a newer view. So a condition that it checks on those still holds when it commits.
using ConfigMutation = Callback<Status(const ArrayView& view, wire::ArrayConfig& config)>;
// The same, but it also edits keyed records, in the same transaction. The condition covers the
// records too: every change of one advances view.generation.
using ArrayMutation =
    Callback<Status(const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records)>;

// See snapshot_commands.h.
class VersionSource;
struct VersionUpdate {
  std::shared_ptr<VersionSource> versions;  // Those that `mutation` uses.
  ArrayMutation mutation;
};

using RecordMutation = Callback<Status(const ArrayView& view, RecordEditor& records)>;

ArrayMutation to_array_mutation(RecordMutation mutation);
ArrayMutation to_array_mutation(ConfigMutation mutation);

class Reactor;
class VolumeService;

// Where the array's own reads and writes of a volume begin, so that they use no control reactor
// time.
struct VolumePort {
  VolumeService* volumes = nullptr;  // Null while this controller boots.
  Reactor* reactor = nullptr;
};

// All functions and callbacks run on the control reactor.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  // Builds a view, in time linear in the volume count.
  virtual ArrayView get_view() const = 0;

  // Works on either controller. `on_done` gets OK once the change is durable and applied here, the
  // partner has applied it or is out of the mirror session, and the owner of each changed volume
  // has applied it or is fenced. It gets kUnavailable if the enclosure is unreachable and nothing
  // changed, and kUnknown if the outcome is unknown.
  virtual void update_array(ArrayMutation mutation, Callback<void(Status)> on_done) = 0;
  void update_config(ConfigMutation mutation, Callback<void(Status)> on_done) {
    update_array(to_array_mutation(std::move(mutation)), std::move(on_done));
  }

  // As update_array, but it gets the versions that the mutation needs, and runs it again. It gives
  // up with kUnavailable at `deadline`.
  virtual void update_versions(VersionUpdate update, TimePoint /*deadline*/,
                               Callback<void(Status)> on_done) {
    update_array(std::move(update.mutation), std::move(on_done));
  }

  // The same for a change of records alone. It does not copy, check or store the configuration.
  virtual void update_records(RecordMutation mutation, Callback<void(Status)> on_done) {
    update_array(to_array_mutation(std::move(mutation)), std::move(on_done));
  }

  // Reads a page of any table from the enclosure. It has every change that was complete before the
  // call. To continue, narrow `range` beyond the page's last key.
  virtual void read_records(RecordTable /*table*/, const RecordRange& /*range*/,
                            Callback<void(StatusOr<RecordPage>)> on_done) {
    on_done(absl::UnavailableError("this controller has no enclosure"));
  }

  // `on_done` gets OK once get_view() has every change that either controller had acknowledged or
  // shown before this call (safety rule 15). That takes one round trip to the partner or to the
  // enclosure. It gets kUnavailable within a second otherwise.
  virtual void confirm_config(Callback<void(Status)> on_done) = 0;

  // Adds a callback for each change of the generation, the mirror session or the partner's
  // presence. Reports change without a call.
  virtual void add_observer(Callback<void()> on_change) = 0;

  // Only the controller that serves a volume in the store can answer. Another gives kUnavailable.
  virtual void find_lost_ranges(LostRangeQuery query) {
    query.on_done(absl::UnavailableError("this controller serves no volume"));
  }

  virtual VolumePort get_volume_port(VolumeId /*volume_id*/) { return {}; }

  // While a restart is pending, this controller's iSCSI paths are in the standby state.
  virtual void set_restart_pending(bool /*is_pending*/) {}
};

}  // namespace dyad
