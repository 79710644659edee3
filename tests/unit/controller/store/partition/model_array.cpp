#include "model_array.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "common/format/checksum_table.h"
#include "controller/datapath/cache/cache_scan.h"

namespace dyad {
namespace {

constexpr FrameBudget model_frame_budget(8 * kib);
constexpr SectorStamp pattern_flag = 1U << 31;
constexpr Duration model_tick_interval = 10ms;

// A pattern is its stamp. Other data also depends on its position.
void fill_sector(MutableBytes sector, uint64_t sector_index, SectorStamp stamp) {
  std::memcpy(sector.data(), &stamp, sizeof(stamp));
  for (size_t size = sizeof(stamp); size < sector_bytes; size *= 2) {
    std::memcpy(&sector[size], sector.data(), size);
  }
  if (stamp != 0 && (stamp & pattern_flag) == 0) {
    std::memcpy(&sector[8], &sector_index, sizeof(sector_index));
  }
}

std::vector<std::byte> make_contents(const ModelArray::Volume& volume, SectorRange sectors) {
  std::vector<std::byte> contents(sectors.count * sector_bytes);
  for (uint64_t index = 0; index < sectors.count; ++index) {
    fill_sector({&contents[index * sector_bytes], sector_bytes}, sectors.first + index,
                volume.stamps[sectors.first + index]);
  }
  return contents;
}

// A write that a crash interrupts may have taken effect.
class ModelMarker final : public VolumeMarker {
 public:
  ModelMarker(StoreFixture& fixture, ModelArray::Volume& volume)
      : fixture_(fixture), volume_(volume), timer_(fixture.get_reactor().create_timer([this] {
          apply_write();
          std::exchange(on_end_, nullptr)(!volume_.is_marker_failing);
        })) {}
  ~ModelMarker() override {
    if (fixture_.get_random().draw_percent(50)) {
      apply_write();
    }
  }

  bool start_write(Lsn checkpoint_lsn, Callback<void(bool)> on_end) override {
    lsn_ = checkpoint_lsn;
    on_end_ = std::move(on_end);
    timer_->start(fixture_.get_random().draw_duration(50us, 2ms));
    return true;
  }

 private:
  void apply_write() {
    volume_.marker_lsn = std::max(volume_.marker_lsn, volume_.is_marker_failing ? 0 : lsn_);
  }

  StoreFixture& fixture_;
  ModelArray::Volume& volume_;
  const std::unique_ptr<Timer> timer_;
  Lsn lsn_ = 0;
  Callback<void(bool)> on_end_;
};

}  // namespace

class ModelDrives final : public StoreDrives {
 public:
  explicit ModelDrives(StoreFixture& fixture)
      : memory(fixture.simulation, fixture.get_reactor(), fixture.media) {}

  CommandId submit(const StoreCommand& command, StoreCommandHandler& handler,
                   uint32_t tag) override {
    confirmation_count += command.kind == StoreCommand::Kind::confirm_epoch ? 1 : 0;
    if (!is_delaying_host_reads || command.cause != DriveCause::host_read) {
      return memory.submit(command, handler, tag);
    }
    delayed_reads.emplace_back(
        [this, command, &handler, tag] { memory.submit(command, handler, tag); });
    return delayed_read_id;
  }
  void cancel(CommandId id) override {
    CHECK_NE(id, delayed_read_id);
    memory.cancel(id);
  }
  void write_detached(const DriveRange& range, Bytes source) override {
    memory.write_detached(range, source);
  }
  DriveCondition get_condition(uint32_t drive_index) const override {
    return memory.get_condition(drive_index);
  }
  bool is_connected() const override { return has_connection; }
  bool has_free_space(uint64_t required_bytes) const override {
    return free_bytes >= required_bytes;
  }

  static constexpr CommandId delayed_read_id = UINT32_MAX;

  MemoryDrives memory;
  bool is_delaying_host_reads = false;
  std::vector<std::function<void()>> delayed_reads;
  bool has_connection = true;
  uint64_t free_bytes = UINT64_MAX;
  uint64_t confirmation_count = 0;
};

struct ModelArray::Holder {
  Holder(ModelArray& array, Reactor& reactor)
      : drives(array.fixture),
        map_cache(array.settings.map_cache_bytes),
        poll_call(reactor.create_deferred_call([&array] { array.poll(); })),
        tick_timer(reactor.create_timer([&array] { array.tick(); })),
        scheduler(reactor, totals, *poll_call),
        store({.reactor = reactor,
               .drives = drives,
               .map_cache = map_cache,
               .batch_pool = batch_pool,
               .scheduler = scheduler,
               .jobs = array.fixture.jobs,
               .may_replay =
                   [&array](VolumeId id, Epoch, Lsn, Lsn last_lsn) {
                     return array.volumes.contains(id) &&
                            last_lsn > array.volumes.at(id).marker_lsn;
                   },
               .on_open = [] {}},
              begin_next_epoch(array.assignment, array.fixture.media),
              {.cache_record_count = array.settings.cache_frame_count,
               .collection_pause = array.settings.collection_pause,
               .map = array.settings.map,
               .journal = array.settings.journal}) {
    tick_timer->start(model_tick_interval);
  }

  ModelDrives drives;
  MapPageCache map_cache;
  DestageBatchPool batch_pool;
  DestageTotals totals;
  std::unique_ptr<DeferredCall> poll_call;
  std::unique_ptr<Timer> tick_timer;
  DestageScheduler scheduler;
  PartitionStore store;
};

class ModelArray::HostRead final : private StoreReadHandler {
 public:
  HostRead(ModelArray& array, Volume& read_volume, SectorRange sectors)
      : volume(read_volume),
        array_(array),
        sectors_(sectors),
        reader_(volume.store->create_reader(*this)),
        data_(sectors.count * sector_bytes) {}

  // Returns the outcome once the read has ended.
  std::optional<ReadOutcome> poll() {
    if (pending_count_ == 0 && outcome_ == ReadOutcome::raced && reader_->can_start_request()) {
      start_attempt();
    }
    if (pending_count_ > 0 || outcome_ == ReadOutcome::raced) {
      return std::nullopt;
    }
    EXPECT_TRUE(outcome_ != ReadOutcome::ok ||
                std::memcmp(data_.data(), expected_.data(), data_.size()) == 0)
        << "volume_id=" << volume.log.get_volume_id() << " has wrong data in sector "
        << sectors_.first +
               (std::ranges::mismatch(data_, expected_).in1 - data_.begin()) / sector_bytes;
    return outcome_;
  }

  Volume& volume;

 private:
  void start_attempt() {
    outcome_ = ReadOutcome::ok;
    expected_ = make_contents(volume, sectors_);
    std::memset(data_.data(), 0xee, data_.size());
    const uint64_t end = sectors_.first + sectors_.count;
    SectorRange run;
    for (uint64_t first = sectors_.first; first < end;) {
      const uint64_t count = std::min(end, round_up(first + 1, sectors_per_page)) - first;
      const PageLookup lookup =
          volume.log.read_sectors(first * sector_bytes, get_part({first, count}));
      EXPECT_EQ(lookup.data_state, DataState::present);
      visit_sector_runs(lookup.uncached_sectors, [&](size_t offset_bytes, size_t length_bytes) {
        const uint64_t run_first =
            round_down(first, sectors_per_page) + offset_bytes / sector_bytes;
        if (run_first != run.first + run.count) {
          read_from_store(std::exchange(run, {.first = run_first}));
        }
        run.count += length_bytes / sector_bytes;
      });
      first += count;
    }
    read_from_store(run);
  }

  MutableBytes get_part(SectorRange sectors) {
    return std::span(data_).subspan((sectors.first - sectors_.first) * sector_bytes,
                                    sectors.count * sector_bytes);
  }

  void read_from_store(SectorRange sectors) {
    if (sectors.count > 0) {
      pending_count_ += reader_->read(sectors.first * sector_bytes, get_part(sectors), 0);
    }
  }

  void on_store_read(uint64_t /*tag*/, ReadOutcome outcome) override {
    CHECK_GT(pending_count_, 0U);
    --pending_count_;
    outcome_ = std::max(outcome_, outcome);
    array_.raced_read_count += outcome == ReadOutcome::raced ? 1 : 0;
  }

  ModelArray& array_;
  const SectorRange sectors_;
  const std::unique_ptr<StoreReader> reader_;
  std::vector<std::byte> data_;
  std::vector<std::byte> expected_;
  uint32_t pending_count_ = 0;
  ReadOutcome outcome_ = ReadOutcome::raced;
};

uint64_t count_usable_pages(const ArraySettings& settings) {
  constexpr uint64_t reserved_segment_count = 40;
  const StoreGeometry& geometry = settings.geometry;
  const uint64_t segment_count = uint64_t{settings.pool_region_count} * geometry.region_unit_count *
                                 (drive_count - 1) / (geometry.data_width + geometry.parity_count);
  return ((segment_count - reserved_segment_count) *
              get_page_capacity(geometry, geometry.data_width) -
          reserved_cache_count * settings.cache_frame_count) *
         4 / 5;
}

ModelArray::ModelArray(uint64_t seed, const ArraySettings& array_settings)
    : settings(array_settings),
      fixture(seed),
      assignment(make_assignment(settings.geometry, settings.initial_region_count)),
      pool_region_count(settings.pool_region_count),
      medium_(make_blank_cache_file(settings.cache_frame_count)),
      frames_(settings.cache_frame_count),
      cache_(CacheFile::open(medium_, *medium_.open()).value(), frames_, model_frame_budget, 1),
      created_region_count_(settings.initial_region_count) {
  CacheScan scan(cache_.file, frames_, model_frame_budget, 1, {});
  scan.scan_part(0);
  scan.release_free_frames(0, cache_.frames);
  assignment.may_grow = assignment.regions.size() < pool_region_count;
  assignment.versions.retained_versions.emplace();
  take_over();
}

ModelArray::~ModelArray() { crash(); }

ModelArray::Volume& ModelArray::create_volume(uint64_t page_count) {
  StorePlacement placement{.partition_id = assignment.id, .family_id = last_volume_id_ + 1};
  fixture.get_random().fill_bytes(placement.key);
  assignment.family_ids.push_back(placement.family_id);
  return add_volume(placement, 0, std::vector<SectorStamp>(page_count * sectors_per_page));
}

ModelArray::Volume& ModelArray::add_volume(const StorePlacement& placement,
                                           VersionId origin_version_id,
                                           std::vector<SectorStamp> stamps) {
  const VolumeId id = ++last_volume_id_;
  Volume& volume = volumes.try_emplace(id, cache_, id).first->second;
  volume.stamps = std::move(stamps);
  volume.assignment.target = {.volume_id = id, .size_bytes = volume.stamps.size() * sector_bytes};
  volume.assignment.store = placement;
  assignment.versions.volumes.push_back({id, placement.family_id, origin_version_id});
  send_assignment();
  if (holder_ != nullptr) {
    open_volume(volume);
  }
  return volume;
}

void ModelArray::send_assignment() {
  if (holder_ != nullptr) {
    get_store().follow_assignment(assignment);
  }
}

void ModelArray::delete_volume(VolumeId volume_id) {
  Volume& volume = volumes.at(volume_id);
  const FamilyId family_id = volume.assignment.store->family_id;
  std::vector<VolumeVersions>& assigned_volumes = assignment.versions.volumes;
  std::erase(assigned_volumes, VolumeVersions(get_versions(volume_id)));
  if (std::ranges::count(assigned_volumes, family_id, &VolumeVersions::family_id) == 0) {
    std::erase(assignment.family_ids, family_id);
  }
  send_assignment();
  close_volume(volume);
  cache_.cleanup.start_slice(SIZE_MAX);
  volume.log.release_deleted_volume();
  volumes.erase(volume_id);
}

void ModelArray::take_over() {
  crash();
  assignment.volume_checkpoints.clear();
  for (const auto& [id, volume] : volumes) {
    assignment.volume_checkpoints.push_back(
        {id, volume.assignment.record.find_epoch(volume.marker_lsn), volume.marker_lsn});
  }
  holder_ = std::make_unique<Holder>(*this, fixture.get_reactor());
  for (auto& [id, volume] : volumes) {
    if (!volume.is_offline) {
      open_volume(volume);
    }
  }
}

void ModelArray::crash() {
  for (auto& [id, volume] : volumes) {
    close_volume(volume);
  }
  holder_.reset();
}

void ModelArray::reopen_volume(Volume& volume) {
  close_volume(volume);
  open_volume(volume);
}

void ModelArray::open_volume(Volume& volume) {
  cache_.cleanup.start_slice(SIZE_MAX);
  volume.log.release_through(volume.marker_lsn);
  if (!keeps_volume_epochs) {
    volume.assignment.record.begin_epoch(++volume.assignment.target.epoch,
                                         volume.log.get_last_lsn() + 1, volume.marker_lsn);
  }
  volume.storage = get_store().open_volume(volume.log, volume.assignment,
                                           std::make_unique<ModelMarker>(fixture, volume),
                                           [this] { holder_->poll_call->schedule(); });
  volume.store = volume.storage->create_store([] {});
  if (settings.is_journaled) {
    volume.sink = volume.storage->create_journal_sink(volume.marker_lsn + 1);
  }
  holder_->poll_call->schedule();
}

void ModelArray::cancel_reads(const Volume& volume) {
  reads_.remove_if([&](const HostRead& read) { return &read.volume == &volume; });
}

void ModelArray::close_volume(Volume& volume) {
  cancel_reads(volume);
  volume.sink.reset();
  volume.store.reset();
  volume.storage.reset();
}

bool ModelArray::has_log_space(const Volume& volume, uint64_t record_count) {
  is_cache_exhausted_ = !cache_.frames.ensure_available(record_count);
  return !is_cache_exhausted_ &&
         (volume.sink == nullptr ||
          (volume.sink->is_ready() &&
           volume.sink->has_space(volume.log.get_last_lsn() + record_count, false)));
}

WriteOutcome ModelArray::try_write(Volume& volume, SectorRange sectors, WriteKind kind) {
  const uint64_t end = sectors.first + sectors.count;
  const uint64_t record_count =
      kind == WriteKind::discard
          ? 1
          : divide_round_up(end, sectors_per_page) - sectors.first / sectors_per_page;
  if (!has_log_space(volume, record_count)) {
    return WriteOutcome::waiting;
  }
  if (kind == WriteKind::discard) {
    append_record(volume, sectors, kind, 0);
  } else if (const WriteSpace space = volume.store->admit_records(record_count);
             space != WriteSpace::available) {
    return space == WriteSpace::full ? WriteOutcome::out_of_space : WriteOutcome::waiting;
  } else {
    const SectorStamp stamp = ++last_stamp_ | (kind == WriteKind::pattern ? pattern_flag : 0);
    for (uint64_t first = sectors.first; first < end;) {
      const uint64_t count = std::min(end, round_up(first + 1, sectors_per_page)) - first;
      append_record(volume, {first, count}, kind, stamp);
      first += count;
    }
  }
  commit_records(volume);
  return WriteOutcome::appended;
}

void ModelArray::append_record(Volume& volume, SectorRange sectors, WriteKind kind,
                               SectorStamp stamp) {
  RecordDescriptor descriptor{.lsn = volume.log.get_last_lsn() + 1,
                              .volume_id = volume.log.get_volume_id(),
                              .epoch = volume.assignment.target.epoch,
                              .page_index = sectors.first / sectors_per_page,
                              .kind = RecordKind::zero_range,
                              .argument = static_cast<uint32_t>(sectors.count / sectors_per_page)};
  descriptor.commit_distance = descriptor.lsn - volume.log.get_commit_lsn();
  PageBuffer page;
  if (kind != WriteKind::discard) {
    descriptor.kind = kind == WriteKind::data ? RecordKind::data : RecordKind::pattern;
    descriptor.first_sector = sectors.first % sectors_per_page;
    descriptor.sector_count = sectors.count;
    for (uint64_t index = 0; index < sectors.count; ++index) {
      fill_sector({&page[index * sector_bytes], sector_bytes}, sectors.first + index, stamp);
    }
    descriptor.argument = kind == WriteKind::data
                              ? compute_crc32c({page.data(), descriptor.get_data_bytes()})
                              : stamp;
  }
  descriptor.update_checksum();
  volume.log.append(descriptor, {page.data(), descriptor.get_payload_bytes()});
  volume.uncommitted_changes.push_back({descriptor.lsn, sectors, stamp});
}

void ModelArray::commit_records(Volume& volume) {
  if (volume.sink != nullptr) {
    volume.sink->poll();
  }
  volume.log.commit_through(volume.sink != nullptr ? volume.sink->get_marked_lsn()
                                                   : volume.log.get_last_lsn());
  std::deque<Change>& changes = volume.uncommitted_changes;
  for (; !changes.empty() && changes.front().lsn <= volume.log.get_commit_lsn();
       changes.pop_front()) {
    const auto [first, count] = changes.front().sectors;
    std::fill_n(&volume.stamps[first], std::min(count, volume.stamps.size() - first),
                changes.front().stamp);
  }
}

WriteOutcome ModelArray::write(Volume& volume, SectorRange sectors, WriteKind kind,
                               Duration timeout) {
  const Duration deadline = fixture.simulation.get_time() + timeout;
  for (Duration delay = 100us;; delay = std::min<Duration>(2 * delay, 2ms)) {
    const WriteOutcome outcome = try_write(volume, sectors, kind);
    if (outcome != WriteOutcome::waiting || fixture.simulation.get_time() >= deadline) {
      return outcome;
    }
    run_for(delay);
  }
}

bool ModelArray::fill_volume(Volume& volume) {
  for (uint64_t index = 0; index < volume.get_page_count(); ++index) {
    if (write(volume, SectorRange::of_pages(index)) != WriteOutcome::appended) {
      return false;
    }
  }
  return true;
}

bool ModelArray::overwrite_pages(Volume& volume, uint64_t write_count) {
  for (uint64_t count = 0; count < write_count; ++count) {
    const uint64_t index = fixture.get_random().draw_index(volume.get_page_count());
    if (write(volume, SectorRange::of_pages(index)) != WriteOutcome::appended) {
      return false;
    }
  }
  return true;
}

void ModelArray::start_read(Volume& volume, SectorRange sectors) {
  reads_.emplace_back(*this, volume, sectors).poll();
}

ReadOutcome ModelArray::read(Volume& volume, SectorRange sectors) {
  HostRead read(*this, volume, sectors);
  std::optional<ReadOutcome> outcome;
  EXPECT_TRUE(fixture.run_until([&] { return (outcome = read.poll()).has_value(); }));
  return outcome.value_or(ReadOutcome::unavailable);
}

bool ModelArray::verify_volumes() {
  return std::ranges::all_of(volumes, [this](auto& entry) {
    Volume& volume = entry.second;
    return volume.store == nullptr || read(volume, {0, volume.stamps.size()}) == ReadOutcome::ok;
  });
}

bool ModelArray::wait_until_clean(Duration timeout) {
  return std::ranges::all_of(volumes, [&](auto& entry) {
    return entry.second.store == nullptr || wait_until_clean(entry.second, timeout);
  });
}

bool ModelArray::wait_until_clean(Volume& volume, Duration timeout) {
  volume.goal.urgent_lsn = volume.log.get_last_lsn();
  return fixture.run_until([&] { return volume.log.get_record_count() == 0; }, timeout);
}

void ModelArray::run_for(Duration duration) {
  fixture.run_until([] { return false; }, duration);
}

void ModelArray::poll() {
  // Short slices leave released and discarded records in the log for a while.
  cache_.cleanup.start_slice(settings.cache_frame_count / 8);
  for (auto& [id, volume] : volumes) {
    if (volume.store != nullptr) {
      commit_records(volume);
    }
  }
  holder_->scheduler.poll();
}

void ModelArray::tick() {
  holder_->tick_timer->start(is_cache_exhausted_ ? 1ms : model_tick_interval);
  for (auto& [id, volume] : volumes) {
    if (volume.store != nullptr) {
      DestageGoal goal = volume.goal;
      goal.urgent_lsn = std::max(goal.urgent_lsn, volume.storage->get_urgent_lsn());
      volume.store->set_destage_goal(goal);
    }
  }
  reads_.remove_if([this](HostRead& read) {
    const std::optional<ReadOutcome> outcome = read.poll();
    EXPECT_TRUE(outcome != ReadOutcome::lost &&
                (outcome != ReadOutcome::unavailable || allows_unavailable_reads));
    return outcome.has_value();
  });
  const CachePressure pressure =
      cache_.get_usage_percent() >= 50 ? CachePressure::above_threshold : CachePressure::low;
  holder_->scheduler.tick(fixture.get_reactor().get_time(),
                          is_cache_exhausted_ ? CachePressure::nearly_full : pressure,
                          std::min(get_store().get_journal().get_pressure(),
                                   JournalPressure::over_three_quarters_full));
  transfer_regions();
  poll();
}

void ModelArray::transfer_regions() {
  const PartitionProgress progress = get_store().get_progress();
  for (const Extent& region : progress.returned_regions) {
    if (std::erase(assignment.regions, region) > 0) {
      returned_regions_.push_back(region);
      for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
        fixture.media.deallocate({drive_index, region.offset_bytes, region.length_bytes});
      }
    }
  }
  if (assignment.regions.size() < std::min(progress.requested_region_count, pool_region_count)) {
    const uint64_t region_bytes = settings.geometry.get_region_bytes();
    if (returned_regions_.empty()) {
      returned_regions_.push_back(
          {assignment.root_extent.length_bytes + created_region_count_++ * region_bytes,
           region_bytes});
    }
    assignment.regions.push_back(returned_regions_.back());
    returned_regions_.pop_back();
  }
  assignment.may_grow = assignment.regions.size() < pool_region_count;
  assignment.pool_shortage_region_count =
      subtract_saturating(assignment.regions.size(), pool_region_count);
  get_store().follow_assignment(assignment);
}

PartitionStore& ModelArray::get_store() { return holder_->store; }
DestageTotals& ModelArray::get_destage_totals() { return holder_->totals; }

MemoryDrives& ModelArray::get_drives() { return holder_->drives.memory; }
void ModelArray::delay_host_reads(absl::FunctionRef<void()> action) {
  holder_->drives.is_delaying_host_reads = true;
  action();
  holder_->drives.is_delaying_host_reads = false;
  for (const auto& submit : std::exchange(holder_->drives.delayed_reads, {})) {
    submit();
  }
  EXPECT_TRUE(fixture.run_until([this] { return reads_.empty(); }));
}

void ModelArray::set_connected(bool is_connected) { holder_->drives.has_connection = is_connected; }
void ModelArray::set_file_system_free_bytes(uint64_t free_bytes) {
  holder_->drives.free_bytes = free_bytes;
}
uint64_t ModelArray::get_confirmation_count() const { return holder_->drives.confirmation_count; }

DriveTraffic ModelArray::sum_traffic() {
  DriveTraffic sum;
  for (size_t cause = 0; cause < drive_cause_count; ++cause) {
    const DriveTraffic& traffic = get_drives().get_traffic(static_cast<DriveCause>(cause));
    sum = {sum.read_count + traffic.read_count, sum.read_bytes + traffic.read_bytes,
           sum.write_count + traffic.write_count, sum.write_bytes + traffic.write_bytes};
  }
  return sum;
}

uint64_t ModelArray::get_allocated_bytes() {
  const StoreGeometry& geometry = settings.geometry;
  const uint64_t segment_count = assignment.regions.size() * geometry.region_unit_count *
                                 drive_count / (geometry.data_width + geometry.parity_count);
  return segment_count * geometry.data_width * geometry.unit_bytes -
         get_store().get_progress().free_bytes;
}

void ModelArray::corrupt_record(const CachedRecord& record) {
  cache_.file.get_data(frames_.get_frame(record), record.descriptor)[0] ^= std::byte{1};
}

std::vector<DriveRange> ModelArray::find_stored_copies(const Volume& volume, uint64_t page_index) {
  std::vector<std::byte> expected = make_contents(volume, SectorRange::of_pages(page_index));
  FamilyCipher(volume.assignment.store->key).encrypt(page_index * page_bytes, expected, expected);
  std::vector<DriveRange> copies;
  for (const Extent& region : assignment.regions) {
    for (uint64_t index = 0; index < region.length_bytes / page_bytes * drive_count; ++index) {
      const DriveRange range{static_cast<uint32_t>(index % drive_count),
                             region.offset_bytes + index / drive_count * page_bytes, page_bytes};
      PageBuffer page;
      fixture.media.read(range, page);
      if (std::memcmp(page.data(), expected.data(), page_bytes) == 0) {
        copies.push_back(range);
      }
    }
  }
  return copies;
}

}  // namespace dyad
