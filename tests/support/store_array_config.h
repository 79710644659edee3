// A small configuration of format level 4, for tests of the control plane.
#pragma once

#include "common/base/check.h"
#include "common/base/fast_random.h"
#include "common/config/volume_edits.h"

namespace dyad {

// Its 64 regions have 1 MiB of each drive, and the root extents take one more.
constexpr uint64_t test_store_drive_bytes = 65 * mib;

inline StoreSpec make_test_store_spec() {
  return {.drive_bytes = test_store_drive_bytes,
          .geometry = StoreGeometry{.unit_bytes = 64 * kib,
                                    .max_fragment_bytes = 64 * kib,
                                    .region_unit_count = 16,
                                    .root_slot_bytes = 32 * kib}};
}

// A RandomSource with a seeded sequence.
class SeededBytes {
 public:
  explicit SeededBytes(uint64_t seed = 1) : random_(seed) {}

  void operator()(MutableBytes output) const {
    std::ranges::generate(output, [&] { return static_cast<std::byte>(random_.draw_bits()); });
  }

 private:
  mutable FastRandom random_;
};

// Returns a configuration of level 3, with two shards and no volume.
inline wire::ArrayConfig make_test_array_config() {
  const PortSpec port{.listen = {"127.0.0.1", 1}};
  const SlotSpec slot{{port}, port, port, port};
  return build_initial_config({.cache_bytes = mib, .shard_count = 2, .slots = {slot, slot}},
                              SeededBytes())
      .value();
}

// Adds volumes of 1 MiB, named "vol" and a number that follows the last volume ID.
inline void add_test_volumes(wire::ArrayConfig& config, uint32_t volume_count) {
  for (uint32_t index = 0; index < volume_count; ++index) {
    const uint32_t number = config.last_volume_id() + 1;
    const VolumeSpec spec{.name = fmt::format("vol{}", number), .size_bytes = mib};
    CHECK(create_volume(config, test_store_drive_bytes, spec, SeededBytes(number)).ok());
  }
}

inline wire::ArrayConfig make_test_store_config(uint32_t volume_count) {
  wire::ArrayConfig config = make_test_array_config();
  CHECK(create_store(config, make_test_store_spec()).ok());
  add_test_volumes(config, volume_count);
  return config;
}

}  // namespace dyad
