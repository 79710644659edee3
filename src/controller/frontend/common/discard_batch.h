// Ranges of one discard command that are submitted together, so that they share a commit. To its
// front end, the batch is one volume request. It lives in the command's scratch buffer.
#pragma once

#include <array>

#include "controller/frontend/common/buffer_pool.h"
#include "controller/frontend/common/command_effect.h"

namespace dyad {

class DiscardBatch {
 public:
  static constexpr uint8_t max_range_count = 16;

  // `scratch` has sizeof(DiscardBatch) bytes.
  static DiscardBatch& create_in(const Buffer& scratch);
  static DiscardBatch& get_from(const Buffer& scratch);

  bool is_empty() const { return range_count_ == 0; }
  bool is_full() const { return range_count_ == max_range_count; }
  void add_range(uint64_t offset_bytes, uint64_t length_bytes);

  // Submits each range as a copy of `request`, which completes when all have returned. The ranges
  // that have failed stay in the batch, for a resubmission. It must not be empty.
  void submit_ranges(IoRequest& request, CommandEffect& effect, VolumeService& volumes);

 private:
  struct Range : IoRequest {
    DiscardBatch* batch = nullptr;
  };

  void complete_request();

  std::array<Range, max_range_count> ranges_;
  size_t range_count_ = 0;
  size_t pending_count_ = 0;
  IoRequest* request_ = nullptr;
  CommandEffect* effect_ = nullptr;
};

}  // namespace dyad
