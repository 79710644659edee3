#include "admin/install/node_bundle.h"

#include <absl/strings/escaping.h>

#include "common/config/node_config.h"
#include "common/config/toml_table.h"

namespace dyad::install {
namespace {

// Release 1.3.0 reads only the first. It can install a replacement, but would create no store.
constexpr uint64_t replacement_format_version = 1;
constexpr uint64_t new_array_format_version = 2;

StatusOr<std::string> decode_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    return make_input_error("expected Base64");
  }
  return bytes;
}

}  // namespace

std::string format_node_bundle(const NodeBundle& bundle) {
  std::string text = "# Input for 'dyad node install'. It holds the array secret.\n";
  const auto add_line = [&](std::string_view key, const auto& literal) {
    text += fmt::format("{} = {}\n", key, literal);
  };
  add_line("format_version",
           bundle.initial_config.empty() ? replacement_format_version : new_array_format_version);
  add_line("node", format_toml_string(bundle.node_name));
  add_line("secret", format_toml_string(bundle.secret));
  add_line("enclosure", format_toml_string(to_string(bundle.enclosure_address)));
  add_line("data_directory", format_toml_string(bundle.data_directory));
  add_line("cores", bundle.core_count);
  add_line("drive_size", bundle.drive_bytes);
  if (!bundle.drive_devices.empty()) {  // Release 1.2.0 refuses the key.
    add_line("drive_devices", format_toml_strings(bundle.drive_devices));
  }
  add_line("initial_config", format_toml_string(absl::Base64Escape(bundle.initial_config)));
  add_line("trusted_keys", format_toml_strings(bundle.trusted_key_pems));
  // A required key comes last, so that a truncated file is refused.
  add_line("cache_battery_backed", bundle.cache_battery_backed);
  return text;
}

StatusOr<NodeBundle> load_node_bundle(const std::string& path) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
  file.get_integer("format_version", replacement_format_version, new_array_format_version);
  NodeBundle bundle{
      .node_name = file.get_string("node"),
      .secret = file.get_string("secret"),
      .enclosure_address = file.get_endpoint("enclosure"),
      .data_directory = file.get_path("data_directory"),
      .core_count = static_cast<uint32_t>(file.get_integer("cores", 1, max_core_count)),
      .initial_config = file.get_parsed("initial_config", decode_base64),
      .drive_bytes = file.get_size("drive_size"),
      .drive_devices = file.get_strings("drive_devices"),
      .cache_battery_backed = file.get_bool("cache_battery_backed"),
      .trusted_key_pems = file.get_strings("trusted_keys")};
  RETURN_IF_ERROR(file.validate());
  return bundle;
}

}  // namespace dyad::install
