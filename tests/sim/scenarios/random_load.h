#pragma once

#include <deque>
#include <set>

#include "sim/scenarios/request_loop.h"

namespace dyad::sim {

struct LoadSpec {
  std::vector<VolumeId> volume_ids;
  uint32_t length_bytes = page_bytes;
  uint32_t alignment_bytes = page_bytes;
  uint32_t read_percent = 0;
  uint64_t written_bytes_per_second = 0;  // 0 is a closed loop.
  size_t max_depth = 64;
};

// One host's requests at random offsets. In an open loop they are due at random intervals, and a
// wait counts from then. It must stay alive while the simulation runs.
class RandomLoad {
 public:
  struct Completion {
    Duration time{};
    Duration wait{};
    uint32_t written_bytes = 0;
  };

  RandomLoad(SimulatedArray& array, size_t host_index, LoadSpec spec)
      : array_(array),
        host_(array.get_hosts()[host_index]),
        spec_(std::move(spec)),
        random_(array.get_options().seed * 64 + host_index) {
    if (is_open_loop()) {
      add_due_request();
    } else {
      submit_requests();
    }
  }

  const LoadSpec& get_spec() const { return spec_; }
  const std::vector<Completion>& get_completions() const { return completions_; }
  // Returns the longest wait among the requests that were outstanding at or after `time`.
  Duration find_longest_wait(Duration time) const {
    const Duration now = array_.get_simulation().get_time();
    Duration wait = due_times_.empty() ? Duration() : now - due_times_.front();
    wait = std::max(wait, outstanding_times_.empty() ? wait : now - *outstanding_times_.begin());
    for (const Completion& completion : completions_) {
      wait = std::max(wait, completion.time >= time ? completion.wait : wait);
    }
    return wait;
  }
  uint64_t count_written_bytes(Duration start_time) const {
    uint64_t byte_count = 0;
    for (const Completion& completion : completions_) {
      byte_count += completion.time >= start_time ? completion.written_bytes : 0;
    }
    return byte_count;
  }
  void stop() {
    is_stopped_ = true;
    due_times_.clear();
  }

 private:
  bool is_open_loop() const { return spec_.written_bytes_per_second > 0; }

  void add_due_request() {
    if (is_stopped_) {
      return;
    }
    Simulation& simulation = array_.get_simulation();
    due_times_.push_back(simulation.get_time());
    submit_requests();
    const uint64_t mean_interval_ns = uint64_t{10'000'000} * spec_.length_bytes *
                                      (100 - spec_.read_percent) / spec_.written_bytes_per_second;
    simulation.schedule_event(Duration(random_.draw_index(2 * mean_interval_ns)),
                              [this] { add_due_request(); });
  }

  void submit_requests() {
    while (!is_stopped_ && outstanding_times_.size() < spec_.max_depth) {
      if (!is_open_loop()) {
        submit_request(array_.get_simulation().get_time());
      } else if (due_times_.empty()) {
        return;
      } else {
        submit_request(due_times_.front());
        due_times_.pop_front();
      }
    }
  }

  void submit_request(Duration due_time) {
    HostIo io{.type = random_.draw_percent(spec_.read_percent) ? OperationType::read
                                                               : OperationType::write,
              .volume_id = random_.choose_element(spec_.volume_ids),
              .length_bytes = spec_.length_bytes};
    const uint64_t size_bytes = array_.get_options().volumes[io.volume_id - 1].size_bytes;
    io.offset_bytes =
        round_down(random_.draw_index(size_bytes - io.length_bytes), spec_.alignment_bytes);
    host_.submit_io(io, [this, entry = outstanding_times_.insert(due_time),
                         written_bytes = io.is_write() ? io.length_bytes : 0](history::WriteId) {
      const Duration now = array_.get_simulation().get_time();
      completions_.push_back({now, now - *entry, written_bytes});
      outstanding_times_.erase(entry);
      submit_requests();
    });
  }

  SimulatedArray& array_;
  HostNode& host_;
  const LoadSpec spec_;
  Random random_;
  std::deque<Duration> due_times_;  // Of the requests beyond max_depth.
  std::multiset<Duration> outstanding_times_;
  std::vector<Completion> completions_;
  bool is_stopped_ = false;
};

}  // namespace dyad::sim
