// The io_uring poller. It needs Linux 6.1.
//
// Invariants:
// - Only send() and poll() prepare requests, and no handler runs between them. So a request never
//   names a descriptor that was closed, and only the loop's thread enters the ring.
// - Sends never wait, so the kernel has finished with their data when poll() returns.
// - A registration has at most one request of each Operation in the kernel.
#include <liburing.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <vector>

#include "common/base/file.h"
#include "common/base/process_setup.h"
#include "common/io/poller.h"

namespace dyad {
namespace {

constexpr unsigned submission_queue_size = 1024;
constexpr unsigned completion_queue_size = 4096;

constexpr uint16_t buffer_group_id = 0;
constexpr uint16_t receive_buffer_count = 256;
constexpr uint32_t receive_buffer_bytes = 32 * kib;

// A receive takes one buffer. A multishot one would take the whole socket buffer before its handler
// could pause the input. A stream that fills its buffer is polled instead, and its handler makes
// one larger read per iteration, until `short_read_limit` reads in a row would fit one buffer.
constexpr uint32_t short_read_limit = 16;

// A PollToken's tag is an Operation, plus `cancel_flag` for a request that cancels it.
enum Operation : uint8_t { receive, poll_input, poll_writable, poll_error, send_output };
constexpr std::array standing_operations{receive, poll_input, poll_writable, poll_error};
constexpr uint32_t cancel_flag = 0x80;

enum class RequestState : uint8_t { idle, active, cancelling };

struct UringState {
  std::array<RequestState, standing_operations.size()> requests{};
  bool is_changed = false;
  uint32_t remaining_polled_reads = 0;
};

Status check_result(int result, std::string_view operation) {
  if (result >= 0) {
    return {};
  }
  errno = -result;
  return make_errno_error(operation);
}

// The provided buffers that all receives of one ring share.
class ReceiveBuffers {
 public:
  Status register_with(io_uring& ring) {
    for (uint16_t index = 0; index < receive_buffer_count; ++index) {
      provide_buffer(index);
    }
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(ring_.get()),
                                  .ring_entries = receive_buffer_count,
                                  .bgid = buffer_group_id};
    return check_result(io_uring_register_buf_ring(&ring, &registration, 0),
                        "cannot register io_uring receive buffers");
  }

  std::byte* get_buffer(uint16_t index) { return &storage_[index * receive_buffer_bytes]; }

  void prefault() {
    prefault_pages({storage_.get(), size_t{receive_buffer_count} * receive_buffer_bytes});
  }

  void provide_buffer(uint16_t index) {
    auto* ring = reinterpret_cast<io_uring_buf_ring*>(ring_.get());
    io_uring_buf_ring_add(ring, get_buffer(index), receive_buffer_bytes, index,
                          io_uring_buf_ring_mask(receive_buffer_count), 0);
    io_uring_buf_ring_advance(ring, 1);
  }

 private:
  // Aligned for the largest page size that Linux commonly uses.
  struct alignas(64 * kib) RingMemory {
    std::array<io_uring_buf, receive_buffer_count> entries;
  };

  std::unique_ptr<RingMemory> ring_ = std::make_unique<RingMemory>();
  std::unique_ptr<std::byte[]> storage_ =
      std::make_unique_for_overwrite<std::byte[]>(receive_buffer_count * receive_buffer_bytes);
};

class UringPoller final : public Poller {
 public:
  ~UringPoller() override {
    if (is_created_) {
      io_uring_queue_exit(&ring_);
    }
  }

  // The ring starts disabled, so that the first thread to poll becomes its single issuer.
  Status initialize() {
    io_uring_params parameters{.cq_entries = completion_queue_size,
                               .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                        IORING_SETUP_R_DISABLED | IORING_SETUP_SINGLE_ISSUER |
                                        IORING_SETUP_DEFER_TASKRUN};
    RETURN_IF_ERROR(
        check_result(io_uring_queue_init_params(submission_queue_size, &ring_, &parameters),
                     "cannot set up io_uring, which needs Linux 6.1"));
    is_created_ = true;
    return buffers_.register_with(ring_);
  }

  void prefault_buffers() override { buffers_.prefault(); }

  void add(int descriptor, InputMode mode, PollHandler& handler) override {
    table_.add(descriptor, mode, handler);
  }

  void remove(int descriptor) override {
    const Entry& entry = table_.get_entry(descriptor);
    for (const Operation operation : standing_operations) {
      if (entry.requests[operation] != RequestState::idle) {
        orphaned_requests_.push_back(make_token(entry, operation));
      }
    }
    table_.remove(descriptor);
  }

  void set_interest(int descriptor, PollInterest interest) override {
    Entry& entry = table_.get_entry(descriptor);
    if (std::exchange(entry.interest, interest) != interest) {
      mark_changed(entry);
    }
  }

  bool is_receiving(int descriptor) override {
    return table_.get_entry(descriptor).requests[receive] != RequestState::idle;
  }

  void send(int descriptor, const msghdr& message) override {
    constexpr int flags = MSG_DONTWAIT | MSG_NOSIGNAL;
    io_uring_sqe* request = allocate_request();
    if (message.msg_iovlen == 1) {  // The kernel need not copy the header and the vector.
      io_uring_prep_send(request, descriptor, message.msg_iov->iov_base, message.msg_iov->iov_len,
                         flags);
    } else {
      io_uring_prep_sendmsg(request, descriptor, &message, flags);
    }
    request->user_data =
        std::bit_cast<uint64_t>(make_token(table_.get_entry(descriptor), send_output));
  }

  void poll(Duration timeout) override {
    if (!std::exchange(is_enabled_, true)) {
      // liburing 2.3 does not export io_uring_enable_rings.
      CHECK(io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0) == 0);
    }
    prepare_changes();
    if (timeout == 0ns) {
      check_enter_result(io_uring_submit_and_get_events(&ring_));
    } else {
      __kernel_timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
      wait_for_completion(timeout == Duration::max() ? nullptr : &limit);
    }
    submit_remaining_requests();
  }

  bool dispatch() override {
    ++iteration_;
    unsigned head = 0;
    unsigned completion_count = 0;
    const io_uring_cqe* completion = nullptr;
    io_uring_for_each_cqe(&ring_, head, completion) {
      ++completion_count;
      dispatch_completion(*completion);
      if ((completion->flags & IORING_CQE_F_BUFFER) != 0) {
        buffers_.provide_buffer(get_buffer_index(*completion));
      }
    }
    io_uring_cq_advance(&ring_, completion_count);
    return completion_count > 0;
  }

 private:
  using Entry = PollTable<UringState>::Entry;

  static PollToken make_token(const Entry& entry, Operation operation) {
    PollToken token = entry.token;
    token.tag = operation;
    return token;
  }

  static uint16_t get_buffer_index(const io_uring_cqe& completion) {
    return static_cast<uint16_t>(completion.flags >> IORING_CQE_BUFFER_SHIFT);
  }

  static void check_enter_result(int result) {
    CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN ||
          result == -EBUSY);
  }

  static bool is_required(const Entry& entry, Operation operation) {
    const bool is_input_polled =
        entry.mode != InputMode::stream || entry.remaining_polled_reads > 0;
    switch (operation) {
      case receive:
        return entry.interest.input && !is_input_polled;
      case poll_input:
        return entry.interest.input && is_input_polled;
      case poll_writable:
        return entry.interest.writable;
      default:
        return entry.interest.error;
    }
  }

  // Linux accounts this sleep as iowait whenever a request is pending, even a poll. Linux 6.15 has
  // a flag against that, which liburing 2.3 cannot pass.
  void wait_for_completion(__kernel_timespec* limit) {
    constexpr uint32_t no_iowait_feature = 1U << 17;  // IORING_FEAT_NO_IOWAIT
    constexpr uint32_t no_iowait_flag = 1U << 7;      // IORING_ENTER_NO_IOWAIT
    if ((ring_.features & no_iowait_feature) == 0) {
      io_uring_cqe* completion = nullptr;
      check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &completion, 1, limit, nullptr));
      return;
    }
    submit_remaining_requests();
    io_uring_getevents_arg argument{.ts = reinterpret_cast<uintptr_t>(limit)};
    check_enter_result(
        io_uring_enter2(ring_.ring_fd, /*to_submit=*/0, /*min_complete=*/1,
                        IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG | no_iowait_flag,
                        reinterpret_cast<sigset_t*>(&argument), sizeof(argument)));
  }

  void mark_changed(Entry& entry) {
    if (!std::exchange(entry.is_changed, true)) {
      changed_entries_.push_back(entry.token);
    }
  }

  void submit_remaining_requests() {
    while (io_uring_sq_ready(&ring_) > 0) {
      check_enter_result(io_uring_submit(&ring_));
    }
  }

  io_uring_sqe* allocate_request() {
    if (io_uring_sq_space_left(&ring_) == 0) {
      submit_remaining_requests();
    }
    return io_uring_get_sqe(&ring_);
  }

  void prepare_changes() {
    for (const PollToken token : orphaned_requests_) {
      prepare_cancellation(token);
    }
    orphaned_requests_.clear();
    for (const PollToken token : changed_entries_) {
      if (Entry* entry = table_.find_entry(token)) {
        reconcile_requests(*entry);
      }
    }
    changed_entries_.clear();
  }

  void reconcile_requests(Entry& entry) {
    entry.is_changed = false;
    for (const Operation operation : standing_operations) {
      RequestState& state = entry.requests[operation];
      if (state == RequestState::idle && is_required(entry, operation)) {
        state = RequestState::active;
        prepare_request(entry, operation);
      } else if (state == RequestState::active && !is_required(entry, operation)) {
        state = RequestState::cancelling;
        prepare_cancellation(make_token(entry, operation));
      }
    }
  }

  // The kernel adds POLLRDHUP to every poll. The writable and error polls are multishot, which is
  // edge-triggered, since a one-shot poll would complete in every iteration on a half-closed
  // socket.
  void prepare_request(const Entry& entry, Operation operation) {
    io_uring_sqe* request = allocate_request();
    const int descriptor = entry.token.descriptor;
    if (operation == receive) {
      io_uring_prep_recv(request, descriptor, nullptr, receive_buffer_bytes, 0);
      request->flags |= IOSQE_BUFFER_SELECT;
      request->buf_group = buffer_group_id;
    } else if (operation == poll_writable) {
      io_uring_prep_poll_multishot(request, descriptor, POLLOUT);
    } else if (operation == poll_error) {
      io_uring_prep_poll_multishot(request, descriptor, POLLERR | POLLHUP | POLLRDHUP);
    } else if (entry.mode == InputMode::edge_triggered) {
      io_uring_prep_poll_multishot(request, descriptor, POLLIN);
    } else {
      io_uring_prep_poll_add(request, descriptor, POLLIN);
    }
    request->user_data = std::bit_cast<uint64_t>(make_token(entry, operation));
  }

  void prepare_cancellation(PollToken token) {
    io_uring_sqe* request = allocate_request();
    io_uring_prep_cancel64(request, std::bit_cast<uint64_t>(token), 0);
    request->flags |= IOSQE_CQE_SKIP_SUCCESS;
    token.tag |= cancel_flag;
    request->user_data = std::bit_cast<uint64_t>(token);
  }

  void dispatch_completion(const io_uring_cqe& completion) {
    const auto token = std::bit_cast<PollToken>(completion.user_data);
    Entry* entry = table_.find_entry(token);
    if (entry == nullptr) {
      return;
    }
    const auto operation = static_cast<Operation>(token.tag & ~cancel_flag);
    if (operation == send_output) {
      entry->handler->on_sent(completion.res);
      return;
    }
    RequestState& state = entry->requests[operation];
    if ((token.tag & cancel_flag) != 0) {
      // The cancellation failed. Unless its target has ended by itself, it is tried again.
      if (state == RequestState::cancelling) {
        state = RequestState::active;
        mark_changed(*entry);
      }
      return;
    }
    if ((completion.flags & IORING_CQE_F_MORE) == 0) {
      state = RequestState::idle;
      mark_changed(*entry);
    }
    if (operation == receive) {
      complete_receive(*entry, completion);
    } else if (completion.res != -ECANCELED) {
      CHECK(completion.res >= 0);
      complete_poll(*entry, operation, completion.res);
    }
  }

  void complete_receive(Entry& entry, const io_uring_cqe& completion) {
    const PollToken token = entry.token;
    if (completion.res > 0) {
      const Bytes data(buffers_.get_buffer(get_buffer_index(completion)), completion.res);
      entry.remaining_polled_reads = data.size() == receive_buffer_bytes ? short_read_limit : 0;
      entry.handler->on_received(data);
    } else if (completion.res != -ENOBUFS && completion.res != -ECANCELED) {
      entry.handler->on_input_end(-completion.res);
    }
    if (table_.find_entry(token) != nullptr) {
      entry.handler->on_receive_stopped();
    }
  }

  void complete_poll(Entry& entry, Operation operation, int events) {
    if (operation == poll_input) {
      report_readable(entry);
    } else if (operation == poll_error) {
      if ((events & (POLLERR | POLLHUP)) != 0) {
        entry.handler->on_error();
      }
    } else if ((events & POLLOUT) != 0) {
      entry.handler->on_writable();
    }
  }

  void report_readable(Entry& entry) {
    // The handler's read must not overtake input that a receive has yet to report.
    if (entry.requests[receive] != RequestState::idle) {
      return;
    }
    const PollToken token = entry.token;
    const size_t read_bytes = entry.handler->on_readable();
    if (table_.find_entry(token) != nullptr && entry.remaining_polled_reads > 0) {
      entry.remaining_polled_reads =
          read_bytes > receive_buffer_bytes ? short_read_limit : entry.remaining_polled_reads - 1;
    }
  }

  io_uring ring_{};
  bool is_created_ = false;
  bool is_enabled_ = false;
  uint64_t iteration_ = 0;
  ReceiveBuffers buffers_;
  PollTable<UringState> table_;
  std::vector<PollToken> changed_entries_;
  std::vector<PollToken> orphaned_requests_;  // Of removed registrations, not yet cancelled.
};

}  // namespace

StatusOr<std::unique_ptr<Poller>> create_uring_poller() {
  auto poller = std::make_unique<UringPoller>();
  RETURN_IF_ERROR(poller->initialize());
  return poller;
}

}  // namespace dyad
