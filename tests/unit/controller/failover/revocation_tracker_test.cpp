#include "controller/failover/revocation_tracker.h"

#include "common/backup_stream/import_edits.h"
#include "support/backup_streams.h"
#include "unit/controller/failover/array_model.h"

namespace dyad {
namespace {

// An import's write has no host, and the generation of the view in which its handler found it.
TEST(RevocationTracker, EndOfAnImportRevokesItsDelayedWritesAndARenewalDoesNot) {
  ArrayModel array(make_test_store_config(1));
  array.open_session();
  array.run_until_idle();
  RevocationTracker tracker(array.get_node(Slot::a).boot_id);
  ArrayState state;
  const auto change_config = [&](absl::FunctionRef<Status(wire::ArrayConfig&)> edit_config) {
    auto config = std::make_shared<wire::ArrayConfig>(*state.config);
    ASSERT_OK(edit_config(*config));
    for (auto& [volume_id, volume] : state.volumes) {
      volume.config = find_stored_volume(*config, volume_id);
    }
    state.config = std::move(config);
    ++state.generation;
    tracker.update_state(state);
  };
  const backup::ImportSpec spec{
      .name = "import1", .volume_name = "copy", .header = backup::make_test_header(mib)};
  array.change_config(Slot::a, [&](wire::ArrayConfig& config) {
    return backup::begin_import(config, spec, std::nullopt, {}, SeededBytes(7));
  });
  array.run_until_idle();
  state = array.get_state();
  tracker.update_state(state);
  const VolumeId volume_id = backup::find_import(*state.config, spec.name).value()->id();
  ASSERT_TRUE(state.volumes.contains(volume_id));
  IoRequest write;
  write.access_generation = state.generation;

  change_config([&](wire::ArrayConfig& config) { return backup::renew_import(config, spec.name); });
  EXPECT_FALSE(tracker.get_revocations(volume_id).is_revoked(write));

  change_config([&](wire::ArrayConfig& config) {
    RecordEditor records(*state.records);
    return backup::finish_import(config, records, spec.name, /*version_id=*/1);
  });
  EXPECT_EQ(find_volume(*state.config, "copy").value()->id(), volume_id);
  EXPECT_TRUE(tracker.get_revocations(volume_id).is_revoked(write));
  write.access_generation = state.generation;
  EXPECT_FALSE(tracker.get_revocations(volume_id).is_revoked(write));
}

}  // namespace
}  // namespace dyad
