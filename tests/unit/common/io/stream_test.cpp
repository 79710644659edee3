#include <sys/resource.h>
#include <sys/socket.h>

#include <atomic>
#include <deque>
#include <random>

#include "common/io/tcp_socket.h"
#include "support/event_loop_fixture.h"

namespace dyad {
namespace {

// Records what it consumes. By default it consumes everything.
struct Peer : StreamHandler {
  size_t on_receive(Bytes data) override {
    const size_t byte_count = consume(data);
    input += view_text(data.first(byte_count));
    return byte_count;
  }
  void on_close(const Status& cause) override {
    ++close_count;
    close_message = get_message(cause);
  }
  void on_drain() override { ++drain_count; }

  void write_text(std::string_view text) const { stream->write(view_bytes(text)); }
  void enable_echo() {
    consume = [this](Bytes data) {
      stream->write(data);
      return data.size();
    };
  }

  std::unique_ptr<Stream> stream;
  Callback<size_t(Bytes)> consume = [](Bytes data) { return data.size(); };
  std::string input;
  std::string close_message;
  int close_count = 0;
  int drain_count = 0;
};

std::string generate_data(size_t byte_count) {
  std::string data(byte_count, '\0');
  std::minstd_rand generator(byte_count);
  for (char& character : data) {
    character = static_cast<char>(generator());
  }
  return data;
}

class StreamTest : public EventLoopFixture {
 protected:
  void start_listener(const Endpoint& endpoint) {
    listener_ = loop_
                    ->listen(endpoint,
                             [this](std::unique_ptr<Socket> socket) {
                               sockets_.push_back(std::move(socket));
                             })
                    .value();
  }

  void connect_peers(Peer& client, Peer& server) {
    if (!listener_) {
      start_listener(any_loopback_port_);
    }
    client.stream = loop_->connect(listener_->get_endpoint(), client);
    ASSERT_OK(wait_until([&] { return !sockets_.empty(); }));
    server_descriptor_ = static_cast<TcpSocket&>(*sockets_.front()).descriptor.get();
    server.stream = loop_->adopt(std::move(sockets_.front()), server);
    sockets_.pop_front();
    run_iterations(2);
  }

  void reset_server_connection() const {
    const sockaddr no_address{.sa_family = AF_UNSPEC};
    ASSERT_EQ(::connect(server_descriptor_, &no_address, sizeof(no_address)), 0);
  }

  std::unique_ptr<Listener> listener_;
  std::deque<std::unique_ptr<Socket>> sockets_;
  int server_descriptor_ = -1;
  Peer client_;
  Peer server_;
};
INSTANTIATE_FOR_BACKENDS(StreamTest);

TEST_P(StreamTest, SendsOutputWrittenBeforeTheConnectionIsEstablished) {
  start_listener(any_loopback_port_);
  client_.stream = loop_->connect(listener_->get_endpoint(), client_);
  client_.write_text("early");
  ASSERT_OK(wait_until([&] { return !sockets_.empty(); }));
  server_.stream = loop_->adopt(std::move(sockets_.front()), server_);
  ASSERT_OK(wait_until([&] { return server_.input == "early"; }));
  EXPECT_EQ(client_.drain_count, 1);
}

TEST_P(StreamTest, ReassemblesMessagesOfAllSizes) {
  connect_peers(client_, server_);
  size_t message_bytes = 1;
  server_.consume = [&](Bytes data) {
    size_t consumed_bytes = 0;
    for (; data.size() - consumed_bytes >= message_bytes; message_bytes *= 2) {
      consumed_bytes += message_bytes;
    }
    return consumed_bytes;
  };
  const std::string data = generate_data(8 * mib - 1);
  client_.write_text(data);
  ASSERT_OK(wait_until([&] { return server_.input == data; }));
}

TEST_P(StreamTest, SendsSharedAndCopiedOutputInOrderAcrossADetachAndReleasesItsOwners) {
  connect_peers(client_, server_);
  const auto data = std::make_shared<const std::string>(generate_data(24 * mib));
  std::minstd_rand generator(1);
  Bytes remaining = view_bytes(*data);
  const auto write_parts = [&](size_t part_count, size_t max_part_bytes) {
    for (; part_count > 0; --part_count) {
      const Bytes part = remaining.first(generator() % max_part_bytes);
      remaining = remaining.subspan(part.size());
      if (generator() % 2 == 0) {
        client_.stream->write(part);
      } else {
        client_.stream->write_shared(part, data);
      }
    }
  };
  const auto expect_delivery = [&] {
    ASSERT_OK(wait_until([&] {
      return server_.input.size() == data->size() - remaining.size() &&
             client_.stream->get_unsent_bytes() == 0;
    }));
    EXPECT_TRUE(data->starts_with(server_.input));
    EXPECT_EQ(data.use_count(), 1);
  };
  write_parts(4000, 16);  // More parts than one system call takes.
  write_parts(40, 300 * kib);
  EXPECT_EQ(client_.stream->get_unsent_bytes(), data->size() - remaining.size());
  EXPECT_GT(data.use_count(), 1);
  expect_delivery();

  write_parts(40, 300 * kib);
  run_iterations(2);
  ASSERT_GT(client_.stream->get_unsent_bytes(), 0);
  client_.stream->detach([&](std::unique_ptr<Socket> socket) {
    EXPECT_EQ(data.use_count(), 1);
    client_.stream = loop_->adopt(std::move(socket), client_);
  });
  expect_delivery();
}

TEST_P(StreamTest, ReportsRefusedConnectionOnce) {
  start_listener(any_loopback_port_);
  const Endpoint endpoint = std::exchange(listener_, nullptr)->get_endpoint();
  client_.stream = loop_->connect(endpoint, client_);
  client_.write_text("dropped");
  ASSERT_OK(wait_until([&] { return client_.close_count > 0; }));
  client_.write_text("dropped");
  run_iterations(3);
  EXPECT_EQ(client_.close_count, 1);
  EXPECT_EQ(client_.close_message,
            "connection to " + to_string(endpoint) + " failed: Connection refused");
}

TEST_P(StreamTest, ReportsInvalidAddressThroughOnClose) {
  client_.stream = loop_->connect({.host = "not an address"}, client_);
  EXPECT_EQ(client_.close_count, 0);
  ASSERT_OK(wait_until([&] { return client_.close_count == 1; }));
}

TEST_P(StreamTest, ReportsResetThatArrivesTogetherWithData) {
  connect_peers(client_, server_);
  ASSERT_EQ(::send(server_descriptor_, "last", 4, 0), 4);
  reset_server_connection();
  ASSERT_OK(wait_until([&] { return client_.close_count == 1; }));
  EXPECT_EQ(client_.input, "last");
}

TEST_P(StreamTest, ReportsResetWhileInputIsPaused) {
  connect_peers(client_, server_);
  client_.stream->set_input_paused(true);
  run_iterations(3);
  reset_server_connection();
  ASSERT_OK(wait_until([&] { return client_.close_count == 1; }));
}

TEST_P(StreamTest, DeliversPausedInputBeforeTheEndOfInput) {
  connect_peers(client_, server_);
  server_.consume = [&](Bytes) {
    server_.stream->set_input_paused(true);
    return 1;
  };
  client_.write_text("abc");
  ASSERT_OK(wait_until([&] { return !server_.input.empty(); }));
  client_.stream.reset();
  for (const char* expected_input : {"a", "ab", "abc"}) {
    run_iterations(5);
    EXPECT_EQ(server_.input, expected_input);
    EXPECT_EQ(server_.close_count, 0);
    server_.stream->set_input_paused(false);
  }
  ASSERT_OK(wait_until([&] { return server_.close_count == 1; }));
}

TEST_P(StreamTest, BlocksTheSenderWhileInputIsPaused) {
  connect_peers(client_, server_);
  server_.stream->set_input_paused(true);
  const std::string data = generate_data(48 * mib);
  client_.write_text(data);
  run_iterations(1000);
  EXPECT_TRUE(server_.input.empty());
  EXPECT_GT(client_.stream->get_unsent_bytes(), 0);
  server_.stream->set_input_paused(false);
  ASSERT_OK(wait_until([&] { return server_.input == data; }));
  EXPECT_EQ(client_.drain_count, 1);
}

TEST_P(StreamTest, KeepsAtMostOneReadIfInputPausesDuringABurst) {
  connect_peers(client_, server_);
  server_.stream->set_input_paused(true);
  client_.write_text(generate_data(4 * mib));
  run_iterations(100);  // It fills the socket buffers.
  size_t offered_bytes = 0;
  server_.consume = [&](Bytes data) {
    offered_bytes = data.size();
    server_.stream->set_input_paused(true);
    return 0;
  };
  for (int resume_count = 0; resume_count < 2; ++resume_count) {
    offered_bytes = 0;
    server_.stream->set_input_paused(false);
    ASSERT_OK(wait_until([&] { return offered_bytes > 0; }));
    EXPECT_LE(offered_bytes, 224 * kib);
  }
}

TEST_P(StreamTest, ClosesTheConnectionWhenHandlerDestroysItsStream) {
  connect_peers(client_, server_);
  server_.consume = [&](Bytes data) {
    EXPECT_TRUE(std::exchange(server_.stream, nullptr) != nullptr);
    return data.size();
  };
  client_.write_text(generate_data(8 * mib));
  ASSERT_OK(wait_until([&] { return client_.close_count == 1; }));
  EXPECT_EQ(server_.close_count, 0);
}

TEST_P(StreamTest, PreservesAllBytesWhileConnectionMovesBetweenThreads) {
  ASSERT_OK_AND_ASSIGN(const auto group, EventLoopGroup::create("test", 2, GetParam()));
  const std::string data = generate_data(8 * mib);
  std::atomic<size_t> move_count = 0;
  Peer server;
  const auto move_socket = [&](std::unique_ptr<Socket> socket) {
    server.stream.reset();
    EventLoop& target = group->get_loop(++move_count % 2);
    target.post([&server, &target, socket = std::move(socket)]() mutable {
      server.stream = target.adopt(std::move(socket), server);
    });
  };
  server.consume = [&](Bytes input) {
    const Bytes echoed = input.first(std::min<size_t>(input.size(), 100'000));
    server.stream->write(echoed);
    server.stream->detach(move_socket);
    return echoed.size();
  };
  connect_peers(client_, server);
  group->start();
  client_.write_text(data);
  EXPECT_OK(wait_until([&] { return client_.input == data; }));
  group->stop();
  EXPECT_GT(move_count.load(), 80);
}

TEST_P(StreamTest, PreservesByteOrderUnderRandomBurstsAndPauses) {
  connect_peers(client_, server_);
  server_.enable_echo();
  const std::string data = generate_data(24 * mib);
  std::minstd_rand generator(1);
  for (std::string_view remaining = data; !remaining.empty();) {
    const size_t max_burst_bytes = generator() % 80 == 0 ? 400'000 : 3000;
    const std::string_view burst = remaining.substr(0, generator() % max_burst_bytes);
    remaining.remove_prefix(burst.size());
    client_.write_text(burst);
    server_.stream->set_input_paused(generator() % 8 == 0);
    run_iterations(1);
  }
  server_.stream->set_input_paused(false);
  ASSERT_OK(wait_until([&] { return client_.input == data; }));
}

TEST_P(StreamTest, ServesMoreReadyStreamsThanReceiveBuffers) {
  std::vector<Peer> clients(400);
  std::vector<Peer> servers(clients.size());
  for (size_t index = 0; index < clients.size(); ++index) {
    connect_peers(clients[index], servers[index]);
    servers[index].enable_echo();
    servers[index].stream->set_input_paused(true);
    run_iterations(1);
    clients[index].write_text(std::to_string(index));
  }
  run_iterations(1);
  for (const Peer& server : servers) {
    server.stream->set_input_paused(false);
  }
  for (size_t index = 0; index < clients.size(); ++index) {
    ASSERT_OK(wait_until([&] { return clients[index].input == std::to_string(index); }));
  }
}

TEST_P(StreamTest, BoundsInputPerIterationFromSenderThatKeepsItsSocketFull) {
  connect_peers(client_, server_);
  const std::string chunk(mib, 'x');
  for (int index = 0; index < 30; ++index) {
    while (::send(server_descriptor_, chunk.data(), chunk.size(), 0) > 0) {
    }
    client_.input.clear();
    run_iterations(1);
    // io_uring needs one iteration to detect such a stream, and one to cancel its receive.
    if (index >= 2) {
      ASSERT_LE(client_.input.size(), 256 * kib);
    }
  }
  ASSERT_OK(wait_until([&] { return !client_.input.empty(); }));
}

TEST_P(StreamTest, FreesThePortWhenTheListenerIsDestroyed) {
  connect_peers(client_, server_);
  const Endpoint endpoint = listener_->get_endpoint();
  EXPECT_EQ(get_message(loop_->listen(endpoint, nullptr).status()),
            "cannot listen on " + to_string(endpoint) + ": Address already in use");
  listener_.reset();
  EXPECT_OK(loop_->listen(endpoint, nullptr));
}

// The vptr check of UBSan needs free descriptors for a pipe.
#if !__has_feature(undefined_behavior_sanitizer)
TEST_P(StreamTest, AcceptsAgainAfterDescriptorExhaustion) {
  connect_peers(client_, server_);
  client_.stream = loop_->connect(listener_->get_endpoint(), client_);
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit exhausted_limit{.rlim_cur = 0, .rlim_max = original_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  run_iterations(5);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_TRUE(sockets_.empty());
  ASSERT_OK(wait_until([&] { return sockets_.size() == 1; }));
}
#endif

}  // namespace
}  // namespace dyad
