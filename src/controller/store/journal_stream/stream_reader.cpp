#include "controller/store/journal_stream/stream_reader.h"

#include "common/base/volume_scope.h"

namespace dyad::journal_stream {
namespace {

constexpr size_t max_data_load_count = 64;

}  // namespace

StreamReader::StreamReader(SegmentList& segments, IndexLoader& loader, GroupReader& reader,
                           const VolumeLog& log, FamilyCipher& cipher, Callback<void()> on_progress)
    : segments_(segments),
      loader_(loader),
      reader_(reader),
      log_(log),
      cipher_(cipher),
      on_progress_(std::move(on_progress)),
      loads_(segments.context.condition),
      tasks_(segments.context.condition) {
  loader.start_loading();
  if (!loader.is_loaded()) {
    tasks_.spawn(report_load());
  }
}

void StreamReader::start_scan(Lsn /*first_lsn*/, JournalEvidence evidence) {
  evidence_.emplace(std::move(evidence));
  has_evidence_ = false;
}

JournalReader::DescriptorLookup StreamReader::find_descriptor(Lsn lsn) {
  if (!loader_.is_loaded()) {
    return {.finding = Finding::pending};
  }
  if (!std::exchange(has_evidence_, true)) {
    collect_evidence();
  }
  Finding finding = Finding::absent;
  for (const RecordLocator::Copy& copy : locator_.find_copies(lsn)) {
    const RecordDescriptor descriptor = get_descriptor(*copy.run, lsn);
    if (!descriptor.is_well_formed()) {
      finding = Finding::corrupt;
    } else if (evidence_->add_descriptor(descriptor)) {
      return {.finding = Finding::intact, .descriptor = descriptor};
    }
  }
  return {.finding = finding};
}

void StreamReader::request_data(const RecordDescriptor& descriptor) {
  if (requested_records_.emplace(descriptor.lsn, descriptor.epoch).second) {
    waiting_requests_.push_back(descriptor);
  }
}

bool StreamReader::poll() {
  while (loader_.is_loaded() && !waiting_requests_.empty() &&
         loads_.get_running_count() < max_data_load_count) {
    const RecordDescriptor descriptor = waiting_requests_.front();
    waiting_requests_.pop_front();
    loads_.spawn(load_data(descriptor));
  }
  return !requested_records_.empty();
}

RecordDescriptor StreamReader::get_descriptor(const RecordRun& run, Lsn lsn) const {
  return decode_descriptor(run.records[lsn - run.first_lsn].stored, log_.get_volume_id(), run.epoch,
                           lsn, cipher_);
}

void StreamReader::collect_evidence() {
  for (const SegmentHandle& segment : segments_.get_segments()) {
    if (const auto runs = segment->runs.find(log_.get_volume_id()); runs != segment->runs.end()) {
      for (const RecordRun& run : runs->second) {
        evidence_->add_commit_mark(run.epoch, run.commit_lsn);
      }
    }
  }
}

Task<> StreamReader::report_load() {
  co_await segments_.context.condition.wait_until([this] { return loader_.is_loaded(); });
  on_progress_();
}

Task<> StreamReader::load_data(RecordDescriptor descriptor) {
  std::vector<std::byte> data(descriptor.get_payload_bytes());
  ReadResult result = ReadResult::intact;
  std::optional<NamedWait> wait;
  while (!data.empty()) {
    result = co_await read_copies(descriptor, data);
    // A replay cannot tell yet whether the record was acknowledged, so it waits (S5). A committed
    // record's loader can ask the partner meanwhile.
    if (result != ReadResult::unavailable || descriptor.lsn <= log_.get_commit_lsn()) {
      break;
    }
    wait.emplace(segments_.context, WaitCause::failed_drives);
    co_await segments_.context.condition.sleep_for(store_retry_delay);
  }
  Finding finding = Finding::intact;
  if (result != ReadResult::intact) {
    const bool may_return = result != ReadResult::lost && descriptor.lsn <= log_.get_commit_lsn();
    finding = may_return ? Finding::corrupt : Finding::absent;
    data.clear();
  }
  const VolumeScope scope(descriptor.volume_id);
  requested_records_.erase({descriptor.lsn, descriptor.epoch});
  if (on_data) {
    on_data(descriptor, finding, data);
  }
  on_progress_();
}

Task<ReadResult> StreamReader::read_copies(const RecordDescriptor& descriptor, MutableBytes data) {
  const SegmentPin pin(segments_.pool);
  std::vector<std::pair<SegmentHandle, IndexedRecord>> copies;
  for (const RecordLocator::Copy& copy : locator_.find_copies(descriptor.lsn)) {
    if (get_descriptor(*copy.run, descriptor.lsn) == descriptor) {
      copies.emplace_back(copy.segment.lock(), copy.get_record(descriptor.lsn));
    }
  }
  ReadResult best_result = ReadResult::lost;
  for (const auto& [segment, record] : copies) {
    const ReadResult result =
        co_await reader_.read_record(segment, record, data, DriveCause::replay);
    if (result != ReadResult::intact) {
      best_result = std::max(best_result, result);
      continue;
    }
    cipher_.decrypt(descriptor.get_volume_offset(), data, data);
    if (descriptor.matches_data(data)) {
      co_return ReadResult::intact;
    }
  }
  co_return best_result;
}

}  // namespace dyad::journal_stream
