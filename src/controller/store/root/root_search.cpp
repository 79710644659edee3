#include "controller/store/root/root_search.h"

#include "common/base/log.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// A search that takes longer is reported as a wait.
constexpr Duration search_report_delay = 300ms;

}  // namespace

RootSearch::RootSearch(StoreContext& context, RootSlotTable& slots, RootCheck check)
    : context_(context),
      slots_(slots),
      check_(std::move(check)),
      marked_rank_(RootRank::from_marker(context.assignment.root_marker)) {}

Task<std::optional<RootSections>> RootSearch::choose_root() {
  if (marked_rank_ == RootRank{}) {
    offer_root({}, {});
  }
  for (uint32_t index = 0; index < drive_count; ++index) {
    tasks_.spawn(inspect_drive(index));
  }
  tasks_.spawn(report_wait());
  co_await context_.condition.wait_until([this] { return chosen_sections_ || is_root_lost(); });
  const std::optional<RootSections> sections = chosen_sections_;
  chosen_sections_ = sections.value_or(RootSections());
  co_return sections;
}

bool RootSearch::is_root_lost() const {
  const DriveMask abandoned = context_.assignment.abandoned_drives;
  return abandoned.any() && (abandoned | select_drives([this](uint32_t index) {
                               return slots_[index].is_writable;
                             })).all();
}

Task<> RootSearch::inspect_drive(uint32_t drive_index) {
  const PartitionAssignment& assignment = context_.assignment;
  DriveSlots& drive = slots_[drive_index];
  std::vector<std::byte> buffer(root_slot_count * sector_bytes);
  co_await read_until_successful(get_root_headers_range(assignment, drive_index), buffer);
  for (uint32_t index = 0; index < root_slot_count; ++index) {
    drive.headers[index] = decode_root_header(
        std::span(buffer).subspan(index * sector_bytes, sector_bytes), assignment);
  }
  drive.are_headers_read = true;
  while (drive.headers[drive.get_newest_index()] && drive.get_newest_rank() >= marked_rank_) {
    const uint32_t slot_index = drive.get_newest_index();
    const RootHeader header = *drive.headers[slot_index];
    const DriveRange range = get_root_range(assignment, drive_index, slot_index, header);
    buffer.resize(range.length_bytes);
    co_await read_until_successful(range, buffer);
    if (std::optional<RootSections> sections = decode_root_sections(buffer, slot_index, header)) {
      offer_root(header.get_rank(), *std::move(sections));
      break;
    }
    drive.headers[slot_index].reset();
  }
  drive.is_writable = true;
}

Task<> RootSearch::read_until_successful(DriveRange range, MutableBytes destination) {
  for (;;) {
    CommandBatch commands(context_, DriveCause::root);
    commands.read(range, destination);
    co_await commands.wait_for_all();
    if (commands.get_failed_count() == 0) {
      co_return;
    }
    co_await context_.condition.sleep_for(store_retry_delay);
  }
}

void RootSearch::offer_root(RootRank rank, RootSections sections) {
  if (chosen_sections_) {
    return;
  }
  const PartitionAssignment& assignment = context_.assignment;
  // A second opening in one epoch could give two different roots the same rank.
  const Status status = rank.epoch >= assignment.epoch
                            ? make_input_error("it is not of an earlier epoch")
                            : (check_ ? check_(sections) : Status());
  if (status.ok()) {
    chosen_sections_ = std::move(sections);
    return;
  }
  log_info("partition={} epoch={} skips the root of epoch={} sequence={}: {}", assignment.id,
           assignment.epoch, rank.epoch, rank.sequence, get_message(status));
}

// With fewer unread devices than a root has copies, one of the others has lost its copy.
Task<> RootSearch::report_wait() {
  co_await context_.condition.sleep_for(search_report_delay);
  const auto get_cause = [this] {
    const DriveSet& drives = context_.assignment.drives;
    const auto is_unread = [this](uint32_t index) { return !slots_[index].is_writable; };
    return count_devices(drives, is_unread) >= get_root_copy_count(drives)
               ? WaitCause::failed_drives
               : WaitCause::damaged_metadata;
  };
  while (!chosen_sections_) {
    const WaitCause cause = get_cause();
    log_error("partition={} epoch={} has found no root from epoch={} sequence={} on: {}",
              context_.assignment.id, context_.assignment.epoch, marked_rank_.epoch,
              marked_rank_.sequence, describe_wait(cause));
    const NamedWait wait(context_, cause);
    co_await context_.condition.wait_until(
        [&] { return chosen_sections_ || get_cause() != cause; });
  }
}

}  // namespace dyad
