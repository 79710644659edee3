#include "controller/store/root/root_log.h"

#include "common/base/check.h"
#include "controller/store/root/root_write.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

size_t get_section_index(RootSection section) { return static_cast<size_t>(section); }

}  // namespace

Task<> RootLog::choose_root(RootCheck check) {
  const std::optional<RootSections> sections =
      co_await search_.emplace(context_, slots_, std::move(check)).choose_root();
  was_root_lost_ = !sections;
  sections_ = sections.value_or(RootSections());
  inherited_sections_ = sections_;
}

bool RootLog::are_sections_valid() const {
  for (size_t index = 0; index < sections_.size(); ++index) {
    if (sections_[index].size() > get_max_section_bytes(static_cast<RootSection>(index))) {
      return false;
    }
  }
  return true;
}

void RootLog::start_commits(const TableSectionSource& table) {
  tasks_.spawn(run_commits(table));
  tasks_.spawn(run_marker_updates());
}

const std::string& RootLog::get_section(RootSection section) const {
  return sections_[get_section_index(section)];
}

size_t RootLog::get_max_section_bytes(RootSection section) const {
  const size_t sixteenth_bytes = context_.get_geometry().root_slot_bytes / 16;
  const size_t map_bytes = std::clamp<size_t>(2 * kib, sixteenth_bytes, 3 * sixteenth_bytes);
  switch (section) {
    case RootSection::segment_table:
      return 6 * sixteenth_bytes - sector_bytes;  // The rest is the header's.
    case RootSection::maintenance:
      return sixteenth_bytes;
    case RootSection::block_map:
      return map_bytes;
    case RootSection::volumes:
      return 6 * sixteenth_bytes - map_bytes;
    case RootSection::journal:
      return 3 * sixteenth_bytes;
  }
  return 0;
}

void RootLog::publish_section(RootSection section, std::string state) {
  CHECK_LE(state.size(), get_max_section_bytes(section));
  sections_[get_section_index(section)] = std::move(state);
}

uint64_t RootLog::request_capture() {
  requested_capture_count_ = get_next_capture_number();
  context_.condition.notify();
  return requested_capture_count_;
}

Task<> RootLog::commit_root() {
  const uint64_t capture_number = request_capture();
  co_await context_.condition.wait_until([&] { return is_committed(capture_number); });
}

Task<> RootLog::write_root() {
  const uint64_t capture_number = request_capture();
  co_await context_.condition.wait_until([&] { return written_.capture_count >= capture_number; });
}

Task<> RootLog::run_commits(const TableSectionSource& table) {
  for (;;) {
    co_await context_.condition.wait_until([this] {
      return requested_capture_count_ > begun_capture_count_ ||
             (has_committed_in_epoch() && written_drives_ != context_.assignment.drives);
    });
    if (written_.sequence == 0 && !table.does_section_fit()) {
      // The table must write pages, which it may not do before a commit.
      co_await write_next_root(inherited_sections_);
    }
    co_await context_.condition.wait_until([&] { return table.does_section_fit(); });
    publish_section(RootSection::segment_table, table.capture_section());
    ++begun_capture_count_;
    co_await write_next_root(sections_);
  }
}

Task<> RootLog::write_next_root(const RootSections& sections) {
  const Position position{written_.sequence + 1, begun_capture_count_};
  const RootImage image(context_.assignment, position.sequence, sections);
  written_drives_ = context_.assignment.drives;
  co_await write_root_copies(context_, slots_, image);
  if (search_) {
    search_.reset();
    inherited_sections_ = {};
    for (DriveSlots& drive : slots_) {
      drive.is_writable = true;
    }
  }
  written_ = position;
  context_.condition.notify();
}

Task<> RootLog::run_marker_updates() {
  for (;;) {
    co_await context_.condition.wait_until(
        [this] { return written_.sequence > committed_.sequence; });
    const Position position = written_;
    CommandBatch commands(context_, DriveCause::root);
    commands.advance_marker(RootRank{context_.assignment.epoch, position.sequence}.to_marker());
    co_await commands.wait_for_all();
    if (commands.get_failed_count() == 0) {
      committed_ = position;
      context_.condition.notify();
    } else {
      co_await context_.condition.sleep_for(store_retry_delay);
    }
  }
}

}  // namespace dyad
