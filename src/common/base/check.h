#pragma once

namespace dyad {

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace dyad

// Asserts a local invariant, in every build type. Never use it on input from a peer or a user.
#define CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::dyad::fail_check(#condition, __FILE__, __LINE__))
