#include "controller/datapath/home/home_backing_store.h"

#include "controller/datapath/home/home_copy.h"
#include "controller/datapath/home/home_reader.h"
#include "controller/datapath/home/home_writer.h"

namespace dyad {

HomeBackingStore::HomeBackingStore(HomeContext& context, DestageScheduler& scheduler,
                                   VolumeLog& log, const VolumeAssignment& assignment,
                                   Callback<void()> on_checkpoint)
    : home_(context, log, assignment.target, assignment.home_format),
      destager_(scheduler, home_, log, std::move(on_checkpoint)) {}

std::unique_ptr<StoreReader> HomeBackingStore::create_reader(StoreReadHandler& handler) {
  return std::make_unique<HomeReader>(home_, handler);
}

std::unique_ptr<StoreWriter> HomeBackingStore::create_writer(DriveCompletionHandler& handler) {
  return std::make_unique<HomeWriter>(home_, handler);
}

std::unique_ptr<CopySource> HomeBackingStore::create_copy_source() {
  return create_home_copy_source(home_);
}

StoreStatus HomeBackingStore::get_status() const {
  // After a cutover, the recovery record no longer tells a new owner to replay the write lists.
  return {.is_recovering = home_.has_metadata() && home_.get_write_lists().needs_replay(),
          .lost_blocks = home_.get_lost_pages().summarize_pages()};
}

}  // namespace dyad
