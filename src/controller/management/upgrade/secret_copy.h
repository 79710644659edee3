// At format level 4, the loss of the array secret loses all data. So the activation of that level
// needs evidence that the operator has a copy. The secret itself is never sent.
#pragma once

#include "common/base/array_secret.h"
#include "common/base/status.h"

namespace dyad::upgrade {

constexpr const char* secret_check_field = "secret_check_value";

bool needs_secret_copy(uint32_t current_level, uint32_t new_level);
std::string compute_secret_check_value(std::string_view secret);
// `check_value` is empty if the client has sent none.
Status verify_secret_copy(const ArraySecret& secret, const std::string& check_value);

}  // namespace dyad::upgrade
