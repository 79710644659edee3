#include "sim/array/enclosure_firmware.h"

#include "common/base/timeouts.h"
#include "common/boot/package_image.h"
#include "enclosure/upgrade/firmware_server.h"
#include "sim/array/array_options.h"

namespace dyad::sim {
namespace {

wire::FirmwareImage make_factory_package() {
  wire::FirmwareImage image = supervisor::make_package_image();
  image.set_version(factory_version);
  return image;
}

}  // namespace

EnclosureFirmware::EnclosureFirmware(Simulation& simulation, Callback<void(Duration)> reboot)
    : simulation_(simulation), reboot_(std::move(reboot)), firmware_(make_factory_package()) {}

void EnclosureFirmware::start_supervisor() {
  firmware_.policy = supervisor::BootPolicy(firmware_.policy.get_state());
}

enclosure::FirmwareService* EnclosureFirmware::start_boot(Process& process) {
  boot_time_ = simulation_.get_time();
  if (get_image().version().ends_with(unbootable_enclosure_suffix)) {
    simulation_.record_fault("defective enclosure {} does not boot", get_image().version());
    schedule_exit(process, {}, supervisor::ExitKind::failure, "exited with code 1");
    return nullptr;
  }
  if (has_defective_image()) {
    schedule_defect(process);
  }
  Reactor& reactor = process.get_reactor(0);
  auto& platform = process.create_object<upgrade::MemoryPlatform>(reactor, firmware_, [&] {
    schedule_exit(process, {}, supervisor::ExitKind::restart, "booting another image");
  });
  return &process.create_object<enclosure::FirmwareServer>(reactor, platform);
}

bool EnclosureFirmware::has_defective_image() const {
  return std::ranges::any_of(enclosure_defect_suffixes, [&](std::string_view suffix) {
    return get_image().version().ends_with(suffix);
  });
}

void EnclosureFirmware::schedule_exit(Process& process, Duration delay, supervisor::ExitKind kind,
                                      std::string reason) {
  schedule_event(process, delay, [this, kind, reason = std::move(reason)] {
    simulation_.trace_event("the enclosure exits: {}", reason);
    const Duration backoff =
        firmware_.policy.record_exit({kind, reason, simulation_.get_time() - boot_time_});
    reboot_(backoff + simulation_.get_random().draw_duration(5ms, 150ms));
  });
}

void EnclosureFirmware::schedule_defect(Process& process) {
  schedule_event(process, simulation_.get_random().draw_duration(1ms, 400ms), [&] {
    simulation_.record_fault("defective enclosure {} fails", get_image().version());
    const bool hangs = get_image().version().ends_with(hanging_enclosure_suffix);
    process.get_reactor(0).set_hung(hangs);
    schedule_exit(process, hangs ? default_hang_timeout : Duration{}, supervisor::ExitKind::failure,
                  hangs ? "hung" : "crashed");
  });
}

void EnclosureFirmware::schedule_event(Process& process, Duration delay,
                                       Callback<void()> callback) {
  const std::weak_ptr weak_process =
      process.create_object<std::shared_ptr<Process*>>(std::make_shared<Process*>(&process));
  simulation_.schedule_event(delay, [weak_process, callback = std::move(callback)]() mutable {
    if (const auto pointer = weak_process.lock(); pointer && (*pointer)->is_alive()) {
      callback();
    }
  });
}

}  // namespace dyad::sim
