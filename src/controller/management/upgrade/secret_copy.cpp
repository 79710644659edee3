#include "controller/management/upgrade/secret_copy.h"

#include <absl/strings/escaping.h>

#include "common/config/cipher.h"
#include "common/format/features.h"

namespace dyad::upgrade {

bool needs_secret_copy(uint32_t current_level, uint32_t new_level) {
  return has_feature(new_level, Feature::store) && !has_feature(current_level, Feature::store);
}

std::string compute_secret_check_value(std::string_view secret) {
  return absl::BytesToHexString(derive_cipher_key(secret, "dyad secret check value"));
}

Status verify_secret_copy(const ArraySecret& secret, const std::string& check_value) {
  const std::vector<std::string> values = secret.get_values();
  const char* cause = nullptr;
  if (check_value.empty()) {
    cause = "the request has no secret_check_value: use the 'dyad' command of release 2.0.0";
  } else if (values.size() > 1) {
    cause = "a rotation is unfinished: run 'dyad secret rotate'";
  } else if (check_value != compute_secret_check_value(values.front())) {
    cause = "yours differs from the array's: copy /etc/dyad/secret from a controller";
  }
  return cause == nullptr
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "format level 4 needs a verified copy of the array secret, but {}",
                          cause);
}

}  // namespace dyad::upgrade
