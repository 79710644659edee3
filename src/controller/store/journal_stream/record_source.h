// The volumes' side of the writer: which of their records go into the next group.
#pragma once

#include <deque>

#include "controller/datapath/cache/log_cursor.h"
#include "controller/store/journal_stream/adoption_policy.h"
#include "controller/store/journal_stream/listing.h"
#include "controller/store/journal_stream/record_key.h"

namespace dyad::journal_stream {

// One volume's position in the stream.
struct RecordSource {
  RecordSource(VolumeLog& volume_log, FamilyCipher& family_cipher, RecordKeyFunction key_function,
               Callback<void()> on_change)
      : log(volume_log),
        cipher(family_cipher),
        get_key(std::move(key_function)),
        on_progress(std::move(on_change)),
        submitted(log, log.get_commit_lsn()) {}

  VolumeLog& log;
  FamilyCipher& cipher;
  const RecordKeyFunction get_key;
  Callback<void()> on_progress;
  LogCursor submitted;
  // durable_lsn <= submitted_lsn <= queued_lsn <= the log's last_lsn.
  Lsn durable_lsn = log.get_commit_lsn();
  Lsn submitted_lsn = durable_lsn;
  Lsn queued_lsn = durable_lsn;
  Epoch submitted_epoch = 0;  // Of the last record submitted.
  // The commit_lsn in its last durable run. Damage to later records would look like a torn write.
  Lsn stated_commit_lsn = durable_lsn;
  bool has_recent_run = false;  // Since the last search for idle sources.
  bool is_queued = false;
};

struct GroupCapacity {
  uint32_t payload_bytes = 0;  // It fits a page's record.
  uint32_t listing_bytes = 0;
  uint32_t page_count = UINT32_MAX;  // Of records with a whole page of data. At least 1.
};

// The runs that one group takes from the sources.
class RecordSelection {
 public:
  struct Run {
    RecordSource* source = nullptr;  // Null once it has been removed.
    RunHeader header;
  };

  // Takes from each source in turn what fits the limits, and queues it again if it has more. A
  // source with no record to submit gets an empty run.
  void take_records(std::deque<RecordSource*>& queue, const GroupCapacity& capacity);
  void clear();

  std::vector<Run>& get_runs() { return runs_; }
  uint32_t get_record_count() const { return records_.size(); }
  uint32_t get_payload_bytes() const { return listing_bytes_ + data_bytes_; }
  uint32_t get_page_count() const { return page_count_; }
  // Returns whether the header row of an aligned group of `width` fits the other records' data.
  bool fits_header_row(uint32_t width) const { return last_header_fragment_index_ < width; }

  // Call these two in the same callback as take_records.
  void sample_records(AdoptionPolicy& policy) const;
  // Encrypts the data into the image's payload, and returns the listing for its beginning.
  // `aligned_payload` is null for a packed group.
  ListedGroup encode_records(GroupImage& image, AlignedPayload* aligned_payload);

 private:
  // Returns false if the group is full.
  bool take_run(RecordSource& source, const GroupCapacity& capacity);
  void add_record(CachedRecord& record);

  std::vector<Run> runs_;
  std::vector<CachedRecord*> records_;
  uint32_t listing_bytes_ = 0;
  uint32_t data_bytes_ = 0;
  uint32_t page_count_ = 0;
  HeaderRowCursor header_row_;
  uint32_t last_header_fragment_index_ = 0;
};

}  // namespace dyad::journal_stream
