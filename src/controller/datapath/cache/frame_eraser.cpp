#include "controller/datapath/cache/frame_eraser.h"

#include "common/base/log.h"

namespace dyad {
namespace {

constexpr size_t slice_frame_count = 64;
constexpr size_t max_slice_batch_count = 16;

// A store would make the kernel write the page of a cache file on a disk.
void zero_unless_zeroed(MutableBytes bytes) {
  static constexpr std::array<std::byte, page_bytes> zero_page{};
  if (std::memcmp(bytes.data(), zero_page.data(), bytes.size()) != 0) {
    std::memset(bytes.data(), 0, bytes.size());
  }
}

}  // namespace

void request_erasure(const CacheFile& file, FramePool& pool) {
  pool.get_frames_to_erase().insert_all();
  file.get_header().request_erasure();
}

void FrameEraser::erase_around_record(const CachedRecord& record) {
  erase_frame(record, record.descriptor.get_data_offset(),
              record.is_stored ? record.descriptor.get_payload_bytes() : 0);
}

void FrameEraser::erase_free_frames() {
  size_t erased_count = erase_list(cache_.frames.get_next_frame(), slice_frame_count);
  const auto erase_batch = [&](const CachedRecord& first) {
    erased_count += erase_list(&first, slice_frame_count);
  };
  for (size_t batch_count = 0; batch_count < max_slice_batch_count; ++batch_count) {
    if (erased_count >= slice_frame_count || !cache_.pool.visit_next_batch(erase_batch)) {
      return;
    }
  }
}

size_t FrameEraser::erase_list(const CachedRecord* first, size_t max_count) {
  size_t count = 0;
  for (const CachedRecord* frame = first; frame != nullptr && count < max_count;
       frame = frame->next) {
    count += erase_frame(*frame, 0, 0) ? 1 : 0;
  }
  return count;
}

bool FrameEraser::erase_frame(const CachedRecord& record, size_t used_offset, size_t used_bytes) {
  const FrameIndex frame = cache_.pool.get_frame(record);
  if (!cache_.pool.get_frames_to_erase().erase(frame)) {
    return false;
  }
  const MutableBytes page = cache_.file.get_page(frame);
  zero_unless_zeroed(page.first(used_offset));
  zero_unless_zeroed(page.subspan(used_offset + used_bytes));
  return true;
}

void FrameEraser::finish_if_complete() {
  CacheHeader& header = cache_.file.get_header();
  const uint64_t request_count = header.get_erase_request_count();
  if (request_count != 0 && cache_.pool.get_frames_to_erase().empty()) {
    header.finish_erasure(request_count);
    log_info("the cache holds no more data of deleted volumes");
  }
}

}  // namespace dyad
