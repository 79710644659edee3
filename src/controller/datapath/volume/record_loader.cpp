#include "controller/datapath/volume/record_loader.h"

#include "common/base/log.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// Loads share the core and the drive queue with hosts' requests. So a shard's volumes divide
// shard_background_load_count among them, and each has from 1 to max_background_load_count.
constexpr size_t shard_background_load_count = 32;
constexpr size_t max_background_load_count = 8;
// Each load repeats a read and a repair request, whose queue at the partner is bounded.
constexpr size_t max_shard_damaged_load_count = 1024;
constexpr size_t max_background_step_count = 256;
constexpr Duration retry_delay = 100ms;
// Long enough for a partner that is just booting to join.
constexpr uint32_t max_failure_count = 20;

}  // namespace

RecordLoader::RecordLoader(ShardContext& shard, VolumeLog& log, VolumeJournal& journal,
                           Callback<void()> on_progress)
    : shard_(shard), log_(log), journal_(journal), on_progress_(std::move(on_progress)) {
  log_.on_data_missing = [this](const CachedRecord& record) { request_load(record); };
  if (!log.is_complete()) {
    background_.emplace(log, 0);
    ++shard_.loading_volume_count;
  }
}

RecordLoader::~RecordLoader() {
  log_.on_data_missing = nullptr;
  set_damaged_load_count(0);
  end_background_loads();
}

void RecordLoader::end_background_loads() {
  shard_.loading_volume_count -= background_ ? 1 : 0;
  background_.reset();
}

size_t RecordLoader::get_background_load_limit() const {
  return damaged_load_count_ +
         std::clamp<size_t>(shard_background_load_count / shard_.loading_volume_count, 1,
                            max_background_load_count);
}

void RecordLoader::set_damaged_load_count(size_t load_count) {
  shard_.damaged_load_count -= damaged_load_count_;
  damaged_load_count_ =
      std::min(load_count, max_shard_damaged_load_count - shard_.damaged_load_count);
  shard_.damaged_load_count += damaged_load_count_;
}

void RecordLoader::request_load(const CachedRecord& record) {
  if (loads_.try_emplace(record.descriptor.lsn, Load{.descriptor = record.descriptor}).second) {
    on_progress_();
  }
}

bool RecordLoader::poll() {
  for (size_t step = 0; background_ && step < max_background_step_count &&
                        loads_.size() < get_background_load_limit();
       ++step) {
    const CachedRecord* record = background_->get_next();
    if (record == nullptr || log_.is_complete()) {
      end_background_loads();
      break;
    }
    background_->advance();
    if (!record->is_stored) {
      request_load(*record);
    }
  }
  size_t damaged_count = 0;
  for (auto entry = loads_.begin(); entry != loads_.end();) {
    Load& load = entry->second;
    CachedRecord* record = log_.find_record(load.descriptor);
    if (record == nullptr || record->data_state == DataState::present) {
      entry = loads_.erase(entry);
      continue;
    }
    damaged_count += load.failure_count > 0 && !record->has_journal_read_error ? 1 : 0;
    // A cutover to `mirrored` ends the journal's reads.
    load.is_reading_journal &= journal_.contains_record(load.descriptor.lsn);
    if (!load.is_reading_journal && shard_.reactor.get_time() >= load.retry_time) {
      start_attempt(load, *record);
    }
    ++entry;
  }
  set_damaged_load_count(damaged_count);
  DEBUG_ONLY(check_invariants());
  return background_ || !loads_.empty();
}

bool RecordLoader::has_failed_load() const {
  // The first request to the partner counts as a failure before it is answered.
  return std::ranges::any_of(loads_,
                             [](const auto& entry) { return entry.second.failure_count > 1; });
}

bool RecordLoader::is_loading_range(uint64_t offset_bytes, uint64_t length_bytes) const {
  return std::ranges::any_of(loads_, [&](const auto& entry) {
    const RecordDescriptor& descriptor = entry.second.descriptor;
    return descriptor.get_volume_offset() < offset_bytes + length_bytes &&
           offset_bytes < descriptor.get_volume_offset() + descriptor.get_data_bytes();
  });
}

void RecordLoader::start_attempt(Load& load, CachedRecord& record) {
  const Lsn lsn = load.descriptor.lsn;
  if (load.failure_count >= max_failure_count && record.data_state != DataState::unreadable) {
    log_error("volume {}: record lsn={} has no readable copy", log_.get_volume_id(), lsn);
    record.data_state = DataState::unreadable;
  }
  if (!journal_.contains_record(lsn)) {
    record.has_journal_read_error = false;
    ask_partner(load);
    return;
  }
  load.is_reading_journal = true;
  JournalReader& reader = journal_.get_reader();
  reader.on_data = [this](const RecordDescriptor& descriptor, Finding finding, Bytes data) {
    receive_journal_data(descriptor, finding, data);
  };
  reader.request_data(load.descriptor);
}

void RecordLoader::ask_partner(Load& load) {
  if (shard_.link != nullptr) {
    shard_.link->send(MirrorMessage::repair_request, load.descriptor);
  }
  load.retry_time = shard_.reactor.get_time() + retry_delay;
  ++load.failure_count;
}

void RecordLoader::restore_record(const RecordDescriptor& descriptor, Bytes data) {
  CachedRecord* record = log_.find_record(descriptor);
  if (record != nullptr && record->data_state != DataState::present) {
    if (record->is_stored) {
      log_info("volume {}: repaired record lsn={}", descriptor.volume_id, descriptor.lsn);
    }
    log_.restore_data(*record, data);
    loads_.erase(record->descriptor.lsn);
  }
  on_progress_();
}

void RecordLoader::receive_journal_data(const RecordDescriptor& descriptor, Finding finding,
                                        Bytes data) {
  const auto entry = loads_.find(descriptor.lsn);
  if (entry == loads_.end()) {
    return;
  }
  entry->second.is_reading_journal = false;
  if (CachedRecord* record = log_.find_record(descriptor)) {
    record->has_journal_read_error = finding == Finding::corrupt;
  }
  if (finding == Finding::intact) {
    restore_record(descriptor, data);
  } else {
    ask_partner(entry->second);
  }
}

void RecordLoader::check_invariants() const {
  DCHECK(log_.on_data_missing != nullptr);
  DCHECK(loads_.empty() || loads_.begin()->first == loads_.begin()->second.descriptor.lsn);
}

}  // namespace dyad
