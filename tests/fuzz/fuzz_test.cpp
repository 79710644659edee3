#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include "common/protocol/mirror_messages.h"
#include "fuzz/nvme_fixture.h"
#include "fuzz/shard_fixture.h"
#include "fuzz/targets.h"

// A sanitizer's runtime defines it, and replaces the allocator that mallinfo2 describes.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::weak]] size_t __sanitizer_get_current_allocated_bytes();

namespace dyad::fuzz {
namespace {

class SeededInputs : public testing::TestWithParam<Target> {};

TEST_P(SeededInputs, PreserveTheTargetsProperties) {
  constexpr uint64_t seed_count = 400;
  uint64_t accepted_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    sim::Random random(seed);
    std::vector<std::byte> bytes(random.draw_index(2 * kib));
    random.fill_bytes(bytes);
    Input input(bytes);
    accepted_count += GetParam().run(input) ? 1 : 0;
  }
  // A generator that no longer matches its format would test only the first validation step.
  EXPECT_GT(accepted_count, seed_count / 20);
  EXPECT_LT(accepted_count, seed_count - seed_count / 20);
}

INSTANTIATE_TEST_SUITE_P(, SeededInputs, testing::ValuesIn(all_targets),
                         [](const auto& test) { return std::string(test.param.name); });

TEST(FuzzRegression, UnreadableRecordOutsideTheVolumeDoesNotStallDestage) {
  const std::string bytes = absl::HexStringToBytes(
      "283eadadad00ffffffffadadacadadadad43697068651d7253ffff3d20247afaad2fadadad25");
  Input input(view_bytes(bytes));
  EXPECT_TRUE(fuzz_cache_file(input));
}

TEST(PartnerThatFloodsRequests, LosesItsLink) {
  constexpr size_t request_count = 500'000;
  ShardFixture fixture(VolumeMode::mirrored);
  ASSERT_TRUE(fixture.boot_shard());
  ChannelPeer peer;
  fixture.open_link(peer, VolumeRole::partner);
  fixture.environment.run_for(round_trip_duration);
  Input empty_input{Bytes()};
  const auto [descriptor, data] = generate_record(empty_input, 1, 0);
  peer.send_mutated(empty_input, MirrorMessage::resync_end,
                    encode_message(LogPosition{test_volume_id, first_epoch}));
  peer.send_mutated(empty_input, MirrorMessage::live_record, encode_message(descriptor, data));

  for (size_t index = 0; index < request_count; ++index) {
    peer.send_mutated(empty_input, MirrorMessage::repair_request, encode_message(descriptor));
  }

  // The failure timeout would close the link only later.
  EXPECT_TRUE(fixture.environment.run_until([&] { return !peer.is_open; }, 100ms));
  EXPECT_EQ(static_cast<MirrorMessage>(peer.received.back().first), MirrorMessage::repair_reply);
}

size_t get_allocated_bytes() {
  if (&__sanitizer_get_current_allocated_bytes != nullptr) {
    return __sanitizer_get_current_allocated_bytes();
  }
  const auto statistics = ::mallinfo2();
  return statistics.uordblks + statistics.hblkhd;
}

struct Flood {
  const char* name;
  bool uses_admin_queue;
  nvme::Command command;
};

class HostThatNeverReads : public testing::TestWithParam<Flood> {};

// Sends in batches that fit the queue depth, until the target closes the connection or stops
// reading.
bool flood_until_blocked(NvmeFixture& fixture, NvmeQueue& queue, nvme::Command command) {
  const std::unique_ptr<Stream>& stream = queue.peer.stream;
  stream->set_input_paused(true);
  for (int batch_index = 0; batch_index < 10'000; ++batch_index) {
    for (int index = 0; index < 32; ++index, ++command.cid) {
      queue.send_command(command);
    }
    fixture.environment.run_for(200us);
    if (stream == nullptr || stream->get_unsent_bytes() > 64 * kib) {
      return true;
    }
  }
  return false;
}

TEST_P(HostThatNeverReads, IsBlockedInBoundedMemoryAndThenDisconnected) {
  NvmeFixture fixture;
  HealthyHost healthy_host(fixture);
  Input empty_input{Bytes()};
  std::deque<NvmeQueue> queues;
  const size_t initial_bytes = get_allocated_bytes();

  for (int association_index = 0; association_index < 8; ++association_index) {
    NvmeQueue& admin = queues.emplace_back(fixture, empty_input);
    NvmeQueue& io = queues.emplace_back(fixture, empty_input);
    io.connect_queue(1, 1, admin.connect_queue(1, 0));
    ASSERT_TRUE(
        flood_until_blocked(fixture, GetParam().uses_admin_queue ? admin : io, GetParam().command));
    ASSERT_TRUE(healthy_host.can_read());
    ASSERT_LT(get_allocated_bytes(), initial_bytes + 64 * mib);
  }

  // The close follows the buffered output, so the host sees it only once it reads again.
  fixture.environment.run_for(1min);
  for (NvmeQueue& queue : queues) {
    if (queue.peer.stream != nullptr) {
      queue.peer.stream->set_input_paused(false);
    }
    EXPECT_TRUE(fixture.environment.run_until([&] { return queue.peer.stream == nullptr; }, 100ms));
  }
  EXPECT_TRUE(healthy_host.can_read());
}

constexpr uint32_t max_block_count = max_transfer_bytes / sector_bytes;

INSTANTIATE_TEST_SUITE_P(
    , HostThatNeverReads,
    testing::Values(
        Flood{"small_reads", false, make_io_command(nvme::IoOpcode::read, 1, 1)},
        Flood{"large_reads", false, make_io_command(nvme::IoOpcode::read, 1, max_block_count)},
        Flood{"writes_without_data", false,
              make_io_command(nvme::IoOpcode::write, 1, max_block_count)},
        Flood{"invalid_opcodes", false, {.opcode = 0xEE, .nsid = 1}},
        Flood{"keep_alives", true, {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::keep_alive)}},
        Flood{"identifies",
              true,
              {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::identify),
               .sgl = {.length = 4096},
               .cdw10 = 1}}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace dyad::fuzz
