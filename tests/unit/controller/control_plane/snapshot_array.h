// Applies commands as the coordinator does, and plays the volumes' owners.
#pragma once

#include <gtest/gtest.h>

#include "common/config/volume_deletion.h"
#include "controller/control_plane/snapshot_commands.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {

class SnapshotArray : public testing::Test {
 protected:
  SnapshotArray() { store_state(make_test_store_config(4), RecordSet()); }

  // Fails as the mutation does, and then changes nothing.
  Status apply_once(ArrayMutation& mutation) {
    wire::ArrayConfig config = *view_.config;
    config.mutable_store()->set_retention_time_us(view_.retention_time_us);
    RecordEditor records(*view_.records);
    RETURN_IF_ERROR(mutation(view_, config, records));
    remove_erased_members(*view_.config, config, records);
    EXPECT_OK(validate_array_config(config, test_store_drive_bytes));
    store_state(std::move(config), records.get_records());
    return {};
  }
  Status apply_mutation(ArrayMutation mutation) { return apply_once(mutation); }
  Status edit_config(absl::FunctionRef<Status(wire::ArrayConfig&)> edit) {
    return apply_mutation(
        [&](const ArrayView&, wire::ArrayConfig& config, RecordEditor&) { return edit(config); });
  }

  void meet_need(VersionSource& versions) {
    const VersionSource::Need need = versions.get_need().value();
    versions.clear_need();
    if (!need.version_ids.empty()) {
      versions.record_stored_versions(need);
      return;
    }
    VersionSource::Attempt attempt{.id = ++last_attempt_id_};
    for (const VolumeId volume_id : need.volume_ids) {
      attempt.epochs.push_back(view_.volumes.at(volume_id).epoch);
      attempt.version_ids.push_back(++last_version_id_);
    }
    versions.record_attempt(std::move(attempt));
  }

  Status run_command(VersionMutation command) {
    VersionUpdate update = make_version_update(std::move(command));
    for (;;) {
      const Status status = apply_once(update.mutation);
      if (!update.versions->get_need()) {
        return status;
      }
      meet_need(*update.versions);
    }
  }

  Status create_snapshot(const SnapshotSpec& spec, std::vector<std::string> volume_names) {
    return run_command(make_snapshot_command(spec, std::move(volume_names)));
  }
  Status remove_snapshot(const std::string& name) {
    return apply_mutation([&](const ArrayView&, wire::ArrayConfig& config, RecordEditor& records) {
      return delete_snapshot(config, records, name);
    });
  }
  Status remove_volume(std::string_view name, bool should_erase) {
    return edit_config([&](wire::ArrayConfig& config) {
      return should_erase ? delete_volume(config, name, /*force=*/true)
                          : retain_volume(config, name, /*force=*/true, 0);
    });
  }

  void advance_clock(Duration duration) { view_.retention_time_us += duration / 1us; }
  const wire::VolumeConfig& get_volume(std::string_view name) const {
    return *find_volume(*view_.config, name).value();
  }
  std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const uint64_t id : list_snapshot_ids(*view_.records, 0, UINT32_MAX)) {
      names.push_back(load_snapshot(*view_.records, id).value().name());
    }
    return names;
  }

  ArrayView view_;
  uint64_t last_attempt_id_ = 0;
  uint32_t last_version_id_ = 0;

 private:
  void store_state(wire::ArrayConfig config, const RecordSet& records) {
    view_.records = std::make_shared<RecordSet>(records);
    view_.config = std::make_shared<wire::ArrayConfig>(std::move(config));
    for (const wire::VolumeConfig& volume : view_.config->volumes()) {
      view_.volumes.try_emplace(volume.id(), VolumeView{.owner = Slot::a, .epoch = 1});
    }
  }
};

using Names = std::vector<std::string>;

}  // namespace dyad
