// The enclosure's firmware slots, under the production boot policy and FirmwareServer.
#pragma once

#include "enclosure/server/firmware_service.h"
#include "sim/runtime/process.h"
#include "support/memory_firmware.h"

namespace dyad::sim {

// An image whose version ends in one of these has that defect, in only its enclosure.
constexpr std::string_view unbootable_enclosure_suffix = "-unbootable-enclosure";
constexpr std::string_view hanging_enclosure_suffix = "-hanging-enclosure";
constexpr std::string_view crashing_enclosure_suffix = "-crashing-enclosure";
constexpr std::array enclosure_defect_suffixes{unbootable_enclosure_suffix,
                                               hanging_enclosure_suffix, crashing_enclosure_suffix};

class EnclosureFirmware {
 public:
  // `reboot` replaces the process with one that starts its server after the given delay.
  EnclosureFirmware(Simulation& simulation, Callback<void(Duration)> reboot);

  // The supervisor starts with the machine, and forgets a request for another image.
  void start_supervisor();
  // Call it on the control reactor. Returns null if the image does not boot.
  enclosure::FirmwareService* start_boot(Process& process);

  const wire::FirmwareImage& get_image() const { return firmware_.policy.get_state().primary(); }
  bool has_defective_image() const;
  upgrade::MemoryFirmware& get_storage() { return firmware_; }

 private:
  void schedule_exit(Process& process, Duration delay, supervisor::ExitKind kind,
                     std::string reason);
  void schedule_defect(Process& process);
  // The event is dropped if `process` ends first.
  void schedule_event(Process& process, Duration delay, Callback<void()> callback);

  Simulation& simulation_;
  Callback<void(Duration)> reboot_;
  upgrade::MemoryFirmware firmware_;
  Duration boot_time_{};
};

}  // namespace dyad::sim
