#pragma once

#include <algorithm>
#include <utility>

#include "common/base/large_array.h"
#include "common/base/prefetch.h"
#include "controller/datapath/cache/cached_record.h"

namespace dyad {

// Finds the data records of a page. Its chains run through the records and it has a fixed size, so
// it never allocates or pauses to rehash.
class PageIndex {
 public:
  explicit PageIndex(size_t expected_record_count)
      : bucket_bits_(std::bit_width(std::max(expected_record_count, line_bucket_count))),
        buckets_(allocate_large_array<CachedRecord*>(size_t{1} << bucket_bits_)) {
    std::fill_n(buckets_.get(), size_t{1} << bucket_bits_, nullptr);
  }

  void insert(CachedRecord& record) {
    CachedRecord*& bucket = get_bucket(record.descriptor.volume_id, record.descriptor.page_index);
    record.next_in_bucket = std::exchange(bucket, &record);
    prefetch_line(record.next_in_bucket);  // The commit will look for superseded records.
  }

  void erase(CachedRecord& record) {
    CachedRecord** link = &get_bucket(record.descriptor.volume_id, record.descriptor.page_index);
    while (*link != &record) {
      link = &(*link)->next_in_bucket;
    }
    *link = record.next_in_bucket;
  }

  // Visits in no particular order. `visit` may erase the record that it is given.
  template <typename Visitor>
  void visit_records(VolumeId volume_id, uint64_t page_index, Visitor visit) const {
    for (CachedRecord* next = get_bucket(volume_id, page_index); next != nullptr;) {
      CachedRecord& record = *std::exchange(next, next->next_in_bucket);
      if (record.descriptor.page_index == page_index && record.descriptor.volume_id == volume_id) {
        visit(record);
      }
    }
  }

  void prefetch(VolumeId volume_id, uint64_t page_index) const {
    prefetch_line(static_cast<const void*>(&get_bucket(volume_id, page_index)));
  }
  void prefetch_first_record(VolumeId volume_id, uint64_t page_index) const {
    prefetch_line(get_bucket(volume_id, page_index));
  }

 private:
  // Consecutive pages share a cache line of buckets.
  static constexpr size_t line_bucket_count = 8;

  CachedRecord*& get_bucket(VolumeId volume_id, uint64_t page_index) const {
    constexpr uint64_t golden_ratio = 0x9E3779B97F4A7C15;
    const uint64_t hash =
        (volume_id * golden_ratio + page_index / line_bucket_count) * golden_ratio;
    return buckets_[(hash >> (64 - bucket_bits_)) ^ (page_index % line_bucket_count)];
  }

  size_t bucket_bits_;
  LargeArray<CachedRecord*> buckets_;
};

}  // namespace dyad
