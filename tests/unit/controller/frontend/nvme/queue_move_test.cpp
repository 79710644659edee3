#include <gtest/gtest.h>

#include <set>

#include "common/base/polling.h"
#include "support/current_catalog_source.h"
#include "support/status_assertions.h"
#include "unit/controller/frontend/nvme/test_host.h"

namespace dyad::nvme {
namespace {

class NvmeQueueMove : public testing::Test {
 protected:
  NvmeQueueMove() { host_.request_event(); }

  void keep_requests() {
    target_.volumes.set_interceptor([](IoRequest&) { return false; });
  }

  void submit_read(uint16_t cid, size_t length_bytes = page_bytes) {
    const size_t submit_count = target_.volumes.get_submit_count();
    Command command = make_io_command(IoOpcode::read, 1, 0, length_bytes);
    command.cid = cid;
    host_.io.send_command(command);
    target_.volumes.wait_for_submit_count(submit_count + 1);
    target_.flush_reactors();
  }

  void request_move() { placement_->request_move(1 - placement_->get_worker_index()); }
  bool has_moved() {
    target_.flush_reactors();
    return !placement_->find_target();
  }

  TestTarget target_;
  TestHost host_{target_.get_port(), {.dgst = 3}};
  const std::shared_ptr<ConnectionPlacement> placement_ = target_.get_last_placement();
};

TEST_F(NvmeQueueMove, LaterCommandsDoNotWaitForThoseOfTheOldWorker) {
  const ByteVector data = generate_data(mib, 1);
  ASSERT_EQ(host_.write_data(1, 0, data), CommandStatus::success);
  keep_requests();
  submit_read(1, mib);
  request_move();
  submit_read(2, mib);
  ASSERT_TRUE(has_moved());
  submit_read(3, mib);
  const std::vector<IoRequest*> requests = target_.volumes.get_kept_requests();
  EXPECT_NE(requests.at(2)->origin, requests.at(0)->origin);

  target_.volumes.set_interceptor(nullptr);
  EXPECT_EQ(host_.read_data(1, 0, mib), data);
  const uint16_t sqhd = host_.io.execute_command(make_command(IoOpcode::flush, 1)).completion.sqhd;
  target_.volumes.resume_requests();
  std::set<uint16_t> cids;
  for (size_t count = 0; count < requests.size(); ++count) {
    const Response response = host_.io.receive_response();
    EXPECT_EQ(response.data, data);
    EXPECT_EQ(response.completion.sqhd, sqhd);
    cids.insert(response.completion.cid);
  }
  EXPECT_EQ(cids, (std::set<uint16_t>{1, 2, 3}));
  target_.flush_reactors();
  EXPECT_TRUE(host_.io.collect_responses().empty());
  EXPECT_EQ(target_.list_host_paths().size(), 1);
}

TEST_F(NvmeQueueMove, WaitsForATransferAndForTheRepliesOfAnEarlierMove) {
  const ByteVector data = generate_data(64 * kib, 2);
  host_.io.send_command(make_io_command(IoOpcode::write, 1, 0, data.size()));
  const TransferPdu r2t = host_.io.receive_r2t();
  keep_requests();
  request_move();
  submit_read(1);
  EXPECT_FALSE(has_moved());
  host_.io.send_bytes(host_.io.encode_host_data(r2t, 0, data));
  target_.volumes.wait_for_submit_count(2);
  EXPECT_TRUE(has_moved());

  request_move();
  submit_read(2);
  EXPECT_FALSE(has_moved());
  target_.volumes.resume_requests();
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
  }
  EXPECT_EQ(host_.read_data(1, 0, data.size()), data);
  EXPECT_TRUE(has_moved());
}

TEST_F(NvmeQueueMove, ClosingTheConnectionEndsTheWritesOfTheOldWorker) {
  keep_requests();
  request_move();
  host_.io.send_command(make_io_command(IoOpcode::write, 1, 0, 512), ByteVector(512));
  target_.volumes.wait_for_submit_count(1);
  ASSERT_TRUE(has_moved());
  host_.io.shut_down_output();
  EXPECT_FALSE(host_.io.receive_pdu());
  target_.flush_reactors();
  EXPECT_EQ(target_.volumes.get_kept_requests().at(0)->deadline->load(), TimePoint::min());
  target_.volumes.resume_requests();
}

TEST_F(NvmeQueueMove, AnIncompleteCommandKeepsTheGenerationOfItsHeader) {
  CurrentCatalogSource& source = *CurrentCatalogSource::get_instance();
  const uint64_t old_generation = source.get_access_generation();
  ByteVector commands = host_.io.encode_command(make_command(IoOpcode::flush, 1));
  std::ranges::copy(
      host_.io.encode_command(make_io_command(IoOpcode::write, 1, 0, 512), ByteVector(512)),
      std::back_inserter(commands));
  host_.io.send_bytes(Bytes(commands).first(commands.size() - 2));
  ASSERT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
  source.advance_generation();
  request_move();
  host_.io.send_bytes(Bytes(commands).last(2).first(1));
  ASSERT_OK(wait_until("the move", 30s, [&] { return has_moved(); }));

  keep_requests();
  host_.io.send_bytes(Bytes(commands).last(1));
  target_.volumes.wait_for_submit_count(1);
  EXPECT_EQ(target_.volumes.get_kept_requests().at(0)->access_generation, old_generation);
  target_.volumes.resume_requests();
}

TEST_F(NvmeQueueMove, AHostThatCannotBeProbedStays) {
  TestHost host(target_.get_port());
  const std::shared_ptr<ConnectionPlacement> placement = target_.get_last_placement();
  placement->request_move(1 - placement->get_worker_index());
  EXPECT_EQ(host.write_data(1, 0, ByteVector(512)), CommandStatus::success);
  target_.flush_reactors();
  EXPECT_TRUE(placement->find_target());
}

}  // namespace
}  // namespace dyad::nvme
