// A damaged journal record is not the end of the log, in a ring and in the pool.
#include "controller/datapath/journal/ring_format.h"
#include "sim/array/journal_media.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// Controller a is solo and journals every write. Record n holds block n - 1.
class JournalDamage : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr Lsn record_count = 140;

  static ArrayOptions make_options() {
    ArrayOptions options;
    options.format_level = GetParam();
    options.enclosure.write_bytes_per_second = 256 * kib;  // No checkpoint passes the damage early.
    options.controllers[0].tuning.solo_write_through = false;
    options.volumes = {{.size_bytes = 4 * mib}};
    options.cache_bytes = 8 * mib;
    options.shard_count = 1;
    options.journal_record_capacity = 8192;
    return options;
  }

  void SetUp() override {
    scenario_.b.kill();
    ASSERT_OK(array_.poll_until([&] { return !get_recovery_record(array_, 1).has_partner(); }, 1s));
  }

  Status write_records() {
    while (contents_.size() < record_count) {
      ASSIGN_OR_RETURN(const history::WriteId write_id,
                       array_.write_block({.block_index = contents_.size()}));
      contents_.push_back(write_id);
    }
    return {};
  }

  Status write_records_and_kill_owner() {
    RETURN_IF_ERROR(write_records());
    RETURN_IF_ERROR(array_.run_for(300ms));
    scenario_.a.kill();
    return {};
  }

  void zero_sectors(Lsn lsn, std::initializer_list<JournalSector::Kind> kinds) {
    size_t sector_count = 0;
    for (const JournalSector& sector : list_journal_sectors(array_)) {
      if (sector.lsn == lsn && std::ranges::count(kinds, sector.kind) > 0) {
        damage_sector(array_, sector, SectorDamage::zeros);
        ++sector_count;
      }
    }
    EXPECT_GT(sector_count, 0);
  }

  // Starts b, and returns the LSN that it reports as damaged.
  StatusOr<Lsn> wait_for_damage_report() {
    const auto get_damaged_lsn = [&] {
      ControlPlane* control_plane = scenario_.b.get_control_plane();
      return control_plane != nullptr ? control_plane->get_view().volumes.at(1).damaged_journal_lsn
                                      : 0;
    };
    scenario_.b.start();
    RETURN_IF_ERROR(array_.poll_until([&] { return get_damaged_lsn() != 0; }, 2s));
    return get_damaged_lsn();
  }

  void expect_contents(Lsn lsn, history::WriteId expected_contents) {
    ASSERT_OK_AND_ASSIGN(const history::WriteId contents,
                         array_.read_block({.block_index = lsn - 1}));
    EXPECT_EQ(contents, expected_contents) << "lsn=" << lsn;
  }

  Status replace_owner_b_with_a() {
    scenario_.a.start();
    RETURN_IF_ERROR(array_.poll_until([&] { return array_.is_redundant(); }, 5s));
    scenario_.b.kill();
    return {};
  }

  IdleScenario scenario_{make_options()};
  SimulatedArray& array_ = scenario_.array;
  std::vector<history::WriteId> contents_;
};

TEST_P(JournalDamage, VolumeWaitsForTheCacheThatHasTheRecord) {
  ASSERT_OK(write_records_and_kill_owner());
  zero_sectors(112, {JournalSector::descriptor, JournalSector::index_entry});
  ASSERT_OK_AND_ASSIGN(const Lsn damaged_lsn, wait_for_damage_report());
  EXPECT_EQ(damaged_lsn, 112);
  EXPECT_EQ(scenario_.b.get_control_plane()->get_view().state, RedundancyState::offline);

  ASSERT_OK(replace_owner_b_with_a());
  for (Lsn lsn = 1; lsn <= record_count; ++lsn) {
    expect_contents(lsn, contents_[lsn - 1]);
  }
}

TEST_P(JournalDamage, NewestRecordKeepsItsLsnAndIsRepaired) {
  ASSERT_OK(write_records_and_kill_owner());
  zero_sectors(record_count, {JournalSector::data});
  scenario_.b.start();
  ASSERT_OK(array_.wait_for_message("recovered=1"));
  EXPECT_EQ(get_recovery_record(array_, 1).epoch_starts.back().first_lsn, record_count + 1);

  scenario_.a.start();
  ASSERT_OK(array_.wait_until_settled());
  scenario_.a.kill();
  expect_contents(record_count, contents_.back());
}

TEST_P(JournalDamage, CommitMarksContinueAfterLostConnections) {
  // Some of the kills find a commit mark and a record in flight.
  for (Duration delay = 0ms; delay < 30ms; delay += 250us) {
    ASSERT_OK(array_.write_block({.block_index = record_count}).status());
    array_.get_enclosure().get_process()->pause();
    ASSERT_OK(array_.run_for(delay));
    array_.get_hosts().front().submit_io({OperationType::write, 1, record_count * page_bytes},
                                         [](history::WriteId) {});
    ASSERT_OK(array_.run_for(2ms));
    array_.get_enclosure().kill();
    array_.get_enclosure().start();
    ASSERT_OK(array_.wait_until([&] { return array_.get_hosts().front().is_idle(); }));
  }
  ASSERT_OK(write_records_and_kill_owner());
  const Lsn last_lsn = std::ranges::max(list_journal_sectors(array_), {}, &JournalSector::lsn).lsn;
  zero_sectors(last_lsn, {JournalSector::descriptor});
  if (!wait_for_damage_report().ok()) {  // The pool's index has a second copy.
    EXPECT_EQ(get_recovery_record(array_, 1).epoch_starts.back().first_lsn, last_lsn + 1);
  }
}

TEST_P(JournalDamage, AcceptedLossKeepsLaterRecordsAndIsFinal) {
  constexpr Lsn lost_lsn = 112;
  ASSERT_OK(write_records_and_kill_owner());
  zero_sectors(lost_lsn, {JournalSector::descriptor, JournalSector::index_entry});
  ASSERT_OK(wait_for_damage_report().status());
  ASSERT_OK(array_.wait_until([&] { return array_.get_reservation(1).holder_boot_id == 0; }));
  const auto accept_loss = [&](wire::ArrayConfig& config) {
    const ArrayView view = scenario_.b.get_control_plane()->get_view();
    wire::DataLossConsent& consent = *config.mutable_volumes(0)->mutable_data_loss_consent();
    consent.set_epoch(view.volumes.at(1).epoch);
    consent.set_cache_id(view.controllers[1].report.cache_id());
    return Status();
  };
  scenario_.administrator.submit_edit("accept data loss", accept_loss);
  ASSERT_OK(array_.wait_for_message("salvaged=1"));
  expect_contents(lost_lsn - 1, contents_[lost_lsn - 2]);
  expect_contents(lost_lsn, history::zero_contents);
  expect_contents(record_count, contents_.back());

  ASSERT_OK_AND_ASSIGN(const history::WriteId new_contents,
                       array_.write_block({.block_index = lost_lsn - 1}));
  ASSERT_OK(replace_owner_b_with_a());
  ASSERT_LT(array_.get_reservation(1).marker, lost_lsn);
  expect_contents(lost_lsn, new_contents);
}

// Without a commit mark the damage looks torn, so b gives the record's LSN to another write.
TEST_P(JournalDamage, CacheWithAVoidCommittedRecordIsResynchronized) {
  ASSERT_OK(write_records());
  scenario_.a.cut_power();
  array_.get_enclosure().cut_power();
  zero_sectors(record_count, {JournalSector::data, JournalSector::index_entry});
  const VolumeLayout ring{.journal_record_capacity = array_.get_options().journal_record_capacity,
                          .extents = array_.get_reservation(1).extents};
  const Lsn mark_position = get_commit_mark_position(record_count, ring.journal_record_capacity);
  const uint64_t mark_address =
      ring.get_descriptor_address(round_down(mark_position, descriptors_per_sector));
  damage_sector(array_, {.range = ring.map_prefix(mark_address, sector_bytes)},
                SectorDamage::zeros);
  array_.get_enclosure().start();
  scenario_.b.start();
  ASSERT_OK(array_.wait_for_message("is torn"));

  ASSERT_OK_AND_ASSIGN(const history::WriteId new_contents,
                       array_.write_block({.block_index = record_count - 2}));
  ASSERT_OK(replace_owner_b_with_a());
  expect_contents(record_count - 1, new_contents);
  expect_contents(record_count, history::zero_contents);
}

TEST_P(JournalDamage, KilledReplayOfDiscardsKeepsItsProgress) {
  constexpr Lsn discard_count = 300;
  // Concurrent discards share index blocks, so the pool does not fill and cause a checkpoint.
  HostNode& host = array_.get_hosts().front();
  for (uint64_t index = 0; index < discard_count; ++index) {
    host.submit_io({OperationType::deallocate, 1, 2 * index * page_bytes}, [](history::WriteId) {});
  }
  ASSERT_OK(array_.wait_until([&] { return host.is_idle(); }));
  scenario_.a.kill();
  ASSERT_EQ(array_.get_reservation(1).marker, 0);
  scenario_.b.start();
  ASSERT_OK(array_.wait_for_message("fenced=1"));
  scenario_.b.get_cache().get_store_countdown().arm(2 * discard_count, [&] { scenario_.b.kill(); });
  ASSERT_OK(array_.wait_for_message("kill b"));

  // The second page of a cache file begins with the first volume's complete_lsn.
  Lsn complete_lsn = 0;
  std::memcpy(&complete_lsn, &scenario_.b.get_cache().copy_file().at(1), sizeof(complete_lsn));
  EXPECT_GT(complete_lsn, discard_count / 10);
  EXPECT_LT(complete_lsn, discard_count);
  scenario_.b.start();
  ASSERT_OK(array_.wait_for_message("recovered=1"));
  EXPECT_EQ(get_recovery_record(array_, 1).epoch_starts.back().first_lsn, discard_count + 1);
}

INSTANTIATE_TEST_SUITE_P(, JournalDamage, testing::Values(2, 3),
                         [](const auto& test) { return test.index == 0 ? "Ring" : "Pool"; });

}  // namespace
}  // namespace dyad::sim
