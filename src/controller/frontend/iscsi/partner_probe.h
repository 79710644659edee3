#pragma once

#include <list>

#include "controller/frontend/common/catalog.h"
#include "controller/frontend/iscsi/login.h"

namespace dyad::iscsi {

// Lets an isolated last controller find out, through the hosts' network, that its partner has
// booted since. It logs in at the partner's portals under a name that no host has. A controller
// refuses such a login for good only once it has confirmed its configuration (safety rule 15), so
// an isolated one never does. That includes this one, at an address that it has adopted.
class PartnerProbe {
 public:
  PartnerProbe(Reactor& reactor, Slot partner_slot, Callback<void()> on_found);

  // Probes for as long as the catalog has is_last_controller.
  void update_catalog(std::shared_ptr<const Catalog> catalog);
  // It stays true until the isolation ends.
  bool has_found_partner() const { return has_found_partner_; }

 private:
  struct Attempt final : StreamHandler {
    explicit Attempt(PartnerProbe& owner) : probe(owner) {}
    size_t on_receive(Bytes input) override;
    void on_close(const Status& /*cause*/) override { stream.reset(); }

    PartnerProbe& probe;
    std::unique_ptr<Stream> stream;
  };

  void start_attempts();
  void note_serving_partner();

  Reactor& reactor_;
  const Slot partner_slot_;
  Callback<void()> on_found_;
  const std::unique_ptr<Timer> attempt_timer_;
  std::shared_ptr<const Catalog> catalog_;
  std::list<Attempt> attempts_;  // One for each portal.
  bool has_found_partner_ = false;
};

}  // namespace dyad::iscsi
