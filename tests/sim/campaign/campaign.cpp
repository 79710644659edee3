#include "sim/campaign/campaign.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <map>

#include "common/base/check.h"

namespace dyad::sim {
namespace {

constexpr time_t seed_cpu_limit_seconds = 60;

// Shared by the workers and their parent.
struct Progress {
  using Counter = std::atomic<uint64_t>;

  Counter started_count;
  Counter failed_count;
  Counter overloaded_count;
  Counter degraded_count;
  Counter near_limit_count;
  Counter elapsed_drain_milliseconds;
  Counter modeled_drain_milliseconds;
  Counter fault_count;
  Counter simulated_milliseconds;
  std::array<Counter, rare_states.size()> seed_counts_by_state;
  std::array<Counter, max_job_count> current_seeds;
};

void report_failure(Progress& progress, uint64_t seed, std::string_view cause) {
  ++progress.failed_count;
  fmt::print("seed {} FAILED: {}\n", seed, cause);
  std::fflush(stdout);
}

void report_overload(Progress& progress, uint64_t seed, const SeedResult& result) {
  ++(result.has_degraded_queueing ? progress.degraded_count : progress.overloaded_count);
  fmt::print("seed {} is {}: a command queued {:.0f} ms beyond its pause limit\n", seed,
             result.has_degraded_queueing ? "degraded" : "overloaded",
             to_milliseconds(result.max_queueing_excess));
  std::fflush(stdout);
}

// A failed CHECK logs its condition and aborts.
void print_last_message(int /*signal_number*/) {
  for (const std::string_view text : {Simulation::get_last_message(), std::string_view("\n")}) {
    std::ignore = ::write(STDOUT_FILENO, text.data(), text.size());
  }
}

void run_worker(const CampaignOptions& options, Progress& progress, size_t worker_index) {
  for (uint64_t offset = progress.started_count++; offset <= options.last_seed - options.first_seed;
       offset = progress.started_count++) {
    const uint64_t seed = options.first_seed + offset;
    progress.current_seeds[worker_index] = seed;
    const itimerval cpu_limit{.it_value = {.tv_sec = seed_cpu_limit_seconds}};
    ::setitimer(ITIMER_VIRTUAL, &cpu_limit, nullptr);

    const SeedResult result = run_seed(seed, options.seed_kind, options.trace_level);
    progress.fault_count += result.fault_count;
    progress.near_limit_count += result.has_approached_pause_limit ? 1 : 0;
    progress.elapsed_drain_milliseconds += result.drain_times.elapsed / 1ms;
    progress.modeled_drain_milliseconds += result.drain_times.modeled / 1ms;
    progress.simulated_milliseconds += result.simulated_time / 1ms;
    for (size_t index = 0; index < rare_states.size(); ++index) {
      progress.seed_counts_by_state[index] += result.reached_states[index] ? 1 : 0;
    }
    if (result.verdict.ok() && result.max_queueing_excess > Duration()) {
      report_overload(progress, seed, result);
    }
    if (!result.verdict.ok()) {
      report_failure(progress, seed, get_message(result.verdict));
    } else if (options.determinism_interval != 0 && seed % options.determinism_interval == 0 &&
               run_seed(seed, options.seed_kind, TraceLevel::none).digest != result.digest) {
      report_failure(progress, seed, "a second run gave another digest");
    }
  }
}

void run_worker_processes(const CampaignOptions& options, Progress& progress) {
  std::map<pid_t, size_t> worker_indexes;
  const auto start_worker = [&](size_t worker_index) {
    const pid_t pid = ::fork();
    CHECK(pid >= 0);
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      std::signal(SIGABRT, print_last_message);
      run_worker(options, progress, worker_index);
      std::exit(EXIT_SUCCESS);
    }
    worker_indexes[pid] = worker_index;
  };
  for (size_t worker_index = 0; worker_index < options.job_count; ++worker_index) {
    start_worker(worker_index);
  }
  while (!worker_indexes.empty()) {
    int wait_status = 0;
    const auto worker = worker_indexes.extract(::wait(&wait_status));
    if (worker && wait_status != 0) {
      report_failure(progress, progress.current_seeds[worker.mapped()],
                     WIFSIGNALED(wait_status)
                         ? ::strsignal(WTERMSIG(wait_status))
                         : fmt::format("exit code {}", WEXITSTATUS(wait_status)));
      start_worker(worker.mapped());
    }
  }
}

// Returns the number of states that no seed reached.
size_t print_coverage(const Progress& progress, const SeedKind& kind) {
  size_t missed_count = 0;
  fmt::print("{:>8}  {}\n", "seeds", "rare state");
  for (size_t index = 0; index < rare_states.size(); ++index) {
    if (rare_states[index].scope == (kind.has_store ? RareState::home : RareState::store)) {
      continue;
    }
    const uint64_t seed_count = progress.seed_counts_by_state[index];
    fmt::print("{:>8}  {}\n", seed_count, rare_states[index].name);
    missed_count += seed_count == 0 ? 1 : 0;
  }
  return missed_count;
}

// One wait may use all of its pause limit beside the hardware's time. The sum over all long queues
// has no such slack, so it shows a slowdown that fails no seed.
bool check_drain_time(const Progress& progress, const SeedKind& kind) {
  const DrainTimes times{.elapsed = progress.elapsed_drain_milliseconds.load() * 1ms,
                         .modeled = progress.modeled_drain_milliseconds.load() * 1ms};
  const bool has_passed = times.elapsed <= times.get_elapsed_limit(kind.has_store);
  fmt::print("{}long queues took {} ms, with a limit of {} ms\n",
             has_passed ? "" : "FAILED: ", times.elapsed / 1ms,
             times.get_elapsed_limit(kind.has_store) / 1ms);
  return has_passed;
}

bool check_seed_count(std::string_view description, uint64_t count, uint64_t max_count) {
  if (count > max_count) {
    fmt::print("FAILED: {} seeds are {}, expected at most {}\n", count, description, max_count);
  }
  return count <= max_count;
}

// The model does not describe a cache that is large enough to be paced.
bool check_speed(const Progress& progress, const SeedKind& kind, uint64_t seed_count) {
  fmt::print("{} seeds used over two thirds of a pause limit\n", progress.near_limit_count.load());
  const uint64_t max_rare_count = 2 + seed_count / 10000;
  if (kind.has_mixed_traffic) {
    return check_seed_count("overloaded or degraded",
                            progress.overloaded_count + progress.degraded_count, max_rare_count);
  }
  const bool has_few_degraded =
      check_seed_count("degraded", progress.degraded_count, max_rare_count);
  // The drain time does not show an unfair order. About 1 seed in 300 is overloaded, so chance
  // exceeds this count in under 1 run of 1,000.
  const bool has_few_overloaded =
      check_seed_count("overloaded", progress.overloaded_count, 6 + seed_count / 200);
  return check_drain_time(progress, kind) && has_few_degraded && has_few_overloaded;
}

}  // namespace

bool run_campaign(const CampaignOptions& options) {
  void* memory =
      ::mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress();
  if (options.first_seed == options.last_seed) {
    run_worker(options, progress, 0);  // In this process, for a debugger.
  } else {
    run_worker_processes(options, progress);
  }

  const size_t missed_count =
      options.requires_coverage ? print_coverage(progress, options.seed_kind) : 0;
  if (missed_count > 0) {
    fmt::print("FAILED: {} rare states were never reached\n", missed_count);
  }
  const uint64_t seed_count = options.last_seed - options.first_seed + 1;
  const bool is_fast_enough = check_speed(progress, options.seed_kind, seed_count);
  const uint64_t failed_count = progress.failed_count;
  fmt::print("{} seeds, {} failed, {} overloaded, {} degraded, {} faults, {} simulated seconds\n",
             seed_count, failed_count, progress.overloaded_count.load(),
             progress.degraded_count.load(), progress.fault_count.load(),
             progress.simulated_milliseconds / 1000);
  ::munmap(memory, sizeof(Progress));
  return failed_count == 0 && missed_count == 0 && is_fast_enough;
}

}  // namespace dyad::sim
