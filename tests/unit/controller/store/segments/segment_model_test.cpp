// Random operations, crashes and drive faults, against a model of the segments in use. The index
// of the model's last change is published, so each root names the state that its table must have.
#include <gtest/gtest.h>

#include <list>
#include <set>

#include "unit/controller/store/segments/segment_array.h"

namespace dyad {
namespace {

struct ModelSegment {
  SegmentLayout layout;
  StreamKind stream = StreamKind::destage;
  SegmentContents contents;
  uint32_t live_page_count = 0;
};
using ModelState = std::map<SegmentId, ModelSegment>;
using UnitKey = std::pair<uint32_t, uint32_t>;

std::vector<UnitKey> list_units(const SegmentLayout& layout) {
  std::vector<UnitKey> units;
  for (const AllocationUnit& unit : std::span(layout.units).first(layout.get_column_count())) {
    units.emplace_back(unit.drive_index, unit.unit_index);
  }
  return units;
}

// Each unit in use holds a stamp, so that any write or deallocation by the table itself shows.
std::array<std::byte, sector_bytes> make_stamp(const SegmentLayout& layout) {
  std::array<std::byte, sector_bytes> stamp{};
  std::ranges::copy(view_struct(layout.get_address(0, 0).to_bits()), stamp.begin());
  return stamp;
}

class SegmentModel : public SegmentArray {
 public:
  using SegmentArray::SegmentArray;

  void run_epoch() {
    sim::Random& random = get_random();
    const uint32_t faulty_count = assignment.geometry.parity_count;
    draw_device_faults(*this, assignment.drives, faulty_count, {DriveFault::failing});
    ASSERT_TRUE(choose_root());
    ASSERT_NO_FATAL_FAILURE(adopt_chosen_state());
    const uint64_t crash_write_count = random.draw_between(1, random.choose_value({4U, 60U, 600U}));
    const auto should_crash = [&] {
      return holder->drives.get_completed_write_count() >= crash_write_count;
    };
    if (random.draw_percent(30)) {
      ASSERT_NO_FATAL_FAILURE(verify_table());
    }
    for (uint32_t count = random.draw_between(0, 8); count > 0; --count) {
      allocate_segment();
    }
    TaskGroup commits(holder->context.condition);
    commits.spawn(commit_state());
    ASSERT_TRUE(run_until([&] { return should_crash() || commits.get_running_count() == 0; }));
    release_percent_ = random.choose_value({5U, 25U, 45U});
    for (uint32_t step = 0; !should_crash() && !testing::Test::HasFailure(); ++step) {
      ASSERT_LT(step, 100000) << "no write completes";
      run_operation(commits, random.draw_between(0, 99));
      if (random.draw_percent(20)) {
        run_until(should_crash, random.draw_duration(10us, random.draw_percent(2) ? 3s : 2ms));
      }
    }
    pins_.clear();
    ASSERT_NO_FATAL_FAILURE(verify_liveness(commits));
  }

  // Compares every entry, first as loaded on demand, and checks that no unit is in two segments.
  void verify_table() {
    SegmentTable& table = get_table();
    for (const auto& [id, segment] : state_) {
      ASSERT_TRUE(run_task(table.load_segment(id)));
      ASSERT_EQ(table.find_layout(id), segment.layout);
    }
    ASSERT_TRUE(run_task(table.load_table()));
    std::set<UnitKey> units;
    uint64_t live_page_count = 0;
    uint64_t data_unit_count = 0;
    for (SegmentId id = 1; id < table.get_id_limit(); ++id) {
      const std::optional<SegmentInfo> info = table.find_segment(id);
      const bool is_modeled = info && info->stream != StreamKind::segment_table;
      ASSERT_EQ(is_modeled, state_.contains(id)) << id;
      if (is_modeled) {
        const ModelSegment& segment = state_.at(id);
        ASSERT_EQ(std::tie(info->stream, info->contents, info->live_page_count),
                  std::tie(segment.stream, segment.contents, segment.live_page_count));
      }
      for (const UnitKey& unit : info ? list_units(info->layout) : std::vector<UnitKey>()) {
        ASSERT_TRUE(units.insert(unit).second);
      }
      live_page_count += info ? info->live_page_count : 0;
      data_unit_count += info ? info->layout.data_width : 0;
    }
    ASSERT_TRUE(table.get_usage().releasing_bytes > 0 ||
                table.get_usage().used_bytes == live_page_count * page_bytes);
    ASSERT_GE(table.get_usage().used_bytes, live_page_count * page_bytes);
    ASSERT_EQ(table.get_usage().allocated_bytes, data_unit_count * assignment.geometry.unit_bytes);
  }

 private:
  struct Pin {
    Pin(SegmentPool& pool, const ModelSegment& segment) : pin(pool), layout(segment.layout) {}

    SegmentPin pin;
    SegmentLayout layout;
  };
  // Changes form a tree, because a later holder may find a root that an earlier one missed.
  struct Change {
    size_t parent_index = 0;
    SegmentId id = 0;
    std::optional<ModelSegment> segment;
  };

  void adopt_chosen_state() {
    const std::string& section = holder->store.get_roots().get_section(RootSection::volumes);
    change_index_ = section.empty() ? 0 : std::stoul(section);
    state_.clear();
    std::set<SegmentId> changed_ids;
    bool has_committed_change = committed_change_index_ == 0;
    for (size_t index = change_index_; index > 0; index = changes_.at(index).parent_index) {
      const Change& change = changes_.at(index);
      has_committed_change |= index == committed_change_index_;
      if (changed_ids.insert(change.id).second && change.segment) {
        state_[change.id] = *change.segment;
      }
    }
    ASSERT_TRUE(has_committed_change);
    open_ids_.clear();
    for (const auto& [id, segment] : state_) {
      ASSERT_TRUE(!stamped_layouts_.contains(make_key(segment.layout)) ||
                  has_stamps(segment.layout));
    }
  }

  static std::vector<UnitKey> make_key(const SegmentLayout& layout) {
    std::vector<UnitKey> key = list_units(layout);
    key.emplace_back(layout.id, layout.generation);
    return key;
  }

  void change_segment(SegmentId id, const std::optional<ModelSegment>& segment) {
    changes_.push_back({change_index_, id, segment});
    change_index_ = changes_.size() - 1;
    state_.erase(id);
    if (segment) {
      state_[id] = *segment;
    }
    holder->store.get_roots().publish_section(RootSection::volumes, std::to_string(change_index_));
  }

  Task<> commit_state() {
    const size_t change_index = change_index_;
    co_await holder->store.get_roots().commit_root();
    committed_change_index_ = std::max(committed_change_index_, change_index);
  }

  void write_stamps(const SegmentLayout& layout) {
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      media.write(layout.get_range(assignment.geometry, column, 0, sector_bytes),
                  make_stamp(layout));
    }
    stamped_layouts_.insert(make_key(layout));
  }

  bool has_stamps(const SegmentLayout& layout) const {
    std::array<std::byte, sector_bytes> sector;
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      media.read(layout.get_range(assignment.geometry, column, 0, sector_bytes), sector);
      if (sector != make_stamp(layout)) {
        return false;
      }
    }
    return true;
  }

  void allocate_segment() {
    const StreamKind stream =
        get_random().choose_value({StreamKind::journal, StreamKind::destage, StreamKind::moved});
    const std::optional<SegmentLayout> layout = get_table().try_allocate_segment(stream);
    if (!layout) {
      return;
    }
    std::set<uint32_t> devices;
    for (const auto& [drive_index, unit_index] : list_units(*layout)) {
      devices.insert(assignment.drives[drive_index].device_index);
    }
    EXPECT_TRUE(layout->parity_count == 0 || devices.size() == layout->get_column_count());
    EXPECT_FALSE(state_.contains(layout->id));
    change_segment(layout->id, ModelSegment{*layout, stream});
    open_ids_.insert(layout->id);
    stamped_layouts_.erase(make_key(*layout));
    if (holder->store.get_roots().has_committed_in_epoch()) {
      write_stamps(*layout);
    }
  }

  void run_operation(TaskGroup& commits, uint32_t percentile) {
    sim::Random& random = get_random();
    if (percentile >= 96 && commits.get_running_count() < 3) {
      commits.spawn(commit_state());
    } else if (percentile >= 94 && !pins_.empty()) {
      EXPECT_EQ(
          get_table().find_layout(pins_.front().layout.id).value_or(SegmentLayout()).generation,
          pins_.front().layout.generation);
      EXPECT_TRUE(has_stamps(pins_.front().layout));
      pins_.pop_front();
    } else if (percentile >= 65 || state_.empty()) {
      allocate_segment();
    } else {
      const auto next = state_.lower_bound(random.draw_between(1, state_.rbegin()->first));
      change_existing_segment(next->second, percentile);
    }
  }

  void change_existing_segment(ModelSegment segment, uint32_t percentile) {
    sim::Random& random = get_random();
    SegmentTable& table = get_table();
    const SegmentId id = segment.layout.id;
    const bool is_stamped = stamped_layouts_.contains(make_key(segment.layout));
    if (open_ids_.erase(id) > 0) {
      segment.contents = {2, {segment.layout.get_address(0, 0), random.draw_bits()}};
      table.extend_segment(id, segment.contents);
      table.close_segment(id);
    } else if (!table.is_loaded(id)) {
      return;
    } else if (percentile < release_percent_) {
      if (is_stamped && pins_.size() < 2 && random.draw_percent(20)) {
        pins_.emplace_back(table, segment);
      }
      table.release_segment(id);
      change_segment(id, std::nullopt);
      return;
    } else if (percentile < 62) {
      const uint32_t live_page_count = random.draw_between(0, 9);
      table.add_live_pages(id, static_cast<int32_t>(live_page_count - segment.live_page_count));
      segment.live_page_count = live_page_count;
    } else {
      const uint32_t column = random.draw_between(0, segment.layout.get_column_count() - 1);
      const std::optional<AllocationUnit> unit = table.take_spare_unit(segment.layout, column);
      if (!unit) {
        return;
      }
      EXPECT_TRUE(table.replace_unit(segment.layout, column, *unit));
      segment.layout.units[column] = *unit;
      write_stamps(segment.layout);
    }
    change_segment(id, segment);
  }

  // Sometimes delays the crash until the commits end, which they must even in a full pool (S9).
  void verify_liveness(TaskGroup& commits) {
    if (get_random().draw_percent(20)) {
      commits.spawn(commit_state());
      ASSERT_TRUE(run_until([&] { return commits.get_running_count() == 0; }));
      ASSERT_NO_FATAL_FAILURE(verify_table());
    }
  }

  ModelState state_;
  std::vector<Change> changes_{1};  // The first stands for the empty state.
  size_t change_index_ = 0;
  size_t committed_change_index_ = 0;
  std::set<SegmentId> open_ids_;
  std::set<std::vector<UnitKey>> stamped_layouts_;
  std::list<Pin> pins_;
  uint32_t release_percent_ = 0;
};

PartitionAssignment draw_assignment(uint64_t seed) {
  sim::Random random(seed);
  StoreGeometry geometry = tiny_geometry;
  geometry.root_slot_bytes = random.choose_value({8 * kib, 16 * kib, 32 * kib});
  geometry.data_width = random.choose_value({3U, 3U, max_data_width});
  geometry.parity_count = random.choose_value({0U, 2U, 2U, 2U});
  return make_assignment(geometry, random.choose_value({4U, 12U, 80U}),
                         random.choose_value({5U, 7U, drive_count}));
}

TEST(SegmentModel, MatchesChosenRootAfterCrashesWithTwoFailedDevices) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    SegmentModel model(draw_assignment(seed), seed);
    model.media.file_system_free_bytes = seed < 12 ? UINT64_MAX : 0;
    for (uint32_t epoch = 0; epoch < 25 && !HasFailure(); ++epoch) {
      SCOPED_TRACE(epoch);
      model.run_epoch();
    }
  }
}

}  // namespace
}  // namespace dyad
