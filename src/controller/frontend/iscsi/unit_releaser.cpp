#include "controller/frontend/iscsi/unit_releaser.h"

#include <algorithm>

namespace dyad::iscsi {
namespace {

constexpr Duration release_retry_delay = 100ms;

}  // namespace

UnitReleaser::UnitReleaser(const FrontEndOptions& options,
                           Callback<bool(AssociationId)> has_session)
    : options_(options),
      has_session_(std::move(has_session)),
      retry_timer_(options.control_reactor->create_timer([this] { release_lost_units(); })) {}

void UnitReleaser::update_catalog(std::shared_ptr<const Catalog> catalog) {
  catalog_ = std::move(catalog);
  if (!retry_timer_->is_pending()) {
    release_lost_units();
  }
}

void UnitReleaser::release_lost_units(Callback<void()> on_done) {
  if (on_done) {
    waiters_.push_back(std::move(on_done));
  }
  for (const CatalogVolume& volume : catalog_->volumes) {
    const std::optional<UnitReservation>& reservation = volume.reservations.unit_reservation;
    if (reservation && is_lost(volume, *reservation) &&
        releasing_volume_ids_.insert(volume.id).second) {
      options_.catalog_source->release_unit(volume.id, *reservation, [this, id = volume.id] {
        releasing_volume_ids_.erase(id);
        retry_timer_->start(release_retry_delay);
        notify_waiters();
      });
    }
  }
  notify_waiters();
}

void UnitReleaser::notify_waiters() {
  if (releasing_volume_ids_.empty()) {
    for (Callback<void()>& waiter : std::exchange(waiters_, {})) {
      waiter();
    }
  }
}

bool UnitReleaser::is_lost(const CatalogVolume& volume, const UnitReservation& reservation) {
  const auto host = std::ranges::find(catalog_->hosts, reservation.host_id, &CatalogHost::id);
  return host == catalog_->hosts.end() || !std::ranges::binary_search(host->nsids, volume.nsid) ||
         (reservation.boot_id == options_.boot_id && !has_session_(reservation.association_id));
}

}  // namespace dyad::iscsi
