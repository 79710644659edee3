#pragma once

#include <list>

#include "controller/datapath/home/home_batch.h"

namespace dyad {

// Durably writes sectors that have no record. The caller keeps overlapping I/O away.
class HomeWriter : private DriveCompletionHandler {
 public:
  HomeWriter(HomeStore& home, DriveCompletionHandler& handler)
      : home_(home),
        handler_(handler),
        port_(home.get_context().foreground_drives, home.get_target(), *this) {}
  ~HomeWriter() override { cancel_writes(); }

  bool can_write(uint64_t offset_bytes, uint64_t length_bytes) const;
  // Returns how often the handler will be called. `data` must stay valid until then.
  uint32_t write(uint64_t offset_bytes, Bytes data, uint64_t tag);
  // Call it only once the epoch or the foreground connection has ended.
  void cancel_writes();

 private:
  struct Job {
    explicit Job(HomeStore& home) : batch(home) {}

    HomeBatch batch;
    TaskRunner runner;
  };

  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  HomeStore& home_;
  DriveCompletionHandler& handler_;
  DrivePort port_;
  std::list<Job> jobs_;  // The writes with metadata.
};

}  // namespace dyad
