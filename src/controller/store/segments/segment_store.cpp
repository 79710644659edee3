#include "controller/store/segments/segment_store.h"

#include "common/base/log.h"

namespace dyad {

Task<> SegmentStore::open(RootCheck check) {
  co_await roots_.choose_root(std::move(check));
  const std::string& encoded = roots_.get_section(RootSection::segment_table);
  const std::optional<TableSection> section = decode_table_section(view_bytes(encoded));
  if (!section || !roots_.are_sections_valid()) {
    log_error("partition={} has a root with {}", context_.assignment.id,
              section ? "an oversized or unknown section" : "a malformed segment table");
    const NamedWait wait(context_, WaitCause::damaged_metadata);
    co_await std::suspend_always();
  }
  table_.open(*section);
  roots_.start_commits(table_);
  is_table_open_ = true;
}

PartitionProgress SegmentStore::get_progress() {
  const PartitionAssignment& assignment = context_.assignment;
  return is_table_open_ ? table_.update_progress()
                        : PartitionProgress{.id = assignment.id,
                                            .epoch = assignment.epoch,
                                            .requested_region_count =
                                                static_cast<uint32_t>(assignment.regions.size())};
}

}  // namespace dyad
