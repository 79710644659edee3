#pragma once

#include <thread>

#include "common/base/array_secret.h"
#include "common/base/status.h"

namespace dyad {

// During a rotation, this file holds the secret that will replace the one in `secret_path`.
inline std::string get_staged_secret_path(const std::string& secret_path) {
  return secret_path + ".next";
}

// Reads the secret, and the staged one if there is one.
StatusOr<ArraySecret> load_array_secret(const std::string& secret_path);

// Returns a thread that updates `secret` from those files once a second. While they are invalid,
// `secret` keeps its values.
std::jthread watch_array_secret(const std::string& secret_path, ArraySecret secret);

}  // namespace dyad
