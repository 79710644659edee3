// What one I_T nexus sees of the catalog: its logical units, their ALUA states and their unit
// attentions.
#pragma once

#include "controller/frontend/common/host_view.h"
#include "controller/frontend/scsi/outcome.h"

namespace dyad::scsi {

// "Transitioning" is never reported, since Linux then waits 1 to 2 s. Commands are held instead.
enum class AccessState : uint8_t { optimized = 0, non_optimized = 1, standby = 2, unavailable = 3 };

constexpr bool is_active(AccessState state) { return state <= AccessState::non_optimized; }

constexpr uint32_t get_port_group_id(Slot slot) { return slot == Slot::a ? 1 : 2; }
// The result is also the iSCSI portal group tag.
constexpr uint32_t get_relative_port_id(Slot slot, size_t port_index) {
  return static_cast<uint32_t>(2 * port_index) + get_port_group_id(slot);
}

constexpr Slot get_port_slot(uint32_t relative_port_id) {
  return relative_port_id % 2 == 1 ? Slot::a : Slot::b;
}

class LogicalUnits {
 public:
  LogicalUnits(std::shared_ptr<const CatalogIndex> catalog, const InitiatorId& initiator);

  const HostView& get_view() const { return view_; }
  const CatalogVolume* find_volume(uint32_t lun) const { return view_.find_volume(get_nsid(lun)); }
  VolumeGeometry get_geometry(uint32_t lun) const { return view_.get_geometry(get_nsid(lun)); }
  // Returns the state of the port group of this nexus.
  AccessState get_access_state(const CatalogVolume& volume) const;

  struct Changes {
    bool has_new_inventory = false;
    bool has_activated_unit = false;
  };
  // Raises the unit attentions for what has changed.
  Changes update_catalog(std::shared_ptr<const CatalogIndex> catalog);

  // Clears and returns the most important unit attention of a mapped LUN, or returns `good`.
  Outcome take_attention(uint32_t lun) {
    return attentions_[lun] == 0 && !has_new_inventory_ ? outcomes::good
                                                        : take_pending_attention(lun);
  }
  void clear_inventory_attention() { has_new_inventory_ = false; }

  // Records that the host has found a mapped LUN ready. Returns true if it was the last one that
  // the host had not tried since the LUN became active.
  bool mark_probed(uint32_t lun) { return unprobed_luns_[lun] && unprobed_luns_.reset(lun).none(); }

 private:
  using NsidTable = std::array<uint16_t, max_volume_count>;  // By LUN. 0: no logical unit.

  NsidTable build_nsid_table() const;
  uint32_t get_nsid(uint32_t lun) const { return lun < nsids_.size() ? nsids_[lun] : 0; }
  Outcome take_pending_attention(uint32_t lun);
  void add_unit(uint32_t lun);
  void raise_attention(uint32_t lun, const Outcome& attention);
  void compare_volumes(uint32_t lun, const CatalogVolume& before, const CatalogVolume& after);

  InitiatorId initiator_;
  HostView view_;
  NsidTable nsids_ = build_nsid_table();
  std::array<uint16_t, max_volume_count> attentions_{};  // By LUN, one bit for each condition.
  std::bitset<max_volume_count> unprobed_luns_;
  bool has_new_inventory_ = false;
};

}  // namespace dyad::scsi
