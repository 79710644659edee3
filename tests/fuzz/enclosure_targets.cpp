#include "common/protocol/enclosure_codec.h"
#include "enclosure/client/drive_client.h"
#include "enclosure/client/heartbeat_client.h"
#include "fuzz/memory_enclosure.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

using enclosure::CommandHeader;
using enclosure::ConnectionKind;
using enclosure::Opcode;

constexpr BootId client_boot_id = 7;

Reservation generate_reservation(Input& input, VolumeId volume_id) {
  return {.epoch = input.mutate_number<Epoch>(1),
          .holder_slot = input.mutate_number(Slot::a),
          .holder_boot_id = input.mutate_number(client_boot_id),
          .extents = {{input.mutate_number(volume_id * mib), input.mutate_number(mib)}}};
}

std::string generate_control_request(Input& input, uint64_t generation) {
  wire::EnclosureRequest request;
  const uint32_t kind = input.take_index(6);
  if (kind == 0) {
    request.set_read_table(true);
  } else if (kind == 1) {
    request.set_write_bytes_per_second(input.mutate_number(mib));
  } else if (kind == 2) {
    request.mutable_heartbeat()->set_cache_id(input.take_index(3));
    request.mutable_heartbeat()->set_cache_sequence(input.mutate_number(generation));
    request.mutable_heartbeat()->mutable_payload()->resize(input.mutate_number<uint16_t>(8));
  } else {
    auto& transaction = *request.mutable_transaction();
    transaction.set_expected_generation(input.mutate_number(generation));
    for (uint32_t count = input.take_index(3); count > 0; --count) {
      const VolumeId volume_id = input.take_index(4);
      enclosure::encode_reservation(volume_id, generate_reservation(input, volume_id),
                                    *transaction.add_updates());
    }
    if (kind == 3) {
      transaction.add_removals(input.take_index(4));
    }
  }
  return request.SerializeAsString();
}

std::string generate_drive_command(Input& input) {
  const uint64_t length_bytes = uint64_t{input.take_index(9)} * sector_bytes;
  const CommandHeader command{
      .command_id = input.take_value<uint8_t>(),
      .opcode = static_cast<Opcode>(input.take_index(8)),
      .volume_id = input.mutate_number<VolumeId>(1),
      .epoch = input.mutate_number<Epoch>(1),
      .drive_index = input.mutate_number(input.take_index(2)),
      .offset_bytes = input.mutate_number(mib + uint64_t{input.take_index(16)} * sector_bytes),
      .length_bytes = input.mutate_number(length_bytes),
      .marker = input.mutate_number<uint64_t>(1)};
  return encode_message(command, std::string(command.is_write() ? length_bytes : 0, 'w'));
}

// Counts the requests that have no result yet.
struct PendingRequests final : DriveCompletionHandler {
  void on_drive_completion(uint64_t read_bytes, DriveStatus status, Bytes data) override {
    CHECK(status <= DriveStatus::no_space);
    CHECK(data.size() == (status == DriveStatus::ok ? read_bytes : 0));
    record_result(status != DriveStatus::disconnected);
  }

  void record_result(bool is_success) {
    CHECK(count-- > 0);
    has_failure |= !is_success;
  }

  size_t count = 0;
  bool has_failure = false;
};

void answer_requests(Input& input, ChannelPeer& peer) {
  for (const auto& [type, body] : std::exchange(peer.received, {})) {
    if (type == enclosure::control_request_message) {
      wire::EnclosureReply reply;
      reply.set_status_code(input.mutate_number(0));
      reply.mutable_partner()->set_payload("report");
      for (const VolumeId volume_id : {1, 2}) {
        enclosure::encode_reservation(input.mutate_number(volume_id),
                                      generate_reservation(input, volume_id),
                                      *reply.add_reservations());
      }
      peer.send_mutated(input, enclosure::control_reply_message, reply.SerializeAsString());
      continue;
    }
    Bytes bytes = view_bytes(body);
    const auto command = take_struct<CommandHeader>(bytes).value();
    const enclosure::CompletionHeader header{input.mutate_number(command.command_id),
                                             input.mutate_number(DriveStatus::ok)};
    const std::string data(command.opcode == Opcode::read ? command.length_bytes : 0, 'r');
    peer.send_mutated(input, enclosure::drive_completion_message, encode_message(header, data));
  }
}

}  // namespace

bool fuzz_enclosure_server(Input& input) {
  Environment environment;
  MemoryEnclosure server(environment);
  server.store_reservation(1,
                           {.epoch = 1, .holder_boot_id = client_boot_id, .extents = {{mib, mib}}});
  std::array<ChannelPeer, 4> peers_by_kind;
  bool is_accepted = true;
  while (!input.is_exhausted()) {
    const auto kind = static_cast<ConnectionKind>(input.take_index(peers_by_kind.size()));
    ChannelPeer& peer = peers_by_kind[static_cast<size_t>(kind)];
    is_accepted &= peer.channel == nullptr || peer.is_open;
    if (!peer.is_open || input.take_index(32) == 0) {
      const LinkIdentity identity{.channel_index = input.mutate_number(make_channel_index(kind)),
                                  .boot_id = input.mutate_number(client_boot_id)};
      peer.is_open = false;
      peer.channel = Channel::connect(environment.get_reactor(), server.get_access(0).endpoint,
                                      make_channel_options(LinkService::enclosure, identity), peer);
      environment.run_for(2 * round_trip_duration);
    } else if (kind <= ConnectionKind::heartbeat) {
      peer.send_mutated(input, enclosure::control_request_message,
                        generate_control_request(input, server.read_table().generation));
    } else {
      peer.send_mutated(input, enclosure::drive_command_message, generate_drive_command(input));
    }
    environment.run_for(input.choose_value<Duration>({0us, 0us, 50us, 5ms}));
  }

  std::map<uint64_t, uint64_t> extent_lengths;
  for (const auto& [volume_id, reservation] : server.read_table().reservations) {
    for (const auto& [offset_bytes, length_bytes] : reservation.extents) {
      CHECK(length_bytes == 0 || extent_lengths.emplace(offset_bytes, length_bytes).second);
    }
  }
  for (uint64_t end_bytes = 0; const auto& [offset_bytes, length_bytes] : extent_lengths) {
    CHECK(offset_bytes >= end_bytes);
    end_bytes = offset_bytes + length_bytes;
    CHECK(offset_bytes < end_bytes && end_bytes <= MemoryEnclosure::drive_bytes);
  }
  return is_accepted;
}

bool fuzz_enclosure_client(Input& input) {
  Environment environment;
  Reactor& reactor = environment.get_reactor();
  const EnclosureAccess access{environment.allocate_endpoint(), array_secret};
  std::deque<ChannelPeer> peers;
  const auto acceptor = ChannelAcceptor::listen(
      reactor, access.endpoint, make_channel_options(LinkService::enclosure),
      [&](DetachedChannel channel) {
        peers.emplace_back().adopt_channel(reactor, std::move(channel));
        peers.back().send_mutated(input, enclosure::ready_message, {});
      });
  PendingRequests pending;
  const auto on_reply = [&](const auto& reply) { pending.record_result(reply.ok()); };
  ReservationClient reservations(reactor, access);
  HeartbeatClient heartbeats(reactor, access);
  DriveClient drives(reactor, access, 0, DrivePriority::foreground, [] {}, [] {});

  while (!input.is_exhausted()) {
    const uint32_t action = input.take_index(6);
    if (action == 0) {
      reservations.read_table(on_reply);
    } else if (action == 1) {
      heartbeats.exchange_heartbeat({}, on_reply);
    } else if (action == 2 && drives.get_free_command_count() > 0) {
      drives.read({.handler = &pending, .tag = sector_bytes}, {.length_bytes = sector_bytes});
    } else if (action == 3 && drives.get_free_command_count() > 0) {
      drives.flush({.handler = &pending});
    } else {
      environment.run_for(input.choose_value<Duration>({round_trip_duration, 5ms, 300ms}));
      std::ranges::for_each(peers, [&](ChannelPeer& peer) { answer_requests(input, peer); });
      continue;
    }
    ++pending.count;
  }
  environment.run_for(round_trip_duration);
  const bool is_accepted = !pending.has_failure;
  CHECK(environment.run_until([&] { return pending.count == 0; }));
  return is_accepted;
}

}  // namespace dyad::fuzz
