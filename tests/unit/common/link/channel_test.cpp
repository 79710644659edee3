#include "common/link/channel.h"

#include "common/base/checksum.h"
#include "common/base/limits.h"
#include "common/link/channel_acceptor.h"
#include "common/link/protobuf_message.h"
#include "common/protocol/controller_report.pb.h"
#include "support/event_loop_fixture.h"

namespace dyad {
namespace {

constexpr size_t hello_bytes = 80;
constexpr size_t proof_bytes = 32;

struct ChannelEnd : ChannelHandler {
  void on_open() override { is_open = true; }
  Status on_message(uint16_t type, Bytes body) override {
    messages.emplace_back(type, view_text(body));
    if (body.size() > page_bytes) {
      page_checksums.push_back(channel->derive_payload_checksum(body.last(page_bytes)));
    }
    return after_message();
  }
  void on_close(const Status& cause) override { close_cause = cause; }
  bool is_closed() const { return !close_cause.ok(); }

  ChannelOptions options{.secret = "secret",
                         .versions = {.min = 1, .max = 1},
                         .max_body_bytes = 4 * mib,
                         .handshake_timeout = 60s};
  std::unique_ptr<Channel> channel;
  Callback<Status()> after_message = [] { return Status(); };
  std::vector<std::pair<uint16_t, std::string>> messages;
  std::vector<uint32_t> page_checksums;  // Of each long body's last page.
  bool is_open = false;
  Status close_cause;
};

// A connection that does not run the handshake.
struct RawEnd : StreamHandler {
  size_t on_receive(Bytes data) override {
    input += view_text(data);
    if (forward_target != nullptr) {
      forward_target->stream->write(data);
    }
    return data.size();
  }
  void on_close(const Status& /*cause*/) override { is_closed = true; }

  std::unique_ptr<Stream> stream;
  RawEnd* forward_target = nullptr;
  std::string input;
  bool is_closed = false;
};

class ChannelTest : public EventLoopFixture {
 protected:
  Endpoint start_listener(Callback<void(std::unique_ptr<Socket>)> on_accept) {
    listeners_.push_back(loop_->listen(any_loopback_port_, std::move(on_accept)).value());
    return listeners_.back()->get_endpoint();
  }

  Endpoint start_server() {
    return start_listener([this](std::unique_ptr<Socket> socket) {
      server_.channel = Channel::accept(*loop_, std::move(socket), server_.options, server_);
    });
  }

  Endpoint start_raw_server(RawEnd& end) {
    return start_listener([this, &end](std::unique_ptr<Socket> socket) {
      end.stream = loop_->adopt(std::move(socket), end);
    });
  }

  Endpoint start_acceptor() {
    const auto on_channel = [this](DetachedChannel channel) {
      server_.channel = Channel::adopt(*loop_, std::move(channel), server_);
    };
    acceptor_ =
        ChannelAcceptor::listen(*loop_, any_loopback_port_, server_.options, on_channel).value();
    return acceptor_->get_endpoint();
  }

  // Returns the result of the client's handshake.
  Status connect_client(const Endpoint& endpoint) {
    client_.channel = Channel::connect(*loop_, endpoint, client_.options, client_);
    RETURN_IF_ERROR(wait_until([&] { return client_.is_open || client_.is_closed(); }));
    return client_.close_cause;
  }

  void expect_server_error(std::string_view expected_text) {
    ASSERT_OK(wait_until([&] { return server_.is_closed(); }));
    EXPECT_NE(get_message(server_.close_cause).find(expected_text), std::string::npos)
        << server_.close_cause;
  }

  void expect_refusal_at_both_ends(std::string_view expected_text) {
    const Status status = connect_client(start_server());
    EXPECT_NE(get_message(status).find(expected_text), std::string::npos) << status;
    expect_server_error(expected_text);
    EXPECT_FALSE(client_.is_open || server_.is_open);
  }

  ChannelEnd client_;
  ChannelEnd server_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::unique_ptr<ChannelAcceptor> acceptor_;
};
INSTANTIATE_FOR_BACKENDS(ChannelTest);

TEST_P(ChannelTest, ExchangesIdentitiesAndSelectsHighestCommonVersion) {
  client_.options.versions = {.min = 2, .max = 5};
  client_.options.identity = {Slot::b, 1, 2, 3, 4};
  server_.options.versions = {.min = 1, .max = 3};
  server_.options.identity.boot_id = 9;
  ASSERT_OK(connect_client(start_server()));
  EXPECT_EQ(client_.channel->get_version(), 3);
  EXPECT_EQ(server_.channel->get_version(), 3);
  EXPECT_EQ(client_.channel->get_peer().boot_id, 9);
  const LinkIdentity& peer = server_.channel->get_peer();
  EXPECT_EQ(fmt::format("{} {} {} {} {}", to_string(peer.slot), peer.channel_index, peer.boot_id,
                        peer.cache_id, peer.session_id),
            "b 1 2 3 4");
}

TEST_P(ChannelTest, DeliversNoFrameWithAFlippedBit) {
  const auto expect_detection = [&](size_t flipped_offset) {
    RawEnd client_side;
    RawEnd server_side{};
    server_side.forward_target = &client_side;
    client_side.forward_target = &server_side;
    client_.is_open = false;
    client_.close_cause = server_.close_cause = {};
    const Endpoint server_endpoint = start_acceptor();
    ASSERT_OK(connect_client(start_listener([&](std::unique_ptr<Socket> socket) {
      client_side.stream = loop_->adopt(std::move(socket), client_side);
      server_side.stream = loop_->connect(server_endpoint, server_side);
    })));
    client_side.forward_target = nullptr;
    client_side.input.clear();
    client_.channel->send_message(7, view_bytes("head"), view_bytes("body"));
    ASSERT_OK(wait_until([&] { return client_side.input.size() == 20; }));
    std::string corrupt_frame = client_side.input;
    corrupt_frame[flipped_offset] ^= 1;
    server_.messages.clear();
    server_side.stream->write(view_bytes(client_side.input + corrupt_frame + client_side.input));
    expect_server_error("wrong checksum");
    EXPECT_EQ(server_.messages.size(), 1) << "flipped_offset=" << flipped_offset;
    client_.channel.reset();
  };
  for (const auto& [service, version] :
       {std::pair(LinkService::enclosure, 2), std::pair(LinkService::mirror, 3)}) {
    client_.options.service = server_.options.service = service;
    client_.options.versions.max = server_.options.versions.max = version;
    // The offsets of body_bytes, type, reserved, the checksum, the header and the payload.
    for (const size_t offset : {0, 4, 6, 8, 12, 19}) {
      expect_detection(offset);
    }
  }
}

TEST_P(ChannelTest, SharesAPayloadsChecksumWithItsFrameAndDetectsAWrongOne) {
  for (ChannelEnd* end : {&client_, &server_}) {
    end->options.service = LinkService::mirror;
    end->options.versions = mirror_protocol_versions;
  }
  ASSERT_OK(connect_client(start_server()));
  std::string page(page_bytes, 'p');
  const uint32_t checksum = compute_crc32c(view_bytes(page));
  client_.channel->send_message(7, view_bytes("head"), view_bytes(page));
  client_.channel->send_sectors(7, view_bytes("head"), view_bytes(page), checksum);
  page[100] ^= 1;
  client_.channel->send_sectors(7, view_bytes("head"), view_bytes(page), checksum);
  expect_server_error("wrong checksum");
  ASSERT_EQ(server_.page_checksums, std::vector({checksum, checksum}));
  EXPECT_EQ(server_.messages[0], server_.messages[1]);
}

TEST_P(ChannelTest, RefusesDifferentSecret) {
  client_.options.secret = "other";
  expect_refusal_at_both_ends("different array secret");
}

TEST_P(ChannelTest, RefusesDisjointVersionRanges) {
  client_.options.versions = {.min = 2, .max = 3};
  expect_refusal_at_both_ends("2 to 3");
}

TEST_P(ChannelTest, RefusesDifferentService) {
  client_.options.service = LinkService::mirror;
  expect_refusal_at_both_ends("mirror service");
}

TEST_P(ChannelTest, RefusesAnotherProtocol) {
  RawEnd client;
  client.stream = loop_->connect(start_server(), client);
  client.stream->write(view_bytes("GET /"));
  expect_server_error("does not use the Dyad link protocol");
}

TEST_P(ChannelTest, RefusesItsOwnEchoedProof) {
  RawEnd echo_server;
  echo_server.forward_target = &echo_server;
  EXPECT_TRUE(absl::IsUnauthenticated(connect_client(start_raw_server(echo_server))));
}

TEST_P(ChannelTest, RefusesProofFromEarlierConnectionAndSendsNone) {
  const Endpoint endpoint = start_server();
  RawEnd client_side;
  RawEnd server_side;
  client_side.forward_target = &server_side;
  server_side.forward_target = &client_side;
  ASSERT_OK(connect_client(start_listener([&](std::unique_ptr<Socket> socket) {
    client_side.stream = loop_->adopt(std::move(socket), client_side);
    server_side.stream = loop_->connect(endpoint, server_side);
  })));

  RawEnd second_client;
  second_client.stream = loop_->connect(endpoint, second_client);
  second_client.stream->write(view_bytes(client_side.input));
  expect_server_error("different array secret");
  ASSERT_OK(wait_until([&] { return second_client.is_closed; }));
  EXPECT_EQ(second_client.input.substr(hello_bytes), std::string(proof_bytes, '\0'));
}

TEST_P(ChannelTest, ClosesSilentConnectionAfterHandshakeTimeout) {
  server_.options.handshake_timeout = 2ms;
  RawEnd client;
  client.stream = loop_->connect(start_server(), client);
  expect_server_error("timed out after 2 ms");
}

TEST_P(ChannelTest, CarriesMessagesFromEmptyToMaximumSize) {
  ASSERT_OK(connect_client(start_acceptor()));
  const std::string payload(4 * mib - 4, 'p');
  client_.channel->send_message(1, {});
  client_.channel->send_message(65535, view_bytes("head"), view_bytes(payload));
  const decltype(server_.messages) expected{{1, ""}, {65535, "head" + payload}};
  ASSERT_OK(wait_until([&] { return server_.messages == expected; }));
}

TEST_P(ChannelTest, RefusesOversizedMessageBeforeItsBodyArrives) {
  ASSERT_OK(connect_client(start_server()));
  client_.channel->send_message(1, view_bytes(std::string(4 * mib + 1, 'p')));
  run_iterations(1);
  ASSERT_GT(client_.channel->get_unsent_bytes(), 0);
  client_.channel.reset();
  expect_server_error("body_bytes=4194305, which exceeds max_body_bytes=4194304");
}

TEST_P(ChannelTest, ClosesAfterHandlerErrorAndDropsLaterMessages) {
  ASSERT_OK(connect_client(start_server()));
  server_.after_message = [] { return make_input_error("invalid request"); };
  client_.channel->send_message(1, {});
  client_.channel->send_message(2, {});
  expect_server_error("invalid request");
  server_.channel->send_message(3, view_bytes("dropped"));
  ASSERT_OK(wait_until([&] { return client_.is_closed(); }));
  EXPECT_EQ(server_.messages.size(), 1);
  EXPECT_TRUE(client_.messages.empty());
}

TEST_P(ChannelTest, StopsDeliveryWhenHandlerDestroysTheChannel) {
  ASSERT_OK(connect_client(start_server()));
  server_.after_message = [&] {
    server_.channel.reset();
    return make_input_error("ignored");
  };
  client_.channel->send_message(1, {});
  client_.channel->send_message(2, {});
  ASSERT_OK(wait_until([&] { return client_.is_closed(); }));
  EXPECT_EQ(server_.messages.size(), 1);
  EXPECT_FALSE(server_.is_closed());
}

TEST_P(ChannelTest, KeepsUndeliveredMessagesThroughPauseAndDetach) {
  ASSERT_OK(connect_client(start_server()));
  server_.after_message = [&] {
    server_.channel->set_input_paused(true);
    return Status();
  };
  for (uint16_t type = 1; type <= 3; ++type) {
    client_.channel->send_message(type, {});
  }
  ASSERT_OK(wait_until([&] { return server_.messages.size() == 1; }));
  server_.channel->set_input_paused(false);
  ASSERT_OK(wait_until([&] { return server_.messages.size() == 2; }));
  server_.channel->detach([&](DetachedChannel channel) {
    server_.channel = Channel::adopt(*loop_, std::move(channel), server_);
  });
  ASSERT_OK(wait_until([&] { return server_.messages.back().first == 3; }));
  EXPECT_EQ(server_.messages.size(), 3);
}

TEST_P(ChannelTest, AcceptorReplacesOldestPendingHandshakeWhenFull) {
  const Endpoint endpoint = start_acceptor();
  std::vector<RawEnd> silent_clients(ChannelAcceptor::max_pending_count);
  for (RawEnd& client : silent_clients) {
    client.stream = loop_->connect(endpoint, client);
    ASSERT_OK(wait_until([&] { return client.input.size() == hello_bytes; }));
  }
  ASSERT_OK(connect_client(endpoint));
  ASSERT_OK(wait_until([&] { return silent_clients[0].is_closed; }));
  EXPECT_FALSE(silent_clients[1].is_closed);
}

TEST_P(ChannelTest, RotationClosesActiveAndIdleChannelsThatProvedTheOldSecret) {
  server_.options.closes_after_rotation = true;
  const Endpoint endpoint = start_acceptor();
  for (const bool is_idle : {false, true}) {
    client_ = {};
    server_.close_cause = {};
    server_.messages.clear();
    server_.options.secret.replace_values({"secret"});
    ASSERT_OK(connect_client(endpoint));
    server_.options.secret.replace_values({"secret", "next"});
    client_.channel->send_message(1, {});
    ASSERT_OK(wait_until([&] { return !server_.messages.empty(); }));

    server_.options.secret.replace_values({"next"});
    if (!is_idle) {
      client_.channel->send_message(2, {});
    }
    expect_server_error("has been rotated");
    EXPECT_EQ(server_.messages.size(), 1);
  }
}

TEST_P(ChannelTest, CarriesProtobufMessageAndRefusesTruncatedOne) {
  ASSERT_OK(connect_client(start_server()));
  wire::FirmwareReport report;
  report.set_version("1.2.3");
  send_protobuf(*client_.channel, 1, report);
  ASSERT_OK(wait_until([&] { return !server_.messages.empty(); }));
  const Bytes body = view_bytes(server_.messages[0].second);
  EXPECT_EQ(parse_protobuf<wire::FirmwareReport>(body).value().version(), "1.2.3");
  EXPECT_FALSE(parse_protobuf<wire::FirmwareReport>(body.first(body.size() - 1)).ok());
}

}  // namespace
}  // namespace dyad
