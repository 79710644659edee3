#pragma once

#include "controller/store/stripe/page_recovery.h"

namespace dyad {

// Reads the pages of every stream that has whole rows. A healthy page costs one command, and no
// read of its row. Pointers are stored input, so one that names no page is only lost.
class StripeReader final : public PageReader {
 public:
  StripeReader(StoreContext& context, SegmentPool& pool) : context_(context), pool_(pool) {}

  Task<> read_pages(std::span<PageRead> reads, DriveCause cause) override;
  Task<bool> read_summary(SegmentContents contents, std::vector<SummaryEntry>& entries) override;

  // Also appends the summary's own pages, without keys. It needs no SegmentPin, but its result is
  // void if the segment has been freed meanwhile.
  Task<bool> list_all_pages(SegmentContents contents, DriveCause cause,
                            std::vector<SummaryEntry>& entries) {
    return read_summary_chain(contents, cause, entries, &entries);
  }

 private:
  Task<bool> read_summary_chain(SegmentContents contents, DriveCause cause,
                                std::vector<SummaryEntry>& entries,
                                std::vector<SummaryEntry>* own_pages);
  Task<> recover_runs(std::span<const UnreadRun> runs, DriveCause cause);
  // Returns nullopt unless `address` is a page in a data column of a segment in use.
  std::optional<SegmentLayout> find_layout(BlockAddress address) const;
  // Returns the first elements of `reads` that one command can read.
  std::span<PageRead> take_run(std::span<PageRead> reads) const;

  StoreContext& context_;
  SegmentPool& pool_;
};

}  // namespace dyad
