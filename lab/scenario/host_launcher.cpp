#include "lab/scenario/host_launcher.h"

#include <algorithm>
#include <numeric>

#include "common/base/file_tree.h"
#include "common/base/limits.h"
#include "lab/array/cpu_plan.h"
#include "lab/history/history_writer.h"
#include "lab/history/written_ranges.h"

namespace dyad::scenario {
namespace {

// Partner reports are up to 100 ms old, so a faster fill would overshoot into backpressure.
constexpr uint64_t min_fill_seconds = 3;
constexpr uint64_t max_fill_rate_per_host = 30'000;
// Up to this total size, a read-back also checks that unwritten sectors read as zeros.
constexpr uint64_t max_full_read_bytes = 4 * gib;

uint32_t count_auxiliary_hosts(const CpuList& cpus) {
  return std::clamp(static_cast<uint32_t>(cpus.size()) / 4, 1U, 8U);
}

// At the array's limit, an auxiliary host shares its identity with a host of the load.
std::string get_host_nqn(size_t index) {
  return fmt::format("nqn.2025-01.example.dyad:lab-host-{}", index % max_host_count);
}

// Writes a history that has one write for each interval. Returns their total size.
StatusOr<uint64_t> write_range_history(const std::string& path,
                                       const history::WrittenVolumes& volumes) {
  constexpr uint64_t max_sector_count = gib / sector_bytes;
  history::HistoryHeader header;
  for (const auto& [key, volume] : volumes) {
    header.volumes.push_back({.key = key, .name = volume.name});
  }
  ASSIGN_OR_RETURN(const auto sink, history::create_history_file(path, header));
  history::Operation operation{.type = history::OperationType::write,
                               .write_id = header.first_write_id};
  uint64_t total_bytes = 0;
  for (const auto& [key, volume] : volumes) {
    for (const auto [begin, end] : volume.intervals) {
      for (uint64_t sector = begin; sector < end; sector += max_sector_count) {
        operation.first_sector = sector;
        operation.sector_count = static_cast<uint32_t>(std::min(end - sector, max_sector_count));
        sink->record_operation(operation);
      }
      total_bytes += (end - begin) * sector_bytes;
    }
    ++operation.volume_index;
  }
  RETURN_IF_ERROR(sink->advance_watermark(history::final_watermark));
  return total_bytes;
}

}  // namespace

std::vector<std::string> HistoryPaths::list_all() const {
  std::vector<std::string> paths = load;
  std::ranges::copy(auxiliary, std::back_inserter(paths));
  return paths;
}

std::string_view to_string(PassKind kind) {
  return std::array{"write", "overwrite", "read"}[static_cast<size_t>(kind)];
}

StatusOr<history::HistoryFiles> open_histories(std::vector<std::string> paths) {
  std::erase_if(paths, [](const std::string& path) { return !path_exists(path); });
  return history::HistoryFiles::open(paths);
}

std::vector<std::string> list_host_nqns(const Load& load) {
  const uint32_t auxiliary_host_count = count_auxiliary_hosts(list_allowed_cpus());
  std::vector<std::string> nqns;
  while (nqns.size() <
         std::min(load.host_count + auxiliary_host_count + load.neighbor_count, max_host_count)) {
    nqns.push_back(get_host_nqn(nqns.size()));
  }
  return nqns;
}

Status HostLauncher::start_neighbors(ChildGroup& group) {
  return load_.neighbor_count == 0
             ? Status()
             : start_hosts(group, {.name = "neighbor",
                                   .job_text = load_.neighbor_job_text,
                                   .first_load_index =
                                       load_.host_count + count_auxiliary_hosts(layout_.cpus),
                                   .variables = {load_.neighbor_count, "STREAMS=1"},
                                   .load_scale = load_.neighbor_scale});
}

Status HostLauncher::start_load(ChildGroup& group) {
  HostRun run{.name = "load",
              .job_path = load_.job_path,
              .job_text = load_.job_text,
              .first_load_index = 0,
              .load_scale = load_.host_scale};
  const uint32_t stream_count = std::max(load_.stream_count, load_.host_count);
  for (uint32_t index = 0; index < load_.host_count; ++index) {
    run.variables.push_back(fmt::format("STREAMS={}", (stream_count + index) / load_.host_count));
  }
  return start_hosts(group, run);
}

// A skewed load overwrites its own dirty blocks, so a uniform writer does the filling.
uint64_t HostLauncher::get_fill_bytes_per_second() const {
  const uint64_t bytes_per_round = uint64_t{page_bytes} * count_auxiliary_hosts(layout_.cpus);
  return bytes_per_round *
         std::min(divide_round_up(layout_.options.cache_bytes, bytes_per_round * min_fill_seconds),
                  max_fill_rate_per_host);
}

Status HostLauncher::start_cache_fill(ChildGroup& group) {
  const uint32_t host_count = count_auxiliary_hosts(layout_.cpus);
  const uint64_t rate = get_fill_bytes_per_second() / page_bytes / host_count;
  return start_hosts(group,
                     {.name = "fill",
                      .job_text = "[fill]\nrw=randwrite\nbs=4k\niodepth=64\nrate_iops=${RATE}\n"
                                  "time_based\nruntime=24h\n",
                      .variables = {host_count, fmt::format("RATE={}", rate)}});
}

Status HostLauncher::start_pass(ChildGroup& group, PassKind kind) {
  ASSIGN_OR_RETURN(const std::vector<lab::VolumeSize> volumes, lab::list_volumes(layout_));
  HostRun run{.name = std::string(to_string(kind))};
  run.variables.resize(std::min<size_t>(count_auxiliary_hosts(layout_.cpus), volumes.size()));
  uint64_t transfer_bytes = 128 * kib;
  pass_bytes_ = 0;
  for (size_t index = 0; index < volumes.size(); ++index) {
    std::string& variable = run.variables[index % run.variables.size()];
    variable += fmt::format("{}ns{}", variable.empty() ? "VOLUMES=" : ":", volumes[index].nsid);
    transfer_bytes = std::gcd(transfer_bytes, volumes[index].size_bytes);
    pass_bytes_ += volumes[index].size_bytes;
  }
  std::string options = fmt::format("rw={}\nbs={}\niodepth=8", run.name, transfer_bytes);
  if (kind == PassKind::overwrite) {
    options = fmt::format("rw=randwrite\nnorandommap\nbs={}\niodepth=64",
                          std::min<uint64_t>(transfer_bytes, page_bytes));
  } else if (kind == PassKind::read_back && !load_.has_prefill &&
             pass_bytes_ > max_full_read_bytes) {
    options = "rw=read\nbs=32k\niodepth=64";
    RETURN_IF_ERROR(restrict_to_written(volumes, run));
  }
  run.job_text = fmt::format("[{}]\n{}\nfilename=${{VOLUMES}}\n", run.name, options);
  return start_hosts(group, run);
}

// Gives each host a short history with the written ranges of its volumes.
Status HostLauncher::restrict_to_written(std::span<const lab::VolumeSize> volumes, HostRun& run) {
  ASSIGN_OR_RETURN(const auto files, open_histories(histories_.list_all()));
  ASSIGN_OR_RETURN(auto written_volumes, history::collect_written_ranges(files.get_sources()));
  std::vector<history::WrittenVolumes> volumes_by_host(run.variables.size());
  for (auto& [key, volume] : written_volumes) {
    const auto match = std::ranges::find(volumes, volume.name, &lab::VolumeSize::name);
    if (match != volumes.end()) {
      volumes_by_host[(match - volumes.begin()) % volumes_by_host.size()][key] = std::move(volume);
    }
  }
  pass_bytes_ = 0;
  for (const history::WrittenVolumes& host_volumes : volumes_by_host) {
    const std::string path =
        fmt::format("{}/written-{}.ranges", output_directory_, run.own_flags.size());
    ASSIGN_OR_RETURN(const uint64_t written_bytes, write_range_history(path, host_volumes));
    pass_bytes_ += written_bytes;
    run.own_flags.push_back("--only-written=" + path);
  }
  return {};
}

bool HostLauncher::have_all_begun() const {
  return std::ranges::all_of(last_path_stems_,
                             [](const std::string& stem) { return path_exists(stem + ".ready"); });
}

Status HostLauncher::check_pass_coverage() const {
  uint64_t transferred_bytes = 0;
  for (const std::string& stem : last_path_stems_) {
    ASSIGN_OR_RETURN(const auto files, history::HistoryFiles::open({stem + ".history"}));
    RETURN_IF_ERROR(files.get_sources()[0]->read_operations([&](const auto& operation) {
      transferred_bytes += uint64_t{operation.sector_count} * sector_bytes;
    }));
  }
  if (transferred_bytes != pass_bytes_) {
    return make_error(StatusCode::kInternal, "a pass over all volumes transferred {} of {} bytes",
                      transferred_bytes, pass_bytes_);
  }
  return {};
}

Status HostLauncher::start_hosts(ChildGroup& group, const HostRun& run) {
  const std::string prefix = fmt::format("{}/{}-{}", output_directory_, ++run_count_, run.name);
  const std::string job_path = run.job_path.empty() ? prefix + ".fio" : run.job_path;
  if (run.job_path.empty()) {
    RETURN_IF_ERROR(write_file(job_path, run.job_text));
  }
  const uint64_t seed = next_seed_++;
  const lab::CpuPlan plan(layout_);
  last_path_stems_.clear();
  for (size_t index = 0; index < run.variables.size(); ++index) {
    const std::string& stem = last_path_stems_.emplace_back(fmt::format("{}-{}", prefix, index));
    lab::ProcessSpec spec{
        .arguments = {get_program_path("dyad-host"), job_path, "--array=" + layout_.directory,
                      "--host-nqn=" +
                          get_host_nqn(run.first_load_index.value_or(load_.host_count) + index),
                      fmt::format("--host-index={}", index), fmt::format("--seed={}", seed),
                      fmt::format("--history={}.history", stem),
                      fmt::format("--ready-file={}.ready", stem)},
        .variables = {run.variables[index]},
        .working_directory = output_directory_,
        .log_path = stem + ".log",
        .cpus = run.first_load_index == 0 ? plan.get_load_host_cpus(index) : plan.get_host_cpus()};
    if (run.first_load_index) {
      spec.arguments.push_back(fmt::format("--load-scale={}", run.load_scale));
      std::ranges::copy(load_.host_flags, std::back_inserter(spec.arguments));
    }
    if (!run.own_flags.empty()) {
      spec.arguments.push_back(run.own_flags[index]);
    }
    RETURN_IF_ERROR(group.start_child(std::move(spec)));
    (run.first_load_index ? histories_.load : histories_.auxiliary).push_back(stem + ".history");
  }
  return {};
}

}  // namespace dyad::scenario
