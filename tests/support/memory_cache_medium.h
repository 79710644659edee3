#pragma once

#include <functional>
#include <string>

#include "controller/datapath/cache/cache_file.h"

namespace dyad {

class MemoryCacheMedium : public CacheMedium {
 public:
  explicit MemoryCacheMedium(std::string contents = {}) : memory(std::move(contents)) {}

  StatusOr<MutableBytes> open() override { return std::as_writable_bytes(std::span(memory)); }
  void create(uint64_t size_bytes, std::string prefix,
              Callback<void(StatusOr<MutableBytes>)> on_created) override {
    memory = std::move(prefix);
    memory.resize(size_bytes);
    on_created(open());
  }
  void start_use(MappingCallback on_mapped) override { on_mapped(open()); }
  void remove_quarantined_files() override {}
  void order_stores() override { on_store(); }
  uint64_t get_retention_id() const override { return retention_id; }
  Status sync() override { return std::exchange(sync_error, {}); }

  std::string memory;
  uint64_t retention_id = 0;
  Status sync_error;  // As on Linux, it is reported once.
  std::function<void()> on_store = [] {};
};

inline std::string make_blank_cache_file(uint64_t frame_count) {
  std::string memory = CacheFile::make_prefix({.cache_id = 1, .frame_count = frame_count});
  memory.resize(CacheFile::get_file_bytes(frame_count));
  return memory;
}

}  // namespace dyad
