// Measures the I/O layer alone, on loopback. docs/io.md lists the commands.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <deque>

#include "common/base/check.h"
#include "common/base/units.h"
#include "common/io/event_loop.h"
#include "common/io/exit_guard.h"
#include "common/io/mapped_cache_medium.h"

namespace dyad {
namespace {

constexpr size_t message_bytes = 4 * kib;

// Echoes whole messages, and stops the loop when its connection ends.
struct EchoPeer final : StreamHandler {
  explicit EchoPeer(EventLoop& event_loop) : loop(event_loop) {}
  size_t on_receive(Bytes input) override {
    const Bytes messages = input.first(input.size() - input.size() % message_bytes);
    stream->write(messages);
    message_count += messages.size() / message_bytes;
    return messages.size();
  }
  void on_close(const Status& /*cause*/) override { loop.stop(); }

  EventLoop& loop;
  std::unique_ptr<Stream> stream;
  size_t message_count = 0;
};

// One loop runs both ends, so the result is CPU time without wake-ups.
Status measure_echo(EventLoop& loop, size_t connection_count, size_t depth) {
  std::deque<EchoPeer> servers;
  std::deque<EchoPeer> clients;
  const auto on_accept = [&](std::unique_ptr<Socket> socket) {
    EchoPeer& server = servers.emplace_back(loop);
    server.stream = loop.adopt(std::move(socket), server);
  };
  ASSIGN_OR_RETURN(const auto listener, loop.listen({.host = "127.0.0.1"}, on_accept));
  while (clients.size() < connection_count) {
    EchoPeer& client = clients.emplace_back(loop);
    client.stream = loop.connect(listener->get_endpoint(), client);
    client.stream->write(view_bytes(std::string(depth * message_bytes, 'x')));
  }
  const auto timer = loop.create_timer([&] { loop.stop(); });
  timer->start(500ms);
  const std::clock_t start_cpu_us = std::clock();
  loop.run();
  const auto cpu_us = static_cast<double>(std::clock() - start_cpu_us);
  size_t total_count = 0;
  size_t min_count = SIZE_MAX;
  for (const EchoPeer& client : clients) {
    total_count += client.message_count;
    min_count = std::min(min_count, client.message_count);
  }
  fmt::print("cpu_us_per_round_trip={:.2f} round_trips_per_connection: mean={} min={}\n",
             cpu_us / static_cast<double>(total_count), total_count / connection_count, min_count);
  return {};
}

// Creates a cache file, then connects to `endpoint` and waits to be killed.
[[noreturn]] void run_cache_owner(IoBackend backend, const Endpoint& endpoint,
                                  const std::string& path, uint64_t size_bytes, bool has_guard) {
  CHECK(!has_guard || start_exit_guard().ok());
  const auto loop = create_event_loop(backend).value();
  const auto medium = create_mapped_cache_medium(*loop, path, true).value();
  EchoPeer peer(*loop);
  medium->create(size_bytes, "", [&](const StatusOr<MutableBytes>& bytes) {
    if (!bytes.ok()) {
      fmt::print(stderr, "invalid measurement: {}\n", get_message(bytes.status()));
    }
    peer.stream = loop->connect(endpoint, peer);
  });
  loop->run();
  ::_exit(0);
}

Status measure_exit(EventLoop& loop, uint64_t size_bytes, bool has_guard) {
  const std::string path = fmt::format("/dev/shm/dyad-io-benchmark-{}", ::getpid());
  EchoPeer peer(loop);
  const auto on_accept = [&](std::unique_ptr<Socket> socket) {
    peer.stream = loop.adopt(std::move(socket), peer);
    loop.stop();
  };
  ASSIGN_OR_RETURN(const auto listener, loop.listen({.host = "127.0.0.1"}, on_accept));
  TimePoint start_time = loop.get_time();
  const auto print_elapsed = [&](std::string_view name) {
    fmt::print("{}_ms={:.2f} ", name, to_milliseconds(loop.get_time() - start_time));
  };
  ::prctl(PR_SET_CHILD_SUBREAPER, 1UL);
  const pid_t owner_pid = ::fork();
  CHECK(owner_pid >= 0);
  if (owner_pid == 0) {
    ::closefrom(STDERR_FILENO + 1);  // The guard would reset the inherited listener.
    run_cache_owner(loop.get_backend(), listener->get_endpoint(), path, size_bytes, has_guard);
  }
  loop.run();
  print_elapsed("create");
  std::this_thread::sleep_for(50ms);
  start_time = loop.get_time();
  ::kill(owner_pid, SIGKILL);
  loop.run();
  print_elapsed("kill_to_close");
  Status lock_status = create_mapped_cache_medium(loop, path, true).status();
  print_elapsed("kill_to_lock");
  while (::waitpid(-1, nullptr, __WALL) > 0) {
  }
  print_elapsed("kill_to_unmapped");
  fmt::print("\n");
  ::unlink(path.c_str());
  ::unlink((path + ".lock").c_str());
  return lock_status;
}

Status run_benchmark(const std::vector<std::string_view>& arguments) {
  if (arguments.size() != 4 || (arguments[0] != "echo" && arguments[0] != "exit")) {
    return make_input_error(
        "usage: io_benchmark echo BACKEND CONNECTION_COUNT DEPTH\n"
        "       io_benchmark exit BACKEND CACHE_SIZE 0|1 (1 starts the exit guard)");
  }
  ASSIGN_OR_RETURN(const IoBackend backend, parse_io_backend(arguments[1]));
  ASSIGN_OR_RETURN(const uint64_t first_number, parse_size(arguments[2]));
  ASSIGN_OR_RETURN(const uint64_t second_number, parse_size(arguments[3]));
  if (first_number == 0) {
    return make_input_error("CONNECTION_COUNT and CACHE_SIZE must be positive");
  }
  ASSIGN_OR_RETURN(const auto loop, create_event_loop(backend));
  return arguments[0] == "echo" ? measure_echo(*loop, first_number, second_number)
                                : measure_exit(*loop, first_number, second_number != 0);
}

}  // namespace
}  // namespace dyad

int main(int argc, char** argv) {
  const dyad::Status status = dyad::run_benchmark({argv + 1, argv + argc});
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", dyad::get_message(status));
  }
  return status.ok() ? 0 : 1;
}
