// Two real agents and boot policies in simulated time, over a model of the rest of the array:
// takeover, resync, handover, host reconnects, and partner reports that are up to 100 ms old.
#pragma once

#include <set>

#include "controller/management/upgrade/agent.h"
#include "sim/runtime/process.h"
#include "support/memory_firmware.h"

namespace dyad::upgrade {

enum class Defect : uint8_t { crashes_at_boot, crashes_under_load, never_rejoins };

class FakeArray : private FormatConverter {
 public:
  static constexpr size_t volume_count = 4;
  static constexpr HostId host_count = 2;

  // Tests change these at any time.
  struct Faults {
    std::map<std::pair<Slot, std::string>, Defect> defects;  // By slot and version.
    std::set<std::pair<Slot, HostId>> cut_host_paths;
    bool holds_level_2_data = false;
    bool uses_level_2_feature = false;
    bool has_unapplied_generation = false;
    Duration busy_time{};
  };

  struct Counters {
    size_t restart_count = 0;
    // Planned restarts of a controller that owned a volume or had a host's last path.
    size_t disruptive_restart_count = 0;
    size_t handover_count = 0;
    size_t view_count = 0;
  };

  explicit FakeArray(const wire::FirmwareImage& factory_image, uint64_t seed = 1);
  ~FakeArray() override;

  Faults& get_faults() { return faults_; }
  const Counters& get_counters() const { return counters_; }
  const wire::ArrayConfig& get_config() const { return *config_; }
  MemoryFirmware& get_firmware(Slot slot) { return *get_node(slot).firmware; }
  bool is_running(Slot slot) const { return get_node(slot).process != nullptr; }
  // These two use controller a if it runs, else controller b.
  Agent& get_agent();
  UpgradeStatus get_status() { return get_agent().get_status(); }
  // Returns "<version on a> <version on b>".
  std::string get_versions() const;

  void kill_machine(Slot slot);
  void start_machine(Slot slot);
  void replace_machine(Slot slot, const wire::FirmwareImage& factory_image);
  void exit_controller(Slot slot, supervisor::ExitKind kind);

  bool run_until(Callback<bool()> predicate, Duration timeout = 120s);
  void run_for(Duration duration);
  // Waits until the array is redundant and balanced, with no operation in progress.
  bool run_until_idle();

  // These run the simulation until the command has been answered.
  StatusOr<wire::FirmwareImage> stage_image(std::string contents);
  Status start_upgrade(const wire::FirmwareImage& image, const RollOptions& options = {});
  Status start_rollback(const RollOptions& options = {});
  Status start_activation();
  Status pause_operation();
  Status resume_operation();

 private:
  class FakeControlPlane;
  using OnDone = Callback<void(Status)>;

  struct Node {
    sim::Machine* machine = nullptr;
    std::unique_ptr<MemoryFirmware> firmware;
    bool supervised = false;
    std::unique_ptr<sim::Process> process;
    Agent* agent = nullptr;
    FakeControlPlane* control_plane = nullptr;
    BootId boot_id = 0;
    Duration boot_time{};  // Of the current boot, or else of the next one.
    wire::ControllerReport published_report;
  };

  bool is_ready_for_level(const ArrayView& view, uint32_t level) const override;
  Status convert_config(const ArrayView& view, wire::ArrayConfig& config,
                        uint32_t level) const override;

  Node& get_node(Slot slot) { return nodes_[to_index(slot)]; }
  const Node& get_node(Slot slot) const { return nodes_[to_index(slot)]; }
  const wire::FirmwareImage& get_image(Slot slot) const;
  bool has_defect(Slot slot, Defect defect) const;
  bool is_serving(Slot slot) const;
  bool has_host_path(Slot slot, HostId host_id) const;
  bool owns_volume(Slot slot) const;
  bool is_redundant() const;
  bool is_balanced() const;
  Slot get_desired_owner(size_t volume_index) const;
  wire::ControllerReport make_report(Slot slot) const;
  ArrayView make_view(Slot slot) const;

  void boot_controller(Slot slot);
  void restart_controller(Slot slot);
  void run_tick();
  void update_node(Slot slot);
  void update_mirror();
  void update_owners();
  void notify_observers();
  Status run_command(Callback<Status(const ArrayView&, State&)> command);
  Status wait_for_reply(Callback<void(OnDone)> send_command);

  sim::Simulation simulation_;
  sim::Network network_;
  std::array<Node, 2> nodes_;
  std::shared_ptr<const wire::ArrayConfig> config_;
  uint64_t generation_ = 0;
  uint64_t tick_count_ = 0;
  BootId last_boot_id_ = 0;
  std::array<std::optional<Slot>, volume_count> owners_;
  uint32_t mirrored_tick_count_ = 0;
  Faults faults_;
  Counters counters_;
};

}  // namespace dyad::upgrade
