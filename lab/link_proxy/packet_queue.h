#pragma once

#include <optional>
#include <string>

#include "common/io/stream.h"
#include "lab/link_proxy/bottleneck.h"

namespace dyad::link_proxy {

// One direction's bytes that are in transit through bottlenecks, or that wait to enter them.
class PacketQueue {
 public:
  size_t get_byte_count() const { return byte_count_; }

  void push_bytes(Bytes data) {
    byte_count_ += data.size();
    while (!data.empty()) {
      const Bytes part = data.first(std::min(data.size(), max_packet_bytes));
      packets_.push_back({.data = std::string(view_text(part))});
      data = data.subspan(part.size());
    }
  }

  // Writes the packets that have arrived to `output`, unless that is null. Returns when the next
  // one arrives, or nothing if the queue is empty.
  std::optional<TimePoint> deliver_packets(const BottleneckPath& path, TimePoint now,
                                           Stream* output) {
    flow_.change_path(path);
    for (;;) {
      for (; transit_count_ < packets_.size() && flow_.can_send(); ++transit_count_) {
        Packet& packet = packets_[transit_count_];
        packet.arrival_time = flow_.add_packet(packet.data.size(), now);
      }
      if (packets_.empty() || packets_.front().arrival_time > now) {
        return packets_.empty() ? std::nullopt : std::optional(packets_.front().arrival_time);
      }
      if (output != nullptr) {
        output->write(view_bytes(packets_.front().data));
      }
      byte_count_ -= packets_.front().data.size();
      packets_.pop_front();
      --transit_count_;
      flow_.record_arrival();
    }
  }

 private:
  struct Packet {
    std::string data;
    TimePoint arrival_time;
  };

  Flow flow_;
  std::deque<Packet> packets_;
  size_t transit_count_ = 0;  // Of the first packets.
  size_t byte_count_ = 0;
};

}  // namespace dyad::link_proxy
