#include "controller/controller.h"

#include "common/base/log.h"
#include "common/base/volume_scope.h"
#include "controller/cache_boot.h"
#include "controller/datapath/cache/frame_allocator.h"
#include "controller/failover/coordinator.h"
#include "controller/failover/partition_balancer.h"
#include "controller/frontend/common/connection_balancer.h"
#include "controller/host_targets.h"

namespace dyad {
namespace {

// Returns whether earlier boots kept failing to index the cache, and no volume needs its records.
bool should_replace_cache(const ControllerOptions& options, const ArrayState& state) {
  return std::ranges::count(options.quarantined_volume_ids, cache_index_scope_id) > 0 &&
         std::ranges::all_of(state.volumes, [](const auto& entry) {
           return entry.second.record.is_complete_on_drives(entry.second.get_checkpoint_lsn());
         });
}

}  // namespace

Controller::Controller(ControllerOptions options)
    : options_(std::move(options)), boot_id_(options_.control_reactor->generate_id()) {
  coordinator_ = std::make_unique<Coordinator>(
      *options_.control_reactor,
      CoordinatorOptions{
          .shard_options = get_shard_options(),
          .initial_lsn = options_.initial_lsn,
          .has_battery =
              [this] { return options_.has_battery && options_.cache_medium->can_use_battery(); },
          .get_firmware_report = [this] { return options_.get_firmware_report(); },
          .is_machine_congested = options_.is_machine_congested,
          .get_unix_time = options_.get_unix_time,
          .on_progress = std::move(options_.on_progress),
          .on_exit = [this](Status cause) { options_.on_exit(std::move(cause)); },
          .failover_observer = options_.failover_observer});
  coordinator_->add_observer([this] { remove_quarantined_files_if_redundant(); });
  boot_.start();
}

Controller::~Controller() = default;

uint64_t Controller::get_connection_move_count() const {
  return connection_balancer_ ? connection_balancer_->get_move_count() : 0;
}

void Controller::set_adopted_addresses(const std::set<std::string>& addresses) {
  front_end_->set_adopted_addresses(addresses);
}

Task<> Controller::boot() {
  log_info("controller {} is booting: firmware={} boot_id={:016x}", to_string(options_.slot),
           options_.get_firmware_report().version(), boot_id_);
  co_await coordinator_->load_state();
  options_.on_configured(*coordinator_);

  const StateStore& store = coordinator_->get_store();
  if (!store.is_format_readable()) {
    log_warning("this firmware cannot read format level {}",
                store.get_state().config->format_level());
  } else if (const Status status = co_await start_data_path(*store.get_state().config);
             !status.ok()) {
    options_.on_exit(status);
  }
}

Task<Status> Controller::start_data_path(wire::ArrayConfig config) {
  Reactor& reactor = *options_.control_reactor;
  CacheIdentity identity{
      .cache_id = reactor.generate_id(),
      .frame_count = FrameBudget(options_.transfer_limit_bytes)
                         .get_file_frame_count(config.cache_bytes(), config.shard_count())};
  std::ranges::copy(config.uuid(), identity.array_uuid.begin());
  const ControllerView self = coordinator_->get_view().controllers[to_index(options_.slot)];
  const BootHeartbeats heartbeats{coordinator_->get_heartbeat_client(),
                                  self.report.SerializeAsString()};
  auto file = co_await open_cache_file(*options_.cache_medium, heartbeats, identity);
  if (!file.ok()) {
    co_return file.status();
  }
  const Status verdict =
      co_await coordinator_->verify_cache_position(file->get_header().load_store_position());
  if (!verdict.ok()) {
    co_return make_error(verdict.code(), "refusing the enclosure: {}", get_message(verdict));
  }
  if (file->get_identity().cache_id != identity.cache_id &&
      should_replace_cache(options_, coordinator_->get_store().get_state())) {
    log_error("quarantining the cache file: this firmware keeps failing while it indexes it");
    file = co_await create_cache_file(*options_.cache_medium, heartbeats, identity);
    if (!file.ok()) {
      co_return file.status();
    }
  }
  const uint64_t min_frame_count =
      FrameBudget(options_.transfer_limit_bytes).get_floor() * config.shard_count();
  if (file->get_identity().frame_count < min_frame_count) {
    co_return make_input_error("the cache file has frame_count={}, but this firmware needs {}",
                               file->get_identity().frame_count, min_frame_count);
  }
  cache_file_ = *file;

  const TimePoint scan_time = reactor.get_time();
  ShardOptions shard_options = get_shard_options();
  shard_options.shard_count = config.shard_count();
  shard_options.quarantined_volume_ids = options_.quarantined_volume_ids;
  shards_ = std::make_unique<ShardSet>(reactor, options_.io_reactors, shard_options, *file,
                                       coordinator_->make_shard_events());
  co_await shards_->recover_cache(coordinator_->get_boot_assignments());
  log_info("cache {:016x} indexed in {:.0f} ms", file->get_identity().cache_id,
           to_milliseconds(reactor.get_time() - scan_time));

  if (const uint32_t threshold_percent = options_.tuning.balance_threshold_percent;
      options_.list_demand_times && threshold_percent < 100) {
    connection_balancer_ = std::make_unique<ConnectionBalancer>(reactor, options_.list_demand_times,
                                                                threshold_percent / 100.0);
    partition_balancer_ =
        std::make_unique<PartitionBalancer>(reactor, *coordinator_, threshold_percent);
  }
  const auto add_connection = [this](std::shared_ptr<ConnectionPlacement> placement) {
    if (connection_balancer_) {
      connection_balancer_->add_connection(std::move(placement));
    }
  };
  front_end_ = create_host_targets({.slot = options_.slot,
                                    .boot_id = boot_id_,
                                    .firmware_version = options_.get_firmware_report().version(),
                                    .transfer_limit_bytes = options_.transfer_limit_bytes,
                                    .control_reactor = &reactor,
                                    .io_reactors = options_.io_reactors,
                                    .volumes = options_.wrap_volumes(shards_.get()),
                                    .catalog_source = coordinator_.get(),
                                    .can_accept_connection = options_.can_accept_connection,
                                    .on_connection = add_connection});
  Status status = co_await coordinator_->start_serving(*file, *shards_, *front_end_);
  std::vector<Endpoint> portals;
  for (const wire::PortConfig& port : get_slot_config(config, options_.slot).nvme_ports()) {
    portals.push_back(*parse_endpoint(port.listen_address()));
  }
  status.Update(front_end_->listen(portals));
  coordinator_->mark_listening();
  co_return status;
}

ShardOptions Controller::get_shard_options() const {
  return {.access = {.endpoint = options_.enclosure_endpoint,
                     .secret = options_.secret,
                     .slot = options_.slot,
                     .boot_id = boot_id_,
                     .witness = witness_},
          .transfer_limit_bytes = options_.transfer_limit_bytes,
          .failure_timeout = options_.failure_timeout,
          .tuning = options_.tuning};
}

void Controller::remove_quarantined_files_if_redundant() {
  if (!has_been_redundant_ && coordinator_->get_view().state == RedundancyState::redundant) {
    has_been_redundant_ = true;
    options_.cache_medium->remove_quarantined_files();
  }
}

}  // namespace dyad
