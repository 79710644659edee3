#include "nvme/worker_context.h"

#include "base/log.h"

namespace dyad::nvme {
namespace {

// For the whole controller.
constexpr size_t capsule_budget_bytes = 32 * mib;
constexpr size_t backlog_budget_bytes = 24 * mib;
constexpr size_t io_transfer_budget_bytes = 64 * mib;
constexpr size_t admin_transfer_budget_bytes = 8 * mib;
constexpr size_t retained_buffer_bytes = 16 * mib;
// With more workers than this, a worker's share stays the same and the total grows.
constexpr size_t max_budget_share_count = 8;

constexpr uint32_t max_log_lines_per_second = 20;

MemoryLimits compute_limits(size_t budget_bytes, const FrontEndOptions& options) {
  const size_t total_bytes =
      budget_bytes / std::min(options.io_reactors.size(), max_budget_share_count);
  return {.connection_bytes = total_bytes / 8,
          .host_bytes = total_bytes / 4,
          .total_bytes = total_bytes,
          .guaranteed_bytes = admin_capsule_data_bytes + request_overhead_bytes};
}

}  // namespace

WorkerContext::WorkerContext(const FrontEndOptions& target_options, Router& target_router,
                             size_t index)
    : options(target_options),
      router(target_router),
      worker_index(index),
      reactor(*options.io_reactors[index]),
      buffers(retained_buffer_bytes / options.io_reactors.size()),
      capsule_budget(compute_limits(capsule_budget_bytes, options)),
      backlog_budget(compute_limits(backlog_budget_bytes, options)),
      io_transfer_budget(compute_limits(io_transfer_budget_bytes, options)),
      admin_transfer_budget(compute_limits(admin_transfer_budget_bytes, options)) {}

Request& WorkerContext::acquire_request() {
  if (free_requests_.empty()) {
    return requests_.emplace_back();
  }
  Request& request = *free_requests_.back();
  free_requests_.pop_back();
  return request;
}

void WorkerContext::release_request(Request& request) {
  request.buffer.reset();
  free_requests_.push_back(&request);
}

void WorkerContext::log_host_error(std::string_view source, std::string_view message) {
  const TimePoint now = reactor.get_time();
  if (now >= log_window_end_) {
    log_window_end_ = now + 1s;
    log_window_line_count_ = 0;
  }
  ++log_window_line_count_;
  if (log_window_line_count_ <= max_log_lines_per_second) {
    log_warning("nvme: {}: {}", source, message);
  } else if (log_window_line_count_ == max_log_lines_per_second + 1) {
    log_warning("nvme: suppressing host errors beyond {} per second", max_log_lines_per_second);
  }
}

}  // namespace dyad::nvme
