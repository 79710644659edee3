#include "controller/store/block_map/map_context.h"

#include "common/base/work_meter.h"

namespace dyad {
namespace {

constexpr Duration map_record_cost = 10ns;  // The loops are sequential.
constexpr size_t callback_record_count = 16384;

}  // namespace

void MapContext::validate_page(CachedMapPage& page, bool is_lost) {
  const bool is_valid = !is_lost && page.page.is_well_formed();
  page.state = is_valid ? CachedMapPage::State::valid : CachedMapPage::State::lost;
  counters.lost_page_count += is_valid ? 0 : 1;
}

Task<> MapContext::charge_records(size_t record_count) {
  charge_work(map_record_cost * record_count);
  charged_record_count_ += record_count;
  if (charged_record_count_ >= callback_record_count) {
    charged_record_count_ = 0;
    co_await context.condition.sleep_for({});
  }
}

}  // namespace dyad
