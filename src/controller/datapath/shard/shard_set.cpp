#include "controller/datapath/shard/shard_set.h"

#include "common/base/volume_scope.h"
#include "common/format/volume_shard.h"
#include "controller/datapath/shard/shard.h"

namespace dyad {

ShardSet::ShardSet(Reactor& control_reactor, std::vector<Reactor*> io_reactors,
                   ShardOptions options, const CacheFile& file, ShardSetEvents events)
    : control_reactor_(control_reactor),
      io_reactors_(std::move(io_reactors)),
      options_(std::move(options)),
      file_(file),
      events_(std::move(events)),
      pool_(file.get_identity().frame_count),
      shards_(options_.shard_count) {}

ShardSet::~ShardSet() = default;

uint32_t ShardSet::get_shard_index(VolumeId volume_id) const {
  return get_volume_shard_index(volume_id, options_.shard_count);
}

void ShardSet::submit(IoRequest& request) {
  const uint32_t shard_index = get_shard_index(request.volume_id);
  Reactor& reactor = get_reactor(shard_index);
  if (&reactor == request.origin) {
    shards_[shard_index]->submit_request(request, false);
    return;
  }
  request.progress.shard = shards_[shard_index].get();
  request.run = [](Job& job) {
    auto& posted = static_cast<IoRequest&>(job);
    static_cast<Shard*>(posted.progress.shard)->submit_request(posted, false);
  };
  reactor.post(request);
}

Task<> ShardSet::recover_cache(std::vector<VolumeAssignment> assignments) {
  absl::flat_hash_map<VolumeId, VolumePlacement> placements;
  for (const VolumeAssignment& assignment : assignments) {
    const VolumeId volume_id = assignment.target.volume_id;
    placements[volume_id] = {.volume_index = assignment.volume_index,
                             .shard_index = get_shard_index(volume_id)};
  }
  CacheScan scan(file_, pool_, FrameBudget(options_.transfer_limit_bytes), options_.shard_count,
                 std::move(placements));
  const auto scan_part = [&](uint32_t shard_index) {
    start_shard(shard_index);
    const VolumeScope scope(cache_index_scope_id);
    scan.scan_part(shard_index);
  };
  co_await await_callback([&](auto on_done) { run_on_shards(scan_part, on_done); });

  const auto parts = split_assignments(std::move(assignments));
  const auto adopt_part = [&](uint32_t shard_index) {
    const VolumeScope scope(cache_index_scope_id);
    shards_[shard_index]->adopt_cache(scan, shard_index, parts[shard_index]);
    shards_[shard_index]->apply_assignments(parts[shard_index]);
  };
  co_await await_callback([&](auto on_done) { run_on_shards(adopt_part, on_done); });
}

void ShardSet::start_shard(uint32_t shard_index) {
  ShardEvents events{
      .on_milestone = [this] { control_reactor_.post([this] { events_.on_milestone(); }); },
      .on_link_failure =
          [this](SessionId session_id, const Status& cause) {
            // A deep copy: ThreadSanitizer cannot see libabsl release a shared Status.
            control_reactor_.post(
                [this, session_id, cause = Status(cause.code(), cause.message())] {
                  events_.on_link_failure(session_id, cause);
                });
          }};
  events.store_reservations = [this, shard_index](ReservationChange change) {
    post_reservation_change(get_reactor(shard_index), std::move(change));
  };
  shards_[shard_index] =
      std::make_unique<Shard>(get_reactor(shard_index), options_, shard_index, file_, pool_,
                              destage_totals_, scheduler_totals_, std::move(events));
}

void ShardSet::post_reservation_change(Reactor& origin, ReservationChange change) {
  change.on_done = [&origin, on_done = std::move(change.on_done)](IoStatus status) mutable {
    origin.post([on_done = std::move(on_done), status]() mutable { on_done(status); });
  };
  control_reactor_.post([this, change = std::move(change)]() mutable {
    events_.store_reservations(std::move(change));
  });
}

std::vector<std::vector<VolumeAssignment>> ShardSet::split_assignments(
    std::vector<VolumeAssignment> assignments) const {
  std::vector<std::vector<VolumeAssignment>> parts(options_.shard_count);
  for (std::vector<VolumeAssignment>& part : parts) {
    part.reserve(divide_round_up(assignments.size(), parts.size()) + 1);
  }
  for (VolumeAssignment& assignment : assignments) {
    parts[get_shard_index(assignment.target.volume_id)].push_back(std::move(assignment));
  }
  return parts;
}

void ShardSet::apply_assignments(std::vector<VolumeAssignment> assignments,
                                 std::vector<PartitionAssignment> partitions) {
  auto parts = std::make_shared<std::vector<std::vector<VolumeAssignment>>>(
      split_assignments(std::move(assignments)));
  auto partition_parts =
      std::make_shared<std::vector<std::vector<PartitionAssignment>>>(options_.shard_count);
  for (PartitionAssignment& partition : partitions) {
    (*partition_parts)[get_shard_index(partition.id)].push_back(std::move(partition));
  }
  run_on_shards([this, parts, partition_parts](uint32_t shard_index) {
    shards_[shard_index]->assign_partitions(std::move((*partition_parts)[shard_index]));
    shards_[shard_index]->apply_assignments(std::move((*parts)[shard_index]));
  });
}

void ShardSet::assign_journal_pool(std::shared_ptr<const PoolAssignment> assignment) {
  run_on_shards([this, assignment = std::move(assignment)](uint32_t shard_index) {
    shards_[shard_index]->assign_journal_pool(assignment.get());
  });
}

void ShardSet::collect_report(Callback<void(ShardReport)> on_collected) {
  auto parts = std::make_shared<std::vector<ShardReport>>(options_.shard_count);
  const auto report_part = [this, parts](uint32_t shard_index) {
    (*parts)[shard_index] = shards_[shard_index]->make_report();
  };
  run_on_shards(report_part, [parts, on_collected = std::move(on_collected)]() mutable {
    ShardReport report;
    for (const ShardReport& part : *parts) {
      report += part;
    }
    on_collected(std::move(report));
  });
}

DataPathSample ShardSet::sample_health(SessionId session_id) {
  const TimePoint now = control_reactor_.get_time();
  DataPathSample sample{.are_links_probed = true};
  for (uint32_t shard_index = 0; shard_index < gauges_.size(); ++shard_index) {
    ShardGauge& gauge = gauges_[shard_index];
    sample.thread_delay = std::max(sample.thread_delay, gauge.thread_probe.get_delay(now));
    if (shard_index < options_.shard_count) {
      sample.link_delay = std::max(sample.link_delay, gauge.link.probe.get_delay(now));
      sample.sent_bytes += gauge.link.sent_bytes;
      sample.received_bytes += gauge.link.received_bytes;
      sample.drive_bytes += gauge.drive_bytes.exchange(0);
      sample.host_bytes += gauge.host_bytes.exchange(0);
      sample.lacks_drive_connection |= !gauge.are_drives_connected;
      sample.are_links_probed &= gauge.link.probed_session_id == session_id;
    }
    if (!gauge.thread_probe.is_pending()) {
      gauge.thread_probe.start_probe(now);
      // One post would wait only for the rest of the current iteration. A write waits for whole
      // ones.
      get_reactor(shard_index).post([this, shard_index] {
        get_reactor(shard_index).post([this, shard_index] { probe_shard(shard_index); });
      });
    }
  }
  sample.sent_bytes -= std::exchange(sampled_sent_bytes_, sample.sent_bytes);
  sample.received_bytes -= std::exchange(sampled_received_bytes_, sample.received_bytes);
  DEBUG_ONLY(check_invariants());
  return sample;
}

void ShardSet::set_congestion(bool is_mirror_link_congested, uint64_t background_window_bytes) {
  for (ShardGauge& gauge : gauges_) {
    gauge.link.is_congested = is_mirror_link_congested;
    gauge.background_window_bytes =
        background_window_bytes /
        (background_window_bytes == UINT64_MAX ? 1 : options_.shard_count);
  }
}

void ShardSet::check_invariants() const {
  DCHECK_GE(gauges_.size(), shards_.size());
  DCHECK_LE(destage_totals_.urgent_shard_count.load(), std::ssize(shards_));
  DCHECK_LE(destage_totals_.pressure_shard_counts.front().load(), std::ssize(shards_));
}

void ShardSet::probe_shard(uint32_t shard_index) {
  ShardGauge& gauge = gauges_[shard_index];
  gauge.thread_probe.finish_probe(get_reactor(shard_index).get_time());
  if (shard_index < options_.shard_count) {
    gauge.are_drives_connected = shards_[shard_index]->are_drives_connected();
    shards_[shard_index]->set_background_window(gauge.background_window_bytes);
    gauge.drive_bytes += shards_[shard_index]->take_drive_bytes();
    gauge.host_bytes += shards_[shard_index]->take_host_bytes();
    if (MirrorLink* link = shards_[shard_index]->get_link()) {
      link->watch_partner();
    }
  }
}

void ShardSet::open_links(std::vector<DetachedChannel> channels, SessionId session_id) {
  auto parts = std::make_shared<std::vector<DetachedChannel>>(std::move(channels));
  run_on_shards([this, parts, session_id](uint32_t shard_index) {
    shards_[shard_index]->open_link(std::move((*parts)[shard_index]), session_id,
                                    gauges_[shard_index].link);
  });
}

void ShardSet::mark_links_proven() {
  run_on_shards([this](uint32_t shard_index) {
    if (MirrorLink* link = shards_[shard_index]->get_link()) {
      link->mark_proven();
    }
  });
}

void ShardSet::close_links() {
  run_on_shards([this](uint32_t shard_index) { shards_[shard_index]->close_link(); });
}

void ShardSet::exchange_outcomes(OutcomeMessages received,
                                 Callback<void(OutcomeMessages)> on_collected) {
  auto parts = std::make_shared<std::vector<OutcomeMessages>>(options_.shard_count);
  const auto exchange_part = [this, parts, received = std::move(received)](uint32_t shard_index) {
    (*parts)[shard_index] = shards_[shard_index]->exchange_outcomes(received);
  };
  run_on_shards(exchange_part, [parts, on_collected = std::move(on_collected)]() mutable {
    OutcomeMessages sent;
    for (const OutcomeMessages& part : *parts) {
      std::ranges::copy(part.queries, std::back_inserter(sent.queries));
      std::ranges::copy(part.repeated_queries, std::back_inserter(sent.repeated_queries));
      std::ranges::copy(part.replies, std::back_inserter(sent.replies));
    }
    on_collected(std::move(sent));
  });
}

void ShardSet::find_lost_ranges(LostRangeQuery query) {
  const uint32_t shard_index = get_shard_index(query.volume_id);
  query.on_done = [this, on_done = std::move(query.on_done)](StatusOr<LostRanges> result) mutable {
    control_reactor_.post([on_done = std::move(on_done), result = std::move(result)]() mutable {
      on_done(std::move(result));
    });
  };
  get_reactor(shard_index).post([this, shard_index, query = std::move(query)]() mutable {
    shards_[shard_index]->find_lost_ranges(std::move(query));
  });
}

void ShardSet::set_isolated(bool is_isolated) {
  run_on_shards([this, is_isolated](uint32_t shard_index) {
    shards_[shard_index]->set_isolated(is_isolated);
  });
}

void ShardSet::reconnect_drives() {
  run_on_shards([this](uint32_t shard_index) { shards_[shard_index]->reconnect_drives(); });
}

void ShardSet::run_on_shards(const std::function<void(uint32_t)>& work, Callback<void()> on_done) {
  struct Barrier {
    std::atomic<uint32_t> remaining_count;
    Callback<void()> on_done;
  };
  // Reactors without a shard take part too, so that the watchdog notices if one hangs.
  const auto part_count = static_cast<uint32_t>(gauges_.size());
  auto barrier = std::make_shared<Barrier>(part_count, std::move(on_done));
  for (uint32_t shard_index = 0; shard_index < part_count; ++shard_index) {
    get_reactor(shard_index).post([this, work, barrier, shard_index] {
      if (shard_index < options_.shard_count) {
        work(shard_index);
      }
      if (--barrier->remaining_count == 0 && barrier->on_done) {
        control_reactor_.post(std::move(barrier->on_done));
      }
    });
  }
}

}  // namespace dyad
