#include "lab/load/load_run.h"

#include <fcntl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include "common/base/file.h"
#include "lab/history/history_writer.h"
#include "lab/load/job_stream.h"

namespace dyad::load {
namespace {

constexpr Duration poll_interval = 20ms;

class LoadRun {
 public:
  LoadRun(EventLoop& loop, const LoadOptions& options)
      : loop_(loop),
        options_(options),
        initiator_(loop, options.initiator),
        poll_timer_(loop.create_timer([this] { loop_.stop(); })),
        signal_watch_(loop.watch_readable(options.signal_descriptor, [this] {
          signalfd_siginfo signal{};
          signal_count_ += ::read(options_.signal_descriptor, &signal, sizeof(signal)) > 0 ? 1 : 0;
          loop_.stop();
        })) {}

  StatusOr<LoadResult> run_jobs() {
    loop_.prefault_memory(4 * mib);
    RETURN_IF_ERROR(connect_paths());
    RETURN_IF_ERROR(create_streams());
    fmt::print(stderr, "running: {} volumes on {} paths\n", volumes_.size(),
               initiator_.list_paths().size());
    if (!options_.ready_path.empty()) {
      RETURN_IF_ERROR(open_file(options_.ready_path, O_WRONLY | O_CREAT).status());
    }
    for (const StreamGroup& group : groups_) {
      RETURN_IF_ERROR(run_group(group));
      if (signal_count_ > 0 || !std::ranges::all_of(group, &JobStream::is_finished)) {
        break;
      }
    }
    std::vector<host::PathStatus> paths = initiator_.list_paths();
    issuer_->abandon_requests();
    RETURN_IF_ERROR(advance_watermark(history::final_watermark));
    return LoadResult{.totals = issuer_->get_totals(), .paths = std::move(paths)};
  }

 private:
  // The streams between two stonewalls.
  using StreamGroup = std::vector<std::unique_ptr<JobStream>>;

  void run_loop_briefly() {
    poll_timer_->start(poll_interval);
    loop_.run();
  }

  Status connect_paths() {
    for (const TimePoint deadline = loop_.get_time() + options_.connect_timeout;
         !initiator_.is_ready(); run_loop_briefly()) {
      if (loop_.get_time() >= deadline || signal_count_ > 0) {
        return make_error(StatusCode::kUnavailable, "cannot connect: {}",
                          initiator_.describe_errors());
      }
    }
    for (const host::Namespace& identity : initiator_.list_namespaces()) {
      const auto name = options_.volume_names.find(identity.nsid);
      volumes_.push_back({.identity = identity,
                          .name = name != options_.volume_names.end()
                                      ? name->second
                                      : fmt::format("ns{}", identity.nsid),
                          .history_index = static_cast<uint32_t>(volumes_.size())});
    }
    return {};
  }

  Status create_issuer() {
    VerificationOptions verification = options_.verification;
    verification.first_write_id = history::make_first_write_id(loop_.generate_id());
    verification.has_zeroing_writes = std::ranges::any_of(options_.jobs, [](const JobSpec& job) {
      return job.writes_zeroes || job.has_zero_buffers || job.directions[trim_direction];
    });
    if (!options_.history_path.empty()) {
      history::HistoryHeader header{.first_write_id = verification.first_write_id,
                                    .has_zeroing_writes = verification.has_zeroing_writes};
      ASSIGN_OR_RETURN(header.clock_id, read_boot_id());
      for (const TargetVolume& volume : volumes_) {
        header.volumes.push_back({.key = volume.identity.volume_key, .name = volume.name});
      }
      ASSIGN_OR_RETURN(history_, history::create_history_file(options_.history_path, header));
    }
    issuer_ = std::make_unique<VerifyingIssuer>(loop_, initiator_, history_.get(), verification);
    return {};
  }

  Status create_streams() {
    // A job that does not fit the volumes must not replace an existing history.
    for (const JobSpec& job : options_.jobs) {
      for (uint64_t clone_index = 0; clone_index < job.clone_count; ++clone_index) {
        RETURN_IF_ERROR(AccessPattern::create(job, clone_index, volumes_, {}).status());
      }
    }
    RETURN_IF_ERROR(create_issuer());
    uint32_t stream_index = 0;
    for (const JobSpec& job : options_.jobs) {
      if (groups_.empty() || job.is_stonewall) {
        groups_.emplace_back();
      }
      for (uint64_t clone_index = 0; clone_index < job.clone_count; ++clone_index, ++stream_index) {
        FastRandom seeds(mix_bits(mix_bits(*job.seed) + options_.host_seed) + stream_index);
        ASSIGN_OR_RETURN(auto pattern,
                         AccessPattern::create(job, clone_index, volumes_,
                                               {mix_bits(*job.seed), seeds.draw_bits()}));
        if (options_.written_volumes) {
          pattern.restrict_to_written(*options_.written_volumes);
        }
        if (pattern.get_pass_bytes() == 0) {
          continue;
        }
        groups_.back().push_back(std::make_unique<JobStream>(loop_, *issuer_, job, pattern,
                                                             stream_index, seeds.draw_bits()));
      }
    }
    return {};
  }

  // Returns early, with I/O outstanding, after the drain timeout or a second signal.
  Status run_group(const StreamGroup& group) {
    for (const auto& stream : group) {
      stream->start(loop_.get_time());
    }
    const auto is_over = [this](const auto& stream) {
      return stream->is_finished() ||
             loop_.get_time() - options_.drain_timeout > stream->get_drain_start_time();
    };
    while (signal_count_ < 2 && !std::ranges::all_of(group, is_over)) {
      run_loop_briefly();
      if (signal_count_ > 0) {
        std::ranges::for_each(group, &JobStream::stop_issuing);
      }
      RETURN_IF_ERROR(advance_watermark(issuer_->get_watermark()));
    }
    return {};
  }

  Status advance_watermark(TimePoint watermark) {
    return history_ != nullptr ? history_->advance_watermark(watermark) : Status();
  }

  EventLoop& loop_;
  const LoadOptions& options_;
  host::Initiator initiator_;
  std::unique_ptr<Timer> poll_timer_;
  std::unique_ptr<DescriptorWatch> signal_watch_;
  int signal_count_ = 0;
  std::vector<TargetVolume> volumes_;
  std::unique_ptr<history::HistorySink> history_;
  std::unique_ptr<VerifyingIssuer> issuer_;
  std::vector<StreamGroup> groups_;
};

}  // namespace

StatusOr<std::string> read_boot_id() { return read_file("/proc/sys/kernel/random/boot_id", kib); }

StatusOr<LoadResult> run_load(EventLoop& loop, const LoadOptions& options) {
  return LoadRun(loop, options).run_jobs();
}

}  // namespace dyad::load
