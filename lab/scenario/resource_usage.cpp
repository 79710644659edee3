#include "lab/scenario/resource_usage.h"

namespace dyad::scenario {

ResourceUsage& ResourceUsage::operator+=(const ResourceUsage& other) {
  duration += other.duration;
  for (size_t index = 0; index < nodes.size(); ++index) {
    NodeUsage& node = nodes[index];
    const NodeUsage& other_node = other.nodes[index];
    node.cpu_time += other_node.cpu_time;
    for (const auto& [name, time] : other_node.thread_times) {
      node.thread_times[name] += time;
    }
    node.peak_anonymous_bytes =
        std::max(node.peak_anonymous_bytes, other_node.peak_anonymous_bytes);
  }
  if (other.disk) {
    DiskUsage& own_disk = disk ? *disk : disk.emplace();
    own_disk.totals += other.disk->totals;
    own_disk.busy_time += other.disk->busy_time;
    own_disk.queue_time += other.disk->queue_time;
    own_disk.growth_bytes += other.disk->growth_bytes;
  }
  return *this;
}

}  // namespace dyad::scenario
