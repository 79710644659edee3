// Operations on directories and paths, with errors as Status.
#pragma once

#include <string>
#include <vector>

#include "common/base/file.h"

namespace dyad {

bool path_exists(const std::string& path);
// Creates the directory and its parents if necessary, and returns its canonical path.
StatusOr<std::string> create_directories(const std::string& path);
// Creates "<parent_directory>/dyad-lab-<random>", which only this user can access.
StatusOr<std::string> create_unique_directory(const std::string& parent_directory);
// `path` need not exist.
StatusOr<std::string> get_canonical_path(const std::string& path);
// Returns an empty string if `path` is not a readable symbolic link.
std::string read_symlink(const std::string& path);
// Returns the entries' names, or none if the directory is unreadable.
std::vector<std::string> list_directory(const std::string& path);
// Neither atomic nor durable, so it never waits for the disk.
Status write_file(const std::string& path, std::string_view contents);
Status copy_file(const std::string& source_path, const std::string& destination_path);
// Succeeds if `path` does not exist.
Status remove_tree(const std::string& path);
// Blocks until it has an exclusive lock on the directory.
StatusOr<FileDescriptor> lock_directory(const std::string& path);

// Return the path of a program beside this one, and of a file in the build's firmware directory.
std::string get_program_path(std::string_view name);
std::string get_firmware_path(std::string_view name);

}  // namespace dyad
