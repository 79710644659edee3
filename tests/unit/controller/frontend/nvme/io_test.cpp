#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "controller/frontend/nvme/target_limits.h"
#include "support/current_catalog_source.h"
#include "unit/controller/frontend/nvme/test_host.h"

namespace dyad::nvme {
namespace {

class NvmeIo : public testing::Test {
 protected:
  CommandStatus deallocate_ranges(const std::vector<DatasetRange>& ranges) {
    const Command command =
        make_command(IoOpcode::dataset_management, 1, static_cast<uint32_t>(ranges.size() - 1),
                     dataset_deallocate);
    return host_.io.execute_command(command, std::as_bytes(std::span(ranges))).get_status();
  }

  void expect_second_host_is_served() {
    TestHost host(target_.get_port(), {.host_nqn = second_host_nqn});
    const ByteVector data = generate_data(max_transfer_bytes, 5);
    EXPECT_EQ(host.write_data(2, 0, data), CommandStatus::success);
    EXPECT_EQ(host.read_data(2, 0, data.size()), data);
  }

  TestTarget target_;
  TestHost host_{target_.get_port()};
};

void send_repeatedly(TestQueue& queue, Command command, uint16_t count, Bytes capsule_data = {}) {
  for (command.cid = 0; command.cid < count; ++command.cid) {
    queue.send_command(command, capsule_data);
  }
}

TEST_F(NvmeIo, ReadsReturnWrittenDataAtEverySizeAndFormat) {
  uint32_t seed = 0;
  for (const HostOptions& options :
       {HostOptions{}, HostOptions{.dgst = 1}, HostOptions{.dgst = 2},
        HostOptions{.dgst = 3, .hpda = 31}, HostOptions{.cattr = connect_disable_flow_control}}) {
    TestHost host(target_.get_port(), options);
    for (const size_t length_bytes : {512U, 4096U, 16384U, 16896U, max_transfer_bytes}) {
      const ByteVector data = generate_data(length_bytes, ++seed);
      ASSERT_EQ(host.write_data(1, 1536, data), CommandStatus::success);
      ASSERT_EQ(host.read_data(1, 1536, length_bytes), data) << "seed=" << seed;
    }
  }
}

TEST_F(NvmeIo, WriteProtectionRefusesEveryChangeAndNothingElse) {
  const ByteVector data = generate_data(max_transfer_bytes, 1);
  ASSERT_EQ(host_.write_data(1, 0, data), CommandStatus::success);
  for (const bool is_volume_flag : {false, true}) {
    target_.catalog.volumes[0].is_read_only = is_volume_flag;
    target_.catalog.hosts[0].read_only_nsids.assign(is_volume_flag ? 0 : 1, 1);
    target_.apply_catalog();
    for (const CommandStatus status :
         {host_.write_data(1, 0, generate_data(512, 2)),
          host_.io.execute_command(make_io_command(IoOpcode::write, 1, 0, mib)).get_status(),
          deallocate_ranges({{.block_count = 1}}),
          host_.io.execute_command(make_command(IoOpcode::write_zeroes, 1)).get_status()}) {
      EXPECT_EQ(status, CommandStatus::namespace_write_protected);
    }
    EXPECT_EQ(host_.io.execute_command(make_command(IoOpcode::flush, 1)).get_status(),
              CommandStatus::success);
    EXPECT_EQ(host_.read_data(1, 0, data.size()), data);
    expect_second_host_is_served();
  }
}

TEST_F(NvmeIo, DeallocateAndWriteZeroesClearOnlyTheirRanges) {
  ByteVector expected = generate_data(8192, 1);
  host_.write_data(1, 0, expected);
  EXPECT_EQ(deallocate_ranges(
                {{.block_count = 2, .first_block = 1}, {}, {.block_count = 1, .first_block = 5}}),
            CommandStatus::success);
  EXPECT_EQ(deallocate_ranges({{.block_count = 1}, {.block_count = 2, .first_block = ~0ULL}}),
            CommandStatus::lba_out_of_range);
  host_.io.execute_command(make_io_command(IoOpcode::write_zeroes, 1, 4096, 512));

  for (const size_t block : {1U, 2U, 5U, 8U}) {
    std::fill_n(&expected[block * 512], 512, std::byte{0});
  }
  EXPECT_EQ(host_.read_data(1, 0, 8192), expected);
}

TEST_F(NvmeIo, DeallocateOfTheAdvertisedRangeCountTakesOneCommit) {
  const Response limits =
      host_.admin.execute_command(make_identify(IdentifyCns::command_set_controller));
  const std::vector ranges(load_struct<NvmControllerLimits>(limits.data).dmrl,
                           DatasetRange{.block_count = 1});
  target_.volumes.set_interceptor([](IoRequest&) { return false; });
  const std::jthread sender([&] { EXPECT_EQ(deallocate_ranges(ranges), CommandStatus::success); });
  target_.volumes.wait_for_submit_count(ranges.size());
  target_.volumes.resume_requests();
}

TEST_F(NvmeIo, HeldDeallocateRepeatsOnlyTheRangesThatWereNotExecuted) {
  TestHost host(target_.get_port(), {.kato_ms = 60'000});
  const std::vector<DatasetRange> ranges{{.block_count = 1}, {.block_count = 1, .first_block = 5}};
  target_.volumes.set_interceptor([](IoRequest& request) {
    request.status = request.offset_bytes == 0 ? IoStatus::ok : IoStatus::aborted;
    return true;
  });
  host.io.send_command(make_command(IoOpcode::dataset_management, 1, 1, dataset_deallocate),
                       std::as_bytes(std::span(ranges)));
  target_.volumes.wait_for_submit_count(2);
  target_.volumes.set_interceptor([](IoRequest& request) {
    EXPECT_EQ(request.offset_bytes, 5 * 512);
    return true;
  });
  target_.advance_time(1s);
  EXPECT_EQ(host.io.receive_response().get_status(), CommandStatus::success);
  EXPECT_EQ(target_.volumes.get_submit_count(), 3);
}

TEST_F(NvmeIo, PartlyDoneDeallocateGetsNoReservationConflict) {
  target_.volumes.set_interceptor([](IoRequest& request) {
    request.status = request.offset_bytes == 0 ? IoStatus::ok : IoStatus::reservation_conflict;
    return true;
  });
  const DatasetRange refused_range{.block_count = 1, .first_block = 5};
  EXPECT_EQ(deallocate_ranges({{.block_count = 1}, refused_range}),
            CommandStatus::internal_path_error);
  EXPECT_EQ(deallocate_ranges({refused_range}), CommandStatus::reservation_conflict);
}

TEST_F(NvmeIo, FlushesAndInvalidCommandsNeverReachTheVolume) {
  Command short_sgl = make_io_command(IoOpcode::read, 1, 0, 4096);
  short_sgl.sgl.length = 512;
  Command empty_capsule = make_io_command(IoOpcode::write, 1, 0, 4096);
  empty_capsule.sgl.type = SglType::in_capsule;
  const std::vector<std::pair<Command, CommandStatus>> cases{
      {make_command(IoOpcode::flush, 1), CommandStatus::success},
      {make_command(0x55, 1), CommandStatus::invalid_opcode},
      {make_io_command(IoOpcode::read, 5001, 0, 512), CommandStatus::invalid_namespace},
      {make_io_command(IoOpcode::write, 1, test_volume_bytes - 512, mib),
       CommandStatus::lba_out_of_range},
      {make_io_command(IoOpcode::read, 1, 0, max_transfer_bytes + 512),
       CommandStatus::invalid_field},
      {short_sgl, CommandStatus::invalid_sgl_length},
      {empty_capsule, CommandStatus::invalid_sgl_length}};
  for (const auto& [command, expected_status] : cases) {
    EXPECT_EQ(host_.io.execute_command(command).get_status(), expected_status);
  }
  EXPECT_EQ(target_.volumes.get_submit_count(), 0);
}

TEST_F(NvmeIo, VolumeFailuresAreRetryable) {
  target_.catalog.volumes[1].path_state = PathState::inaccessible;
  target_.apply_catalog();
  const std::vector<std::tuple<uint32_t, IoStatus, CommandStatus>> cases{
      {1, IoStatus::busy, CommandStatus::internal_path_error},
      {1, IoStatus::aborted, CommandStatus::internal_path_error},
      {1, IoStatus::path_unavailable, CommandStatus::internal_path_error},
      {2, IoStatus::path_unavailable, CommandStatus::ana_inaccessible},
      {1, IoStatus::media_error, CommandStatus::unrecovered_read_error}};
  for (const auto& [nsid, volume_status, expected_status] : cases) {
    target_.volumes.set_interceptor([status = volume_status](IoRequest& request) {
      request.status = status;
      return true;
    });
    const Response response =
        host_.io.execute_command(make_io_command(IoOpcode::read, nsid, 0, 4096));
    EXPECT_EQ(response.get_status(), expected_status);
    EXPECT_FALSE(response.completion.has_do_not_retry());
    EXPECT_TRUE(response.data.empty());
  }
}

TEST_F(NvmeIo, SpreadsEachPortsIoQueuesOverTheReactors) {
  std::set<Reactor*> origins;
  target_.volumes.set_interceptor([&](IoRequest& request) {
    origins.insert(request.origin);
    return true;
  });
  const TestHost other_port_host(target_.get_port(1));
  TestHost same_port_host(target_.get_port(0));
  host_.read_data(1, 0, 512);
  same_port_host.read_data(1, 0, 512);
  target_.volumes.set_interceptor(nullptr);
  EXPECT_EQ(origins.size(), 2);
}

TEST_F(NvmeIo, ReadsBeyondTheMemoryBudgetWaitAndComplete) {
  send_repeatedly(host_.io, make_io_command(IoOpcode::read, 1, 0, mib), 40);
  for (uint16_t cid = 0; cid < 40; ++cid) {
    const Response response = host_.io.receive_response();
    ASSERT_EQ(response.completion.cid, cid);
    ASSERT_EQ(response.data.size(), mib);
  }
}

TEST_F(NvmeIo, CapsuleWritesBeyondTheMemoryBudgetWaitAndComplete) {
  constexpr size_t admitted_count = divide_round_up(2 * mib, 16 * kib + request_overhead_bytes);
  target_.volumes.set_interceptor([](IoRequest&) { return false; });
  const std::jthread sender([this] {
    send_repeatedly(host_.io, make_io_command(IoOpcode::write, 1, 0, 16 * kib), max_queue_depth,
                    ByteVector(16 * kib));
  });
  target_.volumes.wait_for_submit_count(admitted_count);
  target_.flush_reactors();
  EXPECT_EQ(target_.volumes.get_submit_count(), admitted_count);

  target_.volumes.resume_requests();
  for (uint32_t index = 0; index < max_queue_depth; ++index) {
    ASSERT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
  }
}

TEST_F(NvmeIo, CommandsBehindPausedInputKeepTheGenerationOfTheirArrival) {
  constexpr uint16_t admitted_count = divide_round_up(2 * mib, 16 * kib + request_overhead_bytes);
  constexpr uint16_t command_count = admitted_count + 2;
  CurrentCatalogSource& source = *CurrentCatalogSource::get_instance();
  const uint64_t old_generation = source.get_access_generation();
  target_.volumes.set_interceptor([](IoRequest&) { return false; });
  send_repeatedly(host_.io, make_io_command(IoOpcode::write, 1, 0, 16 * kib), admitted_count,
                  ByteVector(16 * kib));
  target_.volumes.wait_for_submit_count(admitted_count);
  // The target reads these at once. Its answer to the first, which needs no memory, shows that.
  ByteVector commands;
  for (const Command& command : {make_io_command(IoOpcode::read, 1, 0, max_transfer_bytes + 512),
                                 make_io_command(IoOpcode::write_zeroes, 1, 0, 512),
                                 make_io_command(IoOpcode::write_zeroes, 1, 512, 512)}) {
    std::ranges::copy(host_.io.encode_command(command), std::back_inserter(commands));
  }
  host_.io.send_bytes(commands);
  ASSERT_EQ(host_.io.receive_response().get_status(), CommandStatus::invalid_field);
  ASSERT_EQ(target_.volumes.get_submit_count(), admitted_count);

  source.advance_generation();
  target_.volumes.resume_requests([old_generation](IoRequest& request) {
    request.status = request.access_generation == old_generation ? IoStatus::revoked : IoStatus::ok;
    return true;
  });
  std::multiset<CommandStatus> statuses;
  for (uint32_t index = 0; index < command_count; ++index) {
    statuses.insert(host_.io.receive_response().get_status());
  }
  EXPECT_EQ(statuses.count(CommandStatus::success), admitted_count);
  EXPECT_EQ(statuses.count(CommandStatus::internal_path_error), 2);
  target_.advance_time(1s);
  EXPECT_EQ(host_.write_data(1, 0, ByteVector(512)), CommandStatus::success);
}

TEST_F(NvmeIo, CommandWithLateCapsuleDataKeepsTheGenerationOfItsHeader) {
  CurrentCatalogSource& source = *CurrentCatalogSource::get_instance();
  target_.volumes.set_interceptor([old_generation =
                                       source.get_access_generation()](IoRequest& request) {
    request.status = request.access_generation == old_generation ? IoStatus::revoked : IoStatus::ok;
    return true;
  });
  ByteVector commands = host_.io.encode_command(make_command(IoOpcode::flush, 1));
  std::ranges::copy(
      host_.io.encode_command(make_io_command(IoOpcode::write, 1, 0, 512), ByteVector(512)),
      std::back_inserter(commands));
  host_.io.send_bytes(Bytes(commands).first(commands.size() - 1));
  ASSERT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);

  source.advance_generation();
  host_.io.send_bytes(Bytes(commands).last(1));
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::internal_path_error);
  EXPECT_EQ(host_.write_data(1, 0, ByteVector(512)), CommandStatus::success);
}

TEST_F(NvmeIo, HeldCompareDoesNotFailThatOfAnotherHost) {
  target_.volumes.set_interceptor([](IoRequest& request) { return request.host_id != 1; });
  host_.io.send_command(make_io_command(IoOpcode::compare, 1, 0, max_transfer_bytes));
  host_.io.send_bytes(
      host_.io.encode_host_data(host_.io.receive_r2t(), 0, ByteVector(max_transfer_bytes)));
  target_.volumes.wait_for_submit_count(1);

  TestHost other_host(target_.get_port(), {.host_nqn = second_host_nqn});
  TestQueue second_queue = other_host.connect_io_queue(2);
  for (TestQueue* queue : {&other_host.io, &second_queue}) {  // One on each worker.
    const Command compare = make_io_command(IoOpcode::compare, 2, 0, 16 * kib);
    EXPECT_EQ(queue->execute_command(compare, ByteVector(16 * kib)).get_status(),
              CommandStatus::success);
  }
}

TEST_F(NvmeIo, HostThatNeverReadsHoldsOnlyItsOwnBudget) {
  std::vector<TestQueue> queues;
  for (uint16_t qid = 2; qid <= max_io_queue_count; ++qid) {
    queues.push_back(host_.connect_io_queue(qid));
    send_repeatedly(queues.back(), make_io_command(IoOpcode::read, 1, 0, max_transfer_bytes), 100);
  }
  expect_second_host_is_served();
  // Socket buffers can absorb a read or two per connection.
  EXPECT_LT(target_.volumes.get_submit_count(), 3 * queues.size());
}

TEST_F(NvmeIo, SmallReadsAndOtherVolumesPassWritesThatWaitForMemory) {
  send_repeatedly(host_.io, make_io_command(IoOpcode::write, 1, 0, max_transfer_bytes), 10);
  host_.io.receive_r2t();
  EXPECT_EQ(host_.read_data(1, 0, page_bytes).size(), page_bytes);
  EXPECT_EQ(host_.read_data(2, 0, mib).size(), mib);
}

TEST_F(NvmeIo, LimitedVolumeHoldsNoMemoryThatAnotherVolumeNeeds) {
  target_.catalog.volumes[0].is_limited = true;
  target_.apply_catalog();
  target_.volumes.set_interceptor([limited_id = target_.catalog.volumes[0].id](IoRequest& request) {
    return request.volume_id != limited_id;
  });
  const ByteVector data = generate_data(max_capsule_data_bytes, 1);
  send_repeatedly(host_.io, make_io_command(IoOpcode::read, 1, 0, mib), 20);
  send_repeatedly(host_.io, make_io_command(IoOpcode::write, 1, 0, data.size()), 150, data);

  EXPECT_EQ(host_.write_data(2, 0, data), CommandStatus::success);
  constexpr uint16_t read_count = 3;
  send_repeatedly(host_.io, make_io_command(IoOpcode::read, 2, 0, mib), read_count);
  for (uint16_t index = 0; index < read_count; ++index) {
    EXPECT_EQ(host_.io.receive_response().data.size(), mib);
  }
}

TEST_F(NvmeIo, NewLimitFreesTheMemoryOfEarlierCommands) {
  target_.volumes.set_interceptor([limited_id = target_.catalog.volumes[0].id](IoRequest& request) {
    return request.volume_id != limited_id;
  });
  const ByteVector data = generate_data(max_capsule_data_bytes, 1);
  send_repeatedly(host_.io, make_io_command(IoOpcode::read, 1, 0, mib), 20);
  send_repeatedly(host_.io, make_io_command(IoOpcode::write, 1, 0, data.size()), 126, data);
  target_.volumes.wait_for_submit_count(125);
  target_.catalog.volumes[0].is_limited = true;
  target_.apply_catalog();

  EXPECT_EQ(host_.write_data(2, 0, data), CommandStatus::success);
  constexpr uint16_t read_count = 3;
  send_repeatedly(host_.io, make_io_command(IoOpcode::read, 2, 0, mib), read_count);
  for (uint16_t index = 0; index < read_count; ++index) {
    EXPECT_EQ(host_.io.receive_response().data.size(), mib);
  }
}

TEST_F(NvmeIo, HeldWritesOfAStalledVolumeDoNotPauseTheirConnection) {
  TestHost host(target_.get_port(), {.kato_ms = 60'000});
  target_.volumes.set_interceptor([stalled_id = target_.catalog.volumes[0].id](IoRequest& request) {
    request.status = request.volume_id == stalled_id ? IoStatus::aborted : IoStatus::ok;
    return true;
  });
  const ByteVector data = generate_data(max_capsule_data_bytes, 1);
  send_repeatedly(host.io, make_io_command(IoOpcode::write, 1, 0, data.size()), 150, data);
  EXPECT_EQ(host.write_data(2, 0, data), CommandStatus::success);
}

TEST_F(NvmeIo, HostThatWithholdsR2tDataGetsRetriesAndIsThenDisconnected) {
  send_repeatedly(host_.io, make_io_command(IoOpcode::write, 1, 0, max_transfer_bytes), 100);
  host_.io.receive_r2t();
  EXPECT_TRUE(host_.io.collect_responses().empty());
  expect_second_host_is_served();

  target_.advance_time(command_wait_timeout);
  const std::vector<Response> responses = host_.io.collect_responses();
  ASSERT_EQ(responses.size(), 99);
  EXPECT_EQ(responses.back().get_status(), CommandStatus::internal_path_error);

  target_.advance_time(transfer_timeout);
  target_.advance_time(transfer_timeout);
  EXPECT_FALSE(host_.io.receive_pdu());
}

TEST_F(NvmeIo, ExceedingTheQueueDepthTerminatesTheConnection) {
  target_.volumes.set_interceptor([](IoRequest&) { return false; });
  send_repeatedly(host_.io, make_io_command(IoOpcode::read, 1, 0, 512), max_queue_depth + 1);
  EXPECT_EQ(host_.io.receive_termination(), FatalStatus::sequence_error);
  EXPECT_EQ(target_.volumes.get_submit_count(), max_queue_depth);
}

}  // namespace
}  // namespace dyad::nvme
