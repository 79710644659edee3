#include "controller/datapath/cache/prefetcher.h"

#include "common/base/prefetch.h"

namespace dyad {
namespace {

// Steps after the prefetch of a read's index bucket.
constexpr size_t record_age = 2;
constexpr size_t first_line_age = 4;
constexpr size_t data_age = 6;

}  // namespace

void Prefetcher::prefetch_list(const CachedRecord* next, CachedRecord* CachedRecord::* link) const {
  // Only the first line of the page: prefetching all of it gained nothing, as
  // journal/measurements/checksums-and-copies.md shows.
  if (const CachedRecord* second = next != nullptr ? next->*link : nullptr) {
    prefetch_line(second->*link);
    prefetch_line(&file_.get_descriptor(pool_.get_frame(*second)));
    prefetch_line(file_.get_page(pool_.get_frame(*second)).data());
  }
}

bool Prefetcher::add_read(VolumeId volume_id, uint64_t offset_bytes, uint64_t length_bytes) {
  const uint64_t end_page_index = divide_round_up(offset_bytes + length_bytes, page_bytes);
  for (uint64_t page_index = offset_bytes / page_bytes;
       page_index < end_page_index && read_count_ < reads_.size(); ++page_index) {
    reads_[read_count_++] = {.volume_id = volume_id, .page_index = page_index};
  }
  return read_count_ < reads_.size();
}

void Prefetcher::start_reads() {
  step_count_ = 0;
  while (read_count_ > 0 && step_count_ <= data_age) {
    advance_reads();
  }
}

void Prefetcher::advance_reads() {
  if (const PageRead* read = find_read(0)) {
    index_.prefetch(read->volume_id, read->page_index);
  }
  if (const PageRead* read = find_read(record_age)) {
    index_.prefetch_first_record(read->volume_id, read->page_index);
  }
  if (PageRead* read = find_read(first_line_age)) {
    index_.visit_records(read->volume_id, read->page_index, [&](const CachedRecord& record) {
      read->data = file_.get_data(pool_.get_frame(record), record.descriptor);
      prefetch_line(read->data.data());
    });
  }
  if (const PageRead* read = find_read(data_age)) {
    prefetch_bytes(read->data);
  }
  ++step_count_;
}

Prefetcher::PageRead* Prefetcher::find_read(size_t age) {
  return step_count_ >= age && step_count_ - age < read_count_ ? &reads_[step_count_ - age]
                                                               : nullptr;
}

}  // namespace dyad
