#include "sim/array/write_backlog.h"

#include <algorithm>

namespace dyad::sim {
namespace {

// A partial first page, the whole pages, and a partial last page.
constexpr uint64_t max_zeroing_record_count = 3;

// A full shard reuses each frame once per checkpoint, which takes a sync, a commit and four round
// trips: the mirror copy, the home write, the flush and the marker. In the store it takes five
// durable writes in turn: the stripe, a leaf, an index page, the root and the marker.
Duration compute_checkpoint_time_per_record(const ArrayOptions& options) {
  const Duration checkpoint_time =
      options.has_store() ? 5 * options.enclosure.max_storage_delay + 12 * options.network.max_delay
                          : 2 * options.enclosure.max_storage_delay + 8 * options.network.max_delay;
  const auto frame_count = static_cast<int64_t>(options.cache_bytes / page_bytes);
  return checkpoint_time * options.shard_count / frame_count;
}

}  // namespace

WriteBacklog::WriteBacklog(const ArrayOptions& options)
    : write_bytes_per_second_(options.enclosure.write_bytes_per_second),
      checkpoint_time_per_record_(compute_checkpoint_time_per_record(options)) {}

void WriteBacklog::record_submission(const HostIo& io, Duration time) {
  if (io.is_write()) {
    submissions_.push_back({time, compute_service_time(io, io.length_bytes)});
  }
}

void WriteBacklog::record_completion(const HostIo& io, uint32_t start_offset, uint32_t end_offset,
                                     Duration time) {
  if (io.is_write()) {
    completions_.push_back(
        {time, compute_service_time(io, end_offset) - compute_service_time(io, start_offset)});
  }
}

Duration WriteBacklog::get_queueing_allowance(Duration start_time) const {
  Duration backlog{};
  for (const Event& submission : submissions_) {
    backlog += submission.time <= start_time ? submission.service_time : Duration();
  }
  Duration completed{};
  Duration elapsed{};
  for (const Event& completion : completions_) {
    if (completion.time <= start_time) {
      backlog -= completion.service_time;
    } else if (completed < backlog) {
      completed += completion.service_time;
      elapsed = completion.time - start_time;
    }
  }
  return std::max(std::min({backlog, completed, elapsed}) - included_queueing_time, Duration());
}

Duration WriteBacklog::compute_service_time(const HostIo& io, uint32_t byte_count) const {
  const uint64_t page_count =
      byte_count > 0 ? divide_round_up(io.offset_bytes % page_bytes + byte_count, page_bytes) : 0;
  if (io.type != OperationType::write) {
    return checkpoint_time_per_record_ * std::min(page_count, max_zeroing_record_count);
  }
  // In `solo`, data goes to the journal and then to its home extent.
  const Duration drive_time(write_bytes_per_second_ > 0
                                ? Duration(2s).count() * byte_count / write_bytes_per_second_
                                : 0);
  return checkpoint_time_per_record_ * page_count + drive_time;
}

}  // namespace dyad::sim
