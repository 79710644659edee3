// A host: the production multipath initiator, and the history of its requests.
#pragma once

#include <list>

#include "lab/history/sector_data.h"
#include "lab/initiator/initiator.h"
#include "sim/array/write_backlog.h"

namespace dyad::sim {

// The result of a read that failed as HostNode::may_fail_read allows.
constexpr history::WriteId lost_contents = history::min_write_id - 1;

struct CommandTimes {
  Duration issue_time;
  Duration send_time;  // Until then it waited in its host's queue. It may still be there.
};

// A clone or a restored volume has a history of its own, and sectors that its origin has written.
struct VolumeKeys {
  history::VolumeIdentity identity;
  uint64_t sector_key = 0;
};

class HostNode {
 public:
  // The argument is the ID of a write, or the contents of a read's first sector.
  using OnComplete = Callback<void(history::WriteId)>;

  HostNode(Network& network, WriteBacklog& backlog, const host::InitiatorOptions& options);

  // A host error fails the run.
  void submit_io(const HostIo& io, OnComplete on_complete);
  void visit_outstanding_io(
      absl::FunctionRef<void(const HostIo&, const CommandTimes&)> visitor) const;
  // A long request is a series of commands. This makes its wait count from its current command.
  // It also notes which commands have not been sent since `failure_time`.
  void update_waits(Duration failure_time);
  // Returns whether this host has completed a command on the volume of `io` since `time`. If `io`
  // is a write, only writes count. If it has since waited in its host's queue, any command counts.
  bool has_been_served_since(const HostIo& io, Duration send_time, Duration time) const;
  bool is_idle() const { return requests_.empty(); }

  Machine& get_machine() { return machine_; }
  const host::Initiator& get_initiator() const { return initiator_; }
  const history::MemoryHistory& get_history() const { return history_; }
  // Of the read whose OnComplete is running.
  const std::vector<history::SectorRun>& get_last_contents() const { return last_contents_; }
  VolumeKeys get_keys(VolumeId volume_id) const;
  // The volume must have no outstanding request.
  void set_keys(VolumeId volume_id, const VolumeKeys& keys) { volume_keys_[volume_id] = keys; }

  // If set, returns whether a read may fail with a media error.
  Callback<bool(const HostIo&)> may_fail_read;
  // Lets a write fail with Capacity Exceeded. Its result is then lost_contents. It may have an
  // effect only if it has several blocks or attempts, and the history then has it as an error.
  bool accepts_full_pool = false;
  uint64_t refused_write_count = 0;

 private:
  struct OutstandingRequest : host::Request {
    HostNode* node = nullptr;
    HostIo io;
    history::WriteId write_id = history::zero_contents;
    Duration issue_time{};
    std::optional<Duration> advance_time;
    Duration last_unsent_time{};
    Duration last_attempt_time{};
    uint32_t polled_attempt_count = 0;
    uint32_t observed_bytes = 0;
    uint32_t observed_attempt_count = 0;
    std::vector<std::byte> buffer;
    OnComplete callback;
  };

  history::SectorAddress get_first_sector(const HostIo& io) const;
  void record_progress(OutstandingRequest& request);
  void complete_request(OutstandingRequest& request);
  void finish_request(OutstandingRequest& request, history::WriteId result);

  Simulation& simulation_;
  WriteBacklog& backlog_;
  Machine& machine_;
  history::WriteId next_write_id_;
  history::MemoryHistory history_;
  std::map<VolumeId, VolumeKeys> volume_keys_;
  std::vector<history::SectorRun> last_contents_;
  std::list<OutstandingRequest> requests_;
  std::map<VolumeId, Duration> last_completion_times_;
  std::map<VolumeId, Duration> last_write_times_;
  Process process_;
  host::Initiator& initiator_;
};

// Returns text such as "write volume=1 sectors=8+16".
std::string describe_io(const HostIo& io);

}  // namespace dyad::sim
