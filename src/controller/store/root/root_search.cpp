#include "controller/store/root/root_search.h"

#include "common/base/log.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// After each such period, the search reads more copies of the best root.
constexpr Duration slow_read_timeout = 5ms;
// How long it waits for drives that it could do without. If a drive has lost a root's write, the
// two slowest have the only copies, so a drive that is merely slow must not be taken for hung.
constexpr Duration hung_read_timeout = 100ms;
// A search that takes longer is reported as waiting for drives.
constexpr Duration search_report_delay = 3 * hung_read_timeout;

}  // namespace

Task<StoredRoot> RootSearch::choose_root(RootCheck check) {
  std::optional<NamedWait> wait;
  const auto report_timer =
      context_.reactor.create_timer([&] { wait.emplace(context_, WaitCause::failed_drives); });
  report_timer->start(search_report_delay);
  for (uint32_t index = 0; index < drive_count; ++index) {
    tasks_.spawn(inspect_drive(index));
  }
  tasks_.spawn(measure_delay());
  tasks_.spawn(detect_hung_drives());
  co_await context_.condition.wait_until([this] {
    return has_enough_resolved_devices() &&
           (hung_read_count_ == started_read_count_ || !is_awaiting_healthy_drive());
  });
  if (const Status status = check_best_root(check); !status.ok()) {
    log_error("partition={} epoch={} refuses its best root, epoch={} sequence={}: {}",
              context_.assignment.id, context_.assignment.epoch, best_root_.header.epoch,
              best_root_.header.sequence, get_message(status));
    report_timer->cancel();
    wait.emplace(context_, WaitCause::damaged_metadata);
    co_await context_.condition.wait_until(
        [&] { return check_best_root(check).ok() && has_enough_resolved_devices(); });
  }
  is_chosen_ = true;
  co_return best_root_;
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
  while (drive.headers[drive.get_newest_index()]) {
    co_await context_.condition.wait_until([&] { return should_read_payload(drive_index); });
    const uint32_t slot_index = drive.get_newest_index();
    const RootHeader header = *drive.headers[slot_index];
    const DriveRange range = get_root_range(assignment, drive_index, slot_index, header);
    buffer.resize(range.length_bytes);
    co_await read_until_successful(range, buffer);
    if (std::optional<RootSections> sections = decode_root_sections(buffer, slot_index, header)) {
      if (header.get_rank() > best_root_.header.get_rank()) {
        best_root_ = {header, std::move(*sections)};
      }
      break;
    }
    drive.headers[slot_index].reset();
  }
  drive.is_writable = true;
}

Task<> RootSearch::read_until_successful(DriveRange range, MutableBytes destination) {
  ++started_read_count_;
  for (;;) {
    CommandBatch commands(context_, DriveCause::root);
    commands.read(range, destination);
    co_await commands.wait_for_all();
    failing_drives_[range.drive_index] = commands.get_failed_count() > 0;
    if (!failing_drives_[range.drive_index]) {
      co_return;
    }
    co_await context_.condition.sleep_for(store_retry_delay);
  }
}

Task<> RootSearch::measure_delay() {
  co_await context_.condition.wait_until([this] { return has_enough_headers(); });
  while (!is_chosen_ && expired_timeout_count_ < drive_count) {
    co_await context_.condition.sleep_for(slow_read_timeout);
    ++expired_timeout_count_;
  }
}

Task<> RootSearch::confirm_round_trip() {
  CommandBatch commands(context_, DriveCause::root);
  commands.confirm_epoch();
  co_await commands.wait_for_all();
}

// The timeout runs between two round trips on the reads' connection, so that no delay of the
// connection, the enclosure or this thread counts against a drive.
Task<> RootSearch::detect_hung_drives() {
  co_await context_.condition.sleep_for(slow_read_timeout);
  while (!is_chosen_) {
    const uint32_t read_count = started_read_count_;
    co_await confirm_round_trip();
    co_await context_.condition.sleep_for(hung_read_timeout);
    if (!is_chosen_) {
      co_await confirm_round_trip();
      hung_read_count_ = read_count;
    }
  }
}

bool RootSearch::has_enough_headers() const {
  const DriveSet& drives = context_.assignment.drives;
  return count_devices(drives, [this](uint32_t index) {
           return !slots_[index].are_headers_read && !context_.assignment.rootless_drives[index];
         }) < get_root_copy_count(drives);
}

// Three payloads are read at once, and two more after each timeout.
bool RootSearch::should_read_payload(uint32_t drive_index) const {
  const RootRank rank = slots_[drive_index].get_newest_rank();
  if (slots_[drive_index].has_waiting_write) {
    return true;
  }
  if (is_chosen_ || rank < best_root_.header.get_rank() || !has_enough_headers()) {
    return false;
  }
  uint32_t preceding_count = 0;
  for (uint32_t index = 0; index < drive_count; ++index) {
    const bool precedes =
        !slots_[index].is_writable && !failing_drives_[index] &&
        std::pair(slots_[index].get_newest_rank(), index) > std::pair(rank, drive_index);
    preceding_count += precedes ? 1 : 0;
  }
  return preceding_count <= max_parity_count * (1 + expired_timeout_count_);
}

bool RootSearch::is_resolved(uint32_t drive_index) const {
  const RootHeader& best = best_root_.header;
  const bool is_replaced =
      best.sequence > 0 &&
      best.drive_incarnations[drive_index] != context_.assignment.drives[drive_index].incarnation;
  return context_.assignment.rootless_drives[drive_index] ||
         (slots_[drive_index].are_headers_read && !is_replaced &&
          slots_[drive_index].get_newest_rank() <= best.get_rank());
}

bool RootSearch::has_enough_resolved_devices() const {
  const DriveSet& drives = context_.assignment.drives;
  return count_devices(drives, [this](uint32_t index) { return !is_resolved(index); }) <
         get_root_copy_count(drives);
}

bool RootSearch::is_awaiting_healthy_drive() const {
  for (uint32_t index = 0; index < drive_count; ++index) {
    const bool is_unread = !slots_[index].are_headers_read ||
                           slots_[index].get_newest_rank() > best_root_.header.get_rank();
    if (is_unread && !failing_drives_[index] && !context_.assignment.drives[index].is_failed &&
        context_.drives.get_condition(index) != DriveCondition::unresponsive) {
      return true;
    }
  }
  return false;
}

Status RootSearch::check_best_root(const RootCheck& check) const {
  const RootHeader& best = best_root_.header;
  const PartitionAssignment& assignment = context_.assignment;
  if (best.sequence < assignment.root_sequence_floor) {
    return make_input_error("it is below root_sequence_floor={}", assignment.root_sequence_floor);
  }
  // A second opening in one epoch could give two different roots the same rank.
  if (best.sequence > 0 && best.epoch >= assignment.epoch) {
    return make_input_error("it is not of an earlier epoch");
  }
  return check ? check(best_root_.sections) : Status();
}

}  // namespace dyad
