// Estimates how much of a volume has been written, for the space that its conversion needs. Block
// devices have no holes by which the enclosure could tell.
#pragma once

#include "common/io/condition.h"
#include "controller/datapath/backing_store/volume_copy.h"
#include "controller/datapath/drive_io/drive_port.h"

namespace dyad {

class WrittenDataMeter {
 public:
  // The volumes of a shard share `next_sample_time`, which paces them together.
  WrittenDataMeter(Reactor& reactor, const DriveTarget& target, std::unique_ptr<CopySource> source,
                   TimePoint& next_sample_time);

  // It is empty until the first pass has ended.
  std::optional<uint64_t> get_written_bytes() const { return written_bytes_; }

 private:
  Task<> run_passes();
  // Returns the share of written pages in one window of `pages`, or 1 if it is unreadable.
  Task<double> sample_pages(PageRange pages);

  Reactor& reactor_;
  const DriveTarget& target_;
  const std::unique_ptr<CopySource> source_;
  TimePoint& next_sample_time_;
  std::optional<uint64_t> written_bytes_;
  Condition condition_{reactor_};
  TaskGroup tasks_{condition_};
};

}  // namespace dyad
