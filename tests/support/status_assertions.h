#pragma once

#include <gtest/gtest.h>

#include "common/base/status.h"

namespace dyad {

inline ::testing::AssertionResult check_ok(const Status& status) {
  return status.ok() ? ::testing::AssertionSuccess()
                     : ::testing::AssertionFailure() << status.ToString();
}

template <typename T>
::testing::AssertionResult check_ok(const StatusOr<T>& result) {
  return check_ok(result.status());
}

inline ::testing::AssertionResult check_error(const Status& status, std::string_view text) {
  if (!status.ok() && get_message(status).find(text) != std::string_view::npos) {
    return ::testing::AssertionSuccess();
  }
  return ::testing::AssertionFailure() << "expected an error with \"" << text << "\": " << status;
}

}  // namespace dyad

// These take a Status or a StatusOr.
#define ASSERT_OK(expression) ASSERT_TRUE(::dyad::check_ok(expression))
#define EXPECT_OK(expression) EXPECT_TRUE(::dyad::check_ok(expression))

// Expects a Status whose message contains `text`.
#define EXPECT_ERROR(status, text) EXPECT_TRUE(::dyad::check_error(status, text))

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define ASSERT_OK_AND_ASSIGN(target, expression)           \
  auto DYAD_CONCAT(dyad_result_, __LINE__) = (expression); \
  ASSERT_OK(DYAD_CONCAT(dyad_result_, __LINE__));          \
  target = *std::move(DYAD_CONCAT(dyad_result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
