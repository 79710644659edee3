#include "fuzz/shard_fixture.h"

#include "common/base/checksum.h"

namespace dyad::fuzz {
namespace {

constexpr SessionId session_id = 9;

}  // namespace

Record generate_record(Input& input, Lsn lsn, Lsn commit_lsn) {
  RecordDescriptor descriptor{
      .lsn = input.mutate_number(lsn),
      .volume_id = test_volume_id,
      .epoch = input.mutate_number(first_epoch),
      .page_index = input.mutate_number<uint64_t>(input.take_index(volume_page_count)),
      .commit_distance = lsn - commit_lsn};
  std::string data;
  if (input.take_index(8) == 7) {
    descriptor.kind = RecordKind::zero_range;
    descriptor.argument = input.mutate_number(
        1 + input.take_index(volume_page_count - descriptor.page_index % volume_page_count));
  } else {
    descriptor.kind = RecordKind::data;
    descriptor.first_sector = input.take_index(sectors_per_page);
    descriptor.sector_count =
        input.mutate_number(1 + input.take_index(sectors_per_page - descriptor.first_sector));
    data.assign(descriptor.get_data_bytes(), static_cast<char>(lsn));
    descriptor.argument = compute_crc32c(view_bytes(data));
  }
  descriptor = input.mutate_struct(descriptor);
  descriptor.update_checksum();
  return {descriptor, std::move(data)};
}

IoRequest generate_request(Input& input) {
  constexpr uint32_t sector_count = volume_bytes / sector_bytes;
  const uint64_t first_sector = input.take_index(sector_count);
  return {
      .operation = input.choose_value(
          {IoOperation::write, IoOperation::write, IoOperation::read, IoOperation::zero}),
      .offset_bytes = first_sector * sector_bytes,
      .length_bytes = (1 + uint64_t{input.take_index(sector_count - first_sector)}) * sector_bytes};
}

ShardFixture::ShardFixture(VolumeMode mode)
    : assignment{.target = {.volume_id = test_volume_id,
                            .epoch = first_epoch,
                            .size_bytes = volume_bytes,
                            .layout = {.journal_record_capacity = 4 * journal_capacity_granularity,
                                       .extents = {{0, stripe_unit_bytes}}}},
                 .record = {.mode = mode,
                            .session_id = session_id,
                            .epoch_starts = {{.epoch = first_epoch, .first_lsn = 1}}}} {
  sim::CacheImage image(CacheFile::get_file_bytes(cache_frame_count) / page_bytes);
  const std::string prefix = CacheFile::make_prefix({.frame_count = cache_frame_count});
  std::memcpy(image.data(), prefix.data(), prefix.size());
  cache_device.restore_file(image);
  apply_assignment();
}

bool ShardFixture::boot_shard() {
  const auto file = CacheFile::open(*medium, medium->open().value());
  // Controller::start_data_path makes the same two checks.
  if (!file.ok() || file->get_identity().frame_count < FrameBudget(volume_bytes).get_floor()) {
    return false;
  }
  Reactor& reactor = environment.get_reactor();
  const ShardOptions options{.access = enclosure.get_access(shard_boot_id),
                             .transfer_limit_bytes = volume_bytes,
                             .failure_timeout = 200ms};
  shards_ = std::make_unique<ShardSet>(
      reactor, std::vector{&reactor}, options, *file,
      ShardSetEvents{[] {}, [](SessionId, const Status&) {},
                     [](ReservationChange change) { change.on_done(IoStatus::unsupported); }});
  Task<> recovery = shards_->recover_cache({assignment});
  recovery.start();
  environment.run_for(4 * round_trip_duration);
  return true;
}

void ShardFixture::open_link(ChannelPeer& peer, VolumeRole role) {
  std::vector<DetachedChannel> channels;
  channels.push_back(peer.open_mirror_channel(environment));
  shards_->open_links(std::move(channels), session_id);
  shards_->mark_links_proven();
  assignment.session_id = session_id;
  assignment.role = role;
  apply_assignment();
}

void ShardFixture::close_link() {
  shards_->close_links();
  assignment.session_id = 0;
}

void ShardFixture::apply_assignment() {
  enclosure.store_reservation(test_volume_id, {.epoch = assignment.target.epoch,
                                               .holder_boot_id = shard_boot_id,
                                               .extents = assignment.target.layout.extents});
  if (shards_ != nullptr) {
    shards_->apply_assignments({assignment});
  }
}

void ShardFixture::enter_solo() {
  if (std::exchange(assignment.record.mode, VolumeMode::solo) == VolumeMode::mirrored) {
    assignment.record.journal_start_lsn = get_progress().commit_lsn + 1;
  }
}

bool ShardFixture::take_over_volume() {
  ++assignment.target.epoch;
  assignment.role = VolumeRole::owner;
  apply_assignment();
  for (Duration delay = 1ms; get_progress().milestone == Milestone::none; delay *= 2) {
    CHECK(delay < 10s);
    environment.run_for(delay);
  }
  if (get_progress().milestone != Milestone::recovered) {
    return false;
  }
  enter_solo();
  assignment.record.begin_epoch(assignment.target.epoch, get_progress().last_lsn + 1,
                                assignment.checkpoint_lsn);
  // A stored record that does not decode would stop both controllers.
  CHECK(decode_recovery_record(encode_recovery_record(assignment.record)).ok());
  apply_assignment();
  return true;
}

void ShardFixture::relay_outcomes(Input& input) {
  wire::ControllerReport report;
  wire::OutcomeQuery& query = *report.mutable_relayed_outcomes()->add_queries();
  query.set_volume_id(input.mutate_number(test_volume_id));
  query.set_request_index(input.mutate_number<uint32_t>(0));
  query.set_session_id(input.mutate_number(assignment.session_id));
  query.set_request_id(input.take_index(3));
  wire::OutcomeReply& reply = *report.mutable_relayed_outcomes()->add_replies();
  *reply.mutable_query() = query;
  reply.set_status(input.mutate_number<uint32_t>(0));
  outcome_relay_.exchange_messages(*shards_, report);
  environment.run_for(round_trip_duration);
}

void ShardFixture::submit_request(const IoRequest& request, char fill) {
  HostRequest& added =
      requests_.emplace_back(HostRequest{request, std::string(request.length_bytes, fill)});
  added.volume_id = test_volume_id;
  added.data = reinterpret_cast<std::byte*>(added.buffer.data());
  added.deadline = &deadline_;
  added.origin = &environment.get_reactor();
  added.on_complete = [](IoRequest& completed) {
    CHECK(!std::exchange(static_cast<HostRequest&>(completed).is_complete, true));
  };
  shards_->submit(added);
}

std::optional<std::string> ShardFixture::read_volume() {
  const HostRequest& read = execute_request(IoOperation::read, '?');
  CHECK(read.status == IoStatus::ok || read.status == IoStatus::media_error);
  return read.status == IoStatus::ok ? std::optional(read.buffer) : std::nullopt;
}

void ShardFixture::check_volume_is_usable() {
  CHECK(environment.run_until(
      [&] { return std::ranges::all_of(requests_, &HostRequest::is_complete); }));
  CHECK(execute_request(IoOperation::write, 'w').status == IoStatus::ok);
  CHECK(read_volume() == std::string(volume_bytes, 'w'));
  for (Duration delay = 10ms; collect_report().statistics.dirty_bytes > 0; delay *= 2) {
    CHECK(delay < 10s);
    environment.run_for(delay);
  }
  CHECK(read_volume() == std::string(volume_bytes, 'w'));
}

ShardReport ShardFixture::collect_report() {
  std::optional<ShardReport> report;
  shards_->collect_report([&](ShardReport collected) { report = std::move(collected); });
  CHECK(environment.run_until([&] { return report.has_value(); }));
  return *report;
}

const ShardFixture::HostRequest& ShardFixture::execute_request(IoOperation operation, char fill) {
  // An interrupted compare-and-write holds its range for its retry, which can expire one attempt.
  bool has_been_aborted = false;
  for (int attempt_count = 0;; ++attempt_count) {
    CHECK(attempt_count < 100);
    submit_request({.operation = operation, .length_bytes = volume_bytes}, fill);
    CHECK(environment.run_until([&] { return requests_.back().is_complete; }));
    if (requests_.back().status == IoStatus::aborted) {
      CHECK(has_compare_and_write && !std::exchange(has_been_aborted, true));
    } else if (requests_.back().status != IoStatus::busy) {
      return requests_.back();
    }
  }
}

}  // namespace dyad::fuzz
