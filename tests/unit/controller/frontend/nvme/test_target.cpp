#include "unit/controller/frontend/nvme/test_target.h"

#include <future>

#include "common/base/check.h"
#include "controller/frontend/common/stall_gate.h"
#include "support/current_catalog_source.h"

namespace dyad::nvme {

Catalog make_catalog(uint32_t volume_count) {
  Catalog catalog{.nqn = std::string(array_nqn), .array_uuid = {1, 2, 3}};
  catalog.nvme_portals[0] = {{"127.0.0.1", 4420}, {"127.0.0.1", 4421}};
  catalog.nvme_portals[1] = {{"127.0.0.2", 4420}, {"::1", 4421}};
  catalog.hosts = {{.id = 1, .nqn = std::string(first_host_nqn)},
                   {.id = 2, .nqn = std::string(second_host_nqn), .nsids = {2}}};
  for (uint32_t nsid = 1; nsid <= volume_count; ++nsid) {
    const bool is_odd = nsid % 2 == 1;
    catalog.volumes.push_back(
        {.id = 100 + nsid,
         .nsid = nsid,
         .uuid = {9, static_cast<uint8_t>(nsid >> 8), static_cast<uint8_t>(nsid)},
         .size_bytes = test_volume_bytes,
         .block_bytes = is_odd ? sector_bytes : page_bytes,
         .path_state = is_odd ? PathState::optimized : PathState::non_optimized});
    catalog.hosts[0].nsids.push_back(nsid);
  }
  return catalog;
}

void MemoryVolumes::set_interceptor(Interceptor interceptor) {
  const std::lock_guard lock(mutex_);
  interceptor_ = std::move(interceptor);
}

void MemoryVolumes::submit(IoRequest& request) {
  const std::lock_guard lock(mutex_);
  ++submit_count_;
  submitted_.notify_all();
  if (!interceptor_ || interceptor_(request)) {
    execute_request(request);
  } else {
    kept_requests_.push_back(&request);
  }
}

size_t MemoryVolumes::get_submit_count() {
  const std::lock_guard lock(mutex_);
  return submit_count_;
}

void MemoryVolumes::wait_for_submit_count(size_t count) {
  std::unique_lock lock(mutex_);
  CHECK(submitted_.wait_for(lock, 30s, [&] { return submit_count_ >= count; }));
}

std::vector<IoRequest*> MemoryVolumes::get_kept_requests() {
  const std::lock_guard lock(mutex_);
  return kept_requests_;
}

void MemoryVolumes::resume_requests(Interceptor next_interceptor) {
  const std::lock_guard lock(mutex_);
  interceptor_ = std::move(next_interceptor);
  for (IoRequest* request : std::exchange(kept_requests_, {})) {
    execute_request(*request);
  }
}

void MemoryVolumes::execute_request(IoRequest& request) {
  if (request.status == IoStatus::ok) {
    std::vector<std::byte>& content = contents_[request.volume_id];
    content.resize(std::max(content.size(), request.offset_bytes + request.length_bytes));
    std::byte* stored = &content[request.offset_bytes];
    if (request.operation == IoOperation::read) {
      std::memcpy(request.data, stored, request.length_bytes);
    } else if (request.operation == IoOperation::write) {
      std::memcpy(stored, request.data, request.length_bytes);
    } else {
      std::memset(stored, 0, request.length_bytes);
    }
  }
  request.run = [](Job& job) {
    auto& completed = static_cast<IoRequest&>(job);
    completed.on_complete(completed);
  };
  request.origin->post(request);
}

TestTarget::TestTarget(Slot slot, uint32_t transfer_limit_bytes)
    : loops_(EventLoopGroup::create("nvme", 3, IoBackend::automatic).value()) {
  for (Reactor* reactor : loops_->get_reactors()) {
    reactors_.push_back(std::make_unique<ManualClockReactor>(*reactor, time_));
  }
  target_ = create_target(
      {.slot = slot,
       .boot_id = test_boot_id,
       .firmware_version = "1.2.3",
       .transfer_limit_bytes = transfer_limit_bytes,
       .control_reactor = reactors_[0].get(),
       .io_reactors = {reactors_[1].get(), reactors_[2].get()},
       .volumes = &volumes,
       .catalog_source = CurrentCatalogSource::get_instance(),
       .on_connection = [this](auto placement) { last_placement_ = std::move(placement); }});
  loops_->start();
  apply_catalog();
  run_on_reactor(0, [this] { CHECK(target_->listen({{"127.0.0.1", 0}, {"127.0.0.1", 0}}).ok()); });
}

void TestTarget::apply_catalog() {
  std::promise<void> applied;
  const std::future<void> result = applied.get_future();
  run_on_reactor(0, [&] {
    target_->update_catalog(std::make_shared<Catalog>(catalog),
                            [promise = std::move(applied)]() mutable { promise.set_value(); });
  });
  result.wait();
}

std::vector<HostPath> TestTarget::list_host_paths() {
  std::vector<HostPath> paths;
  run_on_reactor(0, [&] { paths = target_->list_host_paths(); });
  return paths;
}

std::shared_ptr<ConnectionPlacement> TestTarget::get_last_placement() {
  std::shared_ptr<ConnectionPlacement> placement;
  run_on_reactor(0, [&] { placement = last_placement_; });
  return placement;
}

void TestTarget::advance_time(Duration duration) {
  flush_reactors();
  for (; duration > Duration::zero(); duration -= StallGate::tick_interval) {
    skip_time(std::min(duration, StallGate::tick_interval));
    for (size_t index = 0; index < reactors_.size(); ++index) {
      run_on_reactor(index, [&] { reactors_[index]->run_expired_timers(); });
    }
  }
}

void TestTarget::flush_reactors() {
  for (size_t step = 0; step < 4 * reactors_.size(); ++step) {
    run_on_reactor(step % reactors_.size(), [] {});
  }
}

void TestTarget::run_on_reactor(size_t index, const std::function<void()>& function) {
  std::packaged_task<void()> task(function);
  const std::future<void> result = task.get_future();
  reactors_[index]->post(std::move(task));
  result.wait();
}

}  // namespace dyad::nvme
