#include "common/base/check.h"
#include "controller/store/destage/applied_volumes.h"
#include "controller/store/map_format/map_records.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {

bool fuzz_applied_volumes(Input& input) {
  AppliedVolumes volumes;
  for (uint32_t count = input.take_index(8); count > 0; --count) {
    const VolumeId id = 1 + input.take_index(100);
    volumes[id] = {input.mutate_number(id), input.take_value<Epoch>(), input.take_value<Lsn>(),
                   input.mutate_number(id), input.mutate_number(first_version_id)};
  }
  const std::string section = input.mutate_message(encode_applied_volumes(volumes));
  const StatusOr<AppliedVolumes> decoded = decode_applied_volumes(view_bytes(section));
  CHECK(input.get_mutation_count() > 0 || (decoded.ok() && *decoded == volumes));
  if (!decoded.ok()) {
    return false;
  }
  CHECK(section.empty() || get_applied_volumes_bytes(decoded->size()) == section.size());
  for (const auto& [id, volume] : *decoded) {
    CHECK(id == volume.volume_id && volume.family_id <= max_family_id && volume.version_id > 0);
  }
  return true;
}

}  // namespace dyad::fuzz
