#include "controller/store/root/root_write.h"

#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// Measured from the first durable copy, so that uniformly slow drives get no additional writes.
constexpr Duration slow_copy_timeout = 10ms;
constexpr Duration copy_retry_timeout = 100ms;
// Two slow drives cannot delay the first copy. If all are late, more copies would add to a backlog.
constexpr Duration first_copy_timeout = 1s;

class RootWrite {
 public:
  RootWrite(StoreContext& context, RootSlotTable& slots, const RootImage& image)
      : context_(context), slots_(slots), image_(image) {}

  Task<> write_copies();

 private:
  enum class CopyState : uint8_t { idle, writing, durable, failed };

  void start_copies();
  std::optional<uint32_t> choose_drive() const;
  Task<> write_copy(uint32_t drive_index);
  void on_timeout();
  size_t count_missing_copies() const;
  bool has_device_copy(uint32_t drive_index, CopyState state) const;

  StoreContext& context_;
  RootSlotTable& slots_;
  const RootImage& image_;
  std::array<CopyState, drive_count> states_{};
  const TimePoint start_time_ = context_.reactor.get_time();
  size_t slow_copy_count_ = 0;
  bool has_changed_ = false;
  std::optional<NamedWait> wait_;
  const std::unique_ptr<Timer> timer_ = context_.reactor.create_timer([this] { on_timeout(); });
  TaskGroup copies_{context_.condition};
};

Task<> RootWrite::write_copies() {
  timer_->start(copy_retry_timeout);
  while (count_missing_copies() > 0) {
    start_copies();
    co_await context_.condition.wait_until([this] { return has_changed_; });
    has_changed_ = false;
  }
}

void RootWrite::start_copies() {
  while (copies_.get_running_count() < count_missing_copies() + slow_copy_count_) {
    const std::optional<uint32_t> drive_index = choose_drive();
    if (!drive_index) {
      return;
    }
    copies_.spawn(write_copy(*drive_index));
  }
}

std::optional<uint32_t> RootWrite::choose_drive() const {
  const PartitionAssignment& assignment = context_.assignment;
  const auto get_preference = [this](uint32_t index) {
    return std::tuple(!has_device_copy(index, CopyState::writing),
                      !context_.drives.is_suspect(index),
                      slots_[index].are_headers_read || slots_[index].is_writable,
                      slots_[index].get_newest_rank());
  };
  std::optional<uint32_t> best_index;
  for (uint32_t offset = 0; offset < drive_count; ++offset) {
    const uint32_t index = (assignment.id * (max_parity_count + 1) + offset) % drive_count;
    const bool is_eligible = states_[index] == CopyState::idle &&
                             !assignment.drives[index].is_failed &&
                             !has_device_copy(index, CopyState::durable);
    if (is_eligible && (!best_index || get_preference(index) > get_preference(*best_index))) {
      best_index = index;
    }
  }
  return best_index;
}

Task<> RootWrite::write_copy(uint32_t drive_index) {
  DriveSlots& drive = slots_[drive_index];
  states_[drive_index] = CopyState::writing;
  co_await context_.condition.wait_until([&] { return drive.is_writable; });
  const uint32_t slot_index = 1 - drive.get_newest_index();
  drive.headers[slot_index].reset();
  CommandBatch commands(context_, DriveCause::root);
  commands.write(get_root_range(context_.assignment, drive_index, slot_index, image_.get_header()),
                 image_.get_slot_bytes(slot_index));
  co_await commands.wait_for_all();
  has_changed_ = true;
  if (commands.get_failed_count() > 0) {
    states_[drive_index] = CopyState::failed;
    co_return;
  }
  if (std::ranges::count(states_, CopyState::durable) == 0) {
    timer_->start(slow_copy_timeout);
  }
  states_[drive_index] = CopyState::durable;
  drive.headers[slot_index] = image_.get_header();
}

void RootWrite::on_timeout() {
  if (!choose_drive()) {
    wait_.emplace(context_, WaitCause::failed_drives);
    std::ranges::replace(states_, CopyState::failed, CopyState::idle);
  }
  if (std::ranges::count(states_, CopyState::durable) > 0 ||
      context_.reactor.get_time() - start_time_ >= first_copy_timeout) {
    slow_copy_count_ = copies_.get_running_count();
  }
  has_changed_ = true;
  timer_->start(copy_retry_timeout);
  context_.condition.notify();
}

size_t RootWrite::count_missing_copies() const {
  const DriveSet& drives = context_.assignment.drives;
  return subtract_saturating(get_root_copy_count(drives), count_devices(drives, [this](auto index) {
                               return states_[index] == CopyState::durable;
                             }));
}

bool RootWrite::has_device_copy(uint32_t drive_index, CopyState state) const {
  const DriveSet& drives = context_.assignment.drives;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (states_[index] == state && drives[index].device_index == drives[drive_index].device_index) {
      return true;
    }
  }
  return false;
}

}  // namespace

Task<> write_root_copies(StoreContext& context, RootSlotTable& slots, const RootImage& image) {
  RootWrite write(context, slots, image);
  co_await write.write_copies();
}

}  // namespace dyad
