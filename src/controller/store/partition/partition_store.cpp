#include "controller/store/partition/partition_store.h"

#include <set>

#include "common/base/check.h"
#include "common/base/log.h"
#include "controller/store/partition/volume_version_store.h"

namespace dyad {
namespace {

// New chains begin above it, since snapshots and barriers may have the numbers of lost ones.
constexpr VersionId lost_tree_version_id = 1U << 31;

// Each change of has_no_spare_region is a transaction, and under load its causes alternate.
constexpr Duration region_refusal_retention = 1s;

Task<> stop_unless_ok(StoreContext& context, Status status) {
  if (!status.ok()) {
    log_error("partition {}: {}", context.assignment.id, get_message(status));
    const NamedWait wait(context, WaitCause::damaged_metadata);
    co_await std::suspend_always();
  }
}

}  // namespace

class PartitionStore::Store final : public BackingStore {
 public:
  Store(PartitionStore& partition, StoredVolume& volume, std::unique_ptr<VolumeMarker> marker,
        Callback<void()> on_checkpoint)
      : partition_(partition),
        volume_(volume),
        marker_(std::move(marker)),
        source_(partition.destager_.add_source(
            volume, *marker_, partition.journal_.create_adopter(volume.log.get_volume_id()),
            [&partition, on_checkpoint = std::move(on_checkpoint)]() mutable {
              partition.journal_.note_checkpoint();
              on_checkpoint();
            })),
        finder_(partition.services_, partition.segments_.get_table(), partition.maintenance_,
                volume),
        versions_(partition.catalog_, volume, partition.is_open_) {
    partition.stores_.push_back(this);
    if (partition.is_open_) {
      finder_.open();
    }
  }
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store() override {
    std::erase(partition_.stores_, this);
    partition_.destager_.remove_source(*source_);
  }

  const StoredVolume& get_volume() const { return volume_; }
  LostBlockFinder& get_finder() { return finder_; }

  void follow_assignment() override {}
  std::unique_ptr<StoreReader> create_reader(StoreReadHandler& handler) override {
    return partition_.reads_.create_reader(volume_, handler);
  }
  std::unique_ptr<StoreWriter> create_writer(DriveCompletionHandler& /*handler*/) override {
    return nullptr;
  }
  std::unique_ptr<CopySource> create_copy_source() override {
    return create_store_copy_source(partition_.get_copy_services(), volume_);
  }
  VersionStore* get_version_store() override { return &versions_; }
  WriteSpace admit_records(uint64_t record_count) override {
    return partition_.space_.admit_records(record_count);
  }
  // Zeroing a part of a block that a snapshot shares stores another.
  WriteSpace admit_partial_discards(uint64_t page_count) override {
    return partition_.catalog_.get_readable_versions(volume_.placement.family_id).size() > 1
               ? admit_records(page_count)
               : WriteSpace::available;
  }
  double get_headroom() const override { return partition_.space_.get_headroom(); }
  void set_destage_goal(const DestageGoal& goal) override {
    DestageGoal merged_goal = goal;
    merged_goal.urgent_lsn = std::max(goal.urgent_lsn, versions_.get_urgent_lsn());
    source_->set_goal(merged_goal);
  }
  DestageHealth get_destage_health() const override {
    DestageHealth health = source_->get_health();
    health.is_stalled |= partition_.destager_.is_stalled();
    return health;
  }
  StoreStatus get_status() const override { return {.lost_blocks = finder_.get_lost_blocks()}; }

 private:
  PartitionStore& partition_;
  StoredVolume& volume_;
  const std::unique_ptr<VolumeMarker> marker_;
  const std::unique_ptr<DestageSource> source_;
  LostBlockFinder finder_;
  VolumeVersionStore versions_;
};

class PartitionStore::Storage final : public VolumeStorage {
 public:
  Storage(PartitionStore& partition, VolumeLog& log, const VolumeAssignment& assignment,
          std::unique_ptr<VolumeMarker> marker, std::function<void()> on_progress)
      : on_progress(std::move(on_progress)),
        partition_(partition),
        volume_(log, assignment),
        marker_(std::move(marker)) {
    partition.volumes_.push_back(this);
    follow_catalog();
  }
  Storage(const Storage&) = delete;
  Storage& operator=(const Storage&) = delete;
  ~Storage() override { std::erase(partition_.volumes_, this); }

  std::unique_ptr<BackingStore> create_store(Callback<void()> on_checkpoint) override {
    return std::make_unique<Store>(partition_, volume_, std::move(marker_),
                                   std::move(on_checkpoint));
  }
  std::unique_ptr<JournalSink> create_journal_sink(Lsn /*start_lsn*/) override {
    const auto get_key = [this](const RecordDescriptor& record) {
      return MapKey{record.page_index, volume_.placement.family_id,
                    volume_.find_version(record.lsn)};
    };
    return partition_.journal_.create_sink(volume_.log, volume_.cipher, get_key, on_progress);
  }
  std::unique_ptr<JournalReader> create_journal_reader() override {
    return partition_.journal_.create_reader(volume_.log, volume_.cipher, on_progress);
  }
  bool may_lack_journal_tail() const override {
    return partition_.maintenance_.get_losses(volume_.log.get_volume_id()).may_lack_journal_tail !=
           0;
  }
  Lsn get_urgent_lsn() const override {
    return partition_.journal_.get_urgent_lsn(volume_.log.get_volume_id());
  }
  bool trim_journal() override { return false; }

  // Only a clone or a restore gives the catalog a version that destage has not reached.
  void follow_catalog() {
    const VolumeId volume_id = volume_.log.get_volume_id();
    const VersionId version_id = partition_.catalog_.get_applied_version(volume_id);
    const bool awaits_branch = partition_.catalog_.awaits_branch(volume_id);
    if (std::exchange(volume_.awaits_branch, awaits_branch) || awaits_branch ||
        version_id > volume_.version_id) {
      volume_.version_id = version_id;
      volume_.branch_lsn = volume_.log.get_last_lsn();
      volume_.lost_pages.remove_pages({0, family_block_count});
    }
  }

  const std::function<void()> on_progress;

 private:
  PartitionStore& partition_;
  StoredVolume volume_;
  std::unique_ptr<VolumeMarker> marker_;  // Until the store takes it.
};

PartitionStore::PartitionStore(PartitionServices services, PartitionAssignment assignment,
                               const PartitionSettings& settings)
    : on_open_(std::move(services.on_open)),
      context_{services.reactor, services.drives, services.jobs, std::move(assignment)},
      map_({.context = context_,
            .pool = segments_.get_table(),
            .root = segments_.get_roots(),
            .writer = map_writer_,
            .reader = segments_.get_reader(),
            .cache = services.map_cache,
            .catalog = catalog_,
            .allows_merge = [this] { return space_.allows_merge(); }},
           settings.map),
      journal_(context_, segments_.get_table(), segments_.get_roots(),
               std::move(services.may_replay), settings.journal),
      destager_(services_, segments_.get_roots(), catalog_, destage_writer_, services.scheduler,
                services.batch_pool, settings.cache_record_count, settings.partition_count,
                {.on_tick = [this] { run_tick(); },
                 .allows_checkpoint = [this] { return space_.allows_checkpoint(); }}),
      space_(
          {services_, segments_, destage_writer_, moved_writer_, map_writer_, destager_, journal_},
          {.cache_page_count = settings.cache_record_count / settings.partition_count,
           .collection_pause = settings.collection_pause,
           .max_adoption_fill = settings.journal.max_adoption_fill}),
      rebuilder_(context_, segments_, settings.partition_count,
                 {.leave_degraded_segments = [this] { leave_degraded_segments(); },
                  .admit_spare_unit = [this] { return space_.admit_spare_unit(); }}) {
  context_.report_loss = std::bind_front(&PartitionStore::record_loss, this);
  catalog_.on_change = std::bind_front(&PartitionStore::follow_catalog, this);
  tasks_.spawn(open_partition());
}

Status PartitionStore::check_root(const RootSections& sections) const {
  return check_applied_volumes(view_bytes(sections[static_cast<size_t>(RootSection::volumes)]),
                               context_.assignment.volume_checkpoints);
}

Task<> PartitionStore::open_partition() {
  co_await segments_.open(std::bind_front(&PartitionStore::check_root, this));
  RootLog& roots = segments_.get_roots();
  co_await stop_unless_ok(context_, maintenance_.open());
  if (roots.was_root_lost()) {
    publish_lost_root();
  }
  co_await stop_unless_ok(context_, catalog_.open());
  journal_.open();
  co_await roots.commit_root();

  co_await stop_unless_ok(context_, map_.open());
  const bool is_takeover = !catalog_.get_volumes().empty();
  is_open_ = true;
  reads_.open();
  destager_.open();
  space_.open(is_takeover);
  usage_meter_.open();
  rebuilder_.open();
  scrubber_.open();
  for (Store* store : stores_) {
    store->get_finder().open();
  }
  for (const Storage* volume : volumes_) {
    volume->on_progress();
  }
  on_open_();
}

void PartitionStore::follow_catalog() {
  for (Storage* volume : volumes_) {
    volume->follow_catalog();
  }
  destager_.follow_assignment();
}

void PartitionStore::leave_degraded_segments() {
  for (StreamWriter* writer : {&map_writer_, &destage_writer_, &moved_writer_}) {
    writer->end_degraded_segment();
  }
  segments_.get_table().end_degraded_table_segment();
  journal_.note_checkpoint();
}

// The map becomes one lost page over the families that have had a checkpoint. The caches still have
// every record after those. The trees are lost too, so each volume continues above all of its
// snapshots, and each clone and restore is applied again.
void PartitionStore::publish_lost_root() {
  log_error("partition {}: its root is lost, with all blocks that no cache has",
            context_.assignment.id);
  const VersionAssignment& versions = context_.assignment.versions;
  VolumesSection section;
  std::set<FamilyId> family_ids;
  for (const auto& [volume_id, epoch, lsn] : context_.assignment.volume_checkpoints) {
    const VolumeVersions* volume = versions.find_volume(volume_id);
    const FamilyId family_id = volume != nullptr ? volume->family_id : volume_id;
    section.volumes[volume_id] = {volume_id,
                                  epoch,
                                  lsn,
                                  family_id,
                                  VersionTree::last_initial_version_id,
                                  /*restore_count=*/UINT32_MAX};
    family_ids.insert(family_id);
  }
  for (const VolumeVersions& volume : versions.volumes) {
    if (volume.origin_version_id != 0) {
      family_ids.insert(volume.family_id);
      section.lost_version_id = lost_tree_version_id;
    }
  }
  // Since an earlier loss of the root, snapshots may have even higher numbers.
  for (const FamilyVersion& retained :
       versions.retained_versions.value_or(std::vector<FamilyVersion>())) {
    if (retained.version_id > VersionTree::last_initial_version_id) {
      section.lost_version_id =
          std::max({section.lost_version_id, lost_tree_version_id, retained.version_id});
    }
  }
  RootLog& roots = segments_.get_roots();
  roots.publish_section(RootSection::volumes, encode_volumes_section(section));
  if (!family_ids.empty()) {
    const StoredRun base{.root = {.pointer = {.address = {.segment_id = max_segment_id}},
                                  .interval = {MapInterval::of_family(*family_ids.begin()).first,
                                               MapInterval::of_family(*family_ids.rbegin()).last},
                                  .max_version_id = first_version_id,
                                  .leaf_count = 1}};
    roots.publish_section(RootSection::block_map, encode_map_state({&base, 1}));
  }
  record_loss(Loss::journal);
}

// The cache of a served volume has all its records, so it does not depend on the journal.
void PartitionStore::record_loss(Loss loss) {
  for (const VolumeVersions& volume : context_.assignment.versions.volumes) {
    const bool is_served = find_lost_block_finder(volume.volume_id) != nullptr;
    VolumeLosses losses = maintenance_.get_losses(volume.volume_id);
    losses.may_have_lost_blocks = 1;
    losses.may_lack_journal_tail |= loss == Loss::journal && !is_served ? 1 : 0;
    maintenance_.set_losses(losses);
  }
  VersionId max_version_id = 0;
  for (Store* store : stores_) {
    store->get_finder().request_count();
    max_version_id = std::max(max_version_id, store->get_volume().version_id);
  }
  catalog_.note_loss(max_version_id);
}

Task<uint64_t> PartitionStore::count_lost_blocks() {
  for (Store* store : stores_) {
    if (store->get_finder().get_lost_blocks().count > 0) {
      store->get_finder().request_count();
    }
  }
  co_await context_.condition.wait_until([this] {
    return std::ranges::none_of(
        stores_, [](Store* store) { return store->get_finder().is_count_pending(); });
  });
  uint64_t block_count = 0;
  for (Store* store : stores_) {
    block_count += store->get_finder().get_lost_blocks().count;
  }
  co_return block_count;
}

LostBlockFinder* PartitionStore::find_lost_block_finder(VolumeId volume_id) const {
  const auto store = std::ranges::find(stores_, volume_id, [](const Store* candidate) {
    return candidate->get_volume().log.get_volume_id();
  });
  return store != stores_.end() ? &(*store)->get_finder() : nullptr;
}

void PartitionStore::run_tick() {
  space_.update_plan();
  destager_.set_journal_late(journal_.is_writing() && context_.jobs.has_write_backlog());
  journal_.set_destage_busy(destager_.is_controller_destaging_single_copies());
  journal_.set_bandwidth_short(starvation_detector_.add_sample(
      {.time = context_.reactor.get_time(),
       .is_waiting_for_drives = destager_.has_urgent_records() && destager_.has_batches_in_flight(),
       .journaled_count = journal_.get_statistics().record_count,
       .destaged_count = destager_.get_statistics().inserted_page_count}));
}

void PartitionStore::follow_assignment(PartitionAssignment assignment) {
  CHECK(assignment.id == context_.assignment.id && assignment.epoch == context_.assignment.epoch);
  assignment.root_marker = context_.assignment.root_marker;
  assignment.volume_checkpoints = context_.assignment.volume_checkpoints;
  if (assignment == context_.assignment) {
    return;
  }
  const bool has_new_versions = assignment.versions != context_.assignment.versions;
  context_.assignment = std::move(assignment);
  context_.condition.notify();
  if (has_new_versions) {
    catalog_.follow_assignment();
  }
  destager_.follow_assignment();
  space_.update_plan();
}

PartitionProgress PartitionStore::get_progress() {
  PartitionProgress progress = segments_.get_progress();
  progress.is_open = is_open_;
  progress.drives = context_.assignment.drives;
  progress.rebuild = rebuilder_.get_progress();
  progress.last_scrub = scrubber_.get_last_result();
  progress.unmerged_bytes =
      map_.get_statistics().unmerged_leaf_count * typical_leaf_entry_count * page_bytes;
  const TimePoint now = context_.reactor.get_time();
  if (!progress.has_no_spare_region) {
    refusal_end_time_ = now;
  } else if (context_.assignment.pool_shortage_region_count > 0 && !space_.is_freeing_space()) {
    refusal_end_time_ = now + region_refusal_retention;
  }
  progress.has_no_spare_region = now < refusal_end_time_;
  progress.usage = usage_meter_.get_usage();
  return progress;
}

std::unique_ptr<VolumeStorage> PartitionStore::open_volume(VolumeLog& log,
                                                           const VolumeAssignment& assignment,
                                                           std::unique_ptr<VolumeMarker> marker,
                                                           std::function<void()> on_progress) {
  CHECK(assignment.store && assignment.store->partition_id == context_.assignment.id);
  return std::make_unique<Storage>(*this, log, assignment, std::move(marker),
                                   std::move(on_progress));
}

std::unique_ptr<CopyTarget> PartitionStore::open_copy_target(const VolumeLog& log,
                                                             const VolumeAssignment& assignment) {
  return create_store_copy_target(get_copy_services(), log, assignment);
}

CopyServices PartitionStore::get_copy_services() {
  return {services_, is_open_, catalog_, maintenance_, destage_writer_, destager_, space_};
}

PartitionStatistics PartitionStore::get_statistics() const {
  return {.destage = destager_.get_statistics(),
          .collector = space_.get_statistics(),
          .map = map_.get_statistics(),
          .journal = journal_.get_statistics()};
}

}  // namespace dyad
