// Multipath iSCSI hosts on a simulated array, beside its NVMe hosts and under its random faults.
#include <gtest/gtest.h>

#include "config/host_edits.h"
#include "config/volume_edits.h"
#include "io/task.h"
#include "iscsi/initiator.h"
#include "iscsi/text.h"
#include "sim/campaign/fault_injector.h"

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
        sessions_.emplace_back(
            reactor, iscsi::InitiatorSession::Options{
                         .portal = {array.get_controller(slot).get_machine().address, port},
                         .host_iqn = get_host_iqn(index),
                         .target_iqn = array.get_stored_config().iqn(),
                         .digests = {random_.draw_percent(30), random_.draw_percent(30)}});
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

  static bool is_retryable(const scsi::Outcome& outcome) {
    const scsi::Outcome aborted_command = outcomes::make_sense(0xB, 0x0000);
    return outcome == aborted_command || outcome == outcomes::busy ||
           outcome == outcomes::port_in_standby || outcome == outcomes::port_unavailable ||
           outcome.sense_key == outcomes::power_on_or_reset.sense_key;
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
  explicit IscsiCampaign(uint64_t seed)
      : array_({.seed = seed,
                .volumes = std::vector<VolumeOptions>(shared_lun),
                .hosts = std::vector<host::InitiatorOptions>(host_count)}) {}

  const Simulation& get_simulation() { return array_.get_simulation(); }

  Status run_episodes() {
    RETURN_IF_ERROR(injector_.heal());
    RETURN_IF_ERROR(administrator_.wait_for_result(administrator_.submit_edit(
        "enable iSCSI", [this](wire::ArrayConfig& config) { return enable_iscsi(config); })));
    for (HostNode& node : array_.get_hosts()) {
      Process& process =
          processes_.emplace_back(array_.get_network(), node.get_machine(), ProcessOptions());
      hosts_.push_back(&process.create_object<IscsiHost>(array_, process.get_reactor(0),
                                                         hosts_.size(), counts_));
    }
    RETURN_IF_ERROR(wait_for_hosts());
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
  Status enable_iscsi(wire::ArrayConfig& config) {
    for (const Slot slot : all_slots) {
      const std::string& address = array_.get_controller(slot).get_machine().address;
      RETURN_IF_ERROR(set_iscsi_ports(
          config, slot,
          {{.listen = {address, iscsi_ports[0]}}, {.listen = {address, iscsi_ports[1]}}}));
    }
    for (size_t index = 0; index < host_count; ++index) {
      RETURN_IF_ERROR(set_host_iqn(config, fmt::format("host{}", index), get_host_iqn(index)));
    }
    const VolumeSpec spec{.name = "shared",
                          .size_bytes = 128 * kib,
                          .block_bytes = sector_bytes,
                          .journal_record_capacity = array_.get_options().journal_record_capacity};
    return create_volume(config, simulated_drive_bytes, spec,
                         [this](MutableBytes output) { random_.fill_bytes(output); });
  }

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
};

TEST(IscsiHosts, SeeNoErrorAndLoseNothingUnderRandomFaults) {
  const char* count_text = std::getenv("DYAD_ISCSI_SEED_COUNT");
  const uint32_t seed_count =
      iscsi::parse_number(count_text != nullptr ? count_text : "200").value();
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    IscsiCampaign campaign(seed);
    const Status verdict = campaign.run_episodes();
    if (!verdict.ok()) {
      for (const TraceEvent& event : campaign.get_simulation().get_trace()) {
        fmt::print("{}\n", format_trace_event(event));
      }
    }
    ASSERT_TRUE(verdict.ok()) << "seed=" << seed << ": " << verdict;
  }
}

}  // namespace
}  // namespace dyad::sim
