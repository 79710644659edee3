#include "controller/datapath/home/drive_task.h"

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr uint64_t find_data_tag = 1;  // Other commands have the tag 0.

size_t get_max_command_count(size_t length_bytes) { return length_bytes / stripe_unit_bytes + 2; }

}  // namespace

void CommandGroup::read(uint64_t offset_bytes, MutableBytes destination) {
  if (reserve_commands(get_max_command_count(destination.size()))) {
    command_count_ +=
        port_.read_into(port_.get_layout().get_home_address(offset_bytes), destination, 0);
  }
}

void CommandGroup::write(uint64_t offset_bytes, Bytes data, Durability durability) {
  if (reserve_commands(get_max_command_count(data.size()))) {
    command_count_ +=
        port_.write(port_.get_layout().get_home_address(offset_bytes), data, durability, 0);
  }
}

void CommandGroup::deallocate(PageRange pages) {
  if (reserve_commands(port_.get_max_deallocate_command_count())) {
    command_count_ +=
        port_.deallocate(port_.get_layout().get_home_address(pages.first * page_bytes),
                         pages.size() * page_bytes, 0);
  }
}

Task<DriveStatus> CommandGroup::flush(uint64_t write_loss_count) {
  if (reserve_commands(1)) {
    ++command_count_;
    port_.flush(0);
  }
  AWAIT_OR_RETURN(wait_for_commands());
  co_return get_write_loss_count() == write_loss_count ? DriveStatus::ok
                                                       : DriveStatus::disconnected;
}

Task<DriveStatus> CommandGroup::find_hole(PageRange& pages) {
  empty_stripe_count_ = divide_round_up(pages.size() * page_bytes, stripe_bytes);
  if (reserve_commands(drive_count)) {
    command_count_ += port_.find_data(port_.get_layout().get_home_address(pages.first * page_bytes),
                                      find_data_tag);
  }
  AWAIT_OR_RETURN(wait_for_commands());
  pages.end = std::min(pages.end, pages.first + empty_stripe_count_ * stripe_bytes / page_bytes);
  co_return DriveStatus::ok;
}

void CommandGroup::confirm_epoch() {
  if (reserve_commands(1)) {
    ++command_count_;
    port_.confirm_epoch(0);
  }
}

void CommandGroup::persist_checkpoint(Lsn checkpoint_lsn) {
  if (reserve_commands(1)) {
    ++command_count_;
    port_.persist_checkpoint(checkpoint_lsn, 0);
  }
}

Task<DriveStatus> CommandGroup::wait_for_commands() {
  co_await context_.wait_until([this] { return command_count_ == 0; });
  co_return std::exchange(status_, DriveStatus::ok);
}

bool CommandGroup::reserve_commands(size_t command_count) {
  const bool can_submit = port_.can_submit(command_count);
  status_ = can_submit ? status_ : DriveStatus::disconnected;
  return can_submit;
}

void CommandGroup::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  if (tag == find_data_tag) {
    empty_stripe_count_ = std::min(empty_stripe_count_, DrivePort::count_empty_stripes(data));
  }
  status_ = combine_statuses(status_, status);
  if (--command_count_ == 0) {
    context_.notify();
  }
}

}  // namespace dyad
