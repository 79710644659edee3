// The interface between a host protocol's front end and the volume layer.
#pragma once

#include <array>
#include <atomic>

#include "base/ids.h"
#include "io/reactor.h"

namespace dyad {

// There is no flush: a write is durable when it completes. `zero` serves both deallocate and write
// zeroes, and covers at most 2^32 - 1 pages.
enum class IoOperation : uint8_t { read, write, zero };

enum class IoStatus : uint8_t {
  ok,
  busy,              // The host must retry, on any path and without limit.
  path_unavailable,  // This controller cannot reach the volume. The catalog says so, or soon will.
  proof_required,    // Not executed. Prove liveness for `challenge`, then submit it again.
  aborted,           // Not executed: the association ended or its keep-alive timer expired.
  no_such_volume,
  out_of_range,
  media_error,
};

// An instant on the clock of one boot of one controller.
struct ClockStamp {
  BootId boot_id = 0;  // 0: none.
  TimePoint time;
};

// For each slot, an instant after which the host is known to have still used the association. This
// is the defense against ghost writes: a host retries a command elsewhere only after it has
// abandoned the association, so no write ordered before that instant is a retry of one of its
// commands.
//
// A front end starts with its own controller's clock, read before it answers the host's login. To
// adopt a challenge, it begins a new round trip to the host after it receives the challenge, and
// stores the stamp once the host has answered.
using LivenessProof = std::array<ClockStamp, 2>;

struct LivenessChallenge {
  Slot slot = Slot::a;
  ClockStamp stamp;
};

// The front end owns a request, its buffer and `deadline`, and keeps them until on_complete runs.
// The volume layer uses the Job base in between.
struct IoRequest : Job {
  IoOperation operation = IoOperation::read;
  VolumeId volume_id = 0;
  uint64_t offset_bytes = 0;  // A multiple of sector_bytes.
  uint64_t length_bytes = 0;  // A positive multiple of sector_bytes.
  std::byte* data = nullptr;  // length_bytes to write or to fill. Unused by `zero`.

  HostId host_id = 0;
  AssociationId association_id = 0;
  // The association's keep-alive deadline, or TimePoint::min() once it has ended.
  const std::atomic<TimePoint>* deadline = nullptr;
  // False if the host offers no way to begin a round trip. It is then never challenged.
  bool can_prove_liveness = false;
  LivenessProof proof;

  // The reactor that submits the request. on_complete runs there, never inside submit.
  Reactor* origin = nullptr;
  void (*on_complete)(IoRequest& request) = nullptr;

  IoStatus status = IoStatus::ok;
  // Always set with proof_required. With `ok` it asks for a proof in the background, so that later
  // writes need not wait for one.
  LivenessChallenge challenge;

  // Private to the volume layer.
  struct Progress {
    void* shard = nullptr;
    IoRequest* previous = nullptr;
    IoRequest* next = nullptr;
    TimePoint arrival_time;
    TimePoint first_arrival_time;   // Of the attempt that this write repeats.
    uint64_t awaited_sequence = 0;  // A write's last LSN, or the probe that confirms a read.
    uint32_t issued_bytes = 0;
    uint32_t drive_command_count = 0;
    bool is_from_partner = false;
    bool has_drive_command = false;
    bool requires_record = false;
  } progress;
};

class VolumeService {
 public:
  virtual ~VolumeService() = default;
  // Call it on request.origin, which may be any reactor.
  virtual void submit(IoRequest& request) = 0;
};

}  // namespace dyad
