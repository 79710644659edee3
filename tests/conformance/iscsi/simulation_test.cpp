// Multipath iSCSI hosts on a simulated array, beside its NVMe hosts and under its random faults.
#include <gtest/gtest.h>

#include "common/config/host_edits.h"
#include "common/config/port_edits.h"
#include "common/config/volume_edits.h"
#include "common/io/task.h"
#include "conformance/iscsi/initiator.h"
#include "controller/frontend/iscsi/text.h"
#include "sim/campaign/fault_injector.h"
#include "support/status_assertions.h"

namespace dyad::sim {
namespace {

using iscsi::make_block_cdb;
namespace outcomes = scsi::outcomes;

constexpr std::array<uint16_t, 2> iscsi_ports{3260, 3261};
constexpr size_t host_count = 2;
// Block 0 of the volume has a counter for each host. Each host's own blocks follow.
constexpr uint32_t blocks_per_host = 24;
constexpr uint32_t shared_lun = 1;
// Shorter than the target holds a command, so that hosts abandon writes that can still arrive.
constexpr Duration command_timeout = 300ms;

using CounterBlock = std::array<uint64_t, sector_bytes / sizeof(uint64_t)>;

std::string get_host_iqn(size_t index) { return fmt::format("iqn.2025-01.example:host{}", index); }

Status enable_iscsi(SimulatedArray& array, wire::ArrayConfig& config) {
  for (const Slot slot : all_slots) {
    const std::string& address = array.get_controller(slot).get_machine().address;
    RETURN_IF_ERROR(set_iscsi_ports(
        config, slot,
        {{.listen = {address, iscsi_ports[0]}}, {.listen = {address, iscsi_ports[1]}}}));
  }
  for (size_t index = 0; index < host_count; ++index) {
    RETURN_IF_ERROR(set_host_iqn(config, fmt::format("host{}", index), get_host_iqn(index)));
  }
  return {};
}

Status create_shared_volume(SimulatedArray& array, wire::ArrayConfig& config) {
  const VolumeSpec spec{.name = "shared",
                        .size_bytes = 128 * kib,
                        .block_bytes = sector_bytes,
                        .journal_record_capacity = array.get_options().journal_record_capacity};
  return create_volume(config, simulated_drive_bytes, spec, [&](MutableBytes output) {
    array.get_simulation().get_random().fill_bytes(output);
  });
}

iscsi::InitiatorSession::Options make_session_options(SimulatedArray& array, size_t host_index,
                                                      Slot slot, uint16_t port) {
  return {.portal = {array.get_controller(slot).get_machine().address, port},
          .host_iqn = get_host_iqn(host_index),
          .target_iqn = array.get_stored_config().iqn()};
}

bool is_retryable(const scsi::Outcome& outcome) {
  const scsi::Outcome aborted_command = outcomes::make_sense(0xB, 0x0000);
  return outcome == aborted_command || outcome == outcomes::busy ||
         outcome == outcomes::port_in_standby || outcome == outcomes::port_unavailable ||
         outcome.sense_key == outcomes::power_on_or_reset.sense_key;
}

// Runs one command at a time on a random path, and checks each result against its own model.
class IscsiHost {
 public:
  IscsiHost(SimulatedArray& array, Reactor& reactor, size_t index,
            CounterBlock& acknowledged_counts)
      : simulation_(array.get_simulation()),
        random_(simulation_.get_random()),
        index_(index),
        acknowledged_counts_(acknowledged_counts),
        timer_(reactor.create_timer([this] { std::exchange(on_timer_, nullptr)(); })) {
    for (const Slot slot : all_slots) {
      for (const uint16_t port : iscsi_ports) {
        iscsi::InitiatorSession::Options options = make_session_options(array, index, slot, port);
        options.digests = {random_.draw_percent(30), random_.draw_percent(30)};
        sessions_.emplace_back(reactor, std::move(options));
      }
    }
    reactor.post([this] { task_.start(); });
  }

  uint64_t get_round_count() const { return round_count_; }
  bool has_all_paths() const {
    return std::ranges::all_of(sessions_, &iscsi::InitiatorSession::is_logged_in);
  }

 private:
  dyad::Task<> run_rounds() {
    for (;; ++round_count_) {
      co_await change_own_blocks();
      co_await change_own_blocks();
      co_await increment_counter();
      if (random_.draw_percent(20)) {
        co_await register_key();
      }
      co_await sleep_for(random_.draw_duration(1ms, 200ms));
      co_await check_own_blocks();
    }
  }

  dyad::Task<> change_own_blocks() {
    const uint32_t block_count = random_.draw_between(1, blocks_per_host);
    const uint32_t block_index = random_.draw_between(0, blocks_per_host - block_count);
    const uint64_t first_block = 1 + index_ * blocks_per_host + block_index;
    const MutableBytes data =
        std::span(expected_).subspan(block_index * sector_bytes, block_count * sector_bytes);
    random_.fill_bytes(data);
    if (random_.draw_percent(60)) {
      co_await execute_command(make_block_cdb(0x8A, first_block, block_count), data);
    } else if (random_.draw_percent(50)) {
      for (size_t offset = sector_bytes; offset < data.size(); ++offset) {
        data[offset] = data[offset - sector_bytes];
      }
      co_await execute_command(make_block_cdb(0x93, first_block, block_count),
                               data.first(sector_bytes));
    } else {
      std::ranges::fill(data, std::byte{0});
      const std::array<scsi::BigEndian<4>, 6> list{0x0016'0010, 0, 0, first_block, block_count, 0};
      const scsi::Cdb unmap{0x42, 0, 0, 0, 0, 0, 0, 0, sizeof(list)};
      co_await execute_command(unmap, view_struct(list));
    }
  }

  dyad::Task<> check_own_blocks() {
    std::vector<std::byte> actual(expected_.size());
    co_await execute_command(make_block_cdb(0x88, 1 + index_ * blocks_per_host, blocks_per_host),
                             {}, actual);
    check_property(actual == expected_, "a read differs from the acknowledged writes");
  }

  dyad::Task<> increment_counter() {
    const CounterBlock min_counts = acknowledged_counts_;
    std::array<CounterBlock, 2> blocks{};
    co_await execute_command(make_block_cdb(0x88, 0, 1), {},
                             std::as_writable_bytes(std::span(blocks[0])));
    check_property(std::ranges::equal(blocks[0], min_counts, std::greater_equal()),
                   "an acknowledged increment is lost");
    check_property(blocks[0][index_] <= max_own_count_, "an increment landed despite a miscompare");
    blocks[1] = blocks[0];
    const uint64_t new_count = ++blocks[1][index_];
    const bool has_matched =
        co_await execute_command(make_block_cdb(0x89, 0, 1), view_struct(blocks));
    acknowledged_counts_[index_] = has_matched ? new_count : new_count - 1;
    max_own_count_ = has_matched || was_retried_ ? new_count : new_count - 1;
  }

  dyad::Task<> register_key() {
    const uint64_t key = (round_count_ + 1) * host_count + index_;
    const std::array<scsi::BigEndian<8>, 3> parameters{0, key, 0};
    const scsi::Cdb register_ignoring_key{0x5F, 6, 0, 0, 0, 0, 0, 0, sizeof(parameters)};
    co_await execute_command(register_ignoring_key, view_struct(parameters));
    std::array<scsi::BigEndian<8>, 16> report{};
    const scsi::Cdb read_keys{0x5E, 0, 0, 0, 0, 0, 0, 0, sizeof(report)};
    co_await execute_command(read_keys, {}, std::as_writable_bytes(std::span(report)));
    check_property(std::count(report.begin() + 1, report.end(), key) > 0, "a registration is lost");
  }

  // Retries as a multipath driver does. Returns false after a miscompare.
  dyad::Task<bool> execute_command(scsi::Cdb cdb, Bytes data_out, MutableBytes data_in = {}) {
    iscsi::InitiatorCommand command{shared_lun, cdb, data_out, data_in};
    for (was_retried_ = false;; was_retried_ = true) {
      iscsi::InitiatorSession* session = co_await select_session();
      on_timer_ = [session] { session->close(); };
      timer_->start(command_timeout);
      const auto outcome =
          co_await await_callback<std::optional<scsi::Outcome>>([&](auto on_complete) {
            command.on_complete = on_complete;
            session->submit_command(command);
          });
      timer_->cancel();
      if (outcome == outcomes::good || outcome == outcomes::miscompare) {
        co_return outcome->is_good();
      }
      check_property(!outcome || is_retryable(*outcome), "a command failed");
    }
  }

  dyad::Task<iscsi::InitiatorSession*> select_session() {
    for (;;) {
      iscsi::InitiatorSession& session = sessions_[random_.draw_index(sessions_.size())];
      if (session.is_logged_in()) {
        co_return &session;
      }
      if (random_.draw_percent(20)) {
        session.close();  // A login may never get an answer.
      }
      session.start_login();
      co_await sleep_for(5ms);
    }
  }

  dyad::Task<> sleep_for(Duration duration) {
    timer_->start(duration);
    co_await await_callback([&](auto on_expiry) { on_timer_ = on_expiry; });
  }

  void check_property(bool holds, std::string_view violation) {
    if (!holds) {
      simulation_.report_violation("iSCSI host {}: {}", index_, violation);
    }
  }

  Simulation& simulation_;
  Random& random_;
  const size_t index_;
  CounterBlock& acknowledged_counts_;
  std::deque<iscsi::InitiatorSession> sessions_;
  std::unique_ptr<Timer> timer_;
  Callback<void()> on_timer_;
  std::vector<std::byte> expected_{blocks_per_host * sector_bytes};
  uint64_t max_own_count_ = 0;
  uint64_t round_count_ = 0;
  bool was_retried_ = false;  // Of the last command.
  dyad::Task<> task_ = run_rounds();
};

class IscsiCampaign {
 public:
  IscsiCampaign(uint64_t seed, const ControllerNodeOptions& controller)
      : array_({.seed = seed,
                .controllers = {controller, controller},
                .volumes = std::vector<VolumeOptions>(shared_lun),
                .hosts = std::vector<host::InitiatorOptions>(host_count)}) {}

  const Simulation& get_simulation() { return array_.get_simulation(); }
  // The NVMe hosts are idle until the first episode.
  uint64_t get_early_move_count() const { return early_move_count_; }

  Status run_episodes() {
    RETURN_IF_ERROR(injector_.heal());
    RETURN_IF_ERROR(administrator_.wait_for_result(
        administrator_.submit_edit("enable iSCSI", [this](wire::ArrayConfig& config) {
          RETURN_IF_ERROR(enable_iscsi(array_, config));
          return create_shared_volume(array_, config);
        })));
    for (HostNode& node : array_.get_hosts()) {
      Process& process =
          processes_.emplace_back(array_.get_network(), node.get_machine(), ProcessOptions());
      hosts_.push_back(&process.create_object<IscsiHost>(array_, process.get_reactor(0),
                                                         hosts_.size(), counts_));
    }
    RETURN_IF_ERROR(wait_for_hosts());
    for (const Slot slot : all_slots) {
      early_move_count_ += array_.get_controller(slot).get_connection_move_count();
    }
    for (int episode = 0; episode < 3; ++episode) {
      workload_.start();
      for (uint32_t count = random_.draw_between(1, 4); count > 0; --count) {
        injector_.inject_fault();
        RETURN_IF_ERROR(array_.run_for(random_.draw_duration(1ms, 600ms)));
      }
      RETURN_IF_ERROR(injector_.heal());
      RETURN_IF_ERROR(wait_for_hosts());
    }
    return workload_.stop_and_verify();
  }

 private:
  // Waits until each host has recovered every session, and has run all its checks since.
  Status wait_for_hosts() {
    for (const IscsiHost* host : hosts_) {
      const uint64_t expected_count = host->get_round_count() + 2;
      RETURN_IF_ERROR(array_.wait_until(
          [&] { return host->get_round_count() >= expected_count && host->has_all_paths(); }, 30s));
    }
    return {};
  }

  SimulatedArray array_;
  Random& random_ = array_.get_simulation().get_random();
  Workload workload_{array_};
  Administrator administrator_{array_, workload_};
  FaultInjector injector_{array_, workload_};
  CounterBlock counts_{};
  std::deque<Process> processes_;
  std::vector<IscsiHost*> hosts_;
  uint64_t early_move_count_ = 0;
};

// Returns the campaigns' total of get_early_move_count.
uint64_t run_campaigns(uint32_t default_seed_count, const ControllerNodeOptions& controller) {
  const char* count_text = std::getenv("DYAD_ISCSI_SEED_COUNT");
  const uint32_t seed_count =
      count_text != nullptr ? iscsi::parse_number(count_text).value() : default_seed_count;
  uint64_t move_count = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    IscsiCampaign campaign(seed, controller);
    const Status verdict = campaign.run_episodes();
    if (!verdict.ok()) {
      for (const TraceEvent& event : campaign.get_simulation().get_trace()) {
        fmt::print("{}\n", format_trace_event(event));
      }
      ADD_FAILURE() << "seed=" << seed << ": " << verdict;
      break;
    }
    move_count += campaign.get_early_move_count();
  }
  return move_count;
}

TEST(IscsiHosts, SeeNoErrorAndLoseNothingUnderRandomFaults) { run_campaigns(200, {}); }

TEST(IscsiHosts, SeeNoErrorAndLoseNothingWhileTheirSessionsMove) {
  EXPECT_GT(run_campaigns(60, {.moves_connections = true}), 0);
}

// One session to b, which has not yet seen the configuration change that a stores.
class LaggingController : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t old_block_count = VolumeOptions().size_bytes / sector_bytes;

  void SetUp() override {
    administrator_.select_controller(Slot::a);
    ASSERT_OK(administrator_.wait_for_result(administrator_.submit_edit(
        "enable iSCSI",
        [this](wire::ArrayConfig& config) { return enable_iscsi(array_, config); })));
    session_ = &host_process_.create_object<iscsi::InitiatorSession>(
        host_reactor_, make_session_options(array_, 0, Slot::b, iscsi_ports[0]));
    host_reactor_.post([this] { session_->start_login(); });
    ASSERT_OK(array_.wait_until([this] { return session_->is_logged_in(); }));
    if (GetParam() % 2 == 0) {
      array_.pause_controller(Slot::b);
    } else {
      array_.get_controller(Slot::b).get_process()->get_reactor(0).set_hung(true);
    }
  }

  // Sends a read before b resumes, and returns its first outcome that a host does not retry.
  std::optional<scsi::Outcome> read_block(uint32_t lun, uint64_t block_index) {
    command_ = {lun, make_block_cdb(0x88, block_index, 1), {}, block_};
    EXPECT_OK(array_.run_for(20ms));
    host_reactor_.post([this] { submit_read(); });
    EXPECT_OK(array_.run_for(20ms));
    array_.get_controller(Slot::b).resume();
    EXPECT_OK(array_.wait_until([this] { return outcome_.has_value(); }));
    return outcome_;
  }

  void submit_read() {
    command_.on_complete = [this](std::optional<scsi::Outcome> outcome) {
      if (outcome && is_retryable(*outcome)) {
        host_reactor_.post([this] { submit_read(); });
      } else {
        outcome_ = outcome;
      }
    };
    session_->submit_command(command_);
  }

  SimulatedArray array_{{.seed = GetParam(), .volumes = std::vector<VolumeOptions>(shared_lun)}};
  Workload workload_{array_};
  Administrator administrator_{array_, workload_};
  std::array<std::byte, sector_bytes> block_{};
  iscsi::InitiatorCommand command_;
  std::optional<scsi::Outcome> outcome_;
  Process host_process_{array_.get_network(), array_.get_hosts().front().get_machine(), {}};
  Reactor& host_reactor_ = host_process_.get_reactor(0);
  iscsi::InitiatorSession* session_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LaggingController, testing::Range<uint64_t>(1, 11));

TEST_P(LaggingController, ServesTheNewBlocksOfAResizedVolume) {
  administrator_.resize_volume(1, 2 * old_block_count * sector_bytes);
  EXPECT_EQ(read_block(0, old_block_count), outcomes::good);
}

TEST_P(LaggingController, ServesANewLun) {
  administrator_.submit_edit("create a volume", [this](wire::ArrayConfig& config) {
    return create_shared_volume(array_, config);
  });
  EXPECT_EQ(read_block(shared_lun, 0), outcomes::good);
}

TEST_P(LaggingController, RejectsABlockBeyondTheVolume) {
  EXPECT_EQ(read_block(0, old_block_count), outcomes::lba_out_of_range);
}

TEST_P(LaggingController, RejectsAnUnknownLun) {
  EXPECT_EQ(read_block(shared_lun, 0), outcomes::lun_not_supported);
}

}  // namespace
}  // namespace dyad::sim
