#pragma once

#include <list>
#include <vector>

#include "common/base/ids.h"
#include "common/io/reactor.h"
#include "common/protocol/array_config.pb.h"

namespace dyad {

// Keeps an address that cannot be bound from stopping the rest of the controller. It decorates the
// control reactor: listen() always succeeds, and its listener opens once the address can be bound.
// It must outlive its listeners and retries.
class ListenRetrier final : public Reactor {
 public:
  explicit ListenRetrier(Reactor& reactor) : reactor_(reactor) {}

  // Sees each accepted connection before its listener's callback does.
  Callback<void(const Socket&)> on_connection = [](const Socket&) {};

  // Calls `try_listen` now, and then periodically until it succeeds or the retry is destroyed.
  class Retry {
   public:
    Retry(ListenRetrier& retrier, Callback<Status()> try_listen);
    Retry(const Retry&) = delete;
    Retry& operator=(const Retry&) = delete;
    ~Retry() { retrier_.results_.erase(result_); }

   private:
    void run_attempt();

    ListenRetrier& retrier_;
    Callback<Status()> try_listen_;
    std::list<Status>::iterator result_;
    std::unique_ptr<Timer> timer_;
  };

  // Returns the latest error of each retry that has not succeeded.
  std::vector<std::string> list_errors() const;

  StatusOr<std::unique_ptr<Listener>> listen(
      const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) override;

  TimePoint get_time() const override { return reactor_.get_time(); }
  void fill_random(MutableBytes output) override { reactor_.fill_random(output); }
  void post(Job& job) override { reactor_.post(job); }
  void post(Callback<void()> callback) override { reactor_.post(std::move(callback)); }
  std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry) override {
    return reactor_.create_timer(std::move(on_expiry));
  }
  std::unique_ptr<DeferredCall> create_deferred_call(Callback<void()> callback) override {
    return reactor_.create_deferred_call(std::move(callback));
  }
  std::unique_ptr<Stream> connect(const Endpoint& endpoint, StreamHandler& handler) override {
    return reactor_.connect(endpoint, handler);
  }
  std::unique_ptr<Stream> adopt(std::unique_ptr<Socket> socket, StreamHandler& handler) override {
    return reactor_.adopt(std::move(socket), handler);
  }

 private:
  Reactor& reactor_;
  std::list<Status> results_;  // One for each Retry.
};

// Fails unless this machine can bind the management address or a portal of `slot`. Otherwise it is
// probably a replaced machine or a second process, which must not take the slot's volumes.
Status check_slot_addresses(const wire::ArrayConfig& config, Slot slot);

}  // namespace dyad
