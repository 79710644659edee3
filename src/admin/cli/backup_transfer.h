// What `dyad snapshot diff`, `export` and `import` share.
#pragma once

#include <deque>
#include <future>

#include "admin/cli/array_session.h"

namespace dyad::cli {

void add_diff_command(const Command& parent);
void add_export_command(const Command& parent);
void add_import_command(const Command& parent);

// Requests for volume data, which continue through a failure of either controller.
class DataClient {
 public:
  // `owner` is "a" or "b".
  explicit DataClient(const ArraySession& session, const Json& owner = "a")
      : client_(session.client), slot_(owner == "a" ? Slot::a : Slot::b) {}

  // Any thread may call it.
  StatusOr<std::string> send_request(const std::string& method, const std::string& path,
                                     std::string_view body = {});

 private:
  const api::Client client_;
  std::atomic<Slot> slot_;
};

struct SnapshotSelection {
  std::string volume_name;
  std::string snapshot_name;
  std::string base_name;  // Empty: all of the snapshot's data.
  std::string stream_id;  // If it is set, requests fail unless the snapshots are still the same.

  // Returns the path and the query of a request to `action`.
  std::string format_path(std::string_view action, uint64_t offset_bytes) const;
};

// `text` is "VOLUME@SNAPSHOT".
StatusOr<SnapshotSelection> parse_snapshot_selection(const std::string& text);

struct ChangedRange {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  bool has_data = false;
};

// Visits the ranges in ascending order. Adjacent ones may have the same kind.
Status visit_changes(DataClient& client, const SnapshotSelection& selection,
                     absl::FunctionRef<Status(const ChangedRange&)> visit);

// Runs chunks in parallel, since one TLS connection is too slow, and consumes them in order.
class ChunkPipeline {
 public:
  using Result = StatusOr<std::string>;

  explicit ChunkPipeline(std::function<Status(const std::string&)> consume)
      : consume_(std::move(consume)) {}

  Status start_chunk(std::function<Result()> transfer);
  Status finish_chunks() { return consume_chunks(0); }

 private:
  Status consume_chunks(size_t remaining_count);

  std::function<Status(const std::string&)> consume_;
  std::deque<std::future<Result>> chunks_;
};

// Prints to standard error, since standard output may have the stream.
class TransferProgress {
 public:
  TransferProgress(const ArraySession& session, uint64_t size_bytes)
      : is_silent_(session.json_output), size_bytes_(size_bytes) {}

  // `end_offset` is the position in the volume.
  void add_record(uint64_t data_bytes, uint64_t end_offset);
  uint64_t get_data_bytes() const { return data_bytes_; }
  // Returns text such as "1.5 GiB of data in 2.1 s (767 MB/s)".
  std::string format_total() const;

 private:
  const bool is_silent_;
  const uint64_t size_bytes_;
  const TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint print_time_ = start_time_;
  uint64_t data_bytes_ = 0;
};

}  // namespace dyad::cli
