#include "controller/frontend/scsi/logical_units.h"

#include <algorithm>
#include <utility>

#include "common/reservations/commands.h"

namespace dyad::scsi {
namespace {

// In the order of reporting. A condition's index is its bit.
constexpr std::array unit_attentions{
    outcomes::power_on_or_reset,      outcomes::logical_unit_reset,
    outcomes::access_state_changed,   outcomes::registrations_preempted,
    outcomes::reservations_preempted, outcomes::reservations_released,
    outcomes::capacity_changed,       outcomes::mode_parameters_changed,
    outcomes::soft_threshold_reached};

Outcome to_attention(ReservationEvent event) {
  if (event == ReservationEvent::registration_preempted) {
    return outcomes::registrations_preempted;
  }
  return event == ReservationEvent::reservation_released ? outcomes::reservations_released
                                                         : outcomes::reservations_preempted;
}

// An inactive state fails the host's I/O unless it has another path. Without one, commands are
// forwarded or held.
AccessState compute_access_state(const Catalog& catalog, HostId host_id,
                                 const CatalogVolume& volume) {
  if (volume.path_state == PathState::optimized) {
    return AccessState::optimized;
  }
  const RedirectedHosts& redirected = catalog.redirected_hosts;
  if (volume.path_state == PathState::inaccessible &&
      redirected.unavailable_host_ids.contains(host_id)) {
    return AccessState::unavailable;
  }
  return redirected.standby_host_ids.contains(host_id) ? AccessState::standby
                                                       : AccessState::non_optimized;
}

}  // namespace

LogicalUnits::LogicalUnits(std::shared_ptr<const CatalogIndex> catalog,
                           const InitiatorId& initiator)
    : initiator_(initiator), view_(std::move(catalog), initiator.host_id) {
  for (uint32_t lun = 0; lun < nsids_.size(); ++lun) {
    if (nsids_[lun] != 0) {
      add_unit(lun);
    }
  }
}

AccessState LogicalUnits::get_access_state(const CatalogVolume& volume) const {
  return compute_access_state(view_.get_catalog(), initiator_.host_id, volume);
}

LogicalUnits::NsidTable LogicalUnits::build_nsid_table() const {
  NsidTable nsids{};
  const std::vector<CatalogHost>& hosts = view_.get_catalog().hosts;
  if (const auto host = std::ranges::find(hosts, initiator_.host_id, &CatalogHost::id);
      host != hosts.end()) {
    for (const uint32_t nsid : host->nsids) {
      const auto assigned = host->lun_by_nsid.find(nsid);
      nsids.at(assigned != host->lun_by_nsid.end() ? assigned->second : nsid - 1) =
          static_cast<uint16_t>(nsid);
    }
  }
  return nsids;
}

LogicalUnits::Changes LogicalUnits::update_catalog(std::shared_ptr<const CatalogIndex> catalog) {
  const HostView old_view = std::exchange(view_, HostView(std::move(catalog), initiator_.host_id));
  const NsidTable old_nsids = std::exchange(nsids_, build_nsid_table());
  Changes changes;
  for (uint32_t lun = 0; lun < nsids_.size(); ++lun) {
    if (old_nsids[lun] == 0 && nsids_[lun] == 0) {
      continue;
    }
    const CatalogVolume* before = old_view.find_volume(old_nsids[lun]);
    const CatalogVolume* after = find_volume(lun);
    if (after == nullptr) {
      unprobed_luns_.reset(lun);
      changes.has_new_inventory |= before != nullptr;
      continue;
    }
    if (before == nullptr || before->id != after->id) {
      add_unit(lun);
      changes.has_new_inventory = true;
      continue;
    }
    compare_volumes(lun, *before, *after);
    if (old_view.is_write_protected(*before) != view_.is_write_protected(*after)) {
      raise_attention(lun, outcomes::mode_parameters_changed);
    }
    if (after->is_thin && view_.get_catalog().is_space_low &&
        !old_view.get_catalog().is_space_low) {
      raise_attention(lun, outcomes::soft_threshold_reached);
    }
    const AccessState old_state =
        compute_access_state(old_view.get_catalog(), initiator_.host_id, *before);
    const AccessState new_state = get_access_state(*after);
    if (old_state != new_state) {
      raise_attention(lun, outcomes::access_state_changed);
    }
    if (!is_active(old_state) && is_active(new_state)) {
      unprobed_luns_.set(lun);
      changes.has_activated_unit = true;
    }
  }
  has_new_inventory_ |= changes.has_new_inventory;
  return changes;
}

Outcome LogicalUnits::take_pending_attention(uint32_t lun) {
  uint16_t& bits = attentions_[lun];
  if (bits == 0) {
    clear_inventory_attention();
    return outcomes::luns_changed;
  }
  const int index = std::countr_zero(bits);
  bits &= bits - 1;
  return unit_attentions[index];
}

// This unit attention also makes Linux discard the access state that it remembers for the path.
void LogicalUnits::add_unit(uint32_t lun) {
  attentions_[lun] = 0;
  raise_attention(lun, outcomes::power_on_or_reset);
  unprobed_luns_.set(lun);
}

void LogicalUnits::raise_attention(uint32_t lun, const Outcome& attention) {
  attentions_[lun] |=
      1U << (std::ranges::find(unit_attentions, attention) - unit_attentions.begin());
}

void LogicalUnits::compare_volumes(uint32_t lun, const CatalogVolume& before,
                                   const CatalogVolume& after) {
  if (before.size_bytes != after.size_bytes) {
    raise_attention(lun, outcomes::capacity_changed);
  }
  if (after.reservations.reset_count > before.reservations.reset_count) {
    raise_attention(lun, outcomes::logical_unit_reset);
  }
  if (const auto event =
          find_reservation_event(before.reservations, after.reservations, initiator_)) {
    raise_attention(lun, to_attention(*event));
  }
}

}  // namespace dyad::scsi
