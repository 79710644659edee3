#include "controller/store/destage/checkpointer.h"

#include <set>

namespace dyad {

void Checkpointer::open(AppliedVolumes volumes) {
  volumes_ = std::move(volumes);
  check_deleted_families();
  tasks_.spawn(run_checkpoints());
}

void Checkpointer::try_start_source(DestageSource& source) {
  const VolumeId volume_id = source.get_volume().log.get_volume_id();
  const auto entry = volumes_.find(volume_id);
  if (entry == volumes_.end() && get_applied_volumes_bytes(volumes_.size() + 1) >
                                     root_.get_max_section_bytes(RootSection::volumes)) {
    return;
  }
  source.start(entry != volumes_.end() ? &entry->second : nullptr);
  volumes_[volume_id] = source.get_flushed_entry();
  publish_volumes();
}

bool Checkpointer::is_deleted(FamilyId family_id) const {
  return !std::ranges::binary_search(services_.context.assignment.family_ids, family_id) &&
         std::ranges::none_of(sources_, [&](const DestageSource* source) {
           return source->get_volume().placement.family_id == family_id;
         });
}

void Checkpointer::check_deleted_families() {
  if (std::ranges::any_of(
          volumes_, [this](const auto& entry) { return is_deleted(entry.second.family_id); })) {
    request_checkpoint();
  }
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

Task<> Checkpointer::run_checkpoints() {
  for (;;) {
    co_await services_.context.condition.wait_until(
        [this] { return (is_requested_ || services_.map.is_memtable_full()) && is_allowed_(); });
    is_running_ = true;
    is_requested_ = false;
    const bool has_insertions = std::exchange(has_insertions_, false);
    inserted_record_count_ = 0;
    last_start_time_ = services_.context.reactor.get_time();
    co_await publish_checkpoint();
    co_await root_.write_root();
    for (DestageSource* source : sources_) {
      source->note_durable_root();
    }
    is_running_ = false;
    ++checkpoint_count_;
    insertion_checkpoint_count_ += has_insertions ? 1 : 0;
  }
}

Task<> Checkpointer::publish_checkpoint() {
  const std::map<SegmentId, SegmentHold> holds = std::exchange(holds_, {});
  std::set<FamilyId> dropped_ids;
  for (const auto& [volume_id, volume] : volumes_) {
    if (is_deleted(volume.family_id) && dropped_ids.insert(volume.family_id).second) {
      services_.map.drop_family(volume.family_id);
    }
  }
  for (DestageSource* source : sources_) {
    source->begin_flush();
  }
  co_await services_.map.flush();

  std::erase_if(volumes_,
                [&](const auto& entry) { return dropped_ids.contains(entry.second.family_id); });
  dropped_family_count_ += dropped_ids.size();
  for (const DestageSource* source : sources_) {
    if (source->is_started()) {
      const AppliedVolume entry = source->get_flushed_entry();
      volumes_[entry.volume_id] = entry;
    }
  }
  publish_volumes();
}

void Checkpointer::publish_volumes() {
  root_.publish_section(RootSection::volumes, encode_applied_volumes(volumes_));
}

}  // namespace dyad
