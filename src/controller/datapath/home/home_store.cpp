#include "controller/datapath/home/home_store.h"

#include "controller/datapath/home/home_batch.h"
#include "controller/datapath/home/home_maintenance.h"
#include "controller/datapath/home/home_reader.h"
#include "controller/datapath/home/write_lists.h"

namespace dyad {

HomeStore::HomeStore(HomeContext& context, const VolumeLog& log, const DriveTarget& target,
                     const HomeFormat& format, HomeUse use)
    : context_(context),
      log_(log),
      target_(target),
      format_(format),
      use_(use),
      lost_pages_(target.volume_id) {
  update_format();
}

HomeStore::~HomeStore() = default;

void HomeStore::update_format() {
  if (has_metadata() && !metadata_) {
    MetadataObserver& observer = *this;
    metadata_.emplace(context_, target_, format_.checksum_seed, observer);
    write_lists_ = std::make_unique<WriteLists>(*this);
    maintenance_ = std::make_unique<HomeMaintenance>(*this);
  }
  if (has_metadata()) {
    metadata_->get_io().set_extents(format_.metadata_extents);
  }
}

// Newly granted extents read as zeros, so `unverified` is also right for a new volume. It is the
// safe choice once records have been destaged, which should have written the root.
PageState HomeStore::get_initial_state() const {
  return format_.map_state == HomeMapState::added || log_.get_checkpoint_lsn() > 0
             ? PageState::unverified
             : PageState::zero;
}

void HomeStore::on_sector_loaded() {
  for (HomeReader* reader : readers_) {
    reader->resume_reads();
  }
}

void HomeStore::note_change(PageRange pages) {
  for (HomeReader* reader : readers_) {
    reader->note_change(pages);
  }
  for (ChangeWatch* watch : watches_) {
    watch->note_change(pages);
  }
}

Task<DriveStatus> HomeStore::run_locked(PageRange pages, Task<DriveStatus> task) {
  DCHECK(locked_pages_.empty());
  locked_pages_ = pages;
  while (has_pending_write(pages)) {
    has_write_ended_ = false;
    co_await context_.wait_until([this] { return has_write_ended_; });
  }
  DriveStatus status = co_await wait_for_reply(context_.foreground_drives);
  if (status == DriveStatus::ok) {
    status = co_await task;
    while (status != DriveStatus::ok &&
           co_await wait_for_reply(context_.background_drives) != DriveStatus::ok) {
      co_await context_.sleep_for(drive_retry_delay);
    }
  }
  locked_pages_ = {};
  co_return status;
}

// A reply on a connection shows that no command of a lost one can still take effect.
Task<DriveStatus> HomeStore::wait_for_reply(DriveQueue& queue) {
  CommandGroup commands(context_, queue, target_);
  commands.confirm_epoch();
  co_return co_await commands.wait_for_commands();
}

bool HomeStore::has_pending_write(PageRange pages) const {
  return plain_command_count_ > 0 || std::ranges::any_of(batches_, [&](const HomeBatch* batch) {
           return batch->overlaps(pages);
         });
}

void HomeStore::note_ended_write() {
  if (!locked_pages_.empty()) {
    has_write_ended_ = true;
    context_.notify();
  }
}

void HomeStore::check_invariants() const {
  DCHECK(!has_metadata() || (metadata_ && !format_.metadata_extents.empty()));
  DCHECK_LE(lost_pages_.get_count(), LostPages::max_page_count);
  if (metadata_) {
    metadata_->check_invariants();
    maintenance_->check_invariants();
  }
  for (const HomeReader* reader : readers_) {
    reader->check_invariants();
  }
  context_.cache.check_invariants();
}

}  // namespace dyad
