#include "partition_load.h"

#include <algorithm>
#include <cmath>

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr uint64_t unit_bytes = 4 * mib;
constexpr uint32_t column_count = drive_count / 2;
// On each drive, unit 0 has the pages that are read, and unit 1 the roots.
constexpr uint64_t prefilled_bytes = mib;
constexpr uint64_t first_segment_offset = 2 * unit_bytes;
constexpr uint32_t root_copy_count = 3;
constexpr uint64_t root_bytes = 16 * kib;

[[noreturn]] void fail_connection() { fail_check("the connection is open", __FILE__, __LINE__); }

}  // namespace

PartitionLoad::PartitionLoad(Reactor& reactor, const EnclosureAccess& access,
                             const LoadOptions& options, uint32_t partition_index)
    : reactor_(reactor),
      options_(options),
      partition_index_(partition_index),
      random_(partition_index),
      random_words_(stripe_unit_bytes / sizeof(uint64_t)),
      sources_{
          Source{.requests_per_second = options.groups_per_second, .max_pending_count = 32},
          Source{.requests_per_second = options.stripes_per_second, .max_pending_count = 2},
          Source{.requests_per_second = options.reads_per_second, .max_pending_count = 256},
          Source{.requests_per_second = options.checkpoints_per_second, .max_pending_count = 1}},
      timer_(reactor.create_timer([this] { start_due_requests(); })),
      foreground_(
          reactor, access, partition_index, DrivePriority::foreground, [this] { prefill_pages(); },
          fail_connection),
      background_(
          reactor, access, partition_index, DrivePriority::background, [this] { prefill_pages(); },
          fail_connection) {
  std::ranges::generate(random_words_, [this] { return random_.draw_bits(); });
}

void PartitionLoad::prefill_pages() {
  if (foreground_.get_free_command_count() == 0 || background_.get_free_command_count() == 0) {
    return;
  }
  const uint32_t request_index = add_request(destage_stripe, reactor_.get_time());
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    for (uint64_t offset = 0; offset < prefilled_bytes; offset += stripe_unit_bytes) {
      write_range(request_index, {drive_index, offset, stripe_unit_bytes});
    }
  }
}

void PartitionLoad::start_load(TimePoint end_time) {
  is_idle_ = false;
  end_time_ = end_time;
  for (uint8_t kind = 0; kind < kind_count; ++kind) {
    Source& source = sources_[kind];
    source.results = {};
    if (source.requests_per_second > 0) {
      source.next_time = reactor_.get_time() + draw_interval(RequestKind{kind}) * partition_index_ /
                                                   options_.partition_count;
    }
  }
  start_due_requests();
}

// Groups begin at fixed intervals, as in the journal stream. The others are Poisson processes.
Duration PartitionLoad::draw_interval(RequestKind kind) {
  const double factor = kind == journal_group ? 1 : -std::log1p(-random_.draw_fraction());
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      factor * options_.partition_count / sources_[kind].requests_per_second));
}

void PartitionLoad::start_due_requests() {
  const TimePoint now = reactor_.get_time();
  TimePoint next_time = end_time_;
  for (uint8_t kind = 0; kind < kind_count && now < end_time_; ++kind) {
    Source& source = sources_[kind];
    while (source.pending_count < source.max_pending_count && source.next_time <= now) {
      send_commands(add_request(RequestKind{kind}, source.next_time));
      source.next_time += draw_interval(RequestKind{kind});
    }
    if (source.pending_count < source.max_pending_count) {
      next_time = std::min(next_time, source.next_time);
    }
  }
  if (now < end_time_) {
    timer_->start(next_time - now);
  } else {
    is_idle_ = requests_.get_used_count() == 0;
  }
}

uint32_t PartitionLoad::add_request(RequestKind kind, TimePoint scheduled_time) {
  const uint32_t request_index = requests_.allocate();
  requests_[request_index] = {
      .kind = kind, .scheduled_time = scheduled_time, .needs_marker = kind == checkpoint};
  ++sources_[kind].pending_count;
  return request_index;
}

void PartitionLoad::send_commands(uint32_t request_index) {
  const RequestKind kind = requests_[request_index].kind;
  const auto drive_index = static_cast<uint32_t>(random_.draw_below(drive_count));
  if (kind == journal_group) {
    append_stripe(request_index, options_.group_fragment_count, options_.fragment_kib * kib);
  } else if (kind == destage_stripe) {
    append_stripe(request_index, column_count, stripe_unit_bytes);
  } else if (kind == page_read) {
    const uint64_t offset = random_.draw_below(prefilled_bytes / page_bytes) * page_bytes;
    foreground_.read(add_command(request_index, page_bytes),
                     {drive_index, partition_index_ * extent_bytes + offset, page_bytes});
  } else {
    for (uint32_t index = 0; index < root_copy_count; ++index) {
      write_range(request_index, {(drive_index + index) % drive_count, unit_bytes, root_bytes});
    }
  }
}

// Takes the shortest columns. Two consecutive segments have the same unit of all drives.
void PartitionLoad::append_stripe(uint32_t request_index, uint32_t fragment_count,
                                  uint64_t fragment_bytes) {
  const RequestKind kind = requests_[request_index].kind;
  Source& source = sources_[kind];
  for (uint32_t index = 0; index < fragment_count; ++index) {
    if (std::ranges::min(source.column_bytes) + fragment_bytes > unit_bytes) {
      source.column_bytes = {};
      if (++source.segment_index == options_.reused_segment_count) {
        source.segment_index = 0;
      }
    }
    const auto column = std::ranges::min_element(source.column_bytes);
    const uint64_t position = source.segment_index * column_count + partition_index_ * 7 +
                              (column - source.column_bytes.begin());
    const uint64_t unit_index = source.segment_index / 2 * 2 + kind;
    write_range(request_index,
                {static_cast<uint32_t>(position % drive_count),
                 first_segment_offset + unit_index * unit_bytes + *column, fragment_bytes});
    *column += fragment_bytes;
  }
}

// The offset of `range` is relative to the partition's extent.
void PartitionLoad::write_range(uint32_t request_index, const DriveRange& range) {
  DriveClient& client = requests_[request_index].kind == destage_stripe ? background_ : foreground_;
  client.write(
      add_command(request_index, range.length_bytes),
      {range.drive_index, partition_index_ * extent_bytes + range.offset_bytes, range.length_bytes},
      Durability::force_unit_access,
      std::as_bytes(std::span(random_words_)).first(range.length_bytes));
}

DriveCommand PartitionLoad::add_command(uint32_t request_index, uint64_t byte_count) {
  Request& request = requests_[request_index];
  ++request.pending_count;
  ++sources_[request.kind].results.command_count;
  sources_[request.kind].results.byte_count += byte_count;
  return {.volume_id = first_partition_id + partition_index_,
          .epoch = 1,
          .handler = this,
          .tag = request_index};
}

void PartitionLoad::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  CHECK_EQ(status, DriveStatus::ok);
  CHECK(data.empty() || std::ranges::count(data.first(64), std::byte{0}) < 64);
  const auto request_index = static_cast<uint32_t>(tag);
  Request& request = requests_[request_index];
  if (--request.pending_count > 0) {
    return;
  }
  if (std::exchange(request.needs_marker, false)) {
    background_.advance_marker(add_command(request_index, 0), ++marker_);
    return;
  }
  Source& source = sources_[request.kind];
  source.results.waits.push_back(reactor_.get_time() - request.scheduled_time);
  --source.pending_count;
  requests_.release(request_index);
  start_due_requests();
}

}  // namespace dyad
