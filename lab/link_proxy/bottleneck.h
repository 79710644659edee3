// A slow part of a network, as the lab's proxy and the simulator model it: in each direction a FIFO
// queue of limited size, which TCP connections keep full and share equally. It has no clock.
//
// Invariants:
// - Packets leave in the order of their arrival, and no faster than bytes_per_second.
// - A flow without a packet in transit may always send one, so its own packets clock each flow.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/time.h"

namespace dyad::link_proxy {

constexpr size_t max_packet_bytes = 16 * kib;

struct LinkLimits {
  uint64_t bytes_per_second = 0;  // 0 is unlimited.
  Duration delay{};               // In each direction.
  Duration queue_time = 100ms;    // The wait behind a full queue.
};

// One direction. Any thread may use it.
class Bottleneck {
 public:
  explicit Bottleneck(const LinkLimits& limits)
      : limits_(limits),
        capacity_bytes_(limits.bytes_per_second / 1000 *
                        ((limits.delay + limits.queue_time) / 1us) / 1000) {}

  // `flow_bytes` is what the flow has in transit, without the packet.
  bool can_send(uint64_t flow_bytes) {
    const std::lock_guard lock(mutex_);
    return limits_.bytes_per_second == 0 || flow_bytes < max_packet_bytes ||
           std::min(flow_bytes * flow_count_, transit_bytes_) < capacity_bytes_;
  }

  // Returns when the packet arrives.
  TimePoint add_packet(uint64_t flow_bytes, uint64_t packet_bytes, TimePoint now) {
    const std::lock_guard lock(mutex_);
    flow_count_ += flow_bytes == 0 ? 1 : 0;
    transit_bytes_ += packet_bytes;
    idle_time_ = std::max(idle_time_, now);
    if (limits_.bytes_per_second != 0) {
      idle_time_ += Duration(packet_bytes * std::nano::den / limits_.bytes_per_second);
    }
    return idle_time_ + limits_.delay;
  }

  void remove_packet(uint64_t flow_bytes, uint64_t packet_bytes) {
    const std::lock_guard lock(mutex_);
    DCHECK_LE(flow_bytes + packet_bytes, transit_bytes_);
    flow_count_ -= flow_bytes == 0 ? 1 : 0;
    transit_bytes_ -= packet_bytes;
  }

 private:
  const LinkLimits limits_;
  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t transit_bytes_ = 0;
  uint64_t flow_count_ = 0;  // Of flows with bytes in transit.
  TimePoint idle_time_;      // When the queue will be empty.
};

// What one direction of a link passes. A packet waits for the slowest of them.
using BottleneckPath = std::vector<std::shared_ptr<Bottleneck>>;

// The packets that one direction of a connection has in transit.
class Flow {
 public:
  Flow() = default;
  Flow(const Flow&) = delete;
  Flow& operator=(const Flow&) = delete;
  ~Flow() { change_path({}); }

  // The packets in transit keep their times of arrival, and leave the old path.
  void change_path(const BottleneckPath& path) {
    if (path != path_) {
      while (!packet_sizes_.empty()) {
        remove_packet();
      }
      path_ = path;
    }
  }
  bool is_limited() const { return !path_.empty(); }
  bool can_send() const {
    return std::ranges::all_of(path_, [this](auto& part) { return part->can_send(byte_count_); });
  }

  // Returns when the packet arrives. `packet_bytes` is not 0.
  TimePoint add_packet(uint64_t packet_bytes, TimePoint now) {
    TimePoint arrival_time = now;
    for (const auto& part : path_) {
      arrival_time = std::max(arrival_time, part->add_packet(byte_count_, packet_bytes, now));
    }
    byte_count_ += packet_sizes_.emplace_back(packet_bytes);
    ++unarrived_count_;
    return arrival_time;
  }

  // Call it once for each packet.
  void record_arrival() {
    if (unarrived_count_-- == packet_sizes_.size()) {
      remove_packet();
    }
  }

 private:
  void remove_packet() {
    byte_count_ -= packet_sizes_.front();
    for (const auto& part : path_) {
      part->remove_packet(byte_count_, packet_sizes_.front());
    }
    packet_sizes_.pop_front();
  }

  BottleneckPath path_;
  std::deque<uint64_t> packet_sizes_;  // On path_, oldest first.
  uint64_t byte_count_ = 0;
  size_t unarrived_count_ = 0;  // It includes the packets of earlier paths.
};

}  // namespace dyad::link_proxy
