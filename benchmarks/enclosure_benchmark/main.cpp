// Sends the drive traffic of format level 4 over TCP to an enclosure in this process, with no
// controller. It reports each kind of request's waits, and the enclosure's CPU time and disk I/O.
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "common/base/check.h"
#include "common/base/file_tree.h"
#include "common/base/polling.h"
#include "common/base/process_setup.h"
#include "common/protocol/enclosure.pb.h"
#include "enclosure/client/reservation_client.h"
#include "enclosure/server/drive_directory.h"
#include "enclosure/server/server.h"
#include "partition_load.h"

namespace dyad {
namespace {

constexpr Duration idle_timeout = 2min;

struct BenchmarkOptions {
  std::string parent_directory;
  uint32_t seconds = 5;
  uint32_t warm_up_seconds = 0;
  uint32_t core_count = 6;
  uint32_t client_core_count = 4;
  LoadOptions load;
};

// The disk's counts include the I/O of other processes.
struct Usage {
  double enclosure_cpu_seconds = 0;
  uint64_t disk_read_count = 0;
  uint64_t disk_write_count = 0;
  uint64_t disk_written_bytes = 0;
  uint64_t disk_flush_count = 0;
};

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// The kernel's Documentation/block/stat.rst lists the fields. tmpfs has no such file.
Usage measure_usage(const std::string& directory, EventLoopGroup& client_loops) {
  struct stat attributes{};
  CHECK_EQ(::stat(directory.c_str(), &attributes), 0);
  std::ifstream input(
      fmt::format("/sys/dev/block/{}:{}/stat", major(attributes.st_dev), minor(attributes.st_dev)));
  std::array<uint64_t, 16> fields{};
  for (uint64_t& field : fields) {
    input >> field;
  }
  timespec cpu_time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  const Duration client_time =
      client_loops.get_busy_time() * std::ssize(client_loops.get_reactors());
  return {.enclosure_cpu_seconds =
              to_seconds(cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns - client_time),
          .disk_read_count = fields[0],
          .disk_write_count = fields[4],
          .disk_written_bytes = fields[6] * sector_bytes,
          .disk_flush_count = fields[15]};
}

Status reserve_partitions(const EnclosureAccess& access, uint32_t partition_count) {
  wire::ArrayIdentity identity;
  identity.set_format_level(4);
  identity.set_uuid("0123456789abcdef");
  ReservationTransaction transaction;
  transaction.updates[system_volume_id] = {.value = identity.SerializeAsString()};
  for (uint32_t index = 0; index < partition_count; ++index) {
    transaction.updates[first_partition_id + index] = {
        .epoch = 1,
        .holder_slot = access.slot,
        .holder_boot_id = access.boot_id,
        .extents = {{index * PartitionLoad::extent_bytes, PartitionLoad::extent_bytes}}};
  }
  ASSIGN_OR_RETURN(const auto loop, create_event_loop());
  ReservationClient client(*loop, access);
  Status status;
  client.compare_and_swap(transaction, [&](const StatusOr<ReservationTable>& table) {
    status = table.status();
    loop->stop();
  });
  loop->run();
  return status;
}

void print_results(RequestKind kind, std::span<const std::unique_ptr<PartitionLoad>> loads,
                   double seconds) {
  RequestResults total;
  for (const auto& load : loads) {
    const RequestResults& results = load->get_results(kind);
    total.waits.insert(total.waits.end(), results.waits.begin(), results.waits.end());
    total.command_count += results.command_count;
    total.byte_count += results.byte_count;
  }
  if (total.waits.empty()) {
    return;
  }
  std::ranges::sort(total.waits);
  const auto get_wait_ms = [&](size_t percent) {
    return to_seconds(total.waits[(total.waits.size() - 1) * percent / 100]) * 1e3;
  };
  fmt::print(
      "{:<15}{:>6.0f}/s {:>6.0f} commands/s {:>5.0f} MB/s; p50 {:.2f}, p99 {:.1f}, longest "
      "{:.1f} ms\n",
      request_names.at(kind), static_cast<double>(total.waits.size()) / seconds,
      static_cast<double>(total.command_count) / seconds,
      static_cast<double>(total.byte_count) / seconds / 1e6, get_wait_ms(50), get_wait_ms(99),
      get_wait_ms(100));
}

void print_usage(const Usage& start, const Usage& end, double seconds) {
  const auto get_rate = [&](auto field) {
    return static_cast<double>(end.*field - start.*field) / seconds;
  };
  fmt::print(
      "enclosure {:.2f} cores; disk {:.0f} reads/s, {:.0f} writes/s, {:.0f} MB/s, {:.0f} "
      "flushes/s\n",
      get_rate(&Usage::enclosure_cpu_seconds), get_rate(&Usage::disk_read_count),
      get_rate(&Usage::disk_write_count), get_rate(&Usage::disk_written_bytes) / 1e6,
      get_rate(&Usage::disk_flush_count));
}

Status run_loads(const BenchmarkOptions& options, const EnclosureAccess& access,
                 const std::string& directory) {
  RETURN_IF_ERROR(reserve_partitions(access, options.load.partition_count));
  ASSIGN_OR_RETURN(const auto loops, EventLoopGroup::create("client", options.client_core_count,
                                                            IoBackend::automatic));
  const auto get_loop = [&](size_t index) -> EventLoop& {
    return loops->get_loop(index % options.client_core_count);
  };
  std::vector<std::unique_ptr<PartitionLoad>> loads;
  for (uint32_t index = 0; index < options.load.partition_count; ++index) {
    loads.push_back(std::make_unique<PartitionLoad>(get_loop(index), access, options.load, index));
  }
  const auto are_idle = [&] { return std::ranges::all_of(loads, &PartitionLoad::is_idle); };
  const auto apply_load = [&](uint32_t seconds) {
    const TimePoint end_time = std::chrono::steady_clock::now() + seconds * 1s;
    for (size_t index = 0; index < loads.size(); ++index) {
      get_loop(index).post([&load = *loads[index], end_time] { load.start_load(end_time); });
    }
    std::this_thread::sleep_until(end_time);
    return wait_until("the last requests", idle_timeout, are_idle);
  };
  loops->start();
  Status status = wait_until("the prefill", idle_timeout, are_idle);
  if (status.ok() && options.warm_up_seconds > 0) {
    status = apply_load(options.warm_up_seconds);
  }
  const Usage start_usage = measure_usage(directory, *loops);
  const TimePoint start_time = std::chrono::steady_clock::now();
  if (status.ok()) {
    status = apply_load(options.seconds);
  }
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
  const Usage end_usage = measure_usage(directory, *loops);
  loops->stop();
  RETURN_IF_ERROR(status);
  for (uint8_t kind = 0; kind < kind_count; ++kind) {
    print_results(RequestKind{kind}, loads, seconds);
  }
  print_usage(start_usage, end_usage, seconds);
  return {};
}

Status run_enclosure(const BenchmarkOptions& options, const std::string& directory) {
  const enclosure::MediaSpec spec{.directory = directory, .drive_bytes = tib};
  RETURN_IF_ERROR(format_drive_directory(spec));
  ASSIGN_OR_RETURN(const auto control_loop,
                   EventLoopGroup::create("control", 1, IoBackend::automatic));
  ASSIGN_OR_RETURN(const auto drive_loops,
                   EventLoopGroup::create("drive", options.core_count, IoBackend::automatic));
  std::vector<EventLoop*> ring_loops(options.core_count);
  for (size_t index = 0; index < ring_loops.size(); ++index) {
    ring_loops[index] = &drive_loops->get_loop(index);
  }
  ASSIGN_OR_RETURN(const enclosure::DriveDirectory media, open_drive_directory(spec, ring_loops));
  const enclosure::ServerOptions server_options{.listen_endpoint = {"127.0.0.1", 0},
                                                .secret = "enclosure-benchmark-secret",
                                                .control_reactor = &control_loop->get_loop(0),
                                                .drive_reactors = drive_loops->get_reactors(),
                                                .drives = media.drives.get(),
                                                .store = media.store.get()};
  ASSIGN_OR_RETURN(const auto server, start_server(server_options));
  const EnclosureAccess access{
      .endpoint = server->get_endpoint(), .secret = server_options.secret, .boot_id = 1};
  drive_loops->start();
  control_loop->start();
  Status status = run_loads(options, access, directory);
  control_loop->stop();
  drive_loops->stop();
  return status;
}

Status run_benchmark(const BenchmarkOptions& options) {
  retain_freed_memory();
  ASSIGN_OR_RETURN(const std::string directory, create_unique_directory(options.parent_directory));
  Status status = run_enclosure(options, directory);
  status.Update(remove_tree(directory));
  return status;
}

}  // namespace
}  // namespace dyad

int main(int argc, char** argv) {
  dyad::BenchmarkOptions options;
  dyad::LoadOptions& load = options.load;
  CLI::App app("Measures the enclosure. The defaults are the reference load on one controller.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.parent_directory, "It needs 0.8 GB for each second")
      ->required();
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 600));
  app.add_option("--warm-up-seconds", options.warm_up_seconds, "Of load that is not measured");
  app.add_option("--cores", options.core_count, "Drive reactors")->check(CLI::Range(1, 64));
  app.add_option("--client-cores", options.client_core_count)->check(CLI::Range(1, 64));
  app.add_option("--partitions", load.partition_count)->check(CLI::Range(1, 64));
  app.add_option("--groups", load.groups_per_second, "Journal groups per second");
  app.add_option("--fragments", load.group_fragment_count, "Of a group")->check(CLI::Range(1, 12));
  app.add_option("--fragment-kib", load.fragment_kib)->check(CLI::Range(1, 256));
  app.add_option("--stripes", load.stripes_per_second, "Stripes of 12 x 256 KiB per second");
  app.add_option("--reads", load.reads_per_second, "Reads of 4 KiB per second");
  app.add_option("--checkpoints", load.checkpoints_per_second, "Roots and markers per second");
  app.add_option("--reused-segments", load.reused_segment_count,
                 "Each stream overwrites its segments after this many, or never if it is 0");
  CLI11_PARSE(app, argc, argv);
  const dyad::Status status = dyad::run_benchmark(options);
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", dyad::get_message(status));
  }
  return status.ok() ? 0 : 1;
}
