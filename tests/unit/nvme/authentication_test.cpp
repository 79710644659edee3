#include <gtest/gtest.h>

#include "nvme/authenticator.h"
#include "nvme/target_limits.h"
#include "unit/nvme/test_host.h"

namespace dyad::nvme {
namespace {

constexpr std::string_view host_secret =
    "DHHC-1:01:AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQHMnzFi:";
constexpr std::string_view other_secret =
    "DHHC-1:00:AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgJvwX3v:";

template <WireStruct Header>
ByteVector exchange_messages(TestQueue& queue, const Header& header, Bytes payload) {
  const std::string message =
      std::string(view_text(view_struct(header))).append(view_text(payload));
  queue.execute_command(
      make_command(fabrics_opcode, static_cast<uint32_t>(authentication_send),
                   dhchap_security_protocol, static_cast<uint32_t>(message.size())),
      view_bytes(message));
  Command receive = make_command(fabrics_opcode, static_cast<uint32_t>(authentication_receive),
                                 dhchap_security_protocol, 4096);
  receive.sgl.length = receive.cdw11;
  receive.sgl.type = SglType::transport;
  return queue.execute_command(receive).data;
}

// Returns the type of the target's last message.
AuthMessage authenticate_queue(TestQueue& queue, std::string_view secret) {
  const AuthProtocol protocol{.hash_count = 1, .group_count = 1, .hash_ids = {HashId::sha384}};
  const ByteVector answer = exchange_messages(queue, AuthNegotiate(), view_struct(protocol));
  const auto challenge = load_struct<AuthChallenge>(answer);
  const std::string value(
      view_text(Bytes(answer).subspan(sizeof(challenge), challenge.hash_bytes)));
  std::string response = compute_response({first_host_nqn, array_nqn, secret}, Prover::host,
                                          {challenge.hash_id, value, challenge.sequence})
                             .value();
  response.resize(2 * response.size());
  const AuthReply reply{.header = {.type = AuthMessage::reply}, .hash_bytes = challenge.hash_bytes};
  return load_struct<AuthHeader>(exchange_messages(queue, reply, view_bytes(response))).type;
}

class NvmeAuthentication : public testing::Test {
 protected:
  NvmeAuthentication() {
    target_.catalog.hosts[0].dhchap_host_secret = host_secret;
    target_.apply_catalog();
  }

  CommandStatus read_block() {
    return queue_.execute_command(make_io_command(IoOpcode::read, 1, 0, 512)).get_status();
  }

  TestTarget target_;
  TestHost host_{target_.get_port()};  // It connects before the secret is set.
  TestQueue queue_{target_.get_port(), {}};
};

TEST_F(NvmeAuthentication, AdminQueueCannotBeEnabledWithoutIt) {
  EXPECT_NE(queue_.connect_queue(0).completion.result & connect_requires_authentication, 0);
  EXPECT_EQ(queue_.set_configuration(cc_enable).get_status(), authentication_required);
  EXPECT_EQ(authenticate_queue(queue_, host_secret), AuthMessage::success1);
  EXPECT_EQ(queue_.set_configuration(cc_enable).get_status(), CommandStatus::success);
}

TEST_F(NvmeAuthentication, IoQueueNeedsItsOwnTransaction) {
  queue_.connect_queue(2, host_.cntlid);
  EXPECT_EQ(read_block(), authentication_required);
  EXPECT_EQ(authenticate_queue(queue_, host_secret), AuthMessage::success1);
  EXPECT_EQ(read_block(), CommandStatus::success);
}

TEST_F(NvmeAuthentication, WrongSecretClosesOnlyItsOwnQueue) {
  queue_.connect_queue(2, host_.cntlid);
  EXPECT_EQ(authenticate_queue(queue_, other_secret), AuthMessage::failure1);
  EXPECT_EQ(read_block(), authentication_required);
  target_.advance_time(2 * linger_timeout);
  EXPECT_FALSE(queue_.receive_pdu().has_value());
  target_.flush_reactors();
  EXPECT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeAuthentication, SilentQueueTimesOut) {
  queue_.connect_queue(0);
  target_.advance_time(2 * handshake_timeout);
  EXPECT_FALSE(queue_.receive_pdu().has_value());
}

}  // namespace
}  // namespace dyad::nvme
