#include <gtest/gtest.h>

#include "controller/frontend/nvme/authenticator.h"
#include "controller/frontend/nvme/target_limits.h"
#include "unit/controller/frontend/nvme/test_host.h"

namespace dyad::nvme {
namespace {

constexpr std::string_view host_secret =
    "DHHC-1:01:AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQHMnzFi:";
constexpr std::string_view other_secret =
    "DHHC-1:00:AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgJvwX3v:";

template <WireStruct Header>
void send_message(TestQueue& queue, const Header& header, Bytes payload) {
  const std::string message =
      std::string(view_text(view_struct(header))).append(view_text(payload));
  queue.send_command(make_command(fabrics_opcode, static_cast<uint32_t>(authentication_send),
                                  dhchap_security_protocol, static_cast<uint32_t>(message.size())),
                     view_bytes(message));
}

// Returns the target's answer to the last send_message.
ByteVector receive_answer(TestQueue& queue) {
  queue.receive_response();
  Command receive = make_command(fabrics_opcode, static_cast<uint32_t>(authentication_receive),
                                 dhchap_security_protocol, 4096);
  receive.sgl.length = receive.cdw11;
  receive.sgl.type = SglType::transport;
  return queue.execute_command(receive).data;
}

void send_challenge_response(TestQueue& queue, std::string_view secret) {
  const AuthProtocol protocol{.hash_count = 1, .group_count = 1, .hash_ids = {HashId::sha384}};
  send_message(queue, AuthNegotiate(), view_struct(protocol));
  const ByteVector answer = receive_answer(queue);
  const auto challenge = load_struct<AuthChallenge>(answer);
  const std::string value(
      view_text(Bytes(answer).subspan(sizeof(challenge), challenge.hash_bytes)));
  std::string response = compute_response({first_host_nqn, array_nqn, secret}, Prover::host,
                                          {challenge.hash_id, value, challenge.sequence})
                             .value();
  response.resize(2 * response.size());
  const AuthReply reply{.header = {.type = AuthMessage::reply}, .hash_bytes = challenge.hash_bytes};
  send_message(queue, reply, view_bytes(response));
}

// Returns the type of the target's last message.
AuthMessage authenticate_queue(TestQueue& queue, std::string_view secret) {
  send_challenge_response(queue, secret);
  return load_struct<AuthHeader>(receive_answer(queue)).type;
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
  TestHost host_{target_.get_port(), {.kato_ms = 60'000}};  // It connects before the secret is set.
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

TEST_F(NvmeAuthentication, QueueIdBelongsToTheFirstQueueThatAuthenticates) {
  TestQueue earlier_queue = host_.connect_io_queue(2);
  ASSERT_EQ(queue_.connect_queue(2, host_.cntlid).get_status(), CommandStatus::success);
  EXPECT_EQ(authenticate_queue(queue_, host_secret), AuthMessage::success1);
  EXPECT_EQ(TestQueue(target_.get_port(), {}).connect_queue(2, host_.cntlid).get_status(),
            CommandStatus::command_sequence_error);

  send_challenge_response(earlier_queue, host_secret);
  EXPECT_FALSE(earlier_queue.receive_pdu().has_value());
  target_.flush_reactors();
  EXPECT_EQ(read_block(), CommandStatus::success);
}

TEST_F(NvmeAuthentication, UnauthenticatedIoQueueDoesNotRenewTheKeepAliveTimer) {
  target_.advance_time(59s);
  const TestQueue queue = host_.connect_io_queue(2);
  target_.advance_time(2s);
  EXPECT_TRUE(target_.list_host_paths().empty());
}

TEST_F(NvmeAuthentication, AuthenticatedIoQueueRenewsTheKeepAliveTimer) {
  target_.advance_time(59s);
  TestQueue queue = host_.connect_io_queue(2);
  ASSERT_EQ(authenticate_queue(queue, host_secret), AuthMessage::success1);
  target_.advance_time(2s);
  EXPECT_EQ(target_.list_host_paths().size(), 1);
}

TEST_F(NvmeAuthentication, AssociationIsAPathOnlyWithAnAuthenticatedIoQueue) {
  TestQueue admin(target_.get_port(), {});
  const auto cntlid = static_cast<uint16_t>(admin.connect_queue(0).completion.result);
  ASSERT_EQ(authenticate_queue(admin, host_secret), AuthMessage::success1);
  admin.set_configuration(cc_enable);
  queue_.connect_queue(1, cntlid);
  EXPECT_EQ(target_.list_host_paths().size(), 1);
  ASSERT_EQ(authenticate_queue(queue_, host_secret), AuthMessage::success1);
  EXPECT_EQ(target_.list_host_paths().size(), 2);
}

TEST_F(NvmeAuthentication, SilentQueueTimesOut) {
  queue_.connect_queue(0);
  target_.advance_time(2 * handshake_timeout);
  EXPECT_FALSE(queue_.receive_pdu().has_value());
}

}  // namespace
}  // namespace dyad::nvme
