// The drive commands of one partition of format level 4, on one shard's two connections.
#pragma once

#include "common/base/fast_random.h"
#include "common/base/index_table.h"
#include "common/format/reservation_ids.h"
#include "enclosure/client/drive_client.h"

namespace dyad {

// The rates are those of all partitions together. The defaults are the reference load while solo.
struct LoadOptions {
  uint32_t partition_count = 12;
  uint32_t groups_per_second = 3000;
  uint32_t group_fragment_count = 8;
  uint32_t fragment_kib = 20;
  uint32_t stripes_per_second = 100;
  uint32_t reads_per_second = 40'000;
  uint32_t checkpoints_per_second = 40;
  // The journal and destage each reuse their segments after this many. 0 means never.
  uint32_t reused_segment_count = 0;
};

enum RequestKind : uint8_t { journal_group, destage_stripe, page_read, checkpoint, kind_count };
constexpr std::array request_names{"journal group", "destage stripe", "read", "checkpoint"};

struct RequestResults {
  std::vector<Duration> waits;  // From the scheduled start.
  uint64_t command_count = 0;
  uint64_t byte_count = 0;
};

class PartitionLoad final : private DriveCompletionHandler {
 public:
  static constexpr uint64_t extent_bytes = 16 * gib;

  // It first writes the pages that it will read.
  PartitionLoad(Reactor& reactor, const EnclosureAccess& access, const LoadOptions& options,
                uint32_t partition_index);

  // Call it on the reactor, once is_idle(). Requests are scheduled until `end_time`.
  void start_load(TimePoint end_time);
  // It is thread-safe.
  bool is_idle() const { return is_idle_; }
  const RequestResults& get_results(RequestKind kind) const { return sources_[kind].results; }

 private:
  struct Source {
    uint32_t requests_per_second = 0;
    uint32_t max_pending_count = 0;
    uint32_t pending_count = 0;
    TimePoint next_time = TimePoint::max();
    uint64_t segment_index = 0;
    std::array<uint64_t, drive_count / 2> column_bytes{};
    RequestResults results;
  };
  struct Request {
    RequestKind kind = journal_group;
    TimePoint scheduled_time;
    uint32_t pending_count = 0;
    bool needs_marker = false;
  };

  void prefill_pages();
  void start_due_requests();
  uint32_t add_request(RequestKind kind, TimePoint scheduled_time);
  void send_commands(uint32_t request_index);
  void append_stripe(uint32_t request_index, uint32_t fragment_count, uint64_t fragment_bytes);
  void write_range(uint32_t request_index, const DriveRange& range);
  DriveCommand add_command(uint32_t request_index, uint64_t byte_count);
  Duration draw_interval(RequestKind kind);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  Reactor& reactor_;
  const LoadOptions options_;
  const uint32_t partition_index_;
  FastRandom random_;
  std::vector<uint64_t> random_words_;
  std::array<Source, kind_count> sources_;
  IndexTable<Request> requests_;
  uint64_t marker_ = 0;
  TimePoint end_time_ = TimePoint::min();
  std::atomic<bool> is_idle_ = false;
  std::unique_ptr<Timer> timer_;
  DriveClient foreground_;
  DriveClient background_;
};

}  // namespace dyad
