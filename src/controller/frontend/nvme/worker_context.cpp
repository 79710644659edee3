#include "controller/frontend/nvme/worker_context.h"

namespace dyad::nvme {
namespace {

// For the whole controller.
constexpr size_t capsule_budget_bytes = 32 * mib;
constexpr size_t limited_capsule_budget_bytes = 64 * mib;
constexpr size_t backlog_budget_bytes = 24 * mib;
constexpr size_t io_transfer_budget_bytes = 64 * mib;
constexpr size_t admin_transfer_budget_bytes = 8 * mib;
constexpr size_t retained_buffer_bytes = 16 * mib;
// For each worker.
constexpr size_t scratch_limit_bytes = 12 * mib;

MemoryLimits compute_limits(size_t budget_bytes, const FrontEndOptions& options) {
  return divide_budget(budget_bytes, options.io_reactors.size(),
                       admin_capsule_data_bytes + request_overhead_bytes);
}

// A pause also delays the connection's other volumes, so one connection may use half of the budget.
MemoryLimits compute_limited_capsule_limits(const FrontEndOptions& options) {
  MemoryLimits limits = compute_limits(limited_capsule_budget_bytes, options);
  limits.connection_bytes = limits.host_bytes = limits.total_bytes / 2;
  return limits;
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
      admin_transfer_budget(compute_limits(admin_transfer_budget_bytes, options)),
      limited_capsule_budget(compute_limited_capsule_limits(options)),
      limited_transfer_budget(compute_limits(io_transfer_budget_bytes, options)) {}

bool WorkerContext::try_acquire_scratch(Request& request, size_t byte_count) {
  const size_t charge_bytes = get_scratch_charge(request, byte_count);
  if (charge_bytes > 0 && scratch_bytes_ >= scratch_limit_bytes) {
    return false;
  }
  scratch_bytes_ += charge_bytes;
  request.scratch = buffers.acquire(byte_count);
  return true;
}

}  // namespace dyad::nvme
