#include "sim/array/enclosure_node.h"

#include "common/base/check.h"
#include "common/config/stored_config.h"
#include "common/format/journal_pool_layout.h"
#include "common/format/recovery_record.h"
#include "common/protocol/array_config.pb.h"
#include "enclosure/server/server.h"

namespace dyad::sim {

// One server process's access to the node's media.
class EnclosureNode::Storage final : public enclosure::Drives,
                                     public enclosure::ReservationStore,
                                     public enclosure::WriteAudit {
  using DriveOperation = enclosure::DriveOperation;
  using Opcode = enclosure::Opcode;

 public:
  explicit Storage(EnclosureNode& node)
      : node_(node), process_(node.process_.get()), random_(node.simulation_.get_random()) {
    for (uint32_t index = 0; index < drive_count; ++index) {
      const DriveBay& bay = node.media_.bays[index];
      const DriveFault& fault = node.drive_faults_[index];
      const std::optional<DriveUse>& use = node.media_.state.drive_use;
      const bool fails_to_open =
          (fault.is_failed || fault.is_hung) && use && use->is_all_data_redundant;
      initial_states_[index] = {.status = fails_to_open ? absl::DataLossError("it does not open")
                                                        : check_present(index)};
      if (initial_states_[index].status.ok()) {
        initial_states_[index] = {.incarnation = bay.incarnation, .copy_log = bay.copy_area};
      }
    }
  }

  bool try_execute(DriveOperation& operation) override {
    const bool may_be_cached =
        operation.opcode == Opcode::read ||
        (operation.opcode == Opcode::write && node_.faults_.extra_write_delay == Duration());
    const DriveFault& fault = get_fault(operation);
    if (!may_be_cached || is_hung(operation) || fault.is_hung ||
        fault.extra_read_delay > Duration() ||
        !random_.draw_percent(node_.options_.cached_read_percent)) {
      return false;
    }
    record_operation(operation);
    apply_operation(operation);
    return true;
  }

  void submit(DriveOperation& operation) override {
    const DriveFault& fault = get_fault(operation);
    if (fault.is_hung) {
      run_later(50ms, [this, &operation] { submit(operation); });
      return;
    }
    record_operation(operation);
    const Duration extra_delay =
        operation.opcode == Opcode::read ? fault.extra_read_delay : fault.extra_write_delay;
    run_later(is_hung(operation)
                  ? 1h
                  : draw_operation_delay(operation.opcode) + queue_on_disk(operation) + extra_delay,
              [this, &operation] {
                if (operation.opcode == Opcode::write_fua) {
                  start_fua_write(operation);
                } else {
                  apply_operation(operation);
                  operation.reactor->post(operation);
                }
              });
  }

  enclosure::LabelCounters get_initial_counters(uint32_t drive_index) const override {
    return initial_states_.at(drive_index).status.ok() ? node_.media_.labels.at(drive_index)
                                                       : enclosure::LabelCounters();
  }

  void write_label(uint32_t drive_index, const enclosure::LabelCounters& counters, Reactor& reactor,
                   Callback<void(Status)> on_done) override {
    run_operation(reactor, draw_delay() / 4, std::move(on_done), [this, drive_index, counters] {
      RETURN_IF_ERROR(check_present(drive_index));
      Status status = draw_status("label write");
      if (status.ok() || random_.draw_percent(50)) {
        node_.media_.labels.at(drive_index) = counters;
      }
      return status;
    });
  }

  void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) override {
    ++node_.storage_step_count_;
    node_.simulation_.trace_detail("sync drive={}", drive_index);
    run_operation(
        reactor, draw_delay() + node_.faults_.extra_sync_delay,
        [callback = std::move(on_done)](const Status& /*status*/) mutable { callback(); },
        [this, drive_index, change_sequence = node_.media_.drives.get_change_sequence()] {
          Status status = draw_status("sync");
          if (status.ok()) {
            node_.media_.drives.sync_drive(drive_index, change_sequence);
          } else {
            ++sync_failure_counts_.at(drive_index);
            node_.media_.drives.discard_write_cache(drive_index, 50, random_);
          }
          return status;
        });
  }

  uint64_t get_sync_failure_count(uint32_t drive_index) const override {
    return sync_failure_counts_.at(drive_index);
  }

  enclosure::MediaIdentity get_identity() const override {
    return {node_.media_.state.enclosure_id, node_.options_.drive_bytes};
  }

  const enclosure::InitialDriveState& get_initial_state(uint32_t drive_index) const override {
    return initial_states_.at(drive_index);
  }

  void exclude_drive(uint32_t drive_index, const Status& cause,
                     uint64_t min_change_count) override {
    node_.simulation_.trace_event("starting without drive {}: {}", drive_index, get_message(cause));
    min_change_counts_.at(drive_index) = min_change_count;
  }

  void prepare_drive(uint32_t drive_index, const enclosure::DriveChange& change, Reactor& reactor,
                     Callback<void(Status)> on_done) override {
    run_drive_work(drive_index, reactor, std::move(on_done), [this, drive_index, change] {
      DriveBay& bay = node_.media_.bays.at(drive_index);
      if (change.removes_use && check_present(drive_index).ok()) {
        bay = {};
      }
      if (!change.replacement_counters || bay.is_empty) {
        return check_present(drive_index);
      }
      bay = {.incarnation = change.use.incarnations.at(drive_index)};
      node_.media_.labels.at(drive_index) = *change.replacement_counters;
      return Status();
    });
  }

  void set_use(const std::optional<DriveUse>& use) override { use_ = use; }

  Status read_copy(uint32_t drive_index, uint64_t offset_bytes,
                   MutableBytes output) const override {
    CHECK_EQ(offset_bytes, enclosure::max_copy_log_bytes);
    std::string area = node_.media_.bays.at(drive_index).record_base_area;
    area.resize(output.size());
    std::ranges::copy(view_bytes(area), output.begin());
    return {};
  }

  void write_copy(uint32_t drive_index, uint64_t offset_bytes,
                  std::shared_ptr<const enclosure::AlignedBuffer> pages, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    run_drive_work(drive_index, reactor, std::move(on_done), [=, this] {
      RETURN_IF_ERROR(check_present(drive_index));
      Status status = draw_status("write of a copy");
      std::string_view data = view_text(std::as_bytes(std::span(*pages)));
      if (!status.ok()) {
        data = data.substr(0, round_down(random_.draw_index(data.size() + 1), sector_bytes));
      }
      DriveBay& bay = node_.media_.bays.at(drive_index);
      const bool is_log = offset_bytes < enclosure::max_copy_log_bytes;
      std::string& area = is_log ? bay.copy_area : bay.record_base_area;
      const uint64_t area_offset = offset_bytes - (is_log ? 0 : enclosure::max_copy_log_bytes);
      area.resize(std::max(area.size(), area_offset + pages->size() * page_bytes));
      area.replace(area_offset, data.size(), data);
      return status;
    });
  }

  void erase_copy(uint32_t drive_index, uint64_t /*length_bytes*/, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    run_drive_work(drive_index, reactor, std::move(on_done), [this, drive_index] {
      RETURN_IF_ERROR(check_present(drive_index));
      node_.media_.bays.at(drive_index).copy_area.clear();
      return Status();
    });
  }

  // The drives report their holes, as files do.
  FileSystemSpace get_space() override {
    return {.free_bytes = simulated_drive_bytes,
            .total_bytes = simulated_drive_bytes,
            .is_exhausted = node_.get_storage_faults().is_space_exhausted};
  }

  StatusOr<enclosure::StoredState> load_state() override {
    if (node_.media_.is_store_lost) {
      return absl::NotFoundError("reservations.mdb is missing");
    }
    return node_.media_.state;
  }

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
  // Fails while the real enclosure would treat the drive as absent.
  Status check_present(uint32_t drive_index) const {
    const DriveBay& bay = node_.media_.bays.at(drive_index);
    if (bay.is_empty || bay.is_blank ||
        (use_ && bay.incarnation != use_->incarnations.at(drive_index)) ||
        node_.media_.labels.at(drive_index).change_count < min_change_counts_.at(drive_index)) {
      return make_error(StatusCode::kNotFound, "drive {} is absent", drive_index);
    }
    return {};
  }

  // Runs `work` as a write that the drive's DriveFault affects.
  void run_drive_work(uint32_t drive_index, Reactor& reactor, Callback<void(Status)> on_done,
                      Callback<Status()> work) {
    const DriveFault& fault = node_.drive_faults_.at(drive_index);
    if (fault.is_hung) {
      run_later(50ms, [this, drive_index, &reactor, on_done = std::move(on_done),
                       work = std::move(work)]() mutable {
        run_drive_work(drive_index, reactor, std::move(on_done), std::move(work));
      });
      return;
    }
    run_operation(reactor, draw_delay() + fault.extra_write_delay, std::move(on_done),
                  [&fault, work = std::move(work)]() mutable {
                    return fault.is_failed ? absl::DataLossError("the drive has failed") : work();
                  });
  }

  void record_operation(const DriveOperation& operation) {
    const DriveRange& range = operation.range;
    if (!operation.is_background) {
      node_.transferred_bytes_ += operation.input.size() + operation.output.size();
    }
    node_.simulation_.trace_detail("{} opcode={} drive={} offset_bytes={:#x} length_bytes={}",
                                   operation.is_background ? "background" : "foreground",
                                   static_cast<int>(operation.opcode), range.drive_index,
                                   range.offset_bytes, range.length_bytes);
  }

  const DriveFault& get_fault(const DriveOperation& operation) const {
    return node_.drive_faults_.at(operation.range.drive_index);
  }

  bool is_failed(const DriveOperation& operation) const {
    return operation.range.drive_index == node_.faults_.failed_drive_index ||
           get_fault(operation).is_failed || !check_present(operation.range.drive_index).ok();
  }

  bool is_hung(const DriveOperation& operation) const {
    return operation.range.drive_index == node_.faults_.hung_drive_index;
  }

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

  Duration draw_operation_delay(Opcode opcode) {
    if (opcode == Opcode::deallocate) {
      return draw_delay() / 8 + node_.faults_.extra_deallocation_delay;
    }
    const bool is_write = opcode == Opcode::write || opcode == Opcode::write_fua;
    return is_write ? draw_delay() / 4 + node_.faults_.extra_write_delay : draw_delay();
  }

  // Returns the time until the shared disk has written the operation's data.
  Duration queue_on_disk(const DriveOperation& operation) {
    const auto bytes_per_second = static_cast<int64_t>(node_.options_.disk_bytes_per_second);
    if (bytes_per_second == 0 || operation.input.empty()) {
      return {};
    }
    const Duration now = node_.simulation_.get_time();
    disk_idle_time_ = std::max(disk_idle_time_, now) +
                      Duration(1s) * std::ssize(operation.input) / bytes_per_second;
    return disk_idle_time_ - now;
  }

  void apply_operation(DriveOperation& operation) {
    const DriveRange& range = operation.range;
    bool has_succeeded = true;
    if (is_failed(operation)) {
      has_succeeded = false;
    } else if (operation.opcode == Opcode::read) {
      has_succeeded = is_readable(range) && !has_bad_sector(range);
      node_.media_.drives.read_range(range, operation.output);
    } else if (operation.opcode == Opcode::find_data) {
      operation.zero_bytes = node_.media_.drives.count_hole_bytes(range);
    } else if (operation.opcode == Opcode::deallocate) {
      has_succeeded = apply_deallocation(operation);
    } else {
      has_succeeded = apply_write(operation, select_write_fault(range));
    }
    operation.status = has_succeeded ? DriveStatus::ok : DriveStatus::media_error;
  }

  bool has_bad_sector(const DriveRange& range) const {
    return node_.media_.bad_range && do_ranges_overlap(*node_.media_.bad_range, range);
  }

  bool is_readable(const DriveRange& range) const {
    const Extent& unreadable = node_.faults_.unreadable_extent;
    return range.offset_bytes >= unreadable.offset_bytes + unreadable.length_bytes ||
           unreadable.offset_bytes >= range.offset_bytes + range.length_bytes ||
           range.drive_index != node_.faults_.unreadable_drive_index.value_or(range.drive_index);
  }

  bool apply_deallocation(DriveOperation& operation) {
    DriveRange prefix = operation.range;
    if (random_.draw_percent(20)) {
      prefix.length_bytes = round_up(1 + random_.draw_index(prefix.length_bytes), sector_bytes);
    }
    if (!draw_status("deallocation").ok()) {
      return false;
    }
    node_.media_.drives.zero_range(prefix);
    operation.zero_bytes = prefix.length_bytes;
    return true;
  }

  WriteFault select_write_fault(const DriveRange& range) {
    return node_.select_write_fault_ ? node_.select_write_fault_(range) : WriteFault();
  }

  bool apply_write(const DriveOperation& operation, const WriteFault& fault) {
    DriveRange range = operation.range;
    const Extent& failing = node_.faults_.failing_extent;
    if (range.offset_bytes - failing.offset_bytes < failing.length_bytes &&
        range.drive_index != node_.faults_.exempt_drive_index) {
      return false;
    }
    if (is_failed(operation)) {
      return false;
    }
    if (!draw_status("write").ok()) {
      range.length_bytes = round_down(random_.draw_index(range.length_bytes + 1), sector_bytes);
      node_.media_.drives.write_range(range, operation.input);
      return false;
    }
    if (has_bad_sector(store_data(operation, fault))) {
      node_.media_.bad_range.reset();
    }
    return true;
  }

  // Returns the range that it has changed.
  DriveRange store_data(const DriveOperation& operation, const WriteFault& fault) {
    DriveRange range = operation.range;
    if (fault.kind == WriteFault::lost) {
      range.length_bytes = 0;
    } else if (fault.kind == WriteFault::torn) {
      range.length_bytes = fault.length_bytes;
    } else if (fault.kind == WriteFault::misdirected) {
      range.offset_bytes = fault.offset_bytes;
    }
    node_.media_.drives.write_range(range, operation.input);
    if (fault.kind == WriteFault::corrupt) {
      node_.media_.drives.corrupt_range(range, random_);
    }
    return range;
  }

  // The data is visible before it is durable.
  void start_fua_write(DriveOperation& operation) {
    const WriteFault fault = select_write_fault(operation.range);
    if (!apply_write(operation, fault)) {
      operation.status = DriveStatus::media_error;
      operation.reactor->post(operation);
      return;
    }
    ++node_.storage_step_count_;
    run_later(draw_delay() * 3 / 4 + node_.faults_.extra_sync_delay, [this, &operation, fault] {
      // It stores the data again, because a failed sync may have discarded it meanwhile.
      node_.media_.drives.sync_range(store_data(operation, fault));
      operation.status = DriveStatus::ok;
      operation.reactor->post(operation);
    });
  }

  // Runs `work` after `delay`, unless the process has ended. The next process waits for the locks
  // of the drives, so for it a killed process's write has either landed or never will.
  void run_later(Duration delay, Callback<void()> work) {
    node_.simulation_.schedule_event(
        delay, [this, lifetime = std::weak_ptr(lifetime_), work = std::move(work)]() mutable {
          if (!lifetime.expired() && node_.process_.get() == process_) {
            node_.simulation_.set_actor(node_.machine_.name);
            work();
          }
        });
  }

  template <typename OnDone, typename Operation>
  void run_operation(Reactor& reactor, Duration delay, OnDone on_done, Operation operation) {
    run_later(delay,
              [&reactor, on_done = std::move(on_done), operation = std::move(operation)]() mutable {
                reactor.post([on_done = std::move(on_done), result = operation()]() mutable {
                  on_done(std::move(result));
                });
              });
  }

  EnclosureNode& node_;
  const Process* process_;
  Random& random_;
  Duration disk_idle_time_{};
  std::array<uint64_t, drive_count> sync_failure_counts_{};
  std::array<enclosure::InitialDriveState, drive_count> initial_states_;
  std::array<uint64_t, drive_count> min_change_counts_{};
  std::optional<DriveUse> use_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

EnclosureMedia make_foreign_media(const enclosure::StoredState& state) {
  constexpr uint64_t counter_lead = 1000;
  EnclosureMedia media{.state = {.table = state.table, .enclosure_id = state.enclosure_id + 1}};
  ReservationTable& table = media.state.table;
  table.generation += counter_lead;
  for (auto& [volume_id, reservation] : table.reservations) {
    reservation.marker += counter_lead;
    ++reservation.holder_boot_id;
  }
  std::string& stored_config = table.reservations.at(system_volume_id).value;
  wire::ArrayConfig config = decode_stored_config(stored_config).value();
  config.mutable_uuid()->front() ^= 1;
  stored_config = encode_stored_config(config);
  enclosure::derive_drive_use(media.state);
  return media;
}

EnclosureNode::EnclosureNode(Network& network, const EnclosureOptions& options)
    : network_(network),
      simulation_(network.get_simulation()),
      options_(options),
      machine_(network.add_machine("enclosure", 5h)) {
  media_.state.enclosure_id = 1;
}

void EnclosureNode::format_drives(const ReservationTransaction& transaction, uint64_t generation) {
  media_.state.table.drive_bytes = options_.drive_bytes;
  enclosure::apply_update({.generation = generation, .reservations = transaction.updates},
                          media_.state);
}

void EnclosureNode::start() {
  if (process_ != nullptr) {
    return;
  }
  simulation_.trace_event("start enclosure");
  network_.set_powered(machine_, true);
  firmware_.start_supervisor();
  create_process({});
}

void EnclosureNode::create_process(Duration boot_duration) {
  Process::kill(std::move(process_));
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    media_.drives.sync_drive(drive_index, media_.drives.get_change_sequence());
  }
  process_ = std::make_unique<Process>(network_, machine_, options_.process);
  Reactor& reactor = process_->get_reactor(0);
  if (boot_duration == Duration{}) {
    reactor.post([this] { start_server(); });
  } else {
    process_->adopt_object(reactor.create_timer([this] { start_server(); })).start(boot_duration);
  }
}

void EnclosureNode::start_server() {
  enclosure::FirmwareService* firmware = firmware_.start_boot(*process_);
  if (firmware == nullptr) {
    return;
  }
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
      .firmware = firmware,
      .protocol_versions = {enclosure_protocol_versions.min, options_.max_protocol_version},
  });
  if (!server.ok()) {
    simulation_.trace_event("the enclosure refuses to start: {}", get_message(server.status()));
    Process::kill(std::move(process_));
    return;
  }
  process_->adopt_object(*std::move(server));
}

void EnclosureNode::kill() {
  simulation_.record_fault("kill enclosure");
  Process::kill(std::move(process_));
}

void EnclosureNode::cut_power() {
  simulation_.record_fault("cut power of enclosure");
  mark_drive_faults("the enclosure loses power");
  network_.set_powered(machine_, false);
  Process::kill(std::move(process_));
  Random& random = simulation_.get_random();
  const uint32_t survival_percent = random.choose_value({0U, 0U, 50U, 90U});
  size_t lost_sector_count = 0;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    lost_sector_count += media_.drives.discard_write_cache(drive_index, survival_percent, random);
  }
  if (lost_sector_count > 0) {
    simulation_.trace_event("{} unsynced sectors are lost", lost_sector_count);
  }
}

void EnclosureNode::start_on_wrong_media(EnclosureMedia media) {
  CHECK(process_ == nullptr && !own_media_);
  wrong_reservations_ = media.state.table.reservations;
  own_media_ = std::exchange(media_, std::move(media));
  start();
}

void EnclosureNode::restore_own_media() {
  kill();
  if (media_.state.table.reservations != wrong_reservations_) {
    simulation_.report_violation("a controller has used the enclosure's wrong files");
  }
  media_ = *std::exchange(own_media_, std::nullopt);
}

void EnclosureNode::insert_blank_drive(uint32_t drive_index) {
  simulation_.record_fault("insert a blank drive {}", drive_index);
  media_.drives.copy_drive(drive_index, SimulatedDrives());
  media_.labels.at(drive_index) = {};
  media_.bays.at(drive_index) = {.is_blank = true};
}

bool EnclosureNode::is_healthy() const {
  return !own_media_ && process_ != nullptr && process_->is_healthy() &&
         !firmware_.has_defective_image() && faults_ == StorageFaults();
}

void EnclosureNode::store_update(const enclosure::StateUpdate& update) {
  ++storage_step_count_;
  enclosure::apply_update(update, media_.state);
  media_.is_store_lost &= !update.is_snapshot;
  // The drives of wrong media can be one commit ahead of their store, which the start then adopts.
  if (own_media_ && update.is_snapshot &&
      update.history->runs.back().first_commit_count == update.history->counters.commit_count) {
    wrong_reservations_ = media_.state.table.reservations;
  }
  for (const auto& [volume_id, reservation] : update.reservations) {
    if (is_volume(volume_id)) {
      trace_reservation(volume_id);
    }
  }
  for (const auto& [volume_id, marker] : update.markers) {
    simulation_.trace_detail("volume {}: checkpoint_lsn={}", volume_id, marker);
  }
}

void EnclosureNode::mark_drive_faults(std::string_view event) {
  for (const DriveFault& fault : drive_faults_) {
    for (const auto& [is_present, name] :
         {std::pair(fault.is_failed, "failed"), std::pair(fault.is_hung, "hung"),
          std::pair(fault.extra_write_delay > 0s, "slow")}) {
      if (is_present) {
        simulation_.mark_state(fmt::format("{} beside a {} drive", event, name));
      }
    }
  }
}

void EnclosureNode::trace_reservation(VolumeId volume_id) {
  const Reservation& reservation = media_.state.table.reservations.at(volume_id);
  const auto record = decode_recovery_record(reservation.value);
  if (!record.ok()) {
    simulation_.report_violation("volume {}: {}", volume_id, get_message(record.status()));
    return;
  }
  if (record->get_established_epoch() != reservation.epoch) {
    mark_drive_faults(record->get_established_epoch() + 1 == reservation.epoch
                          ? "a takeover begins"
                          : "a takeover is repeated");
  }
  simulation_.trace_event(
      "generation {} stores volume {}: holder={} epoch={} {} {} checkpoint_lsn={} "
      "journal_start_lsn={} epoch_start_lsn={}",
      media_.state.table.generation, volume_id,
      reservation.holder_boot_id != 0 ? to_string(reservation.holder_slot) : "none",
      reservation.epoch, to_string(record->mode),
      record->get_established_epoch() == reservation.epoch       ? "established"
      : record->get_established_epoch() + 1 == reservation.epoch ? "recovering"
                                                                 : "recovering again",
      reservation.marker, record->journal_start_lsn, record->epoch_starts.back().first_lsn);
}

}  // namespace dyad::sim
