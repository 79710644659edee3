// The cache file of one machine, and the faults that can damage it.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/base/limits.h"
#include "common/io/cache_medium.h"
#include "sim/runtime/process.h"

namespace dyad::sim {

struct alignas(page_bytes) CachePage {
  std::array<uint64_t, page_bytes / sizeof(uint64_t)> words;
};
using CacheImage = std::vector<CachePage>;

class CacheDevice {
 public:
  CacheDevice(Simulation& simulation, bool battery_backed)
      : simulation_(simulation), retention_id_(battery_backed ? 0 : 1) {}

  // Returns the medium through which `process` maps the file. Callbacks run on its reactor 0.
  std::unique_ptr<CacheMedium> create_medium(Process& process);

  // Counts order_stores() calls. If the action kills the process, the file keeps the stores before
  // the previous call, a random subset of the 16-byte stores since then, and no later store.
  Countdown& get_store_countdown() { return store_countdown_; }

  bool is_battery_backed() const { return retention_id_ == 0; }
  // The controller then ignores its battery, as when a stop could not save the cache.
  void fail_battery() { can_use_battery_ = false; }
  bool has_file() const { return file_ != nullptr; }
  CacheImage copy_file() const { return *file_; }
  // Returns the first page of the file that starts with `prefix`, or null.
  CachePage* find_page(Bytes prefix);

  // Copies an image of the same size over the file, as another program can while it is mapped.
  void overwrite_file(const CacheImage& image, size_t first_page_index = 0);

  // Except for corrupt_file, these require that no live process maps the file.
  void remove_file() { file_.reset(); }
  void restore_file(const CacheImage& image);
  // Flips one bit in each of up to `word_count` random non-zero words.
  void corrupt_file(uint32_t word_count);
  // Without a battery, random pages revert to their last synced contents.
  void lose_power();

 private:
  class Medium;

  Simulation& simulation_;
  uint64_t retention_id_;
  std::shared_ptr<CacheImage> file_;
  bool can_use_battery_ = true;
  CacheImage synced_image_;  // Unused with a battery.
  Countdown store_countdown_;
};

}  // namespace dyad::sim
