#include "controller/management/api/volume_access.h"

#include "common/config/snapshot_rules.h"
#include "controller/frontend/common/resubmission.h"

namespace dyad::api {
namespace {

constexpr uint64_t max_request_data_bytes = 512 * kib;
constexpr uint64_t max_request_zero_bytes = tib;
// One handler's requests in flight.
constexpr size_t max_active_request_count = 32;
constexpr uint64_t max_active_data_bytes = 2 * mib;
constexpr Duration reply_allowance = 1s;

// Returns nullopt if the request can be submitted again.
std::optional<Status> translate_io_status(const IoRequest& request) {
  switch (request.status) {
    case IoStatus::ok:
      return Status();
    case IoStatus::media_error:
      return make_error(StatusCode::kFailedPrecondition,
                        "the {} bytes at offset_bytes={} include a lost block",
                        request.length_bytes, request.offset_bytes);
    case IoStatus::no_space:
      return make_error(StatusCode::kResourceExhausted, "the pool is full");
    case IoStatus::no_such_volume:
    case IoStatus::no_such_version:
    case IoStatus::revoked:
    case IoStatus::path_unavailable:
      return make_error(
          StatusCode::kUnavailable,
          "this controller cannot reach the volume, or its configuration has changed");
    default:
      return std::nullopt;
  }
}

// The requests of one call of run_operations. It lives on the volume's reactor, and destroys
// itself.
class OperationBatch {
 public:
  struct Work {
    VolumePort port;
    IoRequest prototype;
    std::vector<VolumeOperation> operations;
    std::shared_ptr<const void> buffer;
    TimePoint deadline;
  };

  static void start(Work work, Callback<void(Status)> on_done) {
    auto batch = std::make_unique<OperationBatch>(std::move(work), std::move(on_done));
    OperationBatch& started = *batch;
    started.self_ = std::move(batch);
    started.continue_requests();
  }

  OperationBatch(Work work, Callback<void(Status)> on_done)
      : work_(std::move(work)), on_done_(std::move(on_done)) {
    for (BatchRequest& request : requests_) {
      free_requests_.push_back(&request);
    }
  }

 private:
  struct BatchRequest : IoRequest {
    OperationBatch* batch = nullptr;
  };

  static uint64_t get_data_bytes(const IoRequest& request) {
    return request.data != nullptr ? request.length_bytes : 0;
  }

  void continue_requests() {
    while (status_.ok() && next_index_ < work_.operations.size() && !free_requests_.empty() &&
           active_data_bytes_ < max_active_data_bytes) {
      start_request(work_.operations[next_index_]);
      next_index_ += work_.operations[next_index_].length_bytes == 0 ? 1 : 0;
    }
    if (free_requests_.size() == requests_.size()) {
      const std::unique_ptr<OperationBatch> self = std::move(self_);
      on_done_(std::move(status_));
    }
  }

  // Removes the request's part from the front of `operation`.
  void start_request(VolumeOperation& operation) {
    BatchRequest& request = *free_requests_.back() = {work_.prototype, this};
    free_requests_.pop_back();
    request.operation = operation.operation;
    request.offset_bytes = operation.offset_bytes;
    request.length_bytes =
        std::min(operation.length_bytes,
                 operation.data != nullptr ? max_request_data_bytes : max_request_zero_bytes);
    request.data = operation.data;
    request.deadline = &deadline_;
    request.origin = work_.port.reactor;
    request.start_time = request.origin->get_time();
    request.on_complete = [](IoRequest& completed) {
      auto& own_request = static_cast<BatchRequest&>(completed);
      own_request.batch->handle_completion(own_request);
    };
    operation.offset_bytes += request.length_bytes;
    operation.length_bytes -= request.length_bytes;
    operation.data += get_data_bytes(request);
    active_data_bytes_ += get_data_bytes(request);
    work_.port.volumes->submit(request);
  }

  void handle_completion(BatchRequest& request) {
    const std::optional<Status> status = translate_io_status(request);
    const TimePoint now = request.origin->get_time();
    if (!status && status_.ok() && now < work_.deadline) {
      delayed_requests_.add_request(request, now);
      return;
    }
    status_.Update(status.value_or(make_error(
        StatusCode::kUnavailable, "the volume is busy or offline, or {}", destage_wait_message)));
    active_data_bytes_ -= get_data_bytes(request);
    free_requests_.push_back(&request);
    continue_requests();
  }

  Work work_;
  Callback<void(Status)> on_done_;
  std::unique_ptr<OperationBatch> self_;
  const std::atomic<TimePoint> deadline_{work_.deadline};
  std::array<BatchRequest, max_active_request_count> requests_;
  std::vector<BatchRequest*> free_requests_;
  size_t next_index_ = 0;
  uint64_t active_data_bytes_ = 0;
  Status status_;
  ResubmissionQueue delayed_requests_{*work_.port.reactor, [this](IoRequest& request) {
                                        request.prior_wait =
                                            request.origin->get_time() - request.start_time;
                                        work_.port.volumes->submit(request);
                                      }};
};

}  // namespace

StatusOr<VolumeAccess> VolumeAccess::open(RequestContext& context, const ArrayView& view,
                                          VolumeId volume_id) {
  using Result = StatusOr<VolumePort>;
  ASSIGN_OR_RETURN(const VolumePort port,
                   context.call_control_plane<Result>(
                       [volume_id](ControlPlane& control_plane, Callback<void(Result)> on_done) {
                         on_done(control_plane.get_volume_port(volume_id));
                       }));
  if (port.volumes == nullptr) {
    return absl::UnavailableError("the controller is booting");
  }
  const Request& request = context.get_request();
  bool has_permit = false;
  request.run_without_permit([&] {
    has_permit = context.get_services().chunk_permits.try_acquire_until(request.get_deadline() -
                                                                        2 * reply_allowance);
  });
  if (!has_permit) {
    return absl::UnavailableError("the controller has too many exports and imports");
  }
  return VolumeAccess(context, port, volume_id, view.generation);
}

Status VolumeAccess::run_operations(std::vector<VolumeOperation> operations,
                                    const VersionQuery& query, std::shared_ptr<const void> buffer) {
  const Request& request = context_->get_request();
  const TimePoint deadline = request.get_deadline();
  OperationBatch::Work work{.port = port_,
                            .operations = std::move(operations),
                            .buffer = std::move(buffer),
                            .deadline = deadline - reply_allowance};
  work.prototype.volume_id = volume_id_;
  work.prototype.query = query;
  work.prototype.access_generation = generation_;
  Status status;
  request.run_without_permit([&] {
    status = context_->get_services().bridge.run_operation<Status>(
        *port_.reactor, deadline, [work = std::move(work)](Callback<void(Status)> on_done) mutable {
          OperationBatch::start(std::move(work), std::move(on_done));
        });
  });
  return status;
}

StatusOr<std::shared_ptr<const RangeReport>> VolumeAccess::report_ranges(const VersionQuery& query,
                                                                         uint64_t offset_bytes) {
  auto report = std::make_shared<RangeReport>();
  RETURN_IF_ERROR(run_operations({{IoOperation::report_ranges, offset_bytes, range_report_bytes,
                                   reinterpret_cast<std::byte*>(report.get())}},
                                 query, report));
  return report;
}

}  // namespace dyad::api
