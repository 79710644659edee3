// The destage batches of one shard. A batch has a stripe's pages, which are 2.5 MiB at full size.
// So its partitions share them, and a controller that takes over needs hardly any more.
#pragma once

#include "controller/store/destage/destage_batch.h"
#include "controller/store/destage/write_window.h"

namespace dyad {

class DestageBatchPool {
 public:
  struct Releaser {
    DestageBatchPool* pool = nullptr;

    void operator()(DestageBatch* batch) const {
      batch->clear();
      pool->spare_batches_.emplace_back(batch);
    }
  };
  // It must not outlive the pool.
  using Handle = std::unique_ptr<DestageBatch, Releaser>;

  // A partition may have one batch whatever this returns, so a stalled one stops no other.
  bool has_room() const {
    return batch_count_ - spare_batches_.size() < WriteWindow::max_batch_count;
  }
  // `page_capacity` is the same in every call.
  Handle acquire_batch(size_t page_capacity) {
    if (spare_batches_.empty()) {
      spare_batches_.push_back(std::make_unique<DestageBatch>(page_capacity));
      ++batch_count_;
    }
    Handle batch(spare_batches_.back().release(), {this});
    spare_batches_.pop_back();
    return batch;
  }

 private:
  size_t batch_count_ = 0;
  std::vector<std::unique_ptr<DestageBatch>> spare_batches_;
};

}  // namespace dyad
