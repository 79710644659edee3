// Files that each hold one generated token or array secret, and that only their owner can read.
#pragma once

#include <string>

#include "common/base/status.h"

namespace dyad {

// Durably writes a new secret to `path`, which must not exist, and returns it.
StatusOr<std::string> generate_secret_file(const std::string& path);
// As generate_secret_file, but returns the secret of an existing file.
StatusOr<std::string> load_or_generate_secret(const std::string& path);

// Durably replaces `destination_path`, which is in the directory of `source_path`, and then
// overwrites the replaced file's blocks.
Status rename_file(const std::string& source_path, const std::string& destination_path);
// Durably removes `path`, which need not exist, and then overwrites its blocks.
Status remove_secret_file(const std::string& path);

}  // namespace dyad
