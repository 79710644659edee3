// What one I_T nexus sees of the catalog: its logical units, their ALUA states and their unit
// attentions. A volume's LUN is its NSID minus 1.
#pragma once

#include "controller/frontend/common/host_view.h"
#include "controller/frontend/scsi/outcome.h"

namespace dyad::scsi {

// "Transitioning" is never reported, since Linux then waits 1 to 2 s. Commands are held instead.
enum class AccessState : uint8_t { optimized = 0, non_optimized = 1, standby = 2, unavailable = 3 };

constexpr bool is_active(AccessState state) { return state <= AccessState::non_optimized; }

// Returns the state of this controller's port group.
AccessState get_access_state(const Catalog& catalog, const CatalogVolume& volume);

constexpr uint32_t get_port_group_id(Slot slot) { return slot == Slot::a ? 1 : 2; }
// The result is also the iSCSI portal group tag.
constexpr uint32_t get_relative_port_id(Slot slot, size_t port_index) {
  return static_cast<uint32_t>(2 * port_index) + get_port_group_id(slot);
}

class LogicalUnits {
 public:
  LogicalUnits(std::shared_ptr<const CatalogIndex> catalog, const InitiatorId& initiator);

  const HostView& get_view() const { return view_; }
  const CatalogVolume* find_volume(uint32_t lun) const { return view_.find_volume(lun + 1); }
  VolumeGeometry get_geometry(uint32_t lun) const { return view_.get_geometry(lun + 1); }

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
  Outcome take_pending_attention(uint32_t lun);
  void add_unit(uint32_t lun);
  void raise_attention(uint32_t lun, const Outcome& attention);
  void compare_volumes(const CatalogVolume& before, const CatalogVolume& after);

  InitiatorId initiator_;
  HostView view_;
  std::array<uint8_t, max_volume_count> attentions_{};  // By LUN, one bit for each condition.
  std::bitset<max_volume_count> unprobed_luns_;
  bool has_new_inventory_ = false;
};

}  // namespace dyad::scsi
