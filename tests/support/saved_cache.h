// Saves and loads caches that are strings.
#pragma once

#include <sys/mman.h>

#include "common/base/check.h"
#include "common/io/cache_encryption.h"

namespace dyad {

inline MutableBytes view_mutable_bytes(std::string& text) {
  return std::as_writable_bytes(std::span(text));
}

// Every byte after the first page is 'd'.
inline std::string make_cache_contents(size_t size_bytes, std::string_view private_key) {
  std::string cache(4 * kib, '\0');
  cache.resize(size_bytes, 'd');
  set_cache_public_key(view_mutable_bytes(cache), private_key);
  return cache;
}

inline std::string save_to_string(const std::string& cache) {
  const FileDescriptor file(::memfd_create("cache", MFD_CLOEXEC));
  CHECK(write_saved_cache(file, "cache", view_bytes(cache)).ok());
  return read_file(fmt::format("/proc/self/fd/{}", file.get()), gib).value();
}

inline StatusOr<std::string> load_from_string(const std::string& file,
                                              std::string_view private_key) {
  if (!is_encrypted_cache(view_bytes(file))) {
    return make_input_error("the file is not encrypted");
  }
  std::string cache(file.size() - encryption_header_bytes, '\0');
  RETURN_IF_ERROR(decrypt_cache(view_bytes(file), private_key, view_mutable_bytes(cache)));
  return cache;
}

}  // namespace dyad
