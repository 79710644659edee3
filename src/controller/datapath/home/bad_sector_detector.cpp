#include "controller/datapath/home/bad_sector_detector.h"

namespace dyad {
namespace {

constexpr uint32_t test_round_count = 64;
constexpr Duration test_round_interval = 125ms;
constexpr size_t max_tested_block_count = 64;
// A caller repeats its read before it asks again, and a drive can take seconds to fail a read.
constexpr Duration verdict_lifetime = 30s;

}  // namespace

bool BadSectorDetector::confirm_bad_block(StoredBlock block) {
  const TimePoint now = context_.reactor.get_time();
  std::erase_if(verdict_times_,
                [&](const auto& verdict) { return now - verdict.second > verdict_lifetime; });
  if (verdict_times_.contains(block)) {
    return true;
  }
  if (round_counts_.size() < max_tested_block_count) {
    round_counts_.try_emplace(block, 0);
  }
  if (!runner_.is_running()) {
    runner_.start_task(context_, test_suspects(),
                       [this](DriveStatus /*status*/) { context_.notify(); });
  }
  return false;
}

Task<DriveStatus> BadSectorDetector::test_suspects() {
  for (;;) {
    // Only this task erases, so its iterator stays valid while it is suspended.
    for (auto suspect = round_counts_.begin(); suspect != round_counts_.end();) {
      const bool seems_bad = co_await run_round(suspect->first, suspect->second);
      if (seems_bad && ++suspect->second < test_round_count) {
        ++suspect;
        continue;
      }
      if (seems_bad) {
        verdict_times_[suspect->first] = context_.reactor.get_time();
      }
      suspect = round_counts_.erase(suspect);
    }
    if (round_counts_.empty()) {
      co_return DriveStatus::ok;
    }
    co_await context_.sleep_for(test_round_interval);
  }
}

Task<bool> BadSectorDetector::run_round(StoredBlock block, uint32_t round_index) {
  const bool is_data = block.area == StoredBlock::data;
  const DriveTarget& target = is_data ? data_target_ : metadata_target_;
  const DriveRange range = target.layout.map_prefix(
      target.layout.get_home_address(block.offset_bytes), is_data ? page_bytes : sector_bytes);
  PageBuffer buffer{};
  if (round_index > 0 && std::popcount(context_.reactor.generate_id()) % 2 == 0) {
    CommandGroup commands(context_, context_.background_drives, target);
    commands.read(block.offset_bytes, MutableBytes(buffer).first(range.length_bytes));
    co_return co_await commands.wait_for_commands() == DriveStatus::media_error;
  }
  const MutableBytes probe = MutableBytes(buffer).first(sector_bytes);
  CommandGroup commands(context_, context_.foreground_drives, metadata_target_);
  commands.read(get_probe_address(metadata_target_.layout, range.drive_index), probe);
  DriveStatus status = co_await commands.wait_for_commands();
  if (status == DriveStatus::ok && round_index == 0) {
    // A read of a hole does not reach the device, so the probe needs data. It may have a marker.
    probe.back() = std::byte{0xff};
    commands.write(get_probe_address(metadata_target_.layout, range.drive_index), probe,
                   Durability::force_unit_access);
    status = co_await commands.wait_for_commands();
  }
  co_return status == DriveStatus::ok;
}

}  // namespace dyad
