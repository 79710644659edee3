#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <utility>

namespace dyad {

using Status = absl::Status;
using StatusCode = absl::StatusCode;
template <typename T>
using StatusOr = absl::StatusOr<T>;

template <typename... Args>
Status make_error(StatusCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Returns the error for input from a user, a file or a peer that fails validation.
template <typename... Args>
Status make_input_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(StatusCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

inline std::string_view get_message(const Status& status) {
  return {status.message().data(), status.message().size()};
}

}  // namespace dyad

#define RETURN_IF_ERROR(expression)                                     \
  do {                                                                  \
    if (::dyad::Status dyad_status = (expression); !dyad_status.ok()) { \
      return dyad_status;                                               \
    }                                                                   \
  } while (false)

#define DYAD_CONCAT_INNER(left, right) left##right
#define DYAD_CONCAT(left, right) DYAD_CONCAT_INNER(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define ASSIGN_OR_RETURN(target, expression)               \
  auto DYAD_CONCAT(dyad_result_, __LINE__) = (expression); \
  if (!DYAD_CONCAT(dyad_result_, __LINE__).ok()) {         \
    return DYAD_CONCAT(dyad_result_, __LINE__).status();   \
  }                                                        \
  target = *std::move(DYAD_CONCAT(dyad_result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
