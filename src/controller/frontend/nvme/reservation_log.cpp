#include "controller/frontend/nvme/reservation_log.h"

#include "common/reservations/commands.h"

namespace dyad::nvme {
namespace {

constexpr size_t max_notification_count = 64;
constexpr uint32_t all_notification_types = 0b1110;

}  // namespace

bool ReservationLog::record_change(const CatalogVolume& before, const CatalogVolume& after) {
  const auto event = find_reservation_event(before.reservations, after.reservations, initiator_);
  if (!event || (masks_by_nsid_[after.nsid] >> static_cast<int>(*event) & 1) != 0) {
    return false;
  }
  if (notifications_.size() < max_notification_count) {
    notifications_.push_back({.type = static_cast<uint8_t>(*event), .nsid = after.nsid});
  }
  // A gap in the counts tells the host that notifications were lost.
  notifications_.back().log_page_count = ++notification_count_;
  return true;
}

ReservationNotification ReservationLog::take_notification() {
  if (notifications_.empty()) {
    return {};
  }
  ReservationNotification notification = notifications_.front();
  notifications_.erase(notifications_.begin());
  notification.available_count = static_cast<uint8_t>(notifications_.size());
  return notification;
}

std::optional<Reply> ReservationLog::execute_feature_command(const Command& command,
                                                             const HostView& view) {
  // A select or save field makes the comparison fail, and the command is refused as any other.
  const bool is_mask =
      command.cdw10 == static_cast<uint32_t>(FeatureId::reservation_notification_mask);
  const bool is_persistence =
      command.cdw10 == static_cast<uint32_t>(FeatureId::reservation_persistence);
  if (!(is_mask || is_persistence) || !view.get_catalog().has_feature(Feature::host_reservations)) {
    return std::nullopt;
  }
  const bool is_set = static_cast<AdminOpcode>(command.opcode) == AdminOpcode::set_features;
  if (view.find_volume(command.nsid) == nullptr && !(is_set && command.nsid == broadcast_nsid)) {
    return Reply{.status = CommandStatus::invalid_namespace};
  }
  if (!is_set) {
    return Reply{.result = is_mask ? masks_by_nsid_[command.nsid] : 1};
  }
  if (is_persistence) {
    return Reply{.status = (command.cdw11 & 1) != 0 ? CommandStatus::success
                                                    : CommandStatus::feature_not_changeable};
  }
  for (const CatalogVolume* volume : view.list_volumes()) {
    if (command.nsid == volume->nsid || command.nsid == broadcast_nsid) {
      masks_by_nsid_[volume->nsid] = command.cdw11 & all_notification_types;
    }
  }
  return Reply{};
}

}  // namespace dyad::nvme
