#include "lab/initiator/association.h"

#include "common/base/checksum.h"

namespace dyad::host {
namespace {

constexpr uint16_t admin_entry_count = 32;
constexpr int ticks_per_io_timeout = 25;

}  // namespace

Association::Association(Reactor& reactor, const InitiatorOptions& options, Endpoint portal,
                         std::string_view subsystem_nqn)
    : options_(options),
      reactor_(reactor),
      portal_(std::move(portal)),
      reconnect_timer_(reactor.create_timer([this] { attempt_.emplace(run_attempt()).start(); })),
      tick_timer_(reactor.create_timer([this] { tick(); })) {
  nvme::set_text_field(connect_data_.subnqn, subsystem_nqn, '\0');
  nvme::set_text_field(connect_data_.hostnqn, options.host_nqn, '\0');
  const uint32_t host_id = compute_crc32c(view_bytes(options.host_nqn));
  std::memcpy(connect_data_.hostid.data(), &host_id, sizeof(host_id));
  reconnect_timer_->start({});
}

Task<> Association::run_attempt() {
  queues_.clear();
  connect_data_.cntlid = nvme::dynamic_cntlid;
  keep_alive_time_ = TimePoint::max();
  is_keep_alive_traffic_based_ = false;
  keep_alive_age_.reset();
  tick_timer_->start({});
  co_await connect_queue(admin_entry_count);

  const uint64_t capabilities =
      co_await access_property({.attrib = 1, .offset = nvme::Property::cap});
  max_entry_count_ = (capabilities & 0xFFFF) + 1;
  co_await access_property({.fctype = nvme::FabricsType::property_set,
                            .offset = nvme::Property::cc,
                            .value = nvme::cc_enable | nvme::cc_queue_entry_sizes});
  // CAP.TO counts units of 500 ms. Linux also adds one.
  co_await wait_until_ready(500ms * (static_cast<uint8_t>(capabilities >> 24) + 1));
  if (options_.keep_alive_timeout > Duration()) {
    send_keep_alive();
  }
  co_await use_controller();
}

Task<> Association::wait_until_ready(Duration timeout) {
  const TimePoint deadline = reactor_.get_time() + timeout;
  while ((co_await access_property({.offset = nvme::Property::csts}) & nvme::csts_ready) == 0) {
    if (reactor_.get_time() >= deadline) {
      fail(make_error(StatusCode::kDeadlineExceeded, "CSTS.RDY is still 0 after {} ms",
                      timeout / 1ms));
      co_await std::suspend_always();
    }
    co_await await_callback([&](auto resume) { on_next_tick_ = resume; });
  }
}

Task<> Association::connect_queue(uint16_t entry_count) {
  const auto queue_id = static_cast<uint16_t>(queues_.size());
  initialization_age_ = Duration();
  co_await await_callback([&](auto on_initialized) {
    queues_.push_back(std::make_unique<QueuePair>(reactor_, portal_, options_, on_initialized,
                                                  [this](const Status& cause) { fail(cause); }));
  });
  initialization_age_.reset();

  const nvme::ConnectCommand command{
      .qid = queue_id,
      .sqsize = static_cast<uint16_t>(entry_count - 1),
      .kato_ms = queue_id == 0 ? static_cast<uint32_t>(options_.keep_alive_timeout / 1ms) : 0};
  const auto completion = co_await await_callback<nvme::Completion>([&](auto on_completion) {
    queues_.back()->submit_command(std::bit_cast<nvme::Command>(command),
                                   view_output(connect_data_), true, on_completion);
  });
  if (completion.get_status() != nvme::CommandStatus::success) {
    const bool is_unknown_host =
        completion.get_status() == nvme::CommandStatus::connect_invalid_host;
    fail(make_error(StatusCode::kPermissionDenied, "Connect failed with status {:#x}{}",
                    static_cast<int>(completion.get_status()),
                    is_unknown_host ? ": the target does not know host " + options_.host_nqn : ""));
    co_await std::suspend_always();
  }
  connect_data_.cntlid =
      queue_id == 0 ? static_cast<uint16_t>(completion.result) : connect_data_.cntlid;
}

Task<nvme::Completion> Association::try_admin_command(nvme::Command command, MutableBytes data) {
  co_return co_await await_callback<nvme::Completion>(
      [&](auto on_completion) { queues_[0]->submit_command(command, data, true, on_completion); });
}

Task<uint64_t> Association::run_admin_command(nvme::Command command, MutableBytes data) {
  const nvme::Completion completion = co_await try_admin_command(command, data);
  if (completion.get_status() != nvme::CommandStatus::success) {
    fail(make_error(StatusCode::kUnavailable, "admin command {:#x} failed with status {:#x}",
                    command.opcode, static_cast<int>(completion.get_status())));
    co_await std::suspend_always();
  }
  co_return completion.result;
}

void Association::disconnect() {
  tick_timer_->cancel();
  on_next_tick_ = nullptr;
  is_suspect_ = false;
  for (const auto& queue : queues_) {
    queue->close();
  }
}

void Association::fail(const Status& cause) {
  last_error_ = cause;
  protocol_error_count_ += absl::IsInvalidArgument(cause) ? 1 : 0;
  disconnect();
  handle_failure();
  for (const auto& queue : std::span(queues_).subspan(1)) {
    queue->cancel_commands();
  }
  retry_unsent_requests();
  reconnect_timer_->start(options_.reconnect_delay);
}

// Ages count ticks, so that a stall of this process does not time out replies that it has not read.
void Association::tick() {
  const Duration interval = std::min<Duration>(options_.io_timeout / ticks_per_io_timeout, 100ms);
  tick_timer_->start(interval);
  if (advance_ages(interval)) {
    fail(make_error(StatusCode::kDeadlineExceeded, "a command timed out"));
  } else if (is_suspect_ && fail_if_silent()) {
    return;
  } else if (reactor_.get_time() >= keep_alive_time_) {
    send_due_keep_alive();
  } else if (on_next_tick_) {
    std::exchange(on_next_tick_, nullptr)();
  }
}

bool Association::advance_ages(Duration elapsed) {
  bool has_timed_out =
      initialization_age_ && (*initialization_age_ += elapsed) > options_.admin_timeout;
  has_timed_out |= keep_alive_age_ && (*keep_alive_age_ += elapsed) > options_.keep_alive_timeout;
  for (const auto& queue : queues_) {
    has_timed_out |= queue->advance_age(elapsed) >=
                     (queue == queues_[0] ? options_.admin_timeout : options_.io_timeout);
  }
  return has_timed_out;
}

// The intervals are those of Linux's nvme_keep_alive_work_period.
void Association::schedule_keep_alive() {
  const Duration interval = options_.keep_alive_timeout / (is_keep_alive_traffic_based_ ? 4 : 2);
  keep_alive_time_ = interval > Duration() ? reactor_.get_time() + interval : TimePoint::max();
}

void Association::send_due_keep_alive() {
  bool has_completion = false;
  for (const auto& queue : queues_) {
    has_completion |= queue->take_completion_flag();
  }
  if (is_keep_alive_traffic_based_ && has_completion && !is_suspect_) {
    schedule_keep_alive();
    return;
  }
  keep_alive_age_ = keep_alive_age_.value_or(Duration());
  send_keep_alive([this, is_probe = is_suspect_](const nvme::Completion&) {
    is_suspect_ &= !is_probe;
    keep_alive_age_.reset();
    queues_[0]->take_completion_flag();  // A Keep Alive does not count as traffic.
  });
}

// The Keep Alive waits for the next tick, so that it adds no work to a handover.
void Association::suspect_controller() {
  is_suspect_ = true;
  keep_alive_time_ = reactor_.get_time();
  fail_if_silent();
}

bool Association::fail_if_silent() {
  const bool is_silent = std::ranges::any_of(std::span(queues_).subspan(1), [&](const auto& queue) {
    return queue->get_silence() >= options_.io_timeout / 4;
  });
  if (is_silent) {
    fail(make_error(StatusCode::kDeadlineExceeded,
                    "it is silent, and another path has become optimized"));
  }
  return is_silent;
}

void Association::send_keep_alive(QueuePair::OnCompletion on_completion) {
  schedule_keep_alive();
  queues_[0]->submit_command({.opcode = static_cast<uint8_t>(nvme::AdminOpcode::keep_alive)}, {},
                             true, std::move(on_completion));
}

}  // namespace dyad::host
