#pragma once

#include "enclosure/client/reservation_client.h"
#include "enclosure/server/server.h"
#include "enclosure/server/storage.h"
#include "fuzz/environment.h"

namespace dyad::fuzz {

// The enclosure's server on storage that never fails.
class MemoryEnclosure final : private enclosure::Drives, private enclosure::ReservationStore {
 public:
  static constexpr uint64_t drive_bytes = 4 * mib;

  explicit MemoryEnclosure(Environment& environment, uint64_t capacity_bytes = drive_bytes);

  EnclosureAccess get_access(BootId boot_id) const;
  ReservationTable read_table();
  void store_reservation(VolumeId volume_id, const Reservation& reservation);
  Status write(const DriveRange& range, Bytes data);

  bool reports_holes = true;
  uint64_t read_byte_count = 0;

 private:
  // Returns the start of `range` in the concatenation of all drives.
  uint64_t get_checked_address(const DriveRange& range) const;
  void read(const DriveRange& range, MutableBytes output);
  void execute(enclosure::DriveOperation& operation);

  bool try_execute(enclosure::DriveOperation& operation) override;
  void submit(enclosure::DriveOperation& operation) override;
  enclosure::LabelCounters get_initial_counters(uint32_t /*drive_index*/) const override {
    return {};
  }
  void write_label(uint32_t /*drive_index*/, const enclosure::LabelCounters& /*counters*/,
                   Reactor& reactor, Callback<void(Status)> on_done) override {
    reactor.post(std::bind_front(std::move(on_done), Status()));
  }
  void sync(uint32_t /*drive_index*/, Reactor& reactor, Callback<void()> on_done) override {
    reactor.post(std::move(on_done));
  }
  uint64_t get_sync_failure_count(uint32_t /*drive_index*/) const override { return 0; }
  // It never restarts, so it discards the copies of its store.
  enclosure::MediaIdentity get_identity() const override { return {0, capacity_bytes_}; }
  const enclosure::InitialDriveState& get_initial_state(uint32_t /*drive_index*/) const override {
    return initial_state_;
  }
  void exclude_drive(uint32_t /*drive_index*/, const Status& /*cause*/,
                     uint64_t /*min_change_count*/) override {}
  void prepare_drive(uint32_t /*drive_index*/, const enclosure::DriveChange& change,
                     Reactor& reactor, Callback<void(Status)> on_done) override {
    reactor.post(std::bind_front(
        std::move(on_done), change.removes_use || change.use.drive_sizes.back() <= capacity_bytes_
                                ? Status()
                                : make_input_error("the drive is too small")));
  }
  void set_use(const std::optional<DriveUse>& /*use*/) override {}
  Status read_copy(uint32_t /*drive_index*/, uint64_t /*offset_bytes*/,
                   MutableBytes /*output*/) const override {
    return absl::NotFoundError("the drive has no copy of the store");
  }
  void write_copy(uint32_t /*drive_index*/, uint64_t /*offset_bytes*/,
                  std::shared_ptr<const enclosure::AlignedBuffer> /*pages*/, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    reactor.post(std::bind_front(std::move(on_done), Status()));
  }
  void erase_copy(uint32_t /*drive_index*/, uint64_t /*length_bytes*/, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    reactor.post(std::bind_front(std::move(on_done), Status()));
  }
  StatusOr<enclosure::StoredState> load_state() override {
    return enclosure::StoredState{.table = {.drive_bytes = capacity_bytes_}};
  }
  void commit_update(std::shared_ptr<const enclosure::StateUpdate> update, Reactor& reactor,
                     Callback<void(Status)> on_done) override;

  Environment& environment_;
  const uint64_t capacity_bytes_;  // Of each drive.
  const Endpoint endpoint_;
  const enclosure::InitialDriveState initial_state_;
  std::map<uint64_t, std::string> sectors_by_address_;
  std::unique_ptr<enclosure::Server> server_;
  ReservationClient client_;
};

}  // namespace dyad::fuzz
