// Decides which groups are aligned, and from which segments destage adopts. It does no I/O.
//
// An aligned group costs about 11 pages more than a packed one, and each adopted page saves its
// destage. But a page that the cache would have absorbed stays in the segment as dead space, which
// the collector pays for. So only large groups of cold pages are aligned, and only while the
// partition has space to spare. journal/decisions/adoption.md has the measurements.
#pragma once

#include "controller/store/format/store_settings.h"
#include "controller/store/journal_stream/aligned_group.h"

namespace dyad::journal_stream {

class AdoptionPolicy {
 public:
  explicit AdoptionPolicy(const JournalStreamOptions& options) : options_(options) {}

  bool is_space_ample() const { return is_space_ample_; }
  void set_space_ample(bool is_ample) { is_space_ample_ = is_ample; }
  // A record is cold if it is a whole page of data, and replaces no record in the cache.
  void add_sample(bool is_cold) { cold_share_ += ((is_cold ? 1 : 0) - cold_share_) / sample_count; }

  bool prefers_aligned_groups() const {
    return is_space_ample_ && cold_share_ >= options_.min_adopted_cold_share;
  }
  bool is_worth_aligning(uint32_t page_count, uint32_t width) const {
    return is_dense(page_count, uint64_t{get_aligned_fragment_bytes(page_count, width)} * width);
  }
  // `used_bytes` of the segment, without parity, have `page_count` adoptable pages.
  bool is_worth_adopting(uint32_t page_count, uint64_t used_bytes) const {
    return is_space_ample_ && is_dense(page_count, used_bytes);
  }

 private:
  // The share is a moving average over about so many samples.
  static constexpr double sample_count = 256;

  bool is_dense(uint32_t page_count, uint64_t total_bytes) const {
    return page_count > 0 && static_cast<double>(page_count) * page_bytes >=
                                 options_.min_adopted_density * static_cast<double>(total_bytes);
  }

  const JournalStreamOptions& options_;
  bool is_space_ample_ = false;
  double cold_share_ = 1;
};

}  // namespace dyad::journal_stream
