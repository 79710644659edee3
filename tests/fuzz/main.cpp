// libFuzzer's entry points. DYAD_FUZZ_TARGET selects the target; without it, they are listed.
#include <fmt/core.h>

#include <cstdlib>

#include "fuzz/targets.h"

namespace {

const dyad::fuzz::Target* selected_target = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, concurrency-mt-unsafe)
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* name = std::getenv("DYAD_FUZZ_TARGET");
  for (const dyad::fuzz::Target& target : dyad::fuzz::all_targets) {
    if (name == nullptr) {
      fmt::print("{}\n", target.name);
    } else if (target.name == name) {
      selected_target = &target;
      return 0;
    }
  }
  if (name != nullptr) {
    fmt::print(stderr, "DYAD_FUZZ_TARGET={} is not a target\n", name);
  }
  std::exit(name == nullptr ? EXIT_SUCCESS : EXIT_FAILURE);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  dyad::fuzz::Input input(std::as_bytes(std::span(data, size)));
  selected_target->run(input);
  return 0;
}
// NOLINTEND(readability-identifier-naming, concurrency-mt-unsafe)
