#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "common/base/status.h"
#include "common/protocol/telemetry.pb.h"

namespace dyad::telemetry {

// Keeps the event log across a restart of both controllers. A thread of its own writes the file.
//
// The file is never synced: a killed process keeps its sockets open until every thread has left
// fsync, which would delay the takeover. So a power loss may lose or damage it.
class EventFile {
 public:
  static constexpr uint32_t format_version = 1;

  explicit EventFile(std::string path);

  // Returns no events if the file does not exist.
  StatusOr<std::vector<wire::Event>> load_events() const;
  // Returns at once. The destructor waits for the write.
  void save_events(std::vector<wire::Event> events);

 private:
  void run_writer(const std::stop_token& stop_token);
  // Returns nullopt once it is stopped and nothing is pending.
  std::optional<std::vector<wire::Event>> wait_for_events(const std::stop_token& stop_token);
  Status write_events(const std::vector<wire::Event>& events) const;

  const std::string path_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<std::vector<wire::Event>> pending_events_;
  std::jthread writer_;
};

}  // namespace dyad::telemetry
