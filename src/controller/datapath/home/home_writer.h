#pragma once

#include <list>

#include "controller/datapath/backing_store/store_writer.h"
#include "controller/datapath/home/home_batch.h"

namespace dyad {

// Writes sectors to their home extents with FUA.
class HomeWriter final : public StoreWriter, private DriveCompletionHandler {
 public:
  HomeWriter(HomeStore& home, DriveCompletionHandler& handler)
      : home_(home),
        handler_(handler),
        port_(home.get_context().foreground_drives, home.get_target(), *this) {}
  ~HomeWriter() override { cancel_writes(); }

  bool can_write(uint64_t offset_bytes, uint64_t length_bytes) const override;
  bool is_preferred(uint64_t length_bytes, bool has_other_path) const override;
  uint32_t write(uint64_t offset_bytes, Bytes data, uint64_t tag) override;
  void cancel_writes() override;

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
