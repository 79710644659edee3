#include "common/base/check.h"
#include "controller/store/rebuild/maintenance_state.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {

bool fuzz_maintenance_section(Input& input) {
  MaintenanceSection section{.scrub = {.number = input.take_value<uint32_t>(),
                                       .next_id = input.take_value<SegmentId>(),
                                       .verified_bytes = input.take_value<uint64_t>()}};
  for (uint32_t count = input.take_index(8); count > 0; --count) {
    const VolumeId id = 1 + input.take_index(100);
    section.losses[id] = {input.mutate_number(id), input.mutate_number<uint8_t>(1),
                          input.mutate_number<uint8_t>(id % 2)};
  }
  const std::string encoded = input.mutate_message(encode_maintenance_section(section));
  const StatusOr<MaintenanceSection> decoded = decode_maintenance_section(view_bytes(encoded));
  CHECK(input.get_mutation_count() > 0 || (decoded.ok() && *decoded == section));
  if (!decoded.ok()) {
    return false;
  }
  const std::string encoded_again = encode_maintenance_section(*decoded);
  CHECK(decode_maintenance_section(view_bytes(encoded_again)).value() == *decoded);
  return true;
}

}  // namespace dyad::fuzz
