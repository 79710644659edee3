#include "unit/enclosure/server/enclosure_fixture.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/protocol/array_config.pb.h"
#include "enclosure/server/write_audit_file.h"
#include "support/run_until.h"

namespace dyad::enclosure {
namespace {

constexpr const char* secret = "enclosure-test-secret";

template <typename T>
Callback<void(StatusOr<T>)> capture_reply(PendingReply<T>& reply) {
  reply = std::make_shared<std::optional<StatusOr<T>>>();
  return [reply](StatusOr<T> result) { *reply = std::move(result); };
}

}  // namespace

Reservation make_reservation(VolumeId volume_id, Epoch epoch, Slot holder) {
  return {.epoch = epoch,
          .holder_slot = holder,
          .holder_boot_id = get_boot_id(holder),
          .extents = {{volume_id * extent_bytes, extent_bytes}}};
}

Reservation make_system_volume(uint32_t format_level) {
  wire::ArrayConfig config;
  config.set_format_level(format_level);
  config.set_uuid("0123456789abcdef");
  return {.value = config.SerializeAsString()};
}

wire::DriveUse make_drive_use(uint64_t drive_bytes, uint32_t device_count) {
  wire::DriveUse use;
  use.set_tolerated_device_count(2);
  use.set_is_all_data_redundant(true);
  use.add_drive_sizes(drive_bytes);
  for (uint32_t index = 0; index < drive_count; ++index) {
    use.add_drives()->set_device_index(index % device_count);
  }
  return use;
}

Reservation make_system_volume(const wire::DriveUse& use) {
  wire::DriveUseHolder holder;
  *holder.mutable_drive_use() = use;
  return {.value = make_system_volume(4).value + holder.SerializeAsString()};
}

DriveRange get_page_range(VolumeId volume_id, uint64_t page_index, uint32_t drive_index) {
  return {drive_index, volume_id * extent_bytes + page_index * page_bytes, page_bytes};
}

std::string make_page(char fill) { return std::string(page_bytes, fill); }

std::string read_bytes_at(const std::string& path, uint64_t offset, size_t byte_count) {
  std::string contents(byte_count, 0);
  contents.resize(::pread(open_file(path, O_RDONLY)->get(), contents.data(), byte_count,
                          static_cast<off_t>(offset)));
  return contents;
}

void write_bytes_at(const std::string& path, uint64_t offset, std::string_view contents) {
  ASSERT_EQ(::pwrite(open_file(path, O_WRONLY)->get(), contents.data(), contents.size(),
                     static_cast<off_t>(offset)),
            contents.size());
}

TestDriveClient::TestDriveClient(EventLoop& loop, const EnclosureAccess& access, Epoch epoch,
                                 uint32_t shard_index, DrivePriority priority)
    : loop_(loop),
      epoch_(epoch),
      client_(
          loop, access, shard_index, priority, [this] { ++connect_count_; },
          [this] { EXPECT_EQ(client_.get_free_command_count(), 0); }) {
  wait_for_connection(1);
}

size_t TestDriveClient::submit_read(VolumeId volume_id, const DriveRange& range) {
  client_.read(make_command(volume_id), range);
  return completions_.size() - 1;
}

size_t TestDriveClient::submit_write(VolumeId volume_id, const DriveRange& range, char fill,
                                     Durability durability) {
  const MutableBytes data = client_.write(make_command(volume_id), range, durability);
  std::memset(data.data(), fill, data.size());
  return completions_.size() - 1;
}

size_t TestDriveClient::submit_deallocation(VolumeId volume_id, const DriveRange& range) {
  client_.deallocate(make_command(volume_id), range);
  return completions_.size() - 1;
}

uint64_t TestDriveClient::count_hole_bytes(VolumeId volume_id, const DriveRange& range) {
  client_.find_data(make_command(volume_id), range);
  EXPECT_EQ(wait_for_status(completions_.size() - 1), DriveStatus::ok);
  Bytes result = view_bytes(completions_.back()->data);
  return take_struct<uint64_t>(result).value();
}

size_t TestDriveClient::submit_flush(VolumeId volume_id) {
  client_.flush(make_command(volume_id));
  return completions_.size() - 1;
}

size_t TestDriveClient::submit_confirmation(VolumeId volume_id) {
  client_.confirm_epoch(make_command(volume_id));
  return completions_.size() - 1;
}

size_t TestDriveClient::submit_marker(VolumeId volume_id, uint64_t marker) {
  client_.advance_marker(make_command(volume_id), marker);
  return completions_.size() - 1;
}

DriveStatus TestDriveClient::wait_for_status(size_t tag) {
  CHECK(run_until(loop_, [&] { return is_complete(tag); }).ok());
  return completions_[tag]->status;
}

std::string TestDriveClient::read_data(VolumeId volume_id, const DriveRange& range) {
  return wait_for_data(submit_read(volume_id, range));
}

std::string TestDriveClient::wait_for_data(size_t tag) {
  EXPECT_EQ(wait_for_status(tag), DriveStatus::ok);
  return std::move(completions_[tag]->data);
}

void TestDriveClient::wait_for_connection(int connect_count) {
  CHECK(run_until(loop_, [&] { return connect_count_ >= connect_count; }).ok());
}

void TestDriveClient::wait_until_fenced(VolumeId volume_id) {
  const auto is_fenced = [&] {
    return wait_for_status(submit_confirmation(volume_id)) == DriveStatus::fenced;
  };
  CHECK(run_until(loop_, is_fenced).ok());
}

void TestDriveClient::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  EXPECT_FALSE(is_complete(tag));
  completions_[tag] = {status, std::string(view_text(data))};
  loop_.stop();
}

DriveCommand TestDriveClient::make_command(VolumeId volume_id) {
  completions_.emplace_back();
  return {.volume_id = volume_id, .epoch = epoch_, .handler = this, .tag = completions_.size() - 1};
}

void EnclosureTest::SetUp() {
  ASSERT_OK_AND_ASSIGN(loop_, create_event_loop());
  ASSERT_OK(format_drive_directory(media_spec_));
  ASSERT_NO_FATAL_FAILURE(start_enclosure());
  ASSERT_OK(commit_transaction(
      {{1, make_reservation(1, 1, Slot::a)}, {2, make_reservation(2, 1, Slot::a)}}));
}

void EnclosureTest::TearDown() {
  stop_enclosure();
  EXPECT_OK(check_write_audit_file(directory_.get_path("audit")));
}

Status EnclosureTest::try_start_enclosure() {
  stop_enclosure();
  ASSIGN_OR_RETURN(server_loops_, EventLoopGroup::create("server", 3, IoBackend::automatic));
  const std::array ring_loops{&server_loops_->get_loop(1), &server_loops_->get_loop(2)};
  ASSIGN_OR_RETURN(media_, open_drive_directory(media_spec_, ring_loops));
  ASSIGN_OR_RETURN(write_audit_, open_write_audit_file(directory_.get_path("audit")));
  drives_.files = media_->drives.get();
  store_.file = media_->store.get();
  const std::vector<Reactor*> reactors = server_loops_->get_reactors();
  const ServerOptions options{.listen_endpoint = endpoint_,
                              .secret = secret,
                              .control_reactor = reactors[0],
                              .drive_reactors = {reactors[1], reactors[2]},
                              .drives = &drives_,
                              .store = &store_,
                              .write_audit = write_audit_.get(),
                              .drain_timeout = drain_timeout_};
  ASSIGN_OR_RETURN(server_, start_server(options));
  endpoint_ = server_->get_endpoint();
  server_loops_->start();
  tool_ = std::make_unique<ReservationClient>(*loop_, get_tool_access());
  return {};
}

void EnclosureTest::stop_enclosure() {
  if (server_loops_) {
    server_loops_->stop();
  }
  tool_.reset();
  server_.reset();
  write_audit_.reset();
  media_.reset();
  server_loops_.reset();
}

void EnclosureTest::restart_enclosure() {
  start_enclosure();
  CHECK(server_ != nullptr);
}

EnclosureAccess EnclosureTest::get_access(Slot slot) const {
  return {.endpoint = endpoint_, .secret = secret, .slot = slot, .boot_id = get_boot_id(slot)};
}

EnclosureAccess EnclosureTest::get_tool_access() const {
  return {.endpoint = endpoint_, .secret = secret};
}

TestDriveClient EnclosureTest::connect_drives(Slot slot, Epoch epoch, uint32_t shard_index,
                                              DrivePriority priority) {
  return {*loop_, get_access(slot), epoch, shard_index, priority};
}

void EnclosureTest::wait_until(Callback<bool()> predicate) {
  CHECK(run_until(*loop_, std::move(predicate)).ok());
}

void EnclosureTest::wait_for_operation(Gate& gate) {
  wait_until([&] { return gate.has_queued_operation(); });
}

void EnclosureTest::cycle_reactors() {
  constexpr int round_count = 10;
  for (int round = 0; round < round_count; ++round) {
    for (Reactor* reactor : server_loops_->get_reactors()) {
      std::atomic<bool> has_run = false;
      reactor->post([&] { has_run = true; });
      wait_until(
          [&, has_polled = false]() mutable { return std::exchange(has_polled, true) && has_run; });
    }
  }
}

PendingReply<ReservationTable> EnclosureTest::start_read(ReservationClient& client) {
  PendingReply<ReservationTable> reply;
  client.read_table(capture_reply(reply));
  return reply;
}

PendingReply<ReservationTable> EnclosureTest::start_transaction(
    ReservationClient& client, const ReservationTransaction& transaction) {
  PendingReply<ReservationTable> reply;
  client.compare_and_swap(transaction, capture_reply(reply));
  return reply;
}

ReservationTable EnclosureTest::read_table() { return wait_for_reply(start_read(*tool_)).value(); }

StatusOr<ReservationTable> EnclosureTest::commit_transaction(
    std::map<VolumeId, Reservation> updates, std::vector<VolumeId> removals) {
  const ReservationTransaction transaction{read_table().generation, std::move(updates),
                                           std::move(removals)};
  StatusOr<ReservationTable> result;
  // On a slow disk, zeroing can outlast ReservationService::zeroing_timeout.
  wait_until([&] {
    result = wait_for_reply(start_transaction(*tool_, transaction));
    return result.status().code() != StatusCode::kUnavailable;
  });
  return result;
}

Status EnclosureTest::commit_records(RecordChanges changes) {
  ReservationTransaction transaction{
      .expected_generation = read_records(first_on_demand_table, {.max_count = 0}).generation,
      .record_changes = std::move(changes)};
  return await_reply<TableUpdate>([&](auto on_reply) {
           tool_->commit_changes(std::move(transaction), std::move(on_reply));
         })
      .status();
}

RecordPage EnclosureTest::read_records(RecordTable table, const RecordRange& range) {
  return await_reply<RecordPage>(
             [&](auto on_reply) { tool_->read_records(table, range, std::move(on_reply)); })
      .value();
}

void EnclosureTest::set_write_rate(uint64_t bytes_per_second) {
  std::optional<Status> result;
  tool_->set_write_rate(bytes_per_second, [&](const Status& status) { result = status; });
  wait_until([&] { return result.has_value(); });
  EXPECT_OK(*result);
}

Status EnclosureTest::set_format_level(uint32_t format_level) {
  return commit_transaction({{system_volume_id, make_system_volume(format_level)}}).status();
}

PendingReply<ReservationTable> EnclosureTest::start_takeover() {
  return start_transaction(*tool_, {1, {{1, make_reservation(1, 2, Slot::b)}}});
}

StatusOr<HeartbeatReply> EnclosureTest::exchange_heartbeat(HeartbeatClient& client,
                                                           const Heartbeat& heartbeat) {
  PendingReply<HeartbeatReply> reply;
  client.exchange_heartbeat(heartbeat, capture_reply(reply));
  return wait_for_reply(reply);
}

}  // namespace dyad::enclosure
