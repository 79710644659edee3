// The roots and the segments of one partition, for one epoch. A new holder:
//
//   SegmentStore store(context);
//   co_await store.open();
//   // Read the sections, allocate the journal's frontier, and publish it. Write nothing yet.
//   co_await store.get_roots().commit_root();
#pragma once

#include "controller/store/segments/segment_table.h"
#include "controller/store/stripe/stripe_reader.h"

namespace dyad {

// It must outlast every task, hold and pin that uses its parts.
class SegmentStore {
 public:
  explicit SegmentStore(StoreContext& context) : context_(context) {}

  // Chooses the root, in two round trips. The epoch must be above that of every earlier opening.
  // With three devices unreadable or a damaged root, or while `check` refuses the best root, it
  // waits with a NamedWait.
  Task<> open(RootCheck check = nullptr);

  // These three are usable once `open` has ended.
  RootLog& get_roots() { return roots_; }
  SegmentTable& get_table() { return table_; }
  StripeReader& get_reader() { return reader_; }

  // It may be called at any time. Regions are requested and returned only through it.
  PartitionProgress get_progress();

 private:
  StoreContext& context_;
  bool is_table_open_ = false;
  RootLog roots_{context_};
  StripeReader reader_{context_, table_};
  SegmentTable table_{context_, roots_, reader_};
};

}  // namespace dyad
