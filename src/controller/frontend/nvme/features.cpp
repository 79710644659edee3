#include "controller/frontend/nvme/features.h"

#include "controller/frontend/nvme/target_limits.h"

namespace dyad::nvme {
namespace {

constexpr uint32_t select_mask = 7U << 8;  // Get Features, cdw10.
constexpr uint32_t save_flag = 1U << 31;   // Set Features, cdw10.

FeatureId get_feature_id(const Command& command) {
  return static_cast<FeatureId>(command.cdw10 & 0xFF);
}

// These features have no meaning for a volume. Their value is always 0.
bool is_constant(FeatureId id) {
  return id == FeatureId::arbitration || id == FeatureId::power_management ||
         id == FeatureId::temperature_threshold || id == FeatureId::error_recovery ||
         id == FeatureId::volatile_write_cache || id == FeatureId::write_atomicity;
}

Reply report_queue_count(const Association& association) {
  const uint32_t granted_count = association.granted_io_queue_count;
  const uint32_t last_index = (granted_count == 0 ? max_io_queue_count : granted_count) - 1;
  return {.result = last_index << 16 | last_index};
}

Reply set_queue_count(uint32_t value, Association& association, TimePoint now) {
  const uint32_t last_submission_index = value & 0xFFFF;
  if (last_submission_index == 0xFFFF || value >> 16 == 0xFFFF) {
    return {.status = CommandStatus::invalid_field};
  }
  association.granted_io_queue_count = std::min(last_submission_index + 1, max_io_queue_count);
  association.renew_deadline_for_setup(now);
  return report_queue_count(association);
}

Reply report_keep_alive_timeout(const Association& association) {
  return {.result = static_cast<uint64_t>(association.keep_alive_timeout.load() / 1ms)};
}

}  // namespace

Reply execute_get_features(const Command& command, const Association& association,
                           const Notices& notices, MutableBytes buffer) {
  if ((command.cdw10 & select_mask) != 0) {
    return {.status = CommandStatus::invalid_field};
  }
  switch (const FeatureId id = get_feature_id(command)) {
    case FeatureId::queue_count:
      return report_queue_count(association);
    case FeatureId::async_event_configuration:
      return {.result = notices.get_enabled()};
    case FeatureId::keep_alive_timer:
      return report_keep_alive_timeout(association);
    case FeatureId::host_identifier:
      return (command.cdw11 & 1) != 0 && buffer.size() == sizeof(Uuid)
                 ? reply_with_data(view_struct(association.host_identifier), buffer)
                 : Reply{.status = CommandStatus::invalid_field};
    default:
      return {.status = is_constant(id) ? CommandStatus::success : CommandStatus::invalid_field};
  }
}

Reply execute_set_features(const Command& command, Association& association, Notices& notices,
                           TimePoint now) {
  if ((command.cdw10 & save_flag) != 0) {
    return {.status = CommandStatus::feature_not_saveable};
  }
  const uint32_t value = command.cdw11;
  switch (const FeatureId id = get_feature_id(command)) {
    case FeatureId::queue_count:
      return set_queue_count(value, association, now);
    case FeatureId::async_event_configuration:
      notices.set_enabled(value);
      if (value != 0) {
        association.can_prove_liveness = true;
      }
      return {};
    case FeatureId::keep_alive_timer:
      association.keep_alive_timeout = std::chrono::milliseconds(value);
      association.renew_deadline(now);
      return report_keep_alive_timeout(association);
    case FeatureId::host_identifier:
      return {.status = CommandStatus::command_sequence_error};  // Connect has set it.
    default:
      if (!is_constant(id)) {
        return {.status = CommandStatus::invalid_field};
      }
      return {.status =
                  value == 0 ? CommandStatus::success : CommandStatus::feature_not_changeable};
  }
}

}  // namespace dyad::nvme
