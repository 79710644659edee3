#pragma once

#include <optional>

#include "controller/frontend/common/catalog_confirmer.h"
#include "controller/frontend/common/liveness.h"
#include "controller/frontend/nvme/log_pages.h"
#include "controller/frontend/nvme/queue.h"

namespace dyad::nvme {

// The event that asks the host for a liveness proof: its next Asynchronous Event Request. Linux and
// SPDK answer this unassigned event type with that request and nothing else. A vendor-specific
// event would also cost Linux a uevent, and a notice a log read.
constexpr uint32_t event_liveness_probe = 0x00FF05;

// An association's admin queue: its properties, keep-alive timer and asynchronous events.
class AdminQueue final : public Queue {
 public:
  AdminQueue(WorkerContext& context, std::unique_ptr<Socket> socket, QueueIdentity identity,
             std::shared_ptr<const CatalogIndex> catalog);

  void update_catalog(std::shared_ptr<const CatalogIndex> catalog);
  void add_challenges(const ChallengeSet& challenges);

 private:
  CommandStatus check_transfer(const Command& command) const override;
  void execute_request(Request& request) override;
  const Catalog& get_catalog() const override { return log_pages_.get_view().get_catalog(); }
  void on_stop() override;

  void answer_request(Request& request);
  // Returns nullopt if the command stays outstanding.
  std::optional<Reply> execute_admin_command(const Command& command, MutableBytes buffer);
  Reply execute_fabrics_command(const Command& command);
  Reply get_property(Property property) const;
  void set_configuration(uint32_t value);

  std::optional<Reply> accept_event_request(uint16_t cid);
  void send_pending_event();
  void check_keep_alive();
  // Returns the delay until the next call.
  Duration probe_for_write_deadline(TimePoint now);
  std::optional<Reply> start_long_poll(const Command& command);
  void complete_long_poll();

  uint32_t configuration_ = 0;  // The property CC.
  Notices notices_;
  LogPages log_pages_;
  LivenessProver prover_;
  CatalogConfirmer confirmer_;
  std::optional<uint16_t> event_request_cid_;
  TimePoint event_time_;  // When the latest event was sent.
  std::unique_ptr<Timer> keep_alive_timer_;
  std::optional<uint16_t> long_poll_cid_;
  std::unique_ptr<Timer> long_poll_timer_;
};

}  // namespace dyad::nvme
