#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "common/io/event_loop.h"
#include "controller/frontend/nvme/target.h"
#include "unit/controller/frontend/nvme/manual_clock_reactor.h"

namespace dyad::nvme {

constexpr std::string_view array_nqn = "nqn.2026-01.test:array";
constexpr std::string_view first_host_nqn = "nqn.2026-01.test:host1";
constexpr std::string_view second_host_nqn = "nqn.2026-01.test:host2";
constexpr uint64_t test_volume_bytes = 16 * mib;
constexpr BootId test_boot_id = 77;

// Odd NSIDs are optimized and have 512-byte blocks. Even ones are non-optimized and have 4096-byte
// blocks. The first host sees all of them, and the second only NSID 2.
Catalog make_catalog(uint32_t volume_count);

class MemoryVolumes final : public VolumeService {
 public:
  // Sees each request first. It may set a failure status, or return false to keep the request.
  using Interceptor = std::function<bool(IoRequest&)>;

  void set_interceptor(Interceptor interceptor);
  void submit(IoRequest& request) override;

  size_t get_submit_count();
  void wait_for_submit_count(size_t count);
  std::vector<IoRequest*> get_kept_requests();
  // Replaces the interceptor, and executes the requests that it kept.
  void resume_requests(Interceptor next_interceptor = nullptr);

 private:
  void execute_request(IoRequest& request);

  std::mutex mutex_;
  std::condition_variable submitted_;
  Interceptor interceptor_;
  std::map<VolumeId, std::vector<std::byte>> contents_;
  std::vector<IoRequest*> kept_requests_;
  size_t submit_count_ = 0;
};

// A target with two I/O threads and two loopback ports, whose clock moves only when told.
class TestTarget {
 public:
  explicit TestTarget(Slot slot = Slot::a, uint32_t transfer_limit_bytes = max_transfer_bytes);
  ~TestTarget() { loops_->stop(); }

  uint16_t get_port(size_t port_index = 0) const { return reactors_[0]->bound_ports[port_index]; }
  void apply_catalog();
  std::vector<HostPath> list_host_paths();
  // Of the I/O queue that connected last.
  std::shared_ptr<ConnectionPlacement> get_last_placement();

  // Moves the clock as a stall of the process does: input can be handled before any timer.
  void skip_time(Duration duration) { time_ = time_.load() + duration; }
  void advance_time(Duration duration);
  // Returns once work that is already posted has made four hops between reactors.
  void flush_reactors();

  Catalog catalog = make_catalog(2);
  MemoryVolumes volumes;

 private:
  void run_on_reactor(size_t index, const std::function<void()>& function);

  std::atomic<TimePoint> time_{TimePoint(1s)};
  std::unique_ptr<EventLoopGroup> loops_;
  std::vector<std::unique_ptr<ManualClockReactor>> reactors_;  // The control reactor is first.
  std::shared_ptr<ConnectionPlacement> last_placement_;
  std::unique_ptr<FrontEnd> target_;
};

}  // namespace dyad::nvme
