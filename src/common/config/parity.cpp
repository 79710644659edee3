#include "common/config/parity.h"

#include "common/config/store_config.h"

namespace dyad {

StatusOr<uint32_t> parse_parity_count(std::string_view text) {
  for (const uint32_t count : {0U, max_parity_count}) {
    if (text == std::to_string(count)) {
      return count;
    }
  }
  return make_input_error("invalid parity '{}': expected 0 or {}", text, max_parity_count);
}

uint32_t read_parity_count(const TomlTable& table, uint32_t default_count) {
  const StatusOr<uint32_t> count = parse_parity_count(
      std::to_string(table.get_integer("parity", 0, max_parity_count, default_count)));
  if (!count.ok()) {
    table.reject_value("parity", get_message(count.status()));
  }
  return count.value_or(default_count);
}

uint32_t get_parity_count(const wire::ArrayConfig& config) {
  if (config.has_store()) {
    return config.store().geometry().parity_count();
  }
  return config.no_parity() ? 0 : max_parity_count;
}

Status set_parity_count(wire::ArrayConfig& config, uint64_t parity_count) {
  RETURN_IF_ERROR(parse_parity_count(std::to_string(parity_count)).status());
  if (config.has_store() && parity_count != get_parity_count(config)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the pool has parity {}, which was fixed when it got format level 4",
                      get_parity_count(config));
  }
  config.set_no_parity(parity_count == 0);
  return {};
}

Status check_parity_possible(uint32_t parity_count, size_t device_count) {
  if (parity_count == 0 || device_count >= min_parity_device_count) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "parity needs {} devices, and the enclosure has {}: if they protect the data "
                    "themselves, as a RAID volume does, set parity = 0 in the file of a new array, "
                    "or run 'dyad pool set --parity 0'",
                    min_parity_device_count, device_count);
}

}  // namespace dyad
