#include "support/map/map_scenario.h"

#include "support/map/map_model.h"
#include "support/map/memory_log.h"

namespace dyad {
namespace {

// A write, a discard of `block_count` blocks, or else the drop of the key's family.
struct MapOperation {
  MapKey key;
  std::optional<MapValue> value;
  uint64_t block_count = 0;
};

class MapScenario {
 public:
  explicit MapScenario(const MapScenarioOptions& options) : options_(options) {
    for (int count = 0; count < 3; ++count) {
      family_ids_.push_back(add_family());
    }
  }

  MapScenarioResult run() {
    while (result_.failure.empty() && operation_count_ < options_.operation_count) {
      run_holder();
    }
    if (result_.failure.empty()) {
      open_holder();
      require(fixture_.run_task(check_final_state()), "the final merges did not end");
    }
    close_holder();
    return result_;
  }

 private:
  void require(bool condition, const std::string& failure) {
    if (!condition && result_.failure.empty()) {
      result_.failure = failure;
    }
  }

  BlockMapSettings draw_settings() {
    return {.size_ratio = random_.choose_value({1U, 2U, 4U}),
            .small_run_leaf_count = random_.choose_value({0U, 2U, 5U}),
            .step_leaf_count = random_.choose_value({1U, 3U, 8U, 64U}),
            .large_discard_block_count = random_.choose_value({2U, 20U, 8192U}),
            .max_waiting_lookup_count = random_.choose_value({1U, 8U}),
            .max_leaf_record_count = random_.choose_value({2U, 4U, 9U, 40U}),
            .max_index_child_count = random_.choose_value({2U, 3U, 8U})};
  }

  FamilyId add_family() {
    last_family_id_ += random_.choose_value({1U, 1U, 70000U});
    catalog_.add_version(last_family_id_, 0);
    return last_family_id_;
  }

  MapKey draw_key(FamilyId family_id, VersionId version_id) {
    return {first_block_index_ + random_.draw_index(block_count_), family_id, version_id};
  }
  uint64_t draw_length(const MapKey& key) {
    const uint64_t limit = first_block_index_ + block_count_ - key.block_index;
    return 1 +
           random_.draw_index(std::min(limit, random_.choose_value<uint64_t>({1, 6, 6, limit})));
  }

  // As after a takeover, it destages again what followed the checkpoint.
  void open_holder() {
    log_.emplace(fixture_, durable_);
    log_->on_publication = [this] { check_publication(); };
    map_.emplace(log_->get_services(cache_, catalog_), settings_);
    require(map_->open().ok() && log_->read_page_count == 0, "the map did not open without reads");
    for (size_t index = durable_.applied_count; index < operations_.size(); ++index) {
      apply_to_map(operations_[index]);
    }
  }

  void close_holder() {
    require(!log_ || log_->freed_page_read_count == 0, "the map read a freed page");
    map_.reset();
    log_.reset();
  }

  void run_holder() {
    const uint64_t crash_write_count = options_.crash_write_count == 0
                                           ? random_.draw_between(1, 700)
                                       : result_.crash_count == 0 ? options_.crash_write_count
                                                                  : UINT64_MAX;
    open_holder();
    {
      TaskGroup tasks(log_->get_context().condition);
      tasks.spawn(repeat_task(&MapScenario::check_all_blocks, 100ms));
      for (const auto step : {&MapScenario::change_model, &MapScenario::check_blocks,
                              &MapScenario::check_blocks, &MapScenario::collect_segment}) {
        tasks.spawn(repeat_task(step, 2ms));
      }
      tasks.spawn(repeat_task(&MapScenario::commit_checkpoint, 10ms));
      tasks.spawn(repeat_task(&MapScenario::finish_merges, 4s));
      const auto has_ended = [&] {
        return log_->write_count >= crash_write_count || !result_.failure.empty() ||
               operation_count_ >= options_.operation_count;
      };
      require(fixture_.run_until(has_ended, 600s), "the writes stalled");
    }
    result_.crash_count += log_->write_count >= crash_write_count ? 1 : 0;
    close_holder();
  }

  // Cancels some of the tasks at a random point.
  Task<> repeat_task(Task<> (MapScenario::*make_task)(), Duration max_delay) {
    Condition& condition = log_->get_context().condition;
    for (;;) {
      co_await condition.sleep_for(random_.draw_duration(max_delay / 16, max_delay));
      if (random_.draw_percent(15)) {
        TaskGroup cancelled_tasks(condition);
        cancelled_tasks.spawn((this->*make_task)());
        co_await log_->sleep_randomly();
      } else {
        co_await (this->*make_task)();
      }
    }
  }

  void apply_to_map(const MapOperation& operation) {
    if (operation.value) {
      MapValue value = *operation.value;
      value.pointer = log_->append_page(StreamKind::destage, operation.key, value.pointer.checksum);
      map_->insert(operation.key, value);
    } else if (operation.block_count > 0) {
      map_->discard(operation.key, operation.block_count);
    } else {
      map_->drop_family(operation.key.family_id);
    }
  }

  void apply_operation(const MapOperation& operation) {
    apply_to_map(operations_.emplace_back(operation));
    for (MapKey key = operation.key;
         key.block_index < operation.key.block_index + operation.block_count; ++key.block_index) {
      model_.set_block(key, operation.value);
    }
  }

  void write_blocks(MapKey key) {
    for (uint64_t count = std::min<uint64_t>(draw_length(key), 12); count > 0; --count) {
      MapValue value{{.checksum = random_.draw_bits()}};
      if (random_.draw_percent(5)) {
        value.lost_sectors = random_.draw_index(256);
        value.stored_bytes = random_.draw_index(page_bytes);
      }
      apply_operation({key, value, 1});
      ++key.block_index;
    }
  }

  void change_versions(FamilyId family_id) {
    const std::span<const VersionId> readable_ids = catalog_.get_readable_versions(family_id);
    const VersionId version_id = random_.choose_element(readable_ids);
    if (readable_ids.size() < random_.draw_between(2, 7) ||
        catalog_.list_writable_versions(family_id) == std::vector{version_id}) {
      catalog_.add_version(family_id, version_id);
    } else {
      catalog_.delete_version(family_id, version_id);
      map_->request_sweep(family_id);
    }
  }

  Task<> change_model() {
    co_await log_->get_context().condition.wait_until([this] { return map_->has_room(); });
    ++operation_count_;
    FamilyId& family_id = random_.choose_element(family_ids_);
    const std::vector<VersionId> writable_ids = catalog_.list_writable_versions(family_id);
    const MapKey key = draw_key(family_id, random_.choose_element(writable_ids));
    if (random_.draw_percent(version_change_percent_)) {
      change_versions(family_id);
    } else if (random_.draw_percent(20)) {
      apply_operation({key, std::nullopt, draw_length(key)});
    } else if (random_.draw_index(300) == 0) {
      apply_operation({key});
      model_.drop_family(std::exchange(family_id, add_family()));
    } else if (options_.loses_pages && random_.draw_percent(2)) {
      lose_page();
    } else {
      write_blocks(key);
    }
  }

  void lose_page() {
    const std::vector<LoggedPage*> pages = log_->list_map_pages();
    if (pages.empty()) {
      return;
    }
    const std::optional<MapPage> page = std::exchange(*random_.choose_element(pages)->contents, {});
    for (const FamilyId family_id : family_ids_) {
      for (uint64_t index = 0; page && index < block_count_; ++index) {
        MapKey key{first_block_index_ + index, family_id, page->header.max_version_id};
        for (; key.version_id > 0 && page->header.interval.contains(get_position(key));
             --key.version_id) {
          model_.permit_loss(key);
        }
      }
    }
  }

  Task<> commit_checkpoint() {
    const size_t applied_count = operations_.size();
    co_await map_->flush();
    log_->state.applied_count = applied_count;
    if (random_.draw_percent(70)) {
      co_await log_->commit_root();
    }
  }

  Task<> finish_merges() { return map_->finish_merges(); }

  // All runs must be merged. Returns the family's stored blocks.
  uint64_t check_family_usage(FamilyId family_id) {
    CounterChanges changes;
    const FamilyUsage usage =
        measure_family(family_id, {}, map_->get_counters(), catalog_, changes);
    require(usage.versions.size() == catalog_.get_readable_versions(family_id).size(),
            "the usage lacks a version");
    for (const VersionUsage& version : usage.versions) {
      uint64_t expected_bytes = 0;
      for (uint64_t index = 0; index < block_count_; ++index) {
        const MapKey key{first_block_index_ + index, family_id, version.version_id};
        expected_bytes += model_.get_expectation(key, catalog_).value ? page_bytes : 0;
      }
      require(version.referenced_bytes == expected_bytes,
              fmt::format("family_id={} version_id={} has referenced_bytes={}, expected {}",
                          family_id, version.version_id, version.referenced_bytes, expected_bytes));
    }
    return usage.stored_bytes / page_bytes;
  }

  Task<> collect_segment() {
    const std::vector<SegmentId> victims = log_->list_victims();
    if (victims.empty()) {
      co_return;
    }
    const SegmentId id = random_.choose_element(victims);
    const LoggedSegment segment = log_->state.segments[id];
    std::vector<SummaryEntry> summary;
    summary.reserve(segment.pages.size());
    for (const LoggedPage& page : segment.pages) {
      summary.push_back(page.summary);
    }
    if (segment.stream == StreamKind::map) {
      co_await map_->relocate_pages(summary);
    } else {
      co_await move_blocks(std::move(summary));
    }
    co_await log_->free_segment(id);
  }

  Task<> move_blocks(std::vector<SummaryEntry> summary) {
    std::ranges::sort(summary, {}, &SummaryEntry::key);
    std::vector<BlockMove> moves;
    moves.reserve(summary.size());
    for (const SummaryEntry& source : summary) {
      moves.push_back({source});
    }
    co_await map_->check_liveness(moves);
    std::erase_if(moves, [](const BlockMove& move) { return !move.is_live; });
    for (BlockMove& move : moves) {
      move.destination =
          log_->append_page(StreamKind::moved, move.source.key, move.value.pointer.checksum);
    }
    co_await log_->get_context().condition.sleep_for(random_.draw_duration(100us, 200ms));
    co_await map_->insert_moves(moves);
    for (const BlockMove& move : moves) {
      ++(move.is_live ? result_.inserted_move_count : result_.refused_move_count);
    }
    co_await map_->flush();
  }

  void check_result(const MapKey& key, const BlockLookup& result) {
    const MapModel::Expectation expected = model_.get_expectation(key, catalog_);
    bool is_correct = result.state == BlockState::unmapped && !expected.value;
    if (result.state == BlockState::lost) {
      is_correct = expected.may_be_lost;
      ++result_.lost_block_count;
    } else if (result.state == BlockState::mapped && expected.value) {
      MapValue value = *expected.value;
      value.pointer.address = result.value.pointer.address;
      const LoggedPage* page = log_->find_page(value.pointer.address);
      // The collector frees a lost block. A merge that had read its map page before the loss then
      // keeps the pointer, whose checksum gives the media error.
      is_correct =
          result.value == value &&
          (page != nullptr ? page->checksum == value.pointer.checksum : expected.may_be_lost);
    }
    if (!is_correct) {
      require(false, fmt::format("family_id={} block_index={} version_id={} has state={} of "
                                 "version_id={}, and the model has is_mapped={}",
                                 key.family_id, key.block_index, key.version_id,
                                 static_cast<int>(result.state), result.version_id,
                                 expected.value.has_value()));
    }
  }

  Task<> check_range(MapKey key, uint64_t block_count) {
    std::vector<BlockLookup> results(block_count);
    co_await map_->lookup(key, results);
    if (!catalog_.is_deleted(key.family_id, key.version_id) &&
        std::ranges::count(family_ids_, key.family_id) > 0) {
      for (const BlockLookup& result : results) {
        check_result(key, result);
        ++key.block_index;
      }
    }
  }

  // Unlisted blocks must equal those of the base version. A map without lost pages must list
  // exactly the mapped blocks, and no block of a version that is compared with itself.
  void check_found_block(const MapKey& key, VersionId base_id, const FoundRange* range) {
    const MapModel::Expectation expected = model_.get_expectation(key, catalog_);
    const MapModel::Expectation base =
        base_id != 0 ? model_.get_expectation({key.block_index, key.family_id, base_id}, catalog_)
                     : MapModel::Expectation();
    bool is_correct = base_id != key.version_id;
    if (range == nullptr) {
      is_correct = expected.value.value_or(MapValue()).pointer.checksum ==
                   base.value.value_or(MapValue()).pointer.checksum;
    } else if (!range->may_have_data) {
      is_correct &= !expected.value && base_id != 0;
    } else if (base_id == 0 || catalog_.inherits_from(key.family_id, key.version_id, base_id)) {
      is_correct &= expected.value || expected.may_be_lost;
    }
    if (!is_correct) {
      require(false,
              fmt::format("find_ranges is wrong at family_id={} block_index={} version_id={} "
                          "base_version_id={}",
                          key.family_id, key.block_index, key.version_id, base_id));
    }
  }

  Task<> check_found_ranges(MapKey key, uint64_t block_count, VersionId base_id) {
    const RangeQuery query{
        {get_position(key), get_position(key) + block_count - 1}, key.version_id, base_id};
    co_await map_->load_ranges(query);
    if (catalog_.is_deleted(key.family_id, key.version_id) ||
        (base_id != 0 && catalog_.is_deleted(key.family_id, base_id)) ||
        std::ranges::count(family_ids_, key.family_id) == 0) {
      co_return;
    }
    const RangeStep step = map_->try_find_ranges(query).value();
    require(query.interval.contains(step.last), "find_ranges has made no progress");
    auto range = step.ranges.begin();
    for (MapPosition position = query.interval.first; position <= step.last; ++position) {
      range += range != step.ranges.end() && range->interval.last < position ? 1 : 0;
      const bool is_listed = range != step.ranges.end() && range->interval.contains(position);
      check_found_block(make_map_key(position, key.version_id), base_id,
                        is_listed ? &*range : nullptr);
    }
  }

  Task<> check_blocks() {
    const FamilyId family_id = random_.choose_element(family_ids_);
    const std::span<const VersionId> readable_ids = catalog_.get_readable_versions(family_id);
    const MapKey key = draw_key(family_id, random_.choose_element(readable_ids));
    return check_range(key, draw_length(key));
  }

  Task<> check_all_blocks() {
    std::vector<MapKey> first_keys;
    for (const FamilyId family_id : family_ids_) {
      for (const VersionId version_id : catalog_.get_readable_versions(family_id)) {
        first_keys.push_back({first_block_index_, family_id, version_id});
      }
    }
    for (const MapKey& key : first_keys) {
      co_await check_range(key, block_count_);
      const MapKey& other = random_.choose_element(first_keys);
      co_await check_found_ranges(key, block_count_,
                                  other.family_id == key.family_id ? other.version_id : 0);
    }
  }

  void check_publication() {
    result_.max_run_count = std::max(result_.max_run_count, map_->get_statistics().run_count);
    if (++publication_count_ % 16 == 0) {  // A wrong count stays wrong.
      check_published_pages();
    }
  }

  void check_published_pages() {
    for (const LoggedPage* logged : log_->list_map_pages()) {
      if (const std::optional<MapPage>& page = *logged->contents) {
        result_.max_height = std::max<uint32_t>(result_.max_height, page->header.height);
        result_.continuation_count += page->header.continuation_count;
      }
    }
    // A lost page's entries and children are never subtracted.
    const std::string difference = options_.loses_pages ? "" : log_->check_live_page_counts();
    require(difference.empty(), difference);
  }

  Task<> check_final_state() {
    co_await check_all_blocks();
    for (const FamilyId family_id : family_ids_) {
      map_->request_sweep(family_id);
    }
    co_await map_->finish_merges();
    co_await check_all_blocks();
    check_published_pages();
    size_t live_count = 0;
    for (const auto& [id, segment] : log_->state.segments) {
      live_count += segment.stream == StreamKind::map ? 0 : segment.live_page_count;
    }
    const size_t expected_count = model_.count_readable_blocks(catalog_);
    require(options_.loses_pages || live_count == expected_count,
            fmt::format("{} blocks count as live, expected {}", live_count, expected_count));
    if (!options_.loses_pages) {
      uint64_t stored_count = 0;
      for (const FamilyId family_id : family_ids_) {
        stored_count += check_family_usage(family_id);
      }
      require(
          stored_count == expected_count,
          fmt::format("the counters have {} blocks, expected {}", stored_count, expected_count));
    }
  }

  const MapScenarioOptions options_;
  StoreFixture fixture_{options_.seed};
  sim::Random& random_ = fixture_.get_random();
  const BlockMapSettings settings_ = draw_settings();
  const uint64_t block_count_ = random_.choose_value({6, 40, 300});
  const uint64_t first_block_index_ =
      random_.draw_percent(50) ? 0 : family_block_count - block_count_;
  const uint32_t version_change_percent_ = random_.choose_value({0, 3, 20});
  MapPageCache cache_{random_.choose_value({0, 12, 1000}) * sizeof(CachedMapPage)};
  TestCatalog catalog_;
  MapModel model_;
  FamilyId last_family_id_ = 0;
  std::vector<FamilyId> family_ids_;
  std::vector<MapOperation> operations_;
  uint32_t operation_count_ = 0;
  uint32_t publication_count_ = 0;
  MapScenarioResult result_;
  LogState durable_;
  std::optional<MemoryLog> log_;
  std::optional<BlockMap> map_;
};

}  // namespace

MapScenarioResult run_map_scenario(const MapScenarioOptions& options) {
  return MapScenario(options).run();
}

}  // namespace dyad
