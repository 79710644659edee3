#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/link/channel.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

using Reservations = EnclosureTest;
using Heartbeats = EnclosureTest;

Reservation make_reservation_on(std::vector<Extent> extents) {
  Reservation reservation = make_reservation(0, 1, Slot::a);
  reservation.extents = std::move(extents);
  return reservation;
}

TEST_F(Reservations, SurviveRestart) {
  Reservation system_reservation{.epoch = 3, .value = std::string(2 * mib, 's'), .marker = 7};
  ASSERT_OK(commit_transaction({{system_volume_id, system_reservation}}, {2}));
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(client.wait_for_status(client.submit_marker(1, 42)), DriveStatus::ok);
  restart_enclosure();

  std::map<VolumeId, Reservation> expected{{0, system_reservation},
                                           {1, make_reservation(1, 1, Slot::a)}};
  expected[1].marker = 42;
  const ReservationTable table = read_table();
  EXPECT_EQ(table.generation, 2);
  EXPECT_EQ(table.drive_bytes, test_drive_bytes);
  EXPECT_TRUE(table.reservations == expected);
}

TEST_F(Reservations, NeverLowerAMarker) {
  auto client = connect_drives(Slot::a, 1);
  client.wait_for_status(client.submit_marker(1, 42));
  EXPECT_EQ(client.wait_for_status(client.submit_marker(1, 41)), DriveStatus::ok);
  EXPECT_EQ(wait_for_reply(start_takeover())->reservations.at(1).marker, 42);
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(1).marker, 42);
}

TEST_F(Reservations, ShareOneCommitAmongConcurrentMarkerUpdates) {
  auto first = connect_drives(Slot::a, 1, 0);
  auto second = connect_drives(Slot::a, 1, 1);
  store_.commit_gate.close();
  const size_t blocked_update = first.submit_marker(1, 1);
  wait_for_operation(store_.commit_gate);
  store_.commit_gate.take_operation_count();
  const size_t first_update = first.submit_marker(1, 2);
  const size_t second_update = second.submit_marker(2, 2);
  cycle_reactors();
  EXPECT_FALSE(first.is_complete(blocked_update));
  store_.commit_gate.open();
  EXPECT_EQ(first.wait_for_status(first_update), DriveStatus::ok);
  EXPECT_EQ(second.wait_for_status(second_update), DriveStatus::ok);
  EXPECT_EQ(store_.commit_gate.take_operation_count(), 1);
}

TEST_F(Reservations, GiveARaceOneWinner) {
  ReservationClient client_a(*loop_, get_access(Slot::a));
  ReservationClient client_b(*loop_, get_access(Slot::b));
  const auto reply_a = start_transaction(client_a, {1, {{1, make_reservation(1, 2, Slot::a)}}});
  const auto reply_b = start_transaction(client_b, {1, {{1, make_reservation(1, 2, Slot::b)}}});
  const bool has_a_won = wait_for_reply(reply_a).ok();
  EXPECT_OK(wait_for_reply(has_a_won ? reply_a : reply_b));
  EXPECT_EQ(wait_for_reply(has_a_won ? reply_b : reply_a).status().code(), StatusCode::kAborted);
  EXPECT_EQ(read_table().reservations.at(1).holder_slot, has_a_won ? Slot::a : Slot::b);
}

TEST_F(Reservations, RefuseInvalidTransactions) {
  const Extent free_extent{10 * extent_bytes, extent_bytes};
  const std::vector<ReservationTransaction> transactions{
      {1, {{1, make_reservation(1, 0, Slot::a)}}},
      {1, {{1, make_reservation(1, 1, Slot::b)}}},
      {1, {{1, make_reservation(1, 1, Slot::a)}}, {1}},
      {1, {{3, make_reservation(2, 1, Slot::a)}}},
      {1, {{3, make_reservation(2, 1, Slot::a)}}, {2}},
      {1, {{3, make_reservation_on({free_extent})}, {4, make_reservation_on({free_extent})}}},
      {1, {{3, make_reservation_on({free_extent, free_extent})}}},
      {1, {{3, make_reservation_on({{1, sector_bytes}})}}},
      {1, {{3, make_reservation_on({{test_drive_bytes, sector_bytes}})}}},
      {1, {{3, make_reservation_on({{page_bytes, UINT64_MAX - sector_bytes + 1}})}}},
      {1, {{3, {.value = std::string(max_table_bytes, 'x')}}}},
      {1, {{3, {.value = std::string(max_control_message_bytes, 'x')}}}},
  };
  for (size_t index = 0; index < transactions.size(); ++index) {
    const auto reply = wait_for_reply(start_transaction(*tool_, transactions[index]));
    EXPECT_EQ(reply.status().code(), StatusCode::kInvalidArgument) << "index=" << index;
  }
  EXPECT_EQ(read_table().generation, 1);
}

TEST_F(Reservations, ShowATransactionWhoseReplyWasLost) {
  store_.commit_gate.close();
  std::optional<ReservationClient> client(std::in_place, *loop_, get_access(Slot::b));
  start_transaction(*client, {1, {{1, make_reservation(1, 2, Slot::b)}}});
  wait_for_operation(store_.commit_gate);
  client.emplace(*loop_, get_access(Slot::b));
  const auto table = start_read(*client);
  cycle_reactors();
  store_.commit_gate.open();
  EXPECT_EQ(wait_for_reply(table)->generation, 2);
}

TEST_F(Reservations, RetryAFailedCommit) {
  store_.fails_next_commit = true;
  ASSERT_OK(wait_for_reply(start_takeover()));
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(1).epoch, 2);
}

TEST_F(Reservations, FreeTheSpaceOfARemovedVolume) {
  const auto get_allocated_bytes = [&] {
    struct stat status{};
    EXPECT_EQ(::stat(get_drive_path(directory_.get_path(), 0).c_str(), &status), 0);
    return static_cast<uint64_t>(status.st_blocks) * 512;
  };
  auto client = connect_drives(Slot::a, 1);
  client.wait_for_status(
      client.submit_write(1, {0, extent_bytes, 256 * kib}, 'x', Durability::force_unit_access));
  ASSERT_GE(get_allocated_bytes(), 256 * kib);
  ASSERT_OK(commit_transaction({}, {1}));
  wait_until([&] { return get_allocated_bytes() < 64 * kib; });
}

TEST_F(Reservations, GrantAReleasedExtentOnlyOnceItIsDurablyZero) {
  auto client = connect_drives(Slot::a, 1);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    client.wait_for_status(client.submit_write(2, get_page_range(2, 9, drive_index), 'x'));
  }
  drives_.sync_gate.close();
  ASSERT_OK(commit_transaction({}, {2}));
  const ReservationTransaction grant{2, {{3, make_reservation(2, 1, Slot::a)}}};
  EXPECT_EQ(wait_for_reply(start_transaction(*tool_, grant)).status().code(),
            StatusCode::kUnavailable);
  drives_.sync_gate.open();
  ASSERT_OK(commit_transaction(grant.updates));
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    EXPECT_EQ(client.read_data(3, get_page_range(2, 9, drive_index)), make_page(0));
  }
}

TEST_F(Reservations, ZeroTheHealthyDrivesWhileOneHasFailed) {
  auto client = connect_drives(Slot::a, 1);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    client.wait_for_status(client.submit_write(2, get_page_range(2, 0, drive_index), 'x'));
  }
  const auto is_zero = [&](uint32_t drive_index) {
    char value = 'x';
    return ::pread(open_file(get_drive_path(directory_.get_path(), drive_index), O_RDONLY)->get(),
                   &value, 1, static_cast<off_t>(get_page_range(2).offset_bytes)) == 1 &&
           value == 0;
  };
  constexpr uint32_t failed_drive_index = 12;
  const std::string failed_path = get_drive_path(directory_.get_path(), failed_drive_index);
  ASSERT_EQ(::truncate(failed_path.c_str(), test_drive_bytes + page_bytes - 1), 0);
  ASSERT_OK(commit_transaction({}, {2}));
  wait_until([&] { return is_zero(0) && is_zero(drive_count - 1); });
  const ReservationTransaction grant{2, {{3, make_reservation(2, 1, Slot::a)}}};
  EXPECT_FALSE(wait_for_reply(start_transaction(*tool_, grant)).ok());

  ASSERT_EQ(::truncate(failed_path.c_str(), test_drive_bytes + page_bytes), 0);
  ASSERT_OK(commit_transaction(grant.updates));
  EXPECT_TRUE(is_zero(failed_drive_index));
}

TEST_F(Reservations, LetATakeoverOvertakeAGrantThatWaitsForZeroing) {
  drives_.deallocation_gate.close();
  ASSERT_OK(commit_transaction({}, {2}));
  const auto grant = start_transaction(*tool_, {2, {{3, make_reservation(2, 1, Slot::a)}}});
  cycle_reactors();
  ReservationClient client(*loop_, get_access(Slot::b));
  EXPECT_OK(wait_for_reply(start_transaction(client, {2, {{1, make_reservation(1, 2, Slot::b)}}})));
  EXPECT_FALSE(wait_for_reply(grant).ok());
}

TEST_F(Reservations, ResumeZeroingAfterRestart) {
  auto client = connect_drives(Slot::a, 1);
  client.wait_for_status(client.submit_write(1, get_page_range(1), 'k'));
  client.wait_for_status(client.submit_write(2, get_page_range(2), 'x'));
  drives_.deallocation_gate.close();
  ASSERT_OK(commit_transaction({}, {2}));
  stop_enclosure();
  drives_.deallocation_gate.discard_operations();
  drives_.deallocation_gate.open();
  ASSERT_NO_FATAL_FAILURE(start_enclosure());

  ASSERT_OK(commit_transaction({{1, make_reservation_on({{extent_bytes, 2 * extent_bytes}})}}));
  client.wait_for_connection(2);
  EXPECT_EQ(client.read_data(1, get_page_range(1)), make_page('k'));
  EXPECT_EQ(client.read_data(1, get_page_range(2)), make_page(0));
}

TEST_F(Reservations, FailACallWhileTheEnclosureIsDown) {
  stop_enclosure();
  ReservationClient client(*loop_, get_access(Slot::a));
  EXPECT_EQ(wait_for_reply(start_read(client)).status().code(), StatusCode::kUnavailable);
}

TEST_F(Reservations, RunNoCallbackAfterTheClientIsDestroyed) {
  stop_enclosure();
  auto client = std::make_unique<ReservationClient>(*loop_, get_access(Slot::a));
  client->read_table([&](const auto& /*table*/) { client.reset(); });
  const auto later_reply = start_read(*client);
  wait_until([&] { return client == nullptr; });
  EXPECT_FALSE(later_reply->has_value());
}

TEST_F(Heartbeats, ReachThePartnerAndReportAClosedConnection) {
  std::optional<HeartbeatClient> client_a(std::in_place, *loop_, get_access(Slot::a));
  HeartbeatClient client_b(*loop_, get_access(Slot::b));
  HeartbeatClient tool(*loop_, get_tool_access());
  EXPECT_EQ(exchange_heartbeat(*client_a, {.payload = "first"})->partner.heartbeat_count, 0);
  ASSERT_OK(exchange_heartbeat(*client_a, {.payload = "second"}));
  ASSERT_OK(exchange_heartbeat(tool, {.payload = "ignored"}));
  const Mailbox mailbox = exchange_heartbeat(client_b)->partner;
  EXPECT_EQ(mailbox.boot_id, get_boot_id(Slot::a));
  EXPECT_EQ(mailbox.heartbeat_count, 2);
  EXPECT_EQ(mailbox.payload, "second");
  EXPECT_FALSE(mailbox.disconnected);
  client_a.reset();
  wait_until([&] { return exchange_heartbeat(client_b)->partner.disconnected; });
}

TEST_F(Heartbeats, KeepASecondControllerOutOfTheirSlot) {
  std::optional<HeartbeatClient> first(std::in_place, *loop_, get_access(Slot::a));
  EnclosureAccess second_access = get_access(Slot::a);
  second_access.boot_id = 999;
  wait_until([&] {
    if (!exchange_heartbeat(*first).ok()) {
      return false;
    }
    HeartbeatClient second(*loop_, second_access);
    return !exchange_heartbeat(second).ok();
  });
  first.reset();
  HeartbeatClient second(*loop_, second_access);
  wait_until([&] { return exchange_heartbeat(second).ok(); });
  // The holder of a reservation is admitted at any time.
  ReservationClient holder(*loop_, get_access(Slot::a));
  EXPECT_OK(wait_for_reply(start_read(holder)));
}

TEST_F(Heartbeats, DoNotReportATimeoutAsADisconnection) {
  HeartbeatClient client_a(*loop_, get_access(Slot::a));
  ASSERT_OK(exchange_heartbeat(client_a));
  std::mutex pause_mutex;
  std::unique_lock pause(pause_mutex);
  std::atomic<bool> is_paused = false;
  server_loops_->get_loop(0).post([&] {
    is_paused = true;
    const std::lock_guard lock(pause_mutex);
  });
  wait_until([&] { return is_paused.load(); });
  EXPECT_EQ(exchange_heartbeat(client_a).status().code(), StatusCode::kDeadlineExceeded);
  pause.unlock();
  cycle_reactors();
  HeartbeatClient client_b(*loop_, get_access(Slot::b));
  EXPECT_FALSE(exchange_heartbeat(client_b)->partner.disconnected);
  EXPECT_OK(exchange_heartbeat(client_a));
}

TEST_F(Heartbeats, DoNotWaitForATransaction) {
  HeartbeatClient client(*loop_, get_access(Slot::a));
  ASSERT_OK(exchange_heartbeat(client, {7, 1}));
  store_.commit_gate.close();
  start_takeover();
  wait_for_operation(store_.commit_gate);
  EXPECT_EQ(exchange_heartbeat(client, {7, 2})->generation, 1);
}

TEST_F(Heartbeats, StoreTheFirstSequenceAtOnceAndLaterOnesWithMarkers) {
  std::optional<HeartbeatClient> client(std::in_place, *loop_, get_access(Slot::a));
  EXPECT_EQ(exchange_heartbeat(*client, {7, 5})->max_cache_sequence, 0);
  restart_enclosure();
  client.emplace(*loop_, get_access(Slot::a));
  EXPECT_EQ(exchange_heartbeat(*client, {7, 9})->max_cache_sequence, 5);
  EXPECT_EQ(exchange_heartbeat(*client, {7, 8})->max_cache_sequence, 9);
  auto drive_client = connect_drives(Slot::a, 1);
  drive_client.wait_for_status(drive_client.submit_marker(1, 1));
  restart_enclosure();
  client.emplace(*loop_, get_access(Slot::a));
  EXPECT_EQ(exchange_heartbeat(*client, {7, 0})->max_cache_sequence, 9);
}

TEST_F(Heartbeats, RefuseAnOversizedPayload) {
  HeartbeatClient client(*loop_, get_access(Slot::a));
  const Heartbeat heartbeat{.payload = std::string(max_heartbeat_payload_bytes + 1, 'x')};
  EXPECT_EQ(exchange_heartbeat(client, heartbeat).status().code(), StatusCode::kInvalidArgument);
}

// A client that sends arbitrary messages, and does not reconnect.
struct RawClient final : ChannelHandler {
  Status on_message(uint16_t type, Bytes /*body*/) override {
    is_ready = is_ready || type == ready_message;
    completion_count += type == drive_completion_message ? 1 : 0;
    return {};
  }
  void on_close(const Status& /*cause*/) override { is_closed = true; }

  void send_command(Opcode opcode, const DriveRange& range, std::string_view data = {}) const {
    const CommandHeader command{.opcode = opcode,
                                .volume_id = 1,
                                .epoch = 1,
                                .offset_bytes = range.offset_bytes,
                                .length_bytes = range.length_bytes};
    channel->send_message(drive_command_message, view_struct(command), view_bytes(data));
  }

  std::unique_ptr<Channel> channel;
  bool is_ready = false;
  bool is_closed = false;
  size_t completion_count = 0;
};

class Connections : public EnclosureTest {
 protected:
  std::unique_ptr<RawClient> connect_raw(ConnectionKind kind = ConnectionKind::foreground) {
    auto client = std::make_unique<RawClient>();
    const ChannelOptions options{
        .secret = get_tool_access().secret,
        .versions = enclosure_protocol_versions,
        .identity = {.channel_index = make_channel_index(kind), .boot_id = get_boot_id(Slot::a)},
        .max_body_bytes = max_drive_message_bytes};
    client->channel = Channel::connect(*loop_, endpoint_, options, *client);
    wait_until([&] { return client->is_ready || client->is_closed; });
    return client;
  }

  void expect_refusal(Callback<void(RawClient&)> send_input,
                      ConnectionKind kind = ConnectionKind::foreground) {
    const auto client = connect_raw(kind);
    send_input(*client);
    wait_until([&] { return client->is_closed || client->completion_count > 0; });
    EXPECT_EQ(client->completion_count, 0);
  }
};

TEST_F(Connections, RequireTheSecret) {
  ReservationClient client(*loop_, {.endpoint = endpoint_, .secret = "a-different-secret"});
  EXPECT_EQ(wait_for_reply(start_read(client)).status().code(), StatusCode::kUnauthenticated);
}

TEST_F(Connections, CloseOnMalformedInputWithoutAffectingOthers) {
  auto other_client = connect_drives(Slot::a, 1, 1);
  EXPECT_TRUE(connect_raw(static_cast<ConnectionKind>(9))->is_closed);
  expect_refusal([](RawClient& client) { client.channel->send_message(99, {}); });
  expect_refusal(
      [](RawClient& client) { client.channel->send_message(drive_command_message, {}); });
  expect_refusal([](RawClient& client) { client.send_command(static_cast<Opcode>(99), {}); });
  expect_refusal(
      [](RawClient& client) { client.send_command(Opcode::write, get_page_range(1), "x"); });
  expect_refusal(
      [](RawClient& client) { client.send_command(Opcode::write, {0, extent_bytes, 1}, "x"); });
  expect_refusal(
      [](RawClient& client) { client.send_command(Opcode::read, {0, extent_bytes, mib}); });
  expect_refusal(
      [](RawClient& client) {
        client.channel->send_message(control_request_message, view_bytes("\xff"));
      },
      ConnectionKind::reservation);
  EXPECT_EQ(other_client.read_data(1, get_page_range(1)), make_page(0));
}

TEST_F(Connections, CloseBeyondThePendingCommandLimit) {
  drives_.deallocation_gate.close();
  expect_refusal([](RawClient& client) {
    for (size_t index = 0; index <= max_pending_command_count; ++index) {
      client.send_command(Opcode::deallocate, get_page_range(1));
    }
  });
}

TEST_F(Connections, StopExecutingForAClientThatDoesNotRead) {
  constexpr size_t command_count = 1000;
  const auto client = connect_raw();
  client->channel->set_input_paused(true);
  for (size_t index = 0; index < command_count; ++index) {
    client->send_command(Opcode::read, {0, extent_bytes, stripe_unit_bytes});
  }
  cycle_reactors();
  EXPECT_GT(drives_.read_count, 0);
  EXPECT_LT(drives_.read_count * stripe_unit_bytes, 64 * mib);  // Includes the socket buffers.
  client->channel->set_input_paused(false);
  wait_until([&] { return client->completion_count == command_count; });
}

TEST_F(Connections, StopReadingBeyondTheBufferLimit) {
  constexpr size_t write_count = 20 * mib / stripe_unit_bytes;
  const std::string data(stripe_unit_bytes, 'x');
  drives_.deallocation_gate.close();
  const auto client = connect_raw();
  client->send_command(Opcode::deallocate, get_page_range(1));
  // Each write is buffered behind the deallocation. Each confirmation completes once it is read.
  for (size_t index = 0; index < write_count; ++index) {
    const uint64_t offset_bytes = extent_bytes + index % 2 * sector_bytes;  // Prevents merging.
    client->send_command(Opcode::write, {0, offset_bytes, stripe_unit_bytes}, data);
    client->send_command(Opcode::confirm_epoch, {});
  }
  wait_until([&] { return client->completion_count >= 16 * mib / stripe_unit_bytes; });
  cycle_reactors();
  EXPECT_EQ(client->completion_count, 16 * mib / stripe_unit_bytes);
  drives_.deallocation_gate.open();
  wait_until([&] { return client->completion_count == 1 + 2 * write_count; });
}

TEST_F(Connections, AbortTheQueuedCommandsOfAReplacedConnection) {
  drives_.deallocation_gate.close();
  const auto replaced = connect_raw();
  replaced->send_command(Opcode::deallocate, get_page_range(1));
  replaced->send_command(Opcode::write, get_page_range(1), make_page('x'));
  wait_for_operation(drives_.deallocation_gate);

  const DriveClient replacement(*loop_, get_access(Slot::a), 0, DrivePriority::foreground, {}, {});
  wait_until([&] { return replaced->is_closed; });
  cycle_reactors();
  EXPECT_EQ(replacement.get_free_command_count(), 0);
  drives_.deallocation_gate.open();
  wait_until([&] { return replacement.get_free_command_count() > 0; });
  EXPECT_EQ(connect_drives(Slot::a, 1, 1).read_data(1, get_page_range(1)), make_page(0));
}

TEST_F(Connections, OfAToolReplaceNoOther) {
  const auto controller = connect_raw(ConnectionKind::reservation);
  store_.commit_gate.close();
  const auto takeover = start_takeover();
  ReservationClient second_tool(*loop_, get_tool_access());
  const auto table = start_read(second_tool);
  cycle_reactors();
  store_.commit_gate.open();
  EXPECT_OK(wait_for_reply(table));
  EXPECT_OK(wait_for_reply(takeover));
  EXPECT_FALSE(controller->is_closed);
}

}  // namespace
}  // namespace dyad::enclosure
