#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "common/base/callback.h"
#include "common/base/status.h"
#include "common/reservations/state.h"

namespace dyad {

// The pool's space. It changes too often to be a part of the catalog.
struct HostSpaceReport {
  uint64_t available_bytes = 0;
  uint64_t used_bytes = 0;
  std::map<VolumeId, uint64_t> mapped_bytes_by_volume;  // A new volume may be absent.
};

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

  // Removes `reservation` if the volume still has it. Both run on the control reactor, and
  // `on_done` also runs after a failure.
  virtual void release_unit(VolumeId /*volume_id*/, const UnitReservation& /*reservation*/,
                            Callback<void()> /*on_done*/) {}

  // Never null, and a few seconds old. Any thread may call it.
  std::shared_ptr<const HostSpaceReport> get_space_report() const {
    const std::lock_guard lock(space_mutex_);
    return space_report_;
  }

  // Returns a generation of the reservation table whose configuration every worker has applied.
  // Any thread may call it.
  uint64_t get_access_generation() const {
    return access_generation_.value.load(std::memory_order_acquire);
  }

 protected:
  void set_space_report(std::shared_ptr<const HostSpaceReport> usage) {
    const std::lock_guard lock(space_mutex_);
    space_report_.swap(usage);
  }
  void set_access_generation(uint64_t generation) {
    if (generation != get_access_generation()) {
      access_generation_.value.store(generation, std::memory_order_release);
    }
  }

 private:
  mutable std::mutex space_mutex_;
  std::shared_ptr<const HostSpaceReport> space_report_ = std::make_shared<HostSpaceReport>();
  // Every I/O reactor reads it, so it shares its cache line with nothing.
  struct alignas(64) {
    std::atomic<uint64_t> value = 0;
  } access_generation_;
};

}  // namespace dyad
