#include "enclosure/server/record_base_writer.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "common/base/log.h"
#include "enclosure/server/store_copies.h"

namespace dyad::enclosure {
namespace {

// A base is written once the overlay has this share of its size, within these bounds.
constexpr uint64_t base_bytes_per_overlay_byte = 16;
constexpr uint64_t min_overlay_limit_bytes = 4 * kib;
constexpr uint64_t max_overlay_limit_bytes = 512 * kib;
// On tmpfs, the control reactor writes each part itself.
constexpr uint64_t base_part_bytes = 256 * kib;
// It is the wait after a start or a failure, and the time after which a drive counts as stalled.
constexpr Duration base_retry_delay = 5s;
// It bounds for how long a base can be corrupt unnoticed.
constexpr Duration base_refresh_interval = 24h;

uint64_t count_change_bytes(const RecordChanges& changes) {
  uint64_t total_bytes = 0;
  for (const auto& [key, value] : changes) {
    total_bytes += key.size() + (value ? value->size() : 0);
  }
  return total_bytes;
}

// It rises with each replacement of one of `drives`.
uint64_t sum_incarnations(const DriveUse& use, DriveMask drives) {
  uint64_t sum = 0;
  for (uint32_t index = 0; index < drive_count; ++index) {
    sum += drives[index] ? use.incarnations[index] : 0;
  }
  return sum;
}

}  // namespace

RecordBaseWriter::RecordBaseWriter(Reactor& reactor, Drives& drives, const StoredState& state,
                                   Callback<void()> on_ready)
    : reactor_(reactor),
      drives_(drives),
      state_(state),
      on_ready_(std::move(on_ready)),
      timer_(reactor.create_timer([this] { handle_timer(); })) {
  if (get_record_base(state.table.records).length_bytes() > 0) {
    timer_->start(base_retry_delay);
  }
}

void RecordBaseWriter::add_switch(StateUpdate& update) {
  if (ready_base_) {
    switch_record_base(state_.table.records, *std::exchange(ready_base_, std::nullopt), update);
    is_switch_pending_ = true;
  }
}

void RecordBaseWriter::note_commit(const StateUpdate& update) {
  is_switch_pending_ = false;
  if (!state_.drive_use) {
    attempt_.reset();
    ready_base_.reset();
  } else if (is_base_due(update) && !has_failed_) {
    start_attempt();
  }
}

bool RecordBaseWriter::is_base_due(const StateUpdate& update) {
  unmeasured_bytes_ += count_change_bytes(update.record_changes);
  if (attempt_ || ready_base_) {
    return false;
  }
  const wire::RecordBase base = get_record_base(state_.table.records);
  const DriveMask holders(base.holder_mask());
  if ((holders & state_.drive_use->unused_drives).any() ||
      sum_incarnations(*state_.drive_use, holders) != base.incarnation_sum()) {
    return true;
  }
  const uint64_t limit_bytes = std::clamp(base.length_bytes() / base_bytes_per_overlay_byte,
                                          min_overlay_limit_bytes, max_overlay_limit_bytes);
  if (unmeasured_bytes_ < limit_bytes / 2) {
    return false;
  }
  unmeasured_bytes_ = 0;
  return count_change_bytes(list_overlay(state_.table.records)) >= limit_bytes;
}

void RecordBaseWriter::start_attempt() {
  attempt_ = std::make_shared<Attempt>(
      Attempt{.records = make_base_records(state_.table.records), .use = *state_.drive_use});
  const RecordSet& records = attempt_->records;
  attempt_->pieces = records.list_encoded_pieces(/*is_mirrored_only=*/false);
  attempt_->base.set_generation(state_.table.generation);
  attempt_->base.set_length_bytes(records.count_bytes(/*is_mirrored=*/true) +
                                  records.count_bytes(/*is_mirrored=*/false));
  attempt_->tried_drives = get_record_base(state_.table.records).holder_mask();
  timer_->start(base_retry_delay);
  advance_attempt();
}

void RecordBaseWriter::advance_attempt() {
  Attempt& attempt = *attempt_;
  const uint32_t required_count = count_required_copies(*state_.drive_use);
  while ((attempt.active_drives | attempt.durable_drives).count() <
         required_count + tolerated_drive_count) {
    const std::optional<uint32_t> drive_index = choose_drive();
    if (!drive_index) {
      break;
    }
    attempt.tried_drives.set(*drive_index);
    attempt.active_drives.set(*drive_index);
    write_next_part(*drive_index);
  }
  if (attempt.active_drives.any()) {
    return;
  }
  const bool had_failed = std::exchange(
      has_failed_, state_.drive_use->count_devices(attempt.durable_drives) < required_count);
  if (!has_failed_) {
    attempt.base.set_holder_mask(static_cast<uint32_t>(attempt.durable_drives.to_ulong()));
    attempt.base.set_incarnation_sum(sum_incarnations(attempt.use, attempt.durable_drives));
    ready_base_ = attempt.base;
    on_ready_();
  } else if (!had_failed) {
    log_warning("too few drives have taken the store's {} bytes of records: retrying",
                attempt.base.length_bytes());
  }
  attempt_.reset();
  timer_->start(has_failed_ ? base_retry_delay : base_refresh_interval);
}

// The lowest indexes come first, so the bases alternate between two sets of sparse files.
std::optional<uint32_t> RecordBaseWriter::choose_drive() const {
  if (attempt_->base.length_bytes() > get_record_area_bytes(drives_.get_identity().drive_bytes)) {
    return std::nullopt;
  }
  const DriveUse& use = *state_.drive_use;
  const DriveMask chosen_drives = attempt_->active_drives | attempt_->durable_drives;
  const DriveMask candidates = ~(attempt_->tried_drives | busy_drives_ | use.unused_drives);
  std::optional<uint32_t> first_index;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (candidates[index] && !use.shares_device(index, chosen_drives)) {
      return index;
    }
    first_index = !first_index && candidates[index] ? index : first_index;
  }
  return first_index;
}

void RecordBaseWriter::write_next_part(uint32_t drive_index) {
  Stream& stream = attempt_->streams[drive_index];
  const uint64_t part_bytes =
      std::min(base_part_bytes, attempt_->base.length_bytes() - stream.written_bytes);
  AlignedBuffer pages(std::max<uint64_t>(divide_round_up(part_bytes, page_bytes), 1));
  for (MutableBytes output = view_buffer(pages, part_bytes); !output.empty();) {
    const std::string_view piece = attempt_->pieces[stream.piece_index];
    const Bytes input = view_bytes(piece.substr(stream.piece_offset, output.size()));
    std::ranges::copy(input, output.begin());
    output = output.subspan(input.size());
    stream.piece_offset = (stream.piece_offset + input.size()) % piece.size();
    stream.piece_index += stream.piece_offset == 0 ? 1 : 0;
  }
  stream.checksum = compute_crc32c(view_buffer(pages, part_bytes), stream.checksum);
  const uint64_t offset_bytes = max_copy_log_bytes + stream.written_bytes;
  stream.written_bytes += part_bytes;
  busy_drives_.set(drive_index);
  drives_.write_copy(drive_index, offset_bytes,
                     std::make_shared<const AlignedBuffer>(std::move(pages)), reactor_,
                     [this, drive_index, attempt = std::weak_ptr(attempt_)](const Status& status) {
                       busy_drives_.reset(drive_index);
                       if (!attempt.expired() && attempt_->active_drives[drive_index]) {
                         finish_part(drive_index, status);
                       }
                     });
}

void RecordBaseWriter::finish_part(uint32_t drive_index, const Status& status) {
  const Stream& stream = attempt_->streams[drive_index];
  attempt_->stalled_drives.reset(drive_index);
  if (status.ok() && stream.written_bytes < attempt_->base.length_bytes()) {
    write_next_part(drive_index);
    return;
  }
  attempt_->active_drives.reset(drive_index);
  if (status.ok()) {
    attempt_->durable_drives.set(drive_index);
    attempt_->base.set_checksum(stream.checksum);
  }
  advance_attempt();
}

void RecordBaseWriter::handle_timer() {
  if (attempt_) {
    attempt_->active_drives &= ~attempt_->stalled_drives;
    attempt_->stalled_drives = attempt_->active_drives;
    timer_->start(base_retry_delay);
    advance_attempt();
  } else if (ready_base_ || is_switch_pending_) {
    timer_->start(base_retry_delay);
  } else if (state_.drive_use) {
    start_attempt();
  } else {
    has_failed_ = false;
  }
}

}  // namespace dyad::enclosure
