// Checks of single fields of a stored configuration. Each error names the field and its value.
#pragma once

#include <set>

#include "common/base/status.h"

namespace dyad {

inline Status add_context(std::string_view context, const Status& status) {
  return status.ok() ? status : make_input_error("{}: {}", context, get_message(status));
}

inline Status check_range(std::string_view field, uint64_t value, uint64_t min, uint64_t max) {
  if (value < min || value > max) {
    return make_input_error("{}={} is outside the range {} to {}", field, value, min, max);
  }
  return {};
}

inline Status check_multiple(std::string_view field, uint64_t value, uint64_t divisor) {
  if (value % divisor != 0) {
    return make_input_error("{}={} is not a multiple of {}", field, value, divisor);
  }
  return {};
}

template <typename T>
Status insert_unique(std::string_view field, const T& value, std::set<T>& values) {
  return values.insert(value).second ? Status() : make_input_error("duplicate {}={}", field, value);
}

}  // namespace dyad
