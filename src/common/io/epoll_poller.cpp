#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <variant>
#include <vector>

#include "common/base/file.h"
#include "common/io/poller.h"

namespace dyad {
namespace {

class EpollPoller final : public Poller {
 public:
  explicit EpollPoller(FileDescriptor epoll) : epoll_(std::move(epoll)) {}

  void add(int descriptor, InputMode mode, PollHandler& handler) override {
    table_.add(descriptor, mode, handler);
  }

  void remove(int descriptor) override {
    set_interest(descriptor, {});
    table_.remove(descriptor);
  }

  // epoll always reports errors, so a descriptor with no interest must leave the epoll set.
  void set_interest(int descriptor, PollInterest interest) override {
    auto& entry = table_.get_entry(descriptor);
    const PollInterest previous = std::exchange(entry.interest, interest);
    if (interest == previous) {
      return;
    }
    int operation = EPOLL_CTL_MOD;
    if (previous == PollInterest()) {
      operation = EPOLL_CTL_ADD;
    } else if (interest == PollInterest()) {
      operation = EPOLL_CTL_DEL;
    }
    epoll_event event{.events = (interest.input ? EPOLLIN : 0U) |
                                (interest.writable ? EPOLLOUT : 0U) |
                                (entry.mode == InputMode::edge_triggered ? EPOLLET : 0U),
                      .data = {.u64 = std::bit_cast<uint64_t>(entry.token)}};
    CHECK(::epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0);
  }

  bool is_receiving(int /*descriptor*/) override { return false; }

  void send(int descriptor, const msghdr& message) override {
    const ssize_t sent = ::sendmsg(descriptor, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    send_results_.push_back({table_.get_entry(descriptor).token, sent < 0 ? -errno : sent});
  }

  void poll(Duration timeout) override {
    const int result = wait_for_events(std::min<Duration>(timeout, 24h));
    CHECK(result >= 0 || errno == EINTR);
    event_count_ = std::max(result, 0);
  }

  bool dispatch() override {
    for (const auto& [token, result] : send_results_) {
      if (const auto* entry = table_.find_entry(token)) {
        entry->handler->on_sent(result);
      }
    }
    send_results_.clear();
    for (const epoll_event& event : std::span(events_).first(event_count_)) {
      dispatch_event(std::bit_cast<PollToken>(uint64_t{event.data.u64}), event.events);
    }
    return event_count_ > 0;
  }

 private:
  static constexpr int max_event_count = 256;

  struct SendResult {
    PollToken token;
    ssize_t result = 0;
  };

  // Where epoll_pwait2 is missing or denied, timeouts are rounded up to milliseconds.
  int wait_for_events(Duration timeout) {
    if (has_epoll_pwait2_ && timeout > 0ns) {
      const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
      const int result =
          ::epoll_pwait2(epoll_.get(), events_.data(), max_event_count, &limit, nullptr);
      if (result >= 0 || errno == EINTR) {
        return result;
      }
      has_epoll_pwait2_ = false;
    }
    const auto timeout_ms = std::chrono::ceil<std::chrono::duration<int, std::milli>>(timeout);
    return ::epoll_wait(epoll_.get(), events_.data(), max_event_count, timeout_ms.count());
  }

  // Each handler call may remove the registration.
  void dispatch_event(PollToken token, uint32_t events) {
    const auto find_handler = [&](uint32_t mask) {
      const auto* entry = (events & mask) != 0 ? table_.find_entry(token) : nullptr;
      return entry ? entry->handler : nullptr;
    };
    if (PollHandler* handler = find_handler(EPOLLERR | EPOLLHUP)) {
      handler->on_error();
    }
    if (PollHandler* handler = find_handler(EPOLLOUT)) {
      handler->on_writable();
    }
    if (PollHandler* handler = find_handler(EPOLLIN | EPOLLERR | EPOLLHUP)) {
      handler->on_readable();
    }
  }

  FileDescriptor epoll_;
  bool has_epoll_pwait2_ = true;
  PollTable<std::monostate> table_;
  std::vector<SendResult> send_results_;
  std::array<epoll_event, max_event_count> events_;
  size_t event_count_ = 0;
};

}  // namespace

StatusOr<std::unique_ptr<Poller>> create_epoll_poller() {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) {
    return make_errno_error("cannot create an epoll instance");
  }
  return std::make_unique<EpollPoller>(std::move(epoll));
}

}  // namespace dyad
