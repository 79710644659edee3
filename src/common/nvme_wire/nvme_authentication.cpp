#include "common/nvme_wire/nvme_authentication.h"

#include <absl/strings/escaping.h>

#include "common/base/crc32.h"

namespace dyad::nvme {

StatusOr<DhchapSecret> parse_dhchap_secret(std::string_view text) {
  constexpr std::string_view prefix = "DHHC-1:0";
  const std::string_view rest = text.starts_with(prefix) ? text.substr(prefix.size()) : "";
  std::string decoded;
  if (rest.size() < 3 || rest[0] < '0' || rest[0] > '3' || rest[1] != ':' || rest.back() != ':' ||
      !absl::Base64Unescape(std::string(rest.substr(2, rest.size() - 3)), &decoded)) {
    return make_input_error("expected the form DHHC-1:0N:BASE64: of 'nvme gen-dhchap-key'");
  }
  const std::string key = decoded.substr(0, subtract_saturating(decoded.size(), sizeof(uint32_t)));
  if (key.size() != 32 && key.size() != 48 && key.size() != 64) {
    return make_input_error("the key has {} bytes, not 32, 48 or 64", key.size());
  }
  if (!decoded.ends_with(view_text(view_struct(compute_crc32(view_bytes(key)))))) {
    return make_input_error("the key does not match its CRC-32");
  }
  return DhchapSecret{.transformation = static_cast<HashId>(rest[0] - '0'), .key = key};
}

std::string format_dhchap_secret(const std::string& key) {
  const std::string checksum(view_text(view_struct(compute_crc32(view_bytes(key)))));
  return fmt::format("DHHC-1:00:{}:", absl::Base64Escape(key + checksum));
}

}  // namespace dyad::nvme
