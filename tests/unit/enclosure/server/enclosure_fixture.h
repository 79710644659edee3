// Runs a server on its own threads, with real files and sockets, and clients on the test's thread.
#pragma once

#include <deque>

#include "common/io/event_loop.h"
#include "common/protocol/enclosure.pb.h"
#include "enclosure/client/drive_client.h"
#include "enclosure/client/heartbeat_client.h"
#include "enclosure/client/reservation_client.h"
#include "enclosure/server/drive_directory.h"
#include "enclosure/server/server.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "unit/enclosure/server/faulty_storage.h"

namespace dyad::enclosure {

constexpr uint64_t test_drive_bytes = gib;
constexpr uint64_t extent_bytes = 16 * mib;

constexpr BootId get_boot_id(Slot slot) { return 100 + to_index(slot); }

// Volume N has the Nth extent.
Reservation make_reservation(VolumeId volume_id, Epoch epoch, Slot holder);
Reservation make_system_volume(uint32_t format_level);
// All data is redundant, and has two parities.
wire::DriveUse make_drive_use(uint64_t drive_bytes, uint32_t device_count);
Reservation make_system_volume(const wire::DriveUse& use);
DriveRange get_page_range(VolumeId volume_id, uint64_t page_index = 0, uint32_t drive_index = 0);
std::string make_page(char fill);
// These two keep the file's inode, as a restore under a running process does.
std::string read_bytes_at(const std::string& path, uint64_t offset, size_t byte_count);
void write_bytes_at(const std::string& path, uint64_t offset, std::string_view contents);

// Holds the argument of a callback once it has run.
template <typename T>
using PendingReply = std::shared_ptr<std::optional<StatusOr<T>>>;

// A connected DriveClient that records completions. Submitting returns a tag.
class TestDriveClient final : private DriveCompletionHandler {
 public:
  TestDriveClient(EventLoop& loop, const EnclosureAccess& access, Epoch epoch, uint32_t shard_index,
                  DrivePriority priority);

  size_t submit_read(VolumeId volume_id, const DriveRange& range);
  size_t submit_write(VolumeId volume_id, const DriveRange& range, char fill,
                      Durability durability = Durability::volatile_cache);
  size_t submit_deallocation(VolumeId volume_id, const DriveRange& range);
  uint64_t count_hole_bytes(VolumeId volume_id, const DriveRange& range);
  size_t submit_flush(VolumeId volume_id);
  size_t submit_confirmation(VolumeId volume_id);
  size_t submit_marker(VolumeId volume_id, uint64_t marker);

  bool is_complete(size_t tag) const { return completions_[tag].has_value(); }
  DriveStatus wait_for_status(size_t tag);
  std::string wait_for_data(size_t tag);
  std::string read_data(VolumeId volume_id, const DriveRange& range);
  void wait_for_connection(int connect_count);
  void wait_until_fenced(VolumeId volume_id);

 private:
  struct Completion {
    DriveStatus status;
    std::string data;
  };

  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;
  DriveCommand make_command(VolumeId volume_id);

  EventLoop& loop_;
  Epoch epoch_;
  int connect_count_ = 0;
  std::deque<std::optional<Completion>> completions_;
  DriveClient client_;
};

// Starts at generation 1, in which slot a holds volumes 1 and 2 with epoch 1.
class EnclosureTest : public ::testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  Status try_start_enclosure();
  void start_enclosure() { ASSERT_OK(try_start_enclosure()); }
  void stop_enclosure();
  void restart_enclosure();

  EnclosureAccess get_access(Slot slot) const;
  EnclosureAccess get_tool_access() const;
  TestDriveClient connect_drives(Slot slot, Epoch epoch, uint32_t shard_index = 0,
                                 DrivePriority priority = DrivePriority::foreground);

  void wait_until(Callback<bool()> predicate);
  void wait_for_operation(Gate& gate);
  template <typename T>
  StatusOr<T> wait_for_reply(const PendingReply<T>& reply) {
    wait_until([&] { return reply->has_value(); });
    return **reply;
  }
  template <typename T, typename Start>
  StatusOr<T> await_reply(Start start) {
    const auto reply = std::make_shared<std::optional<StatusOr<T>>>();
    start([reply](StatusOr<T> result) { *reply = std::move(result); });
    return wait_for_reply(reply);
  }
  // Makes several round trips through every reactor. A reply that is still missing afterwards is
  // waiting for storage or a timer.
  void cycle_reactors();

  static PendingReply<ReservationTable> start_read(ReservationClient& client);
  static PendingReply<ReservationTable> start_transaction(
      ReservationClient& client, const ReservationTransaction& transaction);
  // These use `tool_`.
  ReservationTable read_table();
  StatusOr<ReservationTable> commit_transaction(std::map<VolumeId, Reservation> updates,
                                                std::vector<VolumeId> removals = {});
  Status commit_records(RecordChanges changes);
  RecordPage read_records(RecordTable table, const RecordRange& range = {});
  void set_write_rate(uint64_t bytes_per_second);
  Status set_format_level(uint32_t format_level);
  // Gives volume 1 to slot b with epoch 2.
  PendingReply<ReservationTable> start_takeover();

  StatusOr<HeartbeatReply> exchange_heartbeat(HeartbeatClient& client,
                                              const Heartbeat& heartbeat = {});

  TemporaryDirectory directory_;
  MediaSpec media_spec_{directory_.get_path(), test_drive_bytes};
  Endpoint endpoint_{"127.0.0.1", 0};
  Duration drain_timeout_ = 1h;  // So that no result depends on the speed of the machine.
  FaultyDrives drives_;
  FaultyStore store_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<ReservationClient> tool_;
  std::unique_ptr<EventLoopGroup> server_loops_;  // The first is the control reactor.

 private:
  std::optional<DriveDirectory> media_;
  std::unique_ptr<WriteAudit> write_audit_;
  std::unique_ptr<Server> server_;
};

}  // namespace dyad::enclosure
