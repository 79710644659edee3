// Assertions of local invariants. Never use them on input from a peer, a file or a user.
//
// CHECK always runs. DCHECK runs in the simulator, the fuzzers, the unit tests and sanitizer
// builds. Prefer DCHECK: a wrong CHECK would stop both controllers in turn.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <type_traits>

namespace dyad {

// A run-time switch, so that the simulator links the same objects as the firmware. Set it before
// any other thread starts.
extern bool are_debug_checks_enabled;

[[noreturn]] void fail_check(const char* condition, const char* file, int line);
[[noreturn]] void fail_check(const char* condition, const char* file, int line,
                             fmt::format_args operands);

template <typename Operand>
auto make_printable(const Operand& operand) {
  if constexpr (std::is_enum_v<Operand>) {
    return static_cast<int64_t>(operand);
  } else if constexpr (std::is_pointer_v<Operand>) {
    return static_cast<const void*>(operand);
  } else if constexpr (requires { operand.time_since_epoch(); }) {
    return make_printable(operand.time_since_epoch());
  } else if constexpr (std::is_convertible_v<Operand, std::chrono::nanoseconds>) {
    return fmt::format("{}ns", std::chrono::nanoseconds(operand).count());
  } else {
    return operand;
  }
}

template <typename Left, typename Right>
[[noreturn, gnu::cold, gnu::noinline]] void fail_comparison(const char* condition, const char* file,
                                                            int line, const Left& left,
                                                            const Right& right) {
  const auto printable_left = make_printable(left);
  const auto printable_right = make_printable(right);
  fail_check(condition, file, line, fmt::make_format_args(printable_left, printable_right));
}

}  // namespace dyad

#define CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::dyad::fail_check(#condition, __FILE__, __LINE__))

// A failure evaluates the operands again to print them, so they must have no side effect.
#define DYAD_CHECK_COMPARISON(left, relation, right)                                         \
  (__builtin_expect((left)relation(right), 1)                                                \
       ? void()                                                                              \
       : ::dyad::fail_comparison(#left " " #relation " " #right, __FILE__, __LINE__, (left), \
                                 (right)))

#define CHECK_EQ(left, right) DYAD_CHECK_COMPARISON(left, ==, right)
#define CHECK_NE(left, right) DYAD_CHECK_COMPARISON(left, !=, right)
#define CHECK_LT(left, right) DYAD_CHECK_COMPARISON(left, <, right)
#define CHECK_LE(left, right) DYAD_CHECK_COMPARISON(left, <=, right)
#define CHECK_GT(left, right) DYAD_CHECK_COMPARISON(left, >, right)
#define CHECK_GE(left, right) DYAD_CHECK_COMPARISON(left, >=, right)

// Evaluates a void expression, such as a call of check_invariants, in the debug tier only.
#define DEBUG_ONLY(expression) \
  (__builtin_expect(::dyad::are_debug_checks_enabled, 0) ? (expression) : void())

#define DCHECK(condition) DEBUG_ONLY(CHECK(condition))
#define DCHECK_EQ(left, right) DEBUG_ONLY(CHECK_EQ(left, right))
#define DCHECK_NE(left, right) DEBUG_ONLY(CHECK_NE(left, right))
#define DCHECK_LT(left, right) DEBUG_ONLY(CHECK_LT(left, right))
#define DCHECK_LE(left, right) DEBUG_ONLY(CHECK_LE(left, right))
#define DCHECK_GT(left, right) DEBUG_ONLY(CHECK_GT(left, right))
#define DCHECK_GE(left, right) DEBUG_ONLY(CHECK_GE(left, right))
