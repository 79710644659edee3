// The volumes' side of the writer: which of their records go into the next group.
#pragma once

#include <deque>

#include "controller/datapath/cache/log_cursor.h"
#include "controller/store/journal_stream/listing.h"

namespace dyad::journal_stream {

// One volume's position in the stream.
struct RecordSource {
  RecordSource(VolumeLog& volume_log, FamilyCipher& family_cipher, Callback<void()> on_change)
      : log(volume_log),
        cipher(family_cipher),
        on_progress(std::move(on_change)),
        submitted(log, log.get_commit_lsn()) {}

  VolumeLog& log;
  FamilyCipher& cipher;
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

// The runs that one group takes from the sources.
class RecordSelection {
 public:
  struct Run {
    RecordSource* source = nullptr;  // Null once it has been removed.
    RunHeader header;
  };

  // Takes from each source in turn what fits the limits, and queues it again if it has more. A
  // source with no record to submit gets an empty run. `capacity_bytes` fits a page's record.
  void take_records(std::deque<RecordSource*>& queue, uint32_t capacity_bytes,
                    uint32_t max_listing_bytes);
  void clear();

  std::vector<Run>& get_runs() { return runs_; }
  uint32_t get_record_count() const { return records_.size(); }
  uint32_t get_payload_bytes() const { return listing_bytes_ + data_bytes_; }
  // Encrypts the data into the image's payload, and returns the listing for its beginning. Call it
  // in the same callback as take_records.
  std::string encode_records(GroupImage& image);

 private:
  // Returns false if the group is full.
  bool take_run(RecordSource& source, uint32_t capacity_bytes, uint32_t max_listing_bytes);

  std::vector<Run> runs_;
  std::vector<CachedRecord*> records_;
  uint32_t listing_bytes_ = 0;
  uint32_t data_bytes_ = 0;
};

}  // namespace dyad::journal_stream
