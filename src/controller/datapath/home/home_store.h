// One owner's access to a volume's home extents. HomeReader, HomeBatch and HomeWriter do the I/O,
// and HomeMaintenance the background work. Without metadata they only move data.
//
// With metadata (format level 3):
// - Data, then its entry, then its state become durable. Until then the log covers the whole page,
//   or an intent entry excludes the changing sectors from the checksum.
// - A read that overlaps a change of data, entry or state does not take a mismatch for a loss.
// - Maintenance changes a page only while no batch has it, and no batch takes it meanwhile.
#pragma once

#include <bitset>

#include "controller/datapath/assignment/home_format.h"
#include "controller/datapath/backing_store/lost_pages.h"
#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/home/page_metadata.h"

namespace dyad {

class HomeBatch;
class HomeMaintenance;
class HomeReader;
class WriteLists;

// A copy's target has torn and missing pages that no record covers, so it gets no maintenance.
enum class HomeUse : uint8_t { served, copy_target };

class HomeStore final : private MetadataObserver {
 public:
  // Records which of up to 64 pages change while it exists.
  class ChangeWatch {
   public:
    ChangeWatch(HomeStore& home, PageRange pages) : home_(home), pages_(pages) {
      home_.watches_.push_back(this);
    }
    ChangeWatch(const ChangeWatch&) = delete;
    ChangeWatch& operator=(const ChangeWatch&) = delete;
    ~ChangeWatch() { std::erase(home_.watches_, this); }

    void note_change(PageRange pages) {
      for (pages = pages.intersect(pages_); !pages.empty(); ++pages.first) {
        changed_pages_.set(pages.first - pages_.first);
      }
    }
    bool has_changed(uint64_t page_index) const {
      return changed_pages_[page_index - pages_.first];
    }

   private:
    HomeStore& home_;
    const PageRange pages_;
    std::bitset<pages_per_stripe_unit> changed_pages_;
  };

  HomeStore(HomeContext& context, const VolumeLog& log, const DriveTarget& target,
            const HomeFormat& format, HomeUse use = HomeUse::served);
  ~HomeStore() override;

  // Follows a change of the target or the format.
  void update_format();
  bool has_metadata() const {
    return format_.map_state == HomeMapState::added || format_.map_state == HomeMapState::original;
  }

  bool is_copy_target() const { return use_ == HomeUse::copy_target; }
  HomeContext& get_context() const { return context_; }
  const VolumeLog& get_log() const { return log_; }
  const DriveTarget& get_target() const { return target_; }
  const HomeFormat& get_format() const { return format_; }
  PageRange get_pages() const { return {0, divide_round_up(target_.size_bytes, page_bytes)}; }
  PageMetadata& get_metadata() { return *metadata_; }
  HomeMaintenance& get_maintenance() { return *maintenance_; }
  WriteLists& get_write_lists() const { return *write_lists_; }
  LostPages& get_lost_pages() { return lost_pages_; }
  const LostPages& get_lost_pages() const { return lost_pages_; }

  void note_change(PageRange pages) override;

  // No batch may take a locked page.
  bool is_locked(PageRange pages) const { return locked_pages_.overlaps(pages); }
  // Locks `pages`, and runs `task` once no write of them is pending. They stay locked until none
  // of its commands on the background connection can still take effect.
  Task<DriveStatus> run_locked(PageRange pages, Task<DriveStatus> task);

  void check_invariants() const;

 private:
  friend class HomeBatch;
  friend class HomeReader;
  friend class HomeWriter;

  PageState get_initial_state() const override;
  void on_sector_loaded() override;
  bool has_pending_write(PageRange pages) const;
  void note_ended_write();
  Task<DriveStatus> wait_for_reply(DriveQueue& queue);

  HomeContext& context_;
  const VolumeLog& log_;
  const DriveTarget& target_;
  const HomeFormat& format_;
  const HomeUse use_;
  LostPages lost_pages_;
  PageRange locked_pages_;
  std::vector<HomeReader*> readers_;
  std::vector<ChangeWatch*> watches_;
  std::vector<const HomeBatch*> batches_;
  uint32_t plain_command_count_ = 0;  // Of write-throughs that began without metadata.
  bool has_write_ended_ = false;      // Since run_locked last looked.
  // These exist from the first use of metadata on.
  std::optional<PageMetadata> metadata_;
  std::unique_ptr<WriteLists> write_lists_;
  std::unique_ptr<HomeMaintenance> maintenance_;
};

}  // namespace dyad
