#include "controller/store/destage/checkpointer.h"

#include <set>

namespace dyad {
namespace {

// The merges for pruning take at most a tenth of the time.
constexpr int pruning_pause_factor = 9;
// Each sweep costs a checkpoint, and rewrites its family's leaves in every run that it passes.
constexpr Duration min_sweep_request_interval = 500ms;

}  // namespace

void Checkpointer::open() {
  check_deletions();
  tasks_.spawn(run_checkpoints());
  tasks_.spawn(request_sweeps());
  tasks_.spawn(prune_versions());
}

void Checkpointer::try_start_source(DestageSource& source) {
  const StoredVolume& volume = source.get_volume();
  if (const AppliedVolume* entry =
          catalog_.try_add_volume(volume.log.get_volume_id(), volume.placement.family_id)) {
    source.start(*entry);
    const AppliedVolume started = source.get_flushed_entry();
    catalog_.publish_checkpoint({&started, 1}, {}, {});
  }
}

bool Checkpointer::is_deleted(FamilyId family_id) const {
  return !std::ranges::binary_search(services_.context.assignment.family_ids, family_id) &&
         std::ranges::none_of(sources_, [&](const DestageSource* source) {
           return source->get_volume().placement.family_id == family_id;
         });
}

void Checkpointer::check_deletions() {
  if (std::ranges::any_of(catalog_.get_volumes(), [this](const auto& entry) {
        return is_deleted(entry.second.family_id);
      })) {
    request_checkpoint();
  }
  has_unswept_versions_ = !catalog_.list_unswept_families().empty();
  services_.context.condition.notify();
}

void Checkpointer::note_insertion(const DestageBatch& batch) {
  has_insertions_ = true;
  inserted_record_count_ += std::max<uint64_t>(batch.record_count, batch.entries.size());
  SegmentId previous_id = 0;
  for (const DestageBatch::Entry& entry : batch.entries) {
    const SegmentId id = entry.value.pointer.address.segment_id;
    if (std::exchange(previous_id, id) != id) {
      holds_.try_emplace(id, services_.pool, id);
    }
  }
}

void Checkpointer::request_checkpoint() {
  is_requested_ = true;
  services_.context.condition.notify();
}

Task<> Checkpointer::commit_import(AppliedVolume volume) {
  imports_.push_back(volume);
  request_checkpoint();
  const uint64_t end_count = checkpoint_count_ + (is_running_ ? 2 : 1);
  co_await services_.context.condition.wait_until([&] { return checkpoint_count_ >= end_count; });
}

Task<> Checkpointer::run_checkpoints() {
  for (;;) {
    co_await services_.context.condition.wait_until(
        [this] { return (is_requested_ || services_.map.is_memtable_full()) && is_allowed_(); });
    is_running_ = true;
    is_requested_ = false;
    has_insertions_ = false;
    inserted_record_count_ = 0;
    last_start_time_ = services_.context.reactor.get_time();
    const bool has_imports = !imports_.empty();
    co_await publish_checkpoint(std::exchange(imports_, {}));
    co_await (has_imports ? root_.commit_root() : root_.write_root());
    for (DestageSource* source : sources_) {
      source->note_durable_root();
    }
    is_running_ = false;
    ++checkpoint_count_;
  }
}

Task<> Checkpointer::publish_checkpoint(std::vector<AppliedVolume> flushed_volumes) {
  const std::map<SegmentId, SegmentHold> holds = std::exchange(holds_, {});
  std::set<FamilyId> dropped_ids;
  for (const auto& [volume_id, volume] : catalog_.get_volumes()) {
    if (is_deleted(volume.family_id) && dropped_ids.insert(volume.family_id).second) {
      services_.map.drop_family(volume.family_id);
    }
  }
  const PartitionCatalog::DeletionCounts sweeps = std::exchange(is_sweep_due_, false)
                                                      ? catalog_.list_unswept_families()
                                                      : PartitionCatalog::DeletionCounts();
  for (const auto& [family_id, deleted_count] : sweeps) {
    services_.map.request_sweep(family_id);
  }
  for (DestageSource* source : sources_) {
    source->begin_flush();
  }
  co_await services_.map.flush();

  dropped_family_count_ += dropped_ids.size();
  std::erase_if(flushed_volumes, [this](const AppliedVolume& imported) {
    return !catalog_.get_volumes().contains(imported.volume_id);
  });
  for (const DestageSource* source : sources_) {
    if (source->is_started()) {
      flushed_volumes.push_back(source->get_flushed_entry());
    }
  }
  catalog_.publish_checkpoint(flushed_volumes, std::vector(dropped_ids.begin(), dropped_ids.end()),
                              sweeps);
  has_unswept_versions_ = !catalog_.list_unswept_families().empty();
}

Task<> Checkpointer::request_sweeps() {
  Condition& condition = services_.context.condition;
  for (;;) {
    co_await condition.wait_until([this] { return has_unswept_versions_; });
    is_sweep_due_ = true;
    request_checkpoint();
    co_await condition.wait_until([this] { return !is_sweep_due_; });
    co_await condition.sleep_for(min_sweep_request_interval);
  }
}

// A dead version gets no new record, so none is left once a sweep has reached the base.
Task<> Checkpointer::prune_versions() {
  Condition& condition = services_.context.condition;
  for (;;) {
    co_await condition.wait_until(
        [this] { return !catalog_.get_dead_versions().empty() && is_allowed_(); });
    const PartitionCatalog::DeadVersions dead_versions = catalog_.get_dead_versions();
    const TimePoint start_time = services_.context.reactor.get_time();
    for (const auto& [family_id, intervals] : dead_versions) {
      services_.map.request_sweep(family_id);
    }
    co_await services_.map.finish_merges();
    catalog_.remove_versions(dead_versions);
    co_await condition.sleep_for((services_.context.reactor.get_time() - start_time) *
                                 pruning_pause_factor);
  }
}

}  // namespace dyad
