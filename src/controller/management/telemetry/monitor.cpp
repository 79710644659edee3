#include "controller/management/telemetry/monitor.h"

#include "common/base/log.h"
#include "controller/management/telemetry/event_file.h"
#include "controller/management/telemetry/interruption_tracker.h"
#include "controller/management/telemetry/io_window.h"
#include "controller/management/telemetry/load_tracker.h"
#include "controller/management/telemetry/metered_volumes.h"
#include "controller/management/telemetry/path_loss_tracker.h"
#include "controller/management/telemetry/resync_tracker.h"
#include "controller/management/telemetry/view_events.h"
#include "controller/management/telemetry/warning_tracker.h"

namespace dyad::telemetry {
namespace {

constexpr Duration sample_interval = 1s;
constexpr size_t recent_sample_count = 10;
constexpr size_t timeline_sample_count = 300;

class RunningMonitor final : public Monitor {
 public:
  explicit RunningMonitor(const MonitorOptions& options)
      : reactor_(*options.control_reactor),
        read_thread_statistics_(options.read_thread_statistics),
        list_listen_errors_(options.list_listen_errors),
        find_warnings_(options.find_warnings),
        meters_(options.io_reactors),
        events_(options.slot, reactor_.generate_id()),
        event_file_(options.event_file_path) {
    snapshots_.push_back({.time = boot_time_});
    load_events();
    events_.record_event(events_.make_event("boot", "Booted firmware " + options.firmware_version));
  }

  void attach_control_plane(ControlPlane& control_plane) override {
    control_plane_ = &control_plane;
    view_ = control_plane.get_view();
    meters_.set_shard_count(view_.config->shard_count());
    snapshots_.front().solo_work_ps = meters_.sum_solo_work_ps();
    control_plane.add_observer([this] { refresh_view(); });
    sample_timer_ = reactor_.create_timer([this] { take_sample(); });
    sample_timer_->start(sample_interval);
    save_changed_events();
  }

  VolumeService* wrap_volumes(VolumeService* volumes) override {
    meters_.set_volumes(volumes);
    return &meters_;
  }

  std::vector<wire::Event> list_events() const override { return events_.list_events(); }
  Timeline get_timeline() const override { return timeline_; }
  void list_counters(Callback<void(CounterDirectory)> on_done) override {
    meters_.list_counters({.boot_time = boot_time_, .threads = read_thread_statistics_()},
                          std::move(on_done));
  }

  void on_partner_report(const wire::ControllerReport& report) override {
    path_losses_.note_partner_report(report);
    interruptions_.note_partner_generation(
        std::max(report.assigned_generation(), report.applied_generation()), reactor_.get_time());
    if (report.has_event_exchange()) {
      events_.receive_exchange(report.event_exchange());
    }
  }

  // In mirrored mode a write succeeds only if the partner answers after its arrival (safety rule
  // 1). Under load, that dates the partner's failure better than its last heartbeat does.
  void on_session_closed(const Status& cause, TimePoint last_message_time) override {
    events_.reset_exchange();
    interruptions_.note_session_loss(
        get_message(cause), std::max(last_message_time, meters_.get_last_write_start_time()),
        reactor_.get_time());
  }

  void on_transaction_start() override {
    interruptions_.note_transaction_start(reactor_.get_time());
  }

  void on_assignment(OwnershipSummary summary) override {
    resyncs_.note_assignment(summary, reactor_.get_time());
    interruptions_.note_assignment(std::move(summary), reactor_.get_time());
  }

  void on_resync_counters(ResyncCounters counters) override { resyncs_.note_counters(counters); }

  void add_figures(wire::ControllerReport& report) override {
    const TimePoint now = reactor_.get_time();
    interruptions_.update_events(now);
    if (std::exchange(scanned_sequence_, events_.get_sequence()) != events_.get_sequence()) {
      add_event_pauses(recent_io_, recent_sample_count);
    }
    raise_longest_pause(recent_io_, to_microseconds(meters_.get_longest_pause()));
    *report.mutable_last_second_io() = last_second_io_;
    *report.mutable_recent_io() = recent_io_;
    add_shard_loads(report);
    if (report.has_store()) {
      loads_.add_figures(*report.mutable_store());
    }
    if (const auto progress = resyncs_.get_progress(now)) {
      *report.mutable_resync() = *progress;
    }
    for (std::string& error : list_listen_errors_()) {
      report.add_listen_errors(std::move(error));
    }
    for (const HostId host_id : path_losses_.get_pathless_hosts()) {
      report.add_pathless_host_ids(host_id);
    }
    report.set_unix_time_us(get_unix_time_us());
  }

  void add_events(wire::ControllerReport& report) override {
    *report.mutable_event_exchange() = events_.make_exchange();
  }

 private:
  struct Snapshot {
    TimePoint time;
    IoCounters totals;
    Duration longest_pause{};  // Since the previous snapshot.
    std::vector<uint64_t> solo_work_ps;
  };

  void add_shard_loads(wire::ControllerReport& report) const {
    constexpr uint64_t ps_per_us = 1'000'000;
    const Snapshot& start = snapshots_.front();
    const Snapshot& end = snapshots_.back();
    const uint64_t duration_us = to_microseconds(end.time - start.time);
    for (size_t index = 0; duration_us > 0 && index < end.solo_work_ps.size(); ++index) {
      const uint64_t work_us = (end.solo_work_ps[index] - start.solo_work_ps[index]) / ps_per_us;
      report.add_solo_shard_load_percents(static_cast<uint32_t>(100 * work_us / duration_us));
    }
  }

  static void raise_longest_pause(wire::IoWindow& window, uint64_t pause_us) {
    window.set_longest_pause_us(std::max(window.longest_pause_us(), pause_us));
  }

  // Events also know of requests that waited at the partner. Its clock may be slightly ahead.
  void add_event_pauses(wire::IoWindow& window, size_t sample_count) const {
    const uint64_t now_us = get_unix_time_us();
    const uint64_t interval_us = to_microseconds(sample_interval);
    raise_longest_pause(window, events_.find_longest_pause_us(now_us - sample_count * interval_us,
                                                              now_us + interval_us));
  }

  void load_events() {
    const auto stored_events = event_file_.load_events();
    if (!stored_events.ok()) {
      log_warning("starting a new event log: {}", get_message(stored_events.status()));
      return;
    }
    for (const wire::Event& event : *stored_events) {
      events_.merge_event(event);
    }
  }

  void save_changed_events() {
    if (std::exchange(saved_sequence_, events_.get_sequence()) != events_.get_sequence()) {
      event_file_.save_events(events_.list_events());
    }
  }

  void refresh_view() {
    ArrayView view = control_plane_->get_view();
    // A booting controller reports the enclosure as unreachable until its first heartbeat returns.
    if (!has_reached_enclosure_) {
      has_reached_enclosure_ = view_.enclosure_reachable = view.enclosure_reachable;
    }
    record_view_changes(view_, view, events_);
    path_losses_.note_view(view, reactor_.get_time());
    has_config_changed_ |= view.config != view_.config;
    view_ = std::move(view);
  }

  void take_sample() {
    sample_timer_->start(sample_interval);
    snapshots_.push_back({reactor_.get_time(), meters_.sum_totals(), meters_.take_longest_pause(),
                          meters_.sum_solo_work_ps()});
    if (snapshots_.size() > recent_sample_count + 1) {
      snapshots_.pop_front();
    }
    interruptions_.update_events(reactor_.get_time());
    last_second_io_ = make_window(1);
    recent_io_ = make_window(recent_sample_count);

    refresh_view();
    warnings_.note_warnings(view_, find_warnings_(view_));
    extend_timeline();
    sample_loads();
    save_changed_events();
    if (std::exchange(has_config_changed_, false)) {
      drop_unconfigured_counters();
    }
  }

  void sample_loads() {
    if (!view_.config->has_store() || std::exchange(is_sampling_loads_, true)) {
      return;
    }
    meters_.take_volume_work([this](VolumeWork work) {
      reactor_.post([this, work = std::move(work)] {
        is_sampling_loads_ = false;
        loads_.add_sample(*view_.config, work, read_thread_statistics_().busy_times,
                          reactor_.get_time());
      });
    });
  }

  wire::IoWindow make_window(size_t sample_count) const {
    const size_t start_index = snapshots_.size() - std::min(snapshots_.size(), sample_count + 1);
    const Snapshot& start = snapshots_[start_index];
    const Snapshot& end = snapshots_.back();
    wire::IoWindow window = make_io_window(start.totals, end.totals, end.time - start.time);
    for (size_t index = start_index + 1; index < snapshots_.size(); ++index) {
      raise_longest_pause(window, to_microseconds(snapshots_[index].longest_pause));
    }
    add_event_pauses(window, sample_count);
    return window;
  }

  void extend_timeline() {
    TimelineSample sample{.time_us = get_unix_time_us()};
    IoSummary io;
    for (const ControllerView& controller : view_.controllers) {
      if (controller.online) {
        io.add_window(controller.report.last_second_io());
        sample.dirty_bytes += controller.report.dirty_bytes();
        sample.single_copy_bytes += controller.report.single_copy_bytes();
      }
    }
    sample.reads_per_second = io.reads_per_second;
    sample.writes_per_second = io.writes_per_second;
    sample.latency_p50_ms = io.latency.estimate_quantile_ms(0.5);
    sample.latency_p99_ms = io.latency.estimate_quantile_ms(0.99);
    sample.longest_pause_us = io.longest_pause_us;
    timeline_.push_back(sample);
    if (timeline_.size() > timeline_sample_count) {
      timeline_.pop_front();
    }
  }

  void drop_unconfigured_counters() {
    const auto list_ids = [](const auto& configs) {
      std::vector<uint32_t> ids;
      ids.reserve(configs.size());
      for (const auto& config : configs) {
        ids.push_back(config.id());
      }
      return ids;
    };
    meters_.retain_counters(list_ids(view_.config->volumes()), list_ids(view_.config->hosts()));
  }

  Reactor& reactor_;
  const std::function<ThreadStatistics()> read_thread_statistics_;
  const std::function<std::vector<std::string>()> list_listen_errors_;
  const std::function<upgrade::Obstacles(const ArrayView&)> find_warnings_;
  const TimePoint boot_time_ = reactor_.get_time();
  MeteredVolumes meters_;
  EventLog events_;
  EventFile event_file_;
  uint64_t saved_sequence_ = 0;
  uint64_t scanned_sequence_ = 0;  // The changes of events_ that recent_io_ reflects.
  ResyncTracker resyncs_{events_};
  PathLossTracker path_losses_;
  LoadTracker loads_{boot_time_};
  bool is_sampling_loads_ = false;
  WarningTracker warnings_{events_};
  InterruptionTracker interruptions_{
      events_, [this](ResumeProbe probe) { meters_.start_probe(std::move(probe)); }};

  ControlPlane* control_plane_ = nullptr;
  ArrayView view_;
  bool has_reached_enclosure_ = false;
  bool has_config_changed_ = false;

  std::unique_ptr<Timer> sample_timer_;
  std::deque<Snapshot> snapshots_;
  wire::IoWindow last_second_io_;
  wire::IoWindow recent_io_;
  Timeline timeline_;
};

}  // namespace

std::unique_ptr<Monitor> Monitor::create(const MonitorOptions& options) {
  return std::make_unique<RunningMonitor>(options);
}

}  // namespace dyad::telemetry
