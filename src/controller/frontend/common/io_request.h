// The interface between a host protocol's front end and the volume layer.
#pragma once

#include <array>
#include <atomic>

#include "common/base/ids.h"
#include "common/io/reactor.h"

namespace dyad {

class LatencyWindow;

// There is no flush: a write is durable when it completes. `zero` serves both deallocate and write
// zeroes, and covers at most 2^32 - 1 pages.
enum class IoOperation : uint8_t {
  read,
  write,
  zero,
  // The rest need format level 2.
  // Atomic. The range lies within one page. `data` has the expected contents, then the new ones.
  compare_and_write,
  // `data` has a ReservationCommand, at any alignment. The range is 0 to its size.
  change_reservations,
  // Fills `data` for decode_host_reservations. The range is 0 to max_encoded_reservations_bytes.
  report_reservations,
  // The rest need format level 4, and use IoRequest::query.
  // As `read`, but of a snapshot of the volume. Host reservations do not apply.
  read_version,
  // Fills `data` with a RangeReport from offset_bytes on. length_bytes is range_report_bytes.
  report_ranges,
  max = report_ranges,
};

enum class IoStatus : uint8_t {
  ok,
  busy,  // It may have taken effect. The host must retry, on any path and without limit.
  path_unavailable,  // This controller cannot reach the volume. The catalog says so, or soon will.
  proof_required,    // Not executed. Prove liveness for `challenge`, then submit it again.
  aborted,           // Not executed: it waited too long, or its association's deadline passed.
  no_such_volume,
  out_of_range,
  media_error,
  // The rest occur only at format level 2, and mean that nothing was changed.
  miscompare,
  reservation_conflict,  // Any operation but report_reservations may get it.
  // See ReservationOutcome for these three.
  invalid_reservation_parameter,
  wrong_release_type,
  too_many_registrations,
  unsupported,  // A rollback is removing the operation's feature.
  // Not executed: a preempt, a reset or an unmap followed the command's arrival. Only the host may
  // repeat it.
  revoked,
  // At format level 4: the pool has no space for the write. A part of it may have taken effect.
  no_space,
  no_such_version,  // The snapshot of IoRequest::query has been deleted.
  max = no_such_version,
};

// Returns whether the command fails with this status, whatever effect it has had.
constexpr bool is_storage_error(IoStatus status) {
  return status == IoStatus::media_error || status == IoStatus::no_space;
}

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

// It is also the payload of a forwarded request.
struct VersionQuery {
  uint32_t version_id = 0;  // Of a snapshot. In a report, 0 stands for the volume itself.
  // A report lists the changes since this snapshot, or with 0 the mapped ranges.
  uint32_t base_version_id = 0;
  uint64_t end_offset_bytes = 0;  // A report ends here at the latest.
};

// A request with this value is never revoked.
constexpr uint64_t unknown_access_generation = UINT64_MAX;

// The front end owns a request and what it points to, and keeps them until on_complete runs.
// The volume layer uses the Job base in between.
struct IoRequest : Job {
  IoOperation operation = IoOperation::read;
  VolumeId volume_id = 0;
  uint64_t offset_bytes = 0;  // A multiple of sector_bytes.
  uint64_t length_bytes = 0;  // A positive multiple of sector_bytes.
  std::byte* data = nullptr;  // length_bytes to write or to fill. Unused by `zero`.
  VersionQuery query;

  HostId host_id = 0;
  uint64_t initiator_port_id = 0;  // See InitiatorId.
  AssociationId association_id = 0;
  // CatalogSource::get_access_generation() at the arrival of the command's header. It stays the
  // same for every request and retry of that command.
  uint64_t access_generation = unknown_access_generation;
  // The association's keep-alive deadline, or TimePoint::min() once it has ended.
  const std::atomic<TimePoint>* deadline = nullptr;
  LivenessProof proof;

  // The reactor that submits the request. on_complete runs there, never inside submit.
  Reactor* origin = nullptr;
  void (*on_complete)(IoRequest& request) = nullptr;

  // When the command and all its data had arrived. If it is not set, latency counts from submit.
  TimePoint start_time;
  // How long the command had waited for memory and data by then. It shortens the hold.
  Duration transfer_wait{};
  // If false, only RepeatedWriteGuard challenges it, and the answer is a retry by its host.
  bool can_prove_liveness = false;
  // The host's I/O timeout is long, and it may not retry without limit.
  bool allows_long_hold = false;
  // If the mirror session ends while it is forwarded, it waits until its outcome is known.
  bool awaits_outcome = false;
  // Whether the host can retry only on this controller, so that a write that has started waits out
  // an outage. It can change while the request waits. Null means false.
  const std::atomic<bool>* has_no_other_path = nullptr;
  // The time since its first submission, here or at the partner. 0 if that is not known.
  Duration prior_wait{};

  IoStatus status = IoStatus::ok;
  uint32_t miscompare_offset = 0;  // With `miscompare`: the index of the first byte that differs.
  // With `aborted`, for a write with awaits_outcome: this prefix has taken effect after all. The
  // front end must reset it, and may submit only the rest again.
  uint32_t written_prefix_bytes = 0;
  // Always set with proof_required. With `ok` it asks for a proof in the background, so that later
  // writes need not wait for one.
  LivenessChallenge challenge;

  // Private to telemetry::IoMeter.
  struct Metering {
    void* meter = nullptr;
    void (*on_complete)(IoRequest& request) = nullptr;
    TimePoint start_time;
  } metering;

  // Private to the volume layer.
  struct Progress {
    void* shard = nullptr;
    IoRequest* previous = nullptr;
    IoRequest* next = nullptr;
    TimePoint arrival_time;
    TimePoint first_arrival_time;     // Of the attempt that this write repeats.
    uint64_t awaited_sequence = 0;    // A write's last LSN, or the probe that confirms a read.
    LatencyWindow* window = nullptr;  // The one that it occupies since admission_time.
    uint32_t window_start_bytes = 0;
    TimePoint admission_time;
    uint32_t issued_bytes = 0;
    uint32_t drive_command_count = 0;
    uint8_t class_index = 0;  // A RequestClass.
    bool is_from_partner = false;
    bool has_drive_command = false;
    bool requires_record = false;
    bool is_partly_written = false;  // Any failure then becomes `busy`.
  } progress;
};

constexpr bool is_reservation_operation(IoOperation operation) {
  return operation == IoOperation::change_reservations ||
         operation == IoOperation::report_reservations;
}
constexpr bool uses_version_query(IoOperation operation) {
  return operation >= IoOperation::read_version;
}
// Returns whether the operation fills IoRequest::data, and changes nothing.
constexpr bool is_read_operation(IoOperation operation) {
  return operation == IoOperation::read || operation >= IoOperation::report_reservations;
}

// Return how many bytes of IoRequest::data an operation takes, and how many it fills.
constexpr uint64_t get_input_bytes(IoOperation operation, uint64_t length_bytes) {
  if (operation == IoOperation::write || operation == IoOperation::change_reservations) {
    return length_bytes;
  }
  return operation == IoOperation::compare_and_write ? 2 * length_bytes : 0;
}
constexpr uint64_t get_output_bytes(IoOperation operation, uint64_t length_bytes) {
  return is_read_operation(operation) ? length_bytes : 0;
}

class VolumeService {
 public:
  virtual ~VolumeService() = default;
  // Call it on request.origin, which may be any reactor.
  virtual void submit(IoRequest& request) = 0;
};

}  // namespace dyad
