// The entry point of every GoogleTest program.
#include <gmock/gmock.h>

#include "common/base/check.h"

int main(int argc, char** argv) {
  dyad::are_debug_checks_enabled = true;
  testing::InitGoogleMock(&argc, argv);
  const int exit_code = RUN_ALL_TESTS();
  if (testing::UnitTest::GetInstance()->skipped_test_count() > 0 &&
      std::getenv("DYAD_FORBID_SKIPS") != nullptr) {
    fmt::print("DYAD_FORBID_SKIPS is set, and a test was skipped\n");
    return 1;
  }
  return exit_code;
}
