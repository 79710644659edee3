#include "sim/array/enclosure_node.h"

#include "common/base/check.h"
#include "common/format/recovery_record.h"
#include "enclosure/server/server.h"

namespace dyad::sim {

// One server process's access to the node's media.
class EnclosureNode::Storage final : public enclosure::Drives,
                                     public enclosure::ReservationStore,
                                     public enclosure::WriteAudit {
 public:
  explicit Storage(EnclosureNode& node) : node_(node), random_(node.simulation_.get_random()) {}

  bool try_read(const DriveRange& range, MutableBytes output) override {
    if (!random_.draw_percent(node_.options_.cached_read_percent)) {
      return false;
    }
    node_.drives_.read_range(range, output);
    return true;
  }

  void read(const DriveRange& range, Reactor& reactor,
            Callback<void(StatusOr<std::vector<std::byte>>)> on_done) override {
    run_operation(reactor, draw_delay(), std::move(on_done), [this, range] {
      std::vector<std::byte> data(range.length_bytes);
      node_.drives_.read_range(range, data);
      return data;
    });
  }

  Status write(const DriveRange& range, Bytes data) override {
    const Extent& failing = node_.faults_.failing_extent;
    if (range.offset_bytes - failing.offset_bytes < failing.length_bytes &&
        range.drive_index != node_.faults_.exempt_drive_index) {
      return absl::DataLossError("the extent has failed");
    }
    Status status = draw_status("write");
    DriveRange written = range;
    if (!status.ok()) {
      written.length_bytes = round_down(random_.draw_index(range.length_bytes + 1), sector_bytes);
    }
    node_.drives_.write_range(written, data);
    return status;
  }

  void deallocate_prefix(const DriveRange& range, Reactor& reactor,
                         Callback<void(StatusOr<uint64_t>)> on_done) override {
    DriveRange prefix = range;
    if (random_.draw_percent(20)) {
      prefix.length_bytes = round_up(1 + random_.draw_index(range.length_bytes), sector_bytes);
    }
    run_operation(reactor, draw_delay() / 8 + node_.faults_.extra_deallocation_delay,
                  std::move(on_done), [this, prefix]() -> StatusOr<uint64_t> {
                    RETURN_IF_ERROR(draw_status("deallocation"));
                    node_.drives_.zero_range(prefix);
                    return prefix.length_bytes;
                  });
  }

  void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) override {
    ++node_.storage_step_count_;
    run_operation(
        reactor, draw_delay() + node_.faults_.extra_sync_delay,
        [callback = std::move(on_done)](const Status& /*status*/) mutable { callback(); },
        [this, drive_index, change_sequence = node_.drives_.get_change_sequence()] {
          Status status = draw_status("sync");
          if (status.ok()) {
            node_.drives_.sync_drive(drive_index, change_sequence);
          } else {
            ++sync_failure_counts_.at(drive_index);
            node_.drives_.discard_write_cache(drive_index, 50, random_);
          }
          return status;
        });
  }

  uint64_t get_sync_failure_count(uint32_t drive_index) const override {
    return sync_failure_counts_.at(drive_index);
  }

  StatusOr<enclosure::StoredState> load_state() override { return node_.state_; }

  void commit_update(std::shared_ptr<const enclosure::StateUpdate> update, Reactor& reactor,
                     Callback<void(Status)> on_done) override {
    run_operation(reactor, draw_delay(), std::move(on_done), [this, update] {
      Status status = draw_status("commit");
      if (status.ok() || random_.draw_percent(50)) {
        node_.store_update(*update);
      }
      return status;
    });
  }

  void record_write(const enclosure::VolumeWriter& writer) override {
    if (const Status status = node_.single_writer_checker_.check_write(writer); !status.ok()) {
      node_.simulation_.report_violation("single writer: {}", get_message(status));
    }
  }

 private:
  Duration draw_delay() {
    const Duration max_delay = node_.options_.max_storage_delay;
    return random_.draw_duration(max_delay / 16, max_delay);
  }

  Status draw_status(std::string_view operation_name) {
    if (!random_.draw_percent(node_.faults_.failure_percent)) {
      return {};
    }
    node_.simulation_.trace_event("storage fails a {}", operation_name);
    return {StatusCode::kDataLoss, "injected storage failure"};
  }

  // Runs `operation` after `delay`, as a worker thread would, unless the process has ended.
  template <typename OnDone, typename Operation>
  void run_operation(Reactor& reactor, Duration delay, OnDone on_done, Operation operation) {
    node_.simulation_.schedule_event(
        delay, [this, lifetime = std::weak_ptr(lifetime_), &reactor, on_done = std::move(on_done),
                operation = std::move(operation)]() mutable {
          if (!lifetime.expired()) {
            node_.simulation_.set_actor(node_.machine_.name);
            reactor.post([on_done = std::move(on_done), result = operation()]() mutable {
              on_done(std::move(result));
            });
          }
        });
  }

  EnclosureNode& node_;
  Random& random_;
  std::array<uint64_t, drive_count> sync_failure_counts_{};
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

EnclosureNode::EnclosureNode(Network& network, const EnclosureOptions& options)
    : network_(network),
      simulation_(network.get_simulation()),
      options_(options),
      machine_(network.add_machine("enclosure", 5h)) {
  state_.table.drive_bytes = simulated_drive_bytes;
}

void EnclosureNode::format_drives(const ReservationTransaction& transaction, uint64_t generation) {
  enclosure::apply_update({.generation = generation, .reservations = transaction.updates}, state_);
}

void EnclosureNode::start() {
  if (process_ != nullptr) {
    return;
  }
  simulation_.trace_event("start enclosure");
  network_.set_powered(machine_, true);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    drives_.sync_drive(drive_index, drives_.get_change_sequence());
  }
  process_ = std::make_unique<Process>(network_, machine_, options_.process);
  process_->get_reactor(0).post([this] {
    auto& storage = process_->create_object<Storage>(*this);
    auto server = enclosure::start_server({
        .listen_endpoint = get_endpoint(),
        .secret = array_secret,
        .write_bytes_per_second = options_.write_bytes_per_second,
        .control_reactor = &process_->get_reactor(0),
        .drive_reactors = process_->get_worker_reactors(),
        .drives = &storage,
        .store = &storage,
        .write_audit = &storage,
    });
    CHECK(server.ok());
    process_->adopt_object(*std::move(server));
  });
}

void EnclosureNode::kill() {
  simulation_.record_fault("kill enclosure");
  Process::kill(std::move(process_));
}

void EnclosureNode::cut_power() {
  simulation_.record_fault("cut power of enclosure");
  network_.set_powered(machine_, false);
  Process::kill(std::move(process_));
  Random& random = simulation_.get_random();
  const uint32_t survival_percent = random.choose_value({0U, 0U, 50U, 90U});
  size_t lost_sector_count = 0;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    lost_sector_count += drives_.discard_write_cache(drive_index, survival_percent, random);
  }
  if (lost_sector_count > 0) {
    simulation_.trace_event("{} unsynced sectors are lost", lost_sector_count);
  }
}

bool EnclosureNode::is_healthy() const {
  return process_ != nullptr && process_->is_healthy() && faults_ == StorageFaults();
}

void EnclosureNode::store_update(const enclosure::StateUpdate& update) {
  ++storage_step_count_;
  enclosure::apply_update(update, state_);
  for (const auto& [volume_id, reservation] : update.reservations) {
    if (volume_id != system_volume_id) {
      trace_reservation(volume_id);
    }
  }
  for (const auto& [volume_id, marker] : update.markers) {
    simulation_.trace_detail("volume {}: checkpoint_lsn={}", volume_id, marker);
  }
}

void EnclosureNode::trace_reservation(VolumeId volume_id) {
  const Reservation& reservation = state_.table.reservations.at(volume_id);
  const auto record = decode_recovery_record(reservation.value);
  if (!record.ok()) {
    simulation_.report_violation("volume {}: {}", volume_id, get_message(record.status()));
    return;
  }
  simulation_.trace_event(
      "generation {} stores volume {}: holder={} epoch={} {} {} checkpoint_lsn={} "
      "journal_start_lsn={} epoch_start_lsn={}",
      state_.table.generation, volume_id,
      reservation.holder_boot_id != 0 ? to_string(reservation.holder_slot) : "none",
      reservation.epoch, to_string(record->mode),
      record->get_established_epoch() == reservation.epoch       ? "established"
      : record->get_established_epoch() + 1 == reservation.epoch ? "recovering"
                                                                 : "recovering again",
      reservation.marker, record->journal_start_lsn, record->epoch_starts.back().first_lsn);
}

}  // namespace dyad::sim
