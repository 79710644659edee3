// A faulty controller may corrupt the volumes that it mirrors, but must never crash or hang its
// partner (safety rule 13), during the session or after it.
#include "common/protocol/mirror_messages.h"
#include "common/reservations/commands.h"
#include "controller/datapath/mirror/mirror_session.h"
#include "fuzz/shard_fixture.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

// Follows either side of the mirror protocol, except for the input's mutations.
class FaultyController {
 public:
  FaultyController(Input& input, ShardFixture& fixture, VolumeRole shard_role)
      : input_(input), fixture_(fixture), is_owner_(shard_role == VolumeRole::partner) {
    fixture.assignment.policy.format_level = 1 + input.take_index(2);
    fixture.open_link(peer_, shard_role);
    exchange_messages(round_trip_duration);
    is_resyncing_ = is_owner_ && fixture.assignment.record.mode == VolumeMode::solo;
    const auto position = is_resyncing_ ? MirrorMessage::resync_start : MirrorMessage::resync_end;
    send_message(is_owner_ ? position : MirrorMessage::attach);
  }

  bool is_connected() const { return peer_.is_open; }

  void run_step() {
    const uint32_t action = input_.take_index(8);
    if (action < 3) {
      exchange_messages(input_.choose_value<Duration>({20us, 200us, 1ms, 25ms}));
    } else if (action < 5) {
      fixture_.submit_request(generate_request(input_), 'h');
    } else if (!is_owner_) {
      send_message(input_.choose_value({MirrorMessage::forward_request, MirrorMessage::repair_reply,
                                        MirrorMessage::forward_query}));
    } else if (sent_record_count_ >= shard_progress_.granted_record_count || action == 5) {
      send_message(
          input_.choose_value({MirrorMessage::log_position, MirrorMessage::repair_request}));
    } else if (is_resyncing_ && action == 6) {
      const bool has_backlog = commit_lsn_ > 0 && input_.take_index(4) > 0;
      send_message(has_backlog ? MirrorMessage::backlog_record : MirrorMessage::resync_end);
    } else {
      send_message(MirrorMessage::live_record);
    }
  }

 private:
  void exchange_messages(Duration duration) {
    fixture_.environment.run_for(duration);
    for (const auto& [type, body] : std::exchange(peer_.received, {})) {
      answer_message(static_cast<MirrorMessage>(type), view_bytes(body));
    }
    send_message(MirrorMessage::link_progress);
  }

  void answer_message(MirrorMessage type, Bytes body) {
    if (type == MirrorMessage::link_progress) {
      shard_progress_ = take_struct<LinkProgress>(body).value();
    } else if (type == MirrorMessage::live_record || type == MirrorMessage::backlog_record) {
      ++received_record_count_;
      last_record_ = {take_struct<RecordDescriptor>(body).value(), std::string(view_text(body))};
      last_lsn_ = std::max(last_lsn_, last_record_.descriptor.lsn);
      send_message(MirrorMessage::record_ack);
    } else if (type == MirrorMessage::resync_end) {
      send_message(MirrorMessage::resync_ack);
    } else if (type == MirrorMessage::forward_request) {
      last_request_ = take_struct<ForwardRequest>(body).value();
      send_message(MirrorMessage::forward_reply);
    }
  }

  // A mutation of `type` here yields a well-formed message in the wrong state.
  void send_message(MirrorMessage type) {
    type = input_.mutate_number(type);
    peer_.send_mutated(input_, type, generate_body(type));
  }

  std::string generate_body(MirrorMessage type) {
    switch (type) {
      case MirrorMessage::link_progress:
        return encode_message(LinkProgress{input_.mutate_number(received_record_count_),
                                           input_.mutate_number(received_record_count_ + 16),
                                           input_.mutate_number(sent_record_count_),
                                           input_.mutate_number(shard_progress_.probe_sequence)});
      case MirrorMessage::live_record:
      case MirrorMessage::backlog_record:
        generate_next_record(type);
        [[fallthrough]];
      case MirrorMessage::repair_reply:
        return encode_message(last_record_.descriptor, last_record_.data);
      case MirrorMessage::repair_request:
        return encode_message(last_record_.descriptor);
      case MirrorMessage::resync_start:
      case MirrorMessage::resync_end:
      case MirrorMessage::log_position:
        return encode_message(generate_position(type));
      case MirrorMessage::forward_request:
        return generate_forward_request();
      case MirrorMessage::forward_reply:
        return generate_forward_reply();
      case MirrorMessage::forward_start:
        return encode_message(input_.mutate_struct(
            ForwardStart{last_request_.request_index, 1, last_lsn_, last_lsn_}));
      case MirrorMessage::forward_query:
        return encode_message(input_.mutate_struct(
            ForwardQuery{.session_id = fixture_.assignment.session_id, .request_id = 1}));
      default:
        return encode_message(VolumeLsn{test_volume_id,
                                        input_.mutate_number(fixture_.assignment.target.epoch),
                                        input_.mutate_number(last_lsn_)});
    }
  }

  void generate_next_record(MirrorMessage type) {
    const Lsn lsn = type == MirrorMessage::live_record
                        ? ++last_lsn_
                        : commit_lsn_ - input_.take_index(std::clamp<Lsn>(commit_lsn_, 1, 32));
    last_record_ = generate_record(input_, lsn, std::min(commit_lsn_, lsn - 1));
    if (last_record_.descriptor.kind == RecordKind::data && input_.take_index(4) == 1) {
      last_record_.descriptor.kind = RecordKind::pattern;
      last_record_.descriptor.update_checksum();
      last_record_.data.clear();
    }
    ++sent_record_count_;
  }

  LogPosition generate_position(MirrorMessage type) {
    if (type == MirrorMessage::resync_start) {
      commit_lsn_ = last_lsn_ += input_.take_index(32);
    }
    if (type != MirrorMessage::log_position) {
      is_resyncing_ = type == MirrorMessage::resync_start;
    }
    const Lsn lagging_lsn = subtract_saturating(last_lsn_, input_.take_index(4));
    commit_lsn_ = input_.mutate_number(std::max(commit_lsn_, lagging_lsn));
    last_lsn_ = std::max(last_lsn_, commit_lsn_);
    return {test_volume_id, fixture_.assignment.target.epoch, commit_lsn_,
            input_.mutate_number(subtract_saturating(commit_lsn_, input_.take_index(64)))};
  }

  std::string generate_forward_request() {
    const IoRequest request = generate_forwarded_operation();
    const ForwardRequest message{
        .volume_id = test_volume_id,
        .offset_bytes = input_.mutate_number(request.offset_bytes),
        .length_bytes = input_.mutate_number(request.length_bytes),
        .association_id = input_.take_index(3),
        .operation = static_cast<uint16_t>(request.operation),
        .can_prove_liveness = input_.choose_value<uint16_t>({0, 1}),
        .keep_alive_remaining_ns = input_.mutate_number<uint64_t>(100'000'000),
        .proof = {shard_boot_id,
                  input_.mutate_number(get_time_ns() - input_.take_index(2) * 5'000'000L)},
        .initiator_port_id = input_.take_index(2),
        .request_id = input_.take_index(3),
        .age_ns = input_.mutate_number<uint64_t>(200'000'000)};
    return encode_message(message, generate_payload(request));
  }

  IoRequest generate_forwarded_operation() {
    IoRequest request = generate_request(input_);
    const uint32_t kind = input_.take_index(8);
    if (kind == 1) {
      request.operation = IoOperation::compare_and_write;
      fixture_.has_compare_and_write = true;
      request.length_bytes = sector_bytes;
    } else if (kind == 2) {
      request = {.operation = IoOperation::change_reservations,
                 .length_bytes = sizeof(ReservationCommand)};
    } else if (kind == 3) {
      request = {.operation = IoOperation::report_reservations,
                 .length_bytes = max_encoded_reservations_bytes};
    }
    return request;
  }

  std::string generate_payload(const IoRequest& request) {
    if (request.operation == IoOperation::change_reservations) {
      return encode_message(input_.mutate_struct(ReservationCommand{.argument_key = 1}));
    }
    std::string payload(get_input_bytes(request.operation, request.length_bytes), 'f');
    return payload;
  }

  std::string generate_forward_reply() {
    const ForwardReply reply{
        .request_index = input_.mutate_number(last_request_.request_index),
        .status =
            input_.take_bool() ? input_.take_index(static_cast<size_t>(IoStatus::max) + 2) : 0};
    const bool has_data =
        reply.status == 0 && static_cast<IoOperation>(last_request_.operation) == IoOperation::read;
    return encode_message(reply, std::string(has_data ? last_request_.length_bytes : 0, 'r'));
  }

  int64_t get_time_ns() const {
    return fixture_.environment.get_reactor().get_time().time_since_epoch().count();
  }

  Input& input_;
  ShardFixture& fixture_;
  const bool is_owner_;
  ChannelPeer peer_;
  bool is_resyncing_ = false;
  Lsn commit_lsn_ = 0;
  Lsn last_lsn_ = 0;
  uint64_t sent_record_count_ = 0;
  uint64_t received_record_count_ = 0;
  LinkProgress shard_progress_;
  Record last_record_ = generate_record(input_, 1, 0);
  ForwardRequest last_request_{};
};

}  // namespace

bool fuzz_mirror_partner(Input& input) {
  ShardFixture fixture(input.choose_value({VolumeMode::mirrored, VolumeMode::solo}));
  const bool was_in_sync = fixture.assignment.record.mode == VolumeMode::mirrored;
  CHECK(fixture.boot_shard());
  FaultyController owner(input, fixture, VolumeRole::partner);
  if (input.take_bool()) {
    fixture.assignment.record.mode = VolumeMode::mirrored;  // The takeover will find a cutover.
  }
  while (!input.is_exhausted() && owner.is_connected()) {
    owner.run_step();
  }
  fixture.environment.run_for(round_trip_duration);
  const bool is_accepted = owner.is_connected();

  fixture.close_link();
  if (fixture.take_over_volume()) {
    fixture.read_volume();
    fixture.check_volume_is_usable();
  } else {
    CHECK(!was_in_sync);
  }
  return is_accepted;
}

bool fuzz_mirror_owner(Input& input) {
  ShardFixture fixture(VolumeMode::solo);
  fixture.assignment.role = VolumeRole::owner;
  CHECK(fixture.boot_shard());
  for (uint32_t count = input.take_index(8); count > 0; --count) {
    fixture.submit_request(generate_request(input), 'b');
  }
  FaultyController partner(input, fixture, VolumeRole::owner);
  while (!input.is_exhausted() && partner.is_connected()) {
    partner.run_step();
    if (input.take_index(8) == 1) {
      fixture.relay_outcomes(input);
    }
    if (input.take_index(8) == 0 && fixture.get_progress().milestone == Milestone::in_sync) {
      fixture.assignment.record.mode = VolumeMode::mirrored;
      fixture.apply_assignment();
    }
  }
  fixture.environment.run_for(round_trip_duration);
  const bool is_accepted = partner.is_connected();

  fixture.close_link();
  fixture.enter_solo();
  fixture.apply_assignment();
  fixture.check_volume_is_usable();
  return is_accepted;
}

bool fuzz_mirror_session(Input& input) {
  Environment environment;
  ChannelPeer peer;
  MirrorSession session(environment.get_reactor(), {}, peer.open_mirror_channel(environment),
                        [] {});
  uint64_t generation = 0;
  wire::ControllerReport report;
  report.mutable_firmware()->set_version("1.0.0");
  do {
    generation = input.take_value<uint64_t>();
    report.set_applied_generation(generation);
    report.add_host_paths()->set_host_id(input.take_value<uint32_t>());
    peer.send_mutated(input, SessionMessage::heartbeat, encode_message(generation));
    peer.send_mutated(input, SessionMessage::report, report.SerializeAsString());
    environment.run_for(round_trip_duration);
  } while (!input.is_exhausted() && session.is_open());

  const bool is_accepted = session.is_open();
  if (input.get_mutation_count() == 0) {
    CHECK(is_accepted && session.get_partner_generation() == generation);
    CHECK(session.get_partner_report()->SerializeAsString() == report.SerializeAsString());
  }
  session.close(absl::CancelledError("the input has ended"));
  CHECK(environment.run_until([&] { return !peer.is_open; }));
  return is_accepted;
}

}  // namespace dyad::fuzz
