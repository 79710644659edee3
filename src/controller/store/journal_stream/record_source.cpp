#include "controller/store/journal_stream/record_source.h"

#include "common/base/check.h"
#include "common/base/volume_scope.h"

namespace dyad::journal_stream {
namespace {

// Each sample costs a lookup in the cache's index.
constexpr Lsn sample_lsn_interval = 7;

// Returns the checksum of the encrypted data.
uint64_t encrypt_record(RecordSource& source, CachedRecord& record, GroupImage& image,
                        uint32_t payload_offset) {
  const uint32_t data_bytes = record.descriptor.get_payload_bytes();
  const MutableBytes part = image.get_payload_part(payload_offset);
  const bool is_split = part.size() < data_bytes;
  std::array<std::byte, page_bytes> buffer;
  const MutableBytes ciphertext = (is_split ? MutableBytes(buffer) : part).first(data_bytes);
  source.log.copy_uncommitted_data(record, [&](Bytes data) {
    source.cipher.encrypt(record.descriptor.get_volume_offset(), data, ciphertext);
  });
  if (is_split) {
    image.write_payload(payload_offset, ciphertext);
  }
  charge_work(page_copy_cost);
  return compute_store_checksum(ciphertext);
}

}  // namespace

void RecordSelection::take_records(std::deque<RecordSource*>& queue,
                                   const GroupCapacity& capacity) {
  for (bool has_room = true; has_room && !queue.empty();) {
    RecordSource& source = *queue.front();
    const size_t run_count = runs_.size();
    has_room = take_run(source, capacity);
    if (runs_.size() > run_count) {
      queue.pop_front();
      source.is_queued = source.submitted_lsn < source.queued_lsn;
      if (source.is_queued) {
        queue.push_back(&source);
      }
    }
  }
}

bool RecordSelection::take_run(RecordSource& source, const GroupCapacity& capacity) {
  const auto has_room = [&](uint32_t added_listing_bytes, uint32_t added_data_bytes) {
    return listing_bytes_ + added_listing_bytes <= capacity.listing_bytes &&
           get_payload_bytes() + added_listing_bytes + added_data_bytes <= capacity.payload_bytes &&
           page_count_ + added_data_bytes / page_bytes <= capacity.page_count;
  };
  const auto find_next_record = [&] {
    return source.submitted_lsn < source.queued_lsn ? source.submitted.get_next() : nullptr;
  };
  CachedRecord* record = find_next_record();
  if (!has_room(sizeof(RunHeader) + sizeof(StoredRecord),
                record != nullptr ? record->descriptor.get_payload_bytes() : 0)) {
    return false;
  }
  source.submitted_epoch = record != nullptr ? record->descriptor.epoch : source.submitted_epoch;
  source.has_recent_run = true;
  listing_bytes_ += sizeof(RunHeader);
  runs_.push_back({&source,
                   {.volume_id = source.log.get_volume_id(),
                    .epoch = source.submitted_epoch,
                    .first_lsn = source.submitted_lsn + 1,
                    .commit_lsn = source.log.get_commit_lsn()}});
  for (; record != nullptr && record->descriptor.epoch == source.submitted_epoch;
       record = find_next_record()) {
    if (!has_room(sizeof(StoredRecord), record->descriptor.get_payload_bytes())) {
      return false;
    }
    CHECK_EQ(record->descriptor.lsn, source.submitted_lsn + 1);
    add_record(*record);
    ++source.submitted_lsn;
    source.submitted.advance();
  }
  return true;
}

void RecordSelection::add_record(CachedRecord& record) {
  const uint32_t data_bytes = record.descriptor.get_payload_bytes();
  records_.push_back(&record);
  ++runs_.back().header.record_count;
  listing_bytes_ += sizeof(StoredRecord);
  data_bytes_ += data_bytes;
  if (data_bytes == page_bytes) {
    ++page_count_;
  } else if (data_bytes > 0) {
    last_header_fragment_index_ = header_row_.allocate_data(data_bytes).fragment_index;
  }
}

void RecordSelection::clear() {
  runs_.clear();
  records_.clear();
  listing_bytes_ = 0;
  data_bytes_ = 0;
  page_count_ = 0;
  header_row_ = {};
  last_header_fragment_index_ = 0;
}

void RecordSelection::sample_records(AdoptionPolicy& policy) const {
  auto next_record = records_.begin();
  for (const auto& [source, header] : runs_) {
    for (uint32_t index = 0; index < header.record_count; ++index) {
      const RecordDescriptor& descriptor = (*next_record++)->descriptor;
      if (descriptor.lsn % sample_lsn_interval == 0) {
        policy.add_sample(descriptor.get_payload_bytes() == page_bytes &&
                          source->log.find_latest_records(descriptor.page_index)[0] == nullptr);
      }
    }
  }
}

ListedGroup RecordSelection::encode_records(GroupImage& image, AlignedPayload* aligned_payload) {
  ListedGroup group{.location = image.get_location(), .is_adoptable = aligned_payload != nullptr};
  group.listing.reserve(listing_bytes_);
  uint32_t packed_offset = listing_bytes_;
  auto next_record = records_.begin();
  for (const auto& [source, header] : runs_) {
    const VolumeScope scope(header.volume_id);
    append_struct(group.listing, header);
    for (uint32_t index = 0; index < header.record_count; ++index) {
      CachedRecord& record = **next_record++;
      StoredRecord stored = encode_descriptor(record.descriptor, source->cipher);
      if (const uint32_t data_bytes = stored.get_payload_bytes(); data_bytes > 0) {
        stored.payload_offset = aligned_payload != nullptr
                                    ? aligned_payload->allocate_data(data_bytes)
                                    : std::exchange(packed_offset, packed_offset + data_bytes);
        stored.checksum = encrypt_record(*source, record, image, stored.payload_offset);
        // The checksum would hide a corruption in the cache. A replay also checks the plaintext.
        group.is_adoptable &= record.data_state == DataState::present;
      }
      if (aligned_payload != nullptr && stored.get_payload_bytes() == page_bytes) {
        aligned_payload->list_page({source->get_key(record.descriptor), stored.checksum});
      }
      append_struct(group.listing, stored);
    }
  }
  return group;
}

}  // namespace dyad::journal_stream
