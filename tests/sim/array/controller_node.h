// A controller's machine: its cache file, its firmware slots, and a supervisor that runs the
// production boot policy and watchdog over boots of the production Controller and upgrade::Agent.
#pragma once

#include "common/boot/watchdog.h"
#include "common/format/versions.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/agent.h"
#include "sim/array/array_options.h"
#include "sim/runtime/cache_device.h"
#include "support/memory_firmware.h"

namespace dyad {
class Controller;
}  // namespace dyad

namespace dyad::sim {

// Every image runs the same code. A version that ends in one of these suffixes has that defect.
constexpr std::string_view unbootable_suffix = "-unbootable";
constexpr std::string_view hanging_suffix = "-hangs";
constexpr std::string_view crashing_suffix = "-crashes";

// As release 1.2.0, this image reads only format levels 1 and 2, and has no mirror protocol in
// common with the others. A spare may arrive with it.
constexpr const char* outdated_version = "0.2.0";

// As releases 2.0.0 and 1.3.0, these images end at format levels 4 and 3, whatever the array's is.
constexpr const char* store_version = "2.0.0";
constexpr const char* home_version = "0.3.0";

inline uint32_t get_max_format_level(const std::string& version, const ArrayOptions& options) {
  const bool offers_store = version == store_version || options.offers_store || options.has_store();
  return offers_store && version != home_version ? store_format_level : offered_format_level;
}

inline wire::FirmwareImage make_image(const std::string& version, const ArrayOptions& options) {
  if (version == outdated_version) {
    return upgrade::make_manifest(version, 1, 2);
  }
  wire::FirmwareImage image =
      upgrade::make_manifest(version, format_levels.min, get_max_format_level(version, options));
  image.set_min_mirror_protocol(mirror_protocol_versions.min);
  image.set_max_mirror_protocol(mirror_protocol_versions.max);
  image.set_has_components(true);
  return image;
}

class ControllerNode {
 public:
  ControllerNode(Network& network, const ArrayOptions& options, Slot slot,
                 Endpoint enclosure_endpoint);

  // Starts the supervisor, unless it is running.
  void start();
  // Kills the controller and its supervisor. They stay down until start().
  void kill(Duration socket_close_delay = {});
  // Kills only the controller, which its supervisor boots again.
  void crash();
  // As kill(), but it resets no connection, and a cache without a battery loses pages.
  void cut_power();
  // Ends a pause, a slowdown or a hang, unless a defective image causes it.
  void resume();

  // These three kill the machine first.
  void replace_with_spare(const std::string& version = factory_version);
  void restore_cache(const CacheImage& image);
  void corrupt_cache(uint32_t word_count);
  // Copies `image` over the cache file, while the controller may be running.
  void overwrite_cache(const CacheImage& image);

  // Returns false from the moment that a fault damages the cache until mark_cache_intact().
  bool has_intact_cache() const { return has_intact_cache_; }
  // A boot whose cache was overwritten reports redundancy until its next heartbeat.
  void mark_cache_intact() { has_intact_cache_ = overwritten_boot_count_ != boot_count_; }
  bool is_healthy() const;

  // For later boots, in place of the VolumeFailureLog.
  std::vector<VolumeId> quarantined_volume_ids;
  // Otherwise a boot that refuses the enclosure is a violation.
  bool may_refuse_enclosure = false;

  Machine& get_machine() { return machine_; }
  CacheDevice& get_cache() { return cache_; }
  upgrade::MemoryFirmware& get_firmware() { return firmware_; }
  const wire::FirmwareImage& get_image() const { return firmware_.policy.get_state().primary(); }
  uint32_t get_boot_count() const { return boot_count_; }
  bool has_lost_power_since(Duration time) const { return power_loss_time_ >= time; }
  // Returns null while the controller is down.
  Process* get_process() { return process_.get(); }
  // These two return null until the running boot has loaded the configuration.
  ControlPlane* get_control_plane() { return control_plane_; }
  upgrade::Agent* get_agent() { return agent_; }
  uint64_t get_connection_move_count() const;  // Of the current boot.

 private:
  bool has_defective_image() const;
  void schedule_boot(Duration backoff);
  void boot_firmware();
  void construct_firmware();
  void schedule_defect();
  void tick_watchdog();
  void handle_exit(supervisor::ExitKind kind, std::string_view reason);
  void end_process(Duration socket_close_delay);
  // The event is dropped if end_process() is called first.
  void schedule_supervisor_event(Duration delay, Callback<void()> callback);

  Network& network_;
  Simulation& simulation_;
  const ArrayOptions& array_options_;
  const ControllerNodeOptions& options_;
  Slot slot_;
  Endpoint enclosure_endpoint_;
  Machine& machine_;
  CacheDevice cache_;
  upgrade::MemoryFirmware firmware_;
  bool has_intact_cache_ = false;
  bool is_supervised_ = false;
  uint32_t boot_count_ = 0;
  uint32_t exit_count_ = 0;
  std::optional<uint32_t> overwritten_boot_count_;  // boot_count_ at the last overwrite_cache.
  Duration power_loss_time_ = Duration::min();

  // The state of one boot.
  std::unique_ptr<Process> process_;
  std::optional<supervisor::Watchdog> watchdog_;
  Duration boot_time_{};
  bool has_been_unhealthy_ = false;
  ControlPlane* control_plane_ = nullptr;
  upgrade::Agent* agent_ = nullptr;
  const Controller* controller_ = nullptr;
};

}  // namespace dyad::sim
