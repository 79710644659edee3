#include "controller/frontend/common/discard_batch.h"

#include <new>
#include <span>
#include <utility>

namespace dyad {

static_assert(std::is_trivially_destructible_v<DiscardBatch> &&
              alignof(DiscardBatch) <= alignof(std::max_align_t));

DiscardBatch& DiscardBatch::create_in(const Buffer& scratch) {
  return *new (scratch.data()) DiscardBatch;
}

DiscardBatch& DiscardBatch::get_from(const Buffer& scratch) {
  return *std::launder(reinterpret_cast<DiscardBatch*>(scratch.data()));
}

void DiscardBatch::add_range(uint64_t offset_bytes, uint64_t length_bytes) {
  Range& range = ranges_.at(range_count_++);
  range.offset_bytes = offset_bytes;
  range.length_bytes = length_bytes;
}

void DiscardBatch::submit_ranges(IoRequest& request, CommandEffect& effect,
                                 VolumeService& volumes) {
  request_ = &request;
  effect_ = &effect;
  pending_count_ = range_count_;
  request.status = IoStatus::ok;
  request.challenge = {};
  for (Range& range : std::span(ranges_).first(range_count_)) {
    IoRequest part = request;
    part.offset_bytes = range.offset_bytes;
    part.length_bytes = range.length_bytes;
    part.on_complete = [](IoRequest& completed) {
      DiscardBatch& batch = *static_cast<Range&>(completed).batch;
      if (--batch.pending_count_ == 0) {
        batch.complete_request();
      }
    };
    range = {part, this};
    volumes.submit(range);
  }
}

// The request gets `busy` if any range has, and otherwise the first failure.
void DiscardBatch::complete_request() {
  IoRequest& request = *request_;
  for (const Range& range : std::span(ranges_).first(std::exchange(range_count_, 0))) {
    if (range.status == IoStatus::ok) {
      effect_->record_completion(range);
    } else {
      add_range(range.offset_bytes, range.length_bytes);
    }
    if (request.status == IoStatus::ok || range.status == IoStatus::busy) {
      request.status = range.status;
      request.challenge = range.challenge;
    }
  }
  request.on_complete(request);  // It may free this object.
}

}  // namespace dyad
