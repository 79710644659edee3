#include "lab/link_proxy/proxied_link.h"

#include <deque>

#include "peer.h"
#include "support/run_until.h"
#include "support/status_assertions.h"

namespace dyad::link_proxy {
namespace {

class ProxiedLinkTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const Endpoint any_port{"127.0.0.1", 0};
    ASSERT_OK_AND_ASSIGN(listener_, loop_->listen(any_port, [this](std::unique_ptr<Socket> socket) {
      Peer& server = servers_.emplace_back();
      server.stream = loop_->adopt(std::move(socket), server);
    }));
    ASSERT_OK_AND_ASSIGN(proxy_listener_,
                         loop_->listen(any_port, [this](std::unique_ptr<Socket> socket) {
                           link_.add_connection(std::move(socket), target_);
                         }));
    target_ = listener_->get_endpoint();
    endpoint_ = proxy_listener_->get_endpoint();
    client_.stream = loop_->connect(endpoint_, client_);
    ASSERT_OK(run_until(*loop_, [&] { return servers_.size() == 1; }));
  }

  // All ends share one loop, so a few iterations move whatever can move.
  void run_iterations() {
    ASSERT_OK(run_until(*loop_, [count = 0]() mutable { return ++count > 100; }));
  }

  std::unique_ptr<EventLoop> loop_ = create_event_loop().value();
  ProxiedLink link_{*loop_};
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> proxy_listener_;
  Endpoint target_;
  Endpoint endpoint_;
  Peer client_;
  std::deque<Peer> servers_;
};

TEST_F(ProxiedLinkTest, HoldsBothDirectionsUntilHeal) {
  link_.set_cut(true);
  client_.stream->write(view_bytes("request"));
  servers_[0].stream->write(view_bytes("event"));
  run_iterations();
  EXPECT_EQ(servers_[0].received + client_.received, "");

  link_.set_cut(false);
  EXPECT_OK(run_until(
      *loop_, [&] { return servers_[0].received == "request" && client_.received == "event"; }));
}

TEST_F(ProxiedLinkTest, LimitedLinkDeliversAllBytesAndThenTheCloseNoSoonerThanItsRateAllows) {
  const LinkLimits limits{.bytes_per_second = 10'000'000, .delay = 20ms, .queue_time = 5ms};
  link_.set_bottlenecks(
      {{std::make_shared<Bottleneck>(limits)}, {std::make_shared<Bottleneck>(limits)}});
  std::string data;
  while (data.size() < 500'000) {
    data += std::to_string(data.size());
  }
  const TimePoint start_time = loop_->get_time();
  client_.stream->write(view_bytes(data));
  ASSERT_OK(run_until(*loop_, [&] { return client_.stream->get_unsent_bytes() == 0; }));
  client_.stream.reset();

  ASSERT_OK(run_until(*loop_, [&] { return servers_[0].is_closed; }));
  EXPECT_GE(loop_->get_time() - start_time, 70ms);
  EXPECT_EQ(servers_[0].received, data);
}

TEST(Bottleneck, FullQueueDelaysASmallFlowByItsQueueTime) {
  const BottleneckPath path{
      std::make_shared<Bottleneck>(LinkLimits{.bytes_per_second = 100'000'000, .delay = 1ms})};
  std::array<Flow, 2> flows;
  flows[0].change_path(path);
  flows[1].change_path(path);
  while (flows[0].can_send()) {
    flows[0].add_packet(max_packet_bytes, TimePoint());
  }
  ASSERT_TRUE(flows[1].can_send());
  EXPECT_NEAR(to_milliseconds(flows[1].add_packet(100, TimePoint()) - TimePoint()), 102, 1);
}

TEST_F(ProxiedLinkTest, DeliversWriteOfClosedSenderAfterHeal) {
  link_.set_cut(true);
  client_.stream->write(view_bytes("delayed write"));
  run_iterations();
  client_.stream.reset();
  run_iterations();
  EXPECT_FALSE(servers_[0].is_closed);

  link_.set_cut(false);
  ASSERT_OK(run_until(*loop_, [&] { return servers_[0].is_closed; }));
  EXPECT_EQ(servers_[0].received, "delayed write");
  EXPECT_EQ(link_.get_connection_count(), 0);
}

TEST_F(ProxiedLinkTest, CompletesOnlyConnectionsThatOutlastTheCut) {
  link_.set_cut(true);
  std::array<Peer, 2> clients;
  for (size_t index = 0; index < clients.size(); ++index) {
    clients[index].stream = loop_->connect(endpoint_, clients[index]);
    clients[index].stream->write(view_bytes(std::to_string(index)));
  }
  run_iterations();
  clients[0].stream.reset();
  run_iterations();
  EXPECT_EQ(servers_.size(), 1);

  link_.set_cut(false);
  ASSERT_OK(run_until(*loop_, [&] { return servers_.back().received == "1"; }));
  EXPECT_EQ(servers_.size(), 2);
}

TEST_F(ProxiedLinkTest, BlocksSenderInsteadOfBufferingWithoutLimit) {
  std::string payload;
  while (payload.size() < 64 * mib) {
    payload += std::to_string(payload.size()) + std::string(1000, '.');
  }
  link_.set_cut(true);
  client_.stream->write(view_bytes(payload));
  for (size_t unsent_bytes = 0; unsent_bytes != client_.stream->get_unsent_bytes();) {
    unsent_bytes = client_.stream->get_unsent_bytes();
    run_iterations();
  }
  EXPECT_GT(client_.stream->get_unsent_bytes(), 0);

  link_.set_cut(false);
  ASSERT_OK(run_until(*loop_, [&] { return servers_[0].received.size() >= payload.size(); }));
  EXPECT_TRUE(servers_[0].received == payload);
}

TEST_F(ProxiedLinkTest, ClosesClientAtItsFirstByteIfTargetRefuses) {
  listener_.reset();
  Peer client;
  client.stream = loop_->connect(endpoint_, client);
  run_iterations();
  ASSERT_FALSE(client.is_closed);

  client.stream->write(view_bytes("login"));
  EXPECT_OK(run_until(*loop_, [&] { return client.is_closed; }));
}

}  // namespace
}  // namespace dyad::link_proxy
