// Every cycle begins and ends with a redundant array, and destroys at most one cache unless the
// journal has every write. So the promises cover each generated sequence, and any violation is a
// defect.
#include "lab/scenario/campaign.h"

#include <algorithm>
#include <map>
#include <random>

#include "common/base/text_table.h"
#include "common/config/toml_table.h"
#include "common/format/features.h"
#include "lab/array/keyword.h"
#include "lab/scenario/step_text.h"

namespace dyad::scenario {
namespace {

// The volumes are twice the size of the cache, so reads also come from the drives. Each job is a
// closed loop, and all hosts run all jobs.
constexpr std::string_view campaign_template =
    R"(description = "Fault campaign: {cycles} cycles, {hosts} hosts, cores={cores}"
steps = [
{steps}]

[array]
volumes = 16
volume_size = "8MiB"
block_size = 512
cache_size = "64MiB"
drive_size = "256MiB"
drive_write_rate = "200MB"
link_faults = true
format_level = {format_level}
{battery_line}cores = {cores}
io_backend = {io_backend}
network_namespaces = {network_namespaces}

[load]
hosts = {hosts}
prefill = true
host_flags = ["--path-policy=all-paths"]
job_text = """
[global]
blockalign=512
norandommap
file_service_type=zipf:0.9
random_distribution=zipf:0.9
time_based
runtime=1000h

[skewed]
rw=randrw
bssplit=512/30:1536/20:4k/35:9728/13:64k/2
iodepth=8

[uniform]
rw=randrw
bssplit=512/20:4k/50:16896/29:300k/1
file_service_type=random
random_distribution=random
fsync=500
iodepth=4

[trim]
rw=randtrim
bssplit=512/40:4k/40:12800/19:256k/1

[zeroes]
rw=randwrite
write_mode=zeroes
bsrange=512-12k
"""
)";

class CycleWriter {
 public:
  struct Kind {
    std::string_view name;
    void (CycleWriter::*add_steps)();
    bool needs_store = false;
  };

  CycleWriter(uint64_t seed, bool has_store) : generator_(seed), has_store_(has_store) {}

  // Draws without replacement, so that each kind occurs once before any occurs again.
  std::string format_cycles(const std::vector<Kind>& kinds, uint32_t cycle_count) {
    std::vector<Kind> remaining_kinds;
    for (uint32_t cycle = 1; cycle <= cycle_count; ++cycle) {
      if (remaining_kinds.empty()) {
        remaining_kinds = kinds;
      }
      std::swap(remaining_kinds[draw_integer(0, remaining_kinds.size() - 1)],
                remaining_kinds.back());
      text_ += fmt::format("    # Cycle {}\n", cycle);
      add_cycle(remaining_kinds.back());
      remaining_kinds.pop_back();
    }
    add_step("wait balanced");
    return std::move(text_);
  }

  void add_crash() { add_absence("kill " + target_, "restart " + target_); }
  void add_swap() { add_absence("kill " + target_, "replace " + target_); }
  void add_hang() { add_absence("pause " + target_, "resume " + target_); }
  void add_enclosure_cut() { add_absence("cut enclosure-" + target_, "heal"); }

  // Only the partner's battery works, if the array has batteries.
  void add_power_loss() {
    add_fault("battery-failure " + target_);
    add_fault("power-loss " + partner_);
    add_absence("restart " + partner_, "restart " + target_);
  }

  void add_cache_overwrite() {
    add_fault("overwrite-cache " + target_);
    add_detection_delay();
  }

  void add_drain() {
    add_step("wait balanced");  // A drain is refused while a host lacks a path to the partner.
    add_absence("drain " + target_, "rejoin " + target_);
  }

  void add_mirror_cut() { add_held_fault("cut mirror", "solo", "heal"); }
  void add_host_cut() {
    add_held_fault("cut hosts-" + target_, "no-host-paths " + target_, "heal");
  }
  void add_joiner_kill() { add_kill_during_resync(target_); }
  void add_source_kill() { add_kill_during_resync(partner_); }

  void add_double_kill() {
    add_fault("kill both");
    add_absence("restart " + partner_, "restart " + target_);
  }

  // The partner restarts with a stale cache, and needs the target's drive journal.
  void add_survivor_kill() {
    add_held_fault("kill " + partner_, "owns-all " + target_, "kill " + target_);
    add_absence("restart " + partner_, "restart " + target_);
  }

  void add_enclosure_restart() {
    add_fault("kill enclosure");
    add_run(0, 500);
    add_step("restart enclosure");
    add_step("wait serving");
    add_detection_delay();
  }

  // The enclosure runs on blank drives, or on a copy from before a takeover.
  void add_drive_swap() {
    if (draw_one_in(2)) {
      // The copy takes as long as the files are large, which is no pause of the array's.
      add_fault("kill enclosure");
      add_step("copy-drives enclosure");
      add_step("restart enclosure");
      add_step("wait serving");
      add_detection_delay();
      add_crash();
    }
    add_step("wait balanced");
    add_fault("swap-drives enclosure");
    add_run(300, 900);
    add_step("restart enclosure");
    add_step("wait serving");
    add_detection_delay();
  }

  // The configuration changes while the target is cut off or paused, and holds a host's write.
  void add_revocation() {
    const std::array<std::string, 3> faults{"cut mirror", "cut enclosure-" + target_,
                                            "pause " + target_};
    const size_t fault_index = draw_integer(0, faults.size() - 1);
    add_step("wait balanced");
    add_fault("hold-writes");
    add_held_fault(faults[fault_index], fault_index == 0 ? "solo" : "owns-all " + partner_,
                   "revoke-access");
    add_step(fault_index == 2 ? "resume " + target_ : "heal");
    add_step("wait redundant");
    add_step("check-access");
  }

  // This order leaves the current firmware in all other cycles.
  void add_upgrade() {
    add_step("wait balanced");
    add_fault("upgrade", fmt::format(", firmware = \"{}\"", has_store_ ? "next" : "previous"));
    add_step("wait balanced");
    add_step("rollback");
    add_step("wait balanced");
    add_step("wait power-loss-protected");
  }

  // Some pauses and cuts are shorter than the failure timeout, and some are longer.
  void add_slow_controller() { add_duty_cycle("pause " + target_, "resume " + target_, 8, 20); }
  void add_crash_loop() { add_duty_cycle("kill " + target_, "restart " + target_, 5, 200); }

  void add_flapping_link() {
    const std::array<std::string, 3> links{"mirror", "enclosure-" + target_, "hosts-" + target_};
    add_duty_cycle("cut " + links[draw_integer(0, links.size() - 1)], "heal", 6, 150);
  }

  void add_failed_drive() { add_drive_faults("fail-drive"); }
  void add_hung_drive() { add_drive_faults("hang-drive"); }
  void add_slow_drive() { add_drive_faults("slow-drive"); }
  void add_corrupt_drive() { add_drive_faults("corrupt-drive"); }
  void add_removed_drive() { add_drive_faults("remove-drive"); }

 private:
  // The standard distributions differ between libraries, so a seed would not be portable.
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + generator_() % (max - min + 1); }
  bool draw_one_in(uint64_t count) { return draw_integer(1, count) == 1; }

  void add_cycle(const Kind& kind) {
    if (draw_one_in(2)) {
      std::swap(target_, partner_);
    }
    if (draw_one_in(2)) {
      add_step("wait balanced");  // Otherwise the fault may precede or interrupt the failback.
    }
    add_run(0, 300);
    pending_event_name_ = kind.name;
    (this->*kind.add_steps)();
    add_step("wait redundant");
  }

  // A second drive gets any fault. A controller's or the enclosure's follows, in half of the cycles
  // while they are rebuilt.
  void add_drive_faults(std::string_view first_verb) {
    constexpr auto verbs = std::to_array<std::string_view>(
        {"fail-drive", "hang-drive", "slow-drive", "corrupt-drive", "remove-drive"});
    constexpr auto other_faults = std::to_array(
        {&CycleWriter::add_crash, &CycleWriter::add_swap, &CycleWriter::add_power_loss,
         &CycleWriter::add_survivor_kill, &CycleWriter::add_enclosure_restart});
    const uint64_t first_index = draw_integer(0, drive_count - 1);
    const std::array indexes{first_index,
                             (first_index + draw_integer(1, drive_count - 1)) % drive_count};
    DriveMask removed_drives;
    for (const uint64_t index : indexes) {
      const std::string_view verb =
          index == first_index ? first_verb : verbs.at(draw_integer(0, verbs.size() - 1));
      removed_drives[index] = verb == "remove-drive";
      add_fault(fmt::format("{} {}", verb, index));
      add_run(0, 500);
    }
    if (draw_one_in(2)) {
      for (const uint64_t index : indexes) {
        add_step(fmt::format("dyad drive fail {}", index));
      }
    }
    (this->*other_faults.at(draw_integer(0, other_faults.size() - 1)))();
    add_step("wait redundant");
    text_ += format_drive_replacement(indexes, removed_drives);
    add_step("dyad pool scrub --wait");
  }

  void add_step(std::string_view action) { text_ += format_step(action); }

  // The first fault of a cycle has the name of its kind.
  void add_fault(std::string_view action, std::string_view other_keys = "") {
    text_ += format_step(action, std::exchange(pending_event_name_, ""), other_keys);
  }

  void add_run(uint64_t min_ms, uint64_t max_ms) {
    add_step(fmt::format("run {}ms", draw_integer(min_ms, max_ms)));
  }

  // For one failure timeout after a short fault, a redundant status may be out of date.
  void add_detection_delay() { add_run(400, 500); }

  void add_held_fault(const std::string& fault, const std::string& condition,
                      const std::string& next_action) {
    add_fault(fault);
    add_step("wait " + condition);
    add_step("wait serving");
    if (draw_one_in(10)) {
      add_run(2200, 2500);  // Exceeds the pause limit, so `next_action` cannot hide a stall.
    } else {
      add_run(0, 400);
    }
    add_step(next_action);
  }

  void add_absence(const std::string& fault, const std::string& recovery) {
    add_held_fault(fault, "owns-all " + partner_, recovery);
  }

  void add_kill_during_resync(const std::string& slot) {
    add_absence("kill " + target_, (draw_one_in(2) ? "replace " : "restart ") + target_);
    add_fault("kill " + slot, ", when = \"paired\"");
    add_run(0, 300);
    add_step("restart " + slot);
  }

  void add_duty_cycle(const std::string& fault, const std::string& recovery, uint32_t period_count,
                      uint64_t max_healthy_ms) {
    const uint64_t max_faulty_ms = draw_integer(40, 350);
    for (uint32_t period = 0; period < period_count; ++period) {
      add_fault(fault);
      add_run(10, max_faulty_ms);
      add_step(recovery);
      add_run(0, max_healthy_ms);
    }
    add_detection_delay();
  }

  std::mt19937_64 generator_;
  const bool has_store_;
  std::string target_ = "a";
  std::string partner_ = "b";
  std::string_view pending_event_name_;
  std::string text_;
};

constexpr auto cycle_kinds = std::to_array<CycleWriter::Kind>({
    {"crash", &CycleWriter::add_crash},
    {"swap", &CycleWriter::add_swap},
    {"hang", &CycleWriter::add_hang},
    {"drain", &CycleWriter::add_drain},
    {"upgrade-rollback", &CycleWriter::add_upgrade},
    {"kill-joiner", &CycleWriter::add_joiner_kill},
    {"kill-source", &CycleWriter::add_source_kill},
    {"kill-both", &CycleWriter::add_double_kill},
    {"kill-survivor", &CycleWriter::add_survivor_kill},
    {"cut-mirror", &CycleWriter::add_mirror_cut},
    {"cut-enclosure", &CycleWriter::add_enclosure_cut},
    {"cut-hosts", &CycleWriter::add_host_cut},
    {"restart-enclosure", &CycleWriter::add_enclosure_restart},
    {"swap-drives", &CycleWriter::add_drive_swap},
    {"slow-controller", &CycleWriter::add_slow_controller},
    {"flapping-link", &CycleWriter::add_flapping_link},
    {"crash-loop", &CycleWriter::add_crash_loop},
    {"power-loss", &CycleWriter::add_power_loss},
    {"overwrite-cache", &CycleWriter::add_cache_overwrite},
    {"revocation", &CycleWriter::add_revocation},
    {"failed-drive", &CycleWriter::add_failed_drive, true},
    {"hung-drive", &CycleWriter::add_hung_drive, true},
    {"slow-drive", &CycleWriter::add_slow_drive, true},
    {"corrupt-drive", &CycleWriter::add_corrupt_drive, true},
    {"removed-drive", &CycleWriter::add_removed_drive, true},
});

StatusOr<std::vector<CycleWriter::Kind>> parse_kinds(const std::vector<std::string>& words,
                                                     bool has_store) {
  std::vector known_kinds(cycle_kinds.begin(), cycle_kinds.end());
  std::erase_if(known_kinds,
                [&](const CycleWriter::Kind& kind) { return kind.needs_store && !has_store; });
  if (words.empty()) {
    return known_kinds;
  }
  std::vector<std::string_view> names;
  std::ranges::transform(known_kinds, std::back_inserter(names), &CycleWriter::Kind::name);
  std::vector<CycleWriter::Kind> kinds;
  for (const std::string& word : words) {
    ASSIGN_OR_RETURN(const size_t index, lab::parse_keyword<size_t>("kind", word, names));
    kinds.push_back(known_kinds[index]);
  }
  return kinds;
}

struct CycleTotals {
  uint64_t cycle_count = 0;
  uint64_t rejoin_count = 0;
  uint64_t operation_count = 0;
  Duration longest_wait{};

  void add_event(const EventResult& result, bool begins_cycle) {
    cycle_count += begins_cycle ? 1 : 0;
    rejoin_count += result.resync_time ? 1 : 0;
    operation_count += result.waits.get_count();
    longest_wait = std::max(longest_wait, result.waits.get_maximum());
  }

  std::vector<std::string> format_row(std::string_view name) const {
    return {std::string(name), std::to_string(cycle_count), std::to_string(rejoin_count),
            std::to_string(operation_count),
            fmt::format("{:.0f} ms", to_milliseconds(longest_wait))};
  }
};

}  // namespace

StatusOr<std::string> generate_campaign_scenario(const CampaignOptions& options, uint64_t seed) {
  const bool has_store = has_feature(options.max_format_level, Feature::store);
  ASSIGN_OR_RETURN(const auto kinds, parse_kinds(options.kind_names, has_store));
  return fmt::format(
      fmt::runtime(campaign_template), fmt::arg("cycles", options.cycle_count),
      fmt::arg("hosts", options.host_count), fmt::arg("cores", options.core_count),
      fmt::arg("battery_line", options.lacks_battery ? "no_battery = true\n" : ""),
      fmt::arg("network_namespaces", options.has_network_namespaces),
      fmt::arg("io_backend", format_toml_string(to_string(options.io_backend))),
      fmt::arg("format_level", options.max_format_level),
      fmt::arg("steps", CycleWriter(seed, has_store).format_cycles(kinds, options.cycle_count)));
}

std::string format_cycle_summary(const Report& report) {
  std::map<std::string_view, CycleTotals> totals_by_kind;
  CycleTotals overall_totals;
  std::string_view kind_name = "(no fault)";
  for (const EventResult& result : report.events) {
    const std::string_view name = result.event.name;
    const bool begins_cycle = std::ranges::count(cycle_kinds, name, &CycleWriter::Kind::name) > 0;
    kind_name = begins_cycle ? name : kind_name;
    totals_by_kind[kind_name].add_event(result, begins_cycle);
    overall_totals.add_event(result, begins_cycle);
  }
  TextTable rows{{"KIND", "CYCLES", "REJOINS", "OPERATIONS", "LONGEST_WAIT"}};
  for (const auto& [name, totals] : totals_by_kind) {
    rows.push_back(totals.format_row(name));
  }
  rows.push_back(overall_totals.format_row("total"));
  return format_table(rows) + "\n";
}

}  // namespace dyad::scenario
