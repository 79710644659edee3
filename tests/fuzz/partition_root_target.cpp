#include "common/base/check.h"
#include "controller/store/segments/segment_store.h"
#include "fuzz/targets.h"
#include "support/store/partition_fixture.h"

namespace dyad::fuzz {
namespace {

Task<> allocate_closed_segments(SegmentStore& store, uint32_t segment_count) {
  co_await store.get_roots().commit_root();
  for (uint32_t count = 0; count < segment_count; ++count) {
    const SegmentId id = (co_await store.get_table().allocate_segment(StreamKind::destage)).id;
    store.get_table().add_live_pages(id, 1);
    store.get_table().close_segment(id);
  }
  co_await store.get_roots().commit_root();
}

Task<> replace_all_segments(SegmentStore& store, size_t& segment_count) {
  SegmentTable& table = store.get_table();
  co_await table.choose_victim(VictimPolicy::cost_benefit);
  for (const SegmentId id : co_await table.list_segments(StreamKind::destage)) {
    table.release_segment(id);
    ++segment_count;
  }
  store.get_progress();
  co_await allocate_closed_segments(store, 50);
}

// Writes a root above the holder's, with valid checksums of mutated contents.
void write_mutated_root(Input& input, StoreFixture& fixture, const PartitionAssignment& assignment,
                        const RootLog& roots) {
  RootSections sections;
  std::string& table = sections[static_cast<size_t>(RootSection::segment_table)];
  table = input.mutate_message(roots.get_section(RootSection::segment_table));
  for (size_t offset = 0; offset < table.size(); offset += 64) {
    input.mutate_bytes(std::as_writable_bytes(std::span(table))
                           .subspan(offset)
                           .first(std::min<size_t>(64, table.size() - offset)));
  }
  sections[input.mutate_number<uint8_t>(2) % sections.size()].append(
      input.mutate_number<uint8_t>(0) * 64, '\0');
  const RootImage image(assignment, roots.get_committed_sequence() + 1, sections);
  RootHeader header = input.mutate_struct(image.get_header());
  header.header_checksum = header.compute_header_checksum();
  std::string slot(view_text(image.get_slot_bytes(1)));
  slot.replace(0, sizeof(header), view_text(view_struct(header)));
  fixture.media.write(get_root_range(assignment, 0, 1, image.get_header()), view_bytes(slot));
  fixture.media.marker = image.get_header().get_rank().to_marker();
}

}  // namespace

bool fuzz_partition_root(Input& input) {
  StoreFixture fixture(1);
  PartitionAssignment assignment = make_assignment(tiny_geometry, 8);
  const uint32_t segment_count = input.take_index(100);
  {
    TestHolder holder(fixture, begin_next_epoch(assignment, fixture.media));
    SegmentStore store(holder.context);
    CHECK(fixture.run_task(store.open()));
    CHECK(fixture.run_task(allocate_closed_segments(store, segment_count)));
    write_mutated_root(input, fixture, assignment, store.get_roots());
  }
  TestHolder holder(fixture, begin_next_epoch(assignment, fixture.media));
  SegmentStore store(holder.context);
  TaskGroup opening(holder.context.condition);
  opening.spawn(store.open());
  if (!fixture.run_until([&] { return opening.get_running_count() == 0; }, 1s)) {
    CHECK(input.get_mutation_count() > 0);
    CHECK(holder.context.is_waiting_for(WaitCause::damaged_metadata) ||
          holder.context.is_waiting_for(WaitCause::failed_drives));
    return false;
  }
  size_t found_count = 0;
  const bool has_ended = fixture.run_task(replace_all_segments(store, found_count), 1s);
  CHECK(input.get_mutation_count() > 0 || (has_ended && found_count == segment_count));
  return has_ended;
}

}  // namespace dyad::fuzz
