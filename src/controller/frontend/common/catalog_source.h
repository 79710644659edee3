#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/callback.h"
#include "common/base/status.h"

namespace dyad {

// Tells the front ends how current their catalog is.
class CatalogSource {
 public:
  virtual ~CatalogSource() = default;

  // `on_done` gets OK once every worker's catalog has each change that either controller had
  // acknowledged or shown before this call, or else kUnavailable (safety rule 15). Both run on the
  // control reactor.
  virtual void confirm_config(Callback<void(Status)> on_done) = 0;

  // Tells the partner at once which hosts have a path here. Call it on the control reactor.
  virtual void report_host_paths() {}

  // Returns a generation of the reservation table whose configuration every worker has applied.
  // Any thread may call it.
  uint64_t get_access_generation() const {
    return access_generation_.value.load(std::memory_order_acquire);
  }

 protected:
  void set_access_generation(uint64_t generation) {
    if (generation != get_access_generation()) {
      access_generation_.value.store(generation, std::memory_order_release);
    }
  }

 private:
  // Every I/O reactor reads it, so it shares its cache line with nothing.
  struct alignas(64) {
    std::atomic<uint64_t> value = 0;
  } access_generation_;
};

}  // namespace dyad
