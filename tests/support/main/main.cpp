// The entry point of every GoogleTest program.
#include <gmock/gmock.h>

#include "common/base/check.h"

int main(int argc, char** argv) {
  dyad::are_debug_checks_enabled = true;
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
