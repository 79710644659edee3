#include "lab/scenario/fault_model.h"

#include <algorithm>

#include "lab/array/links.h"

namespace dyad::scenario {

using lab::FaultKind;

bool FaultModel::apply_fault(const lab::Fault& fault) {
  if (fault.kind == FaultKind::cut) {
    return cut_links_.insert(fault.link_name).second;
  }
  if (fault.kind == FaultKind::limit) {
    return true;
  }
  if (fault.kind == FaultKind::heal) {
    cut_links_.clear();
  }
  if (fault.has_drive_target()) {
    return fault.kind != FaultKind::repair_drive;
  }
  if (fault.kind == FaultKind::copy_drives && is_enclosure_killed_) {
    return false;
  }
  bool is_failure = false;
  for (const lab::Node node : fault.nodes) {
    if (node == lab::Node::enclosure) {
      is_enclosure_killed_ = fault.kind == FaultKind::kill;
    }
    is_failure |= fault.kind != FaultKind::resume && is_responsive(node);
    if (fault.stops_nodes()) {
      stopped_nodes_.insert(node);
    } else {
      stopped_nodes_.erase(node);
    }
    if (fault.destroys_caches()) {
      blank_nodes_.insert(node);
    }
  }
  return is_failure;
}

void FaultModel::record_redundancy() { blank_nodes_.clear(); }

bool FaultModel::is_responsive(lab::Node node) const { return !stopped_nodes_.contains(node); }

bool FaultModel::reaches_enclosure(Slot slot) const {
  return is_responsive(lab::to_node(slot)) && is_responsive(lab::Node::enclosure) &&
         !cut_links_.contains(lab::get_enclosure_link_name(slot));
}

bool FaultModel::is_service_required() const {
  return std::ranges::any_of(all_slots, [&](Slot slot) {
    return reaches_enclosure(slot) && !blank_nodes_.contains(lab::to_node(slot)) &&
           !cut_links_.contains(lab::get_host_link_name(slot));
  });
}

}  // namespace dyad::scenario
