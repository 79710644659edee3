#include "controller/listen_retrier.h"

#include "common/base/log.h"
#include "common/config/array_config.h"
#include "common/io/tcp_socket.h"

namespace dyad {
namespace {

constexpr Duration retry_delay = 250ms;

using AcceptCallback = Callback<void(std::unique_ptr<Socket>)>;

class RetryingListener final : public Listener {
 public:
  RetryingListener(ListenRetrier& retrier, Reactor& reactor, Endpoint endpoint,
                   AcceptCallback on_accept)
      : endpoint_(std::move(endpoint)),
        on_accept_(std::make_shared<AcceptCallback>(std::move(on_accept))),
        retry_(retrier, [this, &reactor] { return try_listen(reactor); }) {}

  Endpoint get_endpoint() const override {
    return listener_ ? listener_->get_endpoint() : endpoint_;
  }

 private:
  Status try_listen(Reactor& reactor) {
    // The callback may destroy this object, so the listener shares it.
    auto forward_socket = [on_accept = on_accept_](std::unique_ptr<Socket> socket) {
      (*on_accept)(std::move(socket));
    };
    ASSIGN_OR_RETURN(listener_, reactor.listen(endpoint_, std::move(forward_socket)));
    return {};
  }

  const Endpoint endpoint_;
  const std::shared_ptr<AcceptCallback> on_accept_;
  std::unique_ptr<Listener> listener_;
  ListenRetrier::Retry retry_;
};

}  // namespace

ListenRetrier::Retry::Retry(ListenRetrier& retrier, Callback<Status()> try_listen)
    : retrier_(retrier),
      try_listen_(std::move(try_listen)),
      result_(retrier.results_.emplace(retrier.results_.end())) {
  run_attempt();
}

void ListenRetrier::Retry::run_attempt() {
  const Status previous_result = std::exchange(*result_, try_listen_());
  if (result_->ok()) {
    if (!previous_result.ok()) {
      log_info("resolved: {}", get_message(previous_result));
    }
    return;
  }
  if (*result_ != previous_result) {
    log_error("{}; retrying", get_message(*result_));
  }
  if (timer_ == nullptr) {
    timer_ = retrier_.create_timer([this] { run_attempt(); });
  }
  timer_->start(retry_delay);
}

std::vector<std::string> ListenRetrier::list_errors() const {
  std::vector<std::string> errors;
  for (const Status& result : results_) {
    if (!result.ok()) {
      errors.emplace_back(get_message(result));
    }
  }
  return errors;
}

StatusOr<std::unique_ptr<Listener>> ListenRetrier::listen(const Endpoint& endpoint,
                                                          AcceptCallback on_accept) {
  return std::make_unique<RetryingListener>(
      *this, reactor_, endpoint,
      [this, on_accept = std::move(on_accept)](std::unique_ptr<Socket> socket) mutable {
        on_connection(*socket);
        on_accept(std::move(socket));
      });
}

Status check_slot_addresses(const wire::ArrayConfig& config, Slot slot) {
  const wire::SlotConfig& slot_config = get_slot_config(config, slot);
  const auto check_port = [](const wire::PortConfig& port) {
    return check_bindable(*parse_endpoint(port.listen_address()));
  };
  const auto is_bindable = [&](const wire::PortConfig& port) { return check_port(port).ok(); };
  const Status status = check_port(slot_config.management_port());
  if (status.ok() || std::ranges::any_of(slot_config.nvme_ports(), is_bindable) ||
      std::ranges::any_of(slot_config.iscsi_ports(), is_bindable)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "this machine can use none of the addresses of controller {}: {}",
                    to_string(slot), get_message(status));
}

}  // namespace dyad
