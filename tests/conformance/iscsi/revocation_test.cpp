// Safety rules 10, 14 and 15, for both protocols: commands that are held while their host loses its
// access, and changes of the configuration while a controller is cut off or paused.
#include <gtest/gtest.h>

#include "common/config/audit_log.h"
#include "common/config/host_edits.h"
#include "common/config/port_edits.h"
#include "common/config/volume_edits.h"
#include "conformance/iscsi/scripted_hosts.h"
#include "sim/campaign/fault_injector.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

using State = Exchange::State;
using Edit = std::function<Status(wire::ArrayConfig&)>;

enum class Revocation : uint8_t { preempt, unit_reset, target_reset, unmap, rename, write_protect };
constexpr std::array all_revocations{Revocation::preempt, Revocation::unit_reset,
                                     Revocation::target_reset, Revocation::unmap,
                                     Revocation::rename};

// Where the victim's writes wait. With `none`, they race with the revocation and the faults.
enum class Stage : uint8_t { data_transfer, rate_limit, none };

constexpr uint32_t shared_nsid = 2;
constexpr uint32_t victim_host_index = 1;
constexpr const char* victim_iqn = "iqn.2025-01.example:victim";
constexpr const char* arbiter_iqn = "iqn.2025-01.example:arbiter";
constexpr Duration retry_timeout = 60s;
constexpr Duration max_fault_duration = 5s;
constexpr uint64_t arbiter_key = 1;
constexpr uint64_t victim_key = 2;
constexpr uint64_t held_write_count = 4;
constexpr std::byte victim_value{0x55};
constexpr std::byte arbiter_value{0xAA};

// One volume, with a victim that has both protocols and an arbiter that fences it.
class RevocationScenario : public Scenario {
 public:
  explicit RevocationScenario(uint64_t seed = 1, uint32_t format_level = offered_format_level)
      : Scenario(make_options(seed, format_level)) {
    edit_config([this](wire::ArrayConfig& config) { return add_volume_and_hosts(config); });
    for (const Slot slot : all_slots) {
      expect_success(retry_command(
          slot, [&](Slot) -> auto& { return arbiter.register_key(slot, arbiter_key); }));
    }
  }

  // Repeats the edit until a controller acknowledges it. As in the API, each has an audit entry.
  void edit_config(const Edit& edit) {
    const auto guarded_edit = [this, edit, sequence = ++edit_sequence_](wire::ArrayConfig& config) {
      append_audit_entry(config, {});
      return sequence == edit_sequence_ ? edit(config) : absl::CancelledError("superseded");
    };
    for (const Duration deadline = get_deadline(); check_deadline(deadline);) {
      if (administrator.wait_for_result(administrator.submit_edit("edit", guarded_edit)).ok()) {
        return;
      }
      array.run_for(20ms).IgnoreError();
    }
  }

  void prepare_victim(ScriptedHost& victim, Slot slot) {
    expect_success(
        retry_command(slot, [&](Slot) -> auto& { return victim.register_key(slot, victim_key); }));
  }

  // Returns once the target has the writes' headers.
  void hold_writes(ScriptedHost& victim, Slot slot, Stage stage) {
    prepare_victim(victim, slot);
    set_operation_limit(stage == Stage::rate_limit ? 10 : 0);
    victim.set_data_paused(slot, stage == Stage::data_transfer);
    for (uint64_t block_index = 0; block_index < held_write_count; ++block_index) {
      last_held_write = &victim.write_block(slot, block_index, victim_value);
    }
    EXPECT_EQ(wait_for_state(victim.probe_path(slot)), State::succeeded);
    EXPECT_TRUE(stage == Stage::none || last_held_write->state == State::pending);
  }

  // Revokes the victim's access and gives it back, so that only the barrier stops its held writes.
  void revoke_and_restore(Revocation revocation) {
    constexpr uint8_t logical_unit_reset = 5;
    constexpr uint8_t target_warm_reset = 6;
    if (revocation == Revocation::preempt) {
      // A retry fails if an earlier attempt has removed the key.
      run_arbiter_command(
          [&](Slot slot) -> auto& { return arbiter.preempt_key(slot, arbiter_key, victim_key); });
    } else if (revocation == Revocation::unmap) {
      set_victim_mapped(false);
      set_victim_mapped(true);
    } else if (revocation == Revocation::write_protect) {
      for (const bool is_read_only : {true, false}) {
        edit_config([is_read_only](wire::ArrayConfig& config) {
          return map_volumes(config, "victim", {.names = {"shared"}, .is_read_only = is_read_only});
        });
      }
    } else if (revocation == Revocation::rename) {
      for (const char* iqn : {"iqn.2025-01.example:renamed", victim_iqn}) {
        edit_config(
            [iqn](wire::ArrayConfig& config) { return set_host_iqn(config, "victim", iqn); });
      }
    } else {
      const uint8_t function =
          revocation == Revocation::unit_reset ? logical_unit_reset : target_warm_reset;
      expect_success(run_arbiter_command(
          [&](Slot slot) -> auto& { return arbiter.send_management_function(slot, function); }));
    }
  }

  void overwrite_blocks() {
    set_operation_limit(0);
    for (uint64_t block_index = 0; block_index < held_write_count; ++block_index) {
      expect_success(run_arbiter_command([&](Slot slot) -> auto& {
        return arbiter.write_block(slot, block_index, arbiter_value);
      }));
    }
  }

  void release_writes_and_verify(ScriptedHost& victim, Slot victim_slot) {
    victim.set_data_paused(victim_slot, false);
    wait_for_state(*last_held_write);
    for (uint64_t block_index = 0; block_index < held_write_count; ++block_index) {
      const Exchange& read = run_arbiter_command(
          [&](Slot slot) -> auto& { return arbiter.read_block(slot, block_index); });
      EXPECT_EQ(read.data.at(0), arbiter_value) << "block_index=" << block_index;
    }
  }

  void set_victim_mapped(bool is_mapped) {
    edit_config([is_mapped](wire::ArrayConfig& config) {
      return (is_mapped ? map_volumes : unmap_volumes)(config, "victim", {.names = {"shared"}});
    });
  }

  void unmap_and_verify() {
    set_victim_mapped(false);
    for (const Exchange* write : write_on_all_paths(0)) {
      EXPECT_NE(wait_for_state(*write), State::succeeded);
    }
    set_victim_mapped(true);
  }

  void resize_and_verify() {
    block_count_ += page_bytes / sector_bytes;
    edit_config([size_bytes = block_count_ * sector_bytes](wire::ArrayConfig& config) {
      return resize_volume(config, simulated_drive_bytes, "shared", size_bytes);
    });
    std::vector<std::pair<ScriptedHost*, const Exchange*>> capacities;
    for (ScriptedHost* victim : victims) {
      for (const Slot slot :
           {Slot::a, Slot::b, Slot::a, Slot::b}) {  // The first may get a unit attention.
        capacities.emplace_back(victim, &victim->read_capacity(slot));
      }
    }
    for (const Exchange* write : write_on_all_paths(block_count_ - 1)) {
      EXPECT_NE(wait_for_state(*write), State::failed);
    }
    for (const auto& [victim, capacity] : capacities) {
      if (wait_for_state(*capacity) == State::succeeded) {
        EXPECT_EQ(victim->decode_block_count(*capacity), block_count_);
      }
    }
  }

  // Returns `pending` after 500 ms.
  State wait_for_state(const Exchange& exchange) {
    array.wait_until([&] { return exchange.state != State::pending; }, 500ms).IgnoreError();
    return exchange.state;
  }

  // Cuts the mirror link, and returns the controller that then runs without a volume.
  Slot cut_mirror() {
    array.cut_link(Link::mirror);
    EXPECT_OK(array.run_for(2s));
    return get_partner(array.get_owner(shared_nsid));
  }

  ScriptedIscsiHost arbiter{array, arbiter_iqn, shared_nsid - 1};
  ScriptedIscsiHost iscsi_victim{array, victim_iqn, shared_nsid - 1};
  ScriptedNvmeHost nvme_victim{array, victim_host_index, shared_nsid};
  const std::array<ScriptedHost*, 2> victims{&iscsi_victim, &nvme_victim};
  const Exchange* last_held_write = nullptr;

 private:
  using Command = absl::FunctionRef<const Exchange&(Slot)>;

  static ArrayOptions make_options(uint64_t seed, uint32_t format_level) {
    ArrayOptions options{.seed = seed,
                         .volumes = std::vector<VolumeOptions>(shared_nsid - 1),
                         .hosts = std::vector<host::InitiatorOptions>(victim_host_index)};
    options.format_level = format_level;
    return options;
  }

  Status add_volume_and_hosts(wire::ArrayConfig& config) {
    for (const Slot slot : all_slots) {
      const Endpoint portal{array.get_controller(slot).get_machine().address, scripted_iscsi_port};
      RETURN_IF_ERROR(set_iscsi_ports(config, slot, {{.listen = portal}}));
    }
    const VolumeSpec spec{.name = "shared",
                          .size_bytes = block_count_ * sector_bytes,
                          .block_bytes = sector_bytes,
                          .journal_record_capacity = array.get_options().journal_record_capacity};
    Random& random = array.get_simulation().get_random();
    RETURN_IF_ERROR(create_volume(config, simulated_drive_bytes, spec,
                                  [&](MutableBytes output) { random.fill_bytes(output); }));
    RETURN_IF_ERROR(
        add_host(config, {.name = "arbiter", .iqn = arbiter_iqn, .volumes = {.all = true}}));
    return add_host(config, {.name = "victim",
                             .nqn = get_host_nqn(victim_host_index),
                             .iqn = victim_iqn,
                             .volumes = {.names = {"shared"}}});
  }

  // A path gets several writes, since each unit attention fails one.
  std::vector<const Exchange*> write_on_all_paths(uint64_t block_index) {
    std::vector<const Exchange*> writes(6 * victims.size());
    for (size_t index = 0; index < writes.size(); ++index) {
      writes[index] =
          &victims[index / 6]->write_block(to_slot(index % 2), block_index, victim_value);
    }
    return writes;
  }

  void set_operation_limit(uint64_t limit) {
    edit_config([limit](wire::ArrayConfig& config) {
      return set_volume_limits(config, "shared", {.operations_per_second = limit});
    });
  }

  const Exchange& run_arbiter_command(Command command) {
    return retry_command(std::nullopt, command);
  }

  // Returns the first attempt with a final status. Without `fixed_slot`, the command is the
  // arbiter's, and each attempt takes a random path.
  const Exchange& retry_command(std::optional<Slot> fixed_slot, Command command) {
    Random& random = array.get_simulation().get_random();
    for (const Duration deadline = get_deadline();;) {
      const Slot slot = fixed_slot.value_or(random.choose_element(all_slots));
      const Exchange& exchange = command(slot);
      const State state = wait_for_state(exchange);
      if (state == State::succeeded || state == State::failed || !check_deadline(deadline)) {
        return exchange;
      }
      if (state == State::pending) {
        arbiter.close_session(slot);
      }
      array.run_for(state == State::disconnected ? 20ms : 1ms).IgnoreError();
    }
  }

  static void expect_success(const Exchange& exchange) {
    EXPECT_EQ(exchange.state, State::succeeded);
  }

  Duration get_deadline() { return array.get_simulation().get_time() + retry_timeout; }
  bool check_deadline(Duration deadline) {
    Simulation& simulation = array.get_simulation();
    if (simulation.get_time() > deadline - retry_timeout + max_fault_duration) {
      array.heal();  // An armed fault can begin after its scheduled repair.
    }
    if (simulation.get_time() > deadline) {
      simulation.report_violation("a command has no final status after 60 s");
    }
    EXPECT_OK(simulation.get_verdict());
    return simulation.get_verdict().ok();
  }

  uint64_t edit_sequence_ = 0;
  uint64_t block_count_ = 128;
};

class HeldWrites : public testing::Test, protected RevocationScenario {};

TEST_F(HeldWrites, EveryRevocationStopsThemOnEveryPath) {
  for (const Revocation revocation : all_revocations) {
    for (const Stage stage : {Stage::data_transfer, Stage::rate_limit}) {
      for (size_t path_index = 0; path_index < 2 * victims.size(); ++path_index) {
        SCOPED_TRACE(fmt::format("revocation={} stage={} path_index={}",
                                 static_cast<int>(revocation), static_cast<int>(stage),
                                 path_index));
        ScriptedHost& victim = *victims[path_index / 2];
        const Slot slot = to_slot(path_index % 2);
        hold_writes(victim, slot, stage);
        revoke_and_restore(revocation);
        overwrite_blocks();
        release_writes_and_verify(victim, slot);
        const bool is_logged_out = revocation == Revocation::rename && &victim == &iscsi_victim;
        ASSERT_EQ(last_held_write->state, is_logged_out ? State::disconnected : State::retryable);
      }
    }
  }
}

TEST(HeldWritesInStore, WriteProtectionStopsThemOnEveryPath) {
  RevocationScenario scenario(1, store_format_level);
  for (const Stage stage : {Stage::data_transfer, Stage::rate_limit}) {
    for (size_t path_index = 0; path_index < 2 * scenario.victims.size(); ++path_index) {
      SCOPED_TRACE(fmt::format("stage={} path_index={}", static_cast<int>(stage), path_index));
      ScriptedHost& victim = *scenario.victims[path_index / 2];
      const Slot slot = to_slot(path_index % 2);
      scenario.hold_writes(victim, slot, stage);
      scenario.revoke_and_restore(Revocation::write_protect);
      scenario.overwrite_blocks();
      scenario.release_writes_and_verify(victim, slot);
      ASSERT_EQ(scenario.last_held_write->state, State::retryable);
    }
  }
}

TEST_F(HeldWrites, PreemptSparesTheWritesOfOtherNexuses) {
  prepare_victim(iscsi_victim, Slot::a);
  ASSERT_OK(array.run_for(200ms));
  nvme_victim.set_data_paused(Slot::a, true);
  const Exchange& write = nvme_victim.write_block(Slot::a, 0, victim_value);
  ASSERT_EQ(wait_for_state(nvme_victim.probe_path(Slot::a)), State::succeeded);
  revoke_and_restore(Revocation::preempt);
  nvme_victim.set_data_paused(Slot::a, false);
  EXPECT_EQ(wait_for_state(write), State::succeeded);
}

TEST_F(HeldWrites, ControllerThatMissedAnUnmapRunsNoHeldWriteAfterItsTakeover) {
  const Slot idle_slot = cut_mirror();
  ControllerNode& idle = array.get_controller(idle_slot);
  nvme_victim.set_data_paused(idle_slot, true);
  last_held_write = &nvme_victim.write_block(idle_slot, 0, victim_value);
  ASSERT_EQ(wait_for_state(nvme_victim.probe_path(idle_slot)), State::succeeded);

  array.pause_controller(idle_slot);
  administrator.select_controller(get_partner(idle_slot));
  revoke_and_restore(Revocation::unmap);
  administrator.select_controller(idle_slot);
  array.get_controller(get_partner(idle_slot)).kill();
  idle.resume();
  overwrite_blocks();
  release_writes_and_verify(nvme_victim, idle_slot);
  EXPECT_EQ(last_held_write->state, State::retryable);
}

TEST_F(HeldWrites, PreemptPassesWritesThatWaitForCacheSpace) {
  constexpr uint64_t size_bytes = mib;
  edit_config([](wire::ArrayConfig& config) {
    return resize_volume(config, simulated_drive_bytes, "shared", size_bytes);
  });
  prepare_victim(nvme_victim, Slot::a);
  wait_for_state(arbiter.probe_path(Slot::a));  // It takes the resize's unit attention.
  array.get_enclosure().get_storage_faults().failing_extent =
      array.get_reservation(shared_nsid).extents[0];
  for (uint64_t offset = 0; offset < size_bytes / 2; offset += page_bytes) {
    last_held_write = &nvme_victim.write_block(Slot::a, offset / sector_bytes, victim_value);
  }
  ASSERT_OK(array.run_for(50ms));
  EXPECT_EQ(wait_for_state(arbiter.preempt_key(Slot::a, arbiter_key, victim_key)),
            State::succeeded);
  EXPECT_EQ(wait_for_state(*last_held_write), State::retryable);
}

class StaleConfiguration : public testing::Test, protected RevocationScenario {};

TEST_F(StaleConfiguration, ChangeWaitsForAnOwnerOutsideTheSession) {
  const Slot idle_slot = cut_mirror();
  administrator.select_controller(idle_slot);
  for (ScriptedHost* victim : victims) {
    prepare_victim(*victim, get_partner(idle_slot));
  }
  unmap_and_verify();
  resize_and_verify();
}

TEST_F(StaleConfiguration, ChangeFencesASilentOwnerThatCannotBeTakenOver) {
  overwrite_blocks();
  const Slot owner = array.get_owner(shared_nsid);
  ControllerNode& spare = array.get_controller(get_partner(owner));
  array.pause_controller(owner);
  spare.replace_with_spare();
  spare.start();
  administrator.select_controller(get_partner(owner));
  set_victim_mapped(false);
  EXPECT_EQ(array.get_reservation(shared_nsid).holder_boot_id, 0);

  array.heal();
  ASSERT_OK(array.wait_until_settled());
  last_held_write = &nvme_victim.write_block(owner, 0, victim_value);
  release_writes_and_verify(nvme_victim, owner);
}

TEST_F(StaleConfiguration, IsolatedControllerReportsNoSize) {
  for (ScriptedHost* victim : victims) {
    prepare_victim(*victim, Slot::b);
  }
  array.cut_link(Link::enclosure_b);
  administrator.select_controller(Slot::a);
  ASSERT_OK(array.wait_for_message("isolation began"));
  resize_and_verify();
}

TEST_F(StaleConfiguration, PartnerConfirmsASizeWithoutTheEnclosure) {
  prepare_victim(nvme_victim, Slot::b);
  array.get_enclosure().kill();
  ASSERT_OK(array.wait_for_message("the enclosure is unreachable"));
  EXPECT_EQ(wait_for_state(nvme_victim.read_capacity(Slot::b)), State::succeeded);
}

class LastController : public testing::Test, protected RevocationScenario {
 protected:
  void SetUp() override {
    b.kill();
    ASSERT_OK(array.run_for(1s));
    prepare_victim(iscsi_victim, Slot::a);
  }
};

TEST_F(LastController, IsNotIsolatedByOneRetransmissionTimeout) {
  array.cut_link(Link::enclosure_a);
  ASSERT_OK(array.run_for(230ms));
  array.get_network().restore_all_links();
  ASSERT_OK(array.wait_for_message("the enclosure is reachable"));
  EXPECT_EQ(array.get_simulation().count_messages("isolation began"), 0);
}

TEST_F(LastController, HoldsTheIoOfAHostWithoutAluaThroughAnEnclosureOutage) {
  array.get_enclosure().kill();
  const Exchange& write = iscsi_victim.write_block(Slot::a, 0, victim_value);
  ASSERT_OK(array.wait_for_message("isolation began"));
  wait_for_state(iscsi_victim.probe_path(Slot::a));  // It takes the unit attention.
  const Exchange& read = iscsi_victim.read_block(Slot::a, 64);
  ASSERT_OK(array.run_for(20s));
  array.get_enclosure().start();
  ASSERT_OK(array.wait_for_message("isolation ended"));
  EXPECT_EQ(wait_for_state(write), State::succeeded);
  EXPECT_EQ(wait_for_state(read), State::succeeded);
}

TEST_F(LastController, DropsALongHeldWriteWhoseHostIsSilent) {
  overwrite_blocks();
  array.get_enclosure().kill();
  ASSERT_OK(array.wait_for_message("isolation began"));
  wait_for_state(iscsi_victim.probe_path(Slot::a));  // It takes the unit attention.
  last_held_write = &iscsi_victim.write_block(Slot::a, 0, victim_value);
  ASSERT_EQ(wait_for_state(*last_held_write), State::pending);
  iscsi_victim.get_process().pause();
  ASSERT_OK(array.run_for(6s));
  array.get_enclosure().start();
  ASSERT_OK(array.wait_for_message("isolation ended"));
  release_writes_and_verify(iscsi_victim, Slot::a);
}

class RevocationCampaign : public testing::TestWithParam<uint64_t>, protected RevocationScenario {
 protected:
  RevocationCampaign() : RevocationScenario(GetParam()) {}

  void inject_faults() {
    for (uint32_t count = random_.draw_between(0, 2); count > 0; --count) {
      injector_.inject_fault();
      EXPECT_OK(array.run_for(random_.draw_duration(10us, 400ms)));
    }
  }

  Random& random_ = array.get_simulation().get_random();
  FaultInjector injector_{array, workload};
};
INSTANTIATE_TEST_SUITE_P(Seeds, RevocationCampaign, testing::Range<uint64_t>(1, 61));

TEST_P(RevocationCampaign, NoHeldWriteOutlivesItsRevocation) {
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    ASSERT_OK(injector_.heal());
    ScriptedHost& victim = *random_.choose_element(victims);
    const Slot slot = random_.choose_element(all_slots);
    hold_writes(victim, slot,
                random_.choose_value({Stage::data_transfer, Stage::rate_limit, Stage::none}));
    inject_faults();
    revoke_and_restore(random_.choose_element(all_revocations));
    overwrite_blocks();
    inject_faults();
    release_writes_and_verify(victim, slot);
  }
}

TEST_P(RevocationCampaign, NoPathAnswersFromAnOldConfiguration) {
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    ASSERT_OK(injector_.heal());
    for (ScriptedHost* victim : victims) {
      prepare_victim(*victim, Slot::a);
      prepare_victim(*victim, Slot::b);
    }
    inject_faults();
    resize_and_verify();
    inject_faults();
    unmap_and_verify();
  }
}

}  // namespace
}  // namespace dyad::sim
