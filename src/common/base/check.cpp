#include "common/base/check.h"

#include <cstdlib>

#include "common/base/log.h"

namespace dyad {

#ifdef DYAD_HAS_SANITIZER
bool are_debug_checks_enabled = true;
#else
bool are_debug_checks_enabled = false;
#endif

void fail_check(const char* condition, const char* file, int line) {
  log_error("{}:{}: check failed: {}", file, line, condition);
  std::abort();
}

void fail_check(const char* condition, const char* file, int line, fmt::format_args operands) {
  fail_check((condition + fmt::vformat(" ({} vs. {})", operands)).c_str(), file, line);
}

}  // namespace dyad
