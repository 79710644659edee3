#pragma once

#include "common/config/host_edits.h"
#include "common/config/port_edits.h"
#include "conformance/iscsi/scripted_hosts.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {

// An idle array with one volume, which controller a owns, and two iSCSI hosts with both paths.
class IscsiScenario : public IdleScenario {
 public:
  using State = Exchange::State;
  using Command = absl::FunctionRef<const Exchange&()>;

  static constexpr std::byte zero_value{0};
  static constexpr std::byte first_value{0x11};
  static constexpr std::byte second_value{0x22};

  IscsiScenario() : IscsiScenario(make_options()) {}
  explicit IscsiScenario(ArrayOptions options) : IdleScenario(std::move(options)) {
    EXPECT_OK(administrator.wait_for_result(administrator.submit_edit(
        "enable iSCSI", [this](wire::ArrayConfig& config) { return enable_iscsi(config); })));
    clear_attentions();
  }

  static ArrayOptions make_options(bool has_battery = true, uint64_t seed = 1) {
    ArrayOptions options{.seed = seed, .volumes = std::vector<VolumeOptions>(1)};
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.battery_backed = has_battery;
    }
    return options;
  }

  static const Exchange& compare_and_write(ScriptedIscsiHost& sender, Slot slot,
                                           uint64_t block_index, std::byte expected_value,
                                           std::byte new_value) {
    std::vector data(sector_bytes, expected_value);
    data.resize(size_t{2} * sector_bytes, new_value);
    return sender.submit_command(
        slot, {.cdb = iscsi::make_block_cdb(0x89, block_index, 1), .data_out = data});
  }

  // Returns `pending` after `timeout`.
  State wait_for_state(const Exchange& exchange, Duration timeout = 2s) {
    array.wait_until([&] { return exchange.state != State::pending; }, timeout).IgnoreError();
    return exchange.state;
  }

  // Repeats the command only after a unit attention, or if its session was closed.
  const Exchange& run_command(Command command) {
    constexpr int max_attempt_count = 20;
    for (int attempt_count = 1;; ++attempt_count) {
      const Exchange& exchange = command();
      const bool is_repeated = wait_for_state(exchange) == State::disconnected ||
                               (exchange.outcome && exchange.outcome->sense_key == 0x6);
      if (!is_repeated || attempt_count == max_attempt_count) {
        return exchange;
      }
      EXPECT_OK(array.run_for(1ms));
    }
  }

  void clear_attentions() {
    for (ScriptedIscsiHost* sender : {&host, &other_host}) {
      for (const Slot slot : all_slots) {
        EXPECT_EQ(run_command([&]() -> auto& { return sender->probe_path(slot); }).state,
                  State::succeeded);
      }
    }
  }

  // The array then takes the session for one that uses ALUA.
  void report_port_groups(ScriptedIscsiHost& sender, Slot slot = Slot::b) {
    const Exchange& report = run_command([&]() -> auto& {
      return sender.submit_command(slot, {.cdb = {0xA3, 0x0A, 0, 0, 0, 0, 0, 0, 0, 64}}, 64);
    });
    ASSERT_EQ(report.state, State::succeeded);
  }

  // These two use block 0.
  State write_value(ScriptedIscsiHost& sender, Slot slot, std::byte value) {
    return run_command([&]() -> auto& { return sender.write_block(slot, 0, value); }).state;
  }
  std::byte read_value(ScriptedIscsiHost& sender, Slot slot) {
    const Exchange& read = run_command([&]() -> auto& { return sender.read_block(slot, 0); });
    EXPECT_EQ(read.state, State::succeeded);
    return read.data.at(0);
  }

  ScriptedIscsiHost host{array, array.get_hosts()[0].get_machine(), get_iqn(0), 0};
  ScriptedIscsiHost other_host{array, array.get_hosts()[1].get_machine(), get_iqn(1), 0};

 private:
  static std::string get_iqn(int host_index) {
    return fmt::format("iqn.2025-01.example:host{}", host_index);
  }

  Status enable_iscsi(wire::ArrayConfig& config) {
    for (const Slot slot : all_slots) {
      const Endpoint portal{array.get_controller(slot).get_machine().address, scripted_iscsi_port};
      RETURN_IF_ERROR(set_iscsi_ports(config, slot, {{.listen = portal}}));
    }
    RETURN_IF_ERROR(set_host_iqn(config, "host0", get_iqn(0)));
    return set_host_iqn(config, "host1", get_iqn(1));
  }
};

}  // namespace dyad::sim
