#include "common/base/check.h"

#include <cstdlib>

#include "common/base/log.h"

namespace dyad {

void fail_check(const char* condition, const char* file, int line) {
  log_error("{}:{}: check failed: {}", file, line, condition);
  std::abort();
}

}  // namespace dyad
