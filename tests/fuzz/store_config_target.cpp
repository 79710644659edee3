// A stored configuration of format level 4 that passes validation stays valid through each edit.
#include "common/config/schedule_edits.h"
#include "common/config/stored_config.h"
#include "common/config/volume_deletion.h"
#include "fuzz/targets.h"
#include "support/store_array_config.h"

namespace dyad::fuzz {
namespace {

Status apply_random_edit(Input& input, wire::ArrayConfig& config) {
  const std::string name = fmt::format("vol{}", input.take_index(8));
  const uint64_t size_bytes = mib << input.take_index(12);
  switch (input.take_index(8)) {
    case 0:
      return create_volume(config, test_store_drive_bytes, {.name = name, .size_bytes = size_bytes},
                           SeededBytes());
    case 1:
      return resize_volume(config, test_store_drive_bytes, name, size_bytes);
    case 2:
      return move_volume(config, name, to_slot(input.take_index(2)));
    case 3:
      return delete_volume(config, name, /*force=*/true);
    case 4:
      return retain_volume(config, name, /*force=*/true, 0);
    case 5:
      return undelete_volume(config, name, "");
    case 6:
      return create_schedule(config, {name, {name}, 1 + input.take_index(4), 60});
    default:
      return set_overcommitment(config, input.take_bool());
  }
}

}  // namespace

bool fuzz_store_config(Input& input) {
  std::string value = encode_stored_config(make_test_store_config(input.take_index(6)));
  for (uint32_t count = input.take_index(32); count > 0; --count) {
    input.mutate_bytes(std::as_writable_bytes(std::span(value)));
  }
  StatusOr<wire::ArrayConfig> config = decode_stored_config(input.mutate_message(value));
  if (!config.ok() || !validate_array_config(*config, test_store_drive_bytes).ok()) {
    return false;
  }
  for (uint32_t count = input.take_index(16); count > 0; --count) {
    const std::string before = config->SerializeAsString();
    CHECK(apply_random_edit(input, *config).ok() || config->SerializeAsString() == before);
    CHECK(validate_array_config(*config, test_store_drive_bytes).ok());
  }
  return true;
}

}  // namespace dyad::fuzz
