#include "controller/datapath/conversion/written_data_meter.h"

namespace dyad {
namespace {

// A pass divides the volume into this many parts, and reads one leaf of the map in each.
constexpr uint64_t sample_count = 256;
constexpr Duration sample_interval = 1ms;
constexpr Duration pass_interval = 20s;

}  // namespace

WrittenDataMeter::WrittenDataMeter(Reactor& reactor, const DriveTarget& target,
                                   std::unique_ptr<CopySource> source, TimePoint& next_sample_time)
    : reactor_(reactor),
      target_(target),
      source_(std::move(source)),
      next_sample_time_(next_sample_time) {
  tasks_.spawn(run_passes());
}

Task<> WrittenDataMeter::run_passes() {
  for (;; co_await condition_.sleep_for(pass_interval)) {
    const PageRange volume{0, divide_round_up(target_.size_bytes, page_bytes)};
    const uint64_t part_page_count =
        round_up(divide_round_up(volume.end, sample_count), map_fanout);
    double written_page_count = 0;
    for (uint64_t first = 0; first < volume.end; first += part_page_count) {
      const PageRange part = volume.intersect({first, first + part_page_count});
      written_page_count += co_await sample_pages(part) * static_cast<double>(part.size());
    }
    written_bytes_ = static_cast<uint64_t>(written_page_count) * page_bytes;
  }
}

Task<double> WrittenDataMeter::sample_pages(PageRange pages) {
  const TimePoint now = reactor_.get_time();
  next_sample_time_ = std::max(next_sample_time_, now) + sample_interval;
  co_await condition_.sleep_for(next_sample_time_ - now);
  const uint64_t first =
      pages.first + round_down(reactor_.generate_id() % pages.size(), map_fanout);
  const std::optional<WrittenPages> written =
      co_await source_->find_written_pages(pages.intersect({first, first + map_fanout}));
  if (!written) {
    co_return 1;
  }
  uint64_t page_count = 0;
  for (const PageRange range : written->ranges) {
    page_count += range.size();
  }
  co_return static_cast<double>(page_count) / static_cast<double>(written->end_index - first);
}

}  // namespace dyad
