// Invariants:
// - Input is delivered in order, and all of it before on_close. The exception is a connection that
//   fails while input is paused: on_close does not wait for a resume that may never come.
// - The stream is registered with the poller exactly while its socket has an open descriptor.
// - Only flush() changes the poll interest or sends, so each happens at most once per iteration.
#include "common/io/tcp_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "common/io/output_queue.h"

namespace dyad {
namespace {

// These bound the time that one stream takes from an iteration. A read and a short unconsumed tail
// fit a 256 KiB buffer.
constexpr size_t max_read_bytes = 224 * kib;
constexpr size_t max_send_bytes = 512 * kib;

class TcpStream final : public Stream, private PollHandler {
 public:
  TcpStream(LoopContext& context, std::unique_ptr<TcpSocket> socket, StreamHandler& handler)
      : poller_(*context.poller),
        handler_(handler),
        socket_(std::move(socket)),
        descriptor_(socket_->descriptor.get()),
        input_(context.buffer_pool),
        output_(context.buffer_pool),
        buffer_pool_(context.buffer_pool),
        has_failed_(socket_->error_number != 0),
        has_input_ended_(descriptor_ < 0),
        notify_call_(context.deferred_calls, [this] { notify_owner(); }),
        flush_call_(context.flush_calls, [this] { flush(); }) {
    input_.append(view_bytes(std::exchange(socket_->unconsumed_input, {})));
    write(view_bytes(std::exchange(socket_->unsent_output, {})));
    if (descriptor_ >= 0) {
      poller_.add(descriptor_, InputMode::stream, *this);
    }
    schedule_update();
  }

  ~TcpStream() override { unregister_descriptor(); }

  MutableBytes append_output(size_t byte_count) override {
    flush_call_.schedule();
    return output_.append_space(byte_count);
  }

  void write_shared(Bytes data, const std::shared_ptr<const void>& owner) override {
    if (!data.empty()) {
      flush_call_.schedule();
      output_.append_shared(data, owner);
    }
  }

  size_t get_unsent_bytes() const override { return output_.get_size(); }

  void set_input_paused(bool paused) override {
    if (std::exchange(is_paused_, paused) != paused) {
      has_unoffered_input_ = true;
      schedule_update();
    }
  }

  void detach(Callback<void(std::unique_ptr<Socket>)> on_detached) override {
    CHECK(phase_ == Phase::open || phase_ == Phase::closed);
    phase_ = Phase::detaching;
    on_detached_ = std::move(on_detached);
    schedule_update();
  }

 private:
  enum class Phase : uint8_t { open, closed, detaching, detached };

  bool is_delivering() const { return phase_ == Phase::open && !is_paused_; }

  void schedule_update() {
    notify_call_.schedule();
    flush_call_.schedule();
  }

  void on_received(Bytes data) override {
    if (!is_delivering() || !input_.is_empty()) {
      input_.append(data);
      offer_buffered_input();
      return;
    }
    has_unoffered_input_ = false;
    const LifetimeObserver observer(lifetime_);
    const size_t consumed_bytes = handler_.on_receive(data);
    if (observer.is_alive() && consumed_bytes != data.size()) {
      CHECK(consumed_bytes < data.size());
      input_.append(data.subspan(consumed_bytes));
    }
  }

  size_t on_readable() override {
    if (!is_delivering() || has_input_ended_) {
      return 0;
    }
    const MutableBytes space = input_.reserve(max_read_bytes);
    const ssize_t byte_count = ::recv(descriptor_, space.data(), space.size(), 0);
    if (byte_count > 0) {
      input_.commit(byte_count);
      offer_buffered_input();
      return byte_count;
    }
    if (byte_count == 0 || errno != EAGAIN) {
      on_input_end(byte_count == 0 ? 0 : errno);
    }
    input_.shrink();
    return 0;
  }

  // Returns false if the handler destroyed the stream.
  bool offer_buffered_input() {
    has_unoffered_input_ = !is_delivering();
    if (!is_delivering() || input_.is_empty()) {
      return true;
    }
    // The bytes stay valid during the call even if the handler destroys the stream.
    ByteQueue offered(buffer_pool_);
    offered.swap(input_);
    const LifetimeObserver observer(lifetime_);
    const size_t consumed_bytes = handler_.on_receive(offered.get_bytes());
    if (observer.is_alive()) {
      offered.consume(consumed_bytes);
      offered.shrink();
      offered.swap(input_);
    }
    return observer.is_alive();
  }

  void on_input_end(int error_number) override {
    has_input_ended_ = true;
    if (error_number != 0) {
      record_failure(error_number);
    }
    schedule_update();
  }

  void on_receive_stopped() override { notify_call_.schedule(); }

  void on_error() override {
    int error_number = 0;
    socklen_t length = sizeof(error_number);
    ::getsockopt(descriptor_, SOL_SOCKET, SO_ERROR, &error_number, &length);
    record_failure(error_number != 0 ? error_number : EPIPE);
  }

  // The kernel reports the cause to one operation, and EPIPE or nothing to the others.
  void record_failure(int error_number) {
    if (!has_failed_ || socket_->error_number == EPIPE) {
      socket_->error_number = error_number;
    }
    has_failed_ = true;
    ::shutdown(descriptor_, SHUT_RDWR);  // Input must end even after a local error such as ENOMEM.
    schedule_update();
  }

  void flush() {
    if (has_failed_ || phase_ == Phase::detached) {
      output_.clear();
    }
    if (descriptor_ < 0) {
      return;
    }
    const bool is_usable = phase_ == Phase::open && !has_failed_;
    poller_.set_interest(descriptor_, {.input = is_delivering() && !has_input_ended_,
                                       .writable = is_usable && is_send_blocked_,
                                       .error = is_usable});
    if (is_usable && !is_send_blocked_ && !is_send_in_flight_ && !output_.is_empty()) {
      is_send_in_flight_ = true;
      last_send_bytes_ = output_.gather_prefix(max_send_bytes, send_parts_);
      send_header_.msg_iov = send_parts_.data();
      send_header_.msg_iovlen = send_parts_.size();
      poller_.send(descriptor_, send_header_);
    }
  }

  void on_sent(ssize_t result) override {
    is_send_in_flight_ = false;
    if (phase_ == Phase::detaching) {
      notify_call_.schedule();
    }
    if (result < 0 && result != -EAGAIN) {
      record_failure(static_cast<int>(-result));
    }
    if (has_failed_) {
      return;
    }
    const size_t sent_bytes = std::max<ssize_t>(result, 0);
    output_.consume(sent_bytes);
    is_send_blocked_ = sent_bytes < last_send_bytes_;
    if (!output_.is_empty()) {
      flush_call_.schedule();
    } else if (phase_ == Phase::open) {
      handler_.on_drain();
    }
  }

  void on_writable() override {
    is_send_blocked_ = false;
    flush_call_.schedule();
  }

  // Makes the calls that must not come from inside a Stream method.
  void notify_owner() {
    if (phase_ == Phase::detaching) {
      try_finish_detach();
      return;
    }
    if (has_unoffered_input_ && !offer_buffered_input()) {
      return;
    }
    const bool is_finished = is_paused_ ? has_failed_ : has_input_ended_ && !has_unoffered_input_;
    if (phase_ == Phase::open && is_finished) {
      report_close();
    }
  }

  void report_close() {
    const std::string peer = to_string(socket_->endpoint);
    const Status cause =
        has_failed_ ? make_error(StatusCode::kUnavailable, "connection to {} failed: {}", peer,
                                 std::generic_category().message(socket_->error_number))
                    : make_error(StatusCode::kUnavailable, "connection closed by {}", peer);
    phase_ = Phase::closed;
    input_.clear();
    record_failure(EPIPE);
    unregister_descriptor();
    socket_->descriptor.reset();
    handler_.on_close(cause);
  }

  void try_finish_detach() {
    if (descriptor_ >= 0 && (is_send_in_flight_ || poller_.is_receiving(descriptor_))) {
      return;
    }
    socket_->unconsumed_input = view_text(input_.get_bytes());
    input_.clear();
    while (const size_t byte_count = output_.gather_prefix(max_send_bytes, send_parts_)) {
      for (const iovec& part : send_parts_) {
        socket_->unsent_output.append(static_cast<const char*>(part.iov_base), part.iov_len);
      }
      output_.consume(byte_count);
    }
    phase_ = Phase::detached;
    unregister_descriptor();
    std::exchange(on_detached_, nullptr)(std::move(socket_));
  }

  void unregister_descriptor() {
    if (descriptor_ >= 0) {
      poller_.remove(std::exchange(descriptor_, -1));
    }
  }

  Poller& poller_;
  StreamHandler& handler_;
  std::unique_ptr<TcpSocket> socket_;
  int descriptor_;
  ByteQueue input_;
  OutputQueue output_;
  ByteQueuePool& buffer_pool_;
  std::vector<iovec> send_parts_;
  msghdr send_header_{};
  size_t last_send_bytes_ = 0;

  Phase phase_ = Phase::open;
  bool has_failed_;
  bool has_input_ended_;
  bool has_unoffered_input_ = true;
  bool is_paused_ = false;
  bool is_send_in_flight_ = false;
  bool is_send_blocked_ = false;

  Lifetime lifetime_;
  CallQueue::Call notify_call_;
  CallQueue::Call flush_call_;
  Callback<void(std::unique_ptr<Socket>)> on_detached_;
};

}  // namespace

std::unique_ptr<Stream> create_tcp_stream(LoopContext& context, std::unique_ptr<TcpSocket> socket,
                                          StreamHandler& handler) {
  return std::make_unique<TcpStream>(context, std::move(socket), handler);
}

}  // namespace dyad
