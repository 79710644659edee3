// Overlaps the memory accesses of a batch. Reaching a frame's data takes a chain of dependent
// misses: the index bucket, the record, the page's TLB entry, and its lines. Each step of a batch
// starts one miss of each kind, for a different later frame. Nothing here affects behavior.
#pragma once

#include "controller/datapath/cache/frame_pool.h"
#include "controller/datapath/cache/page_index.h"

namespace dyad {

class Prefetcher {
 public:
  Prefetcher(const CacheFile& file, const FramePool& pool, const PageIndex& index)
      : file_(file), pool_(pool), index_(index) {}

  // One step of a walk along a list of frames, in which `next` will be used next.
  void prefetch_list(const CachedRecord* next, CachedRecord* CachedRecord::* link) const;

  // A batch of reads lists its pages in order, calls start_reads, and calls advance_reads after
  // each page. add_read returns false once the list is full.
  void clear_reads() { read_count_ = 0; }
  bool add_read(VolumeId volume_id, uint64_t offset_bytes, uint64_t length_bytes);
  void start_reads();
  void advance_reads();

 private:
  struct PageRead {
    VolumeId volume_id = 0;
    uint64_t page_index = 0;
    Bytes data;
  };

  // Returns the read that entered the pipeline `age` steps ago, or null.
  PageRead* find_read(size_t age);

  const CacheFile& file_;
  const FramePool& pool_;
  const PageIndex& index_;
  std::vector<PageRead> reads_ = std::vector<PageRead>(max_transfer_bytes / page_bytes);
  size_t read_count_ = 0;
  size_t step_count_ = 0;
};

}  // namespace dyad
