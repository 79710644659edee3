#include <gtest/gtest.h>

#include <random>

#include "controller/frontend/common/stall_gate.h"
#include "controller/frontend/nvme/target_limits.h"
#include "unit/controller/frontend/nvme/test_host.h"

namespace dyad::nvme {
namespace {

constexpr HostOptions with_digests{.dgst = enable_header_digest | enable_data_digest};

class NvmeTransport : public testing::Test {
 protected:
  TestTarget target_;
  TestHost host_{target_.get_port(), with_digests};
  const ByteVector data_ = generate_data(1024, 1);
  const Command write_command_ = make_io_command(IoOpcode::write, 1, 0, 1024);
};

// Changes up to three bytes among the first `prefix_bytes`.
void mutate_bytes(ByteVector& bytes, size_t prefix_bytes, std::mt19937& generator) {
  for (size_t count = 1 + generator() % 3; count > 0; --count) {
    const size_t range_bytes = generator() % 4 == 0 ? sizeof(CommonHeader) : prefix_bytes;
    std::byte& byte = bytes[generator() % std::min(range_bytes, bytes.size())];
    byte ^= static_cast<std::byte>(generator() % 2 == 0 ? 1U << generator() % 8 : generator());
  }
}

TEST(NvmePduParser, AcceptedMutantsStayInsideTheirPdu) {
  std::mt19937 generator(1);
  size_t accepted_count = 0;
  size_t rejected_count = 0;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const PduFormat format{.has_header_digest = iteration % 4 == 0,
                           .has_data_digest = iteration % 3 == 0};
    ByteVector bytes = encode_to_vector(format, CommandPdu{}, ByteVector(generator() % 64));
    mutate_bytes(bytes, bytes.size(), generator);
    const size_t length = iteration % 5 == 0 ? generator() % bytes.size() : bytes.size();
    const ByteVector input(bytes.data(), bytes.data() + length);

    PduLayout layout;
    if (const auto error = parse_pdu_header(input, format, layout)) {
      ASSERT_FALSE(error->message.empty());
      ++rejected_count;
    } else if (layout.is_complete(input)) {
      const bool has_digest = (layout.common.flags & pdu_flag_data_digest) != 0;
      ASSERT_GE(layout.data_offset, layout.common.hlen);
      ASSERT_EQ(uint64_t{layout.data_offset} + layout.data_bytes + (has_digest ? digest_bytes : 0),
                layout.common.plen);
      accepted_count += layout.is_data_digest_valid(input) ? 1 : 0;
    }
  }
  EXPECT_GT(accepted_count, 10'000);
  EXPECT_GT(rejected_count, 10'000);
}

TEST(StallGate, DelaysCallbacksOnlyAfterAStall) {
  const auto loop = create_event_loop().value();
  std::atomic<TimePoint> time{TimePoint(1s)};
  ManualClockReactor reactor(*loop, time);
  StallGate gate(reactor);
  int run_count = 0;
  gate.run_when_open([&] { ++run_count; });

  time = time.load() + StallGate::min_stall_duration;
  gate.run_when_open([&] { ++run_count; });
  reactor.run_expired_timers();
  EXPECT_EQ(run_count, 1);

  time = time.load() + StallGate::closed_duration;
  reactor.run_expired_timers();
  EXPECT_EQ(run_count, 2);
}

TEST_F(NvmeTransport, MutatedPdusDoNotAffectAnotherHost) {
  host_.write_data(1, 0, data_);
  const ByteVector block = generate_data(4096, 2);
  const Command write = make_io_command(IoOpcode::write, 2, 0, 4096);
  std::mt19937 generator(2);
  size_t termination_count = 0;
  for (int iteration = 0; iteration < 300; ++iteration) {
    TestHost host(target_.get_port(), {.host_nqn = second_host_nqn});
    host.io.send_command(write);
    const std::vector<ByteVector> io_pdus{
        host.io.encode_host_data(host.io.receive_r2t(), 0, block),
        host.io.encode_command(write, block),
        host.io.encode_command(make_io_command(IoOpcode::read, 2, 0, 4096)),
        host.io.encode_command(make_command(IoOpcode::dataset_management, 2, 0, dataset_deallocate),
                               view_struct(DatasetRange{.block_count = 1}))};
    const std::vector<ByteVector> admin_pdus{
        host.admin.encode_command(make_identify(IdentifyCns::namespace_data, 2)),
        host.admin.encode_command(make_get_log_page(LogId::ana, 64)),
        host.admin.encode_command(make_command(AdminOpcode::set_features, 0, 0x0F)),
        host.admin.encode_command(std::bit_cast<Command>(PropertyCommand{}))};
    const bool is_admin = iteration % 2 == 0;
    TestQueue& queue = is_admin ? host.admin : host.io;
    for (int pdu_index = 0; pdu_index < 8; ++pdu_index) {
      ByteVector bytes = (is_admin ? admin_pdus : io_pdus)[generator() % 4];
      mutate_bytes(bytes, sizeof(CommandPdu) + sizeof(DatasetRange), generator);
      queue.send_bytes(bytes);
    }
    queue.shut_down_output();
    while (const auto pdu = queue.receive_pdu()) {
      termination_count += pdu->layout.common.type == PduType::c2h_termination ? 1 : 0;
    }
  }
  EXPECT_GT(termination_count, 100);
  EXPECT_EQ(host_.read_data(1, 0, data_.size()), data_);
}

TEST_F(NvmeTransport, AcceptsPdusThatArriveInFragments) {
  const auto send_fragments = [this](Bytes bytes) {
    for (size_t offset = 0; offset < bytes.size(); ++offset) {
      host_.io.send_bytes(bytes.subspan(offset, 1));
      if (offset % 300 < 30 && offset % 7 == 5) {
        target_.flush_reactors();
      }
      if (offset + 3 == bytes.size()) {
        target_.flush_reactors();  // Inside the data digest.
      }
    }
  };
  send_fragments(host_.io.encode_command(write_command_));
  send_fragments(host_.io.encode_host_data(host_.io.receive_r2t(), 0, data_));
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
  EXPECT_EQ(host_.read_data(1, 0, data_.size()), data_);
}

TEST_F(NvmeTransport, DataDigestMismatchFailsOnlyItsCommand) {
  host_.io.send_command(write_command_);
  for (ByteVector bytes : {host_.io.encode_host_data(host_.io.receive_r2t(), 0, data_),
                           host_.io.encode_command(write_command_, data_)}) {
    bytes[500] ^= std::byte{1};
    host_.io.send_bytes(bytes);
    const Completion completion = host_.io.receive_response().completion;
    EXPECT_EQ(completion.get_status(), CommandStatus::transient_transport_error);
    EXPECT_FALSE(completion.has_do_not_retry());
  }
  EXPECT_EQ(host_.read_data(1, 0, 1024), ByteVector(1024));
}

TEST_F(NvmeTransport, HeaderDigestMismatchEndsTheAssociation) {
  ByteVector bytes = host_.io.encode_command(write_command_, data_);
  bytes[48] ^= std::byte{1};
  host_.io.send_bytes(bytes);
  EXPECT_EQ(host_.io.receive_termination(), FatalStatus::header_digest_error);
  EXPECT_FALSE(host_.admin.receive_pdu());
}

TEST_F(NvmeTransport, TerminatesOnDataBeyondTheR2t) {
  host_.io.send_command(write_command_);
  host_.io.send_bytes(host_.io.encode_host_data(host_.io.receive_r2t(), 0, ByteVector(1028)));
  EXPECT_EQ(host_.io.receive_termination(), FatalStatus::data_out_of_range);
}

TEST_F(NvmeTransport, TerminatesOnDataWithoutAnR2t) {
  host_.io.send_bytes(host_.io.encode_host_data({}, 0, data_));
  EXPECT_EQ(host_.io.receive_termination(), FatalStatus::invalid_header_field);
}

TEST_F(NvmeTransport, TerminatesOnTheHeaderOfAnOversizedCapsule) {
  const ByteVector bytes = host_.io.encode_command(write_command_, ByteVector(mib));
  host_.io.send_bytes(std::span(bytes).first(sizeof(CommandPdu) + digest_bytes));
  EXPECT_EQ(host_.io.receive_termination(), FatalStatus::data_limit_exceeded);
}

TEST_F(NvmeTransport, TerminatesOnAnInvalidFirstPdu) {
  const Bytes http_request = view_bytes("GET / HTTP/1.1\r\n");
  const std::vector<std::pair<ByteVector, FatalStatus>> cases{
      {{http_request.begin(), http_request.end()}, FatalStatus::invalid_header_field},
      {encode_to_vector({}, CommandPdu{}), FatalStatus::sequence_error},
      {encode_to_vector({}, InitializePdu{.pfv = 1}), FatalStatus::unsupported_parameter}};
  for (const auto& [bytes, expected_status] : cases) {
    TestQueue queue(target_.get_port());
    queue.send_bytes(bytes);
    EXPECT_EQ(queue.receive_termination(), expected_status);
  }
}

TEST_F(NvmeTransport, ClosesAConnectionThatSendsNoConnect) {
  TestQueue queue(target_.get_port(), {});
  EXPECT_EQ(queue.execute_command(write_command_, data_).get_status(),
            CommandStatus::command_sequence_error);
  target_.advance_time(handshake_timeout);
  EXPECT_FALSE(queue.receive_pdu());
}

}  // namespace
}  // namespace dyad::nvme
