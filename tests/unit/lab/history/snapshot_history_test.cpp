#include "lab/history/snapshot_history.h"

#include <gtest/gtest.h>

#include "unit/lab/history/history_builder.h"

namespace dyad::history {
namespace {

// A host writes the ledger twice, and between those writes the index.
class SnapshotHistory : public testing::Test {
 protected:
  static constexpr WriteId first_ledger_id = make_write_id(0, 1);
  static constexpr WriteId index_id = make_write_id(0, 2);
  static constexpr WriteId second_ledger_id = make_write_id(0, 3);

  SnapshotHistory() {
    record_operation(OperationType::write, ledger_, first_ledger_id, 10);
    record_operation(OperationType::write, index_, index_id, 20);
    record_operation(OperationType::write, ledger_, second_ledger_id, 30);
  }

  void record_operation(OperationType type, const VolumeIdentity& volume, WriteId write_id,
                        int64_t issue_us) {
    const SectorRun run{1, write_id};
    host_.record_operation({.type = type,
                            .volume_index = host_.add_volume(volume),
                            .sector_count = 1,
                            .issue_time = make_time(issue_us),
                            .completion_time = make_time(issue_us + 2),
                            .write_id = type == OperationType::write ? write_id : zero_contents,
                            .contents = std::span(&run, type == OperationType::read ? 1 : 0)});
  }

  bool passes_check(std::vector<ObservedSnapshot> snapshots,
                    const std::vector<VolumeImage>& initial_images = {}) const {
    std::vector<const HistorySource*> sources{&host_};
    const MemoryHistory history =
        make_snapshot_history(sources, std::move(snapshots), initial_images).value();
    sources.push_back(&history);
    return check_histories(sources).value().has_passed();
  }

  bool accepts_snapshot(int64_t request_us, int64_t reply_us, WriteId ledger_contents,
                        WriteId index_contents) const {
    return passes_check(
        {{make_time(request_us),
          make_time(reply_us),
          {{ledger_, 0, {{1, ledger_contents}}}, {index_, 0, {{1, index_contents}}}}}});
  }

  const VolumeIdentity ledger_{1, "ledger"};
  const VolumeIdentity index_{2, "index"};
  const VolumeIdentity clone_{3, "clone"};
  MemoryHistory host_{"host", {.first_write_id = make_write_id(0, 0)}};
};

TEST_F(SnapshotHistory, AcceptsEveryInstantBetweenTheRequestAndTheReply) {
  EXPECT_TRUE(accepts_snapshot(5, 40, zero_contents, zero_contents));
  EXPECT_TRUE(accepts_snapshot(5, 40, first_ledger_id, zero_contents));
  EXPECT_TRUE(accepts_snapshot(5, 40, first_ledger_id, index_id));
  EXPECT_TRUE(accepts_snapshot(5, 40, second_ledger_id, index_id));
}

TEST_F(SnapshotHistory, RefusesTheLackOfAWriteThatWasAcknowledgedBeforeTheRequest) {
  EXPECT_FALSE(accepts_snapshot(25, 40, first_ledger_id, zero_contents));
}

TEST_F(SnapshotHistory, RefusesAWriteThatWasIssuedAfterTheReply) {
  EXPECT_FALSE(accepts_snapshot(5, 25, second_ledger_id, index_id));
}

TEST_F(SnapshotHistory, RefusesAWriteWithoutAnEarlierOneOfAnotherMember) {
  EXPECT_FALSE(accepts_snapshot(5, 40, zero_contents, index_id));
  EXPECT_FALSE(accepts_snapshot(5, 40, second_ledger_id, zero_contents));
}

TEST_F(SnapshotHistory, AClonesReadsMustReturnItsOrigin) {
  record_operation(OperationType::read, clone_, first_ledger_id, 50);
  EXPECT_TRUE(passes_check({}, {{clone_, 0, {{1, first_ledger_id}}}}));
  EXPECT_FALSE(passes_check({}, {{clone_, 0, {{1, second_ledger_id}}}}));
  EXPECT_FALSE(passes_check({}, {{clone_, 0, {{1, zero_contents}}}}));
}

}  // namespace
}  // namespace dyad::history
