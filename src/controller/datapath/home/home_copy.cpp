#include "controller/datapath/home/home_copy.h"

#include <numeric>

#include "common/base/checksum.h"
#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/home/home_batch.h"
#include "controller/datapath/home/write_lists.h"

namespace dyad {
namespace {

constexpr size_t copy_batch_page_count = 2048;
// Destage shares the connection, and waits behind these.
constexpr uint32_t max_copy_command_count = 48;
constexpr size_t max_copy_in_flight_page_count = 512;

class HomeCopySource final : public CopySource {
 public:
  explicit HomeCopySource(HomeStore& home) : home_(home) {}

  Task<std::optional<WrittenPages>> find_written_pages(PageRange pages) override {
    std::vector<StateRun> runs;
    if (co_await home_.get_metadata().load_runs(pages, runs) != DriveStatus::ok) {
      co_return std::nullopt;
    }
    WrittenPages written;
    for (const StateRun& run : runs) {
      if (run.state == PageState::unverified && run.pages.size() * page_bytes > stripe_bytes) {
        co_return written.end_index == 0 ? co_await examine_unverified_pages(run.pages) : written;
      }
      written.end_index = run.pages.end;
      if (!reads_as_zeros(run.state)) {
        written.ranges.push_back(run.pages);
      }
    }
    co_return written;
  }

  Task<> read_pages(uint64_t first_index, MutableBytes data,
                    std::span<SourceSectors> results) override {
    std::ranges::fill(results, SourceSectors{.unknown = all_sectors});
    std::vector<uint64_t> indexes(results.size());
    std::iota(indexes.begin(), indexes.end(), first_index);
    HomeStore::ChangeWatch watch(home_, {first_index, first_index + results.size()});
    HomePages pages(home_, indexes);
    if (home_.get_write_lists().needs_replay() || co_await pages.read_pages() != DriveStatus::ok) {
      co_return;
    }
    for (size_t index = 0; index < results.size(); ++index) {
      const HomePages::Page& page = pages.get_pages()[index];
      std::ranges::copy(page.data, &data[index * page_bytes]);
      const SectorMask lost_sectors = page.verdict.lost_sectors;
      if (page.is_unreadable()) {
        results[index] = confirm_bad_page(home_, page) ? SourceSectors{.lost = all_sectors}
                                                       : SourceSectors{.unknown = all_sectors};
      } else if (lost_sectors != 0 && watch.has_changed(page.index)) {
        results[index] = {.unknown = all_sectors};
      } else {
        results[index] = {.lost = lost_sectors};
      }
    }
  }

 private:
  // Such pages have no states of their own, but the drives' holes show which were never written.
  Task<WrittenPages> examine_unverified_pages(PageRange pages) {
    const uint64_t offset_in_stripe =
        home_.get_target().layout.get_home_address(pages.first * page_bytes) % stripe_bytes;
    if (PageRange hole = pages; offset_in_stripe == 0) {
      HomeContext& context = home_.get_context();
      CommandGroup commands(context, context.background_drives, home_.get_target());
      if (co_await commands.find_hole(hole) == DriveStatus::ok && !hole.empty()) {
        co_return WrittenPages{.end_index = hole.end};
      }
    }
    pages.end = pages.first + (stripe_bytes - offset_in_stripe) / page_bytes;
    co_return WrittenPages{.ranges = {pages}, .end_index = pages.end};
  }

  HomeStore& home_;
};

class HomeCopyTarget final : public CopyTarget {
 public:
  HomeCopyTarget(HomeContext& context, const VolumeLog& log, const VolumeAssignment& assignment)
      : context_(context),
        home_(context, log, assignment.target, assignment.home_format, HomeUse::copy_target) {}

  Task<> open(bool /*is_resumed*/) override { co_return; }
  void follow_assignment() override { home_.update_format(); }
  size_t get_batch_page_count() const override { return copy_batch_page_count; }
  WriteSpace find_space(uint64_t /*page_count*/) override { return WriteSpace::available; }
  bool is_blocked() const override { return status_ == DriveStatus::media_error; }

  Task<> write_batch(const CopyBatch& batch) override {
    while (!(batch.pages.empty() && batch.discards.empty()) &&
           (status_ = co_await try_write_batch(batch)) != DriveStatus::ok) {
      co_await context_.sleep_for(drive_retry_delay);
    }
  }

 private:
  Task<DriveStatus> try_write_batch(const CopyBatch& batch) {
    HomeBatch home_batch(home_);
    for (const PageRange pages : batch.discards) {
      home_batch.add_discard(pages);
    }
    CommandGroup commands(context_, context_.background_drives, home_.get_target());
    const uint64_t write_loss_count = commands.get_write_loss_count();
    size_t in_flight_page_count = 0;
    for (auto next = batch.pages.begin(); next != batch.pages.end();) {
      in_flight_page_count += write_adjacent_pages(batch, next, home_batch, commands);
      if (commands.get_command_count() >= max_copy_command_count ||
          in_flight_page_count >= max_copy_in_flight_page_count) {
        AWAIT_OR_RETURN(commands.wait_for_commands());
        in_flight_page_count = 0;
      }
      co_await context_.sleep_for({});
    }
    AWAIT_OR_RETURN(commands.wait_for_commands());
    co_return co_await home_batch.commit(write_loss_count);
  }

  // Advances `next` by at least one page. Returns how many it has submitted.
  size_t write_adjacent_pages(const CopyBatch& batch,
                              decltype(CopyBatch::pages)::const_iterator& next,
                              HomeBatch& home_batch, CommandGroup& commands) {
    const uint64_t first_index = next->first;
    if (next->second.lost_sectors != 0) {
      PartialPage& page = home_batch.add_partial_page(first_index);
      page.covered_sectors = all_sectors;
      page.lost_sectors = next->second.lost_sectors;
      std::ranges::copy((next++)->second.data, page.data.begin());
      return 0;
    }
    buffer_.clear();
    for (;
         next != batch.pages.end() && buffer_.size() < stripe_unit_bytes &&
         next->first == first_index + buffer_.size() / page_bytes && next->second.lost_sectors == 0;
         ++next) {
      const Bytes data = next->second.data;
      home_batch.add_whole_page(next->first, data, compute_crc32c(data));
      buffer_.insert(buffer_.end(), data.begin(), data.end());
    }
    commands.write(first_index * page_bytes, buffer_, Durability::volatile_cache);
    return buffer_.size() / page_bytes;
  }

  HomeContext& context_;
  HomeStore home_;
  DriveStatus status_ = DriveStatus::ok;
  std::vector<std::byte> buffer_;
};

}  // namespace

std::unique_ptr<CopySource> create_home_copy_source(HomeStore& home) {
  return std::make_unique<HomeCopySource>(home);
}

std::unique_ptr<CopyTarget> create_home_copy_target(HomeContext& context, const VolumeLog& log,
                                                    const VolumeAssignment& assignment) {
  return std::make_unique<HomeCopyTarget>(context, log, assignment);
}

}  // namespace dyad
