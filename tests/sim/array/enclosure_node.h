// The machine that runs the production enclosure server on simulated storage. It checks the
// single-writer promise on every accepted write, and traces every change of a reservation.
#pragma once

#include "enclosure/server/stored_state.h"
#include "enclosure/server/write_audit.h"
#include "sim/array/array_options.h"
#include "sim/array/simulated_drives.h"

namespace dyad::sim {

struct StorageFaults {
  // The share of writes, deallocations, syncs and table commits that fail. Reads never fail,
  // because a media error is the correct answer to an unreadable sector.
  uint32_t failure_percent = 0;
  Duration extra_sync_delay{};
  Duration extra_deallocation_delay{};
  Extent failing_extent;                       // Every write to it fails,
  std::optional<uint32_t> exempt_drive_index;  // except on this drive.

  bool operator==(const StorageFaults&) const = default;
};

class EnclosureNode {
 public:
  EnclosureNode(Network& network, const EnclosureOptions& options);

  // Stores an array's first transaction. The server must not be running.
  void format_drives(const ReservationTransaction& transaction, uint64_t generation);

  // Does nothing if the server is running.
  void start();
  // The operating system keeps unsynced writes.
  void kill();
  // Drops or tears unsynced writes, and resets no connection.
  void cut_power();

  Machine& get_machine() { return machine_; }
  Endpoint get_endpoint() const { return {machine_.address, enclosure_port}; }
  // Returns null while the server is down.
  Process* get_process() { return process_.get(); }
  bool is_healthy() const;
  StorageFaults& get_storage_faults() { return faults_; }
  const enclosure::StoredState& get_stored_state() const { return state_; }
  // Counts started syncs and completed commits: the steps of checkpoints and transactions.
  uint64_t get_storage_step_count() const { return storage_step_count_; }

 private:
  class Storage;

  void store_update(const enclosure::StateUpdate& update);
  void trace_reservation(VolumeId volume_id);

  Network& network_;
  Simulation& simulation_;
  EnclosureOptions options_;
  Machine& machine_;
  SimulatedDrives drives_;
  enclosure::StoredState state_;
  enclosure::SingleWriterChecker single_writer_checker_;
  StorageFaults faults_;
  uint64_t storage_step_count_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace dyad::sim
